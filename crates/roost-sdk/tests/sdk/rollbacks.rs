//! Ordinary serde types go through deploys and rollbacks at random, and by every way that a value
//! can travel. Each value that was acknowledged must read back as it was written, and nothing may wait
//! while the newest build so far is running. Members are retired too, and come back. Clients read values
//! under one build, and write them back under another.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use fastrand::Rng;
use roost_sdk::serde_json::{self, Value, json};
use roost_sdk::testing::World;
use roost_sdk::{App, Class, Effect, Failure, Outcome, State, Table, Turn, class, data};
use schemars::JsonSchema;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const SEEDS: u64 = 60;
const STEPS: usize = 80;
const HOUR: Duration = Duration::from_hours(1);
/// Each member that later builds add to every struct, by the first build that has it.
const ADDED: [(usize, &str); 3] = [(1, "note"), (2, "limit"), (2, "tags")];

/// One build of a depot, whose types all have the members in `$added`.
macro_rules! depot {
    ($module:ident, $derive:meta, { $($added:tt)* } $($method:item)*) => {
        mod $module {
            use super::*;

            #[$derive]
            #[derive(Eq, Hash)]
            pub struct Leaf { name: String, extras: BTreeMap<String, u8>, $($added)* }

            #[$derive]
            #[serde(deny_unknown_fields)]
            pub struct Strict { leaf: Leaf, $($added)* }

            #[$derive]
            pub struct Tree { children: Vec<Tree>, $($added)* }

            #[$derive]
            pub enum Plain { Empty, One(Leaf), Pair(u8, Leaf), Named { leaf: Leaf, $($added)* } }

            #[$derive]
            #[serde(tag = "state")]
            pub enum Tagged { Noted { note: Option<String> }, Paid { cents: u64, $($added)* } }

            #[$derive]
            #[serde(tag = "state", content = "data")]
            pub enum Adjacent { Held(Leaf), Sold { cents: u64, $($added)* } }

            #[$derive]
            #[serde(untagged)]
            pub enum Untagged { Paid { cents: u64, $($added)* }, Named(Leaf), Code(String) }

            #[$derive]
            pub struct Flat { count: u8, #[serde(flatten)] leaf: Leaf }

            #[$derive]
            #[serde(tag = "state")]
            pub enum Boxed { Many { map: HashMap<String, (u8, Leaf)> } }

            #[$derive]
            pub struct Thing {
                visits: u64,
                #[serde(default = "blank::<Leaf>", skip_serializing_if = "is_blank")]
                skipped: Leaf,
                set: HashSet<Leaf>,
                map: HashMap<String, Leaf>,
                strict: Option<Strict>,
                tree: Option<Tree>,
                plain: Vec<Plain>,
                tagged: Vec<Tagged>,
                adjacent: Vec<Adjacent>,
                untagged: Vec<Untagged>,
                flat: Option<Flat>,
                pairs: Option<Vec<(u8, Leaf)>>,
                array: Option<[Leaf; 6]>,
                boxed: Option<Boxed>,
            }

            impl Effect for Thing {
                const NAME: &'static str = "ship";
                type Output = Self;
            }

            #[derive(State)]
            pub struct Depot { things: Table<u64, Thing> }

            #[class]
            impl Depot {
                $($method)*

                pub fn put(&mut self, slot: u64, json: String) {
                    self.things.insert(&slot, &serde_json::from_str(&json).unwrap());
                }

                pub fn visit(&mut self, slot: u64) {
                    let thing = self.things.get(&slot).unwrap();
                    self.things.insert(&slot, &Thing { visits: thing.visits + 1, ..thing });
                }

                pub fn shift(&mut self, turn: &mut Turn<Self>, slot: u64, to: u64, by: String) {
                    if by == "ask" {
                        return turn.ask(turn.id(), Self::CALL.take(slot), Self::CALL.on_taken(to));
                    }
                    let (thing, later) = (self.take(slot), turn.now() + HOUR);
                    match &by[..] {
                        "hand" => self.store(to, thing),
                        "message" => turn.send(turn.id(), Self::CALL.store(to, thing)),
                        "timer" => turn.set_timer(&to.to_string(), later, Self::CALL.store(to, thing)),
                        _ => turn.run_then(thing, Self::CALL.on_taken(to)),
                    }
                }

                #[roost(internal)]
                fn take(&mut self, slot: u64) -> Thing {
                    let thing = self.things.get(&slot).unwrap();
                    self.things.remove(&slot);
                    thing
                }

                #[roost(internal)]
                fn store(&mut self, slot: u64, thing: Thing) {
                    self.things.insert(&slot, &thing);
                }

                #[roost(internal)]
                fn on_taken(&mut self, slot: u64, outcome: Outcome<Thing>) {
                    match outcome {
                        Err(why) if why.to_string().contains("discarded") => {}
                        outcome => self.store(slot, outcome.unwrap()),
                    }
                }

                pub fn get(&self, slot: u64) -> Option<Thing> {
                    self.things.get(&slot)
                }

                pub fn all(&self) -> String {
                    serde_json::to_string(&BTreeMap::from_iter(self.things.iter())).unwrap()
                }
            }

            pub const BUILD: Build = Build {
                app: || App::new().with_class::<Depot>().with_effect(async |_, it: Thing| Ok(it)),
                ship: |world| {
                    let Some(effect) = world.take_effect::<Thing>() else { return false };
                    let copy = serde_json::from_value(json!(effect.args)).unwrap();
                    effect.succeed(copy);
                    true
                },
            };
        }
    };
}

/// Three builds, each with all that the one before has.
macro_rules! depots {
    ([$first:ident, $second:ident, $third:ident], $derive:meta, $($method:item)*) => {
        depot!($first, $derive, {} $($method)*);
        depot!($second, $derive, { note: Option<String> } $($method)*);
        depot!($third, $derive, {
            note: Option<String>,
            #[serde(default = "ten", skip_serializing_if = "is_ten")]
            limit: Option<u8>,
            #[serde(default, skip_serializing_if = "Vec::is_empty")]
            tags: Vec<u8>,
        } $($method)*);
    };
}

depots!(
    [first, second, third],
    data,
    pub fn put_whole(&mut self, slot: u64, thing: Thing) {
        self.store(slot, thing);
    }
);
depots!(
    [plain_first, plain_second, plain_third],
    derive(Debug, PartialEq, Serialize, Deserialize, JsonSchema),
);

struct Build {
    app: fn() -> App,
    /// Ends the oldest effect that the build can run, if there is one.
    ship: fn(&World) -> bool,
}

/// A leaf whose added members are all as if they were missing.
fn blank<Leaf: DeserializeOwned>() -> Leaf {
    serde_json::from_value(json!({"name": "", "extras": {}})).unwrap()
}

fn is_blank<Leaf: DeserializeOwned + PartialEq>(leaf: &Leaf) -> bool {
    *leaf == blank()
}

fn ten() -> Option<u8> {
    Some(10)
}

fn is_ten(limit: &Option<u8>) -> bool {
    *limit == ten()
}

/// Makes things for one build. Few have a newer member, so that each is often the only one.
struct Maker<'a> {
    rng: &'a mut Rng,
    build: usize,
}

