//! The one object through which the cluster agrees on changes to its configuration.
//!
//! It is an ordinary object, and lies in a wide shard if the cluster has any. Only changes touch it: nodes hear of them from
//! their peers, so neither requests nor failovers wait for it.

use std::time::Duration;

use roost_config::{ClusterConfig, ConfigChange, Layout, SYSTEM_TENANT};
use roost_core::ids::{NodeId, ObjectKey};
use roost_core::request::{Operation, Outcome};
use roost_sdk::runtime::Call;
use roost_sdk::{Class, List, Refusal, State, Table, Timestamp, Turn, class};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::control::Control;
use crate::reply::{Problem, unusable};

pub const INVITATION_LIFE: Duration = Duration::from_hours(1);
/// Two syncs that each all but hang. A command then has time left to try other nodes.
const SAVES_WITHIN: Duration = Duration::from_secs(5);
const ERASURES_PER_PAGE: usize = 1000;

/// Its fields and its methods' arguments are stored and sent by name, so they keep their names.
#[derive(State)]
pub struct Ledger {
    /// As JSON, so that a release can hold changes that it does not know.
    amendments: List<String>,
    /// Each joining node's identity, sealed under its join token, and when that ends. A used one
    /// stays without its identity, so that a late copy of the invitation cannot renew it.
    invitations: Table<String, (Option<String>, Timestamp)>,
    /// By node: the `expire_after` of its build's classes.
    lifespans: Table<u32, String>,
    /// By node: when those last changed.
    lifespans_set: Table<u32, Timestamp>,
    /// From wire version 7 on.
    erasures: List<ErasureNote>,
}

/// What `roost backup erase` has written to a store, for when that cannot be read.
#[roost_sdk::data]
pub struct ErasureNote {
    /// Its name in a store.
    pub file: String,
    /// Of the object's key. Unlike the pseudonym in that name, it needs no key of the backup.
    pub digest: String,
    pub version: u64,
}

/// Which nodes' builds have certain spans.
#[roost_sdk::data]
pub struct SpanCensus {
    pub having: Vec<u32>,
    pub lacking: Vec<u32>,
    /// When any node's spans last changed.
    pub since: Timestamp,
}

#[derive(Debug, thiserror::Error, Refusal)]
pub enum LedgerRefusal {
    #[error("the cluster changed meanwhile; run the command again")]
    Overtaken,
    #[error("the join token is unknown, used or expired; make another with `roost add`")]
    NotInvited,
}

/// Roost's own record of changes to the cluster.
#[class(name = "roost_ledger")]
impl Ledger {
    /// Appends a change that was checked against exactly the first `after`.
    #[roost(internal)]
    pub fn append(&mut self, after: u64, amendment: String) -> Result<(), LedgerRefusal> {
        match self.amendments.get(after) {
            Some(recorded) if recorded == amendment => {}
            None if self.amendments.len() == after => drop(self.amendments.push(&amendment)),
            _ => return Err(LedgerRefusal::Overtaken),
        }
        Ok(())
    }

    #[roost(internal)]
    pub fn since(&self, after: u64) -> Vec<String> {
        self.amendments.iter_from(after).collect()
    }

    /// Also drops the invitations that have ended, since an unused one holds a node's key.
    #[roost(internal)]
    pub fn invite(&mut self, turn: &mut Turn<Self>, id: String, sealed: String) {
        let ended = self.invitations.iter().filter(|&(_, (_, end))| end <= turn.now());
        for (ended, _) in ended.collect::<Vec<_>>() {
            self.invitations.remove(&ended);
        }
        if self.invitations.get(&id).is_none() {
            self.invitations.insert(&id, &(Some(sealed), turn.now() + INVITATION_LIFE));
        }
    }

    /// Gives a sealed identity out once.
    #[roost(internal)]
    pub fn redeem(&mut self, turn: &mut Turn<Self>, id: String) -> Result<String, LedgerRefusal> {
        let invitation = self.invitations.get(&id).filter(|&(_, end)| turn.now() < end);
        let Some((Some(sealed), end)) = invitation else { return Err(LedgerRefusal::NotInvited) };
        self.invitations.insert(&id, &(None, end));
        Ok(sealed)
    }

