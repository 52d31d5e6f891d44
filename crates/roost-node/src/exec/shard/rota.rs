//! Decides how many shard threads are awake, and which job each does next.
//!
//! Most jobs are about as short as a wake-up, so one thread does them in turn. Another is woken only if
//! a job would otherwise wait for longer than that is worth. A *heavy* job keeps to the thread that last
//! did it, its *home*, whose core has its rows. Others keep off that thread while they have a choice.

use std::collections::VecDeque;
use std::time::Duration;

use roost_core::time::Instant;
use smallvec::SmallVec;

/// Waking takes far less, but leaves the caches cold, and most entries wait for a batch anyway. A calm
/// node's steps then share one thread. See journal/lighter-owners.md.
const LONGEST_WAIT: Duration = Duration::from_micros(300);
/// A longer step counts as this, so that one slow handler is soon forgotten.
const LONGEST_STEP: Duration = Duration::from_micros(640);

/// A job is heavy from this share of a thread, over about so long.
const HEAVY: f32 = 0.25;
const WEIGHED_OVER: Duration = Duration::from_millis(20);

/// Jobs and threads are numbered from zero.
pub struct Rota {
    jobs: Vec<Job>,
    /// Each job at most once, oldest first.
    waiting: VecDeque<usize>,
    threads: Vec<Thread>,
    /// The last to fall asleep is last.
    asleep: Vec<usize>,
}

#[derive(Clone, Copy, Default)]
struct Job {
    /// It waits, or a thread is at it.
    is_added: bool,
    /// How long it takes, smoothed.
    usual: Duration,
    /// The share of a thread that it takes, smoothed, as of its last end.
    load: f32,
    ended: Instant,
    last_thread: usize,
}

impl Job {
    fn home(&self) -> Option<usize> {
        (self.load >= HEAVY).then_some(self.last_thread)
    }
}

#[derive(Clone, Copy)]
enum Thread {
    Asleep,
    /// Between two jobs, or on its way to the one that it was woken for.
    Free {
        is_woken: bool,
    },
    Busy {
        job: usize,
        since: Instant,
    },
}

impl Rota {
    pub fn new(jobs: usize, threads: usize) -> Self {
        Self {
            jobs: vec![Job::default(); jobs],
            waiting: VecDeque::new(),
            threads: vec![Thread::Asleep; threads],
            asleep: (0..threads).collect(),
        }
    }

    pub fn has(&self, job: usize) -> bool {
        self.jobs[job].is_added
    }

    pub fn add(&mut self, job: usize) {
        if !std::mem::replace(&mut self.jobs[job].is_added, true) {
            self.waiting.push_back(job);
        }
    }

    pub fn is_asleep(&self, thread: usize) -> bool {
        matches!(self.threads[thread], Thread::Asleep)
    }

    /// Whether a job waits though a thread sleeps, which a step that runs over would make a mistake.
    pub fn holds_back(&self) -> bool {
        !self.waiting.is_empty() && !self.asleep.is_empty()
    }

    /// A thread that the caller must wake. That one asks again, so nobody pays for two wake-ups.
    pub fn next_to_wake(&mut self, now: Instant) -> Option<usize> {
        if !self.holds_back() {
            return None;
        }
        let mut homes = self.waiting.iter().filter_map(|&job| self.jobs[job].home());
        let thread = homes.find(|&home| self.is_asleep(home)).or_else(|| {
            // Of equals it is the last to fall asleep, whose caches are the warmest.
            let best = self.asleep.iter().copied().max_by_key(|&thread| !self.is_home(thread));
            best.filter(|_| self.has_late_job(now))
        })?;
        self.asleep.retain(|&other| other != thread);
        self.threads[thread] = Thread::Free { is_woken: true };
        Some(thread)
    }

    fn has_late_job(&self, now: Instant) -> bool {
        let has_choice = self.asleep.iter().any(|&thread| !self.is_home(thread));
        let free_in = |thread: usize| match self.threads[thread] {
            Thread::Asleep => None,
            _ if has_choice && self.is_home(thread) => None,
            Thread::Free { .. } => Some(Duration::ZERO),
            // One that has run over is taken to need as long again.
            Thread::Busy { job, since } => Some(self.jobs[job].usual.abs_diff(now - since)),
        };
        let mut free_in =
            SmallVec::<[_; 8]>::from_iter((0..self.threads.len()).filter_map(free_in));
        self.waiting.iter().filter(|&&job| self.awaited_by(job).is_none()).any(|&job| {
            let soonest = free_in.iter_mut().min().filter(|wait| **wait <= LONGEST_WAIT);
            soonest.map(|wait| *wait += self.jobs[job].usual).is_none()
        })
    }

    fn is_home(&self, thread: usize) -> bool {
        self.jobs.iter().any(|job| job.home() == Some(thread))
    }

    /// Its home, if that is about to take a job.
    fn awaited_by(&self, job: usize) -> Option<usize> {
        self.jobs[job].home().filter(|&home| matches!(self.threads[home], Thread::Free { .. }))
    }

