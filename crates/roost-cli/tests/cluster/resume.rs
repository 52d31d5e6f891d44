//! A restored tenant serves no client until `roost resume`, and everything says so.

use roost_client::{Client, Error, Method, Protocol};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Cluster, NYC, call, get, put, read, until};

/// A fresh cluster, and the path of a file with one register.
async fn cluster_and_file() -> (Cluster, String) {
    let (old, new) = tokio::join!(Cluster::production(), Cluster::production());
    put(&old.client("nyc1-0"), "r", "exported").await;
    let file = new.dir().join("file").display().to_string();
    old.roost(&["export", &file]).await.ok();
    (new, file)
}

#[track_caller]
fn assert_shut<T: std::fmt::Debug>(answer: Result<T, Error>) {
    let error = answer.unwrap_err();
    let problem = error.problem().unwrap_or_else(|| panic!("{error}"));
    assert_eq!((problem.status, problem.code.as_str()), (503, "restored"));
    assert!(problem.retryable && problem.detail.contains("roost resume"), "{problem:?}");
}

async fn assert_serves_nothing(client: &Client) {
    let register = client.object("register", "r");
    assert_shut(register.read::<Value>("get", &()).await);
    assert_shut(register.snapshot::<Value>("get", &()).await);
    assert_shut(register.call::<()>("put", &json!({"value": 1})).await);
    assert_shut(register.delete().await);
    for path in ["/v1/objects/register", "/shop/terms"] {
        assert_shut(client.request::<Value>(Method::GET, path, &()).await);
    }
}

#[tokio::test]
async fn only_the_restored_tenant_is_shut_and_it_stays_so_through_restarts() {
    let (mut cluster, file) = cluster_and_file().await;
    cluster.roost(&["tenant", "set", "acme", "--compiled-in", "yes"]).await.ok();
    let token = cluster.token(&["server", "test", "--tenant", "acme"]).await;
    let of_acme = cluster.builder("nyc1-0").token(token).build().unwrap();
    // It hears of the import only from its peers.
    cluster.kill(&["nyc5-0"]).await;
    cluster.until_healthy(&NYC[..4]).await;

    assert!(cluster.roost(&["import", &file]).await.remarks().contains("roost resume"));
    put(&of_acme, "r", "acme's").await;
    cluster.kill(&NYC[..4]).await;
    cluster.start(&NYC);
    cluster.until_healthy(&NYC).await;
    for node in NYC {
        assert_serves_nothing(&cluster.strict_client(node)).await;
    }
    let by_socket = cluster.builder("nyc2-0").protocol(Protocol::WebSocket).without_retries();
    assert_shut(by_socket.build().unwrap().object("register", "r").read::<Value>("get", &()).await);
    let status = cluster.roost(&["status"]).await.ok();
    assert!(
        status.contains("SHUT") && status.contains("roost resume --tenant default"),
        "{status}"
    );

    // The second run finds nothing to do, and another import of the file shuts nothing.
    for line in [&["resume"][..], &["resume"], &["import", &file]] {
        cluster.roost(line).await.ok();
        assert_eq!(get(&cluster.strict_client("nyc5-0"), "r").await, "exported");
    }
    assert_eq!(cluster.status().await["restored"], json!({}));
    let refusal = cluster.roost(&["import", &file, "--rehearsal"]).await.error();
    assert!(refusal.contains("cannot be a rehearsal"), "{refusal}");
}

#[tokio::test]
async fn a_watch_from_before_the_import_shows_nothing_of_it_until_the_tenant_opens() {
    let (cluster, file) = cluster_and_file().await;
    let client = cluster.client("nyc2-0");
    let mut watch = client.object("register", "r").watch::<Value>("get", &()).unwrap();
    assert!(watch.next().await.unwrap().result.is_null());
    let until_shut_for_a_while = async {
        cluster.roost(&["import", &file]).await.ok();
        assert_eq!(cluster.stored("r").await, "exported");
        assert_serves_nothing(&cluster.strict_client("nyc2-0")).await;
    };
    let mut next_value = async || loop {
        let value = watch.next().await.unwrap().result;
        if !value.is_null() {
            break value;
        }
    };
    tokio::select! {
        () = until_shut_for_a_while => {}
        value = next_value() => panic!("the watch showed {value}"),
    }
    cluster.resume().await;
    assert_eq!(next_value().await, "exported");
}

#[tokio::test]
async fn a_rehearsal_serves_clients_and_cannot_be_resumed() {
    let (cluster, file) = cluster_and_file().await;
    assert!(cluster.roost(&["import", &file, "--rehearsal"]).await.remarks().contains("rehearsal"));
    assert_eq!(get(&cluster.strict_client("nyc1-0"), "r").await, "exported");
    assert!(cluster.roost(&["resume"]).await.error().contains("fresh cluster"));
    assert_eq!(cluster.status().await["restored"], json!({"default": {"stage": "rehearsal"}}));
}

