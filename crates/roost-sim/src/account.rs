//! A class whose callbacks answer its callers, in each way that they can.

use roost_sdk::{Answer, Cell, Class, Effect, Outcome, Refusal, State, Table, Turn, class, data};

#[derive(State)]
pub struct Account {
    cents: Cell<i64>,
    /// Of the payments that began here, by token.
    stages: Table<u64, Stage>,
}

#[data]
#[derive(Copy)]
pub enum Stage {
    Begun,
    Paid,
    Returned,
}

#[data]
#[derive(Default)]
pub struct Payment {
    pub token: u64,
    pub cents: i64,
    /// The accounts that it has yet to pass through. The last one keeps it.
    pub route: Vec<String>,
    /// The last account refuses it.
    pub is_unwanted: bool,
    /// Once it has arrived, the payer runs an effect before it answers.
    pub has_receipt: bool,
}

#[data]
pub struct Receipt {}

impl Effect for Receipt {
    const NAME: &'static str = "receipt";
    type Output = ();
}

#[derive(Debug, thiserror::Error, Refusal)]
pub enum AccountRefusal {
    #[error("the payment is not wanted")]
    Unwanted,
}

/// The payment's token.
type Token = u64;

#[class]
impl Account {
    pub fn pay(
        &mut self,
        turn: &mut Turn<Self>,
        mut payment: Payment,
    ) -> Answer<Token, AccountRefusal> {
        assert!(!self.stages.contains(&payment.token), "payment {} ran twice", payment.token);
        self.stages.insert(&payment.token, &Stage::Begun);
        self.cents.update(|cents| *cents -= payment.cents);
        let next = payment.route.remove(0);
        turn.ask(&next, Self::CALL.take(payment.clone()), Self::CALL.on_taken(payment))
    }

    pub fn statement(&self) -> (i64, Vec<(Token, Stage)>) {
        (self.cents.get(), self.stages.iter().collect())
    }

    #[roost(internal)]
    fn take(
        &mut self,
        turn: &mut Turn<Self>,
        mut payment: Payment,
    ) -> Answer<Token, AccountRefusal> {
        if !payment.route.is_empty() {
            let next = payment.route.remove(0);
            return turn.ask(&next, Self::CALL.take(payment), Self::CALL.on_passed());
        }
        self.cents.update(|cents| *cents += payment.cents);
        match payment.is_unwanted {
            true => Answer::refuse(AccountRefusal::Unwanted),
            false => Answer::ok(payment.token),
        }
    }

    #[roost(internal)]
    fn on_passed(&mut self, outcome: Outcome<Token>) -> Answer<Token, AccountRefusal> {
        outcome.map_or(Answer::refuse(AccountRefusal::Unwanted), Answer::ok)
    }

    #[roost(internal)]
    fn on_taken(
        &mut self,
        turn: &mut Turn<Self>,
        payment: Payment,
        outcome: Outcome<Token>,
    ) -> Answer<Token, AccountRefusal> {
        let Ok(token) = outcome else {
            self.stages.insert(&payment.token, &Stage::Returned);
            self.cents.update(|cents| *cents += payment.cents);
            return Answer::refuse(AccountRefusal::Unwanted);
        };
        if payment.has_receipt {
            return turn.run_then(Receipt {}, Self::CALL.on_receipt(token));
        }
        self.on_receipt(token, Ok(()))
    }

    #[roost(internal)]
    fn on_receipt(&mut self, token: Token, outcome: Outcome<()>) -> Answer<Token, AccountRefusal> {
        drop(outcome); // The money has arrived either way.
        self.stages.insert(&token, &Stage::Paid);
        Answer::ok(token)
    }
}
