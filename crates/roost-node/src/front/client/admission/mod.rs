//! Decides at the door whether a call is let in, and with what [`Rank`].
//!
//! A call is refused if its thread has no time for calls of its rank, or if the core is shedding calls
//! like it. Either way it has changed nothing, and its body has not been read.

mod callers;
mod late_calls;
mod neighbours;
mod retry_after;
mod swamped;

use std::hash::BuildHasher;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use foldhash::fast::RandomState;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use roost_core::ids::ObjectKey;
use roost_core::request::{Rank, Request};
use roost_core::time::Instant;
use roost_sdk::runtime::{Caller, Priority};

use self::callers::{CallerId, Callers, Conduct};
use self::late_calls::LateCalls;
use self::neighbours::CalmNeighbours;
use self::retry_after::FloodSchedule;
pub use self::retry_after::RetryAfter;
use self::swamped::{Swamped, Target};
use crate::clock;
use crate::hub::client_threads::{PerThread, this_thread};

/// On the driver's own thread a call waits for a round each to be taken in, to commit and to be answered.
const ROUNDS_PER_CALL_BESIDE_DRIVER: u32 = 3;

#[derive(Default)]
pub struct Admission {
    pub neighbours: CalmNeighbours,
    callers: Callers,
    /// Each thread has a run queue of its own to judge by.
    threads: PerThread<Arc<Mutex<ThreadDoor>>>,
    hasher: RandomState,
}

#[derive(Default)]
struct ThreadDoor {
    late_calls: LateCalls,
    swamped: Swamped,
    floods: FloodSchedule,
}

/// What the head of a request tells.
pub struct Knock<'a> {
    pub who: Who<'a>,
    /// The object and method, unless it is for a route.
    pub call: Option<(&'a ObjectKey, &'a str)>,
    /// As declared, if the caller has the right to what it asks for.
    pub priority: Priority,
    /// The number of its connection.
    pub connection: u64,
    /// Its wait in its connection's intake, if that stands.
    pub in_intake: Duration,
}

#[derive(Clone, Copy, Hash)]
pub enum Who<'a> {
    User {
        tenant: &'a str,
        name: &'a str,
    },
    /// It speaks for many users, so the number of its calls says nothing.
    Server(&'a str),
    Visitor(IpAddr),
}

