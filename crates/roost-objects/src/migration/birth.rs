//! Where an id's life begins: in the site that first uses it, wherever its registrar is.
//!
//! A first write sends the new object there. A first call that leaves the id empty sends it there
//! too, as a reservation, unless the registrar is near anyway. The id leaves in the log entry that
//! registers it, and the reply says where it went, so only that one call crosses to the registrar.
//! That needs a sign that the very shard which is to take it can commit. Without one it waits among
//! the `newborns`.

use std::time::Duration;

use roost_storage::Patch;
use roost_types::cluster::Slot;
use roost_types::ids::{ShardId, SiteId};

use super::place::shard_in;
use super::{Destination, Migrations};
use crate::messages::MoveReason;
use crate::object::{Life, Object, RENEW_AFTER, write_reservation};

/// How long the site that created an object elsewhere may work on it without drawing it back.
pub const SET_UP_TIME: Duration = Duration::from_secs(3600);

/// What a call says of where its object belongs.
#[derive(Clone, Copy, Default)]
pub struct BirthHints {
    /// The caller's site, if this node's map has it.
    pub origin: Option<SiteId>,
    pub hint: Option<SiteId>,
    /// The object's shard in the caller's site held a lease as the call left.
    pub origin_commits: bool,
    /// The caller's site, if the call's stamp shows that it has this node's time.
    pub on_time: Option<SiteId>,
    /// The call came by a troubled link.
    pub is_delayed: bool,
    /// The id was not registered before this call.
    pub is_first: bool,
}

impl Migrations<'_, '_> {
    /// Sends an object that has just had its first write to the site where it belongs.
    pub fn go_to_birth_site(&mut self, object: &mut Object, hints: BirthHints) {
        let Some((site, shard)) = self.birthplace(object, hints) else { return };
        if let Some(creator) = hints.origin.filter(|&it| hints.hint.is_some() && it != site) {
            object.header.set_up_from = Some((creator, self.txn.cx.now.wall + SET_UP_TIME));
            self.save(object, Patch::default());
        }
        self.unqueue_newborn(&object.key);
        if !self.is_worth_leaving_for(site) {
            return;
        }
        let commits = self.is_seen_to_commit(shard, hints.origin.filter(|_| hints.origin_commits));
        let is_on_time = self.is_known_to_share_time(shard, hints.on_time);
        if commits && hints.is_first && is_on_time {
            self.depart_newborn(object, Destination::new(shard, MoveReason::Birth, &object.header));
        } else if !(commits && is_on_time && self.set_out(object, shard)) {
            self.queue_newborn(&object.key, shard, hints.origin);
        }
    }

    /// For a shard that has just been seen to commit. False if the object must try again later.
    pub fn leave_for_birth_site(&mut self, object: &mut Object, shard: ShardId) -> bool {
        let caller = self.state.newborns.caller(&object.key);
        let is_done =
            self.shares_time_with(shard).is_some_and(|it| !it || self.set_out(object, shard));
        if let Life::Left(location) = object.life {
            // The reply to its first call named this shard.
            let caller = caller.filter(|_| !self.txn.cx.must_spare_network());
            self.tell_gateways(object, location, caller);
        }
        is_done
    }

    /// As [`Self::leave_for_birth_site`], for a shard that is known to have this one's time.
    fn set_out(&mut self, object: &mut Object, shard: ShardId) -> bool {
        let is_moving = self.state.transfer(&object.key).is_some();
        let stays = object.header.placed || self.is_held_by_remains(object);
        if stays || is_moving || self.txn.cx.clock.is_late() {
            return true;
        }
        let destination = Destination::new(shard, MoveReason::Birth, &object.header);
        if self.depart_if_small(object, &destination) {
            return true;
        }
        let has_room = self.budget.lock().has_room_for_transfer();
        if has_room {
            self.begin_transfer(object, destination);
        }
        has_room
    }

    /// Reserves the id near its caller, after a call that left it empty. `is_logged` if it has cost
    /// a log entry already.
    pub fn reserve(&mut self, object: &mut Object, hints: BirthHints, is_logged: bool) {
        let Some((site, shard)) = self.birthplace(object, hints) else { return };
        let Some(origin) = hints.origin else { return };
        let (map, here) = (&self.txn.cx.map, self.txn.site());
        let mut reservation = object.reservation.unwrap_or_default();
        let is_drawn = match hints.is_first {
            _ if self.txn.is_wide() => true,
            true => hints.is_delayed || !map.writes_locally(origin, here),
            false => reservation.on_call(!map.is_nearby(origin, here)),
        };
        let leaves = is_drawn && origin == site && self.is_worth_leaving_for(site);
        let age = object.time(self.txn.cx.now.wall).since(object.header.time);
        let is_due = match object.reservation {
            Some(_) => age >= RENEW_AFTER,
            // At its registrar, an id is served as quickly without one.
            None => !self.txn.holds_slot(Slot::of(&object.key)),
        };
        object.reservation = object.reservation.and(Some(reservation));
        if !(leaves || is_due) || !(is_logged || self.may_reserve()) {
            return;
        }
        if leaves && !hints.is_first {
            reservation.count_move();
        }
        write_reservation(self.txn, self.alarms, object, reservation);
        if leaves && self.is_seen_to_commit(shard, hints.origin_commits.then_some(origin)) {
            self.depart_if_small(
                object,
                &Destination::new(shard, MoveReason::Birth, &object.header),
            );
        } else if leaves {
            self.queue_newborn(&object.key, shard, hints.origin);
        }
    }

    /// Takes one from the node's allowance, if it can. A reservation turns a read into two commits,
    /// which a full network could not spare.
    fn may_reserve(&mut self) -> bool {
        !self.txn.cx.must_spare_network()
            && self.budget.lock().allows_reservation(self.txn.cx.now.instant)
    }

    /// The hinted site, or else the one that the id names, or else the caller's. `None` if a person
    /// has chosen, an import will, or the id must stay with what a confined object has left.
    fn birthplace(&self, object: &Object, hints: BirthHints) -> Option<(SiteId, ShardId)> {
        assert!(!matches!(object.life, Life::Left(_)), "{:?} is placed after it left", object.key);
        let (map, key) = (&self.txn.cx.map, &object.key);
        let named = key.id().rsplit_once('@').and_then(|(_, name)| map.site_named(name));
        let choices = [hints.hint, named, hints.origin].into_iter().flatten();
        let mut places = choices.filter_map(|site| Some((site, shard_in(map, site, key, &[])?)));
        let is_decided = object.header.placed || object.header.importing && !hints.is_first;
        places
            .next()
            .filter(|_| !is_decided && !map.keeps_wide(key) && !self.is_held_by_remains(object))
    }

    fn is_worth_leaving_for(&self, site: SiteId) -> bool {
        (site != self.txn.site() || self.txn.is_wide()) && !self.txn.cx.clock.is_late()
    }
}
