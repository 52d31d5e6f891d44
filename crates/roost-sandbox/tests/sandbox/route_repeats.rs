//! A request by a route applies once, whatever is deployed between its copies, and its errors are true.

use roost_client::{Client, Error, Method, Outcome, Protocol};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use crate::deployment::Cluster;

/// `passed` is what the route gives `sell`, beside the seat.
fn shop(is_trusted: bool, passed: &str) -> String {
    format!(
        r#"
    import {{ app, cell, read, route, t, write }} from "roost-sdk";
    class Hall {{
      sold = cell(t.int(), 0);
      sell = write({{ allow: "users", args: {{ seat: t.int(), note: t.optional(t.string()) }} }},
        () => this.sold.update((it) => it + 1));
      count = read({{ allow: "users" }}, () => this.sold.get());
    }}
    const buy = route({{ method: "POST", path: "/buy", allow: "users" }}, async (request, edge) => {{
      const options = {{ key: request.headers.get("idempotency-key"), trusted: {is_trusted} }};
      const {{ seat = await edge.object(Hall, "main").count(), note }} = await request.json();
      return Response.json(await edge.object(Hall, "main", options).sell({{ seat, note, {passed} }}));
    }});
    export default app({{ classes: {{ hall: Hall }}, routes: [buy] }});"#
    )
}

async fn buy(client: &Client, key: &str, order: Value) -> Result<u64, String> {
    let answer = client.request_once(key, Method::POST, "/buy", &order).await;
    answer.map_err(|error| error.problem().unwrap().code.clone())
}

async fn sold(client: &Client) -> u64 {
    client.object("hall", "main").read("count", &()).await.unwrap().result
}

