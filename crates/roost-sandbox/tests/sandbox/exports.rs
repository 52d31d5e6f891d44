//! Exports and restores of an app whose releases change.

use std::time::Duration;

use futures_util::future::join_all;
use roost_client::{Client, Method, Node};
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};

use crate::deployment::{Cluster, outcome, roost, signal, until};

/// `members` go into its method's argument, and `more` into the class.
fn account(members: &str, more: &str) -> String {
    format!(
        r#"
        import {{ app, list, migration, t, write }} from "roost-sdk";
        const Payment = t.object({{ cents: t.int(), {members} }});
        class Account {{
          payments = list(t.int());
          pay = write({{ args: {{ it: Payment }} }}, ({{ it }}) => {{ this.payments.push(it.cents); }});
          {more}
        }}
        export default app({{ classes: {{ account: Account }} }});
        "#
    )
}

const SECOND_SCHEMA: &str = "second = migration({ schema: 2 }, () => {});";

async fn pay(cluster: &Cluster, id: &str, payment: Value) {
    cluster.client.object("account", id).call::<()>("pay", &json!({"it": payment})).await.unwrap();
}

fn lines_of(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[tokio::test]
async fn an_export_has_no_data_of_a_later_release_than_its_own() {
    let cluster = Cluster::start(&[]).await;
    let id = format!("zoe@{}", cluster.nodes[0].site);
    cluster.deploy(&account("", ""), &[]).await.unwrap();
    pay(&cluster, &id, json!({"cents": 1})).await;
    // A silent node holds the export up for 3 s before it reads the configuration, and 3 s after.
    cluster.send_signal(4, Signal::STOP);
    let file = cluster.path("export").display().to_string();
    let mut export = roost();
    export.args(["export", &file, "--url", &cluster.nodes[0].url]).kill_on_drop(true);
    let mut export = export.spawn().unwrap();
    tokio::time::sleep(Duration::from_millis(4500)).await;
    signal(export.id().unwrap(), Signal::STOP);
    cluster.send_signal(4, Signal::CONT);
    cluster.deploy(&account("", SECOND_SCHEMA), &[]).await.unwrap();
    pay(&cluster, &id, json!({"cents": 2})).await;
    signal(export.id().unwrap(), Signal::CONT);
    // Its calls may have timed out while it was paused.
    if !export.wait().await.unwrap().success() {
        cluster.run(&["export", &file]).await.unwrap();
    }
    let lines = lines_of(&std::fs::read_to_string(file).unwrap());
    let [header, record, _] = &lines[..] else { panic!("it has one object") };
    let shape = &header["apps"]["default"]["shapes"]["classes"]["account"];
    assert!(record["schema"].as_u64().unwrap() <= shape["schema"].as_u64().unwrap());
    cluster.stop().await;
}

async fn keeps_a_cut(cluster: &Cluster) -> bool {
    let ask = async |node: &Node| {
        let client = Client::builder([&node.url]).without_retries().build().unwrap();
        let report =
            client.request::<Value>(Method::POST, "/v1/admin/backup/order", &(0, "Report"));
        report.await.is_ok_and(|it| it["status"]["kept"][0].is_number())
    };
    join_all(cluster.nodes.iter().map(ask)).await.contains(&true)
}

/// Exports through a proxy, which does `work` between the first cut and the next look at the releases.
async fn export_around(cluster: &Cluster, work: impl AsyncFnOnce()) -> Result<String, String> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (node, mut work) = (cluster.nodes[0].url.trim_start_matches("http://"), Some(work));
    let mut command = roost();
    command.args(["export", "-", "--url", &format!("http://{}", listener.local_addr().unwrap())]);
    let mut export = tokio::spawn(async move { outcome(&mut command).await });
    loop {
        let mut near = tokio::select! {
            ended = &mut export => return ended.unwrap(),
            accepted = listener.accept() => accepted.unwrap().0,
        };
        if keeps_a_cut(cluster).await
            && let Some(work) = work.take()
        {
            work().await;
        }
        let mut far = TcpStream::connect(node).await.unwrap();
        tokio::spawn(async move { copy_bidirectional(&mut near, &mut far).await });
    }
}

