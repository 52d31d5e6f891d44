//! An old build answers no read without a member that the client could write back.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::{BoxFuture, ready};
use roost_sdk::edge::{self, Edge, ObjectCall, Objects, Problem, Response, Route};
use roost_sdk::http::Request;
use roost_sdk::shape::{Gaps, ShapeRecord};
use roost_sdk::testing::World;
use roost_sdk::{App, Caller, Class, Failure, Json, Outcome, State, Table, class, data};

macro_rules! halls {
    ($($module:ident { $($member:tt)* } { $($method:tt)* })*) => {$(
        mod $module {
            use super::*;

            #[data]
            #[derive(Default)]
            pub struct Ticket { cents: u64, $($member)* }

            #[derive(State)]
            pub struct Hall { tickets: Table<u8, Ticket> }

            #[class]
            impl Hall {
                $($method)*

                pub fn load(&mut self, seat: u8, text: String) {
                    self.tickets.insert(&seat, &roost_sdk::serde_json::from_str(&text).unwrap());
                }

                pub fn get(&self, seat: u8) -> Option<Ticket> {
                    self.tickets.get(&seat)
                }
            }

            async fn show(edge: Edge) -> Result<Response, Problem> {
                Ok(edge::json(&edge.call("h", Hall::CALL.get(1)).await?))
            }

            async fn copy(edge: Edge) -> Result<Response, Problem> {
                let text = roost_sdk::serde_json::json!(edge.call("h", Hall::CALL.get(1)).await?);
                Ok(edge::json(&edge.call("g", Hall::CALL.load(1, &text.to_string())).await?))
            }

            pub fn app() -> App {
                let app = App::new().with_class::<Hall>();
                app.with_route(Route::get("/show"), show).with_route(Route::get("/copy"), copy)
            }
        }
    )*};
}

halls! {
    plain {} {}
    plain_put {} { pub fn put(&mut self, _ticket: Ticket) {} }
    plain_noted {} { #[roost(internal)] fn note(&mut self, _ticket: Ticket) {} }
    scanning { scanned: Option<bool> } { pub fn scan(&mut self, _seat: u8) {} }
    put { scanned: Option<bool> } { pub fn put(&mut self, _ticket: Ticket) {} }
    noted { scanned: Option<bool> } { #[roost(internal)] fn note(&mut self, _ticket: Ticket) {} }
    edit { scanned: Option<bool> } { pub fn edit(&mut self, scanned: Option<bool>) { _ = scanned; } }
    any { scanned: Option<bool> } { pub fn put(&mut self, _ticket: Json) {} }
    gated { gate: Option<u8>, scanned: Option<bool> } {
        pub fn edit(&mut self, scanned: Option<bool>) { _ = scanned; }
    }
}

#[derive(State)]
struct Clerk {}

#[class]
impl Clerk {
    pub fn file(&mut self, _tickets: Vec<scanning::Ticket>) {}
}

const SCANNED: &str = r#"{"cents":9,"gate":1,"scanned":true}"#;

/// Seat 1 is scanned, and seat 2 is not.
fn rolled_back(newer: App, older: App) -> World {
    let world = World::new(newer);
    for (seat, text) in [(1, SCANNED), (2, r#"{"cents":9}"#)] {
        world.call("h", plain::Hall::CALL.load(seat, text)).unwrap();
    }
    world.deploy(older);
    world
}

fn get(world: &World, seat: u8) -> Outcome<String> {
    world.call_json("hall", "h", "get", &format!(r#"{{"seat":{seat}}}"#))
}

fn status(world: &World, path: &str) -> u16 {
    world.request(Request::get(path).body("").unwrap()).status().into()
}

#[test]
fn a_read_waits_if_a_client_could_write_the_member_back() {
    let by_clerk = |app: App| app.with_class::<Clerk>();
    for (newer, older) in [
        (put::app(), plain_put::app()),
        (put::app(), plain::app()),
        (edit::app(), plain::app()),
        (any::app(), plain::app()),
        (gated::app(), plain::app()),
        (by_clerk(scanning::app()), by_clerk(plain::app())),
    ] {
        let world = rolled_back(newer, older);
        assert_eq!(get(&world, 1), Err(Failure::NoSuchMethod));
        assert_eq!(status(&world, "/show"), 503);
        assert_eq!(get(&world, 2), Ok(r#"{"cents":9}"#.into()));
        world.retire("hall.tickets.scanned");
        assert_eq!(status(&world, "/show"), 200);
    }
}

#[test]
fn retiring_the_method_does_not_end_the_wait() {
    let world = rolled_back(put::app(), plain_put::app());
    world.retire("hall.put()");
    assert_eq!(get(&world, 1), Err(Failure::NoSuchMethod));
}

#[test]
fn other_reads_go_on_but_no_handler_writes_what_they_gave() {
    for (newer, older) in [(scanning::app(), plain::app()), (noted::app(), plain_noted::app())] {
        let world = rolled_back(newer, older);
        assert_eq!(get(&world, 1).unwrap().trim(), r#"{"cents":9}"#);
        assert_eq!((status(&world, "/show"), status(&world, "/copy")), (200, 503));
        assert!(!world.exists::<plain::Hall>("g"));
    }
}

/// As in a rolling deploy, or a trial.
struct NewerOwner(Arc<Gaps>);

impl Objects for NewerOwner {
    fn call(&self, _: ObjectCall) -> BoxFuture<'static, Result<Bytes, Problem>> {
        Box::pin(ready(Ok(SCANNED.into())))
    }

    fn writes(&self, _: &ObjectCall) -> bool {
        false
    }

    fn mint_id(&self) -> String {
        unreachable!("no handler mints one")
    }

    fn gaps(&self) -> Arc<Gaps> {
        Arc::clone(&self.0)
    }
}

#[test]
fn an_old_handler_follows_the_same_rule_with_a_newer_owners_result() {
    for (newer, expected) in [(edit::app(), 503), (gated::app(), 503), (scanning::app(), 200)] {
        let (older, mut record) = (plain::app(), ShapeRecord::default());
        [&older, &newer].iter().for_each(|it| record.deploy(&it.description()).unwrap());
        let owner = Arc::new(NewerOwner(record.gaps_of(&older.description()).into()));
        let request = Request::get("/show").body(Bytes::new()).unwrap();
        let response = older.serve(request, Some(Caller::Server("test".into())), owner);
        assert_eq!(futures_executor::block_on(response).status(), expected);
    }
}
