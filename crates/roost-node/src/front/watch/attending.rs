//! Keeps a visitor [present](roost_sdk::presence) at an object for as long as their feed has watchers.
//!
//! All the node's visits to one object share a lease, so staying costs a write every few seconds
//! however large the crowd. A visit's calls share a key, so no late one can undo a later one.

use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use roost_core::ids::ObjectKey;
use roost_core::request::{IdempotencyKey, Operation, Request};
use roost_core::time::Instant;
use roost_process::random::random;
use roost_sdk::presence::{Lease, Step};
use roost_sdk::{Claims, Outcome};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::feed::Feed;
use super::gateway::{Gateway, renewal};
use super::newcomers::Newcomers;
use crate::clock;

const LEASE_LASTS: Duration = Duration::from_secs(15);
const RENEW_AFTER: Duration = Duration::from_secs(2);
/// A visit is current for this long after its lease was renewed. As with a watch, that covers a
/// failover, and it stalls within 5 s.
const CURRENT_FOR: Duration = Duration::from_millis(4750);
/// A visitor who was refused is not present, so there is nothing to stall for.
const REFUSED_FOR: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(500);
/// A client that connects again within this time has never left.
const LINGER: Duration = Duration::from_secs(1);
/// A client gives up a stalled visit to join through another node, which may take until an outage ends.
const LINGER_IF_STALLED: Duration = Duration::from_secs(10);
/// A stall may be over by the time that its news has reached a client, and the client has given up.
const STALL_HEEDED_WITHIN: Duration = Duration::from_secs(5);
const LONGEST_EXIT: Duration = Duration::from_secs(30);

/// The objects that are visited through this node.
#[derive(Default)]
pub struct Leases(Mutex<HashMap<ObjectKey, Weak<SharedLease>>>);

type SharedLease = watch::Sender<LeaseState>;

#[derive(Clone, Copy, PartialEq)]
struct LeaseState {
    name: u64,
    /// The object has forgotten the visits that it entered under an earlier one.
    since: u64,
    /// When it was made, or when the last renewal that succeeded was asked for.
    renewed_at: Instant,
}

impl LeaseState {
    fn fresh() -> Self {
        Self { name: random() as u64, since: 0, renewed_at: clock::instant() }
    }

    fn terms(self) -> Lease {
        Lease { name: self.name, lasts: LEASE_LASTS }
    }
}

/// Wakes the visits only if it changes anything.
fn update(lease: &SharedLease, name: u64, change: impl FnOnce(&mut LeaseState)) {
    lease.send_if_modified(|state| {
        let before = *state;
        if state.name == name {
            change(state);
        }
        *state != before
    });
}

impl Leases {
    fn share(self: &Arc<Self>, node: &impl Gateway, object: &ObjectKey) -> Arc<SharedLease> {
        let all = &mut *self.0.lock();
        all.get(object).and_then(Weak::upgrade).unwrap_or_else(|| {
            let lease = Arc::new(SharedLease::new(LeaseState::fresh()));
            all.insert(object.clone(), Arc::downgrade(&lease));
            tokio::spawn(renew(
                node.clone(),
                Arc::clone(self),
                object.clone(),
                Arc::downgrade(&lease),
            ));
            lease
        })
    }
}

/// Runs until the lease has no visits.
async fn renew(node: impl Gateway, all: Arc<Leases>, object: ObjectKey, lease: Weak<SharedLease>) {
    let mut renewed_at = clock::instant();
    loop {
        sleep(RENEW_AFTER.saturating_sub(clock::instant() - renewed_at).max(RETRY_AFTER)).await;
        let Some(lease) = lease.upgrade() else { break };
        let (terms, asked_at) = (lease.borrow().terms(), clock::instant());
        let step = Operation::Write(Step::Renew(terms).call());
        let since = ask(&node, renewal(object.clone(), step)).await;
        update(&lease, terms.name, |state| {
            if let Some(Ok(since)) = since {
                (state.since, renewed_at) = (state.since.max(since), asked_at);
                state.renewed_at = asked_at;
            }
        });
    }
    let all = &mut *all.0.lock();
    if all.get(&object).is_some_and(|it| it.ptr_eq(&lease)) {
        all.remove(&object);
    }
}

