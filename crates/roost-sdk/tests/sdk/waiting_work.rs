//! No build misreads a timer, a message, a callback or an effect that another has left waiting.

use std::collections::BTreeMap;
use std::time::Duration;

use roost_sdk::failed::Cause;
use roost_sdk::shape::ShapeRecord;
use roost_sdk::testing::World;
use roost_sdk::{App, Class, Effect, Failure, Outcome, State, Table, Turn, class, data};
use serde::{Deserialize, Serialize};

use crate::shapes::{assert_refused, refusal_of_last};

const HOUR: Duration = Duration::from_hours(1);

/// Books whose refunds are never stored in a row. The member for the amount differs by build.
macro_rules! books {
    ($($module:ident $(schema $schema:literal)? { $(#[$refund:meta])* $cents:ident $(#[$member:meta])* })*) => {$(
        mod $module {
            use super::*;

            $(#[$refund])*
            pub struct Refund { way: String, #[serde(default)] $(#[$member])* $cents: u64 }

            impl Effect for Refund {
                const NAME: &'static str = "refund";
                type Output = Self;
            }

            #[derive(State)]
            pub struct Books { paid: Table<String, u64> }

            #[class($(schema = $schema)?)]
            impl Books {
                #[roost(migrate)]
                fn migrate(&mut self, _from: u32) {}

                pub fn begin(&mut self, turn: &mut Turn<Self>) {
                    let by = |way: &str| Refund { way: way.into(), $cents: 4500 };
                    turn.set_timer("t", turn.now() + HOUR, Self::CALL.pay(by("timer")));
                    turn.send(turn.id(), Self::CALL.pay_later(by("message"), turn.now().0 + 1));
                    turn.run_then(by("outcome"), Self::CALL.on_paid(by("callback")));
                }

                #[roost(internal)]
                fn pay(&mut self, refund: Refund) {
                    self.paid.insert(&refund.way, &refund.$cents);
                }

                #[roost(internal)]
                fn pay_later(&mut self, turn: &mut Turn<Self>, refund: Refund, from: u64) {
                    assert!(turn.now().0 >= from, "the books are closed");
                    self.pay(refund);
                }

                #[roost(internal)]
                fn on_paid(&mut self, refund: Refund, outcome: Outcome<Refund>) {
                    self.pay(refund);
                    self.pay(outcome.unwrap());
                }

                pub fn paid(&self) -> BTreeMap<String, u64> {
                    self.paid.iter().collect()
                }
            }

            pub fn app() -> App {
                App::new().with_class::<Books>().with_effect(async |_, it: Refund| Ok(it))
            }

            /// Lets all work run that can, and returns each amount that has been paid.
            #[allow(dead_code)]
            pub fn settle(world: &World) -> Vec<u64> {
                if let Some(effect) = world.take_effect::<Refund>() {
                    let output = Refund { way: effect.args.way.clone(), $cents: effect.args.$cents };
                    effect.succeed(output);
                }
                world.advance(HOUR);
                world.call("b", Books::CALL.paid()).unwrap().into_values().collect()
            }
        }
    )*};
}

books! {
    first { #[data] cents }
    renamed { #[data] amount }
    migrated schema 2 { #[data] amount }
    aliased { #[data] amount #[serde(alias = "cents")] }
    hidden { #[derive(Serialize, Deserialize)] cents }
}

crate::released_types::without_schema!(hidden::Refund);

fn with_work_waiting(build: App) -> World {
    let world = World::new(build);
    world.call("b", first::Books::CALL.begin()).unwrap();
    world
}

#[test]
fn a_build_that_renames_a_member_of_waiting_work_is_refused_whatever_its_schema() {
    let places = ["books.pay().refund", "books.on_paid().outcome", "effect(refund)"];
    for (place, build) in places.iter().flat_map(|it| [(it, renamed::app()), (it, migrated::app())])
    {
        let refusal = refusal_of_last([first::app(), build]).expect("it is refused");
        assert!(refusal.contains(&format!("{place}.cents`")), "{refusal}");
    }
}

#[test]
fn a_build_that_reads_the_old_name_too_runs_the_work() {
    let world = with_work_waiting(first::app());
    world.deploy(aliased::app());
    assert_eq!(aliased::settle(&world), [4500; 4]);
}

#[test]
fn work_is_kept_if_a_build_that_no_record_could_refuse_would_misread_it() {
    let world = with_work_waiting(hidden::app());
    world.deploy(renamed::app());
    assert_eq!(renamed::settle(&world), [0; 0]);
    let failed = world.failed();
    assert_eq!(failed.len(), 3, "the callback waits for its effect");
    for work in failed {
        assert_eq!(work.cause, Cause::Unsupported);
        assert!(work.error.ends_with(".cents`"), "{}", work.error);
    }
    world.deploy(hidden::app());
    assert_eq!(hidden::settle(&world), [4500; 4]);
}

#[test]
fn forgetting_a_method_admits_the_renaming_and_still_misreads_no_work() {
    let world = with_work_waiting(first::app());
    for path in ["books.pay()", "books.pay_later()", "books.on_paid()", "effect(refund)"] {
        world.retire(path);
    }
    world.deploy(renamed::app());
    assert_eq!(renamed::settle(&world), [0; 0]);
    assert_eq!(world.failed().len(), 3);
    world.retire("books.pay().refund.cents");
    assert_eq!(renamed::settle(&world), [0], "the operator has said that the member may go");
}

#[test]
fn an_export_whose_work_would_be_misread_is_not_imported() {
    let record = |app: App| {
        let mut record = ShapeRecord::default();
        record.deploy(&app.description()).unwrap();
        record
    };
    let refusal = record(renamed::app()).import(&record(first::app())).unwrap_err();
    assert!(refusal.to_string().contains("`books.pay().refund.cents` is gone"), "{refusal}");
    for build in [first::app, aliased::app] {
        assert_eq!(record(build()).import(&record(first::app())), Ok(()));
    }
}

/// An app whose method `show.sell` takes this type, which it does not store.
macro_rules! selling {
    ($kind:ty, $($item:item)*) => {{
        $(#[data] $item)*

        #[derive(State)]
        struct Show {}

        #[class]
        impl Show {
            pub fn sell(&mut self, what: $kind) {
                let _ = what;
            }
        }

        App::new().with_class::<Show>()
    }};
}

#[test]
fn an_argument_may_take_another_type_unless_its_old_values_would_change() {
    let list = || selling!(Vec<u64>,);
    assert_eq!(refusal_of_last([list(), selling!(Vec<u32>,), selling!(String,)]), None);
    let set = selling!(std::collections::BTreeSet<u64>,);
    assert_refused([list(), set], "`show.sell().what` is stored as a list, and is now a set");
    assert_refused([list(), selling!(Vec<f64>,)], "is stored as uint64, and is now double");
}

#[test]
fn a_variant_that_only_a_newer_build_reads_is_retried_and_other_mistakes_are_final() {
    let old = || {
        selling!(
            Tier,
            enum Tier {
                Stalls,
            }
        )
    };
    let world = World::new(old());
    let sell = |args| world.call_json("show", "s", "sell", args).unwrap_err();
    let is_final = |args| matches!(sell(args), Failure::BadArguments(_));
    assert!(is_final(r#"{"what": "Box"}"#));

    world.deploy(selling!(
        Tier,
        enum Tier {
            Stalls,
            Box,
        }
    ));
    assert!(is_final(r#"{"what": "Roof"}"#));
    world.deploy(old());
    assert_eq!(sell(r#"{"what": "Box"}"#), Failure::NoSuchMethod);
    assert!(is_final(r#"{"waht": "Box"}"#) && is_final("[]"));
    world.retire("show.sell()");
    assert!(is_final(r#"{"what": "Box"}"#));
}

#[test]
fn an_argument_is_not_read_as_another_variant_for_a_null_that_the_build_lacks() {
    macro_rules! tickets {
        ($($note:tt)*) => {
            selling! { Ticket,
                #[serde(deny_unknown_fields)]
                struct Paid { cents: u64, $($note)* }
                #[serde(untagged)]
                enum Ticket { Paid(Paid), Free {} }
            }
        };
    }
    let world = World::new(tickets!(note: Option<String>));
    world.deploy(tickets!());
    let sold = world.call_json("show", "s", "sell", r#"{"what": {"cents": 9, "note": null}}"#);
    assert_eq!(sold, Err(Failure::NoSuchMethod));
}
