//! An idempotency key that an edge handler passes on in a trusted call is still its sender's own.

use futures_util::future::try_join_all;
use http::Method;
use roost_node::config::Mode;
use roost_sdk::edge::{self, Edge, Route};
use roost_sdk::serde_json::{Value, json};
use roost_sdk::{App, Caller, Cell, Class, State, Turn, class};

use crate::client::Client;
use crate::cluster::Cluster;
use crate::tokens::{Signer, bearing};

const UUID: &str = "8e03978e-40d5-43e8-bc93-6894a57f9324";

pub fn add_to(app: App) -> App {
    let ignores_its_key = |edge: Edge| async move {
        let claim = |id| edge.call(id, Vouchers::CALL.claim()).trusted().into_future();
        Ok(edge::json(&try_join_all(edge.parameter("ids").split(',').map(claim)).await?))
    };
    let app = app.with_route(Route::new(Method::PUT, "/claims/{ids}").public(), ignores_its_key);
    let app = app.with_route(Route::new(Method::PUT, "/book"), |edge: Edge| async move {
        let id = edge.mint_id();
        edge.call(&id, Vouchers::CALL.claim()).trusted().await?;
        Ok(edge::json(&id))
    });
    app.with_class::<Vouchers>().with_route(
        Route::post("/claim").public(),
        |edge: Edge| async move {
            let key = edge.request().headers()["idempotency-key"].to_str().unwrap();
            let key = [edge.request().uri().query().unwrap_or_default(), key].concat();
            Ok(edge::json(&edge.call("v@a", Vouchers::CALL.claim()).trusted().key(key).await?))
        },
    )
}

#[derive(State)]
pub struct Vouchers {
    given: Cell<u64>,
}

#[class]
impl Vouchers {
    pub fn claim(&mut self, turn: &mut Turn<Self>) -> u64 {
        assert_eq!(*turn.caller(), Caller::Server("edge".into()));
        self.given.update(|given| *given += 1);
        self.given.get()
    }
}

struct Shop {
    cluster: Cluster,
    signer: Signer,
}

impl Shop {
    async fn open() -> Self {
        let (mut plan, signer) = (Cluster::plan(Mode::Production, 0.0), Signer::new("ours"));
        plan.config.token_keys = vec![signer.public_key(None)];
        Self { cluster: plan.launch().await, signer }
    }

    fn client(&self, node: usize, role: &str, name: &str) -> Client {
        bearing(&self.cluster.client(node), &self.signer.sign(role, name, "default", 600))
    }
}

async fn claim(client: &Client, key: &str) -> Value {
    client.with("idempotency-key", key).send("POST", "/claim", "").await.json
}

#[tokio::test]
async fn visitors_get_no_write_under_a_key_that_two_of_them_might_choose() {
    let cluster = Cluster::plan(Mode::Production, 0.0).launch().await;
    let visitor = cluster.client(0).with("idempotency-key", "order-1");
    for path in ["/claim".to_owned(), format!("/claim?{UUID}")] {
        assert_eq!(visitor.send("POST", &path, "").await.refusal(), (400, "guessable_key"));
    }
    for node in [0, 1] {
        assert_eq!(claim(&cluster.client(node), UUID).await, 1);
        assert_eq!(claim(&cluster.client(node), "k3Xq_9bT-uW2mZr7LpA0e").await, 2);
    }
}

#[tokio::test]
async fn each_sender_of_one_key_gets_a_write_of_its_own_and_its_repeats_get_that() {
    let shop = Shop::open().await;
    for (node, key) in [(0, UUID), (1, &format!("\"{UUID}\""))] {
        let senders = [
            shop.client(node, "user", "ann"),
            shop.client(node, "user", "bob"),
            shop.client(node, "server", "ann"),
            shop.cluster.client(node),
        ];
        for (voucher, sender) in (1..).zip(senders) {
            assert_eq!(claim(&sender, key).await, voucher);
        }
        let namesake = shop.client(node, "server", "edge").with("idempotency-key", key);
        assert_eq!(namesake.send("POST", "/v1/objects/vouchers/v@a/claim", "").await.result(), 5);
    }
}

#[tokio::test]
async fn a_repeated_put_applies_once_though_its_handler_ignores_its_key() {
    let shop = Shop::open().await;
    for (node, key) in [(0, "k"), (1, "\"k\"")] {
        let senders = [
            shop.client(node, "user", "ann").with("idempotency-key", key),
            shop.client(node, "user", "bob").with("idempotency-key", key),
            shop.client(node, "user", "ann").with("idempotency-key", "another"),
            shop.cluster.client(node).with("idempotency-key", UUID),
        ];
        for (nth, sender) in (1..).zip(senders) {
            assert_eq!(sender.send("PUT", "/claims/v@a,w@a", "").await.json, json!([nth, nth]));
        }
    }
}

#[tokio::test]
async fn a_put_that_may_be_another_request_or_another_visitors_is_a_write_of_its_own() {
    let shop = Shop::open().await;
    let ann = shop.client(0, "user", "ann");
    let [keyed, visitor] =
        [&ann, &shop.cluster.client(0)].map(|it| it.with("idempotency-key", "1"));
    let puts =
        [(&ann, ""), (&ann, ""), (&keyed, "1"), (&keyed, "2"), (&visitor, ""), (&visitor, "")];
    for (nth, (sender, body)) in (1..).zip(puts) {
        assert_eq!(sender.send("PUT", "/claims/v@a", body).await.json, json!([nth]));
    }
}

#[tokio::test]
async fn a_repeated_put_is_refused_if_its_second_write_of_an_object_may_have_undone_its_first() {
    let shop = Shop::open().await;
    let ann = shop.client(0, "user", "ann");
    let put = async || ann.with("idempotency-key", "k").send("PUT", "/claims/v@a,v@a", "").await;
    assert_eq!(put().await.json, json!([1, 2]));
    let repeat = put().await;
    assert_eq!(repeat.refusal(), (422, "key_superseded"));
    assert_eq!(repeat.json["outcome"], "unknown");
    assert_eq!(claim(&ann, "next").await, 3);
}

#[tokio::test]
#[should_panic(expected = "KNOWN BUG")]
async fn known_bug_a_repeated_put_applies_once_though_its_handler_mints_an_id() {
    let shop = Shop::open().await;
    let server = shop.client(0, "server", "shop").with("idempotency-key", "k");
    let [first, second] =
        [server.send("PUT", "/book", "").await, server.send("PUT", "/book", "").await];
    assert_eq!([first.status, second.status], [200; 2]);
    assert!(first.json == second.json, "KNOWN BUG: each copy writes an object of its own");
}
