//! The cluster's record of what must not run: operators' orders, and the crashes that nodes have had.
//!
//! It is not in the ledger, since a crash must be told at once, and by a node that may lead the
//! ledger's shard. Entries and the ids of lifted entries are only added, so two lists merge without
//! conflict, and may come from any peer, late or twice.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anyhow::{Result, ensure};
use roost_core::time::Timestamp;
use roost_sdk::failed::IS_BLOCKED;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::reach::Reach;
use super::{Scope, Work};

const MAX_ORDERS: usize = 256;
/// Past this the oldest are forgotten, which are mostly those of builds that no longer run.
const MAX_CRASHES: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BlockList {
    /// Each entry has an id of its own, so a scope that was unblocked can be blocked again.
    orders: BTreeMap<u64, Scope>,
    crashes: BTreeMap<u64, Crash>,
    lifted: BTreeSet<u64>,
    /// Who was behind a crash that names no caller, by its id, as a gateway has told.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    askers: BTreeMap<u64, u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Crash {
    /// The one call that the thread was running, or the whole handler if it ran a spawned task.
    pub culprit: Scope,
    pub fault: Fault,
    pub node: String,
    /// The crash blocks nothing on nodes that run another build, so a deploy ends its block.
    pub build: String,
    pub at: Timestamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    StackOverflow,
    /// A call of `abort`, a failed allocation, or a panic that cannot unwind.
    Abort,
    /// A bad address or instruction.
    Trap,
    Exit,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Block {
    #[serde(flatten)]
    pub scope: Scope,
    /// The latest one behind this block. `None` if an operator ordered it.
    pub crash: Option<Crash>,
}

impl Crash {
    /// A spawned task's crash names no tenant, but says nothing of the code that tenants deploy.
    pub(super) fn concerns(&self, work: &impl Work) -> bool {
        !(self.culprit.is_spawned() && work.is_deployed())
    }
}

impl Fault {
    /// After a trap any memory may be damaged, and `exit` has begun to take the process apart. The
    /// other faults damage nothing, so to the node they are just a thread that hangs.
    pub(crate) fn lets_node_serve_on(self) -> bool {
        matches!(self, Self::StackOverflow | Self::Abort)
    }
}

impl BlockList {
    /// Adds an operator's block, unless it is there already.
    pub fn order(&mut self, scope: Scope) -> Result<()> {
        if !self.orders.values().any(|it| *it == scope) {
            ensure!(
                self.orders.len() < MAX_ORDERS,
                "there are {MAX_ORDERS} blocks already; unblock some, and block the whole method"
            );
            self.orders.insert(roost_process::random::random() as u64, scope);
        }
        Ok(())
    }

    /// Ends the orders and forgives the crashes that `is_chosen` picks.
    pub fn lift(&mut self, is_chosen: impl Fn(&Scope) -> bool) {
        let culprits = self.crashes.iter().map(|(id, crash)| (id, &crash.culprit));
        let chosen = self.orders.iter().chain(culprits).filter(|(_, scope)| is_chosen(scope));
        self.lifted.extend(chosen.map(|(id, _)| id));
        self.prune();
    }

    /// The entries that concern any of the tenants, for another cluster. If that `has_others`, an order for
    /// every tenant becomes one for each of these.
    #[must_use]
    pub fn for_tenants(&self, tenants: &BTreeSet<String>, has_others: bool) -> Self {
        let concerns = |scope: &Scope| scope.tenant.as_ref().is_none_or(|it| tenants.contains(it));
        let mut list = Self { lifted: BTreeSet::new(), orders: BTreeMap::new(), ..self.clone() };
        list.crashes.retain(|_, crash| concerns(&crash.culprit));
        for (&id, scope) in self.orders.iter().filter(|(_, scope)| concerns(scope)) {
            if scope.tenant.is_some() || !has_others {
                list.orders.insert(id, scope.clone());
                continue;
            }
            for tenant in tenants {
                let narrowed = Scope { tenant: Some(tenant.clone()), ..scope.clone() };
                list.orders.insert(id ^ xxh3_64(tenant.as_bytes()), narrowed);
            }
        }
        list.prune();
        list
    }

    /// Of the orders and the crashes.
    pub fn scopes(&self) -> impl Iterator<Item = &Scope> {
        self.orders.values().chain(self.crashes().map(|crash| &crash.culprit))
    }

    /// Unlike [`Self::lift`], this ends nothing in a list that this one is merged with.
    pub fn leave_out(&mut self, is_chosen: impl Fn(&Scope) -> bool) {
        self.orders.retain(|_, scope| !is_chosen(scope));
        self.crashes.retain(|_, crash| !is_chosen(&crash.culprit));
        self.prune();
    }

    pub fn is_empty(&self) -> bool {
        self.orders.is_empty() && self.crashes.is_empty()
    }

    pub(crate) fn of_crashes(crashes: impl IntoIterator<Item = (u64, Crash)>) -> Self {
        Self { crashes: crashes.into_iter().collect(), ..Self::default() }
    }

    pub(crate) fn crashes(&self) -> impl Iterator<Item = &Crash> {
        self.crashes.values()
    }

    /// Puts the crashes of this call down to `asker`, unless another has been named.
    pub(crate) fn blame(&mut self, call: &Scope, asker: u64) {
        for (&id, _) in self.crashes.iter().filter(|(_, crash)| crash.culprit == *call) {
            self.askers.entry(id).or_insert(asker);
        }
    }

    pub(crate) fn asker_of(&self, call: &Scope, build: &str) -> Option<u64> {
        let is_it = |crash: &Crash| crash.culprit == *call && crash.build == build;
        let named = self.askers.iter().find(|(id, _)| self.crashes.get(id).is_some_and(is_it));
        named.map(|(_, &asker)| asker)
    }

    pub fn merge(&mut self, other: Self) {
        self.orders.extend(other.orders);
        self.crashes.extend(other.crashes);
        self.lifted.extend(other.lifted);
        for (id, asker) in other.askers {
            self.askers.entry(id).and_modify(|it| *it = asker.min(*it)).or_insert(asker);
        }
        self.prune();
    }

    fn prune(&mut self) {
        self.orders.retain(|id, _| !self.lifted.contains(id));
        self.crashes.retain(|id, _| !self.lifted.contains(id));
        let by_age = BTreeSet::from_iter(self.crashes.iter().map(|(&id, crash)| (crash.at, id)));
        for (_, id) in by_age.iter().rev().skip(MAX_CRASHES) {
            self.crashes.remove(id);
        }
        self.askers.retain(|id, _| self.crashes.contains_key(id));
    }

    /// What a node that runs `build` refuses. No block is made needless by another.
    pub fn in_force(&self, build: &str) -> Vec<Block> {
        let mut crashes = Vec::from_iter(self.crashes().filter(|crash| crash.build == build));
        crashes.sort_by_key(|crash| crash.at);
        let blamed = Vec::from_iter(crashes.iter().map(|Crash { culprit, .. }| Scope {
            user: culprit.user.or_else(|| self.asker_of(culprit, build)),
            ..culprit.clone()
        }));
        let reach = Reach::of(blamed.iter().zip(crashes.iter().map(|crash| crash.fault)));
        let automatic = crashes.iter().zip(&blamed).flat_map(|(&crash, blamed)| {
            // The node that runs such a call cannot tell its askers apart, so it refuses them all.
            let as_it_ran = (*blamed != crash.culprit).then(|| crash.culprit.clone());
            reach.scopes_for(blamed).chain(as_it_ran).map(move |scope| (scope, Some(crash)))
        });
        let ordered = self.orders.values().map(|scope| (scope.clone(), None));
        let all = BTreeMap::from_iter(automatic.chain(ordered));
        // A spawned task's block spares deployed handlers, so it stands in for no other.
        let whole = all.iter().filter(|(_, crash)| crash.is_none_or(|it| !it.culprit.is_spawned()));
        all.iter()
            .filter(|&(scope, _)| !whole.clone().any(|(it, _)| it != scope && it.contains(scope)))
            .map(|(scope, crash)| Block { scope: scope.clone(), crash: crash.cloned() })
            .collect()
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::StackOverflow => "overflowed its stack",
            Self::Abort => "aborted",
            Self::Trap => "used a bad address or instruction",
            Self::Exit => "called exit",
        })
    }
}