    /// For a thread that is awake and has no job. With `None` it must sleep.
    pub fn take(&mut self, thread: usize, now: Instant) -> Option<usize> {
        let others = || (0..self.threads.len()).filter(|&it| it != thread && !self.is_home(it));
        let awaited_by = |thread| self.waiting.iter().position(|&it| self.awaited_by(it) == thread);
        let (own, anyones) = (awaited_by(Some(thread)), awaited_by(None));
        let is_woken = matches!(self.threads[thread], Thread::Free { is_woken: true });
        let position = match self.is_home(thread) {
            // With no thread for the other jobs, all take their turn.
            true if others().next().is_none() => own.into_iter().chain(anyones).min(),
            true => own.or(anyones.filter(|_| is_woken || others().all(|it| self.is_asleep(it)))),
            false => anyones,
        };
        let job = position.and_then(|position| self.waiting.remove(position));
        self.threads[thread] = job.map_or(Thread::Asleep, |job| Thread::Busy { job, since: now });
        self.asleep.extend(job.is_none().then_some(thread));
        job
    }

    /// Ends the thread's job, if it has one.
    pub fn finish(&mut self, thread: usize, now: Instant) {
        if let Thread::Busy { job, since } = self.threads[thread] {
            let Job { usual, load, ended, .. } = self.jobs[job];
            let took = (now - since).min(LONGEST_STEP);
            let kept = 1.0 - (now - ended).min(WEIGHED_OVER).div_duration_f32(WEIGHED_OVER);
            let (usual, load) =
                ((usual * 3 + took) / 4, load * kept + took.div_duration_f32(WEIGHED_OVER));
            self.jobs[job] = Job { is_added: false, usual, load, ended: now, last_thread: thread };
            self.threads[thread] = Thread::Free { is_woken: false };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(micros: u64) -> Instant {
        Instant::default() + Duration::from_micros(micros)
    }

    /// Four threads, and jobs that usually take so many microseconds.
    fn rota(usual: &[u64]) -> Rota {
        let mut rota = Rota::new(usual.len(), 4);
        for (job, &micros) in rota.jobs.iter_mut().zip(usual) {
            job.usual = Duration::from_micros(micros);
        }
        rota
    }

    /// Adds the jobs, and returns those that get a thread at once.
    fn begin(rota: &mut Rota, jobs: &[usize], now: Instant) -> Vec<usize> {
        jobs.iter().for_each(|&job| rota.add(job));
        let begun = || rota.next_to_wake(now).and_then(|thread| rota.take(thread, now));
        std::iter::from_fn(begun).collect()
    }

    #[test]
    fn short_jobs_share_one_thread() {
        assert_eq!(begin(&mut rota(&[75; 4]), &[0, 1, 2, 3], at(0)), [0]);
    }

    #[test]
    fn each_long_job_has_a_thread_to_itself() {
        assert_eq!(begin(&mut rota(&[350, 350, 20, 20]), &[0, 1, 2, 3], at(0)), [0, 1, 2]);
    }

    #[test]
    fn a_job_that_runs_over_keeps_no_other_waiting() {
        let mut rota = rota(&[20; 2]);
        assert_eq!(begin(&mut rota, &[0, 1], at(0)), [0]);
        assert!(rota.holds_back());
        assert_eq!(begin(&mut rota, &[], at(350)), [1]);
        assert!(!rota.holds_back());
    }

    #[test]
    fn no_job_is_given_to_two_threads() {
        let mut rota = rota(&[250]);
        assert_eq!(begin(&mut rota, &[0, 0], at(0)), [0]);
        assert!(begin(&mut rota, &[0], at(1000)).is_empty());
    }

    /// Runs for a second, with each job added so often and taking so long. Returns how often each
    /// changed its thread in the second half, and its longest wait then.
    fn run<const N: usize>(threads: usize, jobs: [(u64, u64); N]) -> [(u32, u64); N] {
        let (mut rota, mut ends) = (Rota::new(N, threads), vec![None; threads]);
        let (mut added, mut last, mut seen) = ([0; N], [0; N], [(0, 0); N]);
        for now in 0..1_000_000 {
            let mut free = Vec::new();
            for thread in (0..threads).filter(|&it| ends[it].take_if(|end| *end <= now).is_some()) {
                rota.finish(thread, at(now));
                free.push(thread);
            }
            for job in (0..N).filter(|&job| now % jobs[job].0 == 0) {
                added[job] = if rota.has(job) { added[job] } else { now };
                rota.add(job);
            }
            while let Some(thread) = free.pop().or_else(|| rota.next_to_wake(at(now))) {
                let Some(job) = rota.take(thread, at(now)) else { continue };
                ends[thread] = Some(now + jobs[job].1);
                let has_moved = std::mem::replace(&mut last[job], thread) != thread;
                if now >= 500_000 {
                    let (moves, wait) = seen[job];
                    seen[job] = (moves + u32::from(has_moved), wait.max(now - added[job]));
                }
            }
        }
        seen
    }

    #[test]
    fn heavy_jobs_keep_their_threads_and_wait_for_nothing() {
        let [one, two, three, light, _] =
            run(4, [(1, 250), (431, 200), (317, 150), (997, 50), (709, 30)]);
        // Each runs over a thousand times. One moves if a light job has had to borrow its home.
        assert!([one, two, three].iter().all(|&(moves, wait)| moves < 20 && wait == 0));
        assert!(light.1 <= 80, "{light:?}");
    }

    #[test]
    fn heavy_jobs_that_fill_every_thread_starve_no_other() {
        for threads in 1..=3 {
            let seen = run(threads, [(1, 250), (1, 250), (1, 250), (997, 50)]);
            assert!(seen.iter().all(|&(_, wait)| wait <= 800), "{threads}: {seen:?}");
        }
    }
}
