//! Time in which an object could take no write does not count towards its expiry.
//!
//! A shard notes when it served nobody, and when each tenant was shut. An object is given that much
//! more time as it is next used, so one that sleeps costs nothing. Its clock then moves
//! past the outage, which therefore counts once, here and in any shard that the object goes to.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use roost_api::failed::NEVER;
use roost_api::runtime::Rows;
use roost_raft::{Downtime, Leader};
use roost_types::time::Timestamp;

use super::Object;
use crate::rows::{ALARMS, Header, LAST_ALARM_SET, LastWrite, RowsExt, decode, row};
use crate::txn::Txn;

/// Then a tenant. Beside the shard's other notes of the time, where earlier releases carry it along unread.
const PREFIX: &[u8] = b"out";

/// No tenant has this name.
const WHOLE_SHARD: &str = "";

/// Earlier ones are added to the first of these, which can only make an expiry later.
const SPANS_KEPT: usize = 16;

/// Otherwise the alarm of an object that was about to expire would ring all the time while it is shut.
const LEAST_LEFT_WHILE_SHUT: Duration = Duration::from_secs(5);

/// A quicker move is no outage, as a quick failover is none.
const SLOW_MOVE: Duration = Duration::from_secs(1);

/// In the cluster's time. It ends at [`NEVER`] while the tenant is shut.
type OutageSpan = (Timestamp, Timestamp);

pub struct OutageRecord {
    /// By tenant, in order.
    spans: BTreeMap<String, Vec<OutageSpan>>,
    /// No span ends later.
    last_end: Timestamp,
    /// No tenant that is shut was shut later.
    last_shut_at: Timestamp,
    unsaved: BTreeSet<String>,
    /// The last that this leader has counted.
    downtime: Option<Downtime>,
    map_version: Option<u64>,
}

fn is_shut(spans: &[OutageSpan]) -> bool {
    spans.last().is_some_and(|&(_, end)| end == NEVER)
}

impl OutageRecord {
    pub fn load(log: &Leader<'_>) -> Self {
        Self::read(&log.space(&LAST_ALARM_SET))
    }

    /// From the shard's notes of the time.
    pub fn read(notes: &impl Rows) -> Self {
        let rows = notes.under(PREFIX, None, usize::MAX).into_iter();
        let tenant = |row: &[u8]| String::from_utf8_lossy(&row[PREFIX.len()..]).into_owned();
        let spans = rows.map(|(row, spans)| (tenant(&row), decode(&spans))).collect();
        let (last_end, last_shut_at, unsaved, downtime, map_version) = Default::default();
        Self { spans, last_end, last_shut_at, unsaved, downtime, map_version }
    }

    /// Comes before any object is used.
    #[inline]
    pub fn review(&mut self, txn: &mut Txn<'_>) {
        let downtime = txn.downtime();
        // Whatever may expire has an alarm.
        if std::mem::replace(&mut self.downtime, downtime) != downtime
            && let Some(Downtime { start, end, .. }) = downtime
            && !txn.space(&ALARMS).under(b"", None, 1).is_empty()
        {
            self.add(WHOLE_SHARD, (start, end));
        }
        if self.map_version.replace(txn.cx.map.version) != Some(txn.cx.map.version)
            || txn.cx.now.wall < self.last_shut_at
        {
            self.review_tenants(txn);
        }
        if !self.unsaved.is_empty() && downtime.is_none_or(|it| it.is_over) && txn.log().has_room()
        {
            for tenant in std::mem::take(&mut self.unsaved) {
                txn.put(&LAST_ALARM_SET, row(&[PREFIX, tenant.as_bytes()]), &self.spans[&tenant]);
            }
        }
    }

