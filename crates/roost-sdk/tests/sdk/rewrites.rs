//! A rewrite keeps what its build does not know, and never stores what it could not read.

use std::collections::{BTreeMap, HashSet};

use roost_sdk::serde::{Deserialize, Serialize};
use roost_sdk::serde_json::{self, Value, json};
use roost_sdk::testing::World;
use roost_sdk::{App, Cell, Class, Failure, Json, State, Table, Turn, class, data};

/// A module with a class `shelf` that stores a `$kind`, and moves it in and out as JSON text.
macro_rules! shelf {
    ($module:ident, $kind:ty, $($item:item)*) => {
        mod $module {
            use super::*;

            $($item)*

            #[derive(State)]
            pub struct Shelf {
                things: Table<u8, $kind>,
            }

            #[class]
            impl Shelf {
                pub fn put(&mut self, json: String) {
                    self.things.insert(&0, &serde_json::from_str(&json).unwrap());
                }

                pub fn replace(&mut self, json: String) {
                    self.things.remove(&0);
                    self.put(json);
                }

                pub fn get(&self) -> String {
                    serde_json::to_string(&self.things.get(&0)).unwrap()
                }
            }

            pub fn app() -> App {
                App::new().with_class::<Shelf>()
            }
        }
    };
}

/// The same types twice: `new` has the member `scanned` wherever `old` has a ticket.
macro_rules! builds {
    ($($module:ident { $($extra:tt)* })*) => {$(
        shelf! { $module, Thing,
            #[data]
            #[derive(Eq, Hash)]
            pub struct Ticket { seat: u32, holder: String, $($extra)* }

            #[data]
            #[serde(deny_unknown_fields)]
            pub struct Strict { seat: u32, $($extra)* }

            #[data]
            #[serde(tag = "stage")]
            pub enum Stage { Held { seat: u32, $($extra)* }, Sold { seat: u32, $($extra)* } }

            #[data]
            pub struct Staged { #[serde(flatten)] stage: Tag, $($extra)* }

            #[data]
            #[serde(tag = "stage")]
            pub enum Tag { Held, Sold }

            #[data]
            #[serde(rename_all = "snake_case")]
            pub enum Thing {
                One(Ticket),
                Maybe(Option<Ticket>),
                List(Vec<Ticket>),
                Set(HashSet<Ticket>),
                Map(BTreeMap<String, Ticket>),
                Pair(Ticket, Json),
                Strict(Vec<Strict>),
                Stage(Stage),
                Staged(Staged),
            }
        }
    )*};
}

builds! {
    old {}
    new { #[serde(skip_serializing_if = "Option::is_none")] scanned: Option<bool> }
}

fn call(world: &World, method: &str, thing: &Value) {
    let args = json!({"json": thing.to_string()}).to_string();
    world.call_json("shelf", "a", method, &args).unwrap();
}

fn read(world: &World) -> Value {
    let text: String =
        serde_json::from_str(&world.call_json("shelf", "a", "get", "").unwrap()).unwrap();
    serde_json::from_str(&text).unwrap()
}

fn rolled_back_from(stored: &Value) -> World {
    let world = World::new(old::app());
    world.deploy(new::app());
    call(&world, "put", stored);
    world.deploy(old::app());
    world
}

/// What the new build finds, once the old one has written over what it stored. The member is
/// retired, so no turn waits, and it is kept as well as the values allow.
fn after(method: &str, stored: Value, rewritten: Value) -> Value {
    let world = rolled_back_from(&stored);
    for holder in ["one", "maybe", "list", "set", "map", "pair.0", "strict", "stage", "staged"] {
        world.retire(&format!("shelf.things.{holder}.scanned"));
    }
    read(&world);
    call(&world, method, &rewritten);
    world.deploy(new::app());
    read(&world)
}

fn fresh(seat: u32, holder: &str) -> Value {
    json!({"seat": seat, "holder": holder})
}

fn used(seat: u32, holder: &str) -> Value {
    json!({"seat": seat, "holder": holder, "scanned": true})
}

#[test]
fn an_old_build_keeps_a_new_member_wherever_it_is_nested() {
    let places: [fn(Value) -> Value; 6] = [
        |it| json!({"one": it}),
        |it| json!({"maybe": it}),
        |it| json!({"list": [it]}),
        |it| json!({"set": [it]}),
        |it| json!({"map": {"a\"{": it}}),
        |it| json!({"pair": [it, {"x": 1}]}),
    ];
    for place in places {
        let found = after("put", place(used(7, "ann")), place(fresh(7, "bob")));
        assert_eq!(found, place(used(7, "bob")));
    }
}

#[test]
fn a_member_follows_its_item_when_a_list_is_edited() {
    let stored = json!({"list": [used(1, "ann"), fresh(2, "ann"), used(3, "cy")]});
    let edits = [
        [fresh(2, "ann"), used(3, "cy"), fresh(4, "ann")],
        [used(3, "cy"), fresh(2, "ann"), used(1, "ann")],
        [fresh(0, "zed"), used(3, "bob"), used(1, "dee")],
        [used(1, "ann"), fresh(2, "ann"), fresh(9, "eve")],
    ];
    for expected in edits {
        let known = |it: &Value| json!({"seat": it["seat"], "holder": it["holder"]});
        let rewritten = json!({"list": Vec::from_iter(expected.iter().map(known))});
        assert_eq!(after("put", stored.clone(), rewritten), json!({"list": expected}));
    }
}

#[test]
fn a_member_follows_its_item_through_a_set_that_has_no_order() {
    let ticket = |seat| if seat % 3 == 0 { used(seat, "ann") } else { fresh(seat, "ann") };
    let stored = json!({"set": Vec::from_iter((0..30).map(ticket))});
    let rewritten = json!({"set": Vec::from_iter((1..30).map(|seat| fresh(seat, "ann")))});
    let mut found = after("put", stored, rewritten)["set"].as_array().unwrap().clone();
    found.sort_by_key(|ticket| ticket["seat"].as_u64());
    assert_eq!(found, Vec::from_iter((1..30).map(ticket)));
}

#[test]
fn a_member_goes_with_whatever_held_it() {
    let held = json!({"stage": {"stage": "Held", "seat": 1, "scanned": true}});
    let cases = [
        (json!({"maybe": used(7, "ann")}), json!({"maybe": null})),
        (json!({"one": used(7, "ann")}), json!({"maybe": fresh(7, "ann")})),
        (json!({"map": {"a": used(7, "ann")}}), json!({"map": {"b": fresh(8, "bob")}})),
        (json!({"pair": [fresh(7, "ann"), {"x": 1}]}), json!({"pair": [fresh(7, "ann"), {}]})),
        (held, json!({"stage": {"stage": "Sold", "seat": 1}})),
    ];
    for (stored, rewritten) in cases {
        assert_eq!(after("put", stored, rewritten.clone()), rewritten);
    }
    let resold = json!({"one": fresh(7, "bob")});
    assert_eq!(after("replace", json!({"one": used(7, "ann")}), resold.clone()), resold);
}

#[test]
fn tagged_flattened_and_strict_types_keep_new_members_too() {
    let cases = [
        ("stage", json!({"stage": "Held", "seat": 1}), json!({"stage": "Held", "seat": 2})),
        ("staged", json!({"stage": "Held"}), json!({"stage": "Sold"})),
    ];
    let scanned = |mut it: Value| {
        it["scanned"] = json!(true);
        it
    };
    for (kind, before, changed) in cases {
        let found = after("put", json!({kind: scanned(before)}), json!({kind: changed}));
        assert_eq!(found, json!({kind: scanned(changed)}));
    }
    let strict = |it| json!({"strict": [it]});
    let found = after("put", strict(scanned(json!({"seat": 1}))), strict(json!({"seat": 2})));
    assert_eq!(found, strict(scanned(json!({"seat": 2}))));
}

#[test]
fn a_rewrite_waits_for_the_new_build_unless_it_is_plain_whose_the_new_members_are() {
    let [one, list, map] = ["one", "list", "map"].map(|kind| move |it: Value| json!({kind: it}));
    let (ann, bob, cy) = (used(1, "ann"), fresh(2, "bob"), fresh(3, "cy"));
    let (both, plain) = (list(json!([ann, bob])), fresh(1, "ann"));
    let held = json!({"stage": {"stage": "Held", "seat": 1, "scanned": true}});
    let pair = |it| json!({"pair": [it, 0]});
    let cases = [
        (one(ann.clone()), one(fresh(1, "dee")), Some(one(used(1, "dee")))),
        (pair(ann.clone()), pair(fresh(1, "dee")), Some(pair(used(1, "dee")))),
        (both.clone(), list(json!([bob, plain, cy])), Some(list(json!([bob, ann, cy])))),
        (both.clone(), list(json!([plain, cy])), Some(list(json!([ann, cy])))),
        (both.clone(), list(json!([bob])), Some(list(json!([bob])))),
        (list(json!([bob])), list(json!([cy])), Some(list(json!([cy])))),
        // Ann's ticket has changed, or another has taken its place.
        (both.clone(), list(json!([fresh(9, "dee"), bob])), None),
        (both.clone(), list(json!([fresh(9, "ann"), bob])), None),
        (list(json!([ann, plain])), list(json!([plain])), None),
        (one(ann.clone()), json!({"maybe": plain}), None),
        (map(json!({"a": ann})), map(json!({"b": plain})), None),
        (map(json!({"a": ann, "b": bob})), map(json!({"a": bob, "b": plain})), None),
        (held, json!({"stage": {"stage": "Sold", "seat": 1}}), None),
    ];
    for (stored, rewritten, expected) in cases {
        let world = rolled_back_from(&stored);
        let args = json!({"json": rewritten.to_string()}).to_string();
        let failure = world.call_json("shelf", "a", "put", &args).err();
        let waits = expected.is_none().then_some(Failure::NoSuchMethod);
        assert_eq!(failure, waits, "{stored} to {rewritten}");
        world.deploy(new::app());
        assert_eq!(read(&world), expected.unwrap_or(stored));
    }
}

/// A hall whose tickets go from row to row and from hall to hall.
macro_rules! halls {
    ($($module:ident { $($extra:tt)* })*) => {$(
        mod $module {
            use super::*;

            #[data]
            pub struct Ticket { holder: String, $($extra)* }

            #[derive(State)]
            pub struct Hall { tickets: Table<u8, Ticket>, archive: roost_sdk::List<Ticket> }

            #[class]
            impl Hall {
                pub fn issue(&mut self, seat: u8, ticket: Ticket) {
                    self.tickets.insert(&seat, &ticket);
                }

                pub fn shift(&mut self, turn: &mut Turn<Self>, how: String) {
                    let ticket = self.tickets.get(&1).unwrap();
                    match how.as_str() {
                        "copy" => return self.tickets.insert(&2, &ticket),
                        "move" => self.tickets.insert(&2, &ticket),
                        "archive" => _ = self.archive.push(&ticket),
                        "send" => turn.send("b", Self::CALL.issue(1, ticket)),
                        _ => {
                            self.tickets.remove(&1);
                            return self.tickets.insert(&1, &ticket);
                        }
                    }
                    self.tickets.remove(&1);
                }

                pub fn shift_by_message(&mut self, turn: &mut Turn<Self>) {
                    turn.send("a", Self::CALL.shift("move"));
                }

                pub fn tickets(&self) -> Vec<(u8, Ticket)> {
                    self.tickets.iter().collect()
                }
            }

            pub fn app() -> App {
                App::new().with_class::<Hall>()
            }
        }
    )*};
}

halls! { old_hall {} new_hall { scanned: Option<bool> } }

#[test]
fn a_value_with_new_members_is_moved_only_by_a_build_that_knows_them() {
    let rolled_back = |scanned: Option<bool>| {
        let world = World::new(new_hall::app());
        let args = json!({"seat": 1, "ticket": {"holder": "ann", "scanned": scanned}});
        world.call_json("hall", "a", "issue", &args.to_string()).unwrap();
        world.deploy(old_hall::app());
        world
    };
    for how in ["copy", "move", "archive", "send", "put back"] {
        let shift = |scanned| rolled_back(scanned).call("a", old_hall::Hall::CALL.shift(how));
        assert_eq!(shift(Some(true)), Err(Failure::NoSuchMethod), "{how}");
        assert_eq!(shift(None), Ok(()), "{how}");
    }

    let world = rolled_back(Some(true));
    world.call("b", old_hall::Hall::CALL.shift_by_message()).unwrap();
    world.deploy(new_hall::app());
    let tickets = world.call_json("hall", "a", "tickets", "").unwrap();
    assert_eq!(tickets, r#"[[2,{"holder":"ann","scanned":true}]]"#);
}

shelf! { in_dollars, Price,
    #[data]
    pub struct Price { cents: Option<u32>, dollars: Option<u32>, note: Option<String> }
}

shelf! { in_cents, Price,
    #[data]
    #[serde(from = "Stored")]
    pub struct Price { cents: u32 }

    #[data]
    pub struct Stored { cents: Option<u32>, dollars: Option<u32> }

    impl From<Stored> for Price {
        fn from(Stored { cents, dollars }: Stored) -> Self {
            Self { cents: cents.unwrap_or(0) + 100 * dollars.unwrap_or(0) }
        }
    }
}

#[test]
fn a_member_that_the_build_reads_and_converts_is_not_kept() {
    let world = World::new(in_dollars::app());
    call(&world, "put", &json!({"dollars": 2, "note": "sale"}));
    world.deploy(in_cents::app());
    call(&world, "put", &read(&world));
    assert_eq!(read(&world), json!({"cents": 200}));
    world.deploy(in_dollars::app());
    assert_eq!(read(&world), json!({"cents": 200, "dollars": null, "note": "sale"}));
}

#[derive(Default, Serialize, Deserialize)]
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
