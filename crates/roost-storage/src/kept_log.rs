//! The part of a shard's applied log that its rows tell every member to keep, even through a restart.

use bytes::Bytes;
use roost_api::runtime::Rows;
use roost_types::codec;
use roost_types::ids::{LogIndex, ShardId};

use super::{Space, Storage};

/// The empty key: the index after which a continuous backup needs the log. From disk format 5 on.
pub static KEPT_LOG: Space = Space(Bytes::from_static(b"2"));

impl Storage {
    pub fn log_kept_after(&self, shard: ShardId) -> Option<LogIndex> {
        codec::decode(&self.committed(shard, &KEPT_LOG).get(b"")?).ok()
    }
}
