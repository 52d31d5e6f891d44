//! Works out from the writes what each watch should have shown, and compares every update with that.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use roost_check::{Call, Class, Outcome, Promise, Reply, Violation};

use super::sockets::{Seen, Watched, digest_of};
use super::{FAMILY, SEATS, Sale, Subject};
use crate::analysis::{Evidence, Findings, History, Latencies, Study};
use crate::job::Sample;

pub struct Judge {
    sale: Sale,
    seen: Arc<Mutex<Seen>>,
    /// From each change's scheduled send until each of its watchers saw it, by the kind of watch.
    delays: BTreeMap<&'static str, Latencies>,
    openings: Latencies,
    counts: BTreeMap<&'static str, f64>,
    violations: Vec<Violation>,
}

/// A write that gave a subject another answer.
struct Change {
    version: u64,
    digest: u32,
    /// When it was due, if that was while the run was measured.
    second: Option<f64>,
}

impl Change {
    fn by(history: &History<'_>, write: &Sample, result: &[u8]) -> Self {
        let second =
            history.window.contains(write.due).then(|| history.window.second_of(write.due));
        Self { version: write.version().unwrap_or_default(), digest: digest_of(result), second }
    }
}

impl Judge {
    pub fn new(sale: Sale, seen: Arc<Mutex<Seen>>) -> Self {
        let (delays, openings, counts, violations) = Default::default();
        Self { sale, seen, delays, openings, counts, violations }
    }

