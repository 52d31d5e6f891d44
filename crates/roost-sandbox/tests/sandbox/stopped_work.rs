//! Work that has waited begins only if it is still wanted.

use futures_util::FutureExt;
use roost_client::{Client, Method};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use crate::deployment::{Cluster, until};
use crate::tenants::get;

const INSPECTION: &str = "/v1/admin/objects/job/a";

fn jobs(edition: u64) -> String {
    r#"
    import { app, callback, cell, effect, read, route, t, write } from "roost-sdk";
    const bank = { url: t.string() };
    const pay = effect({ name: "pay", args: bank, returns: t.boolean() }, async ({ url }) =>
      (await fetch(`${url}/EDITION`)).ok);
    class Job {
      stage = cell(t.string(), "new");
      get = read({}, () => this.stage.get());
      touch = write({}, () => this.stage.set("ready"));
      paid = callback({ outcome: t.boolean() }, () => this.stage.set("paid by EDITION"));
      order = write({ args: bank }, (args, turn) => void turn.run(pay, args, this.paid));
      left = write({ allow: "internal" }, () => this.stage.set("left"));
      enter = write({ onLeave: this.left }, () => this.stage.set("entered"));
    }
    const spin = route({ method: "POST", path: "/spin" }, () => { for (;;); });
    export default app({ classes: { job: Job }, effects: [pay], routes: [spin], hosts: ["127.0.0.1"] });
    "#
    .replace("EDITION", &edition.to_string())
}

/// It is at the first node.
async fn with_a_job() -> Cluster {
    given_a_job(Cluster::start(&[]).await).await
}

async fn given_a_job(cluster: Cluster) -> Cluster {
    cluster.deploy(&jobs(1), &[]).await.unwrap();
    call(&cluster, "touch", json!({})).await;
    move_to(&cluster, 0).await;
    cluster
}

async fn move_to(cluster: &Cluster, node: usize) {
    cluster.run(&["move", "job", "a", &cluster.nodes[node].site, "--pin"]).await.unwrap();
}

async fn call(cluster: &Cluster, method: &str, args: Value) {
    cluster.client.object("job", "a").call::<Value>(method, &args).await.unwrap();
}

async fn stage(cluster: &Cluster) -> String {
    cluster.client.object("job", "a").read("get", &()).await.unwrap().result
}

async fn inspect(cluster: &Cluster) -> Value {
    get(&cluster.client, INSPECTION).await.unwrap()["result"].take()
}

fn hasty_client(cluster: &Cluster) -> Client {
    Client::builder([&cluster.nodes[0].url]).without_retries().build().unwrap()
}

/// The app's work at the first node then waits for 100 s.
async fn overdraw_quota(cluster: &Cluster, near: &Client) {
    cluster.run(&["tenant", "set", "default", "--cpu-percent", "1"]).await.unwrap();
    until("the quota is used up", async || {
        let error = near.request::<Value>(Method::POST, "/spin", &()).await.unwrap_err();
        error.problem().is_some_and(|it| it.code == "over_quota")
    })
    .await;
}

async fn lift_quota(cluster: &Cluster) {
    cluster.run(&["tenant", "set", "default", "--cpu-percent", "none"]).await.unwrap();
}

async fn is_work_blocked(cluster: &Cluster) -> bool {
    cluster.run(&["failed", "list", "--json"]).await.is_ok_and(|it| it.contains("blocked"))
}

async fn with_a_waiting_callback() -> Cluster {
    let (cluster, _, request) = with_an_open_request().await;
    pay(request).await;
    let hasty = hasty_client(&cluster);
    until("its turn holds the object", async || get(&hasty, INSPECTION).await.is_err()).await;
    cluster
}

#[tokio::test]
async fn a_turn_that_has_waited_for_its_quota_heeds_a_block() {
    let cluster = with_a_waiting_callback().await;
    cluster.run(&["block", "job.paid"]).await.unwrap();
    lift_quota(&cluster).await;
    until("it is kept", async || {
        assert_eq!(stage(&cluster).await, "ready");
        is_work_blocked(&cluster).await
    })
    .await;
    cluster.stop().await;
}

