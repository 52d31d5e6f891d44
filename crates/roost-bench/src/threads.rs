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
}

/// Each thread's kind and the nanoseconds that it has run, by its id.
pub struct ThreadTimes {
    nodes: usize,
    threads: BTreeMap<i32, (String, u64)>,
}

impl ThreadTimes {
    pub fn of(nodes: &[Node]) -> Self {
        let pids = nodes.iter().filter_map(|node| node.process.as_ref()?.pid.try_into().ok());
        let processes: Vec<_> = pids.filter_map(|pid| Process::new(pid).ok()).collect();
        let tasks = processes.iter().filter_map(|it| it.tasks().ok()).flatten().flatten();
        let threads = tasks.filter_map(|task| {
            let name = task.stat().ok()?.comm;
            Some((task.tid, (kind_of(&name).to_owned(), task.schedstat().ok()?.sum_exec_runtime)))
        });
        Self { nodes: processes.len(), threads: threads.collect() }
    }

    pub fn since(self, before: &Self, seconds: f64) -> BTreeMap<String, ThreadKind> {
        let mut kinds = BTreeMap::<_, ThreadKind>::new();
        for (id, (kind, nanos)) in self.threads {
            let ran = nanos.saturating_sub(before.threads.get(&id).map_or(0, |it| it.1));
            let (share, kind) = (ran as f64 / 1e9 / seconds, kinds.entry(kind).or_default());
            kind.cores += share / self.nodes as f64;
            kind.busiest = kind.busiest.max(share);
        }
        kinds
    }
}

fn kind_of(name: &str) -> &str {
    name.trim_end_matches(|it: char| it.is_ascii_digit() || " -_".contains(it))
}
