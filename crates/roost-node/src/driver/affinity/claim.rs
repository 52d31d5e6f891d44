//! How the nodes of one machine share its cores out, with no settings.
//!
//! A claim is a name in the kernel's abstract socket namespace, which one process can hold at a
//! time and loses when it dies. Nothing is ever sent to it or read from it.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::LazyLock;
use std::{fs, io};

use rustix::thread::{CpuSet, sched_getcpu};

/// A disk with one queue interrupts one core for every node's syncs. A node that stayed there
/// would fall behind, and hold up all the others' syncs too.
static INTERRUPTED: LazyLock<Option<usize>> =
    LazyLock::new(|| most_interrupted(&fs::read_to_string("/proc/interrupts").ok()?));

pub struct Claim {
    core: usize,
    _name: UnixDatagram,
}

impl Claim {
    /// Tries the present core first: the kernel chose it knowing of loads that hold no claim.
    pub fn take(allowed: &CpuSet) -> io::Result<Option<Self>> {
        let here = sched_getcpu();
        let cores = (here..CpuSet::MAX_CPU).chain(0..here);
        for core in cores.filter(|&core| allowed.is_set(core) && Some(core) != *INTERRUPTED) {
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

/// The core, if any, that has had most of all devices' interrupts, from `/proc/interrupts`.
fn most_interrupted(table: &str) -> Option<usize> {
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
    let all: u64 = counts.iter().map(|(_, count)| count).sum();
    counts.into_iter().find(|&(_, count)| count > all / 2).map(|(core, _)| core)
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
    fn only_a_core_that_takes_most_device_interrupts_is_avoided() {
        let table = |disk| {
            format!("  CPU0 CPU2 CPU3\n 24: 9 0 1 ttyS0\n 36: {disk} vda\nLOC: 900 1 1 timer\n")
        };
        assert_eq!(most_interrupted(&table("0 0 500")), Some(3));
        assert_eq!(most_interrupted(&table("200 200 200")), None);
    }
}
