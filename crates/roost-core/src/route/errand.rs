//! One client's request and its copies: what their verdicts let a gateway say, and do next.
//!
//! A copy is *open* until a verdict says that it was not applied. The gateway says `NotApplied`,
//! passes on an unrecorded answer to a write, or stamps a write anew, only while none is open.

use std::time::Duration;

use roost_types::ids::{NodeId, ShardId};
use roost_types::request::{
    Answer, AttemptId, Delivery, Location, Operation, Outcome, Problem, ReplyTo, Request, Verdict,
};
use roost_types::time::Instant;

use crate::io::ClientId;

/// An errand's copies are numbered within it by this many low bits.
pub(super) const COPY_BITS: u32 = 6;

pub(super) struct Errand {
    pub client: ClientId,
    pub request: Request,
    pub deadline: Instant,
    pub stage: Stage,
    /// When the stage is given up and another copy is sent.
    pub due: Instant,
    /// How much longer the last copy is waited for once it is due, and its leader in doubt.
    pub grace: Option<Duration>,
    /// Where the last copy went, or where the next is to go.
    pub shard: ShardId,
    /// The holder that the last copy went by. Then `shard` is the registrar, and only a guess.
    pub holder: Option<NodeId>,
    /// The last that any copy went by. While it lives no other is tried, since it may have misled.
    pub tried_holder: Option<NodeId>,
    /// Copies that were turned away.
    pub setbacks: u32,
    /// Copies in a row that got no verdict in time.
    pub timeouts: u32,
    /// The shard that a hint led to in vain, if the last one did.
    pub misled_by: Option<ShardId>,
    /// The last verdict was that the owner's build cannot run it.
    met_old_build: bool,
    attempt: Option<AttemptId>,
    copies: u32,
    /// A bit for each open copy.
    open: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    /// For the verdict on the last copy.
    Awaiting,
    /// For a leader of its shard.
    Parked,
    /// For its turn among the many that are to be sent again.
    InBacklog,
    BackingOff,
}

/// What the gateway should do about a verdict.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Next {
    Answer(Answer, Option<Location>),
    Fail(Problem),
    Resend,
    Wait,
}

impl Errand {
    pub fn new(client: ClientId, request: Request, deadline: Instant) -> Self {
        Self {
            client,
            request,
            deadline,
            stage: Stage::BackingOff,
            due: deadline,
            grace: None,
            shard: ShardId::default(),
            holder: None,
            tried_holder: None,
            setbacks: 0,
            timeouts: 0,
            misled_by: None,
            met_old_build: false,
            attempt: None,
            copies: 0,
            open: 0,
        }
    }

    /// The next copy, unless they have run out. `first` names the errand's first copy, and `fresh`
    /// is used if the write needs an attempt id.
    pub fn copy(&mut self, first: ReplyTo, fresh: AttemptId) -> Option<Delivery> {
        if self.copies == 1 << COPY_BITS {
            return None;
        }
        let writes = self.request.operation.writes();
        if self.open == 0 && writes && self.request.key.is_none() {
            self.attempt = Some(fresh);
        }
        let reply_to = ReplyTo { copy: first.copy + u64::from(self.copies), ..first };
        let delivery = Delivery {
            attempt: self.attempt,
            has_twin: self.open != 0,
            ..Delivery::first(self.request.clone(), reply_to)
        };
        self.open |= 1 << self.copies;
        self.copies += 1;
        Some(delivery)
    }

    pub fn on_verdict(&mut self, copy: u32, verdict: Verdict) -> Next {
        if self.open & (1 << copy) == 0 {
            return Next::Wait;
        }
        self.timeouts = 0;
        self.met_old_build = matches!(verdict, Verdict::Declined(Problem::OldBuild));
        if !matches!(verdict, Verdict::Unknown { .. }) {
            self.open &= !(1 << copy);
        }
        let is_settled = self.open == 0 || !self.request.operation.writes();
        let is_last = copy + 1 == self.copies && self.stage == Stage::Awaiting;
        match verdict {
            Verdict::Answered { answer, recorded, location } if recorded || is_settled => {
                Next::Answer(answer, location)
            }
            Verdict::Declined(problem @ (Problem::KeyReused | Problem::KeySuperseded)) => {
                Next::Fail(problem)
            }
            Verdict::Declined(Problem::Overloaded) | Verdict::OverShare if self.open == 0 => {
                Next::Fail(Problem::Overloaded)
            }
            // A twin may yet be answered, and more copies would fare no better than this one.
            Verdict::Declined(Problem::Overloaded) | Verdict::OverShare => Next::Wait,
            Verdict::BadStamp { .. } if !is_settled => Next::Wait,
            _ if is_last => Next::Resend,
            _ => Next::Wait,
        }
    }