impl Maker<'_> {
    fn with_added(&mut self, mut object: Value) -> Value {
        for (since, name) in ADDED {
            if since <= self.build && self.rng.u8(..12) == 0 {
                object[name] = match name {
                    "note" => json!(self.word()),
                    "limit" => json!(self.rng.bool().then_some(3)),
                    _ => json!([self.rng.u8(..)]),
                };
            }
        }
        object
    }

    /// Some are the names of members too.
    fn word(&mut self) -> &'static str {
        self.rng.choice(["", "note", "limit", "ann", "a\"{"]).unwrap()
    }

    fn leaf(&mut self) -> Value {
        let extras = BTreeMap::from_iter(self.some(|it| (it.word(), it.rng.u8(..2))));
        let leaf = json!({"name": self.word(), "extras": extras});
        self.with_added(leaf)
    }

    fn tree(&mut self, depth: u8) -> Value {
        let children = if depth == 0 { Vec::new() } else { self.some(|it| it.tree(depth - 1)) };
        self.with_added(json!({"children": children}))
    }

    fn some<T>(&mut self, make: impl Fn(&mut Self) -> T) -> Vec<T> {
        (0..self.rng.u8(..3)).map(|_| make(self)).collect()
    }

    /// Now and then it has hundreds of entries, which come first and have no newer member.
    fn large_map(&mut self, entry: fn(Value) -> Value) -> Value {
        let count = if self.rng.u8(..20) == 0 { 270 } else { 0 };
        let blanks = (0..count).map(|nth| (format!("#{nth}"), json!({"name": "", "extras": {}})));
        let leaves = blanks.chain(self.some(|it| (format!("k{}", it.word()), it.leaf())));
        let mut map: Value = leaves.map(|(key, leaf)| (key, entry(leaf))).collect();
        if self.rng.bool() {
            map[self.word()] = entry(self.leaf());
        }
        map
    }

    fn one_of<const N: usize>(&mut self, makers: [fn(&mut Self) -> Value; N]) -> Value {
        json!(self.some(|it| makers[it.rng.usize(..N)](it)))
    }

    fn part(&mut self, name: &str) -> Value {
        match name {
            "skipped" => self.with_added(json!({"name": "", "extras": {}})),
            "set" => json!(self.some(Self::leaf)),
            "map" => self.large_map(|leaf| leaf),
            "pairs" => json!(self.some(|it| (1, it.leaf()))),
            "array" => json!([(); 6].map(|()| self.leaf())),
            "boxed" => json!({"state": "Many", "map": self.large_map(|it| json!([1, it]))}),
            "strict" => {
                let strict = json!({"leaf": self.leaf()});
                self.with_added(strict)
            }
            "tree" => self.tree(2),
            "plain" => self.one_of([
                |_| json!("Empty"),
                |it| json!({"One": it.leaf()}),
                |it| json!({"Pair": [1, it.leaf()]}),
                |it| json!({"Named": it.with_added(json!({"leaf": {"name": "", "extras": {}}}))}),
            ]),
            "tagged" => self.one_of([
                |it| json!({"state": "Noted", "note": it.word()}),
                |it| it.with_added(json!({"state": "Paid", "cents": 900})),
            ]),
            "adjacent" => self.one_of([
                |it| json!({"state": "Held", "data": it.leaf()}),
                |it| json!({"state": "Sold", "data": it.with_added(json!({"cents": 900}))}),
            ]),
            "untagged" => self.one_of([
                |it| it.with_added(json!({"cents": 9})),
                Self::leaf,
                |it| json!(it.word()),
            ]),
            _ => {
                let mut flat = self.leaf();
                flat["count"] = json!(1);
                flat
            }
        }
    }

    fn thing(&mut self) -> Value {
        let mut thing = json!({
            "visits": 0, "set": [], "map": {}, "plain": [], "tagged": [], "adjacent": [], "untagged": [],
        });
        let parts =
            "skipped set map strict tree plain tagged adjacent untagged flat pairs array boxed";
        for name in self.rng.choose_multiple(parts.split(' '), 2) {
            thing[name] = self.part(name);
        }
        thing
    }
}

