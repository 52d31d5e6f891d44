//! A hall with every kind of work, in four builds. It tells the books what it does, since they outlast it.

use std::time::Duration;

use roost_sdk::{
    Answer, App, Cell, Class, List, Outcome, Refusal, State, Table, Timestamp, Turn, class,
};
use roost_sim::account::Receipt;

pub const LIFETIME: Duration = Duration::from_secs(20);
pub const BOOKS: &str = "main@nyc1";

#[derive(Debug, thiserror::Error, Refusal)]
pub enum Trouble {
    #[error("the bank has declined")]
    Declined,
}

fn after<C: Class>(turn: &Turn<C>, ms: u64) -> Timestamp {
    turn.now() + Duration::from_millis(ms)
}

#[derive(State)]
pub struct Books {
    lines: List<String>,
    seats_sold: Cell<u64>,
}

#[class]
impl Books {
    pub fn enter(&mut self, line: String) {
        self.lines.push(&line);
    }

    pub fn lines(&self) -> Vec<String> {
        self.lines.iter_from(0).collect()
    }

    pub fn spare(&mut self, turn: &mut Turn<Self>, hall: String) {
        turn.send(&hall, Hall::CALL.spare());
    }

    pub fn send_note(&mut self, turn: &mut Turn<Self>, hall: String) {
        turn.send(&hall, Hall::CALL.note("message"));
    }

    pub fn send_payment(&mut self, turn: &mut Turn<Self>, hall: String) {
        turn.send(&hall, Hall::CALL.pay());
    }

    pub fn send_payments(&mut self, turn: &mut Turn<Self>, hall: String, count: u64) {
        (0..count).for_each(|_| turn.send(&hall, Hall::CALL.pay()));
    }

    pub fn decline(&mut self) -> Result<(), Trouble> {
        Err(Trouble::Declined)
    }

    /// Answers with its `ticket` from a callback, which fails for the first sale until `first_ms` are over.
    pub fn sell(
        &mut self,
        turn: &mut Turn<Self>,
        ticket: u64,
        first_ms: u64,
    ) -> Answer<u64, Trouble> {
        let is_first = self.seats_sold.update(|sold| std::mem::replace(sold, *sold + 1)) == 0;
        let not_before = after(turn, if is_first { first_ms } else { 0 });
        turn.ask("bank@nyc1", Self::CALL.lines(), Self::CALL.sold(ticket, not_before))
    }

    #[roost(internal)]
    fn sold(
        &mut self,
        turn: &mut Turn<Self>,
        ticket: u64,
        not_before: Timestamp,
        outcome: Outcome<Vec<String>>,
    ) -> Answer<u64, Trouble> {
        assert!(outcome.is_ok() && turn.now() >= not_before, "not yet");
        Answer::ok(ticket)
    }
}

