//! A client's request at its gateway, and the tries that have been sent for it.
//!
//! A try is *open* until its verdict says that it was not applied. While any is open the write may
//! still take effect, so the gateway never says `NotApplied`, passes on an unrecorded answer, or
//! gives the write a new attempt id.

use std::time::Duration;

use roost_types::ids::{NodeId, ShardId};
use roost_types::request::{
    Answer, AttemptId, Delivery, Location, Operation, Outcome, Problem, ReplyTo, Request, SendTime,
    TRY_BITS, Verdict,
};
use roost_types::time::{Instant, Timestamp};

use crate::io::ClientId;

/// The age that a write is given if its client does not stamp it. It may have waited through a pause
/// that was too short to notice, and then for almost as long again.
const UNSTAMPED_AGE: Duration = Duration::from_secs(30);

pub(super) struct PendingRequest {
    pub client: ClientId,
    pub request: Request,
    pub deadline: Instant,
    pub stage: Stage,
    /// When the stage is given up and another try is sent.
    pub due: Instant,
    /// When `due` first passes, the gateway asks who leads the shard, and waits this much longer.
    pub grace: Option<Duration>,
    /// Where the last try went, or where the next is to go.
    pub shard: ShardId,
    /// The shard in whose window it has a place, and when its last try was sent.
    pub in_flight: Option<(ShardId, Instant)>,
    /// It took that place ahead of held calls, or as it was resumed.
    pub is_passing: bool,
    pub was_resumed: bool,
    /// The holder that the last try went by. Then `shard` is the registrar, and only a guess.
    pub holder: Option<NodeId>,
    /// The last holder that any try went by. Its hint may have been wrong, so later tries go to the
    /// registrar, unless that holder has died.
    pub tried_holder: Option<NodeId>,
    /// Tries that were turned away.
    pub setbacks: u32,
    /// Tries in a row that got no verdict in time.
    pub timeouts: u32,
    /// The shard that a hint led to in vain, if the last one did.
    pub misled_by: Option<ShardId>,
    /// When it had the recheck that each request for a long lost shard is owed.
    pub rechecked_at: Option<Instant>,
    /// When its method first postponed it, and how much later its last try was sent.
    pub postponed: Option<(Instant, Duration)>,
    /// The last verdict was that the owner's build cannot run it.
    met_old_build: bool,
    attempt: Option<AttemptId>,
    tries: u32,
    /// A bit for each open try.
    open: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    /// Waits for the verdict on the last try.
    Awaiting,
    /// Waits until its shard has a leader.
    Parked,
    /// A failure has held it up, and it is about to join its shard's window.
    Resumed,
    /// Waits for a place in its shard's window.
    Held,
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

impl PendingRequest {
    pub fn new(client: ClientId, request: Request, deadline: Instant) -> Self {
        Self {
            client,
            request,
            deadline,
            stage: Stage::BackingOff,
            due: deadline,
            grace: None,
            shard: ShardId::default(),
            in_flight: None,
            is_passing: false,
            was_resumed: false,
            holder: None,
            tried_holder: None,
            setbacks: 0,
            timeouts: 0,
            misled_by: None,
            rechecked_at: None,
            postponed: None,
            met_old_build: false,
            attempt: None,
            tries: 0,
            open: 0,
        }
    }

    /// Whether a copy may answer it. A watch polls only to hear from the owner.
    pub fn is_for_a_copy(&self) -> bool {
        matches!(self.request.operation, Operation::SnapshotRead { .. }) && !self.client.is_poll()
    }

    /// The next try, unless they have run out. `first` names the request's first try, and `fresh`
    /// is used if the write needs an attempt id.
    pub fn next_try(&mut self, first: ReplyTo, fresh: AttemptId) -> Option<Delivery> {
        if self.tries == 1 << TRY_BITS {
            return None;
        }
        let writes = self.request.operation.writes();
        if writes && self.request.key.is_some() {
            let stamp = match self.request.sent {
                Some(SendTime::At(stamp)) => stamp,
                _ => Timestamp(fresh.stamp.0.saturating_sub(UNSTAMPED_AGE.as_millis() as u64)),
            };
            self.attempt = Some(AttemptId { stamp, nonce: fresh.stamp.0 });
        } else if writes && self.open == 0 {
            self.attempt = Some(fresh);
        }
        let reply_to = ReplyTo { try_id: first.try_id + u64::from(self.tries), ..first };
        let delivery = Delivery {
            attempt: self.attempt,
            has_open_try: self.open != 0,
            ..Delivery::first(self.request.clone(), reply_to)
        };
        self.open |= 1 << self.tries;
        self.tries += 1;
        Some(delivery)
    }

    pub fn is_untried(&self) -> bool {
        self.tries == 0
    }

