//! A call, as the core takes it and as the checker records it.

use std::time::Duration;

use roost_check::{Call, Class, Micros, Mode, Outcome, Reply};
use roost_core::ids::{ObjectKey, SiteId};
use roost_core::request::{Answer, Operation, Request};
use roost_sdk::runtime::{self, Caller, Failure};

/// An object of a built-in class.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Object {
    pub class: Class,
    pub key: ObjectKey,
}

impl Object {
    pub fn new(class: Class, id: &str) -> Self {
        Self { class, key: object_key(class.name(), id) }
    }
}

pub fn object_key(class: &str, id: &str) -> ObjectKey {
    ObjectKey::new("default", class, id).expect("a valid id")
}

/// A call whose outcome the checker will judge.
#[derive(Clone, Debug)]
pub struct Ask {
    pub object: Object,
    pub call: Call,
    pub mode: Mode,
    pub session: Option<u32>,
    /// The key's name and sequence number.
    pub key: Option<(u32, u32)>,
    pub birth_site: Option<SiteId>,
}

impl Ask {
    pub fn new(object: &Object, call: Call) -> Self {
        Self {
            object: object.clone(),
            call,
            mode: Mode::Linearizable,
            session: None,
            key: None,
            birth_site: None,
        }
    }

    pub fn keyed(self, name: u32) -> Self {
        Self { key: Some((name, 0)), ..self }
    }

    pub fn snapshot(self) -> Self {
        Self { mode: Mode::Snapshot, ..self }
    }

    pub(crate) fn runtime_call(&self) -> Option<runtime::Call> {
        let method = self.call.method()?.to_owned();
        Some(runtime::Call { method, args: self.call.args().into() })
    }

    pub(crate) fn operation(
        &self,
        sent: Duration,
        ended: Duration,
        outcome: Outcome,
    ) -> roost_check::Operation {
        roost_check::Operation {
            call: self.call.clone(),
            mode: self.mode,
            session: self.session,
            key: self.key.map(|(name, sequence)| u64::from(name) << 32 | u64::from(sequence)),
            sent: sent.as_micros() as Micros,
            ended: ended.as_micros() as Micros,
            outcome,
        }
    }

    pub fn outcome_of(&self, answer: &Answer) -> Outcome {
        let reply = match &answer.result {
            Ok(json) => self.call.parse_result(json).expect("a result of the method's type"),
            Err(Failure::Refused { code, .. }) => Reply::Refused(code.clone()),
            Err(failure) => panic!("{self:?} failed: {failure:?}"),
        };
        Outcome::Answered { reply, version: answer.version.0 }
    }
}

/// A request from no particular caller, without a key.
pub fn plain_request(object: &ObjectKey, operation: Operation) -> Request {
    let caller = Caller::Server(String::new());
    Request::new(object.clone(), operation, caller)
}
