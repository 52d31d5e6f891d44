//! Which pages may send a node requests, and what a cache may do with the answers.

use roost_config::{ConfigChange, Mode, Setting};
use roost_sdk::App;
use roost_sdk::edge::{self, Route};

use crate::cluster::{Cluster, eventually};
use crate::tokens::{apply, bearing, production};

const SHOP: &str = "https://shop.test";

pub fn add_to(app: App) -> App {
    app.with_route(Route::get("/exposing"), |_| async {
        let mut response = edge::json(&());
        response.headers_mut().insert("access-control-expose-headers", "x-bank".parse().unwrap());
        response.headers_mut().insert("x-private", 7.into());
        Ok(response)
    })
}

#[tokio::test]
async fn a_page_reads_the_nodes_own_headers_beside_those_that_a_route_has_chosen() {
    let mut plan = Cluster::plan(Mode::Dev, 0.0);
    plan.settings[0].cors_origins = vec![SHOP.into()];
    let cluster = plan.launch().await;
    let reply = cluster.client(0).with("origin", SHOP).get("/exposing").await;
    let exposed = reply.headers.get_all("access-control-expose-headers");
    assert_eq!(Vec::from_iter(exposed), ["x-bank", "roost-time"]);
}

#[tokio::test]
async fn a_page_that_is_not_listed_gets_in_only_as_the_nodes_own_or_at_a_route_that_says_so() {
    let cluster = Cluster::start().await;
    let form = |site| cluster.client(0).with("origin", "null").with("sec-fetch-site", site);
    let own = form("same-origin").send("POST", "/hook", "").await;
    assert_eq!(own.status, 200);
    assert!(!own.headers.contains_key("access-control-allow-origin"), "any sandbox is `null`");
    for site in ["cross-site", "same-site", "none"] {
        assert_eq!(form(site).send("POST", "/hook", "").await.refusal(), (403, "origin_refused"));
    }

    let bank = cluster.client(0).with("origin", "https://bank.test");
    let back = bank.send("POST", "/back-from-bank", "").await;
    assert_eq!(back.status, 200);
    assert!(!back.headers.contains_key("access-control-allow-origin"));
    assert_eq!(bank.send("POST", "/hook", "").await.refusal(), (403, "origin_refused"));
}

#[tokio::test]
async fn an_answer_that_may_be_cached_varies_by_origin_and_only_a_named_page_sends_cookies() {
    let mut plan = Cluster::plan(Mode::Dev, 0.0);
    plan.settings[0].cors_origins = vec![SHOP.into()];
    plan.settings[1].cors_origins = vec!["*".into()];
    let cluster = plan.launch().await;
    assert_eq!(cluster.client(0).get("/logo").await.header("vary"), "origin");

    for (node, path, takes_cookies) in
        [(0, "/hook", true), (1, "/hook", false), (0, "/v1/ids", false)]
    {
        let page = cluster.client(node).with("origin", SHOP);
        let asking = page.with("access-control-request-method", "POST");
        for reply in [asking.send("OPTIONS", path, "").await, page.send("POST", path, "").await] {
            assert_eq!(reply.header("access-control-allow-origin"), SHOP);
            assert_eq!(
                reply.headers.contains_key("access-control-allow-credentials"),
                takes_cookies
            );
        }
    }
}

#[tokio::test]
async fn a_node_that_has_missed_a_change_of_origins_refuses_no_page_for_good() {
    let (mut cluster, ours, _) = production().await;
    let admin = bearing(&cluster.client(0), &ours.sign("admin", "ada", "default", 600));
    cluster.stop(4).await;
    apply(&admin, ConfigChange::Set(Setting::CorsOrigins(vec![SHOP.into()]))).await;
    for node in 0..4 {
        cluster.stop(node).await;
    }
    cluster.spawn(4);
    cluster.until_listening(4).await;
    let page = cluster.client(4).with("origin", SHOP);
    let refusal = page.send("POST", "/hook", "").await;
    assert_eq!(refusal.refusal(), (503, "unavailable"));
    assert_eq!(refusal.header("roost-timed"), "routes", "a client of 0.5.0 goes by it");

    (0..4).for_each(|node| cluster.spawn(node));
    eventually("the page is served", async || {
        let status = page.send("POST", "/hook", "").await.status;
        assert_ne!(status, 403);
        status == 200
    })
    .await;
}
