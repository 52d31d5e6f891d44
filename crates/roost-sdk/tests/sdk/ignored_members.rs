//! serde reads a flattened option as `None` if anything in it fails, and an untagged enum as the first
//! variant that does not fail. Neither may lose a member.

use std::collections::BTreeMap;
use std::time::Duration;

use roost_sdk::serde_json::{self, Value, json};
use roost_sdk::testing::World;
use roost_sdk::{App, Cell, Class, Outcome, State, Table, Turn, class, data};

use crate::lacking_members::{WAITS, call, get, put, shelf};
use crate::shapes::assert_refused;

/// serde reads no integer key in a flattened struct.
#[data]
struct Booking {
    guests: BTreeMap<u32, String>,
}

#[data]
struct Order {
    #[serde(flatten)]
    booking: Option<Booking>,
}

#[derive(State)]
struct Desk {
    order: Cell<Option<Order>>,
    refusal: Cell<Option<String>>,
}

#[class]
impl Desk {
    pub fn pass(&mut self, turn: &mut Turn<Self>, way: String, guests: u32) {
        match way.as_str() {
            "row" => self.keep(self.give(guests)),
            "message" => turn.send("b", Self::CALL.keep(self.give(guests))),
            _ => turn.ask("b", Self::CALL.give(guests), Self::CALL.hear()),
        }
    }

    pub fn keep(&mut self, order: Order) {
        self.order.set(&Some(order));
    }

    pub fn give(&self, guests: u32) -> Order {
        let guests = (0..guests).map(|seat| (seat, "bob".into())).collect();
        Order { booking: Some(Booking { guests }) }
    }

    #[roost(internal)]
    fn hear(&mut self, outcome: Outcome<Order>) {
        self.refusal.set(&outcome.err().map(|why| why.to_string()));
    }

    pub fn refusal(&self) -> Option<String> {
        self.refusal.get()
    }
}

#[test]
fn a_flattened_option_that_would_read_back_as_none_is_refused() {
    for way in ["row", "message", "reply"] {
        let failure_with = |guests| {
            let world = World::new(App::new().with_class::<Desk>());
            let failure = world.call("a", Desk::CALL.pass(way, guests)).err();
            failure.map(|it| it.to_string()).or(world.call("a", Desk::CALL.refusal()).unwrap())
        };
        assert_eq!(failure_with(0), None);
        let why = failure_with(1).unwrap_or_default();
        assert!(why.ends_with(".guests` would be lost"), "{way}: {why:?}");
    }
}

