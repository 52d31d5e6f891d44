//! How busy each kind of the nodes' threads is. Only nodes on the generator's machine can be seen.

use std::collections::BTreeMap;

use procfs::process::Process;
use roost_client::Node;
use serde::Serialize;

/// The threads whose names differ only in a number at the end.
#[derive(Debug, Default, Serialize)]
pub struct ThreadKind {
    /// The cores that they keep busy in the average node.
    pub cores: f64,
    /// The share of the time for which the busiest of them ran.
    pub busiest: f64,
    /// How many of them stand ready and wait for a core, in the average node.
    pub waiting: f64,
    /// How often they are given a core each second, in the average node.
    pub switches_per_second: f64,
}

/// By each thread's id: its kind, its nanoseconds of running and of waiting, and its switches.
pub struct ThreadTimes {
    nodes: usize,
    threads: BTreeMap<i32, (String, [u64; 3])>,
}

impl ThreadTimes {
    pub fn of(nodes: &[Node]) -> Self {
        let pids = nodes.iter().filter_map(|node| node.process.as_ref()?.pid.try_into().ok());
        let processes: Vec<_> = pids.filter_map(|pid| Process::new(pid).ok()).collect();
        let tasks = processes.iter().filter_map(|it| it.tasks().ok()).flatten().flatten();
        let threads = tasks.filter_map(|task| {
            let (name, times) = (task.stat().ok()?.comm, task.schedstat().ok()?);
            let counts = [times.sum_exec_runtime, times.run_delay, times.pcount];
            Some((task.tid, (kind_of(&name).to_owned(), counts)))
        });
        Self { nodes: processes.len(), threads: threads.collect() }
    }

    pub fn since(self, before: &Self, seconds: f64) -> BTreeMap<String, ThreadKind> {
        let mut kinds = BTreeMap::<_, ThreadKind>::new();
        for (id, (kind, counts)) in self.threads {
            let earlier = before.threads.get(&id).map_or([0; 3], |it| it.1);
            let [ran, waited, switches] =
                [0, 1, 2].map(|nth| counts[nth].saturating_sub(earlier[nth]) as f64 / seconds);
            let (share, kind) = (ran / 1e9, kinds.entry(kind).or_default());
            kind.cores += share / self.nodes as f64;
            kind.waiting += waited / 1e9 / self.nodes as f64;
            kind.switches_per_second += switches / self.nodes as f64;
            kind.busiest = kind.busiest.max(share);
        }
        kinds
    }
}

fn kind_of(name: &str) -> &str {
    name.trim_end_matches(|it: char| it.is_ascii_digit() || " -_".contains(it))
}
