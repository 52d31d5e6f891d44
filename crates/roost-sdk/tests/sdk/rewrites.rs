//! A row is stored as it was written, and never stores what could not be read.

use std::collections::{BTreeMap, HashSet};

use roost_sdk::serde::{Deserialize, Serialize};
use roost_sdk::serde_json::{Value, json};
use roost_sdk::testing::World;
use roost_sdk::{App, Cell, Class, Failure, State, Table, Turn, class, data};

mod in_dollars {
    use super::*;

    #[data]
    pub struct Balance {
        dollars: u64,
    }

    #[derive(State)]
    pub struct Bank {
        accounts: Table<u8, Balance>,
    }

    #[class]
    impl Bank {
        pub fn open(&mut self, dollars: u64) {
            self.accounts.insert(&0, &Balance { dollars });
        }
    }
}

/// A later schema that converts each row as it is used.
macro_rules! in_cents {
    ($module:ident, $derive:meta) => {
        mod $module {
            use super::*;

            #[$derive]
            #[serde(from = "AnyBalance")]
            pub struct Balance {
                cents: u64,
            }

            #[$derive]
            #[serde(untagged)]
            enum AnyBalance {
                Dollars { dollars: u64 },
                Cents { cents: u64 },
            }

            impl From<AnyBalance> for Balance {
                fn from(any: AnyBalance) -> Self {
                    match any {
                        AnyBalance::Dollars { dollars } => Self { cents: dollars * 100 },
                        AnyBalance::Cents { cents } => Self { cents },
                    }
                }
            }

            #[derive(State)]
            pub struct Bank {
                accounts: Table<u8, Balance>,
            }

            #[class(schema = 2)]
            impl Bank {
                #[roost(migrate)]
                fn migrate(&mut self, _from: u32) {}

                /// Returns what is left, unless there was too little.
                pub fn spend(&mut self, cents: u64) -> Option<u64> {
                    let cents = self.accounts.get(&0)?.cents.checked_sub(cents)?;
                    self.accounts.insert(&0, &Balance { cents });
                    Some(cents)
                }
            }
        }
    };
}

in_cents!(in_cents, data);
in_cents!(in_cents_with_own_derives, derive(Serialize, Deserialize, schemars::JsonSchema));

#[test]
fn a_row_that_is_converted_as_it_is_used_keeps_each_write() {
    let builds = [
        App::new().with_class::<in_cents::Bank>(),
        App::new().with_class::<in_cents_with_own_derives::Bank>(),
    ];
    for build in builds {
        let world = World::new(App::new().with_class::<in_dollars::Bank>());
        world.call("a", in_dollars::Bank::CALL.open(5)).unwrap();
        world.deploy(build);
        let spend = |cents| world.call("a", in_cents::Bank::CALL.spend(cents)).unwrap();
        assert_eq!([spend(400), spend(400), spend(100)], [Some(100), None, Some(0)]);
    }
}

#[data]
#[derive(Eq, Hash)]
struct Line {
    item: String,
    extras: BTreeMap<String, String>,
}

#[derive(State)]
struct Basket {
    lines: Cell<(u32, HashSet<Line>)>,
}

#[class]
impl Basket {
    pub fn fill(&mut self, lines: HashSet<Line>) {
        self.lines.set(&(0, lines));
    }

    pub fn visit(&mut self) -> HashSet<Line> {
        self.lines.update(|(visits, _)| *visits += 1);
        self.lines.get().1
    }
}

#[test]
fn the_items_of_a_set_keep_their_own_members_whatever_its_order() {
    let line =
        |extra: &str| Line { item: "ticket".into(), extras: [(extra.into(), "1".into())].into() };
    let lines = HashSet::from(["drink", "parking", "programme"].map(line));
    let world = World::new(App::new().with_class::<Basket>());
    world.call("a", Basket::CALL.fill(lines.clone())).unwrap();
    for _ in 0..100 {
        assert_eq!(world.call("a", Basket::CALL.visit()).as_ref(), Ok(&lines));
    }
}

#[derive(Default, Serialize, Deserialize, schemars::JsonSchema)]
#[serde(crate = "roost_sdk::serde")]
struct Forgetful {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    seats: Vec<u32>,
}

#[derive(State)]
struct Gauge {
    level: Cell<Option<f64>>,
    levels: Table<u8, Vec<f32>>,
    tree: Cell<Vec<Value>>,
    twice: Cell<Option<Option<u8>>>,
    forgetful: Cell<Forgetful>,
}

#[class]
impl Gauge {
    pub fn set(&mut self, level: Option<f64>) {
        self.level.set(&level);
    }

    pub fn spoil(&mut self, turn: &mut Turn<Self>, how: String) {
        self.level.set(&Some(2.0));
        match how.as_str() {
            "level" => self.level.set(&Some(f64::NAN)),
            "levels" => self.levels.insert(&0, &vec![1.0, f32::INFINITY]),
            "twice" => self.twice.set(&Some(None)),
            "forgetful" => self.forgetful.set(&Forgetful::default()),
            _ => turn.send("b", Self::CALL.set(Some(f64::NAN))),
        }
    }

    pub fn nest(&mut self, depth: u32) -> usize {
        self.tree.set(&vec![(1..depth).fold(json!(0), |inner, _| json!([inner]))]);
        self.tree.get().len()
    }

    pub fn level(&self) -> Option<f64> {
        self.level.get()
    }
}

#[test]
fn a_write_that_could_not_be_read_back_fails_its_turn() {
    let world = World::new(App::new().with_class::<Gauge>());
    world.call("a", Gauge::CALL.set(Some(1.0))).unwrap();
    let is_refused = |failure: Failure, name: &str| {
        let why = format!("`{name}` was given a value that could not be read back");
        assert!(matches!(&failure, Failure::Panicked(it) if it.starts_with(&why)), "{failure}");
    };
    for field in ["level", "levels", "twice", "forgetful"] {
        is_refused(world.call("a", Gauge::CALL.spoil(field)).unwrap_err(), field);
    }
    is_refused(world.call("a", Gauge::CALL.spoil("message")).unwrap_err(), "level");
    is_refused(world.call("a", Gauge::CALL.nest(128)).unwrap_err(), "tree");
    assert_eq!(world.call("a", Gauge::CALL.nest(127)), Ok(1));
    assert_eq!(world.call("a", Gauge::CALL.level()), Ok(Some(1.0)));
}

#[data]
#[serde(untagged)]
enum Fare {
    Plain { cents: u64 },
    Tipped { cents: u64, tip: u64 },
}

#[derive(State)]
struct Meter {
    fares: Table<u8, Fare>,
}

#[class]
impl Meter {
    pub fn charge(&mut self, cents: u64, tip: Option<u64>) {
        self.fares
            .insert(&0, &tip.map_or(Fare::Plain { cents }, |tip| Fare::Tipped { cents, tip }));
    }
}

#[test]
fn a_variant_that_would_be_read_as_another_with_fewer_members_fails_its_turn() {
    let world = World::new(App::new().with_class::<Meter>());
    assert_eq!(world.call("a", Meter::CALL.charge(900, None)), Ok(()));
    let failure = world.call("a", Meter::CALL.charge(900, Some(50))).unwrap_err();
    assert!(failure.to_string().ends_with("`fares.tip` would be lost"), "{failure}");
}
