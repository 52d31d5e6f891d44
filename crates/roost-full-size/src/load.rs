//! A cluster and the load on it, with every default filled in.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::options::{Loss, Options};

/// Copies fill for the first half second, and the nodes trace the second after that.
pub const WARMUP_SECONDS: f64 = 1.6;

const FULL_SITES: u32 = 240;
const FULL_RATE: u32 = 2_000_000;
/// The customer has eight million, which would not fit in memory.
const FULL_OBJECTS: u32 = 1_000_000;
const LEAST_OBJECTS: u32 = 100_000;
/// To each node, unless each buyer has one.
pub const CONNECTIONS: u32 = 4;

pub struct Load {
    pub topology: PathBuf,
    pub rtt_ms: Vec<Vec<f64>>,
    pub seed: u64,
    pub sites: u32,
    pub nodes_per_site: u32,
    pub cores: u32,
    pub rate: u32,
    pub objects: u32,
    pub seconds: u32,
    pub browsers: Option<u16>,
    pub loss: Option<Loss>,
    has_slow_machine: bool,
    is_hot_object: bool,
    /// Further arguments of `roost bench`.
    extras: Vec<String>,
}

impl Load {
    pub fn main(options: &Options) -> Result<Self> {
        let usual = if options.rough { "rough-240.json" } else { "world-240.json" };
        let usual = options.root.join("topologies").join(usual);
        let peak = Self::peak_on(options.topology.as_ref().unwrap_or(&usual), options.seconds)?;
        ensure!(
            options.lose_site.is_none() || options.seconds >= 3,
            "--lose-site needs --seconds 3 or more"
        );
        // The generator would draw one too, but a run that fails midway could not then be repeated.
        let seed = options.seed.unwrap_or_else(|| fastrand::u32(..).into());
        let mut extras = vec![format!("--seed={seed}")];
        extras.extend(options.rough.then(|| "--rough".to_owned()));
        extras.extend(options.typescript.then(|| "--typescript".to_owned()));
        if !options.bench.iter().any(|it| it == "--trace") {
            extras.push("--trace-warmup".to_owned());
        }
        extras.extend_from_slice(&options.bench);
        Ok(Self {
            seed,
            nodes_per_site: options.nodes_per_site,
            cores: options.cores,
            rate: options.rate.unwrap_or(peak.rate),
            objects: options.objects.unwrap_or(peak.objects),
            browsers: options.browsers,
            loss: options.lose_site,
            has_slow_machine: options.slow_machine.is_some(),
            is_hot_object: options.hot_object,
            extras,
            ..peak
        })
    }

    /// It never changes, so that its cost shows the machine's state alone.
    pub fn canary(options: &Options) -> Result<Self> {
        let peak = Self::peak_on(&options.root.join("topologies/one-metro.json"), options.seconds)?;
        Ok(Self {
            extras: vec![format!("--seed={}", peak.seed), "--slow-links=0".to_owned()],
            ..peak
        })
    }

    fn peak_on(topology: &Path, seconds: u32) -> Result<Self> {
        #[derive(Deserialize)]
        struct Topology {
            rtt_ms: Vec<Vec<f64>>,
        }
        let read = || anyhow::Ok(serde_json::from_slice::<Topology>(&std::fs::read(topology)?)?);
        let Topology { rtt_ms } =
            read().with_context(|| format!("cannot read {}", topology.display()))?;
        let sites = rtt_ms.len();
        let share = |full: u32| (u64::from(full) * sites as u64 / u64::from(FULL_SITES)) as u32;
        Ok(Self {
            topology: topology.to_owned(),
            rtt_ms,
            seed: 1,
            sites: sites as u32,
            nodes_per_site: 1,
            cores: 8,
            rate: share(FULL_RATE),
            objects: share(FULL_OBJECTS).max(LEAST_OBJECTS),
            seconds,
            browsers: None,
            loss: None,
            has_slow_machine: false,
            is_hot_object: false,
            extras: Vec::new(),
        })
    }

    pub fn nodes(&self) -> u32 {
        self.sites * self.nodes_per_site
    }

    /// Those of `roost bench`. None follows from the machine, so that figures compare between machines.
    pub fn arguments(&self) -> Vec<String> {
        let Self { rate, objects, seconds, .. } = self;
        let workload = match self.loss {
            None if self.has_slow_machine => "slow-machine --outside --slow-at=0",
            None => "on-sale",
            Some(Loss::Killed) => "site-loss --lose-at=0.5",
            Some(Loss::Silent) => "site-loss --lose-at=0.5 --freeze",
        };
        let workload = match self.is_hot_object {
            true => format!("hot-object --fresh-keys --rate={rate}"),
            false => format!("{workload} --rate={rate} --objects={objects}"),
        };
        let clients = match self.browsers {
            Some(buyers) => format!("--browsers={buyers}"),
            None => format!("--connections={CONNECTIONS}"),
        };
        let threads = (self.sites / 10).clamp(2, 12);
        let usual = format!(
            "{workload} --seconds={seconds} --warmup={WARMUP_SECONDS} \
             --threads={threads} {clients}"
        );
        // `roost bench` refuses an option that is given twice.
        let name = |argument: &str| argument.split('=').next().unwrap_or_default().to_owned();
        let is_replaced = |it: &str| {
            ["--threads", "--connections"].contains(&&*name(it))
                && self.extras.iter().any(|extra| name(extra) == name(it))
        };
        let usual = usual.split(' ').filter(|it| !is_replaced(it)).map(String::from);
        usual.chain(self.extras.iter().cloned()).collect()
    }
}

#[cfg(test)]
impl Load {
    pub fn asked(arguments: &str) -> Result<Self> {
        let root = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
        let fixed = ["full-size", "--root", root, "--builds", "unused"];
        let all = fixed.into_iter().chain(arguments.split_whitespace());
        Self::main(&<Options as clap::Parser>::try_parse_from(all)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_default_is_the_customers_peak_on_240_sites() {
        let load = Load::asked("").unwrap();
        assert_eq!((load.nodes(), load.rate, load.cores, load.seconds), (240, 2_000_000, 8, 3));
        assert!(Load::asked("--rough").unwrap().topology.ends_with("rough-240.json"));
    }

    #[test]
    fn more_nodes_in_a_site_share_the_same_load() {
        let load =
            Load::asked("--topology ../../topologies/world-30.json --nodes-per-site 2").unwrap();
        assert_eq!((load.nodes(), load.rate), (60, 250_000));
    }

    #[test]
    fn no_node_has_more_than_eight_cores() {
        assert!(Load::asked("--cores 9").is_err());
    }

    #[test]
    fn the_generators_threads_can_be_chosen() {
        let arguments = Load::asked("-- --threads 3").unwrap().arguments();
        let threads = arguments.iter().filter(|it| it.starts_with("--threads"));
        assert_eq!(Vec::from_iter(threads), ["--threads"]);
    }
}
