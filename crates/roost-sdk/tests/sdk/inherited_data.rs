//! Rows, work and retirements from Roost's last release, whose builds gave only their manifests.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use roost_sdk::runtime::{Call, Invocation};
use roost_sdk::shape::ShapeRecord;
use roost_sdk::{App, Caller, Cell, Failure, State, Timestamp, class, data};
use serde::{Deserialize, Serialize};

macro_rules! halls {
    ($($module:ident { $($hold:tt)* } { $($ticket:tt)* })*) => {$(
        mod $module {
            use super::*;

            #[data]
            pub struct Hold { seat: u64, $($hold)* }

            #[data]
            pub struct Ticket { $($ticket)* }

            #[derive(Serialize, Deserialize)]
            #[serde(tag = "state")]
            pub enum Order { Paid { cents: u64, $($hold)* } }

            #[derive(State)]
            pub struct Hall { ticket: Cell<Option<Ticket>>, order: Cell<Option<Order>> }

            #[class]
            impl Hall {
                pub fn reprint(&mut self) {
                    self.ticket.set(&self.ticket.get());
                }

                pub fn has_order(&self) -> bool {
                    self.order.get().is_some()
                }

                pub fn pay_again(&mut self) {
                    self.order.set(&self.order.get());
                }

                #[roost(internal)]
                fn lapse(&mut self, hold: Hold) -> u64 {
                    hold.seat
                }
            }

            pub fn app() -> App {
                App::new().with_class::<Hall>()
            }
        }
    )*};
}

halls! {
    plain {} {}
    scanning {} { scanned: Option<bool> }
    sourced { source: Option<String> } {}
    with_channel { channel: Option<String> } {}
    renamed { #[serde(skip_serializing_if = "Option::is_none")] origin: Option<String> } {}
}

const OLD_HOLD: &str = r#"{"hold":{"seat":7,"source":"web"}}"#;

struct Cluster {
    record: ShapeRecord,
    is_upgrading: bool,
}

impl Cluster {
    fn of_last_release(builds: &[App]) -> Self {
        let mut record = ShapeRecord::default();
        builds.iter().for_each(|build| record.admit(&build.manifest()).unwrap());
        Self { record, is_upgrading: true }
    }

    fn finish_upgrade(&mut self, running: &App) {
        self.is_upgrading = false;
        self.record.add_running(&running.description());
    }

    /// Whether the method runs, as a timer. If not, it waits.
    fn runs(&self, build: &App, method: &str, args: &'static str) -> bool {
        let mut gaps = self.record.gaps_of(&build.description());
        gaps.is_upgrading = self.is_upgrading;
        let rows = [
            ("ticket\0", r#"{"scanned":true}"#),
            ("order\0", r#"{"state":"Paid","cents":9,"source":"web"}"#),
        ];
        let invocation = Invocation {
            class: "hall",
            id: "h",
            call: &Call { method: method.into(), args: args.into() },
            caller: &Caller::Itself,
            time: Timestamp(0),
            version: 1,
            schema: Some(1),
            rows: Arc::new(BTreeMap::from(rows.map(|it| (Bytes::from(it.0), Bytes::from(it.1))))),
        };
        match build.invoke_lacking(&Arc::new(gaps), invocation) {
            Ok(_) => true,
            Err(Failure::BadArguments(why)) if why.contains("lacks the member") => false,
            Err(other) => panic!("{other}"),
        }
    }
}

fn with_retired_member_in_use() -> Cluster {
    let mut cluster = Cluster::of_last_release(&[plain::app(), scanning::app()]);
    assert!(cluster.record.retire("hall.ticket.scanned"));
    cluster.record.admit(&scanning::app().manifest()).unwrap();
    cluster
}

#[test]
fn a_retired_member_that_the_running_build_has_is_guarded_once_the_upgrade_is_finished() {
    let mut cluster = with_retired_member_in_use();
    cluster.finish_upgrade(&scanning::app());
    cluster.record.deploy(&plain::app().description()).unwrap();
    assert!(!cluster.runs(&plain::app(), "reprint", "{}"));

    let mut without_it = with_retired_member_in_use();
    without_it.finish_upgrade(&plain::app());
    assert!(without_it.runs(&plain::app(), "reprint", "{}"));
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_rollback_during_the_upgrade_erases_a_member_that_was_once_retired() {
    let cluster = with_retired_member_in_use();
    assert!(!cluster.runs(&plain::app(), "reprint", "{}"), "KNOWN BUG: the member is erased");
}

#[test]
fn work_with_a_member_that_the_app_dropped_under_the_last_release_runs() {
    let mut cluster = Cluster::of_last_release(&[plain::app()]);
    assert!(cluster.runs(&plain::app(), "lapse", OLD_HOLD));
    cluster.finish_upgrade(&plain::app());
    assert!(cluster.runs(&plain::app(), "lapse", OLD_HOLD));

    let mut restored = ShapeRecord::default();
    restored.deploy(&plain::app().description()).unwrap();
    let mut restored = Cluster { record: restored, is_upgrading: false };
    assert!(!restored.runs(&plain::app(), "lapse", OLD_HOLD), "no build can have dropped it");
    restored.record.import(&cluster.record).unwrap();
    assert!(restored.runs(&plain::app(), "lapse", OLD_HOLD));
}

#[test]
fn but_not_if_it_may_have_been_renamed_or_a_later_build_has_it() {
    let mut cluster = Cluster::of_last_release(&[renamed::app()]);
    assert!(!cluster.runs(&renamed::app(), "lapse", OLD_HOLD));

    cluster = Cluster::of_last_release(&[plain::app()]);
    cluster.finish_upgrade(&plain::app());
    cluster.record.deploy(&sourced::app().description()).unwrap();
    assert!(!cluster.runs(&plain::app(), "lapse", OLD_HOLD));
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_old_work_waits_if_one_member_was_dropped_and_another_added() {
    let cluster = Cluster::of_last_release(&[with_channel::app()]);
    assert!(cluster.runs(&with_channel::app(), "lapse", OLD_HOLD), "KNOWN BUG: the timer waits");
}

#[test]
fn a_row_with_a_hidden_member_that_was_dropped_is_read_in_the_upgrade_and_freed_by_retiring() {
    let mut cluster = Cluster::of_last_release(&[plain::app()]);
    assert!(cluster.runs(&plain::app(), "has_order", "{}"));
    assert!(!cluster.runs(&with_channel::app(), "has_order", "{}"));
    cluster.finish_upgrade(&plain::app());
    assert!(!cluster.runs(&plain::app(), "pay_again", "{}"));
    assert!(cluster.record.retire("hall.order.source"));
    assert!(cluster.runs(&plain::app(), "has_order", "{}"));
    assert!(cluster.runs(&plain::app(), "pay_again", "{}"));
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_row_with_a_hidden_member_that_was_dropped_takes_no_writes_in_the_upgrade() {
    let cluster = Cluster::of_last_release(&[plain::app()]);
    assert!(cluster.runs(&plain::app(), "pay_again", "{}"), "KNOWN BUG: the write waits");
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_retired_hidden_member_is_not_guarded_when_it_comes_back() {
    let mut cluster = Cluster::of_last_release(&[plain::app()]);
    cluster.finish_upgrade(&plain::app());
    assert!(cluster.record.retire("hall.order.source"));
    cluster.record.deploy(&sourced::app().description()).unwrap();
    assert!(!cluster.runs(&plain::app(), "pay_again", "{}"), "KNOWN BUG: the member is erased");
}
