//! Clients' watches. Each event goes into the history, and versions must rise. One may come again
//! only with another answer, which the history allows only if a story has deployed another build.

use roost_check::{Call, Mode, Outcome, Reply};
use roost_core::ids::{NodeId, Version};
use roost_core::io::{ClientId, Input, Watch};
use roost_core::request::Answer;
use roost_sdk::runtime::Caller;

use crate::{Ask, Object, Sim};

pub struct Watching {
    pub gateway: NodeId,
    ask: Ask,
    latest: Option<(Version, Outcome)>,
    is_stalled: bool,
}

impl Sim {
    /// Watches a read-only method until [`unwatch`](Self::unwatch), or until the gateway dies.
    pub fn watch(&mut self, gateway: NodeId, object: &Object, call: Call) -> ClientId {
        let client = self.clients.next_id();
        let ask = Ask { mode: Mode::Watch, ..Ask::new(object, call) };
        let call = ask.runtime_call().expect("a method");
        if self.is_up(gateway) {
            self.watches.insert(client, Watching { gateway, ask, latest: None, is_stalled: false });
            let caller = Caller::Server(String::new());
            let watch = Watch { object: object.key.clone(), call, caller };
            self.deliver(gateway, Input::Watch(client, watch).into());
        }
        client
    }

    pub fn unwatch(&mut self, client: ClientId) {
        if let Some(watching) = self.watches.remove(&client) {
            self.deliver(watching.gateway, Input::Unwatch(client).into());
        }
    }

    /// What a live watch shows now.
    pub fn watched(&self, client: ClientId) -> Option<Reply> {
        match &self.watches.get(&client)?.latest {
            Some((_, Outcome::Answered { reply, .. })) => Some(reply.clone()),
            _ => None,
        }
    }

    /// Whether a live watch has been told that it may be missing changes.
    pub fn is_stalled(&self, client: ClientId) -> bool {
        self.watches.get(&client).is_some_and(|watching| watching.is_stalled)
    }

    pub(crate) fn on_stalled(&mut self, client: ClientId, is_stalled: bool) {
        self.watches.entry(client).and_modify(|watching| watching.is_stalled = is_stalled);
    }

    pub(crate) fn live_watches(&self) -> Vec<(ClientId, Ask)> {
        self.watches.iter().map(|(client, it)| (*client, it.ask.clone())).collect()
    }

    pub(crate) fn on_update(&mut self, client: ClientId, answer: &Answer) {
        let Some(watching) = self.watches.get_mut(&client) else { return };
        let (ask, outcome) = (watching.ask.clone(), watching.ask.outcome_of(answer));
        let before = watching.latest.replace((answer.version, outcome.clone()));
        let is_news = |(version, told): (Version, Outcome)| {
            version < answer.version || version == answer.version && told != outcome
        };
        assert!(before.is_none_or(is_news), "a watch went back");
        self.tally.note("watch events");
        self.clients.record(&ask, self.now, self.now, outcome);
    }
}