macro_rules! hall {
    ($build:ident, schema: $schema:literal, migration_fails: $fails:literal) => {
        #[derive(State)]
        pub struct $build {
            seats: Table<u64, u64>,
            is_open: Cell<bool>,
        }

        #[class(name = "hall", schema = $schema, expire_after = LIFETIME)]
        impl $build {
            #[roost(migrate)]
            fn migrate(&mut self, _from: u32) {
                for (seat, price) in Vec::from_iter(self.seats.iter()) {
                    self.seats.insert(&seat, &(price * 100));
                }
                assert!(!$fails, "a bug");
            }

            pub fn open(&mut self, seats: u64) {
                (0..seats).for_each(|seat| self.seats.insert(&seat, &1));
                self.is_open.set(&true);
            }

            pub fn is_open(&self) -> bool {
                self.is_open.get()
            }

            pub fn note(&mut self, turn: &mut Turn<Self>, what: String) {
                let state = if self.is_open.get() { "" } else { " on nothing" };
                turn.send(BOOKS, Books::CALL.enter(&format!("{} {what}{state}", turn.id())));
            }

            pub fn note_in(&mut self, turn: &mut Turn<Self>, what: String, ms: u64) {
                turn.set_timer(&what, after(turn, ms), Self::CALL.note(&what));
            }

            /// Sets two timers for one time, against the order of their names.
            pub fn note_both_in(&mut self, turn: &mut Turn<Self>, ms: u64) {
                turn.set_timer("z", after(turn, ms), Self::CALL.note("z"));
                turn.set_timer("second", turn.now(), Self::CALL.note_at("a", after(turn, ms)));
            }

            pub fn note_at(&mut self, turn: &mut Turn<Self>, what: String, at: Timestamp) {
                turn.set_timer(&what, at, Self::CALL.note(&what));
            }

            pub fn end_in(&mut self, turn: &mut Turn<Self>, ms: u64) {
                turn.set_timer("end", after(turn, ms), Self::CALL.end());
            }

            pub fn end(&mut self, turn: &mut Turn<Self>) {
                self.note(turn, "end".to_owned());
                turn.delete();
            }

            pub fn spare(&mut self, turn: &mut Turn<Self>) {
                turn.cancel_timer("end");
                self.note(turn, "spared".to_owned());
            }

            /// A callback sets the timer, which is therefore a step.
            pub fn step_in(&mut self, turn: &mut Turn<Self>, ms: u64) {
                turn.ask(BOOKS, Books::CALL.lines(), Self::CALL.set_step(ms));
            }

            #[roost(internal)]
            fn set_step(&mut self, turn: &mut Turn<Self>, ms: u64, outcome: Outcome<Vec<String>>) {
                drop(outcome);
                self.note_in(turn, "a step".to_owned(), ms);
            }

            pub fn buy_in(&mut self, turn: &mut Turn<Self>, ms: u64, first_ms: u64) {
                turn.set_timer("buy", after(turn, ms), Self::CALL.buy(first_ms));
            }

            pub fn buy(&mut self, turn: &mut Turn<Self>, first_ms: u64) {
                let (seller, ticket) = (format!("for-{}", turn.id()), turn.now().0);
                turn.ask(&seller, Books::CALL.sell(ticket, first_ms), Self::CALL.bought(ticket));
            }

            #[roost(internal)]
            fn bought(&mut self, turn: &mut Turn<Self>, ticket: u64, outcome: Outcome<u64>) {
                let what = if outcome == Ok(ticket) { "bought" } else { "heard another's answer" };
                self.note(turn, what.to_owned());
            }

            pub fn print(&mut self, turn: &mut Turn<Self>) {
                turn.run_then(Receipt {}, Self::CALL.printed());
            }

            #[roost(internal)]
            fn printed(&mut self, turn: &mut Turn<Self>, outcome: Outcome<()>) {
                drop(outcome);
                self.note(turn, "printed".to_owned());
            }

            pub fn pay_in(&mut self, turn: &mut Turn<Self>, ms: u64) {
                turn.set_timer("pay", after(turn, ms), Self::CALL.pay());
            }

            pub fn pay(&mut self, turn: &mut Turn<Self>) -> Answer<(), Trouble> {
                turn.ask(BOOKS, Books::CALL.decline(), Self::CALL.paid())
            }

            #[roost(internal)]
            fn paid(&mut self, turn: &mut Turn<Self>, outcome: Outcome<()>) -> Answer<(), Trouble> {
                self.note(turn, "declined".to_owned());
                outcome.map_or(Answer::refuse(Trouble::Declined), Answer::ok)
            }
        }
    };
}

hall!(MigratedHall, schema: 2, migration_fails: false);
hall!(BrokenHall, schema: 2, migration_fails: true);
hall!(Hall, schema: 1, migration_fails: false);

#[derive(State)]
pub struct BareHall {
    seats: Table<u64, u64>,
    is_open: Cell<bool>,
}

/// A build from before the hall had its methods.
#[class(name = "hall", expire_after = LIFETIME)]
impl BareHall {
    pub fn is_open(&self) -> bool {
        self.is_open.get() || self.seats.contains(&0)
    }
}

pub fn app<Build: Class>() -> App {
    App::new().with_class::<Build>().with_class::<Books>()
}
