//! Keeps the generator's busy threads off each other's cores, where the kernel would queue one behind
//! another. See journal/cores-apart.md.

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Runs `work` on the `nth` of `parts` of this thread's cores, if there is a core for each part.
pub fn on_part<T>(nth: usize, parts: usize, work: impl FnOnce() -> T) -> T {
    let all = sched_getaffinity(None).ok().filter(|all| all.count() as usize >= parts);
    let Some(all) = all else { return work() };
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| all.is_set(core)));
    let [start, end] = [nth, nth + 1].map(|part| part * cores.len() / parts);
    let mut own = CpuSet::new();
    cores[start..end].iter().for_each(|&core| own.set(core));
    // A refusal costs only speed.
    let _ = sched_setaffinity(None, &own);
    let outcome = work();
    let _ = sched_setaffinity(None, &all);
    outcome
}
