//! A turn is atomic, with its messages and effects, and stays within its limits.

use futures_util::FutureExt;
use roost_sdk::failed::Cause;
use roost_sdk::testing::World;
use roost_sdk::{App, Cell, Class, Effect, Failure, List, Outcome, Refusal, State, Table, Turn};
use roost_sdk::{class, data, limits};

#[derive(State)]
struct Account {
    balance: Cell<u64>,
    notes: List<String>,
    tags: Table<String, ()>,
}

#[derive(Debug, thiserror::Error, Refusal)]
enum AccountRefusal {
    #[error("{missing} short")]
    NotEnough { missing: u64 },
}

#[data]
struct Quote {
    currency: String,
}

impl Effect for Quote {
    const NAME: &'static str = "quote";
    type Output = u64;
}

#[class]
impl Account {
    pub fn deposit(&mut self, amount: u64) -> u64 {
        self.notes.push(&format!("+{amount}"));
        self.balance.update(|balance| {
            *balance = balance.checked_add(amount).expect("the vault is full");
            *balance
        })
    }

    pub fn pay(
        &mut self,
        turn: &mut Turn<Self>,
        to: String,
        amount: u64,
    ) -> Result<(), AccountRefusal> {
        self.notes.push(&format!("-{amount}"));
        turn.send(&to, Self::CALL.deposit(amount));
        let balance = self.balance.get();
        if balance < amount {
            return Err(AccountRefusal::NotEnough { missing: amount - balance });
        }
        self.balance.set(&(balance - amount));
        Ok(())
    }

    pub fn pay_by_timer(&mut self, turn: &mut Turn<Self>, to: String, amount: u64) {
        turn.set_timer("pay", turn.now(), Self::CALL.pay(&to, amount));
    }

    pub fn fill_vault(&mut self, turn: &mut Turn<Self>) {
        turn.send("main", Vault::CALL.fill());
    }

    pub fn greet_all(&mut self, turn: &mut Turn<Self>, count: u32) {
        (0..count).for_each(|id| turn.send(&id.to_string(), Self::CALL.deposit(0)));
    }

    pub fn cancel_timers(&mut self, turn: &mut Turn<Self>, count: usize) {
        (0..count).for_each(|name| turn.cancel_timer(&name.to_string()));
    }

    pub fn collect(&mut self, turn: &mut Turn<Self>, from: String, amount: u64) {
        turn.ask(&from, Self::CALL.pay(turn.id(), amount), Self::CALL.collected(&from));
    }

    #[roost(internal)]
    fn collected(&mut self, from: String, outcome: Outcome<()>) {
        self.notes.push(&format!(
            "{from}: {}",
            outcome.map_or_else(|why| why.to_string(), |()| "paid".into())
        ));
    }

    pub fn quote(&mut self, turn: &mut Turn<Self>, currency: String) {
        turn.run_then(Quote { currency }, Self::CALL.quoted());
    }

    #[roost(internal)]
    fn quoted(&mut self, outcome: Outcome<u64>) {
        self.notes.push(&format!("{:?}", outcome.as_ref().map_err(Failure::refusal)));
    }

    pub fn scribble(&mut self, count: u64, bytes: usize) {
        for _ in 0..count {
            self.notes.push(&"x".repeat(bytes));
        }
    }

    pub fn tag(&mut self, tag: String) {
        self.tags.insert(&tag, &());
    }

    pub fn tag_count(&self) -> usize {
        self.tags.iter().count()
    }

    pub fn notes(&self) -> Vec<String> {
        self.notes.iter_from(0).collect()
    }

    pub fn note_bytes(&self) -> usize {
        self.notes.iter_from(0).map(|note| note.len()).sum()
    }
}

fn world() -> World {
    World::new(App::new().with_class::<Account>())
}

fn notes(world: &World, id: &str) -> Vec<String> {
    world.call(id, Account::CALL.notes()).unwrap()
}