#[tokio::test]
async fn a_shop_that_has_taken_cards_stays_shut_in_a_cluster_with_no_payment_server() {
    let (old, new) = tokio::join!(Cluster::production(), Cluster::production());
    let client = old.client("nyc1-0");
    call(&client, "seatmap", "gig", "create", json!({"seats": 1})).await;
    call(&client, "queue", "gig", "join", json!({"buyer": "ada"})).await;
    call(&client, "queue", "gig", "admit", json!({"count": 1})).await;
    let hold = json!({"buyer": "ada", "seats": [0], "ttl_ms": 600_000});
    call(&client, "seatmap", "gig", "hold", hold).await;
    let start = json!({"sale": "gig", "seats": [0], "card": "visa"});
    call(&client, "checkout", "ada~1", "start", start).await;
    let note = ["get", "payment_ledger", "card-payments"];
    until("the card is noted", async || old.roost(&note).await.has_succeeded().then_some(())).await;
    let file = new.dir().join("file").display().to_string();
    old.roost(&["export", &file]).await.ok();

    new.roost(&["import", &file]).await.ok();
    let refusal = new.roost(&["resume"]).await.error();
    assert!(
        refusal.contains("LARKSPUR_PAYMENT_URL") && refusal.contains("stays shut"),
        "{refusal}"
    );
    let misspelt = new.roost(&["resume", "--args", r#"{"acept": ["unlisted"]}"#]).await.error();
    assert!(misspelt.contains("acept"), "{misspelt}");
    assert_serves_nothing(&new.strict_client("nyc1-0")).await;
    new.roost(&["resume", "--args", r#"{"accept": ["unlisted"]}"#]).await.ok();
    assert!(get(&new.strict_client("nyc1-0"), "r").await.is_null());
}

#[tokio::test]
async fn a_tenant_with_no_object_is_shut_too_and_an_export_of_a_shut_one_keeps_its_time() {
    let (old, first, second) =
        tokio::join!(Cluster::production(), Cluster::production(), Cluster::production());
    for cluster in [&old, &first, &second] {
        cluster.roost(&["tenant", "set", "acme"]).await.ok();
    }
    put(&old.client("nyc1-0"), "r", "exported").await;
    let file = old.dir().join("file").display().to_string();
    for (from, to) in [(&old, &first), (&first, &second)] {
        from.roost(&["export", &file]).await.ok();
        to.roost(&["import", &file]).await.ok();
    }
    let restored = second.status().await["restored"].take();
    assert_eq!(restored, first.status().await["restored"]);
    assert_eq!(restored["acme"]["stage"], "shut");

    let for_one = second.roost(&["resume", "--args", r#"{"accept": ["unsure"]}"#]).await.error();
    assert!(for_one.contains("acme, default"), "{for_one}");
    second.resume().await;
    assert_eq!(second.status().await["restored"], json!({}));
    first.roost(&["resume", "--tenant", "acme"]).await.ok();
    assert_serves_nothing(&first.strict_client("nyc1-0")).await;
}

/// Release 0.4.0 wrote the file in a shop that it had restored, whose payment server was down.
#[tokio::test]
async fn the_orders_that_the_last_release_was_holding_go_on_and_charge_nothing() {
    const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/held-orders-of-0.4.0.jsonl");
    let cluster = Cluster::production().await;
    cluster.roost(&["import", FILE]).await.ok();
    cluster.resume().await;
    let client = cluster.client("nyc1-0");
    for order in ["ann~1", "bob~1"] {
        until("the order has given up", async || {
            let status: Value = read(&client, "checkout", order, "status").await;
            (status == json!({"stage": "refunding", "reason": "not_held"})).then_some(())
        })
        .await;
    }
}

/// The last node was down during the import, and has started while the others are paused. With no token
/// to judge, it takes requests before it has heard from them. Returns a client of it.
async fn cluster_with_a_node_that_missed_the_import() -> (Cluster, Client) {
    let (old, mut new) = tokio::join!(Cluster::production(), Cluster::test_bed());
    put(&old.client("nyc1-0"), "r", "exported").await;
    let file = new.dir().join("file").display().to_string();
    old.roost(&["export", &file]).await.ok();
    let (informed, late) = NYC.split_at(4);
    new.kill(late).await;
    new.until_healthy(informed).await;
    new.roost(&["import", &file]).await.ok();

    informed.iter().for_each(|name| new.signal(name, Signal::STOP));
    new.start(late);
    let client = new.strict_client(late[0]);
    until("the node answers", async || describe_cluster(&client).await).await;
    (new, client)
}

async fn describe_cluster(client: &Client) -> Option<Value> {
    client.request(Method::GET, "/v1/cluster", &()).await.ok()
}

#[tokio::test]
async fn a_node_that_missed_the_import_does_not_say_what_there_is_to_reconcile() {
    let (_cluster, client) = cluster_with_a_node_that_missed_the_import().await;
    let plan = client.request::<Value>(Method::PUT, "/v1/admin/reconciling/plan", &"default").await;
    assert!(plan.unwrap_err().is_passing());
}

#[tokio::test]
async fn a_node_that_missed_the_import_deletes_and_lists_nothing_as_it_starts() {
    let (new, client) = cluster_with_a_node_that_missed_the_import().await;
    let register = client.object("register", "r");
    let (deleted, listed, ()) = tokio::join!(
        register.delete(),
        client.request::<Value>(Method::GET, "/v1/objects/register", &()),
        async {
            // The other two have reached the node by the time that these come back.
            for _ in 0..20 {
                describe_cluster(&client).await;
            }
            NYC[..4].iter().for_each(|name| new.signal(name, Signal::CONT));
        }
    );
    assert!(deleted.is_err() && listed.is_err(), "{deleted:?} and {listed:?}");
    new.until_healthy(&NYC).await;
    assert_eq!(new.stored("r").await, "exported");
}

// A route may call an outside service.
#[tokio::test]
async fn a_node_that_missed_the_import_runs_no_route() {
    let (_cluster, client) = cluster_with_a_node_that_missed_the_import().await;
    let answer = client.request::<Value>(Method::GET, "/shop/terms", &()).await;
    assert!(answer.is_err(), "a route of a shut tenant answered");
}