    /// What to tell the client if the request ends now in `problem`.
    pub fn cause_of(&self, problem: Problem) -> Problem {
        if problem == Problem::Unavailable && self.met_old_build {
            Problem::OldBuild
        } else {
            problem
        }
    }

    /// What is true of the request if it ends now in `problem`.
    pub fn outcome(&self, problem: Problem) -> Outcome {
        let operation = &self.request.operation;
        let changes = operation.writes();
        // The client may have sent the same key before, through any gateway.
        let may_be_repeat = self.request.key.is_some() && problem != Problem::KeyReused;
        // A move that an order began goes on after its copy was turned away.
        let may_be_moving = matches!(operation, Operation::Place(_))
            && self.copies > 0
            && problem != Problem::KeyReused;
        if changes && (self.open != 0 || may_be_repeat || may_be_moving) {
            Outcome::Unknown
        } else {
            Outcome::NotApplied
        }
    }

    /// The memory that it pins, roughly.
    pub fn bytes(&self) -> usize {
        self.request.operation.payload_bytes() + 1024
    }
}

#[cfg(test)]
mod tests {
    use roost_sdk::runtime::{Caller, Failure};

    use super::*;
    use roost_types::ids::{ObjectKey, Version};
    use roost_types::request::IdempotencyKey;
    use roost_types::request::Operation;
    use roost_types::time::Timestamp;

    const LEADERLESS: Verdict = Verdict::NotLeader { shard: ShardId(0), leader: None };

    fn write() -> Errand {
        let object = ObjectKey::new("larkspur", "cart", "7").unwrap();
        let request = Request::new(object, Operation::Delete, Caller::Itself);
        Errand::new(ClientId(1), request, Instant(0))
    }

    fn send(errand: &mut Errand, nonce: u64) -> Delivery {
        errand.stage = Stage::Awaiting;
        let first = ReplyTo { gateway: NodeId(0), copy: 0 };
        errand.copy(first, AttemptId { stamp: Timestamp(0), nonce }).unwrap()
    }

    fn refusal(recorded: bool) -> Verdict {
        let answer = Answer { result: Err(Failure::NoSuchMethod), version: Version(1) };
        Verdict::Answered { answer, recorded, location: None }
    }

    #[test]
    fn a_write_is_not_applied_only_once_every_copy_is_turned_away() {
        let mut errand = write();
        send(&mut errand, 1);
        send(&mut errand, 2);
        assert_eq!(errand.on_verdict(1, LEADERLESS), Next::Resend);
        assert_eq!(errand.outcome(Problem::Unavailable), Outcome::Unknown);
        assert_eq!(errand.on_verdict(0, LEADERLESS), Next::Wait);
        assert_eq!(errand.outcome(Problem::Unavailable), Outcome::NotApplied);
    }

    #[test]
    fn an_unrecorded_refusal_is_withheld_while_a_twin_may_run() {
        let mut errand = write();
        assert!(!send(&mut errand, 1).has_twin);
        assert!(send(&mut errand, 2).has_twin);
        assert_eq!(errand.on_verdict(0, refusal(false)), Next::Wait);
        assert!(matches!(errand.on_verdict(1, refusal(true)), Next::Answer(..)));
    }

    #[test]
    fn a_write_keeps_its_attempt_id_while_any_copy_may_have_run() {
        let mut errand = write();
        send(&mut errand, 1);
        errand.on_verdict(0, Verdict::BadStamp { shard_time: Timestamp(9) });
        let restamped = send(&mut errand, 2).attempt;
        assert_eq!(restamped.map(|attempt| attempt.nonce), Some(2));
        errand.on_verdict(1, Verdict::Unknown { shard: ShardId(0) });
        assert_eq!(send(&mut errand, 3).attempt, restamped);
    }

    #[test]
    fn a_keyed_write_may_have_been_applied_through_another_gateway() {
        let mut errand = write();
        errand.request.key = Some(IdempotencyKey { text: "order-1".into(), sequence: 0 });
        assert_eq!(errand.outcome(Problem::Overloaded), Outcome::Unknown);
        assert_eq!(errand.outcome(Problem::KeyReused), Outcome::NotApplied);
    }
}
