//! Times, as operators give them and read them.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use anyhow::Context;
use chrono::{DateTime, SecondsFormat};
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

impl FromStr for Moment {
    type Err = anyhow::Error;

    fn from_str(rfc_3339: &str) -> anyhow::Result<Self> {
        let micros = DateTime::parse_from_rfc3339(rfc_3339)?.timestamp_micros();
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
