//! Types that had no schema under release 0.2.0 gain one, and what they stored is still read and guarded.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use roost_sdk::runtime::{Call, Invocation};
use roost_sdk::serde_json::{self, json};
use roost_sdk::shape::ShapeRecord;
use roost_sdk::{App, Caller, Cell, Effect, State, class, data};

/// Gives a type the shape that release 0.2.0 gave one whose members it could not see.
macro_rules! without_schema {
    ($kind:ty) => {
        impl schemars::JsonSchema for $kind {
            fn schema_name() -> std::borrow::Cow<'static, str> {
                "Hidden".into()
            }

            fn json_schema(generator: &mut schemars::SchemaGenerator) -> schemars::Schema {
                roost_sdk::Opaque::<()>::json_schema(generator)
            }
        }
    };
}

pub(crate) use without_schema;

macro_rules! shop {
    ($derive:meta) => {
        #[$derive]
        #[derive(Eq, PartialOrd, Ord)]
        pub enum Tier {
            Stalls,
            Circle,
        }

        #[$derive]
        #[derive(Eq, PartialOrd, Ord)]
        pub struct SeatId(u32);

        #[$derive]
        #[serde(tag = "way")]
        pub enum Payment {
            Card { cents: u64, note: Option<String> },
            Cash,
        }

        #[$derive]
        #[serde(untagged)]
        pub enum Buyer {
            Known { id: u64 },
            Guest(String),
        }

        #[$derive]
        pub enum Stage {
            Open,
            Held(u64),
            Sold { to: Option<Buyer>, parts: Vec<Stage> },
        }

        #[$derive]
        pub struct Receipt {
            number: i32,
            #[serde(flatten)]
            payment: Payment,
        }

        #[$derive]
        pub struct Order {
            stage: Stage,
            #[serde(default)]
            receipts: Vec<Receipt>,
            by_tier: Option<BTreeMap<Tier, u8>>,
            by_row: BTreeMap<u16, (bool, f64)>,
            by_seat: BTreeMap<SeatId, BTreeSet<String>>,
            span: Option<Duration>,
        }

        #[data]
        pub struct Always {
            by_row: BTreeMap<u16, u8>,
            #[serde(alias = "old")]
            new: Option<u8>,
        }

        impl Effect for Order {
            const NAME: &'static str = "ship";
            type Output = ();
        }

        impl Effect for Always {
            const NAME: &'static str = "count";
            type Output = ();
        }

        #[derive(State)]
        pub struct Shop {
            order: Cell<Option<Order>>,
            always: Cell<BTreeMap<i64, Always>>,
        }

        #[class]
        impl Shop {
            pub fn rewrite(&mut self) {
                self.order.set(&self.order.get());
                self.always.set(&self.always.get());
            }

            #[roost(internal)]
            fn put(&mut self, order: Order) {
                self.order.set(&Some(order));
            }
        }

        fn app() -> App {
            let app = App::new().with_class::<Shop>().with_effect(async |_, _: Order| Ok(()));
            app.with_effect(async |_, _: Always| Ok(()))
        }
    };
}

shop!(data);

/// As release 0.2.0 wrote it for `shop!(derive(PartialEq, Serialize, Deserialize))`.
const RECORD: &str = include_str!("record_with_no_schemas.json");

#[test]
fn they_fit_that_releases_record_and_only_a_member_that_is_gone_holds_anything_up() {
    let (mut record, app) = (serde_json::from_str::<ShapeRecord>(RECORD).unwrap(), app());
    record.deploy(&app.description()).unwrap();
    let gaps = Arc::new(record.gaps_of(&app.description()));
    assert_eq!(gaps.missing(), [""; 0]);

    for (member, waits) in [("note", false), ("remark", true)] {
        let order = json!({
            "stage": {"Sold": {"to": {"id": 7}, "parts": ["Open", {"Held": 3}]}},
            "receipts": [{"number": 1, "way": "Cash"}, {"number": 2, "way": "Card", "cents": 9, member: "x"}],
            "by_tier": {"Circle": 1},
            "by_row": {"4": [true, 0.5]},
            "by_seat": {"9": ["b", "a"]},
        });
        let fails = |method: &str, args: String, row: String| {
            let invocation = Invocation {
                claims: None,
                class: "shop",
                id: "s",
                call: &Call { method: method.into(), args: args.into() },
                caller: &Caller::Itself,
                time: Default::default(),
                version: 1,
                schema: Some(1),
                rows: Arc::new(BTreeMap::from([(Bytes::from("order\0"), Bytes::from(row))])),
            };
            app.invoke_lacking(&gaps, invocation).is_err()
        };
        assert_eq!(fails("rewrite", "{}".into(), order.to_string()), waits);
        assert_eq!(fails("put", json!({"order": order}).to_string(), "null".into()), waits);
        assert_eq!(app.check_effect(&gaps, "ship", order.to_string().as_bytes()).is_err(), waits);
    }
}
