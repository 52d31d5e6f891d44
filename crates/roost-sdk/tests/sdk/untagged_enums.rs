//! An untagged enum may read a value as an earlier variant, but only if nothing is lost by that.

use std::collections::{BTreeSet, HashSet};
use std::hash::{BuildHasherDefault, DefaultHasher};

use futures_util::FutureExt;
use roost_sdk::testing::World;
use roost_sdk::{App, Cell, Class, Effect, Outcome, State, Turn, class, data};

#[data]
#[serde(untagged)]
enum Loose {
    Fraction(f64),
    Whole(u64),
    Set(BTreeSet<String>),
    Row(Vec<String>),
    Seats {
        random: HashSet<u32>,
        fixed: HashSet<u32, BuildHasherDefault<DefaultHasher>>,
        #[serde(skip_deserializing)]
        count: u32,
    },
}

#[data]
struct Entry {
    loose: Option<Loose>,
    /// It changes as it is read, but not because of an enum.
    #[serde(deserialize_with = "lowercase")]
    name: String,
    next: Vec<Entry>,
}

fn lowercase<'de, D: serde::Deserializer<'de>>(text: D) -> Result<String, D::Error> {
    <String as serde::Deserialize>::deserialize(text).map(|it| it.to_lowercase())
}

const LOSSY: [&str; 3] = ["long number", "repeat", "unsorted"];
const SOUND: [&str; 3] = ["short number", "sorted", "seats"];

fn entry(case: &str) -> Entry {
    let row = |items: &[&str]| Loose::Row(items.iter().map(|&it| it.into()).collect());
    let loose = match case {
        "long number" => Loose::Whole((1 << 53) + 1),
        "short number" => Loose::Whole(7),
        "repeat" => row(&["jam", "tea", "tea"]),
        "unsorted" => row(&["tea", "jam"]),
        "sorted" => row(&["jam", "tea"]),
        _ => {
            // A table's order depends on its capacity, which is not read back.
            let mut fixed = HashSet::with_capacity_and_hasher(4096, Default::default());
            fixed.extend(0..50);
            Loose::Seats { random: (0..50).collect(), fixed, count: 50 }
        }
    };
    let inner = Entry { loose: Some(loose), name: "Bob".into(), next: Vec::new() };
    Entry { loose: None, name: "Ann".into(), next: vec![inner] }
}

#[data]
struct Fetch {
    case: String,
}

impl Effect for Fetch {
    const NAME: &'static str = "fetch";
    type Output = Entry;
}

impl Effect for Entry {
    const NAME: &'static str = "publish";
    type Output = ();
}

#[derive(State)]
struct Ledger {
    last: Cell<Option<Entry>>,
    refusal: Cell<Option<String>>,
}

#[class]
impl Ledger {
    pub fn pass(&mut self, turn: &mut Turn<Self>, way: String, case: String) {
        match way.as_str() {
            "row" => self.last.set(&Some(entry(&case))),
            "timer" => turn.set_timer("t", turn.now(), Self::CALL.keep(entry(&case))),
            "message" => turn.send("b", Self::CALL.keep(entry(&case))),
            "effect" => turn.run(entry(&case)),
            _ => turn.ask("b", Self::CALL.give(&case), Self::CALL.hear()),
        }
    }

    pub fn keep(&mut self, entry: Entry) {
        // With `arbitrary_precision`, serde reads no fraction in an untagged enum, so none is stored.
        let next = if cfg!(feature = "test-json-features") { Vec::new() } else { entry.next };
        self.last.set(&Some(Entry { next, ..entry }));
    }

    pub fn give(&self, case: String) -> Entry {
        entry(&case)
    }

    #[roost(internal)]
    fn hear(&mut self, outcome: Outcome<Entry>) {
        self.refusal.set(&outcome.err().map(|why| why.to_string()));
    }

    pub fn refusal(&self) -> Option<String> {
        self.refusal.get()
    }
}

#[track_caller]
fn assert_only_losses_fail(failure_of: impl Fn(&str) -> Option<String>) {
    for case in LOSSY {
        let why = failure_of(case).unwrap_or_default();
        assert!(why.contains("an untagged enum would change"), "{case}: {why:?}");
        assert!(why.ends_with(".next.loose`"), "{case}: {why}");
    }
    assert_eq!(SOUND.map(failure_of), [None, None, None]);
}

fn failure_to_pass(way: &str, case: &str) -> Option<String> {
    let world = World::new(App::new().with_class::<Ledger>());
    let failure = world.call("a", Ledger::CALL.pass(way, case)).err().map(|it| it.to_string());
    failure.or(world.call("a", Ledger::CALL.refusal()).unwrap())
}

#[test]
fn a_row_that_would_change_fails_its_turn() {
    assert_only_losses_fail(|case| failure_to_pass("row", case));
}

#[test]
fn an_argument_that_would_change_fails_its_turn() {
    for way in ["timer", "message", "effect"] {
        assert_only_losses_fail(|case| failure_to_pass(way, case));
    }
}

#[test]
fn a_reply_that_would_change_is_unfit() {
    assert_only_losses_fail(|case| failure_to_pass("reply", case));
}

#[test]
fn an_output_that_would_change_fails_its_attempt() {
    let app = App::new().with_class::<Ledger>();
    let app = app.with_effect(|_key, Fetch { case }| async move { Ok(entry(&case)) });
    assert_only_losses_fail(|case| {
        let attempt =
            app.run_effect("fetch", "key".into(), format!(r#"{{"case":"{case}"}}"#).into());
        attempt.now_or_never().unwrap().err().map(|why| why.to_string())
    });
}