    #[roost(internal)]
    pub fn set_lifespans(&mut self, turn: &mut Turn<Self>, node: u32, spans: String) {
        self.lifespans.insert(&node, &spans);
        self.lifespans_set.insert(&node, &turn.now());
    }

    #[roost(internal)]
    pub fn span_census(&self, spans: String) -> SpanCensus {
        let nodes = |has: bool| {
            let entries = self.lifespans.iter().filter(|(_, it)| (*it == spans) == has);
            entries.map(|(node, _)| node).collect()
        };
        let since = self.lifespans_set.iter().map(|(_, at)| at).max().unwrap_or_default();
        SpanCensus { having: nodes(true), lacking: nodes(false), since }
    }

    /// A repeat adds a copy, which changes nothing.
    #[roost(internal)]
    pub fn note_erasure(&mut self, note: ErasureNote) {
        self.erasures.push(&note);
    }

    #[roost(internal)]
    pub fn erasures_after(&self, after: u64) -> Vec<ErasureNote> {
        self.erasures.iter_from(after).take(ERASURES_PER_PAGE).collect()
    }
}

/// Brings this node's configuration up to the ledger.
pub async fn refresh(node: &Control) -> Result<(), Problem> {
    let after = node.folder().config().change_count();
    let texts: Vec<String> = call(node, Operation::Read, "since", json!({"after": after})).await?;
    let changes = texts.iter().map(|text| serde_json::from_str(text)).collect::<Result<_, _>>();
    let changes = changes.map_err(|error| Problem::new(500, "newer_release", error))?;
    let revised = node.with_files(move |node| node.folder().revise(|it| it.extend(after, changes)));
    // The caller may just have recorded a change, so the outcome is unknown.
    let revised = timeout(SAVES_WITHIN, revised).await.map_err(|_| {
        let detail = "this node cannot save its configuration, so its disk may be hung";
        Problem::new(503, "unavailable", detail).with_outcome(Outcome::Unknown)
    })?;
    revised.map_err(|error| Problem::new(500, "charter_unchanged", format!("{error:#}")))
}

/// Records a change, provided that the configuration has had exactly `after` changes so far.
/// Repeating the call is harmless.
pub async fn propose(node: &Control, after: usize, change: ConfigChange) -> Result<(), Problem> {
    refresh(node).await?;
    let config = node.folder().config();
    let text = serde_json::to_string(&change).expect("a change has string keys");
    match config.change_count() {
        known if known == after => check(&config, change).map_err(unusable("bad_amendment"))?,
        // This may be a repeat of a change that was recorded. If not, the ledger refuses it.
        known if known > after => {}
        _ => return Err(Problem::new(409, "overtaken", LedgerRefusal::Overtaken)),
    }
    let args = json!({"after": after, "amendment": text});
    match call(node, Operation::Write, "append", args.clone()).await {
        Err(problem) if problem.code == "overtaken" => {
            refill(node).await?;
            call::<()>(node, Operation::Write, "append", args).await?;
        }
        appended => appended?,
    }
    refresh(node).await
}

/// The layout is checked here and not as a change is applied, since a node must still apply what
/// an earlier release has recorded.
fn check(config: &ClusterConfig, change: ConfigChange) -> anyhow::Result<()> {
    config.with_proposal(&change)?;
    let ConfigChange::AddNode { site, addresses, .. } = change else { return Ok(()) };
    let mut layout = Layout::of(config);
    layout.add_new(&config.map.site(site).name, &addresses);
    layout.check_new()
}

/// Gives the ledger the changes that it has lost, as when every node's data is put back from a copy
/// and its configuration is not. A node has only changes that were once recorded.
async fn refill(node: &Control) -> Result<(), Problem> {
    let config = node.folder().config();
    let since =
        |after: usize| call::<Vec<String>>(node, Operation::Read, "since", json!({"after": after}));
    // From the end, since the whole ledger may be more than one answer can hold.
    let mut kept = config.change_count();
    while kept > 0 && since(kept - 1).await?.is_empty() {
        kept -= 1;
    }
    for (after, change) in (kept..).zip(config.changes_after(kept)) {
        let text = serde_json::to_string(change).expect("a change has string keys");
        let args = json!({"after": after, "amendment": text});
        call::<()>(node, Operation::Write, "append", args).await?;
    }
    Ok(())
}

