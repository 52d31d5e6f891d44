//! Work that waits for another build is shown to operators.

use roost_core::ids::ObjectKey;
use roost_core::owner::{FailedOrder, FailedPage, FailedReport};
use roost_core::request::Operation;
use roost_sdk::failed::Kind;
use roost_sdk::{App, Cell, Class, State, Turn, class};
use roost_sim::{Hazards, Sim, ms, object_key, plain_request, secs};
use serde_json::json;

use crate::failed_work::builds::Mail;
use crate::failed_work::{cluster_of, deploy};
use crate::raw::{answer, inspect, write};

/// Defines a build of the class `payout`.
macro_rules! payout {
    ($build:ident, $schema:literal $(, $migrate:ident)?) => {
        #[derive(State)]
        struct $build {
            is_paid: Cell<bool>,
        }

        #[class(name = "payout", schema = $schema)]
        impl $build {
            $(#[roost(migrate)]
            fn $migrate(&mut self, _from: u32) {})?

            pub fn plan(&mut self, turn: &mut Turn<Self>) {
                turn.set_timer("pay", turn.now() + secs(60), Self::CALL.pay());
            }

            pub fn plan_many(&mut self, turn: &mut Turn<Self>, timers: usize) {
                for nth in 0..timers {
                    turn.set_timer(&format!("pay{nth}"), turn.now() + secs(60), Self::CALL.pay());
                }
            }

            pub fn plan_late(&mut self, turn: &mut Turn<Self>) {
                turn.set_timer("late", turn.now() + secs(240), Self::CALL.pay());
            }

            pub fn mail(&mut self, turn: &mut Turn<Self>) {
                self.is_paid.set(&true);
                turn.run(Mail { token: 1 });
            }

            pub fn send_credits(&mut self, turn: &mut Turn<Self>, to: String) {
                [1, 0, 2].into_iter().for_each(|cents| turn.send(&to, Self::CALL.credit(cents)));
            }

            #[roost(internal)]
            fn credit(&mut self, cents: u32) {
                assert!(cents > 0);
                self.is_paid.set(&true);
            }

            #[roost(internal)]
            fn pay(&mut self) {
                self.is_paid.set(&true);
            }
        }
    };
}

payout!(Payout, 1);
payout!(NewerPayout, 2, migrate);

fn listed(sim: &mut Sim, object: &ObjectKey) -> Vec<FailedReport> {
    let list = plain_request(object, Operation::Failed(FailedOrder::List { after: 0 }));
    let page = answer(sim, sim.node("nyc4"), list).result.unwrap();
    serde_json::from_slice::<FailedPage>(&page).unwrap().work
}

// A timer comes due after a rollback, on an object that the newer build stored with a higher schema.
#[test]
fn work_that_waits_for_a_newer_schema_is_listed() {
    let mut sim = cluster_of(App::new().with_class::<NewerPayout>());
    let (payout, gateway) = (object_key("payout", "ann@nyc1"), sim.node("nyc4"));
    write(&mut sim, gateway, &payout, "plan", json!({}));
    deploy(&mut sim, App::new().with_class::<Payout>());
    sim.run_for(secs(120));
    assert_eq!(inspect(&mut sim, &payout).timers.len(), 1, "the timer waits");

    let work = listed(&mut sim, &payout);
    assert!(work.len() == 1, "a timer is a minute late, and the list is {work:?}");

    deploy(&mut sim, App::new().with_class::<NewerPayout>());
    sim.run_for(secs(5));
    assert_eq!(inspect(&mut sim, &payout).timers.len(), 0, "the timer has run");
    let failed = sim.nodes().map(|id| sim.core(id).unwrap().owners().failed_work().total());
    assert_eq!(failed.sum::<u64>(), 0);
}

/// Rolls back so long after three messages are sent. The last two come in one batch.
fn roll_back_under_messages(payout: &ObjectKey, delay_ms: u64) -> Sim {
    let mut sim = cluster_of(App::new().with_class::<NewerPayout>());
    let (sender, gateway) = (object_key("payout", "bob@nyc3"), sim.node("nyc3"));
    write(&mut sim, gateway, payout, "plan", json!({}));
    sim.run_for(secs(61));
    write(&mut sim, gateway, &sender, "send_credits", json!({"to": payout.id()}));
    sim.run_for(ms(delay_ms));
    sim.install(App::new().with_class::<Payout>());
    sim.restart_all();
    sim.run_for(secs(10));
    sim
}

// An operator could discard such a message, and it still ran.
#[test]
fn a_message_is_no_longer_listed_once_it_waits_behind_one_that_crashed() {
    let payout = object_key("payout", "ann@nyc1");
    let mut rollbacks = (0..30).map(|step| roll_back_under_messages(&payout, 2 * step));
    let with_batch =
        rollbacks.find_map(|mut it| (listed(&mut it, &payout).len() == 2).then_some(it));
    let mut sim = with_batch.expect("some rollback comes between the two batches");

    deploy(&mut sim, App::new().with_class::<NewerPayout>());
    sim.run_for(secs(10));
    let work = listed(&mut sim, &payout);
    assert!(work.len() == 1 && work[0].from.is_some(), "{work:?}");
}

#[test]
fn all_work_that_waits_for_a_newer_schema_is_listed_as_it_comes_due() {
    let mut sim = cluster_of(App::new().with_class::<NewerPayout>());
    let (payout, gateway) = (object_key("payout", "ann@nyc1"), sim.node("nyc4"));
    write(&mut sim, gateway, &payout, "plan_many", json!({"timers": 200}));
    write(&mut sim, gateway, &payout, "plan_late", json!({}));
    deploy(&mut sim, App::new().with_class::<Payout>());
    sim.run_for(secs(120));
    assert_eq!(listed(&mut sim, &payout).len(), 200);
    sim.run_for(secs(120));
    assert_eq!(listed(&mut sim, &payout).len(), 201);

    deploy(&mut sim, App::new().with_class::<NewerPayout>());
    assert!(listed(&mut sim, &payout).is_empty());
}

#[test]
fn so_is_an_effect() {
    let mut sim = cluster_of(App::new().with_class::<NewerPayout>());
    let (payout, gateway) = (object_key("payout", "ann@nyc1"), sim.node("nyc4"));
    sim.set_hazards(Hazards { effect_time: Some(secs(1)), ..Hazards::default() });
    write(&mut sim, gateway, &payout, "mail", json!({}));
    sim.install(App::new().with_class::<Payout>());
    sim.restart_all();
    sim.run_for(secs(30));
    let work = listed(&mut sim, &payout);
    assert!(work.len() == 1 && work[0].kind == Kind::Effect, "{work:?}");

    deploy(&mut sim, App::new().with_class::<NewerPayout>());
    sim.run_for(secs(30));
    assert!(listed(&mut sim, &payout).is_empty());
}
