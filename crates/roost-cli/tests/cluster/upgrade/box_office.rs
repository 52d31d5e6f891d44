//! What a later build passes to an earlier one, in a call or in waiting work, waits for a build that
//! reads all of it.

use std::fs;
use std::path::Path;

use roost_client::Client;
use roost_config::CONFIG_FILE;
use roost_sdk::{App, Class, Effect, List, Outcome, State, Turn, class, data};
use rustix::process::Signal;
use serde_json::{Value, json};

use super::{founded_with, refusal_of, replace, restart_with, start};
use crate::harness::{Cluster, NYC, call, read, until};

/// While the cluster's folder lacks this file, no card can be charged.
const BANK_IS_OPEN: &str = "bank";

/// No row holds a `Sale` or a `Tier`, so the builds have one manifest.
macro_rules! builds {
    ($($module:ident { $($tier:ident),* } { $($tip:ident)? })*) => {$(
        pub mod $module {
            use super::*;

            #[data]
            enum Tier { $($tier),* }

            #[data]
            struct Sale { tier: Tier, $($tip: Option<u64>)? }

            impl Effect for Sale {
                const NAME: &'static str = "charge";
                const MAX_ATTEMPTS: u32 = 1000;
                type Output = Value;
            }

            #[derive(State)]
            struct Office { charges: List<String> }

            #[class]
            impl Office {
                pub fn sell(&mut self, turn: &mut Turn<Self>, sale: Sale) {
                    turn.run_then(sale, Self::CALL.on_charged());
                }

                #[roost(internal)]
                fn on_charged(&mut self, outcome: Outcome<Value>) {
                    self.charges.push(&outcome.unwrap().to_string());
                }

                pub fn charges(&self) -> Vec<Value> {
                    self.charges.iter_from(0).map(|it| it.parse().unwrap()).collect()
                }
            }

            pub fn app() -> App {
                App::new().with_class::<Office>().with_effect(async |_, sale: Sale| {
                    let folder = std::env::var("FOLDER")?;
                    fs::metadata(Path::new(&folder).with_file_name(BANK_IS_OPEN))?;
                    Ok(json!(sale))
                })
            }
        }
    )*};
}

builds! {
    plain { Stalls } {}
    with_tips { Stalls, Box } { tip }
    with_gratuities { Stalls, Box } { gratuity }
}

async fn until_charged(client: &Client, id: &str) -> Vec<Value> {
    let charges = async || Some(read::<Vec<Value>>(client, "office", id, "charges").await);
    until("the card is charged", async || charges().await.filter(|it| !it.is_empty())).await
}

#[tokio::test]
async fn a_call_that_only_the_newer_build_reads_succeeds_under_its_key_after_the_deploy() {
    let mut cluster = founded_with("plain office").await;
    fs::write(cluster.dir().join(BANK_IS_OPEN), "").unwrap();
    restart_with(&mut cluster, "office with tips").await;
    restart_with(&mut cluster, "plain office").await;
    let sales = [
        ("box", json!({"tier": "Box", "tip": null})),
        ("tip", json!({"tier": "Stalls", "tip": 500})),
    ];
    let sell = async |client: &Client, id: &str, sale: &Value| {
        let (office, args) = (client.object("office", id), json!({"sale": sale}));
        office.call_once::<()>("order-1", "sell", &args).await
    };
    let strict = cluster.strict_client("nyc1-0");
    for (id, sale) in &sales {
        until("the old build says that the call is for another", async || {
            let error = sell(&strict, id, sale).await.expect_err("the old build took it");
            let problem = error.problem().expect("the node answers");
            assert!(problem.retryable, "{problem}");
            (problem.code == "old_build").then_some(())
        })
        .await;
    }

    restart_with(&mut cluster, "office with tips").await;
    let client = cluster.roaming_client("nyc1-0");
    for (id, sale) in sales {
        sell(&client, id, &sale).await.unwrap();
        assert_eq!(until_charged(&client, id).await, [sale]);
    }
}

#[tokio::test]
async fn a_waiting_effect_is_run_by_no_build_that_would_drop_or_misread_a_member() {
    let mut cluster = founded_with("office with tips").await;
    let sale = json!({"tier": "Stalls", "tip": 500});
    call(&cluster.roaming_client("nyc1-0"), "office", "o", "sell", json!({"sale": sale})).await;

    cluster.end(&NYC, Signal::TERM).await;
    let log = refusal_of(&mut cluster, "nyc1-0", "office with gratuities").await;
    assert!(log.contains("`effect(charge).tip` is gone"), "{log}");

    fs::write(cluster.dir().join(BANK_IS_OPEN), "").unwrap();
    NYC.iter().for_each(|name| start(&mut cluster, name, "plain office"));
    cluster.until_healthy(&NYC).await;
    until("the effect is listed as one that this build cannot run", async || {
        let listed = cluster.roost(&["failed", "list", "--json"]).await.json().to_string();
        (listed.contains("unsupported") && listed.contains("effect(charge).tip")).then_some(())
    })
    .await;

    restart_with(&mut cluster, "office with tips").await;
    assert_eq!(until_charged(&cluster.roaming_client("nyc1-0"), "o").await, [sale]);
}

#[tokio::test]
async fn what_was_retired_is_guarded_again_once_a_node_changes_to_a_build_that_has_it() {
    let mut cluster = founded_with("first").await;
    replace(&mut cluster, "nyc1-0", "second").await;
    let config = cluster.dir().join("nyc1-0").join(CONFIG_FILE);
    let before_retiring = fs::read(&config).unwrap();
    let lacks = async |cluster: &Cluster, count: usize| {
        until(&format!("the old build lacks {count} things"), async || {
            let lacks = cluster.status().await["nodes"][4]["build_lacks"].take();
            (lacks.as_array().map_or(0, Vec::len) == count).then_some(())
        })
        .await;
    };
    lacks(&cluster, 5).await;
    for part in ["door", "hall.scan_all()", "hall.tickets.scanned", "GET /doors/{door}"] {
        cluster.roost(&["retire", part]).await.ok();
    }
    replace(&mut cluster, "nyc1-0", "second").await;
    replace(&mut cluster, "nyc1-0", "first").await;
    lacks(&cluster, 1).await;

    // The node has not heard of the retiring, as if it had been down at the time.
    cluster.end(&["nyc1-0"], Signal::TERM).await;
    fs::write(&config, before_retiring).unwrap();
    start(&mut cluster, "nyc1-0", "second");
    cluster.until_healthy(&NYC).await;
    lacks(&cluster, 5).await;
}
