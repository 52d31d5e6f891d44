//! A late copy of an operator's order is not carried out again.

use roost_client::Method;
use serde_json::{Value, json};

use crate::deployment::{Cluster, until};

const APP: &str = r#"
    import { app, cell, read, Refusal, t, write } from "roost-sdk";
    class Hall {
      isOpen = cell(t.boolean(), false);
      seats = cell(t.int(), 0);
      open = write({}, () => this.isOpen.set(true));
      order = write({}, (_, turn) => void turn.send(Hall, turn.id).book({}));
      book = write({}, () => {
        if (!this.isOpen.get()) throw new Refusal("shut");
        this.seats.update((it) => it + 1);
      });
      booked = read({}, () => this.seats.get());
    }
    export default app({ classes: { hall: Hall } });
"#;

async fn with_hall() -> Cluster {
    let cluster = Cluster::start(&[]).await;
    cluster.deploy(APP, &[]).await.unwrap();
    cluster.client.object("hall", "h").call::<()>("order", &json!({})).await.unwrap();
    cluster
}

/// Each call is a copy of one request.
async fn copy(cluster: &Cluster, path: &str, body: &Value) -> Value {
    cluster.client.request_once("one", Method::PUT, path, body).await.unwrap()
}

fn hall() -> Value {
    json!({"tenant": "default", "class": "hall", "id": "h"})
}

#[tokio::test]
async fn a_retry_of_failed_work_runs_it_once() {
    let cluster = with_hall().await;
    let (path, list) =
        ("/v1/admin/failed", json!({"object": hall(), "order": {"list": {"after": 0}}}));
    let work = async || {
        let page: Value = cluster.client.request(Method::PUT, path, &list).await.unwrap();
        page["work"][0].clone()
    };
    until("it is refused", async || work().await["tries"] == 1).await;
    let retry = json!({"object": hall(), "order": {"retry": work().await["number"]}});
    copy(&cluster, path, &retry).await;
    until("it is refused again", async || work().await["tries"] == 2).await;
    let hall = cluster.client.object("hall", "h");
    hall.call::<()>("open", &json!({})).await.unwrap();
    copy(&cluster, path, &retry).await;
    assert_eq!(hall.read::<u64>("booked", &()).await.unwrap().result, 0);
}

#[tokio::test]
async fn a_put_backs_placement_undoes_no_later_move() {
    let cluster = with_hall().await;
    let pin =
        json!({"name": hall(), "order": {"place": {"site": 1, "pin": true, "confine": null}}});
    copy(&cluster, "/v1/admin/put-back", &pin).await;
    cluster.run(&["move", "hall", "h", "--unpin"]).await.unwrap();
    copy(&cluster, "/v1/admin/put-back", &pin).await;
    let inspect = json!({"name": hall(), "order": "inspect"});
    assert_eq!(copy(&cluster, "/v1/admin/put-back", &inspect).await["pinned"], false);
}

#[tokio::test]
async fn a_retirement_is_recorded_once_for_each_command() {
    let cluster = with_hall().await;
    let retire = async |after: &Value| {
        let path = format!("/v1/admin/apps/default/change?after={after}");
        copy(&cluster, &path, &json!({"retire": "hall.seats"})).await["deploy"].clone()
    };
    let first = retire(&json!(0)).await;
    assert_eq!(retire(&json!(0)).await, first);
    assert_ne!(retire(&first).await, first);
}
