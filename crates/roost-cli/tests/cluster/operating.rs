//! What an operator is told is true, and commands that are interrupted or repeated do no harm.

use std::fs;

use futures_util::future::join_all;
use roost_client::Method;
use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Cluster, NYC, ROOST, call, put, until};

async fn healthz_code(cluster: &Cluster, node: &str) -> Option<String> {
    let answer = cluster.strict_client(node).request_bytes(Method::GET, "/healthz", &()).await;
    Some(answer.err()?.problem()?.code.to_string())
}

/// A stall can cause an election at any time, during which a node is `waiting`.
async fn state_between_elections(cluster: &Cluster, node: usize) -> String {
    until("its shards have leaders", async || {
        let status = cluster.status().await;
        status["nodes"][node]["state"].as_str().filter(|&it| it != "waiting").map(String::from)
    })
    .await
}

#[tokio::test]
async fn a_node_whose_stop_would_stop_a_shard_is_not_drained() {
    let mut cluster = Cluster::production().await;
    cluster.kill(&NYC[..2]).await;
    let refusal = cluster.roost(&["drain", "nyc3-0"]).await.error();
    assert!(refusal.contains("nyc1-0 nyc2-0"), "{refusal}");
    assert_eq!(state_between_elections(&cluster, 2).await, "up");

    cluster.start(&NYC[..1]);
    cluster.until_healthy(&NYC[..1]).await;
    cluster.roost(&["drain", "nyc3-0"]).await.ok();
    // That one may now be stopped at any moment.
    let refusal = cluster.roost(&["drain", "nyc4-0"]).await.error();
    assert!(refusal.contains("nyc2-0 nyc3-0"), "{refusal}");
}

#[tokio::test]
async fn of_two_drains_at_once_that_would_stop_a_shard_one_succeeds_and_one_leaves_no_trace() {
    let mut cluster = Cluster::production().await;
    cluster.kill(&NYC[..1]).await;
    cluster.until_healthy(&NYC[1..]).await;
    let drain = async |name| cluster.roost(&["drain", name]).await;
    let mut runs = join_all(NYC[1..3].iter().copied().map(&drain)).await;

    let states = join_all([1, 2].map(|node| state_between_elections(&cluster, node))).await;
    let states = Vec::from_iter(states.iter().map(String::as_str));
    if states[0] == "draining" {
        runs.reverse();
    }
    assert!(states.contains(&"draining") && states.contains(&"up"), "{states:?}");
    runs.pop().unwrap().ok();
    assert!(runs.pop().unwrap().error().contains("would stop shard"));
}

#[tokio::test]
async fn a_run_of_drain_that_fails_takes_back_only_its_own_request() {
    let cluster = Cluster::production().await;
    let admin = cluster.token(&["admin", "on-call"]).await;
    let client = cluster.builder("nyc1-0").token(admin).build().unwrap();
    let ask = async |method, run: u64| {
        client.request_bytes(method, "/v1/admin/drain", &run).await.unwrap();
    };
    let state = async || cluster.status().await["nodes"][0]["state"].clone();
    ask(Method::PUT, 1).await;
    until("it is drained", async || (state().await == "draining").then_some(())).await;
    ask(Method::DELETE, 1).await;
    until("nobody wants it drained", async || (state().await == "up").then_some(())).await;

    ask(Method::PUT, 2).await;
    cluster.roost(&["drain", "nyc1-0"]).await.ok();
    ask(Method::DELETE, 2).await;
    assert_eq!(state().await, "draining");
}

#[tokio::test]
async fn a_move_that_takes_seconds_reports_its_progress() {
    let cluster = Cluster::production().await;
    let client = cluster.client("nyc1-0");
    let pin = async |site| cluster.roost(&["move", "log", "large", site, "--pin"]).await;
    pin("nyc1").await.ok();
    // The copier's pace makes 100 MiB take over 3 s.
    for _ in 0..400 {
        call(&client, "log", "large", "append", json!({"value": "x".repeat(256 << 10)})).await;
    }
    let remarks = pin("nyc2").await.remarks();
    assert!(remarks.contains("to nyc2: ") && remarks.contains("MiB copied"), "{remarks}");
}