macro_rules! profiles {
    ($($module:ident { $($member:tt)* })*) => {$(
        shelf! { $module,
            pub type Thing = Vec<Profile>;

            #[data]
            pub struct Profile { name: String, #[serde(flatten)] address: Option<Address> }

            #[data]
            pub struct Address { $($member)* }

            #[derive(State)]
            pub struct Post { sent: Cell<Thing> }

            #[class]
            impl Post {
                pub fn later(&mut self, turn: &mut Turn<Self>, to: Thing) {
                    turn.set_timer("t", turn.now() + HOUR, Self::CALL.send(to));
                }

                pub fn send(&mut self, to: Thing) {
                    self.sent.set(&to);
                }

                pub fn sent(&self) -> Value {
                    json!(self.sent.get())
                }
            }
        }
    )*};
}

const HOUR: Duration = Duration::from_hours(1);

profiles! {
    plain { city: String, #[serde(default)] floor: u8 }
    zipped { city: String, #[serde(default)] floor: u8, zip: String }
    terse { city: String, #[serde(default, skip_serializing_if = "is_zero")] floor: u8 }
    lax { floor: u8, #[serde(default, skip_serializing_if = "is_zero")] zip: u8 }
    lofty { #[serde(default, skip_serializing_if = "is_low")] floor: u8, zip: u8 }
}

fn is_low(floor: &u8) -> bool {
    *floor < 10
}

fn is_zero(number: &u8) -> bool {
    *number == 0
}

fn profiles() -> Value {
    json!([{"name": "bob"}, {"name": "ann", "city": "Troy", "floor": 0}])
}

fn deployed([first, second]: [fn() -> App; 2], stored: &Value) -> World {
    let world = World::new(first());
    put(&world, stored).unwrap();
    world.deploy(second());
    world
}

#[track_caller]
fn assert_waits(builds: [fn() -> App; 2], stored: Value) {
    let world = deployed(builds, &stored);
    assert_eq!(get(&world), WAITS);
    assert_eq!(call(&world, "rewrite", json!({})), WAITS);
    world.deploy(builds[0]());
    assert_eq!(get(&world), Ok(stored));
}

#[track_caller]
fn assert_goes_on(builds: [fn() -> App; 2], stored: Value) {
    assert_eq!(call(&deployed(builds, &stored), "rewrite", json!({})), Ok(Value::Null));
}

#[test]
fn a_row_waits_if_a_flattened_option_now_requires_what_it_lacks() {
    assert_waits([plain::app, zipped::app], profiles());
    assert_goes_on([plain::app, zipped::app], json!([{"name": "bob"}]));
}

#[test]
fn so_does_a_timer() {
    let world = World::new(App::new().with_class::<plain::Post>());
    world.call_json("post", "a", "later", &json!({"to": profiles()}).to_string()).unwrap();
    world.deploy(App::new().with_class::<zipped::Post>());
    world.advance(HOUR);
    world.deploy(App::new().with_class::<terse::Post>());
    assert_eq!(world.call("a", terse::Post::CALL.sent()).unwrap()[1]["city"], "Troy");
}

#[test]
fn such_a_row_can_be_overwritten_or_its_members_retired() {
    let world = deployed([plain::app, zipped::app], &profiles());
    put(&world, &json!([])).unwrap();
    let world = deployed([plain::app, zipped::app], &profiles());
    world.retire("shelf.things.city");
    assert_eq!(get(&world), WAITS);
    world.retire("shelf.things.floor");
    assert_eq!(get(&world), Ok(json!([{"name": "bob"}, {"name": "ann"}])));
}

#[test]
fn a_member_that_is_read_and_only_left_out_holds_nothing_up() {
    assert_goes_on([plain::app, terse::app], profiles());
}

macro_rules! payments {
    ($($module:ident $(#[$option:meta])? { $($member:tt)* })*) => {$(
        shelf! { $module,
            #[data]
            $(#[$option])?
            pub struct Card { cents: u64, $($member)* }

            #[data]
            #[serde(untagged)]
            pub enum Thing { Card(Card), Voucher { code: String, cents: u64 }, Other(Value) }
        }
    )*};
}

payments! {
    required { last4: String }
    defaulted { #[serde(default)] last4: String }
    unwritten { #[serde(default, skip_serializing_if = "String::is_empty")] last4: String }
    strict #[serde(deny_unknown_fields)] { #[serde(default)] last4: String }
}

#[test]
fn a_row_waits_if_an_earlier_variant_now_takes_it() {
    for first in [required::app, strict::app] {
        assert_waits([first, defaulted::app], json!({"code": "GIFT", "cents": 5000}));
        assert_waits([first, defaulted::app], json!({"iban": "DE02", "cents": 5000}));
        assert_goes_on([first, defaulted::app], json!({"last4": "4242", "cents": 5000}));
    }
}

/// At the same schema, this change is refused.
fn unwritten_at_schema_2() -> App {
    #[derive(State)]
    struct Shelf {
        things: Table<u8, unwritten::Thing>,
    }

    #[class(schema = 2)]
    impl Shelf {
        #[roost(migrate)]
        fn migrate(&mut self, _from: u32) {}

        pub fn get(&self) -> Value {
            json!(self.things.get(&1))
        }
    }

    App::new().with_class::<Shelf>()
}

#[test]
fn so_does_one_of_a_last_variant_for_any_json_though_the_earlier_one_adds_nothing() {
    let (card, transfer) = (json!({"last4": "1", "cents": 5}), json!({"iban": "DE02", "cents": 5}));
    assert!(World::new(required::app()).try_deploy(unwritten::app()).is_err());
    assert_eq!(get(&deployed([required::app, unwritten_at_schema_2], &card)), Ok(card));
    let world = deployed([required::app, unwritten_at_schema_2], &transfer);
    assert_eq!(get(&world), WAITS);
    world.retire("shelf.things.iban");
    assert_eq!(get(&world), Ok(json!({"cents": 5})));
}

#[test]
fn so_does_one_that_a_strict_variant_used_to_pass_over() {
    assert_waits([strict::app, defaulted::app], json!({"iban": "DE02", "cents": 5, "last4": "1"}));
}

#[test]
fn past_schema_1_such_a_variant_stays_strict_until_it_is_retired() {
    let advice = "keep `deny_unknown_fields`, or run `roost retire shelf.things` first";
    assert_refused([strict::app(), unwritten_at_schema_2()], advice);
    assert_refused([strict::app(), defaulted::app(), unwritten_at_schema_2()], advice);
    let world = World::new(strict::app());
    world.retire("shelf.things");
    assert_eq!(world.try_deploy(unwritten_at_schema_2()), Ok(()));
}

/// A build whose rows are an untagged enum with these variants.
macro_rules! till {
    ($schema:tt, $($variants:tt)*) => {{
        #[data]
        #[serde(untagged)]
        enum Payment { $($variants)* }

        #[derive(State)]
        struct Till { payments: Table<u8, Payment> }

        #[class(schema = $schema)]
        impl Till {
            #[roost(migrate)]
            fn migrate(&mut self, _from: u32) {}

            pub fn count(&self) -> usize {
                self.payments.iter().count()
            }
        }

        App::new().with_class::<Till>()
    }};
}

#[data]
#[serde(deny_unknown_fields)]
struct StrictCard {
    cents: u64,
}

#[data]
struct LaxCard {
    cents: u64,
}

#[data]
#[serde(deny_unknown_fields)]
struct Gift {
    code: String,
}

#[data]
struct Cash {
    notes: u8,
}

#[test]
fn nor_may_it_turn_lax_at_another_position() {
    let first = || till!(2, Card(StrictCard), Cash(Cash), Other(Value));
    let advice = "keep `deny_unknown_fields`, or run `roost retire till.payments` first";
    let swapped = || till!(3, Gift(Gift), Card(LaxCard), Other(Value));
    assert_refused([first(), swapped()], advice);
    let shifted = till!(3, Gift(Gift), Cash(Cash), Card(LaxCard), Other(Value));
    assert_refused([first(), shifted], advice);

    let extended = till!(3, Card(StrictCard), Cash(Cash), Gift(Gift), Other(Value));
    assert_eq!(World::new(first()).try_deploy(extended), Ok(()));
    let world = World::new(first());
    world.retire("till.payments");
    assert_eq!(world.try_deploy(swapped()), Ok(()));
    assert_eq!(world.try_deploy(swapped()), Ok(()), "and it may restart");
}

#[test]
fn nor_may_exact_json_become_a_value_at_another_position() {
    let builds = [
        till!(2, Gift(Gift), Other(roost_sdk::Json)),
        till!(3, Gift(Gift), Card(StrictCard), Other(Value)),
    ];
    assert_refused(builds, "keep `Json`");
}

#[test]
fn a_row_waits_however_many_values_are_rightly_skipped() {
    let read_after = |skipped: u8| {
        let low = (0..skipped).map(|floor| json!({"name": "bob", "floor": floor, "zip": 1}));
        let stored = low.chain([json!({"name": "ann", "floor": 50})]).collect();
        get(&deployed([lax::app, lofty::app], &stored))
    };
    assert_eq!(read_after(7), WAITS);
    assert_eq!(read_after(8), WAITS);
    assert_eq!(read_after(10), WAITS);
}

macro_rules! towers {
    ($($module:ident { $($floor:tt)* })*) => {$(
        shelf! { $module,
            #[data]
            pub struct Thing { name: String, flats: Vec<BTreeMap<String, Flat>> }

            #[data]
            pub struct Flat { #[serde(default, $($floor)*)] floor: i32 }
        }
    )*};
}

towers! { with_cellars {} without_cellars { skip_serializing_if = "is_below_1" } }

fn is_below_1(number: &i32) -> bool {
    *number < 1
}

#[test]
fn thousands_of_skipped_values_hold_a_row_up_only_if_they_cannot_all_be_proved() {
    let builds = [with_cellars::app, without_cellars::app];
    let flats = || (1..3000).map(|nth| (nth.to_string(), json!({"floor": -nth})));
    let in_a_list = Value::from_iter(flats().map(|it| Value::from_iter([it])));
    assert_goes_on(builds, json!({"name": "", "flats": in_a_list}));
    assert_goes_on(builds, json!({"name": "", "flats": [Value::from_iter(flats())]}));
    assert_waits(builds, json!({"name": "a".repeat(20_000), "flats": in_a_list}));
}
