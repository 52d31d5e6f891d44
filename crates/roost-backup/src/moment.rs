//! Times, as operators give them and read them.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, ensure};
use chrono::{DateTime, FixedOffset, SecondsFormat};
use roost_core::time::Timestamp;
use serde::{Serialize, Serializer};

/// Microseconds since the Unix epoch. It is shown in full, so a printed one names the same cut again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment(pub u64);

impl Moment {
    pub const END: Self = Self(u64::MAX);

    #[must_use]
    pub fn minus(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(span.as_micros().try_into().unwrap_or(u64::MAX)))
    }

    #[must_use]
    pub fn plus(self, span: Duration) -> Self {
        Self(self.0.saturating_add(span.as_micros().try_into().unwrap_or(u64::MAX)))
    }

    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }

    pub fn timestamp(self) -> Timestamp {
        Timestamp(self.0 / 1000)
    }
}

impl From<Timestamp> for Moment {
    fn from(time: Timestamp) -> Self {
        Self(time.0.saturating_mul(1000))
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the time has no zone: add Z for UTC, or an offset such as +05:30")]
pub struct NoZone;

impl FromStr for Moment {
    type Err = anyhow::Error;

    /// RFC 3339, and also the zones that `date` and PostgreSQL print.
    fn from_str(text: &str) -> anyhow::Result<Self> {
        let text = text.replace(',', ".");
        let with_ending = |ending| format!("{text}{ending}").parse::<DateTime<FixedOffset>>();
        ensure!(with_ending("Z").is_err(), NoZone);
        let micros = with_ending("").or(with_ending(":00"))?.timestamp_micros();
        micros.try_into().map(Self).ok().context("it is before 1970")
    }
}

impl fmt::Display for Moment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0.try_into().ok().and_then(DateTime::from_timestamp_micros) {
            Some(time) => f.write_str(&time.to_rfc3339_opts(SecondsFormat::Micros, true)),
            None => f.write_str("the end of time"),
        }
    }
}

impl Serialize for Moment {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

/// A time, with its run if that is not the last to have had it. It is shown as `TIME@RUN`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunMoment {
    pub at: Moment,
    pub run: Option<u32>,
}

impl fmt::Display for RunMoment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.at)?;
        self.run.map_or(Ok(()), |run| write!(f, "@{run}"))
    }
}

impl Serialize for RunMoment {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}
