//! Finds sleeping objects whose time is ahead of the cluster's, so that their timers run again.
//!
//! Such an object's alarm is far in the future, so nothing else would wake it. A shard notes the
//! latest time at which it set an alarm. If that is in the future, or was never noted, its leader
//! walks the alarms once, in the background. Otherwise this costs a row a second, and a failover nothing.

use std::time::Duration;

use bytes::Bytes;

use super::alarms::object_of_alarm;
use super::header::Presence;
use super::layout::{ALARMS, LAST_ALARM_SET, Typed};
use super::tenure::Owner;
use crate::background::{Job, OBJECT_COST};
use crate::shard::Leader;
use crate::storage::Patch;
use crate::time::{Instant, Timestamp};

/// How stale the noted time may be, and how far ahead it may be with no harm.
const PRECISION: Duration = Duration::from_secs(1);

const ALARMS_PER_STEP: usize = 32;

#[derive(Default)]
pub(super) struct ClockSurvey {
    /// As stored. It is lowered only when a walk has ended, so a new leader begins one again.
    last_alarm_set: Timestamp,
    walk: Option<Walk>,
}

struct Walk {
    /// The cluster's time at the last step. If that goes back, the walk begins again.
    time: Timestamp,
    after: Option<Bytes>,
}

impl ClockSurvey {
    pub fn load(log: &Leader<'_>) -> Self {
        let noted = log.space(&LAST_ALARM_SET).read(b"");
        let has_alarms = || !log.space(&ALARMS).under(b"", None, 1).is_empty();
        // Alarms from a release that noted nothing may have been set at any time.
        let assumed = || Timestamp(if has_alarms() { u64::MAX } else { 0 });
        Self { last_alarm_set: noted.unwrap_or_else(assumed), walk: None }
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.walk.as_ref().map(|_| Instant::default())
    }
}

impl Owner<'_> {
    pub fn note_alarm_set(&mut self) {
        if self.cx.now.wall > self.tenure.survey.last_alarm_set + PRECISION {
            self.note_time();
        }
    }

    pub fn survey_clocks(&mut self) {
        let (now, survey) = (self.cx.now, &mut self.tenure.survey);
        let is_ahead = |time| time > now.wall + PRECISION;
        if is_ahead(survey.walk.as_ref().map_or(survey.last_alarm_set, |walk| walk.time)) {
            survey.walk = Some(Walk { time: now.wall, after: None });
        }
        let Some(walk) = survey.walk.take_if(|_| self.cx.pacer.allows(Job::Reviews, now.instant))
        else {
            return;
        };
        let alarms = self.log.space(&ALARMS).under(b"", walk.after.as_deref(), ALARMS_PER_STEP);
        for (row, _) in &alarms {
            self.cx.pacer.charge(Job::Reviews, now.instant, OBJECT_COST);
            let key = object_of_alarm(row);
            if let Presence::Here(header) = Presence::of(&self.log.space(&(&key).into()))
                && header.restarted_time(now.wall).is_some()
                && let Some(mut object) = self.wake(&key)
            {
                self.save(&mut object, Patch::default());
                self.put_back(object);
            }
        }
        match alarms.get(ALARMS_PER_STEP - 1) {
            Some((last, _)) => {
                self.tenure.survey.walk = Some(Walk { time: now.wall, after: Some(last.clone()) });
            }
            None => self.note_time(),
        }
    }

    fn note_time(&mut self) {
        let now = self.cx.now.wall;
        self.tenure.survey.last_alarm_set = now;
        self.put(&LAST_ALARM_SET, Bytes::new(), &now);
    }
}