/// `None` if the object did not answer.
async fn ask(node: &impl Gateway, request: Request) -> Option<Outcome<u64>> {
    let result = node.call(request).await.answer.ok()?.result;
    result.map(|json| serde_json::from_slice(&json).ok()).transpose()
}

pub async fn attend(node: impl Gateway, feed: Arc<Feed>, claims: Option<Claims>) {
    let lease = feed.watches.leases.share(&node, &feed.watch.object);
    let mut visit = Visit {
        node: &node,
        feed: &feed,
        claims,
        lease,
        number: random() as u64,
        calls: 0,
        under: None,
    };
    tokio::select! {
        () = feed.ended.notified() => {}
        never = visit.stay() => match never {},
    }
    let is_stalled = visit.lease.borrow().renewed_at + CURRENT_FOR <= clock::instant()
        || feed.was_stalled_within(STALL_HEEDED_WITHIN);
    sleep(if is_stalled { LINGER_IF_STALLED } else { LINGER }).await;
    // The clients of a node that stops will connect elsewhere before its lease lapses.
    if !node.is_stopping() {
        visit.exit().await;
    }
}

struct Visit<'a, Node> {
    node: &'a Node,
    feed: &'a Arc<Feed>,
    claims: Option<Claims>,
    lease: Arc<SharedLease>,
    number: u64,
    calls: u64,
    /// The name of the lease under which it may have entered.
    under: Option<u64>,
}

impl<Node: Gateway> Visit<'_, Node> {
    /// Enters whenever the object may lack the visit: at first, and after a delete, a restore or a lapse.
    async fn stay(&mut self) -> Infallible {
        let mut changes = self.lease.subscribe();
        loop {
            let terms = changes.borrow().terms();
            self.under = Some(terms.name);
            let (newcomers, arrived) = (&self.feed.newcomers, self.feed.newcomers.arrived());
            let entered = self.call(&Step::enter(terms, self.number, &self.feed.watch.call)).await;
            self.feed.show(entered.clone().map(|_| Bytes::from_static(b"null")));
            let Ok(since) = entered else {
                self.under = None;
                self.feed.prove_until(clock::instant() + REFUSED_FOR + CURRENT_FOR);
                newcomers.admit(arrived);
                newcomers.pause(arrived, REFUSED_FOR).await;
                continue;
            };
            update(&self.lease, terms.name, |state| state.since = state.since.max(since));
            loop {
                let state = *changes.borrow_and_update();
                if (state.name, state.since) != (terms.name, since) {
                    break;
                }
                self.feed.prove_until(state.renewed_at + CURRENT_FOR);
                newcomers.admit(Newcomers::ALL);
                changes.changed().await.expect("the visit holds the lease");
            }
        }
    }

    async fn exit(&mut self) {
        let Some(lease) = self.under else { return };
        let exit = Step::Exit { lease, visit: self.number };
        if !matches!(timeout(LONGEST_EXIT, self.call(&exit)).await, Ok(Ok(_))) {
            // The others move to a new lease, and this visit lapses with the old one.
            update(&self.lease, lease, |state| *state = LeaseState::fresh());
        }
    }

    async fn call(&mut self, step: &Step) -> Outcome<u64> {
        self.calls += 1;
        let (object, caller) = (&self.feed.watch.object, &self.feed.watch.caller);
        let mut request =
            Request::new(object.clone(), Operation::Write(step.call()), caller.clone());
        request.key =
            Some(IdempotencyKey { text: format!("~{:x}", self.number), sequence: self.calls });
        request.claims = self.claims.clone();
        request.scope_key_to(Some(caller));
        loop {
            if let Some(outcome) = ask(self.node, request.clone()).await {
                return outcome;
            }
            sleep(RETRY_AFTER.mul_f64(1.0 + fastrand::f64())).await;
        }
    }
}
