//! Nodes follow a sign-in service's keys as they rotate, and outlast its outage.

use std::sync::Arc;
use std::time::Instant;

use futures_util::future::join_all;
use jsonwebtoken::get_current_timestamp;
use parking_lot::Mutex;
use roost_config::{ConfigChange, KeySet, Mode, Quota, Setting, TokenKey};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use crate::client::{Client, Reply};
use crate::cluster::{Cluster, eventually};
use crate::streams::Events;
use crate::tokens::{Signer, apply, bearing, production};

const ISSUER: &str = "https://login.test";

/// A mock, on loopback.
struct Service {
    set: KeySet,
    state: Arc<Mutex<ServiceState>>,
}

#[derive(Default)]
struct ServiceState {
    /// `None` while it is down.
    keys: Option<Vec<Value>>,
    fetches: u64,
}

impl Service {
    async fn start(tenant: &str, keys: &[&Signer]) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/jwks.json", listener.local_addr().unwrap());
        let (tenant, audience, issuer) = (tenant.into(), "tickets".into(), Some(ISSUER.into()));
        let service = Self { set: KeySet { tenant, url, audience, issuer }, state: Arc::default() };
        let state = Arc::clone(&service.state);
        tokio::spawn(async move {
            while let Ok((mut socket, _)) = listener.accept().await {
                let _ = socket.read(&mut [0; 4096]).await;
                state.lock().fetches += 1;
                let answer = match &state.lock().keys {
                    Some(keys) => format!("HTTP/1.0 200 OK\r\n\r\n{}", json!({"keys": keys})),
                    None => "HTTP/1.0 502 Bad Gateway\r\n\r\n".into(),
                };
                let _ = socket.write_all(answer.as_bytes()).await;
            }
        });
        service.publish(keys);
        service
    }

    fn publish(&self, keys: &[&Signer]) {
        let jwk = |signer: &&Signer| {
            let mut key = signer.public_key(None);
            key.jwk["kid"] = key.id.into();
            key.jwk
        };
        self.state.lock().keys = Some(keys.iter().map(jwk).collect());
    }

    fn fetches(&self) -> u64 {
        self.state.lock().fetches
    }

    async fn register(&self, admin: &Client) {
        let (tenant, hosts) = (self.set.tenant.clone(), vec!["127.0.0.1".into()]);
        apply(admin, ConfigChange::Set(Setting::PrivateHosts { tenant, hosts })).await;
        apply(admin, ConfigChange::AddKeySet(self.set.clone())).await;
    }
}

async fn with_admin() -> (Cluster, Client) {
    let (cluster, ours, _) = production().await;
    let admin = bearing(&cluster.client(0), &ours.sign("admin", "ada", "default", 600));
    (cluster, admin)
}

fn token(signer: &Signer, changes: Value) -> String {
    let now = get_current_timestamp();
    let mut claims =
        json!({"sub": "ann", "aud": "tickets", "iss": ISSUER, "iat": now, "exp": now + 600});
    claims.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
    signer.sign_parts(json!({}), claims)
}

async fn read(cluster: &Cluster, node: usize, token: &str) -> Reply {
    bearing(&cluster.client(node), token).read("c@a/total").await
}

async fn until_all_answer(cluster: &Cluster, token: &str, status: u16) {
    for node in 0..5 {
        eventually("the node knows", async || read(cluster, node, token).await.status == status)
            .await;
    }
}

#[tokio::test]
async fn a_new_key_is_taken_up_and_a_dropped_one_ends_its_watches() {
    let ((cluster, admin), [old, new]) = (with_admin().await, ["old", "new"].map(Signer::new));
    let service = Service::start("default", &[&old]).await;
    service.register(&admin).await;
    let earlier = token(&old, json!({"role": "server", "tenant": "rival"}));
    let ann = bearing(&cluster.client(0), &earlier);
    assert_eq!(ann.read("c@a/note").await.refusal(), (403, "forbidden"), "it signs for users only");
    let mut watch = Events::open(&ann, "c@a/total").await;
    assert_eq!(watch.next().await.unwrap()["result"], 0);
    for wrong in
        [json!({"aud": "mail"}), json!({"aud": null}), json!({"iss": "https://other.test"})]
    {
        assert_eq!(read(&cluster, 0, &token(&old, wrong)).await.refusal(), (401, "bad_token"));
    }
    let forged = token(&Signer::new("old"), json!({}));
    assert_eq!(read(&cluster, 0, &forged).await.refusal(), (401, "unknown_key"));

    service.publish(&[&new]);
    until_all_answer(&cluster, &token(&new, json!({})), 200).await;
    until_all_answer(&cluster, &earlier, 401).await;
    admin.add("c@a", 1).await;
    assert_eq!(watch.next().await, None);

    let KeySet { tenant, url, .. } = service.set;
    apply(&admin, ConfigChange::RemoveKeySet { tenant, url }).await;
    until_all_answer(&cluster, &token(&new, json!({})), 401).await;
}