#[tokio::test]
async fn a_repeat_gets_its_first_answer_though_a_deploy_has_changed_the_calls_rights() {
    let cluster = Cluster::start_production("").await;
    let [ann, bob] =
        ["ann", "bob"].map(async |it| cluster.client_of(&["user", it], Protocol::Auto).await);
    let (ann, bob, order) = (ann.await, bob.await, || json!({"seat": 7}));
    cluster.deploy(&shop(false, ""), &[]).await.unwrap();
    assert_eq!(buy(&ann, "first", order()).await, Ok(1));

    cluster.deploy(&shop(true, ""), &[]).await.unwrap();
    assert_eq!(buy(&ann, "first", order()).await, Ok(1));
    assert_eq!(buy(&bob, "first", order()).await, Ok(2));
    assert_eq!(buy(&ann, "second", order()).await, Ok(3));

    // The rights and the arguments change at once.
    let with_way =
        shop(false, r#"way: "web""#).replace("seat: t.int(),", "seat: t.int(), way: t.string(),");
    cluster.deploy(&with_way, &[]).await.unwrap();
    assert_eq!(buy(&ann, "second", order()).await, Ok(3));
    cluster.deploy(&shop(false, "...{ seat: 8 }"), &[]).await.unwrap();
    assert_eq!(buy(&ann, "second", order()).await, Err("key_reused".into()));
    assert_eq!(sold(&ann).await, 3);
    cluster.stop().await;
}

#[tokio::test]
async fn a_trusted_call_is_no_repeat_of_its_users_own() {
    let cluster = Cluster::start_production("").await;
    let ann = cluster.client_of(&["user", "ann"], Protocol::Auto).await;
    let first =
        r#"await edge.object(Hall, "main", { ...options, trusted: false }).sell({ seat });"#;
    let both = shop(true, "").replace("return Response", &format!("{first} return Response"));
    cluster.deploy(&both, &[]).await.unwrap();
    assert_eq!(buy(&ann, "both", json!({"seat": 7})).await, Ok(2));
    assert_eq!(buy(&ann, "both", json!({"seat": 7})).await, Ok(2));
    cluster.stop().await;
}

#[tokio::test]
async fn a_repeat_gets_its_first_answer_though_a_deploy_has_added_or_removed_an_argument() {
    let cluster = Cluster::start_production("").await;
    let ann = cluster.client_of(&["user", "ann"], Protocol::Auto).await;
    let without_notes = shop(false, "")
        .replace(", note: t.optional(t.string())", "")
        .replace("seat, note, ", "seat");
    cluster.deploy(&without_notes, &[]).await.unwrap();
    assert_eq!(buy(&ann, "first", json!({"seat": 7})).await, Ok(1));
    assert_eq!(buy(&ann, "any seat", json!({})).await, Ok(2));

    cluster.deploy(&shop(false, r#"...(note ? {} : { note: "web" })"#), &[]).await.unwrap();
    assert_eq!(buy(&ann, "first", json!({"seat": 7})).await, Ok(1));
    assert_eq!(buy(&ann, "second", json!({"seat": 8})).await, Ok(3));
    // The first is another request. For the second the handler has picked a seat that it has not sold.
    for (key, order) in [("first", json!({"seat": 7, "note": "aisle"})), ("any seat", json!({}))] {
        assert_eq!(buy(&ann, key, order).await, Err("key_reused".into()));
    }

    cluster.deploy(&without_notes, &[]).await.unwrap();
    assert_eq!(buy(&ann, "second", json!({"seat": 8})).await, Ok(3));
    assert_eq!(sold(&ann).await, 3);
    cluster.stop().await;
}

#[tokio::test]
async fn a_repeat_that_passes_an_optional_argument_by_the_state_is_another_call_after_a_deploy() {
    let cluster = Cluster::start_production("").await;
    let ann = cluster.client_of(&["user", "ann"], Protocol::Auto).await;
    let odd_sales_get_a_gift =
        r#"...(await edge.object(Hall, "main").count() % 2 ? { note: "gift" } : {})"#;
    cluster.deploy(&shop(false, odd_sales_get_a_gift), &[]).await.unwrap();
    assert_eq!(buy(&ann, "plain", json!({"seat": 7})).await, Ok(1));
    assert_eq!(buy(&ann, "gift", json!({"seat": 8})).await, Ok(2));

    cluster.deploy(&shop(true, odd_sales_get_a_gift), &[]).await.unwrap();
    assert_eq!(buy(&ann, "plain", json!({"seat": 7})).await, Ok(1));
    assert_eq!(buy(&ann, "gift", json!({"seat": 8})).await, Err("key_reused".into()));
    assert_eq!(buy(&ann, "third", json!({"seat": 9})).await, Ok(3));
    assert_eq!(buy(&ann, "plain", json!({"seat": 7})).await, Err("key_reused".into()));
    cluster.stop().await;
}

const PAYING: &str = r#"
    import { app, Problem, route } from "roost-sdk";
    const pay = route({ method: "POST", path: "/pay" }, async (request) => {
      const { url, method } = await request.json();
      await fetch(url, { method });
      throw Object.assign(new Problem(503, "unavailable", "the hall is away"), { retryable: true });
    });
    export default app({ classes: {}, routes: [pay], hosts: ["127.0.0.1"] });
"#;

#[tokio::test]
async fn a_route_that_has_sent_a_bank_a_write_does_not_say_that_nothing_was_applied() {
    let bank = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/charges", bank.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = bank.accept().await {
            socket.read_u8().await.unwrap();
            socket
                .write_all(b"HTTP/1.1 204 No Content\r\nconnection: close\r\n\r\n")
                .await
                .unwrap();
            let _ = socket.read_to_end(&mut Vec::new()).await;
        }
    });
    let cluster = Cluster::start(&[]).await;
    cluster.deploy(PAYING, &[]).await.unwrap();
    let client = Client::builder([&cluster.nodes[0].url]).without_retries().build().unwrap();
    for (method, outcome) in [("GET", Outcome::NotApplied), ("POST", Outcome::Unknown)] {
        let order = json!({"url": url, "method": method});
        let error: Error = client.request::<()>(Method::POST, "/pay", &order).await.unwrap_err();
        assert_eq!(
            (&*error.problem().unwrap().detail, error.outcome()),
            ("the hall is away", outcome)
        );
    }
    cluster.stop().await;
}

const UNREADY: &str = r#"
    import { app, route } from "roost-sdk";
    const ready = route({ method: "GET", path: "/readyz", allow: "anyone" },
      () => new Response("the bank is away", { status: 503 }));
    export default app({ classes: {}, routes: [ready] });
"#;

#[tokio::test]
async fn a_deployed_route_answers_the_balancer() {
    let cluster = Cluster::start(&[]).await;
    cluster.deploy(UNREADY, &[]).await.unwrap();
    let client = Client::builder([&cluster.nodes[0].url]).without_retries().build().unwrap();
    let error = client.request_bytes(Method::GET, "/readyz", &()).await.unwrap_err();
    assert_eq!(error.problem().unwrap().detail, "the bank is away");
    cluster.stop().await;
}
