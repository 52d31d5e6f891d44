//! The times of a method's `schedule`: a cron expression in a time zone, by `croner`.

use croner::Cron;
use croner::parser::{CronParser, FixedTimeRule};
use jiff::tz::TimeZone;
use roost_sdk::{Timestamp, limits};
use serde::Deserialize;
use wasmtime::error::Context;
use wasmtime::{Error, Result, ensure};

use crate::web::zones::ZONES;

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
        // So that `0 1,13 * * *` too comes once in an hour that clocks repeat.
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
        let second = jiff::Timestamp::from_second((millis / 1000).try_into().ok()?).ok()?;
        let next = self
            .0
            .find_next_occurrence(&jiff::ZonedDateTime::new(second, self.1.clone()), false)
            .ok()?;
        Some(Timestamp(u64::try_from(next.timestamp().as_second()).ok()? * 1000))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The next three times after `start` in New York, each in UTC.
    fn after(cron: &str, start: &str) -> [String; 3] {
        let (cron, time_zone, id) = (cron.into(), "America/New_York".into(), "a".into());
        let times = Schedule { cron, time_zone, id }.times().unwrap();
        let mut at = Timestamp(start.parse::<jiff::Timestamp>().unwrap().as_millisecond() as u64);
        [(); 3].map(|()| {
            at = times.next_after(at).unwrap();
            assert_eq!(
                times.next_after(Timestamp(at.0 - 1)),
                Some(at),
                "its timer would be passed over"
            );
            jiff::Timestamp::from_millisecond(at.0 as i64).unwrap().to_string()[5..16].into()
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
}