impl fmt::Display for Block {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.crash {
            Some(Crash { fault, node, .. }) => {
                write!(f, "{} {IS_BLOCKED}, since it {fault} on {node}", self.scope)
            }
            None => write!(f, "{} {IS_BLOCKED} by an operator", self.scope),
        }
    }
}

#[cfg(test)]
mod tests {
    use roost_sdk::Caller;

    use super::*;
    use crate::exec::blocks::{digest_of_caller, digest_of_visitor};

    fn whole() -> Scope {
        Scope { handler: "tree.depth".into(), tenant: None, id: None, arguments: None, user: None }
    }

    fn crash(number: u64, tenant: &str, id: &str, arguments: u64) -> BlockList {
        let (tenant, id) = (Some(tenant.into()), Some(id.into()));
        let culprit = Scope { tenant, id, arguments: Some(arguments), ..whole() };
        let (node, build, at) = ("n".into(), "bad".into(), Timestamp(number));
        BlockList::of_crashes([(number, Crash { culprit, fault: Fault::Abort, node, build, at })])
    }

    fn blocked(list: &BlockList, build: &str) -> Vec<String> {
        list.in_force(build).iter().map(|block| block.scope.to_string()).collect()
    }

    #[test]
    fn a_block_widens_only_as_other_calls_and_objects_of_its_tenant_crash() {
        let mut list = crash(1, "t", "a", 1);
        list.merge(crash(2, "t", "a", 1));
        assert_eq!(blocked(&list, "bad"), [r#"one call of tree.depth on "a" (tenant t)"#]);
        list.merge(crash(3, "t", "a", 2));
        assert_eq!(blocked(&list, "bad"), [r#"tree.depth on "a" (tenant t)"#]);
        list.merge(crash(4, "t", "b", 1));
        list.merge(crash(5, "u", "c", 1));
        assert_eq!(blocked(&list, "bad").len(), 3);
        list.merge(crash(6, "t", "c", 1));
        let of_other_tenant = r#"one call of tree.depth on "c" (tenant u)"#;
        assert_eq!(blocked(&list, "bad"), ["tree.depth (tenant t)", of_other_tenant]);
    }

    #[test]
    fn a_user_counts_once_towards_blocking_others() {
        let (mut list, mut number) = (BlockList::default(), 0);
        let mut after_crash_by = |user, id, arguments| {
            number += 1;
            let mut new = crash(number, "t", id, arguments);
            new.crashes.values_mut().for_each(|crash| crash.culprit.user = Some(user));
            list.merge(new);
            blocked(&list, "bad")
        };
        let (first, own) = (after_crash_by(1, "a", 1), "tree.depth by one caller (tenant t)");
        assert_eq!(first, [r#"one call of tree.depth on "a" by one caller (tenant t)"#]);
        assert_eq!(after_crash_by(1, "a", 2), [r#"tree.depth on "a" by one caller (tenant t)"#]);
        after_crash_by(1, "b", 1);
        assert_eq!(after_crash_by(1, "c", 1), [own]);
        assert_eq!(after_crash_by(2, "a", 1), [own, r#"one call of tree.depth on "a" (tenant t)"#]);
        assert_eq!(after_crash_by(3, "a", 3), [own, r#"tree.depth on "a" (tenant t)"#]);
        after_crash_by(4, "b", 1);
        assert_eq!(after_crash_by(5, "d", 1), ["tree.depth (tenant t)"]);
    }

    fn visitor(host: u8) -> Option<u64> {
        Some(digest_of_visitor([192, 0, 2, host].into()))
    }

    fn user(name: u8) -> Option<u64> {
        digest_of_caller(&Caller::User(name.to_string()))
    }

    /// So many callers each crash once on one object. Says whether another's sound call is blocked.
    fn after_crashes_of(
        count: u8,
        caller: fn(u8) -> Option<u64>,
        fault: Fault,
    ) -> impl Fn(Option<u64>) -> bool {
        let mut list = BlockList::default();
        for nth in 1..=count {
            let mut new = crash(nth.into(), "t", "a", nth.into());
            new.crashes
                .values_mut()
                .for_each(|it| (it.culprit.user, it.fault) = (caller(nth), fault));
            list.merge(new);
        }
        let sound = crash(0, "t", "a", 0).crashes[&0].culprit.clone();
        move |user| {
            list.in_force("bad")
                .iter()
                .any(|it| it.scope.contains(&Scope { user, ..sound.clone() }))
        }
    }

    #[test]
    fn a_crowds_crashes_block_no_caller_of_another_kind_and_no_timer() {
        let server = digest_of_caller(&Caller::Server("shop".into()));
        let others = [visitor(0), user(0), server, None];
        for fault in [Fault::Abort, Fault::Trap] {
            assert_eq!(
                others.map(after_crashes_of(8, visitor, fault)),
                [true, false, false, false]
            );
            assert_eq!(others.map(after_crashes_of(8, user, fault)), [false, true, false, false]);
        }
    }

    #[test]
    fn a_few_users_block_no_other_unless_they_restart_nodes_at_once() {
        assert!(!after_crashes_of(7, user, Fault::StackOverflow)(user(0)));
        assert!(after_crashes_of(2, user, Fault::Exit)(user(0)));
    }

    #[test]
    fn assumed_one_visitor_with_eight_addresses_passes_for_eight_and_blocks_the_others() {
        assert!(after_crashes_of(8, visitor, Fault::Abort)(visitor(0)));
    }

    #[test]
    fn another_build_ends_the_block_of_a_crash_and_not_an_operators() {
        let mut list = crash(1, "t", "a", 1);
        assert!(blocked(&list, "fixed").is_empty());
        list.order(whole()).unwrap();
        assert_eq!([blocked(&list, "fixed"), blocked(&list, "bad")], [["tree.depth"]; 2]);
    }

    #[test]
    fn a_stale_list_neither_brings_a_block_back_nor_lifts_a_later_one() {
        let mut list = crash(1, "t", "a", 1);
        list.order(whole()).unwrap();
        let while_blocked = list.clone();
        list.lift(|scope| whole().contains(scope));
        list.merge(while_blocked);
        assert!(blocked(&list, "bad").is_empty());

        let while_lifted = list.clone();
        list.order(whole()).unwrap();
        list.merge(while_lifted);
        assert_eq!(blocked(&list, "bad"), ["tree.depth"]);
    }

    #[test]
    fn full_lists_keep_the_newest_crashes_in_whatever_order_they_heard() {
        let (mut east, mut west) = (BlockList::default(), BlockList::default());
        let crashes = (0..MAX_CRASHES as u64 + 9).map(|number| crash(number, "t", "a", 1));
        crashes.clone().for_each(|it| east.merge(it));
        crashes.rev().for_each(|it| west.merge(it));
        assert_eq!(east, west);
        assert_eq!(east.crashes().map(|crash| crash.at).min(), Some(Timestamp(9)));
    }

    #[test]
    fn an_order_past_the_limit_is_refused() {
        let mut list = BlockList::default();
        let mut order = |id: usize| list.order(Scope { id: Some(id.to_string()), ..whole() });
        (0..MAX_ORDERS).chain([0]).try_for_each(&mut order).unwrap();
        assert!(order(MAX_ORDERS).is_err());
    }
}
