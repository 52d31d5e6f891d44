//! Checks a run's samples and works out its figures, one object at a time.
//!
//! Memory follows the size of one part of the sample log for each thread, not the length of the
//! run.

mod cause;
mod figures;
mod floor;
mod history;
mod latencies;
mod misses;
mod near;
mod owners;
mod spread;
mod study;

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::Mutex;

use anyhow::{Context, Result};
use foldhash::HashMap;
use roost_check::{Limits, Micros, Operation};

use self::figures::Tally;
pub use self::figures::{Figures, Kind};
use self::floor::Floors;
pub use self::history::History;
pub use self::latencies::{Latencies, Summary};
use self::misses::Miss;
pub use self::misses::Misses;
use self::near::Nearness;
pub use self::spread::Spread;
pub use self::study::{Evidence, Findings, Study};
use crate::costs::Usage;
use crate::faults::SlowLinks;
use crate::job::{Object, Sample};
use crate::run::{Part, Window};
use crate::world::Geography;

const GOAL_MS: f64 = 10.0;
const MAX_THREADS: usize = 8;

#[derive(Clone, Copy)]
pub struct Analysis<'a> {
    pub map: &'a Geography,
    pub run: &'a str,
    pub window: Window,
    pub slow_links: &'a SlowLinks,
    /// How far the generators' clocks may have been from the leader's.
    pub clock_error: Micros,
    pub usage: Option<&'a Usage>,
}

pub struct Outcome {
    pub figures: Figures,
    pub findings: Findings,
    pub check: roost_check::Report,
}

/// What the threads add to, one object at a time.
struct Totals {
    tally: Tally,
    study: Option<Box<dyn Study>>,
    history_file: Option<BufWriter<File>>,
}

impl Analysis<'_> {
    pub fn of(
        &self,
        parts: Vec<Part>,
        study: Option<Box<dyn Study>>,
        history_path: Option<&Path>,
    ) -> Result<Outcome> {
        let create = |path: &Path| {
            File::create(path).with_context(|| format!("cannot write {}", path.display()))
        };
        let history_file = history_path.map(create).transpose()?.map(BufWriter::new);
        let totals = Mutex::new(Totals { tally: Tally::new(self.window), study, history_file });
        let (parts, floors) = (Mutex::new(parts), Floors::new(self.map, self.slow_links));
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let checks: Vec<_> = std::thread::scope(|scope| {
            let start = |_| scope.spawn(|| self.work(&parts, &floors, &totals));
            let threads: Vec<_> = (0..cores.min(MAX_THREADS)).map(start).collect();
            threads.into_iter().map(|it| it.join().expect("the analysis does not panic")).collect()
        });
        let mut check = roost_check::Report::default();
        for part in checks {
            let part = part?;
            check.objects += part.objects;
            check.operations += part.operations;
            check.unconfirmed_writes += part.unconfirmed_writes;
            check.violations.extend(part.violations);
        }
        let Totals { tally, study, history_file } = totals.into_inner().expect("nothing panicked");
        history_file.map(|mut file| file.flush()).transpose()?;
        let figures = tally.figures(self.map);
        let evidence = Evidence { figures: &figures, usage: self.usage };
        check.violations.extend(study.iter().flat_map(|study| study.violations()).cloned());
        let findings = study.map(|study| study.conclude(&evidence)).unwrap_or_default();
        Ok(Outcome { figures, findings, check })
    }

    fn work(
        &self,
        parts: &Mutex<Vec<Part>>,
        floors: &Floors<'_>,
        totals: &Mutex<Totals>,
    ) -> Result<roost_check::Report> {
        let (mut check, mut nearness) = (roost_check::Report::default(), Nearness::new(self.map));
        let next_part = || parts.lock().expect("nothing panicked").pop();
        while let Some(part) = next_part() {
            let mut objects = HashMap::<Object, Vec<Sample>>::default();
            part.replay(|sample| objects.entry(sample.object).or_default().push(sample))?;
            for (object, mut samples) in objects {
                samples.sort_by_key(|sample| sample.due);
                let history = History::new(self, &samples, nearness.of(&samples));
                let id = object.id(self.run, self.map);
                let misses = Miss::in_history(&history, floors);
                totals.lock().expect("nothing panicked").add(&history, &misses, &id)?;
                let operations: Vec<_> = samples.into_iter().map(|it| self.widened(it)).collect();
                check.check_object(object.class, &id, &operations, Limits::default());
            }
        }
        Ok(check)
    }

    /// Gives an operation the benefit of the doubt between the generators' clocks.
    fn widened(&self, Sample { operation, .. }: Sample) -> Operation {
        let sent = operation.sent.saturating_sub(self.clock_error);
        Operation { sent, ended: operation.ended + self.clock_error, ..operation }
    }
}

