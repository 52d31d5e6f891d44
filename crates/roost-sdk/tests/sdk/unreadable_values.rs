//! Values that their own types would not read back whole, and sound ones that look like them.

use std::collections::BTreeMap;
use std::time::Duration;

use roost_sdk::edge::{self, Route};
use roost_sdk::http::Request;
use roost_sdk::testing::World;
use roost_sdk::{App, Cell, Class, Effect, Outcome, State, Turn, class, data};

/// By itself, serde can read neither integer keys nor a `u128` from inside a tagged enum.
#[data]
#[serde(tag = "kind")]
enum Sale {
    Sold { cents: BTreeMap<u64, u64> },
    Listed { by_row: BTreeMap<i8, BTreeMap<u64, Option<()>>>, by_name: BTreeMap<String, u64> },
    Wide { total: u128 },
}

#[data]
struct Quote {}

impl Effect for Quote {
    const NAME: &'static str = "quote";
    type Output = Sale;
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

type Currency = &'static str;

#[data]
struct Terms<'a> {
    currency: &'a str,
}

/// Only its schema shows that `total` is not a member that is lost.
#[data]
struct Receipt {
    cents: u64,
    #[serde(skip_deserializing, skip_serializing_if = "String::is_empty")]
    total: String,
    #[serde(flatten)]
    means: Means,
}

#[data]
#[serde(tag = "kind")]
enum Means {
    Cash,
}

fn receipt() -> Receipt {
    Receipt { cents: 4500, total: "$45.00".into(), means: Means::Cash }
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
            "quote" => turn.run_then(Quote {}, Self::CALL.on_sale()),
            "sale" => turn.ask(id, Self::CALL.sell(voucher), Self::CALL.on_sale()),
            _ => turn.ask(id, Self::CALL.offer(voucher), Self::CALL.on_offer()),
        }
    }

    pub fn pay(&mut self, tender: Tender) {
        self.heard.set(&format!("{tender:?}"));
    }

    pub fn sell(&mut self, total: Option<u64>) -> Sale {
        self.replies.update(|it| *it += 1);
        total.map_or(Sale::Sold { cents: [(2, 4500)].into() }, |it| Sale::Wide { total: it.into() })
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

    pub fn pass_receipt(&mut self, turn: &mut Turn<Self>, way: String) {
        let id = turn.id();
        match way.as_str() {
            "timer" => turn.set_timer("t", turn.now(), Self::CALL.take_receipt(receipt())),
            "message" => turn.send(id, Self::CALL.take_receipt(receipt())),
            _ => turn.ask(id, Self::CALL.give_receipt(), Self::CALL.on_receipt()),
        }
    }

    #[roost(internal)]
    fn take_receipt(&mut self, receipt: Receipt) {
        self.heard.set(&receipt.cents.to_string());
    }

    #[roost(internal)]
    fn give_receipt(&mut self) -> Receipt {
        receipt()
    }

    #[roost(internal)]
    fn on_receipt(&mut self, outcome: Outcome<Receipt>) {
        self.heard.set(&outcome.map_or_else(|why| why.to_string(), |it| it.cents.to_string()));
    }

    pub fn state(&self) -> (u64, String) {
        (self.replies.get(), self.heard.get())
    }

    /// This and the next three must compile, though no callback could take them.
    pub fn name(&self) -> &'static str {
        "till"
    }

    pub fn currency(&self) -> Currency {
        "USD"
    }

    pub fn terms(&self) -> Terms<'static> {
        Terms { currency: "USD" }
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
fn values_that_read_back_whole_arrive() {
    for way in ["timer", "message", "sale", "offer"] {
        let world = world();
        world.call("a", Till::CALL.pass(way, None)).unwrap();
        world.advance(Duration::from_secs(1));
        let (_, heard) = world.call("a", Till::CALL.state()).unwrap();
        assert!(heard.contains("Card") || heard.contains("Sold"), "{way}: {heard}");
    }
}

fn heard_of_receipt(world: &World, way: &str) -> String {
    world.call("a", Till::CALL.pass_receipt(way)).unwrap();
    world.advance(Duration::from_secs(1));
    world.call("a", Till::CALL.state()).unwrap().1
}

#[test]
fn a_member_that_is_only_for_output_holds_up_no_work() {
    for way in ["timer", "message", "reply"] {
        let world = world();
        assert_eq!(heard_of_receipt(&world, way), "4500", "{way}: {:?}", world.failed());
    }
}

#[test]
fn a_result_may_borrow_with_no_reference_in_its_signature() {
    let terms = world().call_json("till", "a", "terms", "{}");
    assert_eq!(terms, Ok(r#"{"currency":"USD"}"#.into()));
}

#[test]
fn an_argument_that_would_be_read_as_another_variant_undoes_its_turn() {
    for way in ["timer", "message", "effect"] {
        let world = world();
        let passed = world.call("a", Till::CALL.pass(way, Some(2)));
        assert!(passed.is_err(), "it is acknowledged, and kept: {:?}", world.failed());
    }
}

#[test]
fn a_reply_that_its_type_would_not_read_back_undoes_its_turn() {
    for way in ["sale", "offer"] {
        let world = world();
        world.call("a", Till::CALL.pass(way, Some(2))).unwrap();
        let (replies, heard) = world.call("a", Till::CALL.state()).unwrap();
        assert!(replies == 0 && heard.contains("unfit_reply"), "{way} is committed");
    }
}

fn hears_output(output: Sale) -> bool {
    let (world, expected) = (world(), format!("Ok({output:?})"));
    world.call("a", Till::CALL.pass("quote", None)).unwrap();
    world.take_effect::<Quote>().unwrap().succeed(output);
    world.failed().is_empty() && world.call("a", Till::CALL.state()).unwrap().1 == expected
}

#[test]
fn an_output_with_integer_keys_in_a_tagged_enum_reaches_its_callback() {
    assert!(hears_output(Sale::Sold { cents: [(2, 4500), (u64::MAX, 1)].into() }));
    for (name, mark) in [("ann", None), ("07", Some(()))] {
        let by_row = [(-1, [(7, mark)].into()), (3, [(8, None)].into())].into();
        let by_name = [(name.to_owned(), 1)].into();
        assert!(hears_output(Sale::Listed { by_row, by_name }), "{name}");
    }
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_an_output_that_its_type_cannot_read_reaches_its_callback() {
    let (by_row, by_name) = ([(3, [].into())].into(), [("7".to_owned(), 1)].into());
    let outputs = [Sale::Wide { total: 1 }, Sale::Listed { by_row, by_name }];
    assert!(outputs.into_iter().any(hears_output), "KNOWN BUG: each is kept as failed work");
}

#[test]
fn an_edge_handler_never_sends_a_nan_as_null() {
    let app = App::new().with_route(Route::get("/mean"), |_| async { Ok(edge::json(&f64::NAN)) });
    assert_eq!(World::new(app).request(Request::get("/mean").body("").unwrap()).status(), 500);
}
