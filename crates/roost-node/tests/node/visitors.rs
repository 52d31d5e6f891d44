//! Those with no token read and watch what admits anyone, each address within its limits.

use roost_config::{Mode, Quota, TrustedProxies};
use serde_json::{Value, json};

use crate::claims::DOOR;
use crate::client::Client;
use crate::cluster::{Cluster, eventually};
use crate::streams::{Events, Socket};
use crate::tokens::{Signer, bearing, production};

#[tokio::test]
async fn a_visitor_reads_and_watches_what_admits_anyone_and_learns_of_nothing_else() {
    let (cluster, ours, _) = production().await;
    let (visitor, count) = (cluster.client(3), format!("{DOOR}/count"));
    let command =
        |op, method| json!({"id": 1, "op": op, "class": "door", "object": "d@a", "method": method});
    let mut events = Events::at(&visitor, &count, "").await;
    let mut socket = Socket::open(&visitor, "").await;
    socket.send_together(&[command("watch", "count")]).await;
    assert_eq!([&events.next().await.unwrap()["result"], &socket.next().await["result"]], [0; 2]);

    let ann = bearing(&cluster.client(0), &ours.sign("user", "ann", "default", 600));
    ann.send("POST", &format!("{DOOR}/enter"), "").await.result();
    assert_eq!([&events.next().await.unwrap()["result"], &socket.next().await["result"]], [1; 2]);
    for way in [&visitor, &visitor.with("roost-read", "snapshot"), &ann] {
        assert_eq!(way.get(&count).await.result(), 1);
    }
    assert_eq!(visitor.with("idempotency-key", "k").send("POST", &count, "").await.result(), 1);
    assert_eq!(visitor.get("/door/count").await.json, 1);
    assert_eq!(bearing(&visitor, "visitor.rival").get(&count).await.result(), 0);

    let unknown = (401, "unauthenticated");
    for method in ["enter", "guests", "guard", "leave", "missing"] {
        assert_eq!(visitor.send("POST", &format!("{DOOR}/{method}"), "").await.refusal(), unknown);
        for op in ["call", "watch"] {
            socket.send_together(&[command(op, method)]).await;
            assert_eq!(socket.next().await["error"]["status"], 401);
        }
    }
    for path in ["/v1/objects/missing/d/count", "/door/enter", "/door/guests", "/v1/openapi.json"] {
        assert_eq!(visitor.get(path).await.refusal(), unknown, "{path}");
    }
    assert_eq!(visitor.send("DELETE", DOOR, "").await.refusal(), unknown);
    assert_eq!(bearing(&visitor, "visitor.nobody").get(&count).await.refusal(), unknown);
    assert_eq!(bearing(&visitor, "nonsense").get(&count).await.refusal(), (401, "bad_token"));
}

#[tokio::test]
async fn each_address_has_its_own_limits_and_only_a_trusted_proxy_can_name_it() {
    let (mut plan, ours) = (Cluster::plan(Mode::Production, 0.0), Signer::new("ours"));
    plan.config.token_keys = vec![ours.public_key(None)];
    let quota = Quota { requests_per_second: Some(1), cpu_percent: None };
    plan.config.tenants.insert("frugal".into(), quota);
    let proxy = TrustedProxies::try_from(vec!["127.0.0.1".to_owned()]).unwrap();
    for node in [0, 1] {
        plan.settings[node].limits.visitor_watches = Some(1);
    }
    plan.settings[2].limits.visitor_requests_per_second = Some(1);
    for node in [0, 2] {
        plan.settings[node].trusted_proxies = proxy.clone();
    }
    let cluster = plan.launch().await;
    let count = format!("{DOOR}/count");
    let from = |node, address: &str| cluster.client(node).with("x-forwarded-for", address);
    let refusal_of_watch = async |client: Client| {
        client.with("accept", "text/event-stream").get(&count).await.json["code"].clone()
    };

    let mut open = Vec::new();
    for (node, address) in [(0, "2001:db8::1"), (0, "2001:db8:0:1::1"), (1, "192.0.2.1")] {
        open.push(Events::at(&from(node, address), &count, "").await);
    }
    assert_eq!(refusal_of_watch(from(0, "2001:db8::2")).await, "too_many_watches");
    assert_eq!(refusal_of_watch(from(1, "192.0.2.2")).await, "too_many_watches");

    let until_refused = async |client: Client| loop {
        let reply = client.get(&count).await;
        if reply.status != 200 {
            break reply.json["code"].clone();
        }
    };
    assert_eq!(until_refused(from(2, "192.0.2.1")).await, "rate_limited");
    assert_eq!(from(2, "192.0.2.2").get(&count).await.result(), 0);
    let ann = |tenant| ours.sign("user", "ann", tenant, 600);
    assert_eq!(bearing(&from(2, "192.0.2.1"), &ann("default")).get(&count).await.result(), 0);

    let client = cluster.client(3);
    assert_eq!(until_refused(bearing(&client, "visitor.frugal")).await, "over_quota");
    assert_eq!(bearing(&client, &ann("frugal")).get(&count).await.result(), 0);
}

