//! Keeps the driver, client and shard threads off each other's cores.
//!
//! They wake each other thousands of times a second. The kernel often queues the woken thread on its
//! waker's core though another is idle, and it then waits there for milliseconds. See journal/cores-apart.md.
//!
//! All other threads may run anywhere. A thread inherits its parent's cores, so each [`float`]s as it
//! starts. Only speed rests on any of this, so a refusal by the kernel is ignored.

use std::sync::OnceLock;

use parking_lot::Mutex;
use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_setaffinity};

static DIVISION: OnceLock<Division> = OnceLock::new();

struct Division {
    all: CpuSet,
    client_threads: usize,
    /// The driver's, the client threads' and the shard threads', each with the thread that has it.
    shares: Vec<(CpuSet, Mutex<Option<Pid>>)>,
}

#[derive(Clone, Copy)]
pub enum Role {
    Driver,
    Client(usize),
    Shard(usize),
}

/// Does nothing unless the node counts on all the cores that it may run on. With fewer `own_cores` it
/// shares them, and cannot know which are free.
pub fn divide(own_cores: usize, client_threads: usize, shard_threads: usize) {
    let Ok(all) = sched_getaffinity(None) else { return };
    let mut cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| all.is_set(core)));
    if cores.len() == own_cores {
        // Nodes that share a machine unawares must not all give their drivers the same core.
        cores.rotate_left(fastrand::usize(..own_cores));
        let shares = shares_of(&cores, 1 + client_threads, shard_threads);
        let shares = shares.into_iter().map(|it| (set_of(it), Mutex::default())).collect();
        DIVISION.get_or_init(|| Division { all, client_threads, shares });
    }
}

/// Where cores are short, the `first` threads get one each, and the `others` share the rest.
fn shares_of(cores: &[usize], first: usize, others: usize) -> Vec<&[usize]> {
    let (count, threads) = (cores.len(), first + others);
    let share = |nth| match nth {
        _ if count >= threads => &cores[nth * count / threads..(nth + 1) * count / threads],
        _ if count <= first => cores,
        _ if nth < first => &cores[nth..=nth],
        _ => &cores[first..],
    };
    (0..threads).map(share).collect()
}

fn set_of(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    set
}

/// Moves the calling thread to the cores of `role`. A thread that had them is stuck in a handler, and
/// may spin, so it is free to leave.
#[must_use]
pub fn settle(role: Role) -> Option<Settled> {
    let Division { all, client_threads, shares } = DIVISION.get()?;
    let (cores, holder) = shares.get(match role {
        Role::Driver => 0,
        Role::Client(number) => 1 + number,
        Role::Shard(number) => 1 + client_threads + number,
    })?;
    if let Some(stuck) = holder.lock().replace(gettid()) {
        let _ = sched_setaffinity(Some(stuck), all);
    }
    let _ = sched_setaffinity(None, cores);
    Some(Settled(holder))
}

/// Kept until the thread ends, after which its id may be another's.
pub struct Settled(&'static Mutex<Option<Pid>>);

impl Drop for Settled {
    fn drop(&mut self) {
        self.0.lock().take_if(|holder| *holder == gettid());
    }
}

/// Lets the calling thread run on all of the node's cores. A signal handler may call this.
pub fn float() {
    if let Some(division) = DIVISION.get() {
        let _ = sched_setaffinity(None, &division.all);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_share_no_core_unless_there_are_too_few_and_then_shard_threads_do_first() {
        let shares = |count: usize| format!("{:?}", shares_of(&[1, 2, 3, 4, 5, 6][..count], 2, 2));
        assert_eq!(shares(6), "[[1], [2, 3], [4], [5, 6]]");
        assert_eq!(shares(4), "[[1], [2], [3], [4]]");
        assert_eq!(shares(3), "[[1], [2], [3], [3]]");
        assert_eq!(shares(2), "[[1, 2], [1, 2], [1, 2], [1, 2]]");
    }
}
