//! A value that its own type would not read back whole is stopped where it is made.

use std::collections::BTreeMap;

use roost_sdk::edge::{self, Route};
use roost_sdk::http::Request;
use roost_sdk::testing::World;
use roost_sdk::{App, Cell, Class, Effect, Failure, Outcome, State, Turn, class, data};

/// serde cannot read integer keys from inside a tagged enum.
#[data]
#[serde(tag = "kind")]
enum Sale {
    Sold { cents: BTreeMap<u64, u64> },
}

/// `Split` is read as `Card`.
#[data]
#[serde(untagged)]
enum Tender {
    Card { card: u64 },
    Split { card: u64, voucher: u64 },
}

fn tender(voucher: Option<u64>) -> Tender {
    voucher.map_or(Tender::Card { card: 1 }, |voucher| Tender::Split { card: 1, voucher })
}

#[data]
struct Charge {
    tender: Tender,
}

impl Effect for Charge {
    const NAME: &'static str = "charge";
    type Output = ();
}

/// It can be read only from text that lasts for ever.
#[derive(serde::Serialize, serde::Deserialize)]
struct Label {
    text: &'static str,
}

#[derive(State)]
struct Till {
    replies: Cell<u64>,
    heard: Cell<String>,
}

#[class]
impl Till {
    pub fn pass(&mut self, turn: &mut Turn<Self>, way: String, voucher: Option<u64>) {
        let (id, tender) = (turn.id(), tender(voucher));
        match way.as_str() {
            "timer" => turn.set_timer("t", turn.now(), Self::CALL.pay(tender)),
            "message" => turn.send(id, Self::CALL.pay(tender)),
            "effect" => turn.run(Charge { tender }),
            "sale" => turn.ask(id, Self::CALL.sell(voucher), Self::CALL.on_sale()),
            _ => turn.ask(id, Self::CALL.offer(voucher), Self::CALL.on_offer()),
        }
    }

    pub fn pay(&mut self, tender: Tender) {
        self.heard.set(&format!("{tender:?}"));
    }

    pub fn sell(&mut self, seat: Option<u64>) -> Sale {
        self.replies.update(|it| *it += 1);
        Sale::Sold { cents: seat.into_iter().map(|seat| (seat, 4500)).collect() }
    }

    pub fn offer(&mut self, voucher: Option<u64>) -> Tender {
        self.replies.update(|it| *it += 1);
        tender(voucher)
    }

    #[roost(internal)]
    fn on_sale(&mut self, outcome: Outcome<Sale>) {
        self.heard.set(&format!("{outcome:?}"));
    }

    #[roost(internal)]
    fn on_offer(&mut self, outcome: Outcome<Tender>) {
        self.heard.set(&format!("{outcome:?}"));
    }

    pub fn state(&self) -> (u64, String) {
        (self.replies.get(), self.heard.get())
    }

    /// This and the next must compile, though no callback could take them.
    pub fn name(&self) -> &'static str {
        "till"
    }

    #[roost(internal)]
    pub fn label(&self) -> Label {
        Label { text: "till" }
    }
}

fn world() -> World {
    World::new(App::new().with_class::<Till>())
}

#[test]
fn an_argument_that_would_be_read_as_another_variant_undoes_its_turn() {
    for way in ["timer", "message"] {
        let world = world();
        let passed = world.call("a", Till::CALL.pass(way, Some(2)));
        assert!(matches!(&passed, Err(Failure::Panicked(why)) if why.contains("voucher")), "{way}");
        world.call("a", Till::CALL.pass(way, None)).unwrap();
        assert!(world.failed().is_empty());
    }
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_so_does_such_an_effect() {
    let passed = world().call("a", Till::CALL.pass("effect", Some(2)));
    assert!(passed.is_err(), "KNOWN BUG: an effect that cannot run is acknowledged");
}

#[test]
fn a_reply_that_its_type_would_not_read_back_undoes_its_turn() {
    for way in ["sale", "offer"] {
        let world = world();
        world.call("a", Till::CALL.pass(way, Some(2))).unwrap();
        let (replies, heard) = world.call("a", Till::CALL.state()).unwrap();
        assert!(replies == 0 && heard.contains("unfit_reply"), "{way}: {replies}, {heard}");
        world.call("a", Till::CALL.pass(way, None)).unwrap();
        let (replies, heard) = world.call("a", Till::CALL.state()).unwrap();
        assert!(replies == 1 && heard.starts_with("Ok"), "{way}: {replies}, {heard}");
    }
}

#[test]
fn an_edge_handler_never_sends_a_nan_as_null() {
    let app = App::new().with_route(Route::get("/mean"), |_| async { Ok(edge::json(&f64::NAN)) });
    assert_eq!(World::new(app).request(Request::get("/mean").body("").unwrap()).status(), 500);
}