#[tokio::test]
async fn nor_has_it_a_release_from_after_its_data() {
    let cluster = Cluster::start(&[]).await;
    cluster.deploy(&account("", ""), &[]).await.unwrap();
    let (mut fields, mut round) = (String::new(), 0);
    until("a deploy is quicker than the export's patience", async || {
        round += 1;
        fields += &format!("field{round} = list(t.int());");
        let payer = format!("payer-{round}@{}", cluster.nodes[0].site);
        let pay_and_deploy = async || {
            pay(&cluster, &payer, json!({"cents": 1})).await;
            cluster.deploy(&account("", &fields), &[]).await.unwrap();
        };
        let export = export_around(&cluster, pay_and_deploy).await;
        match &export {
            Ok(text) => {
                assert!(text.contains(&format!("\"field{round}\"")), "it lacks the release");
                assert!(text.contains(&payer), "it lacks a write from before its release");
            }
            Err(error) => assert!(error.contains("no node of the cluster answers"), "{error}"),
        }
        export.is_ok()
    })
    .await;
    cluster.stop().await;
}

#[tokio::test]
async fn an_export_amid_deploys_has_the_writes_before_its_release_or_names_its_doubt() {
    let cluster = Cluster::start(&[]).await;
    cluster.deploy(&account("", ""), &[]).await.unwrap();
    // A silent node makes each try last for seconds, so that deploys fall around the cut.
    cluster.send_signal(4, Signal::STOP);
    // Each deploy waits long for the silent node too, so they overlap, and some are overtaken.
    let deploy = async |number: u32| {
        tokio::time::sleep(Duration::from_secs(number.into())).await;
        let fields =
            String::from_iter((0..=number).map(|it| format!("field{it} = list(t.int());")));
        _ = cluster.deploy(&account("", &fields), &[]).await;
    };
    let deploy_for_ever = async || {
        join_all((0..60).map(deploy)).await;
        std::future::pending::<()>().await;
    };
    let deploys_in =
        |text: &str| (0..).take_while(|it| text.contains(&format!("\"field{it}\""))).count();
    // For each payer, how many deploys there had been by some time after the payment.
    let mut deploys_after = Vec::new();
    let mut pay_for_ever = async || loop {
        let id = format!("payer-{}@{}", deploys_after.len(), cluster.nodes[0].site);
        pay(&cluster, &id, json!({"cents": 1})).await;
        let path = "/v1/admin/charter/agreed";
        let charter = cluster.client.request::<Value>(Method::GET, path, &()).await.unwrap();
        deploys_after.push(deploys_in(&charter["apps"]["default"]["shapes"].to_string()));
        tokio::time::sleep(Duration::from_millis(100)).await;
    };
    let outcome = tokio::select! {
        export = cluster.run(&["export", "--partial", "-"]) => export,
        () = deploy_for_ever() => unreachable!(),
        () = pay_for_ever() => unreachable!(),
    };
    cluster.send_signal(4, Signal::CONT);
    match outcome {
        Ok(export) => {
            let earlier_payers = deploys_after.partition_point(|&it| it < deploys_in(&export));
            assert!((0..earlier_payers).all(|it| export.contains(&format!("payer-{it}@"))));
        }
        Err(refusal) => assert!(refusal.contains("--accept later-release"), "{refusal}"),
    }
    cluster.stop().await;
}

#[tokio::test]
async fn a_plain_export_has_just_the_items_of_a_list_that_awaits_a_migration() {
    let cluster = Cluster::start(&[]).await;
    cluster.deploy(&account("", ""), &[]).await.unwrap();
    pay(&cluster, "zoe", json!({"cents": 100})).await;
    cluster.deploy(&account("", SECOND_SCHEMA), &[]).await.unwrap();
    let lines = lines_of(&cluster.run(&["export", "--plain", "-"]).await.unwrap());
    assert_eq!(Vec::from_iter(lines.iter().map(|it| &it["value"])), [100]);
    cluster.stop().await;
}

