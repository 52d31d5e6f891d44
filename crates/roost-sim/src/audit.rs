//! Checks timers, messages and effects against the [`Diarist`]s' diaries.

use std::collections::{BTreeMap, BTreeSet};

use roost_core::ids::{NodeId, ObjectKey};
use roost_core::io::{ClientId, EffectRun, Input};
use roost_core::request::{Operation, Outcome, Response};
use roost_sdk::runtime::Call;
use roost_sdk::{Class, Effect, Failure, runtime};

use crate::Sim;
use crate::account::Receipt;
use crate::ask::{object_key, plain_request};
use crate::diarist::{Charge, Diarist, Note};
use crate::dice::{ms, secs};

#[derive(Default)]
pub struct Audit {
    diarists: BTreeSet<String>,
    /// Requests in flight, by the token that each carries.
    asked: BTreeMap<ClientId, u64>,
    acknowledged: BTreeSet<u64>,
    not_applied: BTreeSet<u64>,
    /// What the outside world was asked to do: the token under each key.
    effects: BTreeMap<String, u64>,
}

/// Something for a diarist to start.
#[derive(Clone, Debug)]
pub enum Task {
    Alarm { after_ms: u64, to: String },
    Send { to: String },
    Charge,
    Stuff,
}

pub fn diarist_key(id: &str) -> ObjectKey {
    object_key(Diarist::NAME, id)
}

impl Audit {
    pub fn on_response(&mut self, client: ClientId, response: &Response) {
        let Some(token) = self.asked.remove(&client) else { return };
        match &response.answer {
            Ok(answer) => {
                assert!(answer.result.is_ok(), "task {token} failed: {answer:?}");
                self.acknowledged.insert(token);
            }
            Err((_, Outcome::NotApplied)) => drop(self.not_applied.insert(token)),
            Err((_, Outcome::Unknown)) => {}
        }
    }
}

impl Sim {
    pub fn begin_task(&mut self, gateway: NodeId, diarist: &str, task: Task) -> ClientId {
        let client = self.clients.peek_id();
        let token = client.0;
        tracing::debug!("task {token} of {diarist}: {task:?}");
        self.audit.asked.insert(client, token);
        self.audit.diarists.insert(diarist.to_owned());
        if let Task::Alarm { to, .. } | Task::Send { to } = &task {
            self.audit.diarists.insert(to.clone());
        }
        let call: Call = match task {
            Task::Alarm { after_ms, to } => Diarist::CALL.alarm(token, after_ms, &to).into(),
            Task::Send { to } => Diarist::CALL.send(token, &to).into(),
            Task::Stuff => Diarist::CALL.stuff(token).into(),
            Task::Charge => Diarist::CALL.charge(token).into(),
        };
        self.begin_request(gateway, plain_request(&diarist_key(diarist), Operation::Write(call)))
    }

    pub fn diary(&mut self, gateway: NodeId, diarist: &str) -> Option<Vec<Note>> {
        let read = Operation::Read(runtime::Call { method: "diary".into(), args: "{}".into() });
        let answer =
            self.request(gateway, plain_request(&diarist_key(diarist), read))?.answer.ok()?;
        Some(serde_json::from_slice(&answer.result.expect("a diary")).expect("a list of notes"))
    }

    /// Acts as the outside service that an effect calls.
    pub(crate) fn run_effect(&mut self, id: NodeId, run: EffectRun) {
        let flaw = self.process(id).and_then(|process| process.flaw);
        if let Some(failure) = flaw.and_then(|flaw| flaw.failure(None, &run.name)) {
            return self.deliver_after(
                ms(1),
                id,
                Input::EffectDone(run.ticket, Err(failure)).into(),
            );
        }
        let receipt = (run.name == Receipt::NAME).then(|| "null".into());
        let output = receipt.or_else(|| self.payments.serve(&run)).unwrap_or_else(|| {
            let Charge { token } = serde_json::from_slice(&run.args).expect("a diarist's effect");
            let first = *self.audit.effects.entry(run.key.clone()).or_insert(token);
            assert_eq!(first, token, "two effects ran under the key {}", run.key);
            self.payments.keys_of_tokens.entry(token).or_default().insert(run.key.clone());
            "null".into()
        });
        self.tally.note("effect runs");
        let result = if self.dice.chance(self.hazards.failed_effect) {
            self.tally.note("fault: effect failed");
            let padding = " ".repeat(self.hazards.error_bytes);
            Err(Failure::effect_failed(format!("the payment server failed{padding}")))
        } else {
            Ok(output)
        };
        let delay = self.hazards.effect_time.unwrap_or_else(|| self.dice.span(ms(1)..secs(1)));
        self.deliver_after(delay, id, Input::EffectDone(run.ticket, result).into());
    }

