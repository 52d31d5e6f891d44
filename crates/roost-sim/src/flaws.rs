//! Bad builds: a node lacks one method or effect, or panics in it, until it is started again.

use std::time::Duration;

use roost_core::ids::NodeId;
use roost_sdk::runtime::{ClassInfo, Classes, Completion, Invocation};
use roost_sdk::{Class, Effect, Failure};

use crate::Sim;
use crate::diarist::{Charge, Diarist};

#[derive(Clone, Copy, Debug)]
pub struct Flaw {
    /// `None` for an effect.
    pub class: Option<&'static str>,
    pub name: &'static str,
    /// If not, the build lacks it.
    pub panics: bool,
}

impl Flaw {
    /// What a call gets, if this flaw is in its way.
    pub(crate) fn failure(self, class: Option<&str>, name: &str) -> Option<Failure> {
        let failure =
            if self.panics { Failure::Panicked("a bug".into()) } else { Failure::NoSuchMethod };
        ((self.class, self.name) == (class, name)).then_some(failure)
    }
}

pub(crate) struct Build<'a> {
    pub classes: &'a dyn Classes,
    pub flaw: Option<Flaw>,
}

impl Classes for Build<'_> {
    fn class(&self, name: &str) -> Option<&ClassInfo> {
        self.classes.class(name)
    }

    fn invoke(&self, call: Invocation<'_>) -> Result<Completion, Failure> {
        let failure = self.flaw.and_then(|flaw| flaw.failure(Some(call.class), &call.call.method));
        failure.map_or_else(|| self.classes.invoke(call), Err)
    }
}

impl Sim {
    /// As if the node had started with a bad build. Its next start has the fix, and
    /// [`revive`](Self::revive) brings that about.
    pub fn flaw_build(&mut self, id: NodeId, flaw: Flaw) {
        let Some(process) = self.process(id) else { return };
        process.flaw = Some(flaw);
        self.fault(id, "fault: bad build");
    }

    /// From now on each turn of the method takes this long, in every class and on every node.
    pub fn slow_down(&mut self, method: &str, turn: Duration) {
        self.slow_methods.insert(method.to_owned(), turn);
    }

    /// From now on the node blocks just this method, in every class, through restarts too.
    pub fn block(&mut self, id: NodeId, method: &'static str) {
        self.blocked_methods.insert(id, method);
    }

    pub fn unblock_all(&mut self) {
        self.blocked_methods.clear();
    }

    /// Gives most nodes a build that fails one kind of the diarists' work.
    pub(crate) fn flaw_builds_at_random(&mut self) {
        let diarist = |method| (Some(Diarist::NAME), method);
        let methods = ["receive", "receive", "receive", "replied", "ring", "settled"].map(diarist);
        let (class, name) = self.dice.pick(&[&methods[..], &[(None, Charge::NAME)]].concat());
        let flaw = Flaw { class, name, panics: self.dice.bool() };
        for id in self.nodes() {
            if self.dice.chance(0.8) {
                self.flaw_build(id, flaw);
            }
        }
    }
}
