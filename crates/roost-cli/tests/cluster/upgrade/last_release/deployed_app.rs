//! An app that the last release deployed, with its own SDK, keeps its data and its work on the way.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};

use roost_client::Client;
use serde_json::{Value, json};

use super::{
    assert_all_was_understood, finish_upgrade, founded_by_last_release, last_release, roll_out,
};
use crate::harness::{Cluster, NYC, ROOST, Writers, read, until};

const TODAYS_SDK: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../sdk/typescript");

/// Each sale is a row, a timer, a message to the bank and a callback.
const APP: &str = r#"
import { app, callback, cell, list, read, t, write } from "roost-sdk";

class Bank {
  sum = cell(t.int(), 0);
  pay = write({ args: { cents: t.int() }, returns: t.int(), allow: "internal" }, ({ cents }) => {
    this.sum.set(this.sum.get() + cents);
    return cents;
  });
  total = read({ returns: t.int() }, () => this.sum.get());
}

class Till {
  sales = list(t.int());
  acknowledged = cell(t.int(), 0);
  sell = write({ returns: t.int() }, (_, turn) => {
    const cents = this.sales.length + 1;
    this.sales.push(cents);
    turn.setTimer(`bank-${cents}`, Date.now() + 500, this.bank, { cents });
    return cents;
  });
  bank = write({ args: { cents: t.int() }, allow: "internal" }, ({ cents }, turn) => {
    turn.ask(Bank, "b@nyc4", this.paid).pay({ cents });
  });
  paid = callback({ outcome: t.int() }, ({ outcome }) => {
    if (outcome.ok) this.acknowledged.set(this.acknowledged.get() + 1);
  });
  totals = read({}, () => ({ sold: this.sales.length, acknowledged: this.acknowledged.get() }));
  edition = read({ returns: t.int() }, () => EDITION);
}

export default app({ classes: { bank: Bank, till: Till } });
"#;

async fn deploy(cluster: &Cluster, sdk: &str, edition: u8) {
    deploy_source(cluster, sdk, &APP.replace("EDITION", &edition.to_string())).await;
    until_runs(cluster, edition).await;
}

async fn deploy_source(cluster: &Cluster, sdk: &str, source: &str) {
    let folder = tempfile::tempdir().unwrap();
    for part in ["src", "node_modules"] {
        fs::create_dir(folder.path().join(part)).unwrap();
    }
    std::os::unix::fs::symlink(sdk, folder.path().join("node_modules/roost-sdk")).unwrap();
    fs::write(folder.path().join("src/app.ts"), source).unwrap();
    cluster.roost(&["deploy", folder.path().to_str().unwrap()]).await.ok();
}

async fn until_runs(cluster: &Cluster, edition: u8) {
    let client = cluster.roaming_client(NYC[0]);
    let runs = async || read::<u8>(&client, "till", "t", "edition").await == edition;
    until("the edition runs", async || runs().await.then_some(())).await;
}

/// Returns how many sales it made.
async fn sell_until(client: &Client, is_done: &AtomicBool) -> u64 {
    let mut sales = 0;
    while !is_done.load(Ordering::Relaxed) {
        sales += 1;
        let sale = client.object("till", "t").call::<u64>("sell", &()).await;
        assert_eq!(sale.unwrap().result, sales);
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    }
    sales
}

#[tokio::test]
#[ignore = "needs the last release's binary and both SDKs, which scripts/test builds"]
async fn an_app_loses_nothing_on_the_way_forth_and_back() {
    let (mut cluster, last) = (founded_by_last_release().await, last_release());
    let last_sdk = format!("{last}-sdk");
    deploy(&cluster, &last_sdk, 1).await;
    let (client, is_done) = (cluster.roaming_client(NYC[0]), AtomicBool::new(false));
    let writers = Writers::start(&cluster, &NYC);

    let upgrade = async {
        roll_out(&mut cluster, &writers, &NYC[..3], ROOST).await;
        deploy(&cluster, &last_sdk, 2).await;
        roll_out(&mut cluster, &writers, &NYC[3..], ROOST).await;
        roll_out(&mut cluster, &writers, &NYC, &last).await;
        cluster.roost(&["rollback"]).await.ok();
        until_runs(&cluster, 1).await;
        roll_out(&mut cluster, &writers, &NYC, ROOST).await;
        finish_upgrade(&cluster, 6).await;
        writers.make_progress(10).await;
        deploy(&cluster, TODAYS_SDK, 3).await;
        writers.make_progress(10).await;
        is_done.store(true, Ordering::Relaxed);
    };
    let (sales, ()) = tokio::join!(sell_until(&client, &is_done), upgrade);

    until("each sale has been banked and acknowledged once", async || {
        let totals: Value = read(&client, "till", "t", "totals").await;
        (totals == json!({"sold": sales, "acknowledged": sales})).then_some(())
    })
    .await;
    let banked: Value = read(&client, "bank", "b@nyc4", "total").await;
    assert_eq!(banked, sales * (sales + 1) / 2);
    writers.verify(&client).await;
    assert_all_was_understood(&cluster);
}