#[tokio::test]
async fn a_method_stays_retired_when_an_object_gets_its_data_from_before() {
    let cluster = Cluster::start(&[]).await;
    let (file, noted) =
        (cluster.path("export").display().to_string(), json!({"cents": 1, "note": ""}));
    cluster.deploy(&account("note: t.optional(t.string())", ""), &[]).await.unwrap();
    pay(&cluster, "zoe", noted.clone()).await;
    cluster.run(&["export", &file]).await.unwrap();
    cluster.run(&["retire", "account.pay()"]).await.unwrap();
    cluster.deploy(&account("", ""), &[]).await.unwrap();
    cluster.run(&["import", &file, "--only", "account/zoe", "--replace"]).await.unwrap();
    pay(&cluster, "ann", noted).await;
    cluster.stop().await;
}

#[tokio::test]
async fn an_export_from_the_store_lacks_the_many_timers_of_an_erased_object() {
    const REMIND: &str = "ring = write({}, () => {}); remind = write({}, (_, turn) => {
        for (let day = 1; day <= 365; day++) turn.setTimer(`${day}`, Date.now() + day * 864e5, this.ring);
    });";

    let cluster = Cluster::start(&[]).await;
    let store = cluster.path("store").display().to_string();
    cluster.deploy(&account("", REMIND), &[]).await.unwrap();
    cluster.run(&["backup", "start", &store]).await.unwrap();
    let erased = cluster.client.object("account", "erased-id");
    erased.call::<()>("remind", &()).await.unwrap();
    erased.delete().await.unwrap();
    cluster.run(&["backup", "erase", "account", "erased-id"]).await.unwrap();
    cluster.run(&["backup", "stop"]).await.unwrap();
    let export = cluster.run(&["export", "-", "--from", &store, "--at", "latest"]).await.unwrap();
    cluster.stop().await;
    assert!(!export.contains("erased-id"));
}

#[tokio::test]
async fn a_timer_that_is_put_back_leaves_other_methods_retired() {
    const REMIND: &str = "ring = write({}, () => {});
        remind = write({}, (_, turn) => { turn.setTimer('a', Date.now() + 864e5, this.ring); });";

    let cluster = Cluster::start(&[]).await;
    let (file, noted) =
        (cluster.path("export").display().to_string(), json!({"cents": 1, "note": ""}));
    cluster.deploy(&account("note: t.optional(t.string())", REMIND), &[]).await.unwrap();
    pay(&cluster, "zoe", noted.clone()).await;
    cluster.client.object("account", "zoe").call::<()>("remind", &()).await.unwrap();
    cluster.run(&["export", &file]).await.unwrap();
    cluster.run(&["retire", "account.pay()"]).await.unwrap();
    cluster.deploy(&account("", REMIND), &[]).await.unwrap();
    let import = ["import", &file, "--only", "account/zoe", "--replace", "--timers", "then"];
    cluster.run(&import).await.unwrap();
    pay(&cluster, "ann", noted).await;
    cluster.stop().await;
}

#[tokio::test]
async fn an_export_ends_though_its_app_never_stops_changing() {
    let cluster = Cluster::start(&[]).await;
    cluster.deploy(&account("", ""), &[]).await.unwrap();
    pay(&cluster, "zoe", json!({"cents": 1})).await;
    let path = "/v1/admin/apps/default/change";
    let change_for_ever = async || {
        for nonce in 0u64.. {
            let change = json!({"new_secrets": {"nonce": nonce}});
            cluster.client.request::<Value>(Method::PUT, path, &change).await.unwrap();
        }
    };
    tokio::select! {
        export = cluster.run(&["export", "--partial", "-"]) => assert!(export.unwrap().contains("zoe")),
        () = change_for_ever() => unreachable!(),
    }
    cluster.stop().await;
}