impl Totals {
    fn add(&mut self, history: &History<'_>, misses: &[Option<Miss>], id: &str) -> Result<()> {
        let group = self.study.as_mut().and_then(|study| study.observe(history));
        self.tally.add(history, misses, group);
        let Some(file) = &mut self.history_file else { return Ok(()) };
        for (Sample { object, site, owner, operation, .. }, miss) in
            history.samples.iter().zip(misses)
        {
            let (class, site) = (object.class, history.map.name(*site));
            let owner = owner.map(|owner| history.map.name(owner));
            let second = history.window.second_of(operation.sent);
            let slow_links = miss.map(|_| history.slow_links.links_at(second).iter());
            let slow_links: Option<Vec<_>> =
                slow_links.map(|it| it.map(|ends| ends.map(|it| history.map.name(it))).collect());
            let line = serde_json::json!({
                "class": class, "id": id, "site": site, "owner": owner, "operation": operation,
                "second": second, "miss": miss, "slow_links": slow_links,
            });
            writeln!(file, "{line}").context("cannot write the history")?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use roost_check::{Call, Promise, Reply};

    use super::*;
    use crate::run::SampleLog;

    fn analyse(samples: &[Sample], clock_error: Micros) -> Outcome {
        let sample_log = SampleLog::new().unwrap();
        samples.iter().for_each(|sample| sample_log.recorder().record(sample));
        let analysis = Analysis {
            map: &Geography::two_metros(),
            run: "test",
            window: Window { start: 1_000_000, end: 9_000_000 },
            slow_links: &SlowLinks::default(),
            clock_error,
            usage: None,
        };
        analysis.of(sample_log.finish().unwrap(), None, None).unwrap()
    }

    #[test]
    fn a_lost_write_is_caught_unless_the_clocks_could_explain_it() {
        let (first, lost) = (Sample::put(0, 0, 0.0), Sample::put(0, 0, 1.0));
        let mut read = Sample::put(0, 0, 1.010);
        read.operation.call = Call::Get;
        read.operation.outcome =
            roost_check::Outcome::Answered { reply: Reply::Number(0), version: 1 };
        let samples = [first, lost, read];
        assert_eq!(analyse(&samples, 1_000).check.violations[0].promise, Promise::Durable);
        assert!(analyse(&samples, 3_000).check.passed());
    }

    #[test]
    fn owners_are_ranked_by_their_near_writes_that_missed() {
        let writes = [(0, 12), (1, 15), (1, 30), (1, 5), (2, 9)].into_iter().enumerate();
        let samples = writes.map(|(nth, (owner, ms))| {
            let mut sample = Sample::put(0, owner, 2.0 + nth as f64);
            sample.operation.ended = sample.due + ms * 1_000;
            sample
        });
        let samples = Vec::from_iter([Sample::put(0, 0, 0.0)].into_iter().chain(samples));
        let (owners, map) = (analyse(&samples, 0).figures.most_misses, Geography::two_metros());
        let owners = owners.iter().map(|it| (&*it.site, it.misses, it.near_writes.count));
        assert_eq!(Vec::from_iter(owners), [(map.name(1), 2, 3), (map.name(0), 1, 1)]);
    }

    #[test]
    fn a_write_with_no_answer_is_infinitely_slow_and_the_warm_up_does_not_count() {
        let mut samples = [0.0, 1.0, 2.0].map(|second| Sample::put(0, 0, second));
        samples[2].operation.outcome = roost_check::Outcome::Unknown;
        let figures = analyse(&samples, 0).figures;
        let near = figures.latency[&Kind::NearWrites];
        assert_eq!((near.count, near.p50_ms.round(), near.p99_ms), (2, 5.0, f64::INFINITY));
        assert_eq!((figures.unanswered, figures.worst_second.second), (1, 1));
    }
}