pub async fn invite(node: &Control, id: &str, sealed: &str) -> Result<(), Problem> {
    call(node, Operation::Write, "invite", json!({"id": id, "sealed": sealed})).await
}

pub async fn redeem(node: &Control, id: &str) -> Result<String, Problem> {
    call(node, Operation::Write, "redeem", json!({"id": id})).await
}

pub async fn set_lifespans(node: &Control, of: NodeId, spans: &str) -> Result<(), Problem> {
    call(node, Operation::Write, "set_lifespans", json!({"node": of, "spans": spans})).await
}

pub async fn span_census(node: &Control, spans: &str) -> Result<SpanCensus, Problem> {
    call(node, Operation::Read, "span_census", json!({"spans": spans})).await
}

pub async fn note_erasure(node: &Control, note: ErasureNote) -> Result<(), Problem> {
    call(node, Operation::Write, "note_erasure", json!({"note": note})).await
}

/// Empty once there are no more.
pub async fn erasures_after(node: &Control, after: u64) -> Result<Vec<ErasureNote>, Problem> {
    call(node, Operation::Read, "erasures_after", json!({"after": after})).await
}

pub fn key() -> ObjectKey {
    ObjectKey::new(SYSTEM_TENANT, Ledger::NAME, "charter").expect("a plain name")
}

async fn call<R: DeserializeOwned>(
    node: &Control,
    operation: fn(Call) -> Operation,
    method: &str,
    args: Value,
) -> Result<R, Problem> {
    super::call_own_object(node, key(), operation, method, args).await
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::sync::Arc;

    use bytes::Bytes;
    use roost_sdk::runtime::{Classes, Invocation};
    use roost_sdk::{App, Caller};

    use super::*;

    #[derive(Default)]
    struct Rows(BTreeMap<Bytes, Bytes>);

    impl Rows {
        /// `None` if the ledger refuses.
        fn call(&mut self, method: &str, args: &Value, time: Duration) -> Option<Bytes> {
            let invocation = Invocation {
                claims: None,
                class: Ledger::NAME,
                id: "charter",
                call: &Call { method: method.into(), args: args.to_string().into() },
                caller: &Caller::Itself,
                time: Timestamp(0) + time,
                version: 0,
                schema: None,
                rows: Arc::new(self.0.clone()),
            };
            let completion = App::new().with_class::<Ledger>().invoke(invocation).ok()?;
            for (key, value) in completion.changes.rows {
                self.0.remove(&key);
                self.0.extend(value.map(|value| (key, value)));
            }
            Some(completion.result)
        }

        fn invite(&mut self, id: &str, time: Duration) {
            self.call("invite", &json!({"id": id, "sealed": "key"}), time).unwrap();
        }
    }

    #[test]
    fn an_invitation_is_kept_only_until_the_first_after_its_end() {
        let mut rows = Rows::default();
        let mut kept_after_inviting = |id, time| {
            rows.invite(id, time);
            rows.0.len()
        };
        assert_eq!(kept_after_inviting("first", Duration::ZERO), 1);
        assert_eq!(kept_after_inviting("second", INVITATION_LIFE / 2), 2);
        assert_eq!(kept_after_inviting("third", INVITATION_LIFE), 2);
    }

    #[test]
    fn a_late_copy_of_an_invitation_does_not_renew_its_used_token() {
        let mut rows = Rows::default();
        let mut invite_and_redeem = || {
            rows.invite("token", Duration::ZERO);
            rows.call("redeem", &json!({"id": "token"}), Duration::ZERO)
        };
        assert_eq!(invite_and_redeem(), Some(r#""key""#.into()));
        assert_eq!(invite_and_redeem(), None);
    }
}
