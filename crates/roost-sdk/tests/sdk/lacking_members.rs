//! A turn that meets a stored member which its build lacks changes nothing, and waits.

use std::collections::BTreeMap;

use roost_sdk::edge::{self, Edge, Problem, Response, Route};
use roost_sdk::http::Request;
use roost_sdk::serde_json::{self, Value, json};
use roost_sdk::testing::World;
use roost_sdk::{App, Class, Failure, Json, Opaque, Outcome, State, Table, Turn, class, data};

pub const WAITS: Outcome<Value> = Err(Failure::NoSuchMethod);

/// A module with a class `shelf` that stores the type `Thing`, and moves it about.
macro_rules! shelf {
    ($module:ident, $($item:item)*) => {
        mod $module {
            use super::*;

            $($item)*

            #[derive(State)]
            pub struct Shelf { things: Table<u8, Thing> }

            #[class]
            impl Shelf {
                pub fn put(&mut self, json: String) {
                    self.things.insert(&1, &serde_json::from_str(&json).unwrap());
                }

                pub fn replace(&mut self, json: String) {
                    self.things.remove(&1);
                    self.put(json);
                }

                pub fn rewrite(&mut self) {
                    self.things.insert(&1, &self.things.get(&1).unwrap());
                }

                pub fn shift(&mut self) {
                    let thing = self.take();
                    self.things.insert(&2, &thing);
                }

                pub fn fetch(&mut self, turn: &mut Turn<Self>, from: String) {
                    turn.ask(&from, Self::CALL.look(), Self::CALL.on_fetched());
                }

                fn take(&mut self) -> Thing {
                    let thing = self.look();
                    self.things.remove(&1);
                    thing
                }

                #[roost(internal)]
                fn look(&self) -> Thing {
                    self.things.get(&1).unwrap()
                }

                #[roost(internal)]
                fn on_fetched(&mut self, outcome: Outcome<Thing>) {
                    self.things.insert(&1, &outcome.unwrap());
                }

                pub fn get(&self) -> Value {
                    serde_json::to_value(self.things.iter().next().map(|it| it.1)).unwrap()
                }
            }

            pub fn app() -> App {
                App::new().with_class::<Shelf>()
            }
        }
    };
}

pub(crate) use shelf;

/// Two builds with the same types, but that `new` has the member `note` in each.
macro_rules! builds {
    ($($module:ident { $($note:tt)* })*) => {$(
        shelf! { $module,
            #[data]
            #[derive(Default)]
            pub struct Ticket { holder: String, $($note)* }

            #[data]
            #[serde(deny_unknown_fields)]
            pub struct Strict { parts: Vec<Strict>, $($note)* }

            #[data]
            #[serde(tag = "state")]
            pub enum Order { Cancelled { note: Option<String> }, Paid { cents: u64, $($note)* } }

            #[data]
            pub struct Comment { replies: Vec<Comment>, $($note)* }

            #[data]
            pub struct Profile {
                #[serde(default, skip_serializing_if = "is_default")]
                consent: Ticket,
            }

            #[data]
            #[serde(rename_all = "snake_case")]
            pub enum Thing {
                Ticket(Ticket),
                Strict(Strict),
                Orders(Vec<Order>),
                Comment(Comment),
                Profile(Profile),
                Other(BTreeMap<String, u8>, Json),
            }
        }
    )*};
}

builds! { old {} new { note: Option<String> } }

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

pub fn call(world: &World, method: &str, args: Value) -> Outcome<Value> {
    let result = world.call_json("shelf", "a", method, &args.to_string())?;
    Ok(serde_json::from_str(&result).unwrap())
}

pub fn put(world: &World, thing: &Value) -> Outcome<Value> {
    call(world, "put", json!({"json": thing.to_string()}))
}

pub fn get(world: &World) -> Outcome<Value> {
    call(world, "get", json!({}))
}

pub fn rolled_back([old, new]: [fn() -> App; 2], stored: &Value) -> World {
    let world = World::new(old());
    world.deploy(new());
    put(&world, stored).unwrap();
    world.deploy(old());
    world
}

