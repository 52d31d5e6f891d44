//! Programs whose timing is known, each run again in a process that has the library preloaded.
//!
//! A busy machine can only make things late. So what must not be early is checked at every try, and
//! what must not be late at the best of many.

#![expect(unsafe_code, reason = "the programs call libc as the node's libraries do")]

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::sync::{Barrier, mpsc};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use io_uring::{IoUring, opcode, squeue, types};
use roost_dilation::{Clock, FREE_VARIABLE, SYNC, Slowness, WORLD_VARIABLE, World, real_now};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::Runtime;

const SLOWDOWN: u32 = 20;
/// Work is charged at half of its real time.
const CHARGE: f64 = 0.5;
const TRIES: usize = 200;
const MS: Duration = Duration::from_millis(1);
/// A thread that began late may catch up by this much.
const CREDIT: Duration = Duration::from_micros(150);

fn dilated(program: impl FnOnce(&World)) {
    dilated_with(&[], program);
}

fn dilated_with(variables: &[&str], program: impl FnOnce(&World)) {
    if let Some(path) = std::env::var_os(WORLD_VARIABLE) {
        let file = File::options().read(true).write(true).open(path).unwrap();
        return program(World::open(&file).unwrap());
    }
    let file = tempfile::NamedTempFile::new().unwrap();
    let world = World::create(file.as_file(), 1.0).unwrap();
    world.clock.set_pace(real_now(), SLOWDOWN.into(), CHARGE);
    thread::sleep(Duration::from_nanos(Clock::NOTICE as u64));
    let tests = std::env::current_exe().unwrap();
    let mut again = Command::new(&tests);
    again.args(["--exact", thread::current().name().unwrap(), "--nocapture"]);
    again.env("LD_PRELOAD", tests.with_file_name("libroost_preload.so"));
    again.env(WORLD_VARIABLE, file.path()).envs(variables.iter().map(|name| (name, "1")));
    let output = again.output().unwrap();
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success() && said.contains("1 passed"), "{said}");
    assert!(!world.accounts().is_empty(), "the library was not loaded: {said}");
}

