//! Walks all that tenants' builds have left in a shard: rows, and the arguments of waiting work.

use std::iter::successors;
use std::ops::Bound;

use bytes::Bytes;
use roost_api::runtime::{Message, StoredJson};
use roost_storage::{ShardView, Space};
use roost_types::ids::ObjectKey;

use crate::messages::MailItem;
use crate::rows::{DATA_PREFIX, EFFECT, Presence, TASK, UNSENT, all_under, decode};
use crate::tasks::{EffectRecord, Task};

/// It reads the whole shard, so it is for a node that is not serving. It leaves out work that has
/// already failed, and messages that are on their way between shards.
pub fn stored_json(shard: &ShardView, mut visit: impl FnMut(StoredJson)) {
    let next = |space: &Space| shard.next_space(Bound::Excluded(space));
    for space in successors(next(&Space(Bytes::from_static(&[ObjectKey::TAG]))), next) {
        let Ok(object) = ObjectKey::try_from(space.0.clone()) else { return };
        let (rows, class) = (shard.space(&space), || object.class().to_owned());
        let Presence::Here(header) = Presence::of(&rows) else { continue };
        let own = |call| StoredJson::Call { class: class(), call };
        let sent = |Message { to, call, .. }| StoredJson::Call { class: to.class, call };
        if let Some(schema) = header.schema {
            for (row, json) in all_under(&rows, DATA_PREFIX) {
                let key = row.slice(DATA_PREFIX.len()..);
                visit(StoredJson::Row { class: class(), schema, key, json });
            }
        }
        for (_, task) in all_under(&rows, TASK) {
            match decode(&task) {
                Task::Own { call, .. } => visit(own(call)),
                Task::Message { message, .. } => visit(sent(message)),
                _ => {}
            }
        }
        for (_, item) in all_under(&rows, UNSENT) {
            use MailItem::{PlainMessage, PlainReply, Reply, TracedMessage, TracedReply};
            visit(match decode(&item) {
                PlainMessage(it) | MailItem::Message(it, _) | TracedMessage(it, ..) => sent(it),
                PlainReply(call) | Reply(call, _) | TracedReply(call, ..) => own(call),
            });
        }
        for (_, record) in all_under(&rows, EFFECT) {
            visit(StoredJson::Effect(decode::<EffectRecord>(&record).effect));
        }
    }
}
