//! Which member is which: namesakes, aliases, members for output only, and the items of arrays.

use std::collections::BTreeMap;
use std::time::Duration;

use roost_sdk::serde_json::{self, Value, json};
use roost_sdk::testing::World;
use roost_sdk::{App, Cell, Class, Effect, State, Table, Turn, class, data};

const HOUR: Duration = Duration::from_hours(1);

/// A module with a class `shop` that takes the type `Order` by a timer, and stores it.
macro_rules! shop {
    ($module:ident, $($item:item)*) => {
        mod $module {
            use super::*;

            $(#[data] $item)*

            #[derive(State)]
            pub struct Shop { orders: Table<u8, Order> }

            #[class]
            impl Shop {
                pub fn later(&mut self, turn: &mut Turn<Self>, order: Order) {
                    turn.set_timer("t", turn.now() + HOUR, Self::CALL.put(order));
                }

                pub fn put(&mut self, order: Order) {
                    self.orders.insert(&1, &order);
                }

                pub fn get(&self) -> Option<Order> {
                    self.orders.get(&1)
                }
            }

            pub fn app() -> App {
                App::new().with_class::<Shop>()
            }
        }
    };
}

fn send(world: &World, method: &str, order: &Value) {
    world.call_json("shop", "a", method, &json!({"order": order}).to_string()).unwrap();
}

fn stored(world: &World) -> Value {
    serde_json::from_str(&world.call_json("shop", "a", "get", "{}").unwrap()).unwrap()
}

shop! { noted, pub struct Order { gift: Gift, note: Option<u8> } pub struct Gift {} }
shop! { unnoted, pub struct Order { gift: Gift } pub struct Gift {} }
shop! { gift_noted, pub struct Order { gift: Gift } pub struct Gift { note: Option<u8> } }

#[test]
fn retiring_a_member_does_not_retire_its_namesake() {
    let (world, order) = (World::new(noted::app()), json!({"gift": {"note": 1}}));
    world.retire("shop.orders.note");
    world.deploy(gift_noted::app());
    send(&world, "later", &order);
    world.deploy(unnoted::app());
    world.advance(HOUR);
    assert_eq!((stored(&world), world.failed().len()), (Value::Null, 1));
    world.deploy(gift_noted::app());
    assert_eq!(stored(&world), order);
}

macro_rules! variants {
    ($($module:ident { $($held:tt)* } { $($sold:tt)* })*) => {$(
        shop! { $module,
            #[serde(tag = "state")]
            pub enum Order { Held { $($held)* }, Sold { cents: u8, $($sold)* } }
        }
    )*};
}

variants! { held_noted { note: Option<u8> } {} neither {} {} sold_noted {} { note: Option<u8> } }

#[test]
fn a_retired_name_is_guarded_when_another_variant_takes_it() {
    let (world, order) =
        (World::new(held_noted::app()), json!({"state": "Sold", "cents": 9, "note": 1}));
    world.retire("shop.orders.note");
    world.deploy(sold_noted::app());
    send(&world, "put", &order);
    world.deploy(neither::app());
    let args = json!({"order": {"state": "Sold", "cents": 9}}).to_string();
    assert!(world.call_json("shop", "a", "put", &args).is_err());
    world.deploy(sold_noted::app());
    assert_eq!(stored(&world), order);
}

macro_rules! trees {
    ($($module:ident { $($note:tt)* })*) => {$(
        shop! { $module,
            pub struct Order { parts: BTreeMap<String, (u8, Part)> }
            pub struct Part { within: Vec<Part>, $($note)* }
        }
    )*};
}

trees! { noted_tree { note: Option<u8> } bare_tree {} }

#[test]
fn a_member_is_retired_under_any_key_and_at_any_depth_of_a_recursion() {
    let world = World::new(noted_tree::app());
    let part = json!({"within": [{"within": [], "note": 1}], "note": 2});
    send(&world, "later", &json!({"parts": {"key": [0, part]}}));
    world.retire("shop.orders.parts.1.note");
    world.deploy(bare_tree::app());
    world.advance(HOUR);
    assert_eq!(stored(&world), json!({"parts": {"key": [0, {"within": [{"within": []}]}]}}));
}

shop! { linked,
    #[serde(untagged)]
    pub enum Id { Number(u64), Text(String) }

    pub struct Order {
        pub id: Id,
        #[serde(skip_deserializing)]
        pub links: BTreeMap<String, String>,
        #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
        pub total: Option<u64>,
    }
}

impl Effect for linked::Order {
    const NAME: &'static str = "ship";
    type Output = ();
}

#[derive(State)]
struct Depot {}

#[class]
impl Depot {
    pub fn begin(&mut self, turn: &mut Turn<Self>) {
        let links = BTreeMap::from([("receipt".into(), "/r/7".into())]);
        let order = linked::Order { id: linked::Id::Number(7), links, total: None };
        turn.run(order.clone());
        turn.send("a", linked::Shop::CALL.put(linked::Order { total: Some(9), ..order }));
    }
}

#[test]
fn a_member_for_output_only_stops_neither_work_nor_writes() {
    let world = World::new(linked::app().with_class::<Depot>());
    world.call("d", Depot::CALL.begin()).unwrap();
    assert!(world.take_effect::<linked::Order>().is_some());
    assert_eq!(stored(&world)["id"], 7);

    #[derive(State)]
    struct Till {
        last: Cell<Option<linked::Order>>,
    }

    #[class]
    impl Till {
        pub fn ring(&mut self) {
            let links = BTreeMap::from([("receipt".into(), "/r/7".into())]);
            self.last.set(&Some(linked::Order {
                id: linked::Id::Number(7),
                links,
                total: Some(9),
            }));
        }
    }

    assert_eq!(World::new(App::new().with_class::<Till>()).call("t", Till::CALL.ring()), Ok(()));
}

macro_rules! refunds {
    ($(#[$alias:meta])* $cents:ident) => {{
        #[data]
        #[serde(tag = "way")]
        enum Refund {
            Card { $(#[$alias])* $cents: Option<u64> },
        }

        #[derive(State)]
        struct Books {}

        #[class]
        impl Books {
            pub fn refund(&mut self, refund: Refund) -> Option<u64> {
                let Refund::Card { $cents } = refund;
                $cents
            }
        }

        App::new().with_class::<Books>()
    }};
}

#[test]
fn an_alias_is_seen_inside_a_tagged_enum() {
    let world = World::new(refunds!(cents));
    assert!(
        world
            .try_deploy(refunds!(
                #[serde(alias = "other")]
                amount
            ))
            .is_err()
    );
    world.deploy(refunds!(
        #[serde(alias = "cents", alias = "other")]
        amount
    ));
    let args = r#"{"refund": {"way": "Card", "cents": 9}}"#;
    assert_eq!(world.call_json("books", "b", "refund", args).unwrap(), "9");
}

shop! { grid,
    pub struct Order([[Seat; 32]; 32]);
    pub struct Seat { price: u32, holder: Option<String> }
}

#[test]
fn the_details_of_a_grid_are_those_of_one_item() {
    let build = grid::app().description();
    let manifest = serde_json::to_string(&build.manifest).unwrap().len();
    let details = serde_json::to_string(&build).unwrap().len() - manifest;
    assert!(details < 5000, "{details} bytes");
}

#[test]
fn an_effect_does_not_wait_for_an_output_only_member_that_may_be_left_out() {
    #[derive(State)]
    struct Dock {}

    #[class]
    impl Dock {
        pub fn ship(&mut self, turn: &mut Turn<Self>) {
            let (id, links) = (linked::Id::Number(7), BTreeMap::new());
            turn.run(linked::Order { id, links, total: Some(9) });
        }
    }

    let world = World::new(App::new().with_class::<Dock>());
    world.call("d", Dock::CALL.ship()).unwrap();
    assert!(world.take_effect::<linked::Order>().is_some(), "the effect is kept");
}

#[test]
fn nor_does_one_that_has_a_flattened_member() {
    #[data]
    struct Parcel {
        #[serde(flatten)]
        gift: noted::Gift,
        #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
        total: Option<u64>,
    }

    impl Effect for Parcel {
        const NAME: &'static str = "post";
        type Output = ();
    }

    #[derive(State)]
    struct Dock {}

    #[class]
    impl Dock {
        pub fn post(&mut self, turn: &mut Turn<Self>, total: Option<u64>) {
            turn.run(Parcel { gift: noted::Gift {}, total });
        }
    }

    let world = World::new(App::new().with_class::<Dock>());
    world.call("d", Dock::CALL.post(None)).unwrap();
    assert!(world.take_effect::<Parcel>().is_some());
    world.call("d", Dock::CALL.post(Some(9))).unwrap();
    assert!(world.take_effect::<Parcel>().is_some(), "the effect is kept");
}
