//! Clients' watches, and the driver of each node's.
//!
//! Each answer goes into the history, and so does each later version at which a watch is said to hold
//! without being run. So the model reads every one of those afresh. Versions must rise. One may come
//! again only with another answer, which the history allows only if a story has deployed another build.

use roost_check::{Call, Mode, Outcome, Reply};
use roost_core::ids::{NodeId, ObjectKey, Version};
use roost_core::io::{ClientId, Watch};
use roost_core::request::Answer;
use roost_core::time::Instant;
use roost_core::watch::{WatchInput, WatchOutput, settled_until};
use roost_sdk::runtime::{Caller, Failure};

use crate::dice::{ms, us};
use crate::flaws::Build;
use crate::machine::Arrival;
use crate::{Ask, Event, Object, Sim};

pub struct Watching {
    pub gateway: NodeId,
    ask: Ask,
    latest: Option<(Version, Outcome)>,
    current_until: Option<Instant>,
    is_settled: bool,
    may_fail: bool,
}

impl Sim {
    /// Watches a read-only method until [`unwatch`](Self::unwatch), or until the gateway dies.
    pub fn watch(&mut self, gateway: NodeId, object: &Object, call: Call) -> ClientId {
        let client = self.clients.next_id();
        let ask = Ask { mode: Mode::Watch, ..Ask::new(object, call) };
        let call = ask.runtime_call().expect("a method");
        if self.is_up(gateway) {
            self.watches.insert(
                client,
                Watching {
                    gateway,
                    ask,
                    latest: None,
                    current_until: None,
                    is_settled: false,
                    may_fail: false,
                },
            );
            let caller = Caller::Server(String::new());
            let watch = Watch { object: object.key.clone(), call, caller };
            self.deliver(gateway, Arrival::Watch(WatchInput::Watch(client, watch).into()));
        }
        client
    }

    /// A handler's failure otherwise fails the run. This watch then shows nothing instead.
    pub fn allow_failures(&mut self, client: ClientId) {
        self.watches.get_mut(&client).expect("it is live").may_fail = true;
    }

    pub fn unwatch(&mut self, client: ClientId) {
        if let Some(watching) = self.watches.remove(&client) {
            self.deliver(watching.gateway, Arrival::Watch(WatchInput::Unwatch(client).into()));
        }
    }

    /// What a live watch shows now.
    pub fn watched(&self, client: ClientId) -> Option<Reply> {
        match &self.watches.get(&client)?.latest {
            Some((_, Outcome::Answered { reply, .. })) => Some(reply.clone()),
            _ => None,
        }
    }

    /// Whether a live watch's proof has ended, by its gateway's clock.
    pub fn is_stalled(&self, client: ClientId) -> bool {
        let Some(watching) = self.watches.get(&client) else { return false };
        let machine = &self.machines[watching.gateway.0 as usize];
        let process = machine.process.as_ref().filter(|_| watching.is_settled);
        let of_copy = process.map(|it| settled_until(&it.copy_proofs[&watching.ask.object.key]));
        let ends = of_copy.or(watching.current_until);
        ends.is_some_and(|end| machine.clock.read(self.now).instant >= end)
    }

    /// Keeps all that the node says from the watches' thread, until that is freed.
    pub fn hold_up_watches(&mut self, id: NodeId) {
        self.process(id).expect("it is up").held_watch_mail.get_or_insert_default();
    }

    pub fn free_watches(&mut self, id: NodeId) {
        let mail = self.process(id).and_then(|process| process.held_watch_mail.take());
        self.step_watches(id, mail.unwrap_or_default());
    }

    /// The latest version that a live watch can report.
    pub fn watched_version(&self, client: ClientId) -> Option<Version> {
        self.watches.get(&client)?.latest.as_ref().map(|(version, _)| *version)
    }

