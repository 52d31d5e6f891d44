//! A token decides what its bearer reaches, and how often.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use futures_util::future::join_all;
use jsonwebtoken::get_current_timestamp;
use rcgen::{KeyPair, PKCS_ED25519, SigningKey};
use roost_config::{CONFIG_FILE, ConfigChange, Mode, Quota, TokenKey};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::client::Client;
use crate::cluster::{Cluster, eventually};
use crate::streams::{Events, Socket};

pub struct Signer(&'static str, KeyPair);

impl Signer {
    pub fn new(id: &'static str) -> Self {
        Self(id, KeyPair::generate_for(&PKCS_ED25519).unwrap())
    }

    pub fn public_key(&self, tenant: Option<&str>) -> TokenKey {
        let x = BASE64_URL_SAFE_NO_PAD.encode(self.1.public_key_raw());
        let jwk = json!({ "kty": "OKP", "crv": "Ed25519", "x": x });
        TokenKey { id: self.0.into(), tenant: tenant.map(String::from), jwk, ..TokenKey::default() }
    }

    pub fn sign(&self, role: &str, name: &str, tenant: &str, lasts_seconds: i64) -> String {
        let exp = get_current_timestamp().saturating_add_signed(lasts_seconds);
        let claims =
            json!({ "sub": name, "role": role, "tenant": tenant, "exp": exp, "aud": "roost" });
        self.sign_parts(json!({}), claims)
    }

    pub fn sign_parts(&self, mut header: Value, claims: Value) -> String {
        header["kid"] = self.0.into();
        header.as_object_mut().unwrap().entry("alg").or_insert("EdDSA".into());
        let signed = [header, claims].map(|it| BASE64_URL_SAFE_NO_PAD.encode(it.to_string()));
        let signed = signed.join(".");
        let signature = BASE64_URL_SAFE_NO_PAD.encode(self.1.sign(signed.as_bytes()).unwrap());
        format!("{signed}.{signature}")
    }

    /// Whether a user's token with this header and these further claims may read.
    async fn is_accepted(&self, client: &Client, header: Value, mut claims: Value) -> bool {
        let members = claims.as_object_mut().unwrap();
        members.entry("sub").or_insert("ann".into());
        members.entry("exp").or_insert((get_current_timestamp() + 600).into());
        let reply = bearing(client, &self.sign_parts(header, claims)).read("c@a/total").await;
        assert!(matches!(reply.status, 200 | 401), "{}", reply.text);
        reply.status == 200
    }
}

/// A production cluster with its own key, and a tenant `rival` that has another.
pub async fn production() -> (Cluster, Signer, Signer) {
    let (ours, rivals) = (Signer::new("ours"), Signer::new("rivals"));
    let mut plan = Cluster::plan(Mode::Production, 0.0);
    plan.config.token_keys = vec![ours.public_key(None), rivals.public_key(Some("rival"))];
    plan.config.tenants.insert("rival".into(), Quota::default());
    plan.config
        .tenants
        .insert("frugal".into(), Quota { requests_per_second: Some(1), cpu_percent: None });
    plan.settings[1].limits.user_requests_per_second = 1;
    plan.settings[2].limits.user_watches = 1;
    (plan.launch().await, ours, rivals)
}

pub fn bearing(client: &Client, token: &str) -> Client {
    client.with("authorization", format!("Bearer {token}"))
}

/// Nodes propose changes too, so it may take several tries.
pub async fn apply(admin: &Client, change: ConfigChange) {
    eventually("the change is made", async || {
        let config = admin.get("/v1/admin/charter").await.json;
        let after = config["amendments"].as_array().unwrap().len();
        let proposal = json!({ "after": after, "amendment": change });
        admin.send("PUT", "/v1/admin/amendments", proposal.to_string()).await.status == 200
    })
    .await;
}

#[tokio::test]
async fn a_missing_expired_or_foreign_token_is_refused() {
    let (cluster, ours, rivals) = production().await;
    let client = cluster.client(0);
    let good = ours.sign("server", "shop", "default", 600);
    assert_eq!(bearing(&client, &good).add("c@a", 7).await, 7);

    assert_eq!(client.read("c@a/total").await.refusal(), (401, "unauthenticated"));
    assert_eq!(client.send("POST", "/bump/c@a", "").await.status, 401);
    assert_eq!(client.get("/v1/cluster").await.status, 401);
    let refused = [
        (ours.sign("server", "shop", "default", -1), 401, "token_expired"),
        (Signer::new("ours").sign("server", "shop", "default", 600), 401, "bad_token"),
        (Signer::new("unknown").sign("server", "shop", "default", 600), 401, "bad_token"),
        (good[..good.len() - 8].to_owned(), 401, "bad_token"),
        (rivals.sign("server", "shop", "default", 600), 403, "wrong_tenant"),
        (rivals.sign("admin", "shop", "rival", 600), 403, "wrong_tenant"),
        (ours.sign("server", "shop", "nobody", 600), 403, "no_such_tenant"),
    ];
    for (token, status, code) in &refused {
        assert_eq!(bearing(&client, token).read("c@a/total").await.refusal(), (*status, *code));
    }

    let rival = bearing(&client, &rivals.sign("server", "shop", "rival", 600));
    assert_eq!(rival.read("c@a/total").await.result(), 0, "it has its own namespace");
    assert_eq!(rival.send("POST", "/bump/c@a", "").await.json, 1);
    assert_eq!(bearing(&client, &good).get("/v1/admin/objects/counter/c@a").await.status, 403);
    let admin = bearing(&client, &ours.sign("admin", "ada", "default", 600));
    assert_eq!(admin.get("/v1/admin/objects/counter/c@a").await.status, 200);
    assert_eq!(admin.send("PUT", "/v1/admin/faults", "{}").await.status, 404);
    assert!(!cluster.log(0).contains(good.rsplit('.').next().unwrap()));
}

#[tokio::test]
async fn a_user_reaches_only_what_is_opened_and_only_as_themselves() {
    let (cluster, ours, _) = production().await;
    let token = ours.sign("user", "ann", "default", 600);
    let ann = bearing(&cluster.client(0), &token);
    assert_eq!(ann.read("c@a/greet?name=ann").await.result(), "hello ann");
    // Another's answers are then in every client thread's cache.
    let server = bearing(&cluster.client(0), &ours.sign("server", "shop", "default", 600));
    server.add("c@a", 0).await;
    for call in ["c@a/greet?name=bob", "c@a/note"].repeat(6) {
        server.with("roost-read", "snapshot").read(call).await.result();
    }
    for way in
        [ann.clone(), ann.with("roost-read", "snapshot"), ann.with("accept", "text/event-stream")]
    {
        assert_eq!(way.read("c@a/greet?name=bob").await.refusal(), (403, "forbidden"));
        assert_eq!(way.read("c@a/note").await.refusal(), (403, "forbidden"));
    }
    assert_eq!(ann.call("c@a/add", r#"{"amount":1}"#).await.status, 403);
    assert_eq!(ann.send("DELETE", "/v1/objects/counter/c@a", "").await.status, 403);
    assert_eq!(ann.send("PUT", "/v1/placement/counter/c@a", r#"{"site":"b"}"#).await.status, 403);

    let mut socket = Socket::open(&cluster.client(0), &format!("?access_token={token}")).await;
    socket.send(1, "watch", "note", Value::Null).await;
    assert_eq!(socket.next().await["error"]["status"], 403);
}

#[tokio::test]
async fn each_caller_has_its_own_idempotency_keys() {
    let (cluster, ours, _) = production().await;
    for (name, total) in [("a", 1), ("b", 2), ("a", 1)] {
        let server = bearing(&cluster.client(0), &ours.sign("server", name, "default", 600));
        assert_eq!(server.with("idempotency-key", "k").add("c@a", 1).await, total);
    }
}

#[tokio::test]
async fn a_watch_ends_with_its_token() {
    let (cluster, ours, _) = production().await;
    let server = bearing(&cluster.client(0), &ours.sign("server", "shop", "default", 600));
    server.add("c@a", 2).await;
    let brief = ours.sign("user", "ann", "default", 3);
    let mut events =
        Events::open(&cluster.client(0), &format!("c@a/total?access_token={brief}")).await;
    let lapsed = bearing(&cluster.client(0), &brief);
    eventually("it expires", async || lapsed.read("c@a/total").await.status == 401).await;
    assert_eq!(server.add("c@a", 1).await, 3);
    while let Some(event) = events.next().await {
        assert_ne!(event["result"], 3, "it saw a write made after its token had expired");
    }
}

#[tokio::test]
async fn callers_and_tenants_are_held_to_their_own_limits() {
    let (cluster, ours, _) = production().await;
    let caller = |node, role, name, tenant| {
        bearing(&cluster.client(node), &ours.sign(role, name, tenant, 600))
    };
    for (greedy, code) in [
        (caller(1, "user", "ann", "default"), "rate_limited"),
        (caller(1, "server", "shop", "frugal"), "over_quota"),
    ] {
        let replies = join_all((0..30).map(|_| greedy.read("c@a/total"))).await;
        assert!(replies.iter().any(|reply| reply.status == 200));
        let refused = replies.iter().find(|reply| reply.status != 200).unwrap();
        assert_eq!(refused.refusal(), (429, code));
        assert!(refused.headers.contains_key("retry-after") && refused.json["retryable"] == true);
    }
    let keyed = caller(1, "server", "shop", "frugal").with("idempotency-key", "k");
    let replies = join_all((0..30).map(|_| keyed.call("c@a/add", r#"{"amount":1}"#))).await;
    let refused = replies.iter().find(|reply| reply.status == 429).unwrap();
    assert_eq!(refused.json["outcome"], "unknown", "another send of it may have applied");
    assert_eq!(caller(1, "user", "bob", "default").read("c@a/total").await.status, 200);

    let stranger = cluster.client(3);
    let join = || stranger.send("POST", "/v1/admin/join", "{}");
    eventually("joins are refused", async || {
        join_all((0..40).map(|_| join())).await.iter().any(|reply| reply.status == 429)
    })
    .await;

    let ann = caller(2, "user", "ann", "default");
    let _first = Events::open(&ann, "c@a/total").await;
    let second = ann.with("accept", "text/event-stream").read("d@a/total").await;
    assert_eq!(second.refusal(), (429, "too_many_watches"));
}

#[tokio::test]
async fn a_socket_is_refused_once_another_key_has_the_id_of_its_own() {
    let (cluster, ours, rivals) = production().await;
    let token = rivals.sign("server", "shop", "rival", 600);
    let mut socket = Socket::open(&cluster.client(0), &format!("?access_token={token}")).await;
    let admin = bearing(&cluster.client(0), &ours.sign("admin", "ada", "default", 600));
    apply(&admin, ConfigChange::RemoveTokenKey("rivals".into())).await;
    apply(&admin, ConfigChange::AddTokenKey(Signer::new("rivals").public_key(Some("rival")))).await;

    socket.send(1, "call", "add", json!({ "amount": 1 })).await;
    assert_eq!(socket.next().await["error"]["code"], "bad_token");
}

#[tokio::test]
async fn a_repeat_that_is_refused_at_the_door_does_not_deny_that_it_applied() {
    let (cluster, ours, _) = production().await;
    let keyed = |token: &str| bearing(&cluster.client(0), token).with("idempotency-key", "k");
    let server = keyed(&ours.sign("server", "shop", "rival", 600));
    assert_eq!(server.add("c@a", 1).await, 1);
    let admin = bearing(&cluster.client(0), &ours.sign("admin", "ada", "default", 600));
    apply(&admin, ConfigChange::RemoveTenant("rival".into())).await;
    let repeat = server.call("c@a/add", r#"{"amount":1}"#).await;
    assert_eq!(repeat.refusal(), (403, "no_such_tenant"));
    assert_eq!(repeat.json["outcome"], "unknown");

    let lapsed = keyed(&ours.sign("server", "shop", "default", -1));
    let order = lapsed.send("PUT", "/v1/placement/counter/c@a", r#"{"site":"b"}"#).await;
    assert_eq!((order.status, &order.json["outcome"]), (401, &json!("unknown")));

    let server = keyed(&ours.sign("server", "shop", "default", 600));
    let newer = server.call("c@a/method_of_a_newer_build", "").await;
    assert_eq!((newer.status, &newer.json["outcome"]), (404, &json!("unknown")));
}

#[tokio::test]
async fn a_node_that_could_not_save_a_revocation_takes_it_up_once_it_can() {
    let (cluster, ours, rivals) = production().await;
    let file = cluster.folder(4).join(CONFIG_FILE);
    std::fs::remove_file(&file).unwrap();
    std::fs::create_dir(&file).unwrap();
    let admin = bearing(&cluster.client(0), &ours.sign("admin", "ada", "default", 600));
    apply(&admin, ConfigChange::RemoveTokenKey("rivals".into())).await;
    let failures = || cluster.log(4).matches("cannot take up a peer's configuration").count();
    eventually("all its peers have told it", async || failures() >= 4).await;

    std::fs::remove_dir(&file).unwrap();
    let rival = bearing(&cluster.client(4), &rivals.sign("server", "shop", "rival", 600));
    eventually("the key is revoked", async || rival.read("c@a/total").await.status == 401).await;
}

#[tokio::test]
async fn a_token_that_is_meant_for_another_service_is_refused() {
    let (cluster, _, rivals) = production().await;
    for (claims, is_for_us) in [
        (json!({}), false),
        (json!({ "iss": "https://login.example" }), false),
        (json!({ "aud": "roost" }), true),
        (json!({ "aud": ["billing", "roost"] }), true),
        (json!({ "aud": "billing", "iss": "https://login.example" }), false),
        (json!({ "aud": ["billing"] }), false),
        (json!({ "aud": 7 }), false),
    ] {
        let is_accepted = rivals.is_accepted(&cluster.client(0), json!({}), claims.clone()).await;
        assert_eq!(is_accepted, is_for_us, "{claims}");
    }
}

#[tokio::test]
async fn a_key_with_an_audience_and_an_issuer_vouches_only_for_tokens_that_name_both() {
    let (cluster, ours, _) = production().await;
    let (client, login) = (cluster.client(0), Signer::new("login"));
    let mut key = json!(login.public_key(Some("rival")));
    (key["audience"], key["issuer"]) = ("tickets".into(), "us".into());
    let admin = bearing(&client, &ours.sign("admin", "ada", "default", 600));
    apply(&admin, ConfigChange::AddTokenKey(serde_json::from_value(key).unwrap())).await;
    for (claims, is_for_us) in [
        (json!({ "aud": "tickets", "iss": "us" }), true),
        (json!({ "aud": "tickets", "iss": "them" }), false),
        (json!({ "aud": "roost", "iss": "us" }), false),
        (json!({ "aud": "tickets" }), false),
        (json!({ "iss": "us" }), false),
    ] {
        assert_eq!(
            login.is_accepted(&client, json!({}), claims.clone()).await,
            is_for_us,
            "{claims}"
        );
    }
}

#[tokio::test]
async fn a_token_with_an_unknown_critical_header_is_refused() {
    let (cluster, ours, _) = production().await;
    let client = cluster.client(0);
    assert!(ours.is_accepted(&client, json!({ "vip": "yes" }), json!({})).await);
    assert!(!ours.is_accepted(&client, json!({ "vip": "yes", "crit": ["vip"] }), json!({})).await);
}

#[tokio::test]
async fn a_token_is_refused_before_its_start_however_that_is_written() {
    let (cluster, ours, _) = production().await;
    let now = get_current_timestamp();
    for (nbf, has_begun) in [
        (json!(null), true),
        (json!(now + 30), true),
        (json!(now as f64 - 0.5), true),
        (json!(now + 500), false),
        (json!((now + 500).to_string()), false),
        (json!(1e30), false),
    ] {
        let claims = json!({ "nbf": nbf });
        assert_eq!(
            ours.is_accepted(&cluster.client(0), json!({}), claims).await,
            has_begun,
            "{nbf}"
        );
    }
}

#[tokio::test]
async fn a_token_may_expire_at_a_fraction_of_a_second() {
    let (cluster, ours, _) = production().await;
    let (client, now) = (cluster.client(0), get_current_timestamp() as f64);
    assert!(ours.is_accepted(&client, json!({}), json!({ "exp": now + 600.25 })).await);
    assert!(!ours.is_accepted(&client, json!({}), json!({ "exp": now - 0.25 })).await);
}

#[tokio::test]
async fn a_browsers_stream_that_is_over_a_limit_is_told_to_come_back() {
    let (cluster, ours, _) = production().await;
    let ann = bearing(&cluster.client(2), &ours.sign("user", "ann", "default", 600));
    let _first = Events::open(&ann, "c@a/total").await;
    let browser = ann.with("accept", "text/event-stream").with("sec-fetch-dest", "empty");
    let second = browser.read("d@a/total").await;
    assert_eq!((second.status, second.header("content-type")), (200, "text/event-stream"));
    assert!(second.text.starts_with("retry: ") && second.text.contains("too_many_watches"));
    assert_eq!(browser.read("d@a/note").await.refusal(), (403, "forbidden"));
}

#[tokio::test]
async fn a_socket_whose_token_has_lapsed_is_closed_with_a_code() {
    let (cluster, ours, rivals) = production().await;
    let token = rivals.sign("server", "shop", "rival", 600);
    let mut socket = Socket::open(&cluster.client(0), &format!("?access_token={token}")).await;
    socket.send(1, "watch", "total", Value::Null).await;
    assert_eq!(socket.next().await["result"], 0);
    let admin = bearing(&cluster.client(0), &ours.sign("admin", "ada", "rival", 600));
    apply(&admin, ConfigChange::RemoveTokenKey("rivals".into())).await;
    admin.add("c@a", 1).await;
    assert_eq!(socket.close_code().await, Some(1008));
}

/// The samples were signed by Node.js, with keys that were then thrown away.
#[tokio::test]
async fn es256_and_rs256_tokens_are_checked_against_their_keys() {
    let (cluster, ours, _) = production().await;
    let client = cluster.client(0);
    let admin = bearing(&client, &ours.sign("admin", "ada", "default", 600));
    let samples: [Value; 2] = serde_json::from_str(include_str!("signed_by_node_js.json")).unwrap();
    for mut sample in samples {
        let key = serde_json::from_value(sample["key"].take()).unwrap();
        apply(&admin, ConfigChange::AddTokenKey(key)).await;
        let token = sample["token"].as_str().unwrap();
        assert_eq!(bearing(&client, token).read("c@a/total").await.result(), 0);

        let bobs = BASE64_URL_SAFE_NO_PAD.encode(r#"{"sub":"bob","aud":"roost","exp":4102444800}"#);
        let altered = token.replace(token.split('.').nth(1).unwrap(), &bobs);
        assert_eq!(
            bearing(&client, &altered).read("c@a/total").await.refusal(),
            (401, "bad_token")
        );
    }
}

#[tokio::test]
async fn a_write_whose_body_arrives_after_its_key_was_removed_is_refused() {
    let (cluster, ours, rivals) = production().await;
    let (client, token) = (cluster.client(0), rivals.sign("server", "shop", "rival", 600));
    let mut slow = client.connect().await.unwrap();
    let head = format!(
        "POST /v1/objects/counter/c@a/add HTTP/1.1\r\nhost: a\r\nauthorization: Bearer {token}\r\n\
         expect: 100-continue\r\ncontent-length: 12\r\n\r\n"
    );
    slow.write_all(head.as_bytes()).await.unwrap();
    let mut go_on = [0; 25];
    slow.read_exact(&mut go_on).await.unwrap();
    assert_eq!(&go_on, b"HTTP/1.1 100 Continue\r\n\r\n");

    let admin = bearing(&client, &ours.sign("admin", "ada", "default", 600));
    apply(&admin, ConfigChange::RemoveTokenKey("rivals".into())).await;
    slow.write_all(br#"{"amount":1}"#).await.unwrap();
    let mut status = [0; 12];
    slow.read_exact(&mut status).await.unwrap();
    assert_eq!(str::from_utf8(&status), Ok("HTTP/1.1 401"));
}

#[tokio::test]
async fn a_node_that_starts_with_an_old_configuration_admits_no_token_of_a_removed_key() {
    let (mut cluster, ours, rivals) = production().await;
    let file = cluster.folder(0).join(CONFIG_FILE);
    let old = std::fs::read(&file).unwrap();
    let admin = bearing(&cluster.client(1), &ours.sign("admin", "ada", "default", 600));
    apply(&admin, ConfigChange::RemoveTokenKey("rivals".into())).await;
    let token = rivals.sign("server", "shop", "rival", 600);
    for node in 0..5 {
        let rival = bearing(&cluster.client(node), &token);
        eventually("it has heard", async || rival.read("c@a/total").await.status == 401).await;
    }
    for node in 0..5 {
        cluster.stop(node).await;
    }

    std::fs::write(&file, old).unwrap();
    cluster.spawn(0);
    cluster.until_listening(0).await;
    // It needs no object, so only the token can be why it is refused.
    let rival = bearing(&cluster.client(0), &token);
    assert_eq!(rival.send("POST", "/v1/ids", "").await.refusal(), (503, "unavailable"));
    assert_eq!(rival.get("/metrics").await.status, 200);
    (1..5).for_each(|node| cluster.spawn(node));
    eventually("it hears from its peers", async || {
        let status = rival.call("c@a/add", r#"{"amount":1}"#).await.status;
        assert_ne!(status, 200);
        status == 401
    })
    .await;
}

#[tokio::test]
async fn a_browsers_write_that_is_turned_away_gets_an_error_whatever_it_accepts() {
    let (cluster, ours, _) = production().await;
    let page = bearing(&cluster.client(0), &ours.sign("server", "shop", "frugal", 600))
        .with("accept", "application/json, text/event-stream")
        .with("sec-fetch-dest", "empty");
    let replies = join_all((0..20).map(|_| page.call("c@a/add", r#"{"amount":1}"#))).await;
    assert!(replies.iter().all(|it| it.status == 429 || it.json["result"].is_u64()));
    assert!(replies.iter().any(|it| it.status == 429));
}
