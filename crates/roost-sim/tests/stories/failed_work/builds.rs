//! One small app in several builds: a good one, and others that lack or botch part of it.

use roost_sdk::{App, Cell, Class, Effect, List, Outcome, Refusal, State, Turn, class, data};
use roost_sim::ms;

#[derive(State)]
pub struct Clerk {
    is_hired: Cell<bool>,
    /// Each outcome, as `ok` or the code of its refusal.
    heard: List<String>,
}

#[derive(Debug, thiserror::Error, Refusal)]
pub enum No {
    #[error("no")]
    No,
}

#[class]
impl Clerk {
    pub fn hire(&mut self) {
        self.is_hired.set(&true);
    }

    /// Asks the book to enter each number.
    pub fn post(&mut self, turn: &mut Turn<Self>, book: String, numbers: Vec<u64>) {
        for number in numbers {
            turn.ask(&book, Book::CALL.enter(number, Some("posted".into())), Self::CALL.hear());
        }
    }

    /// The same with no callback.
    pub fn drop_off(&mut self, turn: &mut Turn<Self>, book: String, numbers: Vec<u64>) {
        numbers.into_iter().for_each(|number| turn.send(&book, Book::CALL.enter(number, None)));
    }

    pub fn mail(&mut self, turn: &mut Turn<Self>, token: u64) {
        turn.run_then(Mail { token }, Self::CALL.hear());
    }

    /// With no callback.
    pub fn mail_all(&mut self, turn: &mut Turn<Self>, from: u64, count: u64) {
        (from..from + count).for_each(|token| turn.run(Mail { token }));
    }

    /// Sends `count` messages now, and again every 100 ms.
    pub fn flood(&mut self, turn: &mut Turn<Self>, book: String, count: u64) {
        (0..count).for_each(|_| turn.send(&book, Book::CALL.enter(1, None)));
        turn.set_timer("flood", turn.now() + ms(100), Self::CALL.flood(&book, count));
    }

    pub fn mail_and_quit(&mut self, turn: &mut Turn<Self>, panics: bool) {
        turn.run_then(Mail { token: 0 }, Self::CALL.hear_if_hired(panics));
        turn.delete();
    }

    pub fn heard(&self) -> Vec<String> {
        self.heard.iter_from(0).collect()
    }

    #[roost(internal)]
    fn hear(&mut self, outcome: Outcome<()>) {
        let code = |failure: roost_sdk::Failure| failure.refusal().unwrap_or("failed").to_owned();
        self.heard.push(&outcome.map_or_else(code, |()| "ok".to_owned()));
    }

    #[roost(internal)]
    fn hear_if_hired(&mut self, panics: bool, outcome: Outcome<()>) -> Result<(), No> {
        assert!(self.is_hired.get() || !panics, "nobody is here");
        self.is_hired.get().then(|| self.hear(outcome)).ok_or(No::No)
    }
}

/// The number that a book refuses.
pub const UNLUCKY: u64 = 13;

/// Defines a build of the class `book`, whose `enter` has the given name and further arguments.
macro_rules! book {
    ($build:ident, $enter:ident($($argument:ident: $kind:ty)?), panics_at: $panics_at:expr) => {
        #[derive(State)]
        pub struct $build {
            numbers: List<u64>,
        }

        #[class(name = "book", expire_after = ms(200_000))]
        impl $build {
            pub fn $enter(&mut self, number: u64, $($argument: $kind)?) -> Result<(), No> {
                $(drop($argument);)?
                self.numbers.push(&number);
                assert!(Some(number) != $panics_at, "a bug");
                if number == UNLUCKY { Err(No::No) } else { Ok(()) }
            }

            pub fn enter_after(&mut self, turn: &mut Turn<Self>, number: u64, after_ms: u64) {
                let call = Self::CALL.$enter(number, $(<$kind>::default())?);
                turn.set_timer("enter", turn.now() + ms(after_ms), call);
            }

            /// Sets so many timers that a delete takes only the name of `enter`, which sorts last.
            pub fn fill_agenda(&mut self, turn: &mut Turn<Self>) {
                for name in 0..2000 {
                    let call = Self::CALL.$enter(0, $(<$kind>::default())?);
                    turn.set_timer(&name.to_string(), turn.now() + ms(1_000_000), call);
                }
            }

            pub fn numbers(&self) -> Vec<u64> {
                self.numbers.iter_from(0).collect()
            }
        }
    };
}

book!(Book, enter(note: Option<String>), panics_at: None);
book!(BookWithoutMethod, write_in(), panics_at: None);
book!(BookWithoutArgument, enter(), panics_at: None);
book!(BookThatPanicsIfUnlucky, enter(note: Option<String>), panics_at: Some(UNLUCKY));
book!(BookThatPanicsAtTwo, enter(note: Option<String>), panics_at: Some(2));

#[data]
pub struct Mail {
    pub token: u64,
}

impl Effect for Mail {
    const NAME: &'static str = "mail";
    const MAX_ATTEMPTS: u32 = 1;
    type Output = ();
}

pub fn without_book() -> App {
    App::new().with_class::<Clerk>()
}

pub fn with_book<B: Class>() -> App {
    without_book().with_class::<B>()
}

/// The simulator plays the handler of [`Mail`].
pub fn good() -> App {
    with_book::<Book>()
}