/// Leaves work and rows of the newest build to the oldest, in another object, and retires whatever
/// their errors name until all of it has run. Returns how many names that took.
fn retire_all(world: &World, builds: &[Build; 3], rng: &mut Rng) -> usize {
    let call = |method, args: Value| world.call_json("depot", "gone", method, &args.to_string());
    world.deploy((builds[2].app)());
    for (slot, by) in ["timer", "effect", "timer", "effect"].into_iter().enumerate() {
        let json = Maker { rng, build: 2 }.thing().to_string();
        call("put", json!({"slot": slot, "json": json})).unwrap();
        call("shift", json!({"slot": slot, "to": slot, "by": by})).unwrap();
        call("put", json!({"slot": slot + 10, "json": json})).unwrap();
    }
    world.deploy((builds[0].app)());
    for slot in 10..14 {
        call("shift", json!({"slot": slot, "to": slot, "by": "ask"})).unwrap();
    }
    world.advance(HOUR);
    for retired in 0..200 {
        while (builds[0].ship)(world) {}
        let Some(work) = world.failed().pop() else { return retired };
        match work.error.strip_prefix("this build lacks the property `") {
            Some(path) => world.retire(path.trim_end_matches('`')),
            // A strict type cannot read such work at all.
            None if work.error.contains("unknown field") => world.discard(&work),
            None => panic!("{work:?}"),
        }
    }
    panic!("retiring does not free {:?}", world.failed());
}

/// How clients send back what they have read.
#[derive(Clone, Copy, PartialEq)]
enum WriteBack {
    /// No method takes a thing, so no read may wait.
    Never,
    AsThing,
    /// The planted bug: no argument shows the members, so reads go on without them.
    AsText,
}

