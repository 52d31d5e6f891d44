//! What the hidden methods of schedules and presence need of their host.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use roost_api::hidden::{SCHEDULE_METHOD, sender_of_scheduled};

use super::{Asker, Host, Mail, Work};
use crate::Timestamp;
use crate::runtime::{Address, Call, Classes, Direction, KeyRange, Message, Rows};

struct TurnRows {
    data: Arc<BTreeMap<Bytes, Bytes>>,
    /// Only for a schedule's turn. Presence asks only after a restore, which a world never has.
    timers: BTreeMap<String, Call>,
    lacks_visits_until: Timestamp,
}

impl Rows for TurnRows {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        Rows::get(&*self.data, key)
    }

    fn scan(&self, range: KeyRange<'_>, direction: Direction, limit: usize) -> Vec<(Bytes, Bytes)> {
        self.data.scan(range, direction, limit)
    }

    fn timer(&self, name: &str) -> Option<Call> {
        self.timers.get(name).cloned()
    }

    fn lacks_visits_until(&self) -> Timestamp {
        self.lacks_visits_until
    }
}

impl Host {
    pub(super) fn rows_for(&self, address: &Address, call: &Call) -> Arc<dyn Rows> {
        let object = self.objects.get(address);
        let set = object.iter().flat_map(|it| &it.timers).map(|(name, (it, _))| (name, &it.call));
        let failed = self.kept.all.values().filter_map(|kept| match &kept.work {
            Work::Timer { name, call, .. } if kept.object == *address => Some((name, call)),
            _ => None,
        });
        let timers = set.chain(failed).map(|(name, call)| (name.clone(), call.clone()));
        Arc::new(TurnRows {
            data: object.map(|it| Arc::clone(&it.rows)).unwrap_or_default(),
            timers: if call.method == SCHEDULE_METHOD { timers.collect() } else { BTreeMap::new() },
            lacks_visits_until: self.visits.lacked_until.get(address).copied().unwrap_or_default(),
        })
    }

    /// Unless the schedule's last call has failed, and has yet to be made.
    pub(super) fn send_scheduled(&mut self, message: Message) {
        let from = sender_of_scheduled(&message.call.method);
        if self.kept.senders_to(&message.to).all(|it| *it != from) {
            let (asker, came) = (Asker::Nobody, self.now);
            self.mail.push_back(Mail::Message { from, message, asker, came });
        }
    }

    /// Its schedules go on. If it has any, it has nothing to lose before their next time.
    pub(super) fn expire(&mut self, address: &Address) {
        let object = self.objects.get_mut(address).expect("only an object that exists expires");
        let of_schedules =
            object.timers.extract_if(.., |_, (it, _)| it.call.method == SCHEDULE_METHOD);
        let (timers, span) = (BTreeMap::from_iter(of_schedules), object.span);
        self.erase_as_write(address);
        if let Some(next_time) = timers.values().map(|(it, _)| it.at).min() {
            let class = self.app.class(&address.class).expect("no other object expires");
            let object = self.objects.entry(address.clone()).or_default();
            (object.schema, object.span, object.timers) = (class.schema, span, timers);
            object.written = next_time.max(self.now);
        }
    }
}
