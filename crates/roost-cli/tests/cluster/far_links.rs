//! Far links have a thread of their own, which changes nothing that a client can see.

use roost_config::{CONFIG_FILE, ClusterConfig};
use roost_core::ids::NodeId;
use rustix::process::Signal;

use crate::harness::{Cluster, NYC, Writers, get, put, until};

async fn cluster_with_far_threads() -> Cluster {
    let mut cluster = Cluster::empty();
    cluster.run_dev_with(&["--cores-per-node", "2"]).await;
    cluster
}

#[tokio::test]
async fn writes_across_far_links_apply_once_through_a_pause_a_crash_and_a_partition() {
    let mut cluster = cluster_with_far_threads().await;
    let writers = Writers::start(&cluster, &["nyc1-0", "nyc3-0", "lon2-0", "lon4-0"]);
    writers.make_progress(10).await;

    // It crosses in parts, over several beats.
    let large = "x".repeat(900_000);
    put(&cluster.client("lon1-0"), "large@nyc2", &large).await;
    assert_eq!(get(&cluster.client("lon3-0"), "large@nyc2").await, large);

    cluster.signal("lon5-0", Signal::STOP);
    cluster.kill(&NYC[..1]).await;
    writers.make_progress(10).await;
    cluster.signal("lon5-0", Signal::CONT);
    cluster.start(&NYC[..1]);
    cluster.until_healthy(&["nyc1-0", "lon5-0"]).await;

    // Calls then go round, by a near link and a far one.
    cluster.roost(&["fault", "partition", "nyc1,nyc3", "lon2,lon4"]).await.ok();
    writers.make_progress(10).await;
    cluster.roost(&["fault", "heal"]).await.ok();
    writers.make_progress(10).await;
    writers.verify(&cluster.client("lon5-0")).await;
}

#[tokio::test]
async fn a_far_link_that_a_shard_comes_to_need_goes_on_as_a_near_one() {
    let cluster = cluster_with_far_threads().await;
    let far_from_new_york = || {
        let map = ClusterConfig::load(&cluster.dir().join("lon2-0").join(CONFIG_FILE)).unwrap().map;
        let node = |name| -> NodeId { map.node_named(name).unwrap() };
        NYC.iter().filter(|name| map.is_far_link(node("lon2-0"), node(name))).count()
    };
    let gateways = [&NYC[..], &["lon2-0"]].concat();
    put(&cluster.client("lon2-0"), "r@lon2", 0).await;
    let writers = Writers::start(&cluster, &gateways);
    let call_london = async |value: u32| {
        for gateway in NYC {
            put(&cluster.client(gateway), "r@lon2", value).await;
            assert_eq!(get(&cluster.client("lon2-0"), "r@lon2").await, value);
        }
    };
    call_london(1).await;
    assert_eq!(far_from_new_york(), 5);

    cluster.roost(&["remove", "--site", "lon1"]).await.ok();
    until("London takes a member from New York", async || (far_from_new_york() == 4).then_some(()))
        .await;
    call_london(2).await;
    writers.make_progress(10).await;
    writers.verify(&cluster.client("lon3-0")).await;
}