    /// Returns what is still unfinished, and panics at any error that waiting cannot fix.
    pub(crate) fn audit_diaries(&mut self) -> Result<(), String> {
        let mut ledger = Ledger::default();
        for diarist in self.audit.diarists.clone() {
            let gateway = self.any_gateway();
            let diary =
                self.diary(gateway, &diarist).ok_or(format!("{diarist} does not answer"))?;
            diary.into_iter().for_each(|note| ledger.enter(&diarist, note));
        }
        ledger.balance(&self.audit)?;
        let cores = self.nodes().filter_map(|id| self.core(id));
        let failed: u64 = cores.map(|core| core.owners().failed_work().total()).sum();
        if failed > 0 {
            return Err(format!("{failed} pieces of work are still counted as failed"));
        }
        self.tally.add("messages discarded", ledger.discarded.len() as u64);
        self.tally.add("timers rung", ledger.rang.len() as u64);
        self.tally.add("messages delivered", ledger.received.len() as u64);
        Ok(())
    }
}

/// The tokens of each kind of note, from all diaries.
#[derive(Default)]
struct Ledger {
    set: BTreeSet<u64>,
    rang: BTreeSet<u64>,
    sent: BTreeSet<u64>,
    received: BTreeSet<u64>,
    replied: BTreeSet<u64>,
    discarded: BTreeSet<u64>,
    charged: BTreeSet<u64>,
    settled: BTreeSet<u64>,
    stuffed: BTreeSet<u64>,
    /// For each sender and receiver, the order of sending and that of receiving.
    pairs: BTreeMap<(String, String), (Vec<u64>, Vec<u64>)>,
}

impl Ledger {
    fn enter(&mut self, diarist: &str, note: Note) {
        let is_first = match note.clone() {
            Note::AlarmSet { token } => self.set.insert(token),
            Note::Rang { token, early } => {
                assert!(!early, "alarm {token} rang early");
                self.rang.insert(token)
            }
            Note::Sent { token, to } => {
                self.pairs.entry((diarist.to_owned(), to)).or_default().0.push(token);
                self.sent.insert(token)
            }
            Note::Received { token, from } => {
                self.pairs.entry((from, diarist.to_owned())).or_default().1.push(token);
                self.received.insert(token)
            }
            Note::Replied { token } => self.replied.insert(token),
            Note::Discarded { token } => self.discarded.insert(token),
            Note::Charged { token } => self.charged.insert(token),
            Note::Stuffed { token } => self.stuffed.insert(token),
            Note::Settled { token, .. } => self.settled.insert(token),
        };
        assert!(is_first, "{note:?} happened twice at {diarist}");
    }

    fn balance(&self, audit: &Audit) -> Result<(), String> {
        let started: BTreeSet<_> = [&self.set, &self.sent, &self.charged, &self.stuffed]
            .into_iter()
            .flatten()
            .copied()
            .collect();
        assert_eq!(audit.acknowledged.difference(&started).next(), None, "a task was lost");
        assert_eq!(
            audit.not_applied.intersection(&started).next(),
            None,
            "`not_applied` was false"
        );
        let both = self.discarded.intersection(&self.received).next();
        assert_eq!(both, None, "a message was applied, and its sender heard that it was discarded");
        let kept = &self.sent - &self.discarded;
        let effects: BTreeSet<_> = audit.effects.values().copied().collect();
        assert_eq!(effects.len(), audit.effects.len(), "an effect ran under two keys");
        for (what, begun, ended) in [
            ("alarms set and rung", &self.set, &self.rang),
            ("messages sent and received", &kept, &self.received),
            ("messages sent and answered", &kept, &self.replied),
            ("effects recorded and run", &self.charged, &effects),
            ("effects recorded and settled", &self.charged, &self.settled),
        ] {
            if let Some(token) = begun.symmetric_difference(ended).next() {
                let side = if begun.contains(token) { "never ended" } else { "never began" };
                return Err(format!("{what} differ: task {token} {side}"));
            }
        }
        for (pair, (sent, received)) in &self.pairs {
            let sent: Vec<_> = sent.iter().copied().filter(|it| kept.contains(it)).collect();
            assert_eq!(&sent, received, "messages of {pair:?} came out of order");
        }
        Ok(())
    }
}
