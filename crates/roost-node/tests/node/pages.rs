//! Which pages may send a node requests, and what a cache may do with the answers.

use roost_config::{ConfigChange, Mode, Setting};

use crate::cluster::{Cluster, eventually};
use crate::tokens::{apply, bearing, production};

const SHOP: &str = "https://shop.test";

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
    assert_eq!(page.send("POST", "/hook", "").await.refusal(), (503, "unavailable"));

    (0..4).for_each(|node| cluster.spawn(node));
    eventually("the page is served", async || {
        let status = page.send("POST", "/hook", "").await.status;
        assert_ne!(status, 403);
        status == 200
    })
    .await;
}