#[tokio::test]
async fn a_public_route_takes_a_bearer_that_was_never_meant_for_the_cluster_for_a_visitor() {
    let (cluster, ours, rivals) = production().await;
    let client = cluster.client(0);
    let for_another = rivals.sign_parts(json!({}), json!({"sub": "a", "exp": 1e10, "aud": "mail"}));
    let senders_own = Signer::new("bank").sign("server", "bank", "default", 600);
    for secret in ["hook-secret", &"long".repeat(3000), &senders_own, &for_another] {
        let (by_header, by_query) =
            (bearing(&client, secret), format!("/hook?access_token={secret}"));
        for reply in
            [by_header.send("POST", "/hook", "").await, client.send("POST", &by_query, "").await]
        {
            assert_eq!((reply.status, reply.json), (200, Value::Null));
        }
        assert_eq!(by_header.send("POST", "/bump/c@a", "").await.refusal(), (401, "bad_token"));
    }
    // Its sender may have been a user a moment ago, and a keyed write that it repeats would apply again.
    let expired = bearing(&client, &ours.sign("user", "ann", "default", -1));
    assert_eq!(expired.send("POST", "/hook", "").await.refusal(), (401, "token_expired"));
}

#[tokio::test]
async fn a_token_of_a_trusted_key_is_no_visitors_whatever_algorithm_it_names() {
    let (cluster, ours, _) = production().await;
    let hook = async |alg| {
        let token = ours.sign_parts(json!({"alg": alg}), json!({"sub": "ann", "exp": 1e10}));
        bearing(&cluster.client(0), &token).send("POST", "/hook", "").await
    };
    assert_eq!(hook("Ed25519").await.json, json!({"User": "ann"}));
    for alg in ["ES512", "ES256", "none"] {
        assert_eq!(hook(alg).await.refusal(), (401, "bad_token"), "{alg}");
    }
}

#[tokio::test]
async fn a_node_that_may_have_missed_a_new_key_takes_no_jwt_for_a_visitors() {
    let ((mut cluster, _, _), new) = (production().await, Signer::new("new"));
    let client = cluster.client(0);
    let ann = bearing(&client, &new.sign("user", "ann", "default", 600));
    assert_eq!(ann.send("POST", "/hook", "").await.json, Value::Null);
    // As far as the node can tell, the others go on without it.
    for node in 1..5 {
        cluster.stop(node).await;
    }
    eventually("its lease of the ledger has lapsed", async || {
        ann.send("POST", "/hook", "").await.status == 503
    })
    .await;
    assert_eq!(ann.read("c@a/total").await.refusal(), (503, "unknown_key"));
    assert_eq!(bearing(&client, "hook-secret").send("POST", "/hook", "").await.status, 200);
    // A key may have been removed, and another added under its id.
    let bob = bearing(&client, &Signer::new("ours").sign("user", "bob", "default", 600));
    assert_eq!(bob.read("c@a/total").await.refusal(), (503, "unknown_key"));
}

#[tokio::test]
async fn public_routes_count_against_the_quota_of_the_tenants_visitors() {
    let (mut plan, ours) = (Cluster::plan(Mode::Production, 0.0), Signer::new("ours"));
    plan.config.token_keys = vec![ours.public_key(None)];
    let quota = Quota { requests_per_second: Some(1), cpu_percent: None };
    plan.config.tenants.insert("default".into(), quota);
    let cluster = plan.launch().await;
    let client = cluster.client(0);
    for _ in 0..20 {
        assert_eq!(client.get("/wp-login.php").await.status, 404);
    }
    for visitor in [client.clone(), bearing(&client, "hook-secret")] {
        eventually("the quota is used up", async || {
            visitor.send("POST", "/hook", "").await.json["code"] == "over_quota"
        })
        .await;
    }
    assert_eq!(client.get(&format!("{DOOR}/count")).await.result(), 0);
    let ann = bearing(&client, &ours.sign("user", "ann", "default", 600));
    assert_eq!(ann.send("POST", "/hook", "").await.status, 200);
}