/// The library passes a bare system call on.
fn real(clock: libc::clockid_t) -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    unsafe { libc::syscall(libc::SYS_clock_gettime, clock, &raw mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

fn emulated(clock: libc::clockid_t) -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    unsafe { libc::clock_gettime(clock, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Uses the real processor time for which `cost` is charged, with no call that the library paces.
fn work_unpaced(cost: Duration) {
    let until = real(libc::CLOCK_THREAD_CPUTIME_ID) + cost.div_f64(CHARGE);
    while real(libc::CLOCK_THREAD_CPUTIME_ID) < until {}
}

fn work(cost: Duration) {
    for _ in 0..cost.as_micros() / 200 {
        work_unpaced(MS / 5);
        let _ = Instant::now();
    }
}

/// `action` takes `least` by the emulated clock at every try, and at most `most` at its best.
fn assert_takes(least: Duration, most: Duration, mut action: impl FnMut()) {
    let mut best = Duration::MAX;
    for _ in 0..TRIES {
        let (real_start, start) = (real(libc::CLOCK_MONOTONIC), Instant::now());
        action();
        let (taken, real_taken) = (start.elapsed(), real(libc::CLOCK_MONOTONIC) - real_start);
        assert!(taken >= least, "{taken:?} is under {least:?}");
        // A thread's own time may be a little ahead of the shared clock.
        assert!(real_taken / SLOWDOWN + MS / 2 > taken, "{taken:?} passed in {real_taken:?}");
        best = best.min(taken.max(real_taken / SLOWDOWN));
        if best <= most {
            return;
        }
    }
    panic!("{best:?} is over {most:?}");
}

fn runtime() -> Runtime {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap()
}

#[expect(deprecated, reason = "sound for a descriptor that is never swapped")]
fn watch<T: AsRawFd>(source: T) -> AsyncFd<T> {
    AsyncFd::with_interest(source, Interest::READABLE).unwrap()
}

#[test]
fn sleeps_and_timeouts_last_as_long_as_asked_by_the_slow_clock() {
    dilated(|_| {
        assert_takes(5 * MS, 5 * MS + MS / 4, || thread::sleep(5 * MS));
        let (_sender, silent) = mpsc::channel::<()>();
        assert_takes(5 * MS, 5 * MS + MS / 4, || _ = silent.recv_timeout(5 * MS).unwrap_err());
        // Tokio rounds up to whole milliseconds, twice.
        let runtime = runtime();
        assert_takes(5 * MS, 7 * MS, || {
            runtime.block_on(async { tokio::time::sleep(5 * MS).await })
        });
    });
}

#[test]
fn the_time_of_day_and_the_allocators_waits_follow_that_clock() {
    dilated(|_| {
        assert_takes(5 * MS, 6 * MS, || {
            let until = SystemTime::now() + 5 * MS;
            while SystemTime::now() < until {
                thread::sleep(MS / 4);
            }
        });
        let (mut condition, mut mutex) =
            (libc::PTHREAD_COND_INITIALIZER, libc::PTHREAD_MUTEX_INITIALIZER);
        unsafe { libc::pthread_mutex_lock(&mut mutex) };
        assert_takes(5 * MS, 6 * MS, || {
            let due = emulated(libc::CLOCK_REALTIME) + 5 * MS;
            let due =
                libc::timespec { tv_sec: due.as_secs() as _, tv_nsec: due.subsec_nanos().into() };
            while unsafe { libc::pthread_cond_timedwait(&mut condition, &mut mutex, &due) } == 0 {}
        });
    });
}

#[test]
fn a_timer_rings_at_the_time_that_it_was_last_set_for() {
    dilated(|_| {
        let runtime = runtime();
        let _entered = runtime.enter();
        let timer = unsafe { libc::timerfd_create(libc::CLOCK_BOOTTIME, libc::TFD_NONBLOCK) };
        let timer = watch(unsafe { OwnedFd::from_raw_fd(timer) });
        let set = |after: Duration| {
            let mut setting: libc::itimerspec = unsafe { std::mem::zeroed() };
            setting.it_value.tv_nsec = after.subsec_nanos().into();
            unsafe { libc::timerfd_settime(timer.as_raw_fd(), 0, &setting, std::ptr::null_mut()) };
        };
        assert_takes(3 * MS, 3 * MS + MS / 4, || {
            set(MS);
            set(3 * MS);
            runtime.block_on(timer.readable()).unwrap().clear_ready();
        });
    });
}

#[test]
fn work_is_charged_its_share_of_its_real_time_and_sleep_nothing() {
    dilated(|_| {
        assert_takes(10 * MS - CREDIT, 12 * MS, || work(10 * MS));
        for clock in [libc::CLOCK_THREAD_CPUTIME_ID, libc::CLOCK_PROCESS_CPUTIME_ID] {
            let (before, real_before) = (emulated(clock), real(libc::CLOCK_THREAD_CPUTIME_ID));
            work_unpaced(10 * MS);
            thread::sleep(10 * MS);
            let charged = emulated(clock) - before;
            let used = real(libc::CLOCK_THREAD_CPUTIME_ID) - real_before;
            assert!(
                charged >= 10 * MS && charged <= used.mul_f64(CHARGE) + MS / 2,
                "{charged:?} for {used:?}"
            );
        }
    });
}

#[test]
fn threads_that_share_one_real_core_each_seem_to_have_their_own() {
    dilated(|_| {
        let on_one_core = |core| unsafe {
            let mut cores = std::mem::zeroed();
            libc::CPU_SET(core, &mut cores);
            assert_eq!(libc::sched_setaffinity(0, size_of_val(&cores), &cores), 0);
        };
        // On one core of their own they would take 12 ms.
        assert_takes(4 * MS - CREDIT, 8 * MS, || {
            let (core, together) = (unsafe { libc::sched_getcpu() } as usize, Barrier::new(3));
            thread::scope(|scope| {
                for _ in 0..3 {
                    scope.spawn(|| (on_one_core(core), together.wait(), work(4 * MS)));
                }
            });
        });
    });
}

#[test]
fn a_thread_wakes_no_sooner_than_the_work_that_woke_it_would_have_ended() {
    dilated(|world| {
        let runtime = runtime();
        let own_call = format!("/proc/self/task/{}/syscall", unsafe { libc::gettid() });
        // A waker may be ahead of the clock by the short work, and must sleep after the long.
        let costs = [MS / 20; 10].into_iter().chain([10 * MS]);
        for (cost, wait) in
            costs.flat_map(|it| [(it, libc::SYS_futex), (it, libc::SYS_epoll_pwait2)])
        {
            let (sender, receiver) = tokio::sync::oneshot::channel();
            let own_call = own_call.clone();
            let waker = thread::spawn(move || {
                while !fs::read_to_string(&own_call).unwrap().starts_with(&format!("{wait} ")) {
                    thread::sleep(MS);
                }
                thread::sleep(MS);
                work_unpaced(cost);
                sender.send(Instant::now()).unwrap();
            });
            let sent = match wait {
                libc::SYS_futex => receiver.blocking_recv(),
                _ => runtime.block_on(receiver),
            };
            assert!(Instant::now() >= sent.unwrap());
            waker.join().unwrap();
        }
        let unpaced: i64 = world.accounts().iter().map(|it| it.unpaced.get()).sum();
        assert!(unpaced > 0, "work with no call in it must be flagged");
    });
}

#[test]
fn a_socket_wakes_a_thread_at_its_own_time_and_not_at_that_of_an_earlier_ring() {
    dilated(|world| {
        let (tid, poll) = unsafe { (libc::gettid() as u32, libc::epoll_create1(0)) };
        let lost = || world.accounts().iter().find(|it| it.tid() == tid).unwrap().lost.get();
        let bell = unsafe { File::from_raw_fd(libc::eventfd(0, 0)) };
        let (there, here) = UnixStream::pair().unwrap();
        // The bell wakes nobody, as if the waiter had taken its ring already.
        for (fd, events) in [(bell.as_raw_fd(), 0), (here.as_raw_fd(), libc::EPOLLIN as u32)] {
            let mut event = libc::epoll_event { events, u64: fd as u64 };
            assert_eq!(unsafe { libc::epoll_ctl(poll, libc::EPOLL_CTL_ADD, fd, &mut event) }, 0);
        }
        // A thread that was woken as of the ring would seem to have lost the time since.
        let loses_nothing = |_| {
            thread::scope(|scope| {
                scope.spawn(|| {
                    thread::sleep(2 * MS);
                    (&bell).write_all(&1_u64.to_ne_bytes()).unwrap();
                    thread::sleep(2 * MS);
                    (&there).write_all(b"x").unwrap();
                });
                let (_, before) = (Instant::now(), lost());
                let mut event = libc::epoll_event { events: 0, u64: 0 };
                assert_eq!(unsafe { libc::epoll_wait(poll, &mut event, 1, -1) }, 1);
                (&here).read_exact(&mut [0]).unwrap();
                lost() == before
            })
        };
        assert!((0..TRIES).any(loses_nothing));
    });
}

#[test]
fn a_free_process_works_in_no_time() {
    dilated_with(&[FREE_VARIABLE], |world| {
        assert_takes(Duration::ZERO, 5 * MS, || work(10 * MS));
        assert!(world.accounts().iter().all(|it| it.charged.get() == 0));
    });
}

#[test]
fn a_starved_process_takes_four_times_as_long_for_the_same_processor_time() {
    dilated(|world| {
        world.handicap.impose(std::process::id(), Slowness::STARVED);
        assert_takes(8 * MS - CREDIT, 10 * MS, || work(2 * MS));
        let before = emulated(libc::CLOCK_THREAD_CPUTIME_ID);
        work_unpaced(4 * MS);
        assert!(emulated(libc::CLOCK_THREAD_CPUTIME_ID) - before < 8 * MS);
    });
}

#[test]
fn a_paused_process_never_sees_the_first_50_ms_of_any_200() {
    dilated(|world| {
        world.handicap.impose(std::process::id(), Slowness::PAUSED);
        let (start, mut readings) = (Instant::now(), 0);
        while start.elapsed() < 220 * MS {
            // A reading just after a stall of the machine may be a moment into the pause.
            let micros = emulated(libc::CLOCK_MONOTONIC).as_micros() % 200_000;
            assert!(!(200..50_000).contains(&micros), "{micros}");
            thread::sleep(MS);
            readings += 1;
        }
        assert!(readings > 10);
    });
}

#[test]
fn a_durable_write_takes_a_sync_and_only_the_log_is_not_kept() {
    dilated(|_| {
        let (folder, sync) = (tempfile::tempdir().unwrap(), Duration::from_nanos(SYNC as u64));
        fs::create_dir(folder.path().join("log")).unwrap();
        let [segment, table] =
            ["log/0", "table"].map(|it| File::create(folder.path().join(it)).unwrap());
        for file in [&segment, &table] {
            file.write_all_at(b"frame", 0).unwrap();
            assert_takes(sync, 2 * sync, || file.sync_data().unwrap());
        }
        let runtime = runtime();
        let _entered = runtime.enter();
        let mut ring = watch(IoUring::new(2).unwrap());
        let write = opcode::Write::new(types::Fd(segment.as_raw_fd()), b"frame".as_ptr(), 5);
        let write = write.rw_flags(libc::RWF_DSYNC).build().flags(squeue::Flags::ASYNC);
        assert_takes(sync, 2 * sync, || {
            unsafe { ring.get_mut().submission().push(&write) }.unwrap();
            assert_eq!(ring.get_ref().submit().unwrap(), 1);
            while ring.get_mut().completion().is_empty() {
                runtime.block_on(ring.readable()).unwrap().clear_ready();
            }
            assert_eq!(ring.get_mut().completion().next().unwrap().result(), 5);
        });
        assert_eq!([segment, table].map(|file| file.metadata().unwrap().len()), [0, 5]);
    });
}

#[test]
fn a_threads_account_has_its_name_and_its_bytes() {
    dilated(|world| {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut there = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let talk = move || {
            there.write_all(&[0; 100]).unwrap();
            listener.accept().unwrap().0.read_exact(&mut [0; 60]).unwrap();
        };
        thread::Builder::new().name("talker".into()).spawn(talk).unwrap().join().unwrap();
        let totals = world.accounts().iter().find(|it| it.name() == "talker").unwrap().totals();
        assert_eq!((totals.socket_writes, totals.bytes_sent, totals.bytes_received), (1, 100, 60));
    });
}
