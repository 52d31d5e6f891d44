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

/// The command waits for a paused node, while one that has already answered stops, as for a rollback.
#[tokio::test]
async fn an_upgrade_is_not_called_finished_if_a_node_stops_meanwhile() {
    let mut cluster = Cluster::production().await;
    let answers = async || cluster.metric("nyc5-0", r#"roost_responses_total{status="200"}"#).await;
    cluster.client("nyc5-0").mint_id().await.unwrap();
    let before = answers().await;
    cluster.signal("nyc4-0", Signal::STOP);
    let mut command = tokio::process::Command::new(ROOST);
    command.args(["finish-upgrade", "--url", &cluster.node("nyc1-0").url, "--authority"]);
    command
        .args(&cluster.target.authority)
        .arg("--token")
        .arg(cluster.token(&["admin", "ann"]).await);
    let finishing = tokio::spawn(command.kill_on_drop(true).output());
    let has_answered = async || (answers().await > before || finishing.is_finished()).then_some(());
    until("the node has answered it", has_answered).await;
    cluster.kill(&["nyc5-0"]).await;
    cluster.signal("nyc4-0", Signal::CONT);
    let output = finishing.await.unwrap().unwrap();
    let error = String::from_utf8(output.stderr).unwrap();
    // On a slow machine it may have missed one of the two answers.
    let is_named = error.contains("shut out: nyc5-0") || error.contains("must answer");
    assert!(!output.status.success() && is_named, "{error}");
}
