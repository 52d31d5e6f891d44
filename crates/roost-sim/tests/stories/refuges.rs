//! Beside slow links, a busy metro on noisy machines does not pass its shards' leads round.

use std::time::Duration;

use fastrand::Rng;
use roost_core::cluster::{Noise, Topology};
use roost_core::ids::{NodeId, ObjectKey};
use roost_core::request::Operation;
use roost_sim::{CpuCosts, NetworkFaults, Seed, Sim, ms, object_key, plain_request, secs};
use serde_json::json;

use crate::raw::{answer, pinned, write, write_request};

const SITES: [&str; 6] = ["tyo1", "tyo2", "tyo3", "tyo4", "tyo5", "tyo6"];
/// To each log.
const WRITES_PER_MS: f64 = 0.8;

fn tokyo() -> Topology {
    let world = Topology::parse(include_str!("../../../../topologies/world-30.json")).unwrap();
    let kept = (0..world.sites.len()).filter(|&it| SITES.contains(&&*world.sites[it].name));
    let row = |from: usize| kept.clone().map(|to| world.rtt_ms[from][to]).collect();
    Topology {
        sites: kept.clone().map(|it| world.sites[it].clone()).collect(),
        rtt_ms: kept.clone().map(row).collect(),
    }
}

/// Each site has a log, which all of them write to.
struct Metro {
    sim: Sim,
    logs: Vec<ObjectKey>,
    random: Rng,
}

impl Metro {
    fn new(seed: u64) -> Self {
        let mut sim = Sim::in_world(Seed(seed), &tokyo(), 1);
        let logs = Vec::from(SITES.map(|site| {
            let (key, gateway) = (object_key("log", &format!("sales@{site}")), sim.node(site));
            write(&mut sim, gateway, &key, "append", json!({"value": 0}));
            let order = plain_request(&key, Operation::Place(pinned(true)));
            answer(&mut sim, gateway, order).result.unwrap();
            key
        }));
        let noise = Noise { jitter_ms: 3.0, loss: 0.0 };
        sim.set_network_faults(NetworkFaults { noise, ..NetworkFaults::default() });
        sim.charge_for_cpu(CpuCosts::MEASURED);
        for site in SITES {
            sim.withhold(sim.node(site), if site == "tyo1" { 0.33 } else { 0.1 });
        }
        Self { sim, logs, random: Rng::with_seed(seed) }
    }

    fn owners(&self) -> Vec<Option<NodeId>> {
        self.logs.iter().map(|key| self.sim.owner(key)).collect()
    }

    /// Returns how often each log's owner changed.
    fn run(&mut self, span: Duration) -> [u32; SITES.len()] {
        let (mut owners, mut changes) = (self.owners(), [0; SITES.len()]);
        for _ in 0..span.as_millis() {
            for (nth, key) in self.logs.iter().enumerate() {
                if self.random.f64() < WRITES_PER_MS {
                    let gateway = self.sim.node(self.random.choice(SITES).unwrap());
                    self.sim
                        .begin_request(gateway, write_request(key, "append", json!({"value": 1})));
                }
                if let Some(owner) = self.sim.owner(key) {
                    changes[nth] += u32::from(owners[nth].replace(owner) != Some(owner));
                }
            }
            self.sim.run_for(ms(1));
            assert!(self.sim.poll_all().all(|(_, it)| it.is_some_and(|it| it.answer.is_ok())));
        }
        changes
    }
}

#[test]
fn a_lead_changes_only_a_few_times_while_links_are_slow_and_then_comes_home() {
    let mut metro = Metro::new(0);
    let homes = SITES.map(|it| Some(metro.sim.node(it)));
    assert_eq!(metro.run(secs(1)), [0; SITES.len()]);
    for (a, b) in [("tyo2", "tyo6"), ("tyo2", "tyo3"), ("tyo1", "tyo6")] {
        metro.sim.slow_link(metro.sim.node(a), metro.sim.node(b), ms(200));
    }
    // The rests after four changes add up to more than the spell.
    let changes = metro.run(secs(3));
    assert!((1..=4).contains(changes.iter().max().unwrap()), "{changes:?}");
    metro.sim.mend_links();
    metro.run(secs(1));
    assert_eq!(metro.owners(), homes);
}
