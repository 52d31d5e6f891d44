//! What a node does for its cluster in the background: it agrees on changes to the configuration,
//! follows deploys and ships the backup. Roost's own objects, such as the ledger, are defined here.

mod after_crash;
pub(crate) mod allowances;
pub(crate) mod backup_progress;
pub(crate) mod blocks;
pub mod bookmarks;
pub mod catalog;
pub(crate) mod catch_up;
pub mod claims;
mod deploys;
pub(crate) mod drains;
pub mod folder_notes;
pub mod ids;
mod kept_key_set;
mod key_age;
pub(crate) mod key_sets;
mod landmarks;
pub(crate) mod ledger;
mod lifespans;
pub(crate) mod release_files;
pub(crate) mod release_loading;
pub(crate) mod report;
mod schedules;
pub mod secrets;
pub mod shipping;
mod shipping_shard;
mod upkeep;
mod widening;

use std::collections::BTreeSet;
use std::ops::Deref;

use parking_lot::Mutex;
use roost_core::ids::ObjectKey;
use roost_core::request::{IdempotencyKey, Operation, Request, SendTime};
use roost_sdk::App;
use roost_sdk::runtime::{Call, Caller};

pub(crate) use self::after_crash::until_ready_to_restart;
pub use self::ledger::{ErasureNote, INVITATION_LIFE};
pub use self::report::NodeReport;
use crate::exec::Exec;
use crate::hub::{Hub, Room};
use crate::net::Net;
use crate::reply::Problem;

pub(crate) type Control = Room<ControlState>;

pub(crate) struct ControlState {
    hub: Hub,
    pub exec: Exec,
    pub net: Net,
    pub key_sets: key_sets::KeySets,
    catch_up: catch_up::CatchUp,
    /// The numbers that runs of `roost drain` drew for themselves.
    drains: Mutex<BTreeSet<u64>>,
}

impl Control {
    pub(crate) fn open(exec: &Exec, net: &Net) -> Self {
        let (hub, exec, net) = (Hub::clone(exec), exec.clone(), net.clone());
        Self::new(ControlState {
            hub,
            exec,
            net,
            key_sets: Default::default(),
            catch_up: Default::default(),
            drains: Mutex::default(),
        })
    }

    pub(crate) fn is_drained(&self) -> bool {
        !self.drains.lock().is_empty()
    }
}

impl Deref for ControlState {
    type Target = Hub;

    fn deref(&self) -> &Hub {
        &self.hub
    }
}

pub(crate) fn with_system_classes(app: App) -> App {
    app.with_class::<ledger::Ledger>()
        .with_class::<release_files::StoredFile>()
        .with_class::<release_files::FileList>()
        .with_class::<allowances::Allowance>()
        .with_class::<secrets::Vault>()
        .with_class::<bookmarks::KeptBookmark>()
        .with_class::<kept_key_set::KeptKeySet>()
}

/// Starts the background tasks.
pub(crate) fn start(node: &Control) {
    tokio::spawn(upkeep::enlist(node.clone()));
    tokio::spawn(deploys::follow_deploys(node.clone()));
    tokio::spawn(claims::end_abandoned(node.clone()));
    tokio::spawn(secrets::keep_ready(node.clone()));
    tokio::spawn(key_sets::follow_all(node.clone()));
    tokio::spawn(schedules::keep_set(node.clone()));
    tokio::spawn(shipping::start_when_needed(node.clone()));
    tokio::spawn(ids::answer_peers(node.clone()));
    tokio::spawn(widening::widen(node.clone()));
    tokio::spawn(blocks::follow_changes(node.clone()));
    tokio::spawn(folder_notes::keep_noted(node.clone()));
    tokio::spawn(drains::watch_members(node.clone()));
    tokio::spawn(landmarks::note_changes_of_voters(node.clone()));
    if node.is_open() {
        tokio::spawn(crate::net::link::take_up_missed_faults(node.net.clone()));
    } else {
        tokio::spawn(upkeep::get_informed(node.clone()));
        tokio::spawn(upkeep::measure_round_trips(node.clone()));
    }
}

/// A request in Roost's own name.
pub(crate) fn own_request(object: ObjectKey, operation: Operation) -> Request {
    Request::new(object, operation, Caller::Itself)
}

/// The key and the stamp of an operator's request, by which an object knows a late copy of it.
#[derive(Clone)]
pub(crate) struct Once {
    pub key: IdempotencyKey,
    pub sent: SendTime,
}

impl Once {
    /// Gives the request the key and the stamp, if there are any.
    pub fn mark(once: Option<Self>, request: Request) -> Request {
        let (key, sent) = once.map(|it| (it.key, it.sent)).unzip();
        Request { key, sent, ..request }
    }
}

/// Calls an object of Roost's own tenant.
async fn call_own_object<R: serde::de::DeserializeOwned>(
    node: &Control,
    object: ObjectKey,
    operation: fn(Call) -> Operation,
    method: &str,
    args: serde_json::Value,
) -> Result<R, Problem> {
    let call = Call { method: method.to_owned(), args: args.to_string().into() };
    result_of(node, own_request(object, operation(call))).await
}

async fn result_of<R: serde::de::DeserializeOwned>(
    node: &Control,
    request: Request,
) -> Result<R, Problem> {
    let (result, _) = Problem::check(node.request(request).await)?;
    serde_json::from_slice(&result).map_err(|error| Problem::new(500, "bad_ledger", error))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_of_roosts_own_classes_has_its_fate_in_a_restore() {
        let app = with_system_classes(App::new());
        let listed = roost_config::OWN_CLASSES.map(|(class, _)| class);
        assert_eq!(BTreeSet::from_iter(app.classes().map(|it| it.name)), listed.into());
    }
}