impl<'a> Who<'a> {
    pub fn of(tenant: &'a str, caller: &'a Caller) -> Self {
        match caller {
            Caller::User(name) => Self::User { tenant, name },
            Caller::Server(name) => Self::Server(name),
            Caller::Object(_) | Caller::Itself => Self::Server(""),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The node has too many calls.
    Busy(RetryAfter),
    /// The object or its shard has.
    Swamped(RetryAfter),
}

/// What the door must know of a call when it ends.
pub struct Admitted {
    rank: Rank,
    /// It is not known of a call that a route makes.
    target: Option<Target>,
    source: Source,
    writer: Option<CallerId>,
}

/// Whose refusals could come back as a flood.
#[derive(Clone, Copy)]
enum Source {
    /// A route, which has passed the door already.
    Route,
    /// One who makes few calls, though many such may share a proxy's connection.
    Person,
    Connection(u64),
}

impl Source {
    /// A greedy caller has a low rank.
    fn of(who: Who<'_>, rank: Rank, connection: u64) -> Self {
        let may_flood = matches!(who, Who::Server(_)) || rank == Rank::Low;
        if may_flood { Self::Connection(connection) } else { Self::Person }
    }
}

impl Admission {
    /// Now and then gives `spawn` a sample to run beside clients' tasks, to wait as long as they do.
    pub fn ask(
        &self,
        now: Instant,
        knock: &Knock<'_>,
        spawn: impl FnOnce(BoxFuture<'static, ()>),
    ) -> Result<Rank, Refusal> {
        let Knock { who, call, connection, in_intake, .. } = *knock;
        let (rank, shared) = (self.rank(now, knock), self.threads.here());
        let target = call.map(|(object, method)| self.target(who, object, method, rank));
        let (mut door, source) = (shared.lock(), Source::of(who, rank, connection));
        if door.late_calls.begin_sample(now) {
            spawn(Box::pin(sample(Arc::clone(shared))));
        }
        if !door.late_calls.admits(now, rank, in_intake) {
            Err(Refusal::Busy(self.retry_after(now, &mut door, rank, source)))
        } else if target.is_some_and(|target| !door.swamped.admits(now, target)) {
            Err(Refusal::Swamped(self.retry_after_shed(now, &mut door, rank, source)))
        } else {
            door.floods.on_admitted(now);
            Ok(rank)
        }
    }

    /// For a request that is about to go to the core.
    pub fn admitted(&self, request: &Request, connection: Option<u64>) -> Admitted {
        let Request { object, operation, caller, rank, .. } = request;
        let who = Who::of(object.tenant(), caller);
        let call = operation.call().filter(|_| connection.is_some());
        let is_users_write = matches!(who, Who::User { .. }) && operation.writes();
        Admitted {
            rank: *rank,
            target: call.map(|call| self.target(who, object, &call.method, *rank)),
            source: connection.map_or(Source::Route, |it| Source::of(who, *rank, it)),
            writer: is_users_write.then(|| self.callers.id(who)),
        }
    }

    /// The call has had an answer, which `is_success` unless its object refused it.
    pub fn on_served(&self, now: Instant, call: &Admitted, is_success: bool) {
        call.target.inspect(|&target| self.threads.here().lock().swamped.on_served(target));
        call.writer.filter(|_| is_success).inspect(|&it| self.callers.on_written(now, it));
    }

    /// A route has written for this caller.
    pub fn on_written(&self, now: Instant, who: Who<'_>) {
        if !matches!(who, Who::Server(_)) {
            self.callers.on_written(now, self.callers.id(who));
        }
    }

    /// If the node `is_busy`, its driver has no time for the call, whatever its object.
    pub fn on_shed(&self, now: Instant, call: &Admitted, is_busy: bool) -> Refusal {
        let mut door = self.threads.here().lock();
        door.floods.on_shed();
        if is_busy {
            return Refusal::Busy(self.retry_after(now, &mut door, call.rank, call.source));
        }
        call.target.inspect(|&target| door.swamped.on_shed(now, target));
        Refusal::Swamped(self.retry_after_shed(now, &mut door, call.rank, call.source))
    }

    fn rank(&self, now: Instant, Knock { who, priority, .. }: &Knock<'_>) -> Rank {
        let conduct = match who {
            Who::Server(_) => Conduct::New,
            Who::User { .. } | Who::Visitor(_) => {
                self.callers.count_call(now, self.callers.id(who))
            }
        };
        match (priority, conduct) {
            (Priority::Low, _) | (_, Conduct::Greedy) => Rank::Low,
            (Priority::Normal, Conduct::New) => Rank::New,
            (Priority::Normal, Conduct::UnderWay) => Rank::UnderWay,
            (Priority::High, Conduct::New) => Rank::High,
            (Priority::High, Conduct::UnderWay) => Rank::HighUnderWay,
        }
    }

    fn target(&self, who: Who<'_>, object: &ObjectKey, method: &str, rank: Rank) -> Target {
        let server = if let Who::Server(name) = who { Some(name) } else { None };
        Target(self.hasher.hash_one((object, method, rank, server)))
    }

    /// While this thread keeps up, the trouble is one object's, and retries cost others little.
    fn retry_after_shed(
        &self,
        now: Instant,
        door: &mut ThreadDoor,
        rank: Rank,
        source: Source,
    ) -> RetryAfter {
        let surge = door.late_calls.surge(now);
        surge.map_or(RetryAfter::SOON, |_| self.retry_after(now, door, rank, source))
    }

    fn retry_after(
        &self,
        now: Instant,
        door: &mut ThreadDoor,
        rank: Rank,
        source: Source,
    ) -> RetryAfter {
        let floods = |it| self.callers.count_call(now, self.callers.id(it)) == Conduct::Greedy;
        match source {
            _ if rank > Rank::New => RetryAfter::SOON,
            Source::Route => RetryAfter::SOON,
            Source::Connection(connection) if floods(connection) => door.floods.book(now),
            _ => RetryAfter::for_a_person(door.late_calls.surge(now).unwrap_or_default()),
        }
    }
}

async fn sample(door: Arc<Mutex<ThreadDoor>>) {
    let rounds = if this_thread().is_some() { 1 } else { ROUNDS_PER_CALL_BESIDE_DRIVER };
    for _ in 1..rounds {
        tokio::task::yield_now().await;
    }
    door.lock().late_calls.end_sample(clock::instant());
}

#[cfg(test)]
mod tests {
    use super::callers::FEW_CALLS;
    use super::*;

    const ANN: Who<'_> = Who::User { tenant: "t", name: "ann" };
    const NOW: Instant = Instant(1_000_000_000);

    fn knock(who: Who<'_>, priority: Priority) -> Knock<'_> {
        Knock { who, call: None, priority, connection: 1, in_intake: Duration::ZERO }
    }

    #[test]
    fn a_call_ranks_by_its_priority_and_then_by_whether_its_caller_is_under_way() {
        let door = Admission::default();
        let ranks = |who| {
            [Priority::Low, Priority::Normal, Priority::High]
                .map(|priority| door.ask(NOW, &knock(who, priority), drop).unwrap())
        };
        assert_eq!(ranks(ANN), [Rank::Low, Rank::New, Rank::High]);
        [ANN, Who::Server("shop")].into_iter().for_each(|who| door.on_written(NOW, who));
        assert_eq!(ranks(ANN), [Rank::Low, Rank::UnderWay, Rank::HighUnderWay]);
        assert_eq!(ranks(Who::User { tenant: "u", name: "ann" })[1], Rank::New);
        assert_eq!(ranks(Who::Server("shop")), [Rank::Low, Rank::New, Rank::High]);
    }

    #[test]
    fn only_a_server_gets_a_high_rank_for_many_calls() {
        let door = Admission::default();
        let high = |who| {
            let ranks = (0..1000).map(|_| door.ask(NOW, &knock(who, Priority::High), drop));
            ranks.filter(|&rank| rank == Ok(Rank::High)).count()
        };
        let callers = [ANN, Who::Visitor([10, 0, 0, 1].into()), Who::Server("shop")];
        assert_eq!(callers.map(high), [FEW_CALLS.into(), FEW_CALLS.into(), 1000]);
    }

    #[test]
    fn a_flood_is_asked_back_late_and_other_clients_soon() {
        let door = Admission::default();
        let normal = || knock(Who::Server("shop"), Priority::Normal);
        door.ask(NOW, &normal(), drop).unwrap();
        let longest_wait = |connection, calls, priority| {
            let late =
                Knock { connection, priority, in_intake: Duration::from_secs(1), ..normal() };
            let waits = (0..calls).filter_map(|_| match door.ask(NOW, &late, drop) {
                Err(Refusal::Busy(RetryAfter(seconds))) => Some(seconds),
                _ => None,
            });
            waits.max()
        };
        assert_eq!(longest_wait(1, 1000, Priority::Normal), Some(60));
        assert_eq!(longest_wait(1, 1000, Priority::High), Some(1));
        assert_eq!(longest_wait(2, 10, Priority::Normal), Some(1));
    }

    #[test]
    fn people_who_share_a_proxys_connection_are_asked_back_soon_and_a_greedy_one_late() {
        let door = Admission::default();
        door.ask(NOW, &knock(ANN, Priority::Normal), drop).unwrap();
        let wait_of = |who: Who<'_>| {
            let late = Knock { in_intake: Duration::from_secs(1), ..knock(who, Priority::Normal) };
            match door.ask(NOW, &late, drop) {
                Err(Refusal::Busy(RetryAfter(seconds))) => Some(seconds),
                _ => None,
            }
        };
        assert_eq!((0..1000).filter_map(|_| wait_of(ANN)).max(), Some(60));
        let user = |nth: u32| wait_of(Who::User { tenant: "t", name: &nth.to_string() });
        assert_eq!((0..1000).filter_map(user).max(), Some(1));
        let visitor = |nth: u32| wait_of(Who::Visitor(nth.to_be_bytes().into()));
        assert_eq!((0..1000).filter_map(visitor).max(), Some(1));
    }

    #[test]
    fn beside_the_driver_a_sample_waits_for_as_many_rounds_as_a_call() {
        let mut sample = None;
        Admission::default()
            .ask(NOW, &knock(ANN, Priority::Normal), |it| sample = Some(it))
            .unwrap();
        let mut round = || futures_util::FutureExt::now_or_never(sample.as_mut().unwrap());
        assert_eq!([round(), round(), round()], [None, None, Some(())]);
    }
}
