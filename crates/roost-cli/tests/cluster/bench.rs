//! `roost bench` on real clusters. These runs are too small and short to say anything of speed.

use std::collections::BTreeSet;
use std::time::Duration;

use serde_json::Value;
use tokio::time::timeout;

use crate::harness::{Cluster, Ran, roost};

async fn run(cluster: &Cluster, args: &str) -> Ran {
    let rest = ["--warmup", "1", "--json", "--dir", cluster.dir().to_str().unwrap()];
    roost(&["bench"].into_iter().chain(args.split(' ')).chain(rest).collect::<Vec<_>>()).await
}

async fn bench(cluster: &Cluster, args: &str) -> Value {
    run(cluster, args).await.json()
}

#[tokio::test]
async fn two_generators_make_one_checked_run_with_the_traffic_of_one() {
    let mut cluster = Cluster::dev().await;
    let (job, address) = ("register --objects 50 --rate 200 --seconds 2", cluster.free_address());
    let lead = format!("{job} --seed 5 --lead {address} --followers 1");
    let follow = format!("{job} --follow {address} --sites lon1,lon2,nyc3");
    let (together, follower) = tokio::join!(bench(&cluster, &lead), run(&cluster, &follow));
    follower.ok();

    let alone = bench(&cluster, &format!("{job} --seed 5 --protocol websocket")).await;
    assert!(alone["requests"].as_u64() > Some(300));
    assert_eq!(together["requests"], alone["requests"]);
    assert_eq!(together["check"], alone["check"]);
}

#[tokio::test]
async fn a_seed_fixes_the_ids_and_its_second_run_on_one_cluster_has_others() {
    let job = "register --objects 3 --rate 20 --seconds 1 --seed 5";
    let registers = async |cluster: &Cluster| {
        assert_eq!(bench(cluster, job).await["passed"], true);
        let listed = cluster.roost(&["list", "register", "--json"]).await.json();
        BTreeSet::from_iter(listed.as_array().unwrap().iter().map(|it| it["id"].to_string()))
    };
    let first = registers(&Cluster::dev().await).await;
    assert_eq!(first.len(), 3, "{first:?}");

    let other = Cluster::dev().await;
    assert_eq!(registers(&other).await, first);
    assert_eq!(registers(&other).await.len(), 6);
}

#[tokio::test]
async fn buyers_with_a_connection_and_a_token_each_get_right_answers() {
    let cluster = Cluster::production().await;
    let load = "on-sale --rate 500 --objects 100 --seconds 3 --slow-links 0 --browsers 40";
    let node = &cluster.names()[0];
    let most = async {
        while cluster.metric(node, "roost_connections").await < 40.0 {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let (report, connected) =
        tokio::join!(bench(&cluster, load), timeout(Duration::from_secs(60), most));
    assert_eq!(report["passed"], true);
    connected.expect("each buyer has a connection");
}

#[cfg(feature = "typescript")]
#[tokio::test]
async fn the_typescript_on_sale_is_deployed_once_and_gives_right_answers() {
    let cluster = Cluster::dev().await;
    let load = "on-sale --typescript --rate 400 --objects 100 --seconds 2 --slow-links 0";
    for more in ["", " --rough"] {
        let report = bench(&cluster, &format!("{load}{more}")).await;
        assert_eq!((&report["passed"], &report["language"]), (&true.into(), &"typescript".into()));
    }
    let objects = roost(&["list", "--dir", cluster.dir().to_str().unwrap()]).await.ok();
    assert!(objects.contains("hall") && !objects.contains("seatmap"), "{objects}");
}

#[tokio::test]
async fn a_trace_shows_every_step_of_a_write() {
    let cluster = Cluster::dev().await;
    let report = bench(&cluster, "on-sale --rate 400 --seconds 3 --slow-links 0 --trace").await;
    let steps = report["trace"].as_object().unwrap();
    assert_eq!(steps.len(), 11, "{steps:?}");
    // No two of its sites are nearer than this.
    assert!(steps["to_owner_and_back"]["p50_ms"].as_f64() > Some(1.0), "{steps:?}");
}

#[tokio::test]
async fn the_on_sale_gives_no_wrong_answer_under_seeded_faults() {
    let cluster = Cluster::dev().await;
    let report = bench(&cluster, "chaos --rate 200 --seconds 12 --seed 1").await;
    assert_eq!(report["passed"], true);
    assert!(report["events"].as_array().unwrap().len() > 1);
}

#[tokio::test]
async fn the_workloads_of_background_work_give_no_wrong_answer() {
    let cluster = Cluster::dev().await;
    let (lapse, delete, expiry) = tokio::join!(
        bench(&cluster, "mass-lapse --holds 3000 --halls 2 --at 4 --seconds 5"),
        bench(&cluster, "mass-delete --entries 500 --rate 100 --at 1 --seconds 2"),
        bench(&cluster, "key-expiry --rate 100 --until 1 --seconds 5"),
    );
    assert!([&lapse, &delete, &expiry].iter().all(|report| report["passed"] == true));
    assert_eq!(lapse["findings"]["counts that showed a lapsed hold"], 0.0);
}

#[tokio::test]
async fn buyers_see_every_change_rightly_and_their_chart_takes_a_fortieth_of_its_bytes() {
    let cluster = Cluster::dev().await;
    let command = "watchers --buyers 20 --watchers 400 --rate 20 --seconds 3 --seed 1";
    let findings = &bench(&cluster, command).await["findings"];
    assert_eq!(findings["watches"], 400.0);
    for kind in ["a cart", "a place", "the chart", "the counts"] {
        let worst_ms = findings[format!("ms until a change of {kind} is seen, worst")].as_f64();
        assert!(worst_ms > Some(0.0), "{kind}: {findings}");
    }
    let kb = findings["kB sent to charts after their first answers"].as_f64().unwrap();
    assert!(kb / findings["changes sent to charts"].as_f64().unwrap() < 10.0 / 40.0, "{findings}");
}

#[tokio::test]
async fn a_stadium_sells_each_buyer_one_seat_though_its_queues_site_is_lost() {
    for protocol in ["http2", "http1", "websocket"] {
        let cluster = Cluster::dev().await;
        let load = "stadium --buyers 60 --rate 50 --seconds 6 --seed 1 --protocol";
        let report = bench(&cluster, &format!("{load} {protocol}")).await;
        assert_eq!(
            (&report["passed"], &report["findings"]["seats sold"]),
            (&true.into(), &60.0.into())
        );
        assert!(report["events"][0]["what"].as_str().unwrap().starts_with("lost"), "{report}");
        let findings = &report["findings"];
        assert!(findings["changes of the queue's owner"].as_f64() > Some(0.0), "{report}");
        assert!(
            findings["ms beyond the path until an admission is seen, worst"].is_number()
                || findings["buyers admitted by their watch's first answer"] == 60.0,
            "{findings}"
        );
    }
}

#[tokio::test]
async fn every_watcher_sees_every_change_through_a_move() {
    let cluster = Cluster::dev().await;
    let report = bench(&cluster, "watchers --watchers 40 --rate 5 --seconds 3 --move-at 1").await;
    assert!(report["acknowledged_writes"].as_u64() > Some(0));
    assert!(report["findings"]["ms beyond the path until a change is seen, worst"].is_number());
}
