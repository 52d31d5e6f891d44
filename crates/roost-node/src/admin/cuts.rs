//! A node's part in exports and restores: it passes orders to the shards that it leads, and reads
//! from the cuts that it keeps.

use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use roost_core::background::Job;
use roost_core::codec;
use roost_core::ids::ShardId;
use roost_core::io::Input;
use roost_core::owner::backup::{CutStatus, Epoch, Order, Query};
use roost_core::time::Timestamp;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::clock;
use crate::control::Control;
use crate::reply::Problem;

/// Longer than a commit takes anywhere.
const ORDER_TIMEOUT: Duration = Duration::from_secs(2);
const ORDER_POLL: Duration = Duration::from_millis(5);
/// A read that took longer was waiting for the disk, and not working.
const LONGEST_CHARGE: Duration = Duration::from_millis(50);

/// Reads take turns, so that each has been charged for before the next begins.
static READING: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());

#[derive(Serialize, Deserialize)]
pub struct OrderDone {
    pub status: CutStatus,
    /// The leader's wall clock.
    pub time: Timestamp,
}

#[derive(Serialize, Deserialize)]
pub struct Reading {
    pub shard: ShardId,
    pub epoch: Epoch,
    pub query: Packed<Query>,
}

/// In JSON, a string: the core's encoding in base64, since JSON would spell out each byte of a row.
pub struct Packed<T>(pub T);

impl<T: Serialize> Serialize for Packed<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&STANDARD.encode(codec::encode(&self.0)))
    }
}

impl<'de, T: DeserializeOwned> Deserialize<'de> for Packed<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = STANDARD.decode(String::deserialize(deserializer)?).map_err(Error::custom)?;
        codec::decode(&bytes).map(Self).map_err(Error::custom)
    }
}

/// Answers once what the order asks is committed.
pub(super) async fn order(
    node: &Control,
    (shard, order): (ShardId, Order),
) -> Result<OrderDone, Problem> {
    node.input(Input::Backup(shard, order.clone()));
    let obeyed = async {
        loop {
            let (status, time) = node
                .with_runners(|core, owners| {
                    (owners.cut_status(core.shards(), shard), core.context().now.wall)
                })
                .await;
            match status? {
                status if status.has_obeyed(&order) => return Some(OrderDone { status, time }),
                _ => tokio::time::sleep(ORDER_POLL).await,
            }
        }
    };
    let obeyed = tokio::time::timeout(ORDER_TIMEOUT, obeyed).await.ok().flatten();
    obeyed.ok_or_else(|| Problem::new(503, "not_leader", "another node leads the shard, or none"))
}

pub(super) async fn read(
    node: &Control,
    Reading { shard, epoch, query }: Reading,
) -> Result<crate::reply::Response, Problem> {
    let cut = node.with_node(|core| core.shards().storage().pinned(shard, &epoch.pin()));
    let cut = cut.ok_or_else(|| Problem::new(404, "no_cut", "this node does not keep that cut"))?;
    let _turn = READING.lock().await;
    let ready_at = node.with_node(|core| core.scheduler().ready_at(Job::Backups));
    tokio::time::sleep(ready_at - clock::instant()).await;
    // The rows may be on disk, and the node's own thread has requests to serve. The two threads may
    // share a core, so the time is still charged to the background budget.
    let node = node.clone();
    let answer = tokio::task::spawn_blocking(move || {
        let began = clock::instant();
        let answer = query.0.answer(&cut);
        let answer = crate::reply::json(&Packed(answer));
        let took = (clock::instant() - began).min(LONGEST_CHARGE);
        node.with_node(|core| core.scheduler().charge(Job::Backups, began, took));
        answer
    });
    answer.await.map_err(|why| Problem::new(500, "bad_export", why))
}
