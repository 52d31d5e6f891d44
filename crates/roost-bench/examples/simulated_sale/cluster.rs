//! The simulator, as the benchmark's cluster.

use std::fmt;
use std::num::NonZeroU32;
use std::time::Duration;

use foldhash::HashMap;
use roost_bench::Job;
use roost_bench::rehearsal::Simulated;
use roost_check::{Micros, Outcome};
use roost_core::cluster::{Noise, Topology};
use roost_core::ids::SiteId;
use roost_core::io::ClientId;
use roost_core::request;
use roost_sim::{Ask, CpuCosts, NetworkFaults, Object, Seed, Sim, Work, us};
use serde::Serialize;

use crate::packets::PacketKinds;

/// Looking into a packet costs more than simulating it, so only some are.
const TAP_ONE_IN: u32 = 200;

pub struct Cluster {
    sim: Sim,
    open: HashMap<ClientId, Ask>,
    random: fastrand::Rng,
    /// What was done before measuring began, and then until it ended.
    marks: Vec<Work>,
    cpu_costs: CpuCosts,
    kinds: PacketKinds,
}

#[derive(Serialize)]
pub struct Costs {
    packets_per_write: f64,
    wake_ups_per_write: f64,
    syncs_per_write: f64,
    /// Of all nodes, by the simulator's costs.
    cpu_micros_per_request: f64,
    packets_per_write_by_kind: Vec<(&'static str, f64)>,
}

impl Cluster {
    pub fn start(topology: &Topology, nodes_per_site: u16, seed: u64, is_wide: bool) -> Self {
        let found = if is_wide { Sim::wide } else { Sim::threaded };
        let mut sim = found(Seed(seed), topology, nodes_per_site, 0);
        sim.set_checkpoint_bytes(32 << 20);
        sim.nodes().for_each(|id| sim.restart(id));
        sim.wait_until_healthy();
        let random = fastrand::Rng::with_seed(seed);
        let (open, marks, kinds) = Default::default();
        Self { sim, open, random, marks, cpu_costs: CpuCosts::DETAILED, kinds }
    }

    pub fn limit(&mut self, cpu_costs: Option<CpuCosts>, packets_per_second: Option<NonZeroU32>) {
        if let Some(costs) = cpu_costs {
            self.cpu_costs = costs;
            self.sim.charge_for_cpu(costs);
        }
        if let Some(cap) = packets_per_second {
            self.sim.nodes().for_each(|id| self.sim.cap_network(id, cap.get()));
        }
    }

    pub fn costs(&self, writes: u64) -> Costs {
        let work = &self.marks[1];
        let [packets, wake_ups, syncs] =
            [work.packets_sent, work.wake_ups, work.syncs].map(|it| it as f64 / writes as f64);
        let cpu_micros = self.cpu_costs.of_all_threads(work).as_micros();
        let by_kind = self.kinds.shares().map(|(kind, share)| (kind, share * packets));
        Costs {
            packets_per_write: packets,
            wake_ups_per_write: wake_ups,
            syncs_per_write: syncs,
            cpu_micros_per_request: cpu_micros as f64 / work.requests as f64,
            packets_per_write_by_kind: by_kind.collect(),
        }
    }
}

impl Simulated for Cluster {
    fn now(&self) -> Micros {
        self.sim.now().as_micros() as Micros
    }

    fn begin(&mut self, id: &str, job: &Job, key: Option<u32>) -> u64 {
        let nodes = &self.sim.map().site(SiteId(job.site as u16)).nodes;
        let gateway = nodes[self.random.usize(..nodes.len())];
        let ask = Ask {
            mode: job.mode,
            session: Some(job.site as u32),
            key: key.map(|name| (name, 0)),
            ..Ask::new(&Object::new(job.object.class, id), job.call.clone())
        };
        let client = self.sim.begin(gateway, ask.clone());
        self.open.insert(client, ask);
        client.0
    }

    fn run_until(&mut self, time: Micros) -> Vec<(u64, Option<usize>, Outcome)> {
        let (limit, open) = (us(time).saturating_sub(self.sim.now()), self.open.len());
        let run = |sim: &mut Sim| _ = sim.run_until(limit, |sim| sim.requests_in_flight() < open);
        if self.marks.len() == 1 && self.random.u32(..TAP_ONE_IN) == 0 {
            self.sim.tap(run).iter().for_each(|packet| self.kinds.add(packet));
        } else {
            run(&mut self.sim);
        }
        let ended = self.sim.poll_all().map(|(client, response)| {
            let ask = self.open.remove(&client).expect("it was asked");
            let response = response.expect("no gateway dies");
            let outcome = match &response.answer {
                Ok(answer) => ask.outcome_of(answer),
                Err((_, request::Outcome::NotApplied)) => Outcome::NotApplied,
                Err((_, request::Outcome::Unknown)) => Outcome::Unknown,
            };
            (client.0, response.owner.map(|site| site.0.into()), outcome)
        });
        ended.collect()
    }

    fn slow(&mut self, links: &[[usize; 2]], rtt_ms: f64) {
        self.sim.mend_links();
        for ends in links {
            let [a, b] = ends.map(|site| SiteId(site as u16));
            let rtt = self.sim.map().direct_rtt(a, b).max(Duration::from_secs_f64(rtt_ms / 1e3));
            let [these, those] = [a, b].map(|site| self.sim.map().site(site).nodes.clone());
            for (a, b) in these.iter().flat_map(|a| those.iter().map(move |b| (*a, *b))) {
                self.sim.slow_link(a, b, rtt);
            }
        }
    }

    fn noise(&mut self, noise: Noise) {
        self.sim.set_network_faults(NetworkFaults { noise, ..NetworkFaults::default() });
    }

    fn mark(&mut self) {
        self.marks.push(self.sim.take_work());
    }
}

impl fmt::Display for Costs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { packets_per_write, wake_ups_per_write, syncs_per_write, .. } = self;
        writeln!(f, "{:.0} µs of CPU for each request, by the model", self.cpu_micros_per_request)?;
        write!(
            f,
            "for each write: {wake_ups_per_write:.2} wake-ups, {syncs_per_write:.2} syncs and {packets_per_write:.2} packets"
        )?;
        let mut kinds = self.packets_per_write_by_kind.iter();
        kinds.try_for_each(|(kind, packets)| write!(f, "\n  {kind:<24}{packets:8.3}"))
    }
}
