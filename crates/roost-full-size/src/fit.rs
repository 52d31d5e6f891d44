//! Fits K, so that the canary costs what it does undilated.
//!
//! Hundreds of nodes share each real core's caches, which makes their work dearer than on machines
//! of their own. The canary's cost is not proportional to K, since a node that has time to spare
//! makes smaller batches. So K is corrected again and again during one run.

use std::path::Path;
use std::process::Command;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use crate::builds::Build;
use crate::cluster::Cluster;
use crate::generator::{BenchReport, Generator, Phase};
use crate::isolation::Isolation;
use crate::load::{Load, WARMUP_SECONDS};

const UNDILATED_RUNS: usize = 3;
/// On a quiet machine it is 8 or 9. A node that is starved makes large batches, which cost a fifth as
/// much for each request, and would give a K that is far too low.
const QUIET_P99_MS: f64 = 12.0;
const REST_SECONDS: f64 = 2.0;
const POLL: Duration = Duration::from_millis(50);
/// The kernel's threads that write the log. A dilated disk costs no processor time.
const DISK_THREADS: &str = "iou-wrk";

#[derive(Serialize)]
pub struct Fit {
    /// What a request of the canary cost in each run, from least to most.
    pub undilated_micros: Vec<f64>,
    /// Every value that K has had, for a tenth of a second each.
    #[serde(skip)]
    tried: Vec<f64>,
}

impl Fit {
    pub fn to(mut undilated_micros: Vec<f64>) -> Self {
        undilated_micros.sort_by(f64::total_cmp);
        Self { undilated_micros, tried: Vec::new() }
    }

    pub fn measure_undilated(
        isolation: &Isolation,
        release: &Build,
        generator: &Path,
        canary: &Load,
    ) -> Result<Self> {
        let run = |nth| {
            let name = format!("undilated-{nth}");
            let mut cluster =
                Cluster::start(isolation, &name, Command::new(&release.program), canary)?;
            wait_until(|| cluster.serves())?;
            let mut generator =
                Generator::start(isolation, Command::new(generator), &cluster, canary)?;
            wait_until(|| generator.has_reached(Phase::SetUp))?;
            let now = SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64();
            generator.measure_from(now + REST_SECONDS + WARMUP_SECONDS)?;
            let micros = cost_of(&generator.report()?)?;
            eprintln!("undilated, a request of the canary costs {micros:.0} µs");
            Ok(micros)
        };
        (0..UNDILATED_RUNS).map(run).collect::<Result<_>>().map(Self::to)
    }

    /// The next K, given what a request of the canary has just cost at this one.
    pub fn correct(&mut self, k: f64, micros: f64) -> f64 {
        self.tried.push(k);
        let median = self.undilated_micros[self.undilated_micros.len() / 2];
        k * (median / micros).clamp(0.85, 1.15)
    }

    /// The mean over the later half of the run.
    pub fn k(&self) -> f64 {
        let settled = &self.tried[self.tried.len() / 2..];
        settled.iter().sum::<f64>() / settled.len() as f64
    }
}

fn wait_until(mut is_over: impl FnMut() -> Result<bool>) -> Result<()> {
    while !is_over()? {
        std::thread::sleep(POLL);
    }
    Ok(())
}

fn cost_of(report: &BenchReport) -> Result<f64> {
    ensure!(report.passed(), "the undilated canary failed:\n{}", report.text);
    let p99 = report.number("/latency/near_writes/p99_ms")?;
    ensure!(
        p99 <= QUIET_P99_MS,
        "this machine is too busy to fit K: undilated, the canary's near writes took {p99:.1} ms at p99"
    );
    let kinds =
        report.json["costs"]["thread_kinds"].as_object().context("no thread was measured")?;
    let kinds = kinds.iter().filter(|(name, _)| *name != DISK_THREADS);
    let cores: f64 = kinds.filter_map(|(_, kind)| kind["cores"].as_f64()).sum();
    Ok(cores * report.number("/nodes")? / report.number("/rate")? * 1e6)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_canary_that_kept_up_gives_a_cost_and_its_disk_is_left_out() {
        let report = |p99_ms: f64| {
            let kinds = serde_json::json!({"a": {"cores": 1.0}, "b": {"cores": 0.5}, DISK_THREADS: {"cores": 9.0}});
            let json = serde_json::json!({
                "passed": true, "nodes": 5, "rate": 40_000, "costs": {"thread_kinds": kinds},
                "latency": {"near_writes": {"p99_ms": p99_ms}},
            });
            BenchReport { text: String::new(), json }
        };
        assert_eq!(cost_of(&report(8.5)).unwrap(), 187.5);
        assert!(cost_of(&report(40.0)).unwrap_err().to_string().contains("too busy"));
    }

    #[test]
    fn it_finds_k_though_half_of_the_cost_does_not_follow_it() {
        let mut fit = Fit::to(vec![400.0, 150.0, 190.0]);
        (0..46).fold(1.0, |k, _| fit.correct(k, 90.0 + 200.0 * k));
        assert!((fit.k() - 0.5).abs() < 0.001, "{}", fit.k());
    }
}