    pub fn on_verdict(&mut self, number: u32, verdict: Verdict) -> Next {
        if self.open & (1 << number) == 0 {
            return Next::Wait;
        }
        self.timeouts = 0;
        self.met_old_build = matches!(verdict, Verdict::Declined(Problem::OldBuild));
        if !matches!(verdict, Verdict::Unknown { .. }) {
            self.open &= !(1 << number);
        }
        let is_settled = self.open == 0 || !self.request.operation.writes();
        let is_last = number + 1 == self.tries && self.stage == Stage::Awaiting;
        match verdict {
            Verdict::Answered { answer, recorded, location } if recorded || is_settled => {
                Next::Answer(answer, location)
            }
            Verdict::Declined(
                problem @ (Problem::KeyReused
                | Problem::KeySuperseded
                | Problem::KeyAmbiguous
                | Problem::CallbackDropped),
            ) => Next::Fail(problem),
            // An open try is most likely the one that crashed its node, and will get no verdict.
            Verdict::Declined(Problem::Blocked) => Next::Fail(Problem::Blocked),
            Verdict::Declined(Problem::Overloaded) | Verdict::OverShare if self.open == 0 => {
                Next::Fail(Problem::Overloaded)
            }
            Verdict::Declined(problem @ (Problem::DiskFull | Problem::Closing))
                if self.open == 0 =>
            {
                Next::Fail(problem)
            }
            // An earlier try may yet be answered, and a new one would be declined too.
            Verdict::Declined(Problem::Overloaded | Problem::DiskFull) | Verdict::OverShare => {
                Next::Wait
            }
            Verdict::BadStamp { .. } if !is_settled => Next::Wait,
            Verdict::BadStamp { shard_time }
                if matches!(self.request.sent, Some(SendTime::At(_))) =>
            {
                Next::Fail(Problem::StaleStamp(shard_time))
            }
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
        // A move that an order began goes on after its try was turned away.
        let may_be_moving = matches!(operation, Operation::Place(_))
            && self.tries > 0
            && problem != Problem::KeyReused;
        let has_begun = problem == Problem::CallbackDropped;
        if changes && (self.open != 0 || may_be_repeat || may_be_moving || has_begun) {
            Outcome::Unknown
        } else {
            Outcome::NotApplied
        }
    }

    /// The memory that it pins, roughly.
    pub fn bytes(&self) -> usize {
        self.request.payload_bytes() + 1024
    }
}

#[cfg(test)]
mod tests {
    use roost_api::runtime::{Caller, Failure};
    use roost_types::ids::{ObjectKey, Version};
    use roost_types::request::{IdempotencyKey, Operation};

    use super::*;

    const LEADERLESS: Verdict = Verdict::NotLeader { shard: ShardId(0), leader: None };

    fn write() -> PendingRequest {
        let object = ObjectKey::new("larkspur", "cart", "7").unwrap();
        let request = Request::new(object, Operation::Delete, Caller::Itself);
        PendingRequest::new(ClientId(1), request, Instant(0))
    }

    fn send(pending: &mut PendingRequest, nonce: u64) -> Delivery {
        pending.stage = Stage::Awaiting;
        let first = ReplyTo { gateway: NodeId(0), try_id: 0 };
        pending.next_try(first, AttemptId { stamp: Timestamp(0), nonce }).unwrap()
    }

    fn refusal(recorded: bool) -> Verdict {
        let answer = Answer { result: Err(Failure::NoSuchMethod), version: Version(1) };
        Verdict::Answered { answer, recorded, location: None }
    }

    #[test]
    fn a_write_is_not_applied_only_once_every_try_is_turned_away() {
        let mut pending = write();
        send(&mut pending, 1);
        send(&mut pending, 2);
        assert_eq!(pending.on_verdict(1, LEADERLESS), Next::Resend);
        assert_eq!(pending.outcome(Problem::Unavailable), Outcome::Unknown);
        assert_eq!(pending.on_verdict(0, LEADERLESS), Next::Wait);
        assert_eq!(pending.outcome(Problem::Unavailable), Outcome::NotApplied);
    }

    #[test]
    fn an_unrecorded_refusal_is_withheld_while_another_try_may_run() {
        let mut pending = write();
        assert!(!send(&mut pending, 1).has_open_try);
        assert!(send(&mut pending, 2).has_open_try);
        assert_eq!(pending.on_verdict(0, refusal(false)), Next::Wait);
        assert!(matches!(pending.on_verdict(1, refusal(true)), Next::Answer(..)));
    }

    #[test]
    fn a_write_keeps_its_attempt_id_while_any_try_may_have_run() {
        let mut pending = write();
        send(&mut pending, 1);
        pending.on_verdict(0, Verdict::BadStamp { shard_time: Timestamp(9) });
        let restamped = send(&mut pending, 2).attempt;
        assert_eq!(restamped.map(|attempt| attempt.nonce), Some(2));
        pending.on_verdict(1, Verdict::Unknown { shard: ShardId(0) });
        assert_eq!(send(&mut pending, 3).attempt, restamped);
    }

    #[test]
    fn a_keyed_write_may_have_been_applied_through_another_gateway() {
        let mut pending = write();
        pending.request.key = Some(IdempotencyKey { text: "order-1".into(), sequence: 0 });
        assert_eq!(pending.outcome(Problem::Overloaded), Outcome::Unknown);
        assert_eq!(pending.outcome(Problem::KeyReused), Outcome::NotApplied);
    }
}
