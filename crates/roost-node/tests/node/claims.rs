//! Methods and routes see what a user's token says, and can require it.

use futures_util::future::join_all;
use roost_config::Mode;
use roost_sdk::edge::{self, Edge, Route};
use roost_sdk::{App, Class, List, State, Turn, class};
use serde_json::{Value, json};

use crate::client::{Client, Reply};
use crate::cluster::Cluster;
use crate::streams::{Events, Socket};
use crate::tokens::{Signer, bearing, production};

#[derive(State)]
pub struct Door {
    emails: List<String>,
}

#[class]
impl Door {
    #[roost(anyone)]
    pub fn count(&self) -> u64 {
        self.emails.len()
    }

    #[roost(users, claims = {"roles": "gate"})]
    pub fn guests(&self) -> Vec<String> {
        self.emails.iter_from(0).collect()
    }

    #[roost(users)]
    pub fn enter(&mut self, turn: &mut Turn<Self>) -> String {
        let email = turn.claims().get("email").and_then(Value::as_str).unwrap_or("nobody");
        self.emails.push(&email.to_owned());
        turn.claims().to_value().to_string()
    }

    #[roost(users, claims = {"roles": "gate"}, on_leave = leave)]
    pub fn guard(&mut self, turn: &mut Turn<Self>) {
        self.enter(turn);
    }

    #[roost(internal)]
    fn leave(&mut self) {}
}

pub fn add_to(app: App) -> App {
    let caller = |edge: Edge| async move { Ok(edge::json(&edge.caller())) };
    app.with_class::<Door>()
        .with_route(Route::post("/hook").public(), caller)
        .with_route(Route::post("/back-from-bank").public().any_origin(), caller)
        .with_route(Route::get("/door/{method}").public(), |edge: Edge| async move {
            Ok(match edge.parameter("method") {
                "count" => edge::json(&edge.call("d@a", Door::CALL.count()).await?),
                "guests" => edge::json(&edge.call("d@a", Door::CALL.guests()).await?),
                _ => edge::json(&edge.call("d@a", Door::CALL.enter()).await?),
            })
        })
        .with_route(
            Route::get("/staff").users().claims(json!({"roles": "gate"})),
            |edge: Edge| async move { Ok(edge::json(&edge.claims().get("email"))) },
        )
}

pub const DOOR: &str = "/v1/objects/door/d@a";

fn token(signer: &Signer, name: &str, mut claims: Value) -> String {
    (claims["sub"], claims["exp"], claims["role"]) = (name.into(), 1e10.into(), "user".into());
    signer.sign_parts(json!({}), claims)
}

async fn enter(client: &Client) -> Reply {
    client.send("POST", &format!("{DOOR}/enter"), "").await
}

fn seen(reply: &Reply) -> Value {
    serde_json::from_str(reply.result().as_str().unwrap()).unwrap()
}

#[tokio::test]
async fn each_write_sees_its_own_tokens_claims_wherever_it_comes_in() {
    let (cluster, ours, _) = production().await;
    let ours = &ours;
    // At once, so that they share turns. Each user has two tokens, and one key.
    let calls = (0..60).map(async |nth| {
        let claims = json!({"email": format!("{nth}@shop.test")});
        let token = token(ours, &format!("user{}", nth / 2), claims.clone());
        let client = bearing(&cluster.client([0, 3, 4][nth % 3]), &token);
        let client = if nth % 2 == 0 { client.with("idempotency-key", "k") } else { client };
        assert_eq!(seen(&enter(&client).await), claims);
    });
    join_all(calls).await;

    let renewed = bearing(&cluster.client(3), &token(ours, "user0", json!({"email": "new"})));
    let repeat = enter(&renewed.with("idempotency-key", "k")).await;
    assert_eq!(seen(&repeat)["email"], "0@shop.test", "a key is its user's, whatever the token");
    assert_eq!(renewed.get("/door/enter").await.json, r#"{"email":"new"}"#);
    let server = bearing(&cluster.client(3), &ours.sign("server", "shop", "default", 600));
    assert_eq!(seen(&enter(&server).await), json!({}));
}

#[tokio::test]
async fn no_answer_that_is_shared_reaches_a_token_without_the_required_claim() {
    let (cluster, ours, _) = production().await;
    let [on_duty, off_duty] = [json!(["bar", "gate"]), json!(["bar"])]
        .map(|roles| token(&ours, "ann", json!({"roles": roles, "email": "ann@shop.test"})));
    let [staff, other] = [&on_duty, &off_duty].map(|it| bearing(&cluster.client(3), it));
    let (guests, guard) = (format!("{DOOR}/guests"), format!("{DOOR}/guard"));
    let mut visit = Events::at(&staff, &guard, "; renewals=on").await;
    assert_eq!(visit.next().await.unwrap()["result"], Value::Null);
    let mut watch = Events::at(&staff, &guests, "").await;
    assert_eq!(watch.next().await.unwrap()["result"], json!(["ann@shop.test"]));

    let ways = |client: &Client| {
        let events = client.with("accept", "text/event-stream; renewals=on");
        [client.clone(), client.with("roost-read", "snapshot"), events]
    };
    for way in &ways(&staff)[..2] {
        assert_eq!(way.get(&guests).await.result(), &json!(["ann@shop.test"]));
    }
    for way in ways(&other) {
        assert_eq!(way.get(&guests).await.refusal(), (403, "forbidden"));
    }
    assert_eq!(ways(&other)[2].get(&guard).await.status, 403);
    for (client, status) in [(&staff, 200), (&other, 403)] {
        let keyed = client.with("idempotency-key", "k").send("POST", &guests, "").await;
        assert_eq!(keyed.status, status);
        assert_eq!(client.get("/door/guests").await.status, status);
        assert_eq!(client.get("/staff").await.status, status);
    }
    assert_eq!(staff.get("/staff").await.json, "ann@shop.test");

    let mut socket = Socket::open(&cluster.client(3), &format!("?access_token={off_duty}")).await;
    for op in ["call", "watch"] {
        let command =
            json!({"id": 1, "op": op, "class": "door", "object": "d@a", "method": "guests"});
        socket.send_together(&[command]).await;
        assert_eq!(socket.next().await["error"]["status"], 403);
    }
}

#[tokio::test]
async fn a_dev_cluster_needs_no_token_and_honours_one_that_is_sent() {
    let (mut plan, ours) = (Cluster::plan(Mode::Dev, 0.0), Signer::new("ours"));
    plan.config.token_keys = vec![ours.public_key(None)];
    let cluster = plan.launch().await;
    let (client, guests) = (cluster.client(0), format!("{DOOR}/guests"));
    assert_eq!(client.get(&guests).await.status, 200);
    let ann = token(&ours, "ann", json!({"email": "ann@shop.test"}));
    assert_eq!(seen(&enter(&bearing(&client, &ann)).await)["email"], "ann@shop.test");
    let expired = ours.sign("user", "ann", "default", -1);
    for (token, refusal) in [
        (&*ann, (403, "forbidden")),
        (&expired, (401, "token_expired")),
        ("nonsense", (401, "bad_token")),
        ("visitor.default", (401, "unauthenticated")),
    ] {
        assert_eq!(bearing(&client, token).get(&guests).await.refusal(), refusal);
    }
}