    #[cold]
    fn review_tenants(&mut self, txn: &Txn<'_>) {
        let (map, now) = (&txn.cx.map, txn.cx.now.wall);
        // The time has been put back, and the tenant is shut all the same.
        let is_ahead = |spans: &[OutageSpan]| is_shut(spans) && spans[spans.len() - 1].0 > now;
        let ahead = self.spans.iter().filter(|it| is_ahead(it.1)).map(|it| it.0.clone());
        for tenant in Vec::from_iter(ahead) {
            self.add(&tenant, (now, NEVER));
        }
        for (tenant, spans) in &mut self.spans {
            if is_shut(spans) && !map.refuses_clients(tenant) {
                spans.last_mut().into_iter().for_each(|(_, end)| *end = now);
                self.unsaved.insert(tenant.clone());
            }
        }
        for (tenant, _) in map.restored_tenants().filter(|(it, _)| map.refuses_clients(it)) {
            if !self.spans.get(tenant).is_some_and(|it| is_shut(it)) {
                self.add(tenant, (now, NEVER));
            }
        }
        self.last_end = self.spans.values().flatten().map(|it| it.1).max().unwrap_or_default();
        let shut = self.spans.values().flatten().filter(|it| it.1 == NEVER);
        self.last_shut_at = shut.map(|it| it.0).max().unwrap_or_default();
    }

    fn add(&mut self, tenant: &str, (mut start, end): OutageSpan) {
        let spans = self.spans.entry(tenant.to_owned()).or_default();
        // Two leaders may tell of one outage. After a jump back, all that seem later count as this one.
        while let Some((earlier, _)) = spans.pop_if(|it| it.1 >= start) {
            start = start.min(earlier);
        }
        spans.push((start, end));
        if spans.len() > SPANS_KEPT {
            let (start, end) = spans.remove(0);
            spans[0].0 = Timestamp(spans[0].0.0.saturating_sub(end.0.saturating_sub(start.0)));
        }
        self.last_end = self.last_end.max(end);
        self.unsaved.insert(tenant.to_owned());
    }

    #[inline]
    pub fn apply(&self, object: &mut Object, now: Timestamp) {
        if object.clock() < self.last_end && object.may_expire() {
            self.put_off_expiry(object, now);
        }
    }

    /// What a sleeping object has yet to be given, of the outages that are over.
    pub fn owed_to(&self, tenant: &str, header: &Header) -> Duration {
        let (mut clock, mut owed) = (header.convergence.cluster_time(header.time), Duration::ZERO);
        for (start, end) in self.spans_for(tenant).into_iter().filter(|it| it.1 != NEVER) {
            owed += end.since(start.max(clock));
            clock = clock.max(end);
        }
        owed
    }

    /// The shard's and the tenant's, by their starts.
    fn spans_for(&self, tenant: &str) -> Vec<OutageSpan> {
        let both = [WHOLE_SHARD, tenant].into_iter().filter_map(|it| self.spans.get(it));
        let mut spans = Vec::from_iter(both.flatten().copied());
        spans.sort_unstable();
        spans
    }

    #[cold]
    fn put_off_expiry(&self, object: &mut Object, now: Timestamp) {
        let is_shut = self.spans.get(object.key.tenant()).is_some_and(|it| is_shut(it));
        for (start, end) in self.spans_for(object.key.tenant()) {
            let (start, end) = (start.max(object.clock()), end.min(now));
            if start < end && object.discount((start, end)) {
                object.header.time = object.time(end);
            }
        }
        if is_shut
            && object.alarm_has_rung(now)
            && let Some(expiry) = object.expires_at().filter(|&it| it > now)
        {
            object.last_write.uncounted += (now + LEAST_LEFT_WHILE_SHUT).since(expiry);
        }
    }
}

impl Object {
    /// In the cluster's time. Every outage before this has been counted.
    fn clock(&self) -> Timestamp {
        self.header.convergence.cluster_time(self.header.time)
    }

    /// It has just arrived. Between two shards it could take no write, whether or not they served.
    pub fn discount_transit(&mut self, txn: &Txn<'_>, left_at: Timestamp) {
        let now = txn.cx.now.wall;
        if now.since(left_at) > SLOW_MOVE && self.may_expire() {
            // This shard's outages meanwhile are a part of that time.
            let brought = LastWrite::of(&self.header, &txn.space(&self.space));
            self.last_write.uncounted = brought.uncounted;
            self.discount((left_at, now));
            self.header.time = self.time(now);
        }
    }

    /// Leaves the span out of its age, and says so, unless it had expired by then.
    pub fn discount(&mut self, (start, end): OutageSpan) -> bool {
        let was_alive = self.expires_at().is_none_or(|expiry| start < expiry);
        if was_alive {
            self.last_write.uncounted += end.since(start);
        }
        was_alive
    }
}