#[test]
fn refusal_undoes_writes_and_messages() {
    let world = world();
    let refusal = Failure::Refused { code: "not_enough".into(), detail: "5 short".into() };
    assert_eq!(world.call("ann", Account::CALL.pay("bob", 5)), Err(refusal));
    assert!(!world.exists::<Account>("ann") && !world.exists::<Account>("bob"));
}

#[test]
fn an_object_that_only_sends_does_not_exist() {
    let world = world();
    world.call("ann", Account::CALL.greet_all(1)).unwrap();
    assert!(world.exists::<Account>("0") && !world.exists::<Account>("ann"));
}

#[test]
fn a_message_to_an_impossible_id_fails_without_running() {
    let world = world();
    world.call("ann", Account::CALL.collect("", 0)).unwrap();
    assert!(!world.exists::<Account>(""));
    assert!(notes(&world, "ann")[0].contains("an id has 1 to"), "{:?}", notes(&world, "ann"));
}

#[test]
fn a_turn_that_sends_to_an_impossible_id_fails_and_changes_nothing() {
    let world = world();
    world.call("ann", Account::CALL.deposit(5)).unwrap();
    let longest = "b".repeat(limits::ID_BYTES);
    for id in ["", "bob\n", &format!("{longest}b"), &"b".repeat(1 << 20)] {
        let failure = world.call("ann", Account::CALL.pay(id, 5)).unwrap_err();
        assert!(matches!(&failure, Failure::BadArguments(why) if why.contains("an id has 1 to")));
    }
    world.call("ann", Account::CALL.pay(&longest, 5)).unwrap();
    assert_eq!(notes(&world, "ann"), ["+5", "-5"]);
    assert_eq!(notes(&world, &longest), ["+5"]);
}

#[test]
fn a_timer_that_sends_to_an_impossible_id_is_kept() {
    let world = world();
    world.call("ann", Account::CALL.deposit(5)).unwrap();
    world.call("ann", Account::CALL.pay_by_timer("", 5)).unwrap();
    assert_eq!(Vec::from_iter(world.failed().iter().map(|it| it.cause)), [Cause::Crashed]);
    assert_eq!(notes(&world, "ann"), ["+5"]);
}

#[derive(State)]
struct Vault {
    gold: Cell<u64>,
}

#[class(name = "bank/vault")]
impl Vault {
    pub fn fill(&mut self) {
        self.gold.set(&1);
    }
}

#[test]
#[should_panic = "cannot name a class"]
fn an_app_takes_no_class_whose_objects_could_not_be_reached() {
    App::new().with_class::<Vault>();
}

#[test]
fn a_turn_that_sends_to_such_a_class_fails() {
    let failure = world().call("ann", Account::CALL.fill_vault()).unwrap_err();
    assert!(failure.to_string().contains("cannot name a class"), "{failure}");
}

#[test]
fn panic_fails_only_its_own_turn() {
    let world = world();
    world.call("ann", Account::CALL.deposit(1)).unwrap();
    let panicked = Failure::Panicked("the vault is full".into());
    assert_eq!(world.call("ann", Account::CALL.deposit(u64::MAX)), Err(panicked));
    assert_eq!(world.call("ann", Account::CALL.deposit(2)), Ok(3));
    assert_eq!(notes(&world, "ann"), ["+1", "+2"]);
}

#[test]
fn reply_carries_the_result_or_refusal_with_its_context() {
    let world = world();
    world.call("bob", Account::CALL.deposit(5)).unwrap();
    world.call("ann", Account::CALL.collect("bob", 3)).unwrap();
    world.call("ann", Account::CALL.collect("bob", 3)).unwrap();
    assert_eq!(notes(&world, "ann"), ["+3", "bob: paid", "bob: 1 short"]);
}

