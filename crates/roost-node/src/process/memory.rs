//! How much memory the process may use.

use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

/// The machine's memory, or less if a container or a service's settings say so.
pub fn usable_bytes() -> usize {
    let Ok(mut system) = System::new() else { return 0 };
    let (pid, facts) =
        (Pid::from_u32(std::process::id()), ProcessRefreshKind::nothing().without_tasks());
    system.refresh_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, facts);
    let limits = system.process(pid).and_then(|process| process.cgroup_limits());
    limits.map_or(system.total_memory(), |it| it.total_memory) as usize
}

#[cfg(test)]
mod tests {
    #[test]
    fn it_is_known_and_no_more_than_the_machine_has() {
        let table = std::fs::read_to_string("/proc/meminfo").unwrap();
        let kibibytes: usize = table.split_whitespace().nth(1).unwrap().parse().unwrap();
        assert!((1..=kibibytes << 10).contains(&super::usable_bytes()));
    }
}
