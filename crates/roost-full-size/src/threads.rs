//! How busy the nodes' threads were: by node, and by kind of thread.

use std::collections::BTreeMap;

use roost_dilation::{SECOND, Totals};
use serde::Serialize;

use crate::meter::{ThreadWork, Work};

/// A thread that is less busy is left out of its node's list.
const IDLE: f64 = 0.005;

#[derive(Clone, Serialize)]
pub struct NodeLoad {
    pub node: String,
    /// How many it kept busy, counting every thread.
    pub cores: f64,
    /// The same in its busiest tenth of a second.
    pub peak_cores: f64,
    pub checkpointed: bool,
    /// Busiest first.
    pub threads: Vec<ThreadLoad>,
}

#[derive(Clone, Serialize)]
pub struct ThreadLoad {
    pub name: String,
    /// As in a profile.
    pub tid: u32,
    /// The share of the time for which it was busy.
    pub load: f64,
    /// The share of the time that it lost by waiting for a real core.
    pub lost: f64,
    /// The share that its shared host withheld.
    pub withheld: f64,
    /// The share in which it waited for another thread: for a lock, if it is an event loop.
    pub parked: f64,
    pub wakes_per_second: f64,
    pub socket_writes_per_second: f64,
}

/// The threads whose names differ only in a number at the end.
#[derive(Serialize)]
pub struct KindLoad {
    pub kind: String,
    pub cpu_micros_per_request: f64,
    pub wakes_per_request: f64,
    /// These four are of each node's busiest thread of the kind.
    pub median: f64,
    pub p90: f64,
    pub most: f64,
    pub nodes_over_70_percent: usize,
    /// The share of its work whose results other threads may have seen too early.
    pub unpaced: f64,
}

pub fn of_node(work: &Work, pid: u32) -> Vec<ThreadLoad> {
    let per_second = |count: i64| (count as f64 * SECOND as f64 / work.span as f64).round();
    let load = |ThreadWork { name, tid, totals }: &ThreadWork| ThreadLoad {
        name: name.clone(),
        tid: *tid,
        load: work.load(*totals),
        lost: totals.lost as f64 / work.span as f64,
        withheld: totals.withheld as f64 / work.span as f64,
        parked: totals.parked as f64 / work.span as f64,
        wakes_per_second: per_second(totals.wakes),
        socket_writes_per_second: per_second(totals.socket_writes),
    };
    let mut threads =
        Vec::from_iter(work.threads_of(pid).iter().map(load).filter(|it| it.load >= IDLE));
    threads.sort_by(|a, b| b.load.total_cmp(&a.load));
    threads
}

/// Dearest first.
pub fn by_kind(work: &Work, pids: &[u32], requests: f64) -> Vec<KindLoad> {
    let mut kinds = BTreeMap::<&str, (Totals, Vec<f64>)>::new();
    for (nth, &pid) in pids.iter().enumerate() {
        for thread in work.threads_of(pid) {
            let kind =
                thread.name.trim_end_matches(|it: char| it.is_ascii_digit() || " -_".contains(it));
            let (totals, busiest) =
                kinds.entry(kind).or_insert_with(|| (Totals::default(), vec![0.0; pids.len()]));
            *totals = *totals + thread.totals;
            busiest[nth] = busiest[nth].max(work.load(thread.totals));
        }
    }
    let load = |(kind, (totals, mut busiest)): (&str, (Totals, Vec<f64>))| {
        busiest.sort_by(f64::total_cmp);
        let at = |share: f64| busiest[((busiest.len() - 1) as f64 * share).round() as usize];
        KindLoad {
            kind: kind.to_owned(),
            cpu_micros_per_request: totals.charged as f64 / 1e3 / requests,
            wakes_per_request: totals.wakes as f64 / requests,
            median: at(0.5),
            p90: at(0.9),
            most: at(1.0),
            nodes_over_70_percent: busiest.iter().filter(|&&load| load > 0.7).count(),
            unpaced: totals.unpaced as f64 / totals.charged.max(1) as f64,
        }
    };
    let mut kinds = Vec::from_iter(kinds.into_iter().map(load).filter(|it| it.most >= IDLE));
    kinds.sort_by(|a, b| b.cpu_micros_per_request.total_cmp(&a.cpu_micros_per_request));
    kinds
}

#[cfg(test)]
mod tests {
    use roost_dilation::MILLI;

    use super::*;

    #[test]
    fn a_kind_costs_what_all_its_threads_do_and_is_as_full_as_each_nodes_busiest() {
        let thread = |&(name, ms): &(&str, i64)| {
            let totals = Totals { charged: ms * MILLI, ..Totals::default() };
            ThreadWork { name: name.to_owned(), tid: 0, totals }
        };
        let threads = [
            (1, vec![("link-0", 100), ("link-1", 800), ("main", 50)]),
            (2, vec![("link-0", 300), ("idle", 1)]),
            (3, vec![("main", 150)]),
            (4, vec![("of another cluster", 900)]),
        ];
        let threads = threads.map(|(pid, threads)| (pid, threads.iter().map(thread).collect()));
        let work = Work { span: SECOND, real_span: 0, threads: threads.into() };
        let kinds = by_kind(&work, &[1, 2, 3], 10_000.0);
        let figures = kinds.iter().map(|it| {
            (&*it.kind, it.cpu_micros_per_request, it.median, it.most, it.nodes_over_70_percent)
        });
        assert_eq!(
            Vec::from_iter(figures),
            [("link", 120.0, 0.3, 0.8, 1), ("main", 20.0, 0.05, 0.15, 0)]
        );
        assert_eq!(Vec::from_iter(of_node(&work, 1).iter().map(|it| it.load)), [0.8, 0.1, 0.05]);
    }
}
