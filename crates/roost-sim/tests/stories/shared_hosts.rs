//! Hosts that withhold processor time cost that time, and nothing that nodes do about it costs more.

use std::collections::BTreeSet;
use std::time::Duration;

use roost_core::ids::NodeId;
use roost_sim::{Ask, Call, Class, CpuCosts, Object, Seed, Sim, metros, ms, secs};

use crate::put;

const SITES: usize = 6;
const TWO_THIRDS: f64 = 0.67;

/// Each site has registers, which are written from all sites.
struct Metro {
    sim: Sim,
    nodes: Vec<NodeId>,
    registers: Vec<Object>,
    sent: usize,
    /// Those that have ever done so.
    spared_network: BTreeSet<NodeId>,
    limped: BTreeSet<NodeId>,
}

impl Metro {
    fn new() -> Self {
        let mut sim = Sim::threaded(Seed(7), &metros(&[SITES]), 1, 3);
        let (nodes, mut registers) = (Vec::from_iter(sim.nodes()), Vec::new());
        for (&node, nth) in nodes.iter().flat_map(|node| (0..8).map(move |nth| (node, nth))) {
            let id = format!("{nth}@{}", sim.map().site_of(node).name);
            put(&mut sim, node, registers.push_mut(Object::new(Class::Register, &id)), 0);
        }
        // So each meets every gateway in turn.
        registers.pop();
        sim.charge_for_cpu(CpuCosts::DETAILED);
        let (spared_network, limped) = Default::default();
        Self { sim, nodes, registers, sent: 0, spared_network, limped }
    }

    /// The `busy` node's host withholds two thirds, and the others their `usual` share.
    fn run(&mut self, span: Duration, writes_per_ms: usize, usual: f64, busy: usize) {
        let Self { sim, nodes, registers, sent, .. } = self;
        for (nth, &id) in nodes.iter().enumerate() {
            sim.withhold(id, if nth == busy { TWO_THIRDS } else { usual });
        }
        for _ in 0..span.as_millis() {
            for _ in 0..writes_per_ms {
                *sent += 1;
                let put = Call::Put { value: *sent as u64 };
                sim.begin(nodes[*sent % SITES], Ask::new(&registers[*sent % registers.len()], put));
            }
            sim.run_for(ms(1));
            assert!(sim.poll_all().all(|(_, it)| it.unwrap().answer.is_ok()));
            let cores = || nodes.iter().map(|&id| (id, sim.core(id).unwrap()));
            let sparing = cores().filter(|(_, core)| core.context().must_spare_network());
            self.spared_network.extend(sparing.map(|(id, _)| id));
            self.limped.extend(cores().filter(|(_, core)| core.shards().limps()).map(|it| it.0));
        }
    }

    fn elections(&self) -> u64 {
        self.sim.total(|counters| counters.elections)
    }
}

#[test]
fn withheld_time_is_not_taken_for_a_full_network() {
    let mut metro = Metro::new();
    metro.run(secs(5), 20, 0.55, 0);
    assert_eq!(metro.spared_network, [].into());
}

#[test]
fn no_shard_moves_while_each_host_in_turn_is_busy_for_a_spell() {
    let mut metro = Metro::new();
    let elections = metro.elections();
    (0..3).for_each(|busy| metro.run(secs(4), 3, 0.1, busy));
    assert_eq!((metro.elections(), metro.limped), (elections, [].into()));
}

#[test]
fn a_node_whose_host_stays_busy_limps_though_the_others_lose_time_too() {
    let mut metro = Metro::new();
    metro.run(secs(20), 3, 0.1, 0);
    assert_eq!(metro.limped, [metro.nodes[0]].into());
}