    fn judge_hall(&mut self, history: &History<'_>, writes: &[&Sample]) {
        let mut chart = format!("\"{}\"", ".".repeat(SEATS as usize)).into_bytes();
        let (mut charts, mut counts) = (Vec::new(), Vec::new());
        // The first is the hall's creation.
        for (held, write) in (0..).zip(writes) {
            if let Call::Hold { seats, .. } = &write.operation.call {
                chart[1 + seats[0] as usize] = b'h';
            }
            let count = format!(r#"{{"free":{},"held":{held},"sold":0}}"#, SEATS - held);
            counts.push(Change::by(history, write, count.as_bytes()));
            charts.push(Change::by(history, write, &chart));
        }
        self.judge(history, "the counts", Subject::Counts, &counts);
        self.judge(history, "the chart", Subject::Chart, &charts);
    }

    fn judge_places(&mut self, history: &History<'_>, writes: &[&Sample]) {
        let number = |write: &Sample| match write.operation.outcome {
            Outcome::Answered { reply: Reply::Number(number), .. } => number,
            _ => unreachable!("joins and admissions answer with numbers"),
        };
        let is_admission = |it: &&&Sample| matches!(it.operation.call, Call::Admit { .. });
        let mut admissions = Vec::from_iter(writes.iter().filter(is_admission));
        admissions.sort_by_key(|it| (number(it), it.version()));
        for join in writes {
            let Call::Join { buyer } = join.operation.call else { continue };
            let position = number(join);
            let change = |write, is_in| {
                let place = format!(r#"{{"position":{position},"admitted":{is_in}}}"#);
                Change::by(history, write, place.as_bytes())
            };
            let admission = admissions.get(admissions.partition_point(|it| number(it) <= position));
            let changes =
                [change(join, false)].into_iter().chain(admission.map(|it| change(it, true)));
            self.judge(history, "a place", Subject::Place(buyer as u32), &Vec::from_iter(changes));
        }
    }

    fn judge_cart(&mut self, history: &History<'_>, writes: &[&Sample]) {
        let change = |(qty, write): (u32, &&Sample)| {
            Change::by(history, write, format!(r#"{{"1":{qty}}}"#).as_bytes())
        };
        let changes = Vec::from_iter((1..).zip(writes).map(change));
        self.judge(history, "a cart", Subject::Cart(history.object().number), &changes);
    }

    /// `changes` are in order, and begin before any watch does.
    fn judge(
        &mut self,
        history: &History<'_>,
        kind: &'static str,
        of: Subject,
        changes: &[Change],
    ) {
        let watches = self.seen.lock().expect("nothing panics under this lock").remove(&of);
        let per_buyer = 1.0 / f64::from(self.sale.buyers) / history.window.seconds();
        for Watched { opened, updates, bytes, later_bytes, errors, .. } in
            watches.into_iter().flatten()
        {
            let is_wrong = |version, digest| {
                let passed = changes.partition_point(|change| change.version <= version);
                changes[..passed].last().is_none_or(|change| change.digest != digest)
            };
            if let Some(wrong) = updates.iter().find(|it| is_wrong(it.version, it.digest)) {
                let detail = format!("{of:?} was wrong at version {}", wrong.version);
                self.complain(history, Promise::Linearizable, detail);
            } else if !updates.is_sorted_by(|one, next| one.version < next.version) {
                self.complain(history, Promise::SessionOrder, format!("{of:?} did not rise"));
            }
            let (delays, mut later) =
                (self.delays.entry(kind).or_default(), updates.iter().peekable());
            for (version, due) in changes.iter().filter_map(|it| Some((it.version, it.second?))) {
                while later.next_if(|update| update.version < version).is_some() {}
                delays.add(
                    later.peek().map_or(f64::INFINITY, |it| (f64::from(it.second) - due) * 1e3),
                );
            }
            let first = updates.first().map_or(f32::INFINITY, |first| first.second);
            self.openings.add(f64::from(first - opened) * 1e3);
            if let (Subject::Chart, [first, .., last]) = (of, &updates[..]) {
                self.count(
                    "changes sent to charts",
                    last.version.saturating_sub(first.version) as f64,
                );
                self.count("kB sent to charts after their first answers", later_bytes as f64 / 1e3);
            }
            let measured = 0.0..history.window.seconds() as f32;
            let updates = updates.iter().filter(|it| measured.contains(&it.second)).count() as f64;
            let (kb, chart_share) = (bytes as f64 / 1e3, f64::from(of == Subject::Chart));
            self.count("watches", 1.0);
            self.count("stalls and other errors of watches", errors as f64);
            self.count("updates a second for each buyer", updates * per_buyer);
            self.count("kB a second for each buyer", kb * per_buyer);
            self.count("kB a second for each buyer's chart", kb * per_buyer * chart_share);
            self.count(
                "updates a second for each buyer's chart",
                updates * per_buyer * chart_share,
            );
        }
    }

    fn count(&mut self, name: &'static str, more: f64) {
        *self.counts.entry(name).or_default() += more;
    }

    fn complain(&mut self, history: &History<'_>, promise: Promise, detail: String) {
        let (object, witnesses) = (history.object(), Vec::new());
        let (class, id) = (object.class, format!("{}{}", object.family, object.number));
        self.violations.push(Violation { promise, class, id, detail, witnesses });
    }
}

impl Study for Judge {
    fn observe(&mut self, history: &History<'_>) -> Option<String> {
        if history.object().family != FAMILY {
            return Some("neighbours".to_owned());
        }
        let is_in_doubt = |it: &Sample| it.is_write() && it.operation.outcome == Outcome::Unknown;
        if history.samples.iter().any(is_in_doubt) {
            self.count("objects whose watches a write in doubt has left unchecked", 1.0);
            return None;
        }
        let writes = history.acknowledged_writes();
        match history.object().class {
            Class::SeatMap => self.judge_hall(history, &writes),
            Class::Queue => self.judge_places(history, &writes),
            _ => self.judge_cart(history, &writes),
        }
        Some("the sale".to_owned())
    }

    fn conclude(&self, _: &Evidence<'_>) -> Findings {
        let counts = self.counts.iter().map(|(&name, &count)| (name.to_owned(), count));
        let delays =
            self.delays.iter().map(|(kind, it)| (format!("a change of {kind} is seen"), it));
        let waits = delays.chain([("a first answer".to_owned(), &self.openings)]);
        let waits = waits.flat_map(|(what, waits)| {
            let summary = waits.summary();
            [("p50", summary.p50_ms), ("p99", summary.p99_ms), ("worst", summary.max_ms)]
                .map(|(rank, ms)| (format!("ms until {what}, {rank}"), ms))
        });
        counts.chain(waits).collect()
    }

    fn violations(&self) -> &[Violation] {
        &self.violations
    }
}