#[track_caller]
fn assert_waits_and_is_kept(method: &str, stored: Value) {
    let world = rolled_back([old::app, new::app], &stored);
    assert_eq!(call(&world, method, json!({})), WAITS);
    assert!(get(&world).is_ok(), "it can still be read");
    world.deploy(new::app());
    assert_eq!(get(&world), Ok(stored));
}

fn ticket(holder: &str, note: Option<&str>) -> Value {
    json!({"ticket": {"holder": holder, "note": note}})
}

#[test]
fn a_struct_that_an_old_build_would_leave_out_keeps_its_new_member() {
    let stored = json!({"profile": {"consent": {"holder": "", "note": "no calls"}}});
    assert_waits_and_is_kept("rewrite", stored);
}

#[test]
fn a_member_is_not_lost_because_another_variant_has_its_name() {
    let (paid, cancelled) = (
        json!({"state": "Paid", "cents": 9, "note": "aisle"}),
        json!({"state": "Cancelled", "note": "ill"}),
    );
    assert_waits_and_is_kept("shift", json!({"orders": [cancelled, paid]}));
}

#[test]
fn a_member_is_not_lost_deep_in_a_recursive_type() {
    let comment = |note: Option<&str>, replies| json!({"note": note, "replies": replies});
    let thread = comment(None, vec![comment(None, vec![comment(Some("hidden"), vec![])])]);
    assert_waits_and_is_kept("shift", json!({"comment": thread}));
}

#[test]
fn a_member_is_not_lost_in_the_reply_to_an_ask() {
    let world = rolled_back([old::app, new::app], &ticket("ann", Some("scanned")));
    world.call("b", old::Shelf::CALL.fetch("a")).unwrap();
    let errors = Vec::from_iter(world.failed().into_iter().map(|work| work.error));
    assert_eq!(errors, ["this build lacks the property `shelf.things.comment.note`"]);
    world.deploy(new::app());
    assert_eq!(world.call("b", new::Shelf::CALL.get()), Ok(ticket("ann", Some("scanned"))));
}

#[test]
fn a_new_value_never_inherits_the_members_of_the_one_that_it_replaces() {
    let world = rolled_back([old::app, new::app], &ticket("ann", Some("scanned")));
    let bob = json!({"ticket": {"holder": "bob"}});
    assert_eq!(put(&world, &bob), WAITS);
    call(&world, "replace", json!({"json": bob.to_string()})).unwrap();
    world.deploy(new::app());
    assert_eq!(get(&world), Ok(ticket("bob", None)));
}

#[test]
fn an_old_build_goes_on_with_whatever_it_can_keep_whole() {
    let things = [
        ticket("ann", None),
        json!({"orders": [{"state": "Cancelled", "note": "ill"}]}),
        json!({"other": [{"note": 1}, {"note": 2}]}),
    ];
    for stored in things {
        let world = rolled_back([old::app, new::app], &stored);
        assert_eq!(call(&world, "shift", json!({})), Ok(Value::Null), "{stored}");
        world.deploy(new::app());
        assert_eq!(get(&world), Ok(stored));
    }
}

#[test]
fn a_strict_type_is_read_at_any_depth_after_a_rollback() {
    let stored = json!({"strict": {"note": null, "parts": [{"note": "x", "parts": []}]}});
    let world = rolled_back([old::app, new::app], &stored);
    assert_eq!(get(&world), Ok(json!({"strict": {"parts": [{"parts": []}]}})));
    assert_eq!(call(&world, "rewrite", json!({})), WAITS);
}

