//! An idempotency key that an edge handler passes on in a trusted call is still its sender's own.

use roost_config::Mode;
use roost_sdk::edge::{self, Edge, Route};
use roost_sdk::serde_json::Value;
use roost_sdk::{App, Caller, Cell, Class, State, Turn, class};

use crate::client::Client;
use crate::cluster::Cluster;
use crate::tokens::{Signer, bearing};

const UUID: &str = "8e03978e-40d5-43e8-bc93-6894a57f9324";

pub fn add_to(app: App) -> App {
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
