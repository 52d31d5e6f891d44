//! What can make a run's figures better or worse than the design's, though every answer was right.

use roost_dilation::Totals;

use crate::options::K;
use crate::steering::{LOSS, PRECISE};
use crate::threads::NodeLoad;

const MOST_LOST_BY_ONE: f64 = 0.05;

pub struct Evidence<'a> {
    pub k: f64,
    pub cores_per_node: u32,
    /// Of all nodes' threads.
    pub totals: Totals,
    pub nodes: &'a [NodeLoad],
    pub generator_kept_up: bool,
    /// With those that were lost on purpose.
    pub nodes_that_lasted: usize,
}

pub fn about(run: &Evidence<'_>) -> Vec<String> {
    let Evidence { k, cores_per_node, totals, nodes, .. } = *run;
    let mut doubts = Vec::new();
    if k < K {
        doubts.push(format!("K is {k}, and any below {K} flatters the figures"));
    }
    let greedy = nodes.iter().filter(|it| it.peak_cores > f64::from(cores_per_node));
    if let Some(worst) = greedy.clone().max_by(|a, b| a.peak_cores.total_cmp(&b.peak_cores)) {
        doubts.push(format!(
            "{} nodes used more than their {cores_per_node} cores: {} used {:.2} at its peak",
            greedy.count(),
            worst.node,
            worst.peak_cores
        ));
    }
    let (late, lost) = (totals.lateness(), totals.lost_share());
    if late > 2 * PRECISE || lost > 2.0 * LOSS {
        doubts.push(format!(
            "the machine was too busy: threads woke {} µs late, and lost {:.1}% of their working time",
            late / 1_000,
            lost * 100.0
        ));
    }
    // One hot thread can make the whole tail, and a sum over all nodes hides it.
    let threads = nodes.iter().flat_map(|node| node.threads.iter().map(move |it| (node, it)));
    let worst = threads.max_by(|a, b| a.1.lost.total_cmp(&b.1.lost));
    if let Some((node, thread)) = worst.filter(|(_, it)| it.lost > MOST_LOST_BY_ONE) {
        let (name, node, percent) = (&thread.name, &node.node, thread.lost * 100.0);
        doubts.push(format!("{name} of {node} waited for a real core {percent:.0}% of the time"));
    }
    if !run.generator_kept_up {
        doubts.push("the generator fell behind".to_owned());
    }
    if let missing @ 1.. = nodes.len().saturating_sub(run.nodes_that_lasted) {
        doubts.push(format!("{missing} nodes restarted or gave no metrics"));
    }
    doubts
}

#[cfg(test)]
mod tests {
    use roost_dilation::{MICRO, SECOND};

    use super::*;
    use crate::threads::ThreadLoad;

    #[test]
    fn a_sound_run_raises_no_doubt_and_each_flaw_raises_its_own() {
        let node = NodeLoad {
            node: "lon1-0".into(),
            cores: 3.0,
            peak_cores: 7.9,
            checkpointed: false,
            threads: Vec::new(),
        };
        let thread = ThreadLoad {
            name: "shard".into(),
            tid: 1,
            load: 0.8,
            lost: 0.2,
            withheld: 0.0,
            parked: 0.0,
            wakes_per_second: 0.0,
            socket_writes_per_second: 0.0,
        };
        let held_up = [NodeLoad { threads: vec![thread], ..node.clone() }];
        let totals =
            Totals { charged: SECOND, timed_wakes: 10, late: 200 * MICRO, ..Totals::default() };
        let sound = Evidence {
            k: K,
            cores_per_node: 8,
            totals,
            nodes: &[node],
            generator_kept_up: true,
            nodes_that_lasted: 1,
        };
        assert_eq!(about(&sound), [""; 0]);
        for (flawed, doubt) in [
            (Evidence { k: 0.42, ..sound }, "K is 0.42"),
            (Evidence { cores_per_node: 7, ..sound }, "lon1-0 used 7.90"),
            (Evidence { totals: Totals { late: 500 * MICRO, ..totals }, ..sound }, "50 µs late"),
            (Evidence { totals: Totals { lost: SECOND / 20, ..totals }, ..sound }, "lost 5.0%"),
            (Evidence { nodes: &held_up, ..sound }, "shard of lon1-0 waited"),
            (Evidence { generator_kept_up: false, ..sound }, "generator"),
            (Evidence { nodes_that_lasted: 0, ..sound }, "1 nodes restarted"),
        ] {
            assert!(matches!(&about(&flawed)[..], [it] if it.contains(doubt)), "{doubt}");
        }
    }
}
