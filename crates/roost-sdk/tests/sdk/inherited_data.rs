//! Rows, work and retirements from before Roost 0.2, whose builds gave only their manifests.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use roost_sdk::runtime::{Call, Invocation};
use roost_sdk::shape::{Gaps, ShapeRecord};
use roost_sdk::{App, Caller, Cell, Failure, Opaque, State, Timestamp, class, data};

macro_rules! halls {
    ($($module:ident: $order:ty { $($hold:tt)* } { $($ticket:tt)* })*) => {$(
        mod $module {
            use super::*;

            #[data]
            pub struct Hold { seat: u64, $($hold)* }

            #[data]
            pub struct Ticket { $($ticket)* }

            #[data]
            #[serde(tag = "state")]
            pub enum Order { Paid { cents: u64, $($hold)* } }

            #[derive(State)]
            pub struct Hall { ticket: Cell<Option<Ticket>>, order: Cell<Option<$order>> }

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
    hidden: Opaque<Order> {} {}
    plain: Order {} {}
    scanning: Order {} { scanned: Option<bool> }
    sourced: Order { source: Option<String> } {}
    with_channel: Order { channel: Option<String> } {}
    renamed: Order { #[serde(skip_serializing_if = "Option::is_none")] origin: Option<String> } {}
}

const OLD_HOLD: &str = r#"{"hold":{"seat":7,"source":"web"}}"#;

struct Cluster {
    record: ShapeRecord,
}

impl Cluster {
    fn of_last_release(builds: &[App]) -> Self {
        let mut record = ShapeRecord::default();
        builds.iter().for_each(|build| record.admit(&build.manifest()).unwrap());
        Self { record }
    }

    /// Its build's orders had no schema.
    fn with_hidden_orders() -> Self {
        let mut cluster = Self::of_last_release(&[hidden::app()]);
        cluster.record.recall(&hidden::app().manifest(), &[].into());
        cluster
    }

    fn finish_upgrade(&mut self, running: &App) {
        self.record.add_running(&running.description());
    }

    /// Whether the method runs, as a timer. If not, it waits.
    fn runs(&self, build: &App, method: &str, args: &'static str) -> bool {
        let gaps = self.record.gaps_of(&build.description());
        match invoke(build, &Arc::new(gaps), ROWS, method, args) {
            Ok(_) => true,
            Err(Failure::BadArguments(why)) if why.contains("lacks the property") => false,
            Err(other) => panic!("{other}"),
        }
    }

    fn retire_unseen(&mut self, path: &str) {
        let retirement = self.record.retirement_of_unseen(path).unwrap();
        self.record.import(&retirement).unwrap();
    }
}

type Rows = [(&'static str, &'static str)];

const ROWS: &Rows = &[
    ("ticket\0", r#"{"scanned":true}"#),
    ("order\0", r#"{"state":"Paid","cents":9,"source":"web"}"#),
];

fn invoke(
    build: &App,
    gaps: &Arc<Gaps>,
    rows: &Rows,
    method: &str,
    args: &'static str,
) -> Result<Bytes, Failure> {
    let rows = rows.iter().map(|it| (Bytes::from(it.0), Bytes::from(it.1)));
    let invocation = Invocation {
        claims: None,
        class: "hall",
        id: "h",
        call: &Call { method: method.into(), args: args.into() },
        caller: &Caller::Itself,
        time: Timestamp(0),
        version: 1,
        schema: Some(1),
        rows: Arc::new(BTreeMap::from_iter(rows)),
    };
    build.invoke_lacking(gaps, invocation).map(|done| done.result)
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
fn a_rollback_during_the_upgrade_keeps_a_member_that_was_once_retired() {
    let mut cluster = with_retired_member_in_use();
    cluster.record.recall(&scanning::app().manifest(), &["hall.ticket.scanned"].into());
    assert!(cluster.runs(&plain::app(), "reprint", "{}"), "it was retired after that build");
    cluster.record.recall(&scanning::app().manifest(), &[].into());
    assert!(!cluster.runs(&plain::app(), "reprint", "{}"), "the member is erased");
}

#[test]
fn work_with_a_member_that_the_app_dropped_under_the_last_release_runs() {
    let mut cluster = Cluster::of_last_release(&[plain::app()]);
    assert!(cluster.runs(&plain::app(), "lapse", OLD_HOLD));
    cluster.finish_upgrade(&plain::app());
    assert!(cluster.runs(&plain::app(), "lapse", OLD_HOLD));

    let mut restored = ShapeRecord::default();
    restored.deploy(&plain::app().description()).unwrap();
    let mut restored = Cluster { record: restored };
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
fn nor_if_its_class_stored_a_type_with_no_schema() {
    assert!(!Cluster::with_hidden_orders().runs(&plain::app(), "lapse", OLD_HOLD));
}

// Its bytes are those of a renaming, so only the operator can tell.
#[test]
fn old_work_with_one_member_dropped_and_another_added_is_freed_in_the_upgrade_by_retiring() {
    let mut cluster = Cluster::of_last_release(&[with_channel::app()]);
    assert!(!cluster.runs(&with_channel::app(), "lapse", OLD_HOLD));
    cluster.retire_unseen("hall.lapse().hold.source");
    assert!(cluster.runs(&with_channel::app(), "lapse", OLD_HOLD), "the timer waits");
    cluster.finish_upgrade(&with_channel::app());
    assert!(cluster.runs(&with_channel::app(), "lapse", OLD_HOLD));
}

#[test]
fn a_row_with_a_hidden_member_that_was_dropped_waits_and_is_freed_by_retiring() {
    let mut cluster = Cluster::with_hidden_orders();
    assert!(!cluster.runs(&plain::app(), "has_order", "{}"));
    assert!(!cluster.runs(&with_channel::app(), "has_order", "{}"));
    cluster.finish_upgrade(&plain::app());
    assert!(!cluster.runs(&plain::app(), "pay_again", "{}"));
    cluster.retire_unseen("hall.order.source");
    assert!(cluster.runs(&plain::app(), "has_order", "{}"));
    assert!(cluster.runs(&plain::app(), "pay_again", "{}"));
}

// Its bytes are those of a build that was only rolled back, so only the operator can tell.
#[test]
fn such_a_row_takes_writes_in_the_upgrade_once_the_member_is_retired() {
    let mut cluster = Cluster::with_hidden_orders();
    assert!(!cluster.runs(&plain::app(), "pay_again", "{}"));
    for typo in ["hall.orders.source", "hall.ticket.source", "hal.lapse().hold.source"] {
        assert_eq!(cluster.record.retirement_of_unseen(typo), None);
    }
    cluster.retire_unseen("hall.order.source");
    assert!(cluster.runs(&plain::app(), "pay_again", "{}"), "the write waits");
    cluster.finish_upgrade(&plain::app());
    assert!(cluster.runs(&plain::app(), "pay_again", "{}"));
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_row_or_work_with_a_member_that_an_early_build_dropped_needs_no_operator() {
    let is_read = Cluster::with_hidden_orders().runs(&plain::app(), "has_order", "{}");
    let with_work = Cluster::of_last_release(&[with_channel::app()]);
    assert!(
        is_read || with_work.runs(&with_channel::app(), "lapse", OLD_HOLD),
        "KNOWN BUG: both wait"
    );
}

#[test]
fn a_retired_hidden_member_is_guarded_when_it_comes_back() {
    let mut cluster = Cluster::with_hidden_orders();
    cluster.finish_upgrade(&plain::app());
    cluster.retire_unseen("hall.order.source");
    cluster.record.deploy(&sourced::app().description()).unwrap();
    assert!(cluster.runs(&sourced::app(), "pay_again", "{}"));
    assert!(!cluster.runs(&plain::app(), "pay_again", "{}"), "the member is erased");
}

/// A build whose one row is an `Order`, which it reads.
macro_rules! reader {
    ($($item:item)*) => {{
        $($item)*

        #[derive(State)]
        struct Hall { order: Cell<Option<Order>> }

        #[class]
        impl Hall {
            pub fn order(&self) -> String {
                format!("{:?}", self.order.get().unwrap())
            }
        }

        App::new().with_class::<Hall>()
    }};
}

fn with_no_schema() -> App {
    reader! { type Order = Opaque<()>; }
}

/// What the last of the builds reads in the upgrade, unless it waits.
fn read_after(builds: &[App], retired: &[&'static str], row: &'static str) -> Option<Bytes> {
    let (mut record, last) = (Cluster::of_last_release(builds).record, builds.last().unwrap());
    retired.iter().for_each(|path| assert!(record.retire(path)));
    builds.iter().for_each(|it| record.recall(&it.manifest(), &retired.iter().copied().collect()));
    let gaps = record.gaps_of(&last.description());
    let read = invoke(last, &Arc::new(gaps), &[("order\0", row)], "order", "{}");
    read.inspect_err(|why| assert!(why.to_string().contains("lacks the property"), "{why}")).ok()
}

#[test]
fn a_member_that_is_renamed_in_the_upgrade_as_its_type_gains_a_schema_is_not_read_as_its_default() {
    let hidden = reader! {
        type Order = Opaque<Paid>;

        #[data]
        #[serde(tag = "state")]
        enum Paid { Paid { refunded: Option<u64> } }
    };
    let renamed = reader! {
        #[data]
        #[serde(tag = "state")]
        enum Order { Paid { refunded_cents: Option<u64> } }
    };
    assert_eq!(read_after(&[hidden, renamed], &[], r#"{"state":"Paid","refunded":9}"#), None);
}

#[test]
fn a_new_member_of_a_strict_variant_does_not_make_it_another_in_the_upgrade() {
    macro_rules! strict {
        ($($note:tt)*) => {
            reader! {
                #[data]
                #[serde(deny_unknown_fields)]
                struct Paid { cents: u64, $($note)* }

                #[data]
                #[serde(untagged)]
                enum Order { Paid(Paid), Free {} }
            }
        };
    }
    let row = r#"{"cents":9,"note":null}"#;
    assert_eq!(read_after(&[with_no_schema(), strict!()], &[], row), None);
    let builds = [strict!(note: Option<u8>), strict!()];
    assert_eq!(read_after(&builds, &[], row), None);
    let read = read_after(&builds, &["hall.order.note"], row);
    assert_eq!(read.unwrap(), r#""Paid(Paid { cents: 9 })""#);
}

// The export is of a cluster that has retired the member, and this one has rows that hold it.
#[test]
fn an_import_retires_no_hidden_member_that_is_in_use() {
    let keeps_member = |is_retired_there: bool| {
        let [mut here, mut there] = [(); 2].map(|()| {
            let mut record = ShapeRecord::default();
            record.deploy(&hidden::app().description()).unwrap();
            Cluster { record }
        });
        there.record.deploy(&plain::app().description()).unwrap();
        if is_retired_there {
            assert!(there.record.retire("hall.order.source"));
        }
        for (path, class) in here.record.hidden_members_retired_in(&there.record) {
            assert_eq!(class.as_deref(), Some("hall"));
            there.record.leave_out_retirement(&path);
        }
        here.record.import(&there.record).unwrap();
        here.record.deploy(&plain::app().description()).unwrap();
        !here.runs(&plain::app(), "pay_again", "{}")
    };
    assert!(keeps_member(false));
    assert!(keeps_member(true), "the rollback erases the member");
}

// A newer build adds two members to a variant that has no schema.
#[test]
fn two_new_members_of_a_strict_variant_do_not_make_it_another_in_the_upgrade() {
    let builds = [
        with_no_schema(),
        reader! {
            #[data]
            #[serde(deny_unknown_fields)]
            struct Paid { cents: u64 }

            #[data]
            #[serde(untagged)]
            enum Order { Paid(Paid), Free {} }
        },
    ];
    assert_eq!(read_after(&builds, &[], r#"{"cents":9,"note":1}"#), None);
    let read = read_after(&builds, &[], r#"{"cents":9,"note":1,"tip":2}"#);
    assert!(read.as_ref().is_none_or(|it| it.starts_with(b"\"Paid")), "it is {read:?}");
}