#[tokio::test]
async fn and_runs_the_release_of_the_moment() {
    let cluster = with_a_waiting_callback().await;
    cluster.deploy(&jobs(2), &[]).await.unwrap();
    lift_quota(&cluster).await;
    until("it has run", async || stage(&cluster).await != "ready").await;
    assert_eq!(stage(&cluster).await, "paid by 2");
    cluster.stop().await;
}

struct Bank(TcpListener);

impl Bank {
    fn order(&self, name: &str) -> Value {
        json!({"url": format!("http://{}/{name}", self.0.local_addr().unwrap())})
    }

    /// Its path, and its connection.
    async fn next_request(&self) -> (String, TcpStream) {
        let mut lines = BufReader::new(self.0.accept().await.unwrap().0).lines();
        let first = lines.next_line().await.unwrap().unwrap();
        while !lines.next_line().await.unwrap().unwrap().is_empty() {}
        (first.split(' ').nth(1).unwrap().into(), lines.into_inner().into_inner())
    }

    async fn pay_next(&self) -> String {
        let (path, request) = self.next_request().await;
        pay(request).await;
        path
    }
}

async fn pay(mut request: TcpStream) {
    request.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n").await.unwrap();
}

/// The quota is used up after the effect has begun.
async fn with_an_open_request() -> (Cluster, Bank, TcpStream) {
    let cluster = with_a_job().await;
    let bank = Bank(TcpListener::bind("127.0.0.1:0").await.unwrap());
    call(&cluster, "order", bank.order("first")).await;
    let (_, request) = bank.next_request().await;
    overdraw_quota(&cluster, &hasty_client(&cluster)).await;
    (cluster, bank, request)
}

/// Its first attempt has failed, and its second waits for the quota.
async fn with_a_waiting_effect() -> (Cluster, Bank) {
    let (cluster, bank, first_attempt) = with_an_open_request().await;
    drop(first_attempt);
    until("it runs again", async || inspect(&cluster).await["effects"][0]["runs"] != 1).await;
    (cluster, bank)
}

#[tokio::test]
async fn an_effect_that_has_waited_for_its_quota_heeds_a_block_and_a_deploy() {
    let (cluster, bank) = with_a_waiting_effect().await;
    cluster.run(&["block", "effect(pay)"]).await.unwrap();
    cluster.deploy(&jobs(2), &[]).await.unwrap();
    lift_quota(&cluster).await;
    until("it is kept", async || {
        assert!(bank.0.accept().now_or_never().is_none(), "it has begun");
        is_work_blocked(&cluster).await
    })
    .await;
    cluster.run(&["unblock"]).await.unwrap();
    assert_eq!(bank.pay_next().await, "/first/2");
    cluster.stop().await;
}

#[tokio::test]
async fn nor_does_it_begin_once_a_new_owner_has_run_it() {
    let (cluster, bank) = with_a_waiting_effect().await;
    move_to(&cluster, 2).await;
    assert_eq!(bank.pay_next().await, "/first/1");
    until("its callback has run", async || stage(&cluster).await == "paid by 1").await;
    lift_quota(&cluster).await;

    move_to(&cluster, 0).await;
    // Under a quota, effects begin in the order in which they came.
    cluster.run(&["tenant", "set", "default", "--cpu-percent", "100"]).await.unwrap();
    call(&cluster, "order", bank.order("second")).await;
    assert_eq!(bank.pay_next().await, "/second/1");
    cluster.stop().await;
}

#[tokio::test]
async fn a_block_stops_a_method_that_runs_as_a_visitor_leaves() {
    let cluster = with_a_job().await;
    cluster.run(&["block", "job.left"]).await.unwrap();
    drop(cluster.client.object("job", "a").attend("enter", &json!({})).await.unwrap());
    until("it is kept", async || {
        assert_eq!(stage(&cluster).await, "entered");
        is_work_blocked(&cluster).await
    })
    .await;
    cluster.run(&["unblock"]).await.unwrap();
    until("it runs", async || stage(&cluster).await == "left").await;
    cluster.stop().await;
}
