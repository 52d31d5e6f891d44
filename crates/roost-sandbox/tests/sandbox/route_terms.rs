//! A TypeScript route keeps its request's key, from when the upgrade is finished.

use roost_client::{Client, Method};

use crate::deployment::Cluster;

const APP: &str = r#"
    import { app, cell, route, t, write } from "roost-sdk";
    class Hall {
      taken = cell(t.int(), 0);
      take = write({ returns: t.int() }, () => (this.taken.set(this.taken.get() + 1), this.taken.get()));
    }
    const seat = route({ method: "PUT", path: "/seat/{how}" }, async (request, edge) => {
      const key = request.headers.get("idempotency-key");
      const options = { keyed: { key }, each: { eachTime: true } }[edge.params.how];
      return Response.json(await edge.object(Hall, edge.params.how, options).take());
    });
    export default app({ classes: { hall: Hall }, routes: [seat] });
"#;

async fn twice(client: &Client, how: &str) -> [Result<u64, String>; 2] {
    let put = async || {
        let answer = client.request_once("k", Method::PUT, &format!("/seat/{how}"), &()).await;
        answer.map_err(|error| error.problem().unwrap().code.clone())
    };
    [put().await, put().await]
}

#[tokio::test]
async fn a_write_that_ignores_the_key_is_refused_and_counted() {
    let cluster = Cluster::start_production("").await;
    cluster.deploy(APP, &[]).await.unwrap();
    let client = &cluster.client;
    assert_eq!(twice(client, "heedless").await, ["unkeyed_write"; 2].map(|it| Err(it.into())));
    let metrics = client.request_bytes(Method::GET, "/metrics", &()).await.unwrap();
    assert!(String::from_utf8_lossy(&metrics).contains("\nroost_unkeyed_route_writes_total 2\n"));

    assert_eq!(twice(client, "keyed").await, [Ok(1), Ok(1)]);
    assert_eq!(twice(client, "each").await, [Ok(1), Ok(2)]);
    assert_eq!(client.request::<u64>(Method::PUT, "/seat/heedless", &()).await.unwrap(), 1);
    cluster.stop().await;
}