/// Returns how many calls an older build served, and how many it left to wait.
fn run(seed: u64, builds: &[Build; 3], write_back: WriteBack) -> [usize; 2] {
    let takes_things = write_back == WriteBack::AsThing;
    let (mut rng, newest) = (Rng::with_seed(seed), builds.len() - 1);
    let (world, mut running, mut highest) = (World::new((builds[0].app)()), 0, 0);
    if seed % 2 == 1 {
        assert!(retire_all(&world, builds, &mut rng) > 0, "seed {seed}");
        (running, highest) = (newest, newest);
        world.deploy((builds[newest].app)());
    }
    // What each slot is to hold in the end, and the slots that surely hold it now.
    let (mut expected, mut settled) = (BTreeMap::<u64, Value>::new(), Vec::new());
    // What a client has read of a slot, and what the slot held then.
    let (mut counts, mut copies) = ([0; 2], Vec::<(u64, Value, Value)>::new());
    for fresh in 0..STEPS as u64 {
        let mut call = |method: &str, args: Value| {
            let outcome = world.call_json("depot", "d", method, &args.to_string());
            let may_wait = running < highest && outcome == Err(Failure::NoSuchMethod);
            assert!(outcome.is_ok() || may_wait, "seed {seed}: {method} {args}: {outcome:?}");
            counts[usize::from(may_wait)] += usize::from(running < highest);
            outcome.is_ok()
        };
        match (rng.u8(..13), rng.choice(settled.clone())) {
            (0, _) => {
                running = rng.usize(..builds.len());
                highest = highest.max(running);
                world.deploy((builds[running].app)());
            }
            (1, _) => world.advance(HOUR / 2),
            (2, _) => drop((builds[running].ship)(&world)),
            (3 | 4, Some(slot)) => {
                if call("visit", json!({"slot": slot})) {
                    let visits = &mut expected.get_mut(&slot).unwrap()["visits"];
                    *visits = json!(visits.as_u64().unwrap() + 1);
                }
            }
            (5 | 6, Some(slot)) => {
                let by = rng.choice(["hand", "message", "timer", "effect", "ask"]).unwrap();
                if call("shift", json!({"slot": slot, "to": fresh, "by": by})) {
                    let thing = expected.remove(&slot).unwrap();
                    expected.insert(fresh, thing);
                    settled.retain(|&other| other != slot);
                    settled.extend((by == "hand").then_some(fresh));
                }
            }
            (7 | 8, Some(slot)) => {
                match world.call_json("depot", "d", "get", &json!({"slot": slot}).to_string()) {
                    Ok(copy) => {
                        copies.push((slot, copy.parse().unwrap(), expected[&slot].clone()));
                    }
                    Err(why) => assert!(takes_things && running < highest, "seed {seed}: {why}"),
                }
            }
            (9, _) if write_back != WriteBack::Never && !copies.is_empty() => {
                let (slot, copy, thing) = copies.swap_remove(rng.usize(..copies.len()));
                let slot = if settled.contains(&slot) && rng.bool() { slot } else { fresh };
                let is_stored = match takes_things {
                    true => call("put_whole", json!({"slot": slot, "thing": copy})),
                    false if running < highest => false,
                    false => call("put", json!({"slot": slot, "json": copy.to_string()})),
                };
                if is_stored && expected.insert(slot, thing).is_none() {
                    settled.push(slot);
                }
            }
            (_, taken) => {
                let slot = taken.filter(|_| rng.u8(..3) == 0).unwrap_or(fresh);
                // A client may be as new as any build. Text is parsed by the handler itself.
                let is_whole = takes_things && rng.bool();
                let thing =
                    Maker { rng: &mut rng, build: if is_whole { highest } else { running } }
                        .thing();
                let is_stored = match is_whole {
                    true => call("put_whole", json!({"slot": slot, "thing": thing})),
                    false => call("put", json!({"slot": slot, "json": thing.to_string()})),
                };
                if is_stored && expected.insert(slot, thing).is_none() {
                    settled.push(slot);
                }
            }
        }
        if running == highest {
            assert_eq!(world.failed(), [], "seed {seed}: work waits for no newer build");
        }
    }

    world.deploy((builds[newest].app)());
    while (builds[newest].ship)(&world) {}
    world.advance(HOUR);
    assert_eq!(world.failed(), [], "seed {seed}");
    let found = world.call("d", third::Depot::CALL.all()).unwrap();
    let found: BTreeMap<u64, third::Thing> = serde_json::from_str(&found).unwrap();
    assert!(found.keys().eq(expected.keys()), "seed {seed}: a value is lost or doubled");
    for (slot, thing) in expected {
        assert_eq!(
            found[&slot],
            serde_json::from_value(thing).unwrap(),
            "seed {seed}: a member is lost"
        );
    }
    counts
}

fn run_seeds(builds: &[Build; 3], write_back: WriteBack) {
    let counts = (0..SEEDS).map(|seed| run(seed, builds, write_back));
    let [served, waited] = counts.fold([0, 0], |sum, it| [sum[0] + it[0], sum[1] + it[1]]);
    assert!(served > waited && waited > 20, "older builds served {served}, and {waited} waited");
}

#[test]
fn every_acknowledged_value_reads_back_as_written() {
    run_seeds(&[first::BUILD, second::BUILD, third::BUILD], WriteBack::AsThing);
}

#[test]
fn so_does_every_value_of_a_type_that_derives_its_own_schema() {
    run_seeds(&[plain_first::BUILD, plain_second::BUILD, plain_third::BUILD], WriteBack::Never);
}

#[test]
#[should_panic(expected = "a member is lost")]
fn a_read_that_leaves_out_a_member_is_caught() {
    run_seeds(&[plain_first::BUILD, plain_second::BUILD, plain_third::BUILD], WriteBack::AsText);
}
