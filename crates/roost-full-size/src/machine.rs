//! What this machine has, and what a run needs of it.

use anyhow::{Context, Result, ensure};
use procfs::{Current, LoadAverage, Meminfo};
use rustix::process::{Resource, getrlimit};

use crate::load::{CONNECTIONS, Load, WARMUP_SECONDS};
use crate::steering::MOST_SLOWDOWN;

pub const GIB: f64 = (1_u64 << 30) as f64;

// These were measured at full size.
const BYTES_PER_NODE: f64 = 50e6;
const BYTES_PER_OBJECT: f64 = 5e3;
const BYTES_PER_REQUEST: f64 = 2e3;
/// Real processor time, the generator's and the instrument's included.
const SECONDS_PER_REQUEST: f64 = 520e-6;

/// For all but the generator's connections to gateways.
const FILES_PER_NODE: u64 = 16;
const OTHER_FILES: u64 = 500;

pub struct Machine {
    pub cores: usize,
    pub free_bytes: u64,
    pub most_files: u64,
}

impl Machine {
    pub fn this() -> Result<Self> {
        Ok(Self {
            cores: std::thread::available_parallelism()?.get(),
            free_bytes: free_bytes()?,
            most_files: getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX),
        })
    }

    /// About how many times slower than real time this machine can run the load.
    pub fn slowdown_for(&self, load: &Load) -> f64 {
        f64::from(load.rate) * SECONDS_PER_REQUEST / self.cores as f64
    }

    pub fn check_fits(&self, load: &Load) -> Result<()> {
        let small = "this machine is too small for the run";
        let requests = f64::from(load.rate) * (WARMUP_SECONDS + f64::from(load.seconds));
        let bytes = f64::from(load.nodes()) * BYTES_PER_NODE
            + f64::from(load.objects) * BYTES_PER_OBJECT
            + requests * BYTES_PER_REQUEST;
        ensure!(
            bytes <= self.free_bytes as f64,
            "{small}: it needs about {:.0} GiB of memory, and {:.0} are free. \
             Try fewer --seconds or --objects, or a smaller --topology",
            bytes / GIB,
            self.free_bytes as f64 / GIB
        );
        // The clock must have room to slow down further.
        let cores = (self.slowdown_for(load) * self.cores as f64 * 2.0 / MOST_SLOWDOWN).ceil();
        ensure!(
            cores <= self.cores as f64,
            "{small}: it needs {cores} cores, and has {}. Try a lower --rate or a smaller --topology",
            self.cores
        );
        let connections = load.browsers.map_or(CONNECTIONS.into(), u64::from);
        let files = u64::from(load.nodes()) * (connections + FILES_PER_NODE) + OTHER_FILES;
        ensure!(
            files <= self.most_files,
            "{small}: the generator needs {files} open files, and the limit is {}. Try fewer --browsers",
            self.most_files
        );
        Ok(())
    }
}

/// Heeds a container's limit too.
pub fn free_bytes() -> Result<u64> {
    let free = Meminfo::current()?.mem_available.context("the kernel shows no free memory")?;
    let read = |name: &str| -> Option<u64> {
        std::fs::read_to_string(format!("/sys/fs/cgroup/memory.{name}")).ok()?.trim().parse().ok()
    };
    // The cache of files counts towards it, but gives way.
    let stat = std::fs::read_to_string("/sys/fs/cgroup/memory.stat").unwrap_or_default();
    let is_held = |(name, _): &(&str, &str)| ["anon", "shmem"].contains(name);
    let held = stat.lines().filter_map(|line| line.split_once(' ')).filter(is_held);
    let held: u64 = held.filter_map(|(_, bytes)| bytes.parse::<u64>().ok()).sum();
    Ok(read("max").map_or(free, |limit| free.min(limit.saturating_sub(held))))
}

/// Over the last minute, of the whole machine.
pub fn load_average() -> Result<f32> {
    Ok(LoadAverage::current()?.one)
}

#[cfg(test)]
mod tests {
    use super::*;

    const AMPLE: Machine = Machine { cores: 12, free_bytes: 64 << 30, most_files: 20_000 };

    #[test]
    fn a_machine_that_is_too_small_is_told_what_it_lacks() {
        let lack = |machine: Machine, arguments| {
            machine.check_fits(&Load::asked(arguments).unwrap()).unwrap_err().to_string()
        };
        AMPLE.check_fits(&Load::asked("").unwrap()).unwrap();
        assert!(lack(Machine { free_bytes: 16 << 30, ..AMPLE }, "").contains("and 16 are free"));
        assert!(lack(Machine { cores: 2, ..AMPLE }, "").contains("cores, and has 2"));
        assert!(lack(AMPLE, "--browsers 1000").contains("the limit is 20000"));
    }
}