#[test]
fn effect_returns_its_result_or_its_failure_as_a_turn() {
    let world = world();
    world.call("ann", Account::CALL.quote("EUR")).unwrap();
    world.call("ann", Account::CALL.quote("JPY")).unwrap();
    let (euro, yen) =
        (world.take_effect::<Quote>().unwrap(), world.take_effect::<Quote>().unwrap());
    assert_eq!(euro.args.currency, "EUR");
    yen.give_up();
    euro.succeed(108);
    assert_eq!(notes(&world, "ann"), [r#"Err(Some("effect_failed"))"#, "Ok(108)"]);
}

#[test]
fn effect_handler_gets_its_key_and_its_failures_are_only_failed_attempts() {
    let app = App::new().with_effect(|key, quote: Quote| async move {
        assert!(quote.currency != "???", "unheard of");
        Ok(key.parse()?)
    });
    let attempt = |name, key: &str, currency| {
        let args = format!(r#"{{"currency":"{currency}"}}"#);
        app.run_effect(name, key.into(), args.into()).now_or_never().unwrap()
    };
    assert_eq!(attempt("quote", "7", "EUR"), Ok("7".into()));
    assert_eq!(
        attempt("quote", "x", "EUR"),
        Err(Failure::effect_failed("invalid digit found in string"))
    );
    assert_eq!(attempt("quote", "7", "???"), Err(Failure::Panicked("unheard of".into())));
    assert_eq!(
        attempt("mail", "7", "EUR"),
        Err(Failure::BadArguments("the effect `mail` has no handler".into()))
    );
}

#[test]
fn wrong_arguments_are_refused_by_name() {
    let world = world();
    for (args, cause) in [
        ("", "missing field `amount`"),
        (r#"{"amount":-1}"#, "expected u64"),
        (r#"{"amount":1,"amout":1}"#, "unknown field `amout`"),
        (r#"{"amount":1,"amount":2}"#, "duplicate field `amount`"),
        ("[1]", "JSON object"),
    ] {
        let failure = world.call_json("account", "ann", "deposit", args).unwrap_err();
        assert!(matches!(&failure, Failure::BadArguments(why) if why.contains(cause)), "{failure}");
    }
    assert_eq!(world.call_json("account", "ann", "steal", "{}"), Err(Failure::NoSuchMethod));
}

#[test]
fn turn_stops_at_each_limit() {
    let world = world();
    let passed = |failure: Option<Failure>, limit: usize| {
        assert!(
            matches!(&failure, Some(Failure::TooLarge(why)) if why.contains(&limit.to_string()))
        );
    };
    passed(world.call("ann", Account::CALL.scribble(u64::MAX, 0)).err(), limits::WRITE_BYTES);
    passed(world.call("ann", Account::CALL.greet_all(50_000)).err(), limits::WRITE_BYTES);
    world.call("ann", Account::CALL.cancel_timers(limits::TASKS)).unwrap();
    passed(world.call("ann", Account::CALL.cancel_timers(limits::TASKS + 1)).err(), limits::TASKS);
    let long_tag = "x".repeat(limits::KEY_BYTES);
    passed(world.call("ann", Account::CALL.tag(&long_tag)).err(), limits::KEY_BYTES);
    assert!(!world.exists::<Account>("ann"));

    let add_3_mib = |_| world.call("ann", Account::CALL.scribble(3, 1 << 20)).unwrap();
    (0..3).for_each(add_3_mib);
    passed(world.call("ann", Account::CALL.notes()).err(), limits::RESULT_BYTES);
    (3..11).for_each(add_3_mib);
    passed(world.call("ann", Account::CALL.note_bytes()).err(), limits::READ_BYTES);
}

#[test]
fn keys_count_towards_what_a_turn_reads() {
    const TAG_BYTES: usize = 4000;
    let world = world();
    for number in 0..=limits::READ_BYTES / TAG_BYTES {
        world.call("ann", Account::CALL.tag(&format!("{number:TAG_BYTES$}"))).unwrap();
    }
    assert!(matches!(world.call("ann", Account::CALL.tag_count()), Err(Failure::TooLarge(_))));
}

#[test]
#[should_panic = "two effects are named `quote`"]
fn one_effect_cannot_take_over_the_handler_of_another() {
    #[data]
    struct Proverb {}

    impl Effect for Proverb {
        const NAME: &'static str = "quote";
        type Output = ();
    }
    App::new()
        .with_effect(|_key, _: Quote| async { Ok(1) })
        .with_effect(|_key, _: Proverb| async { Ok(()) });
}