#[tokio::test]
async fn short_and_stopped_shards_show_in_status_inspect_healthz_and_the_metrics() {
    const WITNESS: &str = "nyc1-0";
    let mut cluster = Cluster::production().await;
    put(&cluster.client(WITNESS), "r@nyc1", 1).await;
    let inspect = ["inspect", "register", "r@nyc1", "--json"];

    cluster.kill(&NYC[3..]).await;
    until("the shards are short", async || {
        let status = cluster.status().await;
        let is_short = status["shards_short"] == 20 && status["shards_serving"] == 20;
        (is_short && cluster.metric(WITNESS, "roost_shard_copies_min").await == 3.0).then_some(())
    })
    .await;
    // `status` misses the dead at once. Each leader does so a second after it last heard them.
    until("the leaders count every shard as short", async || {
        let counts = NYC[..3].iter().map(|node| cluster.metric(node, "roost_shards_short"));
        (join_all(counts).await.iter().sum::<f64>() == 20.0).then_some(())
    })
    .await;
    until("inspect lists the current copies", async || {
        let seen = cluster.roost(&inspect).await.json();
        let count = |field: &str| seen[field].as_array().map(Vec::len);
        (count("copies") == Some(3) && count("lagging") == Some(2)).then_some(())
    })
    .await;
    cluster.until_healthy(&NYC[..3]).await;

    cluster.kill(&NYC[2..3]).await;
    until("a survivor says that its shards have stopped", async || {
        healthz_code(&cluster, WITNESS).await.filter(|code| code == "shard_stopped")
    })
    .await;
    until("every shard counts as stopped", async || {
        let stopped = cluster.metric(WITNESS, "roost_shards_stopped").await;
        (stopped == 20.0 && cluster.status().await["shards_serving"] == 0).then_some(())
    })
    .await;
    let refusal = cluster.roost(&inspect).await.error();
    assert!(refusal.contains("`roost status`"), "{refusal}");
}

#[tokio::test]
async fn health_probes_do_not_count_as_failed_calls() {
    let mut cluster = Cluster::empty();
    cluster.init().await;
    cluster.start(&NYC[..1]);
    until("the lone node is unhealthy", async || healthz_code(&cluster, NYC[0]).await).await;
    assert_eq!(cluster.metric(NYC[0], r#"roost_responses_total{status="503"}"#).await, 0.0);
}

#[tokio::test]
async fn dev_resumes_after_an_interrupted_add() {
    let mut cluster = Cluster::dev().await;
    for site in ["nyc1", "lon1"] {
        let address = cluster.free_address();
        cluster.roost(&["add", site, &address]).await.ok();
    }
    cluster.stop_dev(Signal::TERM);
    fs::remove_dir_all(cluster.dir().join("nyc1-1")).unwrap();
    for unwritten in ["charter.json", "node.key"] {
        fs::remove_file(cluster.dir().join("lon1-1").join(unwritten)).unwrap();
    }
    cluster.run_dev().await;
    cluster.until_healthy(&["nyc1-1", "lon1-1"]).await;
}

#[tokio::test]
async fn of_equal_adds_at_once_only_one_gets_a_token() {
    let mut cluster = Cluster::production().await;
    let address = cluster.free_address();
    let add = async |_| {
        let mut command = tokio::process::Command::new(ROOST);
        command.args(["add", "nyc1", &address, "--dir"]).arg(cluster.dir()).output().await.unwrap()
    };
    let runs = join_all((0..6).map(&add)).await;
    assert_eq!(runs.iter().filter(|run| run.status.success()).count(), 1);
}

#[tokio::test]
async fn a_tenant_that_is_added_again_keeps_the_quota_that_no_option_names() {
    let cluster = Cluster::dev().await;
    cluster.roost(&["tenant", "set", "acme", "--cpu-percent", "17"]).await.ok();
    cluster.roost(&["tenant", "remove", "acme"]).await.ok();
    let listed =
        cluster.roost(&["tenant", "set", "acme", "--requests-per-second", "500"]).await.ok();
    let row = listed.lines().find(|it| it.starts_with("acme")).unwrap();
    assert_eq!(Vec::from_iter(row.split_whitespace()), ["acme", "500", "17", "no"]);
}

#[tokio::test]
async fn two_commands_that_set_a_quota_each_at_once_both_count() {
    let cluster = Cluster::dev().await;
    for tenant in ["t1", "t2", "t3", "t4", "t5"] {
        let commands = [("--cpu-percent", "17"), ("--requests-per-second", "500")]
            .map(|(option, value)| ["tenant", "set", tenant, option, value]);
        for ran in join_all(commands.iter().map(|it| cluster.roost(it))).await {
            ran.ok();
        }
        let listed = cluster.roost(&["tenant", "list"]).await.ok();
        let row = listed.lines().find(|it| it.starts_with(tenant)).unwrap();
        assert_eq!(Vec::from_iter(row.split_whitespace()), [tenant, "500", "17", "no"]);
    }
}

#[tokio::test]
async fn a_late_copy_of_a_request_does_not_bring_a_removed_secret_back() {
    let cluster = Cluster::dev().await;
    let admin = cluster.admin("nyc1-0").await;
    let path = |action| roost_node::admin::apps::path("default", action);
    for (key, value) in [("set", Some("old")), ("remove", None), ("set", Some("old"))] {
        let order = json!({"name": "KEY", "value": value});
        admin.request_once::<()>(key, Method::PUT, &path("secret"), &order).await.unwrap();
    }
    let names: Vec<String> = admin.request(Method::PUT, &path("secret-names"), &()).await.unwrap();
    assert_eq!(names, [""; 0]);
}
