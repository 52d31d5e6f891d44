//! This release beside the next, whose wire has one more field and one more message.

use std::process::Command;

use rustix::process::Signal;

use crate::harness::{Cluster, NYC, ROOST, Writers, until};

/// What the next release logs once it has used both.
const NEW_WIRE_USED: &str = "a peer has echoed a date";

fn start(cluster: &mut Cluster, name: &str, binary: &str) {
    let folder = cluster.dir().join(name);
    cluster.start_as(name, Command::new(binary).args(["node", "--dir"]).arg(folder));
}

async fn roll_out(cluster: &mut Cluster, writers: &Writers, names: &[&str], binary: &str) {
    for name in names {
        cluster.roost(&["drain", name]).await.ok();
        cluster.end(&[name], Signal::TERM).await;
        start(cluster, name, binary);
        cluster.until_healthy(&NYC).await;
        writers.make_progress(20).await;
    }
}

fn logged(cluster: &Cluster, text: &str) -> usize {
    NYC.iter().filter(|name| cluster.log(name).contains(text)).count()
}

#[tokio::test]
#[ignore = "needs the next release's binary, which scripts/test builds"]
async fn no_write_is_lost_on_the_way_to_the_next_release_and_back() {
    let next = std::env::var("ROOST_NEXT").expect("ROOST_NEXT names the binary");
    let mut cluster = Cluster::production().await;
    let writers = Writers::start(&cluster, &NYC);

    roll_out(&mut cluster, &writers, &NYC[..4], &next).await;
    let early = cluster.roost(&["finish-upgrade"]).await.error();
    assert!(early.contains("until these nodes are upgraded: nyc5-0"), "{early}");
    roll_out(&mut cluster, &writers, &NYC[4..], &next).await;
    roll_out(&mut cluster, &writers, &NYC, ROOST).await;
    roll_out(&mut cluster, &writers, &NYC, &next).await;
    assert_eq!(logged(&cluster, NEW_WIRE_USED), 0);

    cluster.kill(&["nyc5-0"]).await;
    let blind = cluster.roost(&["finish-upgrade"]).await.error();
    assert!(blind.contains("nyc5-0 must answer"), "{blind}");
    start(&mut cluster, "nyc5-0", &next);
    cluster.until_healthy(&NYC).await;
    let config = cluster.dir().join("nyc5-0/charter.json");
    let before_the_raise = std::fs::read(&config).unwrap();
    cluster.roost(&["finish-upgrade"]).await.ok();
    let all_use_it = async || (logged(&cluster, NEW_WIRE_USED) == NYC.len()).then_some(());
    until("every node uses the new wire", all_use_it).await;
    writers.make_progress(20).await;

    cluster.kill(&["nyc5-0"]).await;
    start(&mut cluster, "nyc5-0", ROOST);
    assert_eq!(cluster.exit_code("nyc5-0").await, Some(78));
    let refusals = |cluster: &Cluster| cluster.log("nyc5-0").matches("a later release").count();
    assert_eq!(refusals(&cluster), 1);

    // One that has not heard of the raise starts, and learns why no peer will have it.
    std::fs::write(&config, before_the_raise).unwrap();
    start(&mut cluster, "nyc5-0", ROOST);
    until("its links are refused", async || (refusals(&cluster) > 1).then_some(())).await;
    assert_eq!(cluster.metric("nyc5-0", "roost_links").await, 0.0);

    writers.verify(&cluster.client("nyc1-0")).await;
    assert_eq!(logged(&cluster, "a frame is unreadable"), 0);
}
