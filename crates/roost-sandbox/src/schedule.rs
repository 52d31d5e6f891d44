//! The times of a method's `schedule`: a cron expression in a time zone, by `croner`.

use std::iter::successors;

use croner::parser::{CronParser, FixedTimeRule};
use croner::{Cron, JobType};
use jiff::civil::DateTime;
use jiff::tz::{AmbiguousOffset, TimeZone};
use jiff::{SignedDuration, Timestamp as Instant};
use roost_sdk::{Timestamp, limits};
use serde::Deserialize;
use wasmtime::error::Context;
use wasmtime::{Error, Result, ensure};

use crate::web::zones::ZONES;

const SECOND: SignedDuration = SignedDuration::from_secs(1);
const DAY_SECONDS: i64 = 86_400;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Schedule {
    cron: String,
    time_zone: String,
    pub id: String,
}

pub struct Times(Cron, TimeZone);

impl Schedule {
    pub fn times(&self) -> Result<Times> {
        let Self { cron, time_zone, id } = self;
        ensure!(limits::is_valid_id(id), "no object can have the id {id:?}");
        let zone = ZONES.get(time_zone).ok().filter(|it| it.iana_name().is_some());
        let zone = zone.with_context(|| {
            format!("there is no time zone {time_zone:?}: give one such as \"America/New_York\" or \"UTC\"")
        })?;
        let parser = CronParser::builder().fixed_time_rule(FixedTimeRule::NoWildcard).build();
        let unfit = |why| Error::msg(format!("{cron:?} is no cron expression: {why}"));
        let times = Times(parser.parse(cron).map_err(unfit)?, zone);
        ensure!(times.next_after(Timestamp(0)).is_some(), "{cron:?} names a date that never comes");
        Ok(times)
    }
}

impl Times {
    pub fn next_after(&self, Timestamp(millis): Timestamp) -> Option<Timestamp> {
        // Its times are whole seconds, so none lies between this and the given one.
        let second = Instant::from_second((millis / 1000).try_into().ok()?).ok()?;
        let next = if self.is_interval() {
            let start = jiff::ZonedDateTime::new(second, self.1.clone());
            self.0.find_next_occurrence(&start, false).ok()?.timestamp()
        } else {
            self.next_time_of_day(second)?
        };
        Some(Timestamp(u64::try_from(next.as_second()).ok()? * 1000))
    }

    /// Whether it runs round the clock, and so keeps its pace when clocks change.
    fn is_interval(&self) -> bool {
        matches!(self.0.determine_job_type(), JobType::IntervalWildcard)
            && (0..24).all(|hour| self.0.pattern.hour_match(hour).unwrap_or(false))
    }

    /// A time that clocks repeat comes at its first pass. One that they skip comes after the gap.
    fn next_time_of_day(&self, after: Instant) -> Option<Instant> {
        let last_change = self.1.preceding(after.checked_add(SECOND).ok()?).next();
        let last_change = last_change.map(|it| it.timestamp());
        let recent = last_change.filter(|it| after.as_second() - it.as_second() < DAY_SECONDS);
        let mut moved = recent.and_then(|it| self.moved_after(it).find(|&it| it > after));
        for time in self.named_after(self.1.to_datetime(after)) {
            match self.1.to_ambiguous_timestamp(time).offset() {
                AmbiguousOffset::Unambiguous { offset }
                | AmbiguousOffset::Fold { before: offset, .. } => {
                    let at = offset.to_timestamp(time).ok()?;
                    if at > after {
                        return Some(moved.map_or(at, |moved| moved.min(at)));
                    }
                }
                AmbiguousOffset::Gap { after: offset, .. } if moved.is_none() => {
                    let change = self.1.following(offset.to_timestamp(time).ok()?).next()?;
                    moved = self.moved_after(change.timestamp()).next();
                }
                AmbiguousOffset::Gap { .. } => {}
            }
        }
        moved
    }

    fn named_after(&self, time: DateTime) -> impl Iterator<Item = DateTime> {
        let next = |time: &DateTime| self.0.find_next_occurrence(time, false).ok();
        successors(next(&time), next)
    }

    /// Each time that this change of the clocks skips gets the next second that no other has.
    fn moved_after(&self, change: Instant) -> impl Iterator<Item = Instant> {
        let before = change.checked_sub(SECOND).unwrap_or(change);
        let (last, first) = (self.1.to_datetime(before), self.1.to_datetime(change));
        let skipped = self.named_after(last).take_while(|&it| it < first).count();
        let is_free =
            |at: &Instant| !self.0.is_time_matching(&self.1.to_datetime(*at)).unwrap_or(false);
        let seconds = successors(Some(change), |it| it.checked_add(SECOND).ok());
        seconds.take(DAY_SECONDS as usize).filter(is_free).take(skipped)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The next three times after `start` in New York, each in UTC.
    fn after(cron: &str, start: &str) -> [String; 3] {
        after_in("America/New_York", cron, start).map(|it| it[..11].into())
    }

    fn after_in(zone: &str, cron: &str, start: &str) -> [String; 3] {
        let (cron, time_zone, id) = (cron.into(), zone.into(), "a".into());
        let times = Schedule { cron, time_zone, id }.times().unwrap();
        let mut at = Timestamp(start.parse::<jiff::Timestamp>().unwrap().as_millisecond() as u64);
        [(); 3].map(|()| {
            at = times.next_after(at).unwrap();
            assert_eq!(
                times.next_after(Timestamp(at.0 - 1)),
                Some(at),
                "its timer would be passed over"
            );
            jiff::Timestamp::from_millisecond(at.0 as i64).unwrap().to_string()[5..19].into()
        })
    }

    #[test]
    fn a_time_of_day_comes_once_on_the_days_when_clocks_change() {
        let (spring, autumn) = ("2027-03-13T00:00:00Z", "2027-11-07T00:00:00Z");
        assert_eq!(after("30 2 * * *", spring), ["03-13T07:30", "03-14T07:00", "03-15T06:30"]);
        assert_eq!(after("30 1,13 * * *", autumn), ["11-07T05:30", "11-07T18:30", "11-08T06:30"]);
        let hourly = after("30 * * * *", "2027-11-07T05:00:00Z");
        assert_eq!(hourly, ["11-07T05:30", "11-07T06:30", "11-07T07:30"]);
    }

    #[test]
    fn so_it_does_if_the_hours_have_a_step_or_the_skipped_hour_ends_the_day() {
        let london = |start| after_in("Europe/London", "0 1-23/2 * * *", start);
        let spring = ["03-28T01:00:00", "03-28T02:00:00", "03-28T04:00:00"];
        assert_eq!(london("2027-03-27T23:30:00Z"), spring);
        let autumn = ["10-31T00:00:00", "10-31T03:00:00", "10-31T05:00:00"];
        assert_eq!(london("2027-10-30T23:30:00Z"), autumn);
        let nuuk = after_in("America/Nuuk", "30 23 * * SAT", "2027-03-20T00:00:00Z");
        assert_eq!(nuuk, ["03-21T01:30:00", "03-28T01:00:00", "04-04T00:30:00"]);
    }

    #[test]
    fn a_skipped_time_shares_its_call_with_no_other() {
        let new_york = |cron| after_in("America/New_York", cron, "2027-03-14T06:30:00Z");
        assert_eq!(
            new_york("0,30 2 * * *"),
            ["03-14T07:00:00", "03-14T07:00:01", "03-15T06:00:00"]
        );
        assert_eq!(new_york("0 0-3 * * *"), ["03-14T07:00:00", "03-14T07:00:01", "03-15T04:00:00"]);
    }
}