#[tokio::test]
async fn keys_outlast_the_services_outage_and_a_restart_of_every_node() {
    let ((mut cluster, admin), key) = (with_admin().await, Signer::new("key"));
    let service = Service::start("default", &[&key]).await;
    service.register(&admin).await;
    service.state.lock().keys = None;
    let (known, unknown) = (token(&key, json!({})), token(&Signer::new("next"), json!({"iat": 1})));
    until_all_answer(&cluster, &known, 200).await;
    eventually("the failure is reported", async || {
        let refusal = read(&cluster, 0, &unknown).await;
        assert_eq!(refusal.refusal(), (401, "unknown_key"));
        assert_eq!(refusal.json["retryable"], true, "the service may have published it");
        admin.get("/v1/admin/node").await.json["key_set_failures"].to_string().contains("502")
    })
    .await;

    for node in 0..5 {
        assert!(cluster.stop(node).await);
    }
    (0..5).for_each(|node| cluster.spawn(node));
    for node in 0..5 {
        cluster.until_healthy(node).await;
    }
    until_all_answer(&cluster, &known, 200).await;
}

#[tokio::test]
async fn a_node_that_is_cut_off_from_the_kept_keys_fetches_by_itself() {
    let ((mut cluster, admin), [old, new]) = (with_admin().await, ["old", "new"].map(Signer::new));
    let service = Service::start("default", &[&old]).await;
    service.register(&admin).await;
    until_all_answer(&cluster, &token(&old, json!({})), 200).await;
    for node in 1..5 {
        cluster.stop(node).await;
    }
    service.publish(&[&new]);
    let ann = bearing(&cluster.client(0), &token(&new, json!({})));
    eventually("a route knows the user", async || {
        ann.send("POST", "/hook", "").await.json == json!({"User": "ann"})
    })
    .await;
}

#[tokio::test]
async fn a_flood_of_unknown_keys_at_every_node_makes_one_fetch_in_five_seconds() {
    let ((cluster, admin), key) = (with_admin().await, Signer::new("key"));
    let service = Service::start("default", &[&key]).await;
    service.register(&admin).await;
    until_all_answer(&cluster, &token(&key, json!({})), 200).await;
    let (before, began) = (service.fetches(), Instant::now());
    let flood = async |node: usize| {
        for nth in 0..40 {
            let made_up = Signer::new(format!("{node}-{nth}").leak());
            let refusal = read(&cluster, node % 5, &token(&made_up, json!({"iat": 1}))).await;
            assert_eq!(refusal.refusal(), (401, "unknown_key"));
        }
    };
    join_all((0..10).map(flood)).await;
    assert!(service.fetches() - before <= 1 + began.elapsed().as_secs() / 5);
}

#[tokio::test]
async fn a_token_is_refused_for_good_only_by_keys_that_were_fetched_after_it_came() {
    let ((cluster, admin), [old, new]) = (with_admin().await, ["same", "same"].map(Signer::new));
    let service = Service::start("default", &[&old]).await;
    service.register(&admin).await;
    until_all_answer(&cluster, &token(&old, json!({})), 200).await;
    service.publish(&[&new]);
    let backdated = token(&new, json!({"iat": 1}));
    eventually("the new key is taken up", async || {
        let reply = read(&cluster, 0, &backdated).await;
        assert!(reply.status == 200 || reply.json["retryable"] == true, "{}", reply.text);
        reply.status == 200
    })
    .await;

    let [forger, stranger] = ["same", "made-up"].map(Signer::new);
    for signer in [old, forger, stranger] {
        let token = token(&signer, json!({"jti": 2}));
        eventually("the token is refused for good", async || {
            let refusal = read(&cluster, 0, &token).await;
            assert_eq!(refusal.refusal(), (401, "unknown_key"));
            refusal.json["retryable"] == false
        })
        .await;
    }
}