    /// How often the node's present process has run a watched method.
    pub fn watch_runs(&self, id: NodeId) -> u64 {
        self.machines[id.0 as usize].process.as_ref().map_or(0, |it| it.watches.runs())
    }

    pub(crate) fn validate_watches(&self) {
        let processes = self.machines.iter().filter_map(|machine| machine.process.as_ref());
        processes.for_each(|process| process.watches.validate());
    }

    pub(crate) fn step_watches(&mut self, id: NodeId, inputs: Vec<WatchInput>) {
        let machine = &mut self.machines[id.0 as usize];
        let (now, life) = (machine.clock.read(self.now), Some(machine.life));
        let Some(process) = &mut machine.process else { return };
        if let Some(held) = &mut process.held_watch_mail {
            return held.extend(inputs);
        }
        let build = Build { classes: &*process.classes, flaw: process.flaw };
        for input in inputs {
            process.watches.handle(now.instant, &*process.classes, input);
        }
        let mut batch = Vec::new().into_iter();
        while let Some(turn) = batch.next().or_else(|| {
            batch = process.watches.next_batch(now).into_iter();
            batch.next()
        }) {
            let mut takes = self.slow_methods.get(&turn.call().method).copied();
            let turn = match self.blocked_methods.get(&id) == Some(&&*turn.call().method) {
                true => turn.split().0.block("it is blocked".into()),
                false => turn.run(&build),
            };
            if self.dice.chance(self.hazards.slow_turn) {
                takes = Some(self.dice.span(us(100)..ms(2500)));
            }
            if let Some(span) = takes {
                let arrival = Arrival::Watch(WatchInput::Finished(turn.into()).into());
                self.events.plan(self.now + span, Event::Arrive { to: id, life, arrival });
            } else {
                process.watches.finish_turn(now.instant, turn);
            }
        }
        let mut outputs = Vec::new();
        process.watches.flush(now.instant, &mut outputs);
        outputs.into_iter().for_each(|output| self.on_watch_output(id, output));
    }

    fn on_watch_output(&mut self, id: NodeId, output: WatchOutput) {
        match output {
            WatchOutput::Update(client, answer) => self.on_update(client, &answer),
            WatchOutput::Settled(client, is) => {
                self.watches.entry(client).and_modify(|watching| watching.is_settled = is);
            }
            WatchOutput::Advanced(object, version) => self.on_advanced(id, &object, version),
            WatchOutput::Proved(object, proof) => {
                self.process(id).expect("it has just stepped").copy_proofs.insert(object, proof);
            }
            WatchOutput::CurrentUntil(client, end) => {
                self.watches.entry(client).and_modify(|it| it.current_until = Some(end));
            }
            WatchOutput::ToNode(input) => {
                self.process(id)
                    .expect("it has just stepped")
                    .inbox
                    .push_back(Arrival::Input(input));
            }
        }
    }

    fn on_advanced(&mut self, id: NodeId, object: &ObjectKey, version: Version) {
        for Watching { gateway, ask, latest, is_settled, .. } in self.watches.values_mut() {
            if *is_settled
                && (*gateway, &ask.object.key) == (id, object)
                && let Some((held_at, Outcome::Answered { version: shown, .. })) = latest
            {
                assert!(*held_at < version, "a watch went back");
                (*held_at, *shown) = (version, version.0);
                self.tally.note("versions that a watch passed without a run");
                let outcome = latest.clone().expect("it has just been changed").1;
                self.clients.record(ask, self.now, self.now, outcome);
            }
        }
    }

    pub(crate) fn live_watches(&self) -> Vec<(ClientId, Ask)> {
        self.watches.iter().map(|(client, it)| (*client, it.ask.clone())).collect()
    }

    fn on_update(&mut self, client: ClientId, answer: &Answer) {
        let Some(watching) = self.watches.get_mut(&client) else { return };
        if watching.may_fail && matches!(answer.result, Err(Failure::Panicked(_))) {
            return watching.latest = None;
        }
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
