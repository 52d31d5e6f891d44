//! Random payments between [`Account`]s. No cent may come or go, and each answer must be true.

use std::collections::BTreeMap;

use roost_core::ids::ObjectKey;
use roost_core::io::ClientId;
use roost_core::request::{Answer, IdempotencyKey, Operation, Outcome, Problem, Request, Response};
use roost_sdk::Class;

use crate::account::{Account, Payment, Stage};
use crate::dice::secs;
use crate::{Nemesis, Sim, Traffic, object_key, plain_request};

const ACCOUNTS: [&str; 4] = ["ann", "bob@nyc1", "cy@nyc1", "di@nyc2"];

#[derive(Default)]
pub struct Transfers {
    /// By token.
    all: Vec<Transfer>,
    in_flight: Vec<(ClientId, usize)>,
}

struct Transfer {
    request: Request,
    answer: Option<Answer>,
    was_not_applied: bool,
}

pub fn account_key(id: &str) -> ObjectKey {
    object_key(Account::NAME, id)
}

/// Its idempotency key is its token.
pub fn payment_request(from: &str, payment: Payment) -> Request {
    let key = Some(IdempotencyKey { text: payment.token.to_string(), sequence: 0 });
    let pay = Operation::Write(Account::CALL.pay(payment).into());
    Request { key, ..plain_request(&account_key(from), pay) }
}

/// Payments beside the usual traffic, under any faults at all.
pub(crate) fn transfers(sim: &mut Sim, mut traffic: Traffic) {
    sim.wait_until_healthy();
    traffic.transfers = Some(Transfers::default());
    traffic.max_gap /= 4;
    let span = secs(sim.dice.u64(1..8));
    Nemesis::random(sim).run_for(sim, &mut traffic, span);
    sim.heal();
    sim.wait_until_healthy();
    sim.restore_time();
    let mut transfers = traffic.transfers.take().expect("it was just set");
    sim.eventually(secs(300), |sim| transfers.audit(sim));
}

impl Transfers {
    pub fn act(&mut self, sim: &mut Sim) {
        self.take_answers(sim);
        let from = sim.dice.pick(&ACCOUNTS);
        if sim.dice.chance(0.1) {
            let gateway = sim.any_gateway();
            sim.begin_move(gateway, &account_key(from), sim.site_of(gateway));
        }
        let payment = Payment {
            token: self.all.len() as u64,
            cents: sim.dice.i64(1..10_000),
            route: (0..sim.dice.pick(&[1, 1, 2, 3]))
                .map(|_| sim.dice.pick(&ACCOUNTS).into())
                .collect(),
            is_unwanted: sim.dice.chance(0.3),
            has_receipt: sim.dice.chance(0.2),
        };
        let mut request = payment_request(from, payment);
        request.key.take_if(|_| sim.dice.chance(0.3));
        self.all.push(Transfer { request, answer: None, was_not_applied: false });
        self.send(sim, self.all.len() - 1);
        let earlier = self.all.len().saturating_sub(sim.dice.usize(1..20));
        if self.all[earlier].request.key.is_some() {
            self.send(sim, earlier);
        }
    }

    fn send(&mut self, sim: &mut Sim, token: usize) {
        let gateway = sim.any_gateway();
        self.in_flight.push((sim.begin_request(gateway, self.all[token].request.clone()), token));
    }

    fn take_answers(&mut self, sim: &mut Sim) {
        self.in_flight.retain(|&(client, token)| {
            let Some(end) = sim.poll(client) else { return true };
            end.into_iter().for_each(|response| self.all[token].on_response(token, response));
            false
        });
    }

    /// Returns what is still unfinished, and panics at any error that waiting cannot fix.
    fn audit(&mut self, sim: &mut Sim) -> Result<(), String> {
        self.take_answers(sim);
        let lacks_answer = |it: &Transfer| it.answer.is_none() && it.request.key.is_some();
        for token in 0..self.all.len() {
            if lacks_answer(&self.all[token]) && self.in_flight.iter().all(|it| it.1 != token) {
                self.send(sim, token);
            }
        }
        if let Some((_, token)) = self.in_flight.first() {
            return Err(format!("payment {token} has no answer"));
        }
        // The balances are read last, since they stand still only once every payment has ended.
        let stages = statements(sim)?.1;
        if let Some((token, _)) = stages.iter().find(|(_, stage)| **stage == Stage::Begun) {
            return Err(format!("payment {token} never ended"));
        }
        assert_eq!(statements(sim)?.0, 0, "cents came or went");
        for (token, transfer) in (0..).zip(&self.all) {
            transfer.check(token, stages.get(&token).copied());
        }
        sim.tally.add("calls answered by a callback", stages.len() as u64);
        Ok(())
    }
}

/// The sum of the balances, and the stage of each payment.
fn statements(sim: &mut Sim) -> Result<(i64, BTreeMap<u64, Stage>), String> {
    let (mut sum, mut all_stages) = (0, BTreeMap::new());
    for id in ACCOUNTS {
        let (cents, stages) = sim.statement(id).ok_or(format!("{id} does not answer"))?;
        sum += cents;
        all_stages.extend(stages);
    }
    Ok((sum, all_stages))
}

impl Sim {
    pub fn statement(&mut self, account: &str) -> Option<(i64, Vec<(u64, Stage)>)> {
        let (gateway, read) =
            (self.any_gateway(), Operation::Read(Account::CALL.statement().into()));
        let answer =
            self.request(gateway, plain_request(&account_key(account), read))?.answer.ok()?;
        Some(serde_json::from_slice(&answer.result.expect("a statement")).expect("its type"))
    }
}

impl Transfer {
    fn on_response(&mut self, token: usize, response: Response) {
        match response.answer {
            Ok(answer) => {
                let first = self.answer.get_or_insert_with(|| answer.clone());
                assert_eq!(*first, answer, "payment {token} had two answers");
            }
            Err((problem, outcome)) => {
                assert_ne!(problem, Problem::CallbackDropped, "payment {token} lost its callback");
                self.was_not_applied |= outcome == Outcome::NotApplied;
            }
        }
    }

    fn check(&self, token: u64, stage: Option<Stage>) {
        assert!(!self.was_not_applied || stage.is_none(), "`not_applied` was false of {token}");
        let Some(Answer { result, .. }) = &self.answer else { return };
        let is_true = match result {
            Ok(json) => stage == Some(Stage::Paid) && *json == token.to_string(),
            Err(why) => stage == Some(Stage::Returned) && why.refusal() == Some("unwanted"),
        };
        assert!(is_true, "payment {token} is {stage:?}, and was answered with {result:?}");
    }
}