#[tokio::test]
async fn a_set_that_has_lost_its_keys_is_reported() {
    let ((cluster, admin), key) = (with_admin().await, Signer::new("key"));
    let service = Service::start("default", &[&key]).await;
    service.register(&admin).await;
    service.publish(&[]);
    eventually("the node reports it", async || {
        read(&cluster, 0, &token(&Signer::new("next"), json!({}))).await;
        admin.get("/v1/admin/node").await.json["key_set_failures"].to_string().contains("no key")
    })
    .await;
}

async fn until_refused_for(admin: &Client, change: ConfigChange, reason: &str) {
    eventually("it is refused", async || {
        let after =
            admin.get("/v1/admin/charter").await.json["amendments"].as_array().unwrap().len();
        let proposal = json!({"after": after, "amendment": change}).to_string();
        let reply = admin.send("PUT", "/v1/admin/amendments", proposal).await;
        assert_ne!(reply.status, 200, "{change:?}");
        reply.text.contains(reason)
    })
    .await;
}

#[tokio::test]
async fn a_set_is_fetched_only_where_its_tenants_app_may_go() {
    let ((_cluster, admin), key) = (with_admin().await, Signer::new("key"));
    let (own, rivals) =
        (Service::start("default", &[&key]).await, Service::start("rival", &[&key]).await);
    own.register(&admin).await;
    for url in [rivals.set.url.clone(), rivals.set.url.replace("http:", "https:")] {
        let set = KeySet { url, issuer: Some("rival".into()), ..rivals.set.clone() };
        until_refused_for(&admin, ConfigChange::AddKeySet(set), "private_hosts").await;
    }
    assert_eq!(rivals.fetches(), 0);
}

#[tokio::test]
async fn no_key_or_set_is_added_that_could_match_another_tenants_tokens() {
    let ((_cluster, admin), key) = (with_admin().await, Signer::new("key"));
    let (own, rivals) =
        (Service::start("default", &[&key]).await, Service::start("rival", &[&key]).await);
    own.register(&admin).await;
    for issuer in [None, Some(ISSUER.to_owned())] {
        let set = KeySet { issuer: issuer.clone(), ..rivals.set.clone() };
        let audience = Some(set.audience.clone());
        let copy = TokenKey { audience, issuer, ..key.public_key(Some("rival")) };
        for change in [ConfigChange::AddKeySet(set), ConfigChange::AddTokenKey(copy)] {
            until_refused_for(&admin, change, "tenant `default`").await;
        }
    }
}

/// Release 0.5.0 let such sets be added.
#[tokio::test]
async fn what_a_service_publishes_never_decides_which_tenant_a_token_is_for() {
    let [ours, key, announced, rivals] = ["ours", "key", "announced", "rivals"].map(Signer::new);
    let shop = Service::start("default", &[&key]).await;
    let rival = Service::start("rival", &[&rivals, &key, &announced]).await;
    let mut plan = Cluster::plan(Mode::Production, 0.0);
    plan.config.token_keys = vec![ours.public_key(None)];
    plan.config.tenants.insert("rival".into(), Quota::default());
    plan.settings.iter_mut().for_each(|it| it.private_hosts = vec!["127.0.0.1".into()]);
    let open = |service: &Service, audience: &str| KeySet {
        audience: audience.into(),
        issuer: None,
        ..service.set.clone()
    };
    plan.config.key_sets =
        vec![shop.set.clone(), open(&rival, "tickets"), open(&shop, "both"), open(&rival, "both")];
    let cluster = plan.launch().await;
    bearing(&cluster.client(0), &ours.sign("server", "shop", "default", 600)).add("c@a", 7).await;

    let (ann, bob) = (token(&key, json!({})), token(&rivals, json!({"iss": "rival"})));
    for (token, total) in [(bob, 0), (ann, 7)] {
        until_all_answer(&cluster, &token, 200).await;
        assert_eq!(read(&cluster, 0, &token).await.result(), total);
    }
    let early = token(&announced, json!({}));
    assert_eq!(read(&cluster, 0, &early).await.refusal(), (401, "unknown_key"));
    let of_either = token(&announced, json!({"aud": "both"}));
    assert_eq!(read(&cluster, 0, &of_either).await.refusal(), (401, "bad_token"));
}
