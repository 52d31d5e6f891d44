//! How long a stadium's buyers waited at each step, and how many got through.

use std::collections::BTreeMap;

use foldhash::HashMap;
use roost_check::{Call, Class, Mode, Outcome, Reply};

use super::FAMILY;
use crate::analysis::{Evidence, Findings, History, Latencies, Study};
use crate::job::Sample;
use crate::workloads::watchers::delay_ms;

const NEIGHBOURS: &str = "neighbours";

pub struct Waits {
    /// The second at which the loss comes, or else the run ends.
    calm_until: f64,
    waits: BTreeMap<&'static str, Latencies>,
    counts: BTreeMap<&'static str, u64>,
}

impl Waits {
    pub fn new(calm_until: f64) -> Self {
        Self { calm_until, waits: BTreeMap::new(), counts: BTreeMap::new() }
    }

    fn wait(&mut self, what: &'static str, ms: f64) {
        self.waits.entry(what).or_default().add(ms);
    }

    fn count(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }

    fn time_call(&mut self, history: &History<'_>, call: &Sample) {
        let (wait, done) = match call.operation.call {
            Call::Join { .. } => ("a join is answered", "buyers who joined"),
            Call::Hold { .. } => ("a hold is answered", "seats held"),
            Call::Buy { .. } => ("a purchase is answered", "seats sold"),
            _ => return,
        };
        self.wait(wait, history.beyond_path_ms(call));
        match reply_of(call) {
            Some(Reply::Refused(_)) => self.count("refusals"),
            Some(_) => self.count(done),
            None => {}
        }
    }

    /// Each update is timed from the oldest change that it brings.
    fn time_hall(&mut self, history: &History<'_>, writes: &[&Sample], events: &[&Sample]) {
        for pair in events.windows(2) {
            let oldest = writes.get(writes.partition_point(|it| it.version() <= pair[0].version()));
            if let Some(oldest) = oldest.filter(|it| it.version() <= pair[1].version()) {
                self.wait("a change of the hall is seen", delay_ms(history, oldest, pair[1]));
            }
        }
    }

    /// `admissions` are in order, each with how many it left admitted.
    fn time_place(
        &mut self,
        history: &History<'_>,
        admissions: &[(u64, &Sample)],
        events: &[&Sample],
    ) {
        let Some((last, &Reply::Place { position, admitted })) =
            events.last().and_then(|last| Some((last, reply_of(last)?)))
        else {
            return;
        };
        let admission = admissions.get(admissions.partition_point(|(total, _)| *total <= position));
        // One who was admitted before the first answer has not waited for a change.
        if let Some((_, admission)) = admission.filter(|_| events.len() > 1 || !admitted) {
            let ms = if admitted { delay_ms(history, admission, last) } else { f64::INFINITY };
            self.wait("an admission is seen", ms);
        } else if admitted {
            self.count("buyers admitted by their watch's first answer");
        }
    }
}

fn reply_of(sample: &Sample) -> Option<&Reply> {
    match &sample.operation.outcome {
        Outcome::Answered { reply, .. } => Some(reply),
        Outcome::NotApplied | Outcome::Unknown => None,
    }
}

impl Study for Waits {
    fn observe(&mut self, history: &History<'_>) -> Option<String> {
        let object = history.object();
        if object.family != FAMILY {
            return Some(NEIGHBOURS.to_owned());
        }
        let mut watches = HashMap::<_, Vec<&Sample>>::default();
        for sample in history.samples {
            match sample.operation.mode {
                Mode::Watch => watches.entry(sample.operation.session).or_default().push(sample),
                _ => self.time_call(history, sample),
            }
        }
        if object.class == Class::Queue {
            // The group's own count leaves out one that is seen only after the measured time.
            history.handovers.iter().for_each(|_| self.count("changes of the queue's owner"));
        }
        let writes = history.acknowledged_writes();
        let mut admissions = Vec::from_iter(writes.iter().filter_map(|&it| {
            match (&it.operation.call, reply_of(it)) {
                (Call::Admit { .. }, Some(&Reply::Number(total))) => Some((total, it)),
                _ => None,
            }
        }));
        admissions.sort_by_key(|&(total, it)| (total, it.operation.ended));
        for events in watches.values() {
            self.wait("a watch's first answer", events[0].latency_ms());
            match object.class {
                Class::Queue => self.time_place(history, &admissions, events),
                _ => self.time_hall(history, &writes, events),
            }
        }
        Some(if object.class == Class::Queue { "the queue" } else { "the hall" }.to_owned())
    }

    fn conclude(&self, evidence: &Evidence<'_>) -> Findings {
        let waits = self.waits.iter().flat_map(|(what, waits)| {
            let summary = waits.summary();
            [("p50", summary.p50_ms), ("p99", summary.p99_ms), ("worst", summary.max_ms)]
                .map(|(rank, ms)| (format!("ms beyond the path until {what}, {rank}"), ms))
        });
        let counts = self.counts.iter().map(|(&what, &count)| (what.to_owned(), count as f64));
        let seconds = evidence.figures.groups.get(NEIGHBOURS).map_or(&[][..], |it| &it.seconds);
        let calm = seconds.iter().take(self.calm_until as usize).map(|it| it.near_writes_p99_ms);
        let name = "the neighbours' near writes before any loss, p99 ms in the worst second";
        waits.chain(counts).chain([(name.to_owned(), calm.fold(0.0, f64::max))]).collect()
    }
}
