//! Finds the first answer of a keyed call that today's code would not run as a write. A deploy may
//! have changed its method since an earlier send of it applied.

use roost_core::request::{Operation, Request};
use roost_core::time::Instant;
use roost_sdk::runtime::{Call, Caller, Claims};

use super::call::{self, Ended};
use crate::clock;
use crate::front::Front;
use crate::front::client::Place;
use crate::reply::Problem;

/// Whether a keyed call goes on in spite of this error, to be refused only if it is no repeat. A
/// caller who has lost the right to the method reaches no owner.
pub fn may_recall_past(problem: &Problem, caller: &Caller) -> bool {
    match &*problem.code {
        "no_such_method" => !matches!(caller, Caller::User(_)),
        code => code == "bad_arguments",
    }
}

/// For a keyed request whose operation is a read of `call`. All of its sends share one deadline, which
/// counts from `since`.
pub async fn send(
    node: Front,
    from: Option<Place>,
    (mut request, since): (Request, Instant),
    call: Call,
) -> Ended {
    let (sent, waited) = (request.sent.take(), || clock::instant() - since);
    let send = async |request| match call::send_as_it_is(&node, from.as_ref(), request, waited()) {
        Ok(sent) => sent.await,
        Err(problem) => refused(problem),
    };
    let Request { object, caller, claims, .. } = &request;
    let asker = (caller, claims.as_ref().unwrap_or(Claims::none()));
    let checked = call::is_read_only(&node, object, &call.method)
        .and_then(|_| call::authorize(&node, object, &call, asker));
    let caller = request.unscoped_caller().unwrap_or_else(|| caller.clone());
    let mut today = match checked {
        Ok(()) => send(Request { key: None, caller, ..request.clone() }).await,
        Err(problem) => refused(problem),
    };

    let is_refusal = today.result.as_ref().is_err_and(|it| it.status == 409);
    if is_refusal && sent.is_some() && request.key.as_ref().is_some_and(|key| key.sequence > 0) {
        // Only a refusal that is kept under the key also stops a send that is still on its way. That
        // uses the sequence up, so it is only for a client that sends the call just as it would a write.
        return send(Request { operation: Operation::Write(call), sent, ..request }).await;
    }
    let is_snapshot =
        today.result.is_ok() && matches!(request.operation, Operation::SnapshotRead { .. });
    if !is_snapshot {
        let first = send(Request { operation: Operation::Recall(call), ..request }).await;
        match &first.result {
            Err(problem) if problem.status == 404 => {}
            Err(Problem { version: None, .. }) => today = first,
            _ => return first,
        }
    }
    Ended { result: today.result.map_err(Problem::for_keyed_write), ..today }
}

fn refused(problem: Problem) -> Ended {
    let (timing, took) = Default::default();
    Ended { result: Err(problem.for_keyed_write()), owner: None, timing, took }
}