shelf! { without_limit, #[data] pub struct Thing { holder: String } }

shelf! { with_limit,
    #[data]
    pub struct Thing { holder: String, #[serde(default = "ten")] limit: Option<u8> }

    fn ten() -> Option<u8> { Some(10) }
}

#[test]
fn a_null_is_kept_if_a_missing_member_would_read_as_something_else() {
    let stored = json!({"holder": "ann", "limit": null});
    let world = rolled_back([without_limit::app, with_limit::app], &stored);
    assert_eq!(call(&world, "shift", json!({})), WAITS);
}

#[test]
fn a_retired_member_is_dropped_until_a_build_that_has_it_is_deployed_again() {
    let stored = json!({"holder": "ann", "limit": 3});
    let world = rolled_back([without_limit::app, with_limit::app], &stored);
    world.retire("shelf.things.limit");
    world.deploy(without_limit::app());
    assert_eq!(call(&world, "rewrite", json!({})), Ok(Value::Null), "a restart changes nothing");

    world.deploy(with_limit::app());
    assert_eq!(get(&world), Ok(json!({"holder": "ann", "limit": 10})));
    put(&world, &stored).unwrap();
    world.deploy(without_limit::app());
    assert_eq!(call(&world, "shift", json!({})), WAITS);
}

/// Nothing shows inside an opaque type, as nothing did inside a tagged enum with no schema in release 0.2.
macro_rules! payments {
    ($($module:ident: $thing:ty { $($member:tt)* })*) => {$(
        shelf! { $module,
            pub type Thing = $thing;

            #[data]
            #[serde(tag = "state")]
            pub enum Payment { Paid { $($member)* } }
        }
    )*};
}

payments! {
    refunded: Opaque<Payment> { refunded: Option<u64> }
    renamed: Payment { refunded_cents: Option<u64> }
    aliased: Payment { #[serde(alias = "refunded")] refunded_cents: Option<u64> }
}

#[test]
fn a_member_that_is_renamed_where_no_shape_shows_it_is_never_read_as_its_default() {
    let stored = json!({"state": "Paid", "refunded": 900});
    let world = World::new(refunded::app());
    put(&world, &stored).unwrap();
    world.deploy(renamed::app());
    assert_eq!(get(&world), WAITS);
    assert_eq!(put(&world, &json!({"state": "Paid"})), WAITS);
    world.deploy(aliased::app());
    call(&world, "rewrite", json!({})).unwrap();
    assert_eq!(get(&world), Ok(json!({"state": "Paid", "refunded_cents": 900})));
}

#[test]
fn such_a_member_is_passed_over_once_it_is_retired() {
    let world = World::new(refunded::app());
    put(&world, &json!({"state": "Paid", "refunded": 900})).unwrap();
    world.deploy(renamed::app());
    assert_eq!(get(&world), WAITS);
    world.retire("shelf.things.refunded");
    assert_eq!(get(&world), Ok(json!({"state": "Paid", "refunded_cents": null})));
}

/// Lists of an enum, whose variants have the same members.
macro_rules! hidden_lists {
    ($($module:ident: $seat:ty { $($held:tt)* } { $($sold:tt)* })*) => {$(
        shelf! { $module,
            pub type Thing = Vec<$seat>;

            #[data]
            #[serde(tag = "state")]
            pub enum Seat { Held { $($held)* }, Sold { $($sold)* } }
        }
    )*};
}

hidden_lists! {
    with_nulls: Opaque<Seat> { note: Option<u8> } { note: Option<u8> }
    skipping: Seat { #[serde(skip_serializing_if = "Option::is_none")] note: Option<u8> } {}
}

#[test]
fn a_member_that_is_only_left_out_is_told_from_one_that_another_variant_ignores() {
    let seat = |state: &str, note: Option<u8>| json!({"state": state, "note": note});
    let cases = [
        (json!([seat("Held", None), seat("Held", Some(1))]), Ok(Value::Null)),
        (json!([seat("Held", None), seat("Sold", Some(1))]), WAITS),
        (json!([seat("Held", Some(1)), seat("Sold", Some(1))]), WAITS),
    ];
    for (stored, expected) in cases {
        let world = rolled_back([skipping::app, with_nulls::app], &stored);
        assert_eq!(call(&world, "rewrite", json!({})), expected, "{stored}");
    }
}

/// With one part that hides its members.
macro_rules! partly_hidden {
    ($($module:ident { $($note:tt)* })*) => {$(
        shelf! { $module,
            #[data]
            pub struct Thing { any: Opaque<Value>, $($note)* }
        }
    )*};
}

partly_hidden! { unnoted {} noted { note: Option<String> } }

#[test]
fn a_type_that_hides_one_part_keeps_the_usual_rule_for_the_rest() {
    let world = rolled_back([unnoted::app, noted::app], &json!({"any": {"note": 1}, "note": "x"}));
    assert_eq!(get(&world), Ok(json!({"any": {"note": 1}})));
    assert_eq!(call(&world, "rewrite", json!({})), WAITS);
    world.retire("shelf.things.note");
    assert_eq!(call(&world, "rewrite", json!({})), Ok(Value::Null));
}

/// A wallet that takes tickets as arguments, and edge handlers that pass them on.
macro_rules! wallets {
    ($($module:ident { $($paid:tt)* })*) => {$(
        mod $module {
            use super::*;

            #[data]
            pub struct Ticket { holder: String, $($paid)* }

            #[derive(State)]
            pub struct Wallet { tickets: Table<u8, Ticket> }

            #[class]
            impl Wallet {
                pub fn put(&mut self, ticket: Ticket) {
                    self.tickets.insert(&1, &ticket);
                }

                pub fn get(&self) -> Option<Ticket> {
                    self.tickets.get(&1)
                }

                pub fn echo(&self, json: Json) -> Json {
                    json
                }
            }

            async fn put(edge: Edge) -> Result<Response, Problem> {
                Ok(edge::json(&edge.call("a", Wallet::CALL.put(edge.body()?)).await?))
            }

            pub fn app() -> App {
                App::new().with_class::<Wallet>().with_route(Route::post("/put"), put)
            }
        }
    )*};
}

wallets! { old_wallet {} new_wallet { paid_cents: Option<u64> } }

#[test]
fn an_old_build_takes_no_argument_or_body_that_has_a_member_it_lacks() {
    let world = World::new(new_wallet::app());
    world.deploy(old_wallet::app());
    let put = |ticket: &Value| {
        let call = world.call_json("wallet", "a", "put", &json!({"ticket": ticket}).to_string());
        let response = world.request(Request::post("/put").body(ticket.to_string()).unwrap());
        (call.err(), response.status().as_u16())
    };
    let paid = json!({"holder": "ann", "paid_cents": 4500});
    assert_eq!(put(&paid), (Some(Failure::NoSuchMethod), 503));
    assert_eq!(put(&json!({"holder": "ann", "paid_cents": null})), (None, 200));
    assert_eq!(put(&json!({"holder": "ann", "of_no_build": 1})), (None, 200));
    world.retire("wallet.tickets.paid_cents");
    assert_eq!(put(&paid), (None, 200), "it is retired from the arguments too");
    assert!(matches!(put(&json!({"holder": 7})), (Some(Failure::BadArguments(_)), 422)));
}

#[test]
fn an_old_edge_handler_does_not_write_on_what_a_newer_build_has_returned() {
    /// Stands for a newer owner, by returning a ticket as that would.
    async fn copy(edge: Edge) -> Result<Response, Problem> {
        let ticket: Json = serde_json::from_slice(edge.request().body()).unwrap();
        let args = roost_sdk::glue::Members::default().with("json", &ticket);
        let read = roost_sdk::Call::<old_wallet::Wallet, _>::new("echo", args);
        let ticket = edge.call("a", read).await?;
        Ok(edge::json(&edge.call("b", old_wallet::Wallet::CALL.put(ticket)).await?))
    }

    let world = World::new(new_wallet::app());
    world.deploy(old_wallet::app().with_route(Route::post("/copy"), copy));
    for (ticket, status) in
        [(r#"{"holder":"ann","paid_cents":1}"#, 503), (r#"{"holder":"bob"}"#, 200)]
    {
        let request = Request::post("/copy").body(ticket);
        assert_eq!(world.request(request.unwrap()).status(), status);
        assert_eq!(world.exists::<old_wallet::Wallet>("b"), status == 200);
    }
}
