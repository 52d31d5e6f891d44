//! How the nodes of one machine share its cores out, with no settings.
//!
//! A claim is a name in the kernel's abstract socket namespace, which one process can hold at a
//! time and loses when it dies. Nothing is ever sent to it or read from it.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::LazyLock;
use std::{fs, io};

use rustix::thread::{CpuSet, sched_getcpu};

/// A device with one queue interrupts one core for every node's syncs or packets. A node that
/// stayed there would fall behind, and hold up all the others too.
static INTERRUPTED: LazyLock<Vec<usize>> = LazyLock::new(|| {
    let table = fs::read_to_string("/proc/interrupts").ok();
    table.and_then(|table| most_interrupted(&table)).unwrap_or_default()
});

pub struct Claim {
    core: usize,
    _name: UnixDatagram,
}

impl Claim {
    /// Tries the present core first: the kernel chose it knowing of loads that hold no claim.
    pub fn take(allowed: &CpuSet) -> io::Result<Option<Self>> {
        let here = sched_getcpu();
        let cores = (here..CpuSet::MAX_CPU).chain(0..here);
        for core in cores.filter(|core| allowed.is_set(*core) && !INTERRUPTED.contains(core)) {
            let name = SocketAddr::from_abstract_name(format!("roost-core-{core}"))?;
            match UnixDatagram::bind_addr(&name) {
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
                bound => return Ok(Some(Self { core, _name: bound? })),
            }
        }
        Ok(None)
    }

    pub fn is_within(&self, allowed: &CpuSet) -> bool {
        allowed.is_set(self.core)
    }

    pub fn core(&self) -> CpuSet {
        let mut only = CpuSet::new();
        only.set(self.core);
        only
    }
}

/// The cores that have had half as much again as their share of devices' interrupts.
fn most_interrupted(table: &str) -> Option<Vec<usize>> {
    let mut lines = table.lines().map(str::split_whitespace);
    let cores = lines.next()?.map(|heading| Some((heading.strip_prefix("CPU")?.parse().ok()?, 0)));
    let mut counts: Vec<(usize, u64)> = cores.collect::<Option<_>>()?;
    for mut fields in lines {
        // Devices have numbers, and the kernel's own interrupts have names.
        if fields.next()?.starts_with(|first: char| first.is_ascii_digit()) {
            let row = fields.map_while(|count| count.parse::<u64>().ok());
            counts.iter_mut().zip(row).for_each(|((_, total), count)| *total += count);
        }
    }
    let share = counts.iter().map(|(_, count)| count).sum::<u64>() / counts.len() as u64;
    Some(counts.iter().filter(|(_, count)| 2 * count > 3 * share).map(|&(core, _)| core).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_core_has_one_holder_until_that_lets_go() {
        // No real node claims these.
        let mut allowed = CpuSet::new();
        (CpuSet::MAX_CPU - 2..CpuSet::MAX_CPU).for_each(|core| allowed.set(core));
        let take = || Claim::take(&allowed).unwrap();
        let (first, second) = (take().unwrap(), take().unwrap());
        assert_ne!(first.core, second.core);
        assert!(take().is_none());
        let freed = first.core;
        drop(first);
        assert_eq!(take().unwrap().core, freed);
    }

    #[test]
    fn only_a_core_with_well_over_its_share_of_device_interrupts_is_avoided() {
        let table = |disk| {
            format!("  CPU0 CPU2 CPU3\n 24: 9 0 1 ttyS0\n 36: {disk} vda\nLOC: 900 1 1 timer\n")
        };
        assert_eq!(most_interrupted(&table("0 0 500")), Some(vec![3]));
        assert_eq!(most_interrupted(&table("200 200 200")), Some(vec![]));
    }
}
