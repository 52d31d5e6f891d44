//! A value that passes through a client loses the members that a build lacks.

use roost_sdk::testing::World;
use roost_sdk::{App, State, Table, class, data};

macro_rules! halls {
    ($($module:ident { $($member:tt)* })*) => {$(
        mod $module {
            use super::*;

            #[data]
            pub struct Ticket { cents: u64, $($member)* }

            #[derive(State)]
            pub struct Hall { tickets: Table<u8, Ticket> }

            #[class]
            impl Hall {
                pub fn put(&mut self, seat: u8, ticket: Ticket) {
                    self.tickets.insert(&seat, &ticket);
                }

                pub fn get(&self, seat: u8) -> Option<Ticket> {
                    self.tickets.get(&seat)
                }
            }

            pub fn app() -> App {
                App::new().with_class::<Hall>()
            }
        }
    )*};
}

halls! { plain {} scanning { scanned: Option<bool> } }

/// Whether a client's copy of a scanned ticket is whole, or else was not made, under that build.
fn copy_loses_nothing_under(build: App) -> bool {
    let world = World::new(scanning::app());
    let call = |method, args: &str| world.call_json("hall", "h", method, args);
    call("put", r#"{"seat":1,"ticket":{"cents":9,"scanned":true}}"#).unwrap();
    world.deploy(build);
    let copied = call("get", r#"{"seat":1}"#)
        .and_then(|ticket| call("put", &format!(r#"{{"seat":2,"ticket":{ticket}}}"#)));
    world.deploy(scanning::app());
    copied.is_err() || call("get", r#"{"seat":2}"#).unwrap().contains(r#""scanned":true"#)
}

// After a rollback, a client reads a ticket and writes it to another seat.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_clients_copy_of_a_value_keeps_the_members_that_the_build_lacks() {
    assert!(copy_loses_nothing_under(scanning::app()));
    assert!(copy_loses_nothing_under(plain::app()), "KNOWN BUG: the copy is no longer scanned");
}
