//! Running read-only methods on a committed state, for snapshot reads.

use std::sync::Arc;
use std::time::Duration;

use roost_api::runtime::{Call, DeployNumber, Rows};
use roost_types::ids::{ObjectKey, Version};
use roost_types::request::Answer;
use roost_types::time::Instant;
use roost_types::wire::snapshot::Origin;
use roost_types::{Code, Context, KnownDeploy, PreparedTurn};

use super::answers::AnswerCache;
use super::copy::LocalCopy;
use super::reads::Reader;
use crate::io::Watch;

/// A client whose handler still runs this long after its read arrived is told to try again.
const GIVE_UP_AFTER: Duration = Duration::from_secs(4);

/// A committed version of an object that is fresh enough to serve.
#[derive(Clone)]
pub struct ServableState {
    pub version: Version,
    pub schema: Option<u32>,
    pub origin: Origin,
    pub rows: Arc<dyn Rows>,
}

impl From<&LocalCopy> for ServableState {
    fn from(LocalCopy { head, rows, .. }: &LocalCopy) -> Self {
        Self {
            version: head.version,
            schema: head.schema,
            origin: Origin { owner: Some(head.owner), location: head.location },
            rows: rows.clone(),
        }
    }
}

pub struct Running {
    ticket: u64,
    /// And when its read arrived. `None` once it has been given up on.
    pub asker: Option<(Reader, Instant)>,
    pub question: Watch,
    pub version: Version,
    pub deploy: DeployNumber,
    pub origin: Origin,
    pub since: Instant,
}

pub struct SnapshotTicket(u64);

#[derive(Default)]
pub struct Turns {
    /// More than one only while handlers are slow.
    running: Vec<Running>,
    started: u64,
    answers: AnswerCache,
}

impl Turns {
    pub fn remembered(&self, cx: &Context, question: &Watch, version: Version) -> Option<Answer> {
        let deploy = Code::of(&*cx.classes, &question.object).deploy();
        self.answers.get((&question.object, &question.call, &question.caller), version, deploy)
    }

    /// No read gets a turn while one of its object runs, so a handler that hangs ties up few threads.
    pub fn is_running(&self, object: &ObjectKey) -> bool {
        self.running.iter().any(|running| running.question.object == *object)
    }

    pub fn start(
        &mut self,
        cx: &Context,
        asker: (Reader, Instant),
        question: Watch,
        state: ServableState,
    ) -> PreparedTurn<SnapshotTicket> {
        let Watch { object, call, caller } = question.clone();
        let ServableState { version, schema, origin, rows } = state;
        self.started += 1;
        let (ticket, asker, since) = (self.started, Some(asker), cx.now.instant);
        let code = Code::of(&*cx.classes, &object);
        let (deploy, release) = (code.deploy(), code.release);
        self.running.push(Running { ticket, asker, question, version, deploy, origin, since });
        let ticket = SnapshotTicket(ticket);
        // While it is out, other reads of the object go to the owner.
        let time = cx.now.wall;
        PreparedTurn { object, call, caller, time, version, schema, rows, release, ticket }
    }

    pub fn finish(&mut self, ticket: SnapshotTicket) -> Running {
        let position = self.running.iter().position(|running| running.ticket == ticket.0);
        self.running.swap_remove(position.expect("a ticket is used once"))
    }

    pub fn remember(&mut self, question: Watch, deploy: DeployNumber, answer: &Answer) {
        self.answers.insert((&question.object, &question.call, &question.caller), deploy, answer);
    }

    /// A reader who has waited too long for a handler, and is now the caller's to answer.
    pub fn give_up(&mut self, now: Instant) -> Option<Reader> {
        self.running.iter_mut().find_map(|running| match running.asker {
            Some((reader, arrived)) if now - arrived >= GIVE_UP_AFTER => {
                running.asker = None;
                Some(reader)
            }
            _ => None,
        })
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.running.iter().filter_map(|running| Some(running.asker?.1 + GIVE_UP_AFTER)).min()
    }
}

/// Whether this code can answer from rows of that schema. During an upgrade or a deploy, only the owner may.
pub fn can_run(code: &Code<'_>, known: &KnownDeploy, call: &Call, schema: Option<u32>) -> bool {
    !known.outdates(code)
        && code.class().is_some_and(|class| {
            schema <= Some(class.schema)
                && class.method(&call.method).is_some_and(|method| method.read_only)
        })
}
