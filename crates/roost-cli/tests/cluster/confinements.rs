//! Commands name the confined objects that keep a member from being replaced.

use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use futures_util::future::join_all;
use roost_client::{Method, Placement};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::time::timeout;

use crate::harness::{Cluster, DEADLINE, NYC, ROOST, get, put, until};

const LONDON: &str = "lon1,lon2,lon3,lon4,lon5";

#[tokio::test]
async fn confining_an_object_with_data_returns_only_once_no_copy_can_be_outside() {
    let cluster = Cluster::dev().await;
    put(&cluster.client("nyc1-0"), "private", 1).await;
    cluster
        .roost(&["move", "register", "private", "--accept", "old-bytes", "--confine", LONDON])
        .await
        .ok();
    let inspection = cluster.roost(&["inspect", "register", "private", "--json"]).await.json();
    // Only a new leader, which cannot know, begins the count again.
    let has_new_leader = cluster.names().iter().any(|it| cluster.log(it).contains("stepping down"));
    assert!(inspection["exposed_for_ms"] == 0 || has_new_leader, "{inspection}");
}

#[tokio::test]
async fn a_server_must_accept_old_bytes_too() {
    let cluster = Cluster::dev().await;
    let client = cluster.client("nyc1-0");
    put(&client, "private", 1).await;
    let confine = Some(LONDON.split(',').map(Into::into).collect());
    let (object, order) =
        (client.object("register", "private"), Placement { confine, ..Placement::default() });
    assert_eq!(object.place(&order).await.unwrap_err().problem().unwrap().code, "old_bytes");
    object.place_accepting_old_bytes(&order).await.unwrap();
}

#[tokio::test]
async fn so_must_whoever_confines_a_deleted_id_that_still_has_its_answers() {
    let cluster = Cluster::dev().await;
    let client = cluster.client("nyc1-0");
    let log = client.object("log", "private@nyc1");
    log.call_once::<u64>("key", "append", &json!({"value": 1})).await.unwrap();
    log.delete().await.unwrap();
    let order = ["move", "log", "private@nyc1", "--confine", LONDON, "--accept", "old-bytes"];
    assert!(cluster.roost(&order[..5]).await.error().contains("--accept old-bytes"));
    cluster.roost(&order).await.ok();

    // Earlier orders leave answers too, but no data.
    cluster.roost(&["move", "log", "unused", "nyc1", "--pin"]).await.ok();
    cluster.roost(&["move", "log", "unused", "--confine", "lon1,nyc1"]).await.error();
    cluster.roost(&["move", "log", "unused", "lon1", "--confine", LONDON]).await.ok();
}

#[tokio::test]
#[should_panic(expected = "KNOWN BUG")]
async fn known_bug_an_order_to_confine_a_deleted_id_fails_or_no_disk_outside_has_its_bytes() {
    const CARD: &str = "4929-1735-8062-card";
    let cluster = Cluster::dev().await;
    let client = cluster.client("nyc1-0");
    let (path, args) = ("/v1/objects/register/private@nyc1/put", json!({"value": CARD}));
    client.request::<Value>(Method::POST, path, &args).await.unwrap();
    client.object("register", "private@nyc1").delete().await.unwrap();
    let order = cluster.roost(&["move", "register", "private@nyc1", "--confine", LONDON]).await;
    let is_outside = NYC.iter().any(|it| is_under(CARD, &cluster.data_dir(it)));
    assert!(!(order.has_succeeded() && is_outside), "KNOWN BUG: it looks like an unused id");
}

fn is_under(secret: &str, folder: &Path) -> bool {
    Command::new("grep").args(["-rqaF", secret]).arg(folder).status().unwrap().success()
}

#[tokio::test]
async fn confining_an_object_fails_until_a_node_that_had_its_data_is_back() {
    let mut cluster = Cluster::dev().await;
    put(&cluster.client("nyc1-0"), "private@nyc1", 1).await;
    cluster.kill(&["nyc5-0"]).await;
    let confine = |id| ["move", "register", id, "--accept", "old-bytes", "--confine", LONDON];
    let error = cluster.roost(&confine("private@nyc1")).await.error();
    assert!(error.contains("is confined, but") && error.contains("nyc5-0"), "{error}");
    cluster.roost(&confine("empty@nyc1")).await.ok();

    cluster.start(&["nyc5-0"]);
    let has_succeeded = async || cluster.roost(&confine("private@nyc1")).await.has_succeeded();
    until("the order succeeds", async || has_succeeded().await.then_some(())).await;
}

/// An object is confined to five sites, and one of those is removed.
#[tokio::test]
async fn a_removal_ends_or_names_the_confined_object_that_holds_it_up() {
    let cluster = Cluster::dev().await;
    put(&cluster.client("lon1-0"), "private@lon1", 1).await;
    cluster
        .roost(&["move", "register", "private@lon1", "--accept", "old-bytes", "--confine", LONDON])
        .await
        .ok();

    let removal = cluster.roost(&["remove", "--site", "lon4"]);
    let has_ended = timeout(Duration::from_secs(25), removal).await.is_ok();
    let status = cluster.status().await.to_string();
    assert!(has_ended || status.contains("private"), "it waits, and nothing says why");
}

#[tokio::test]
async fn a_removal_that_is_refused_retires_nothing_and_ends_once_there_is_a_spare_site() {
    let cluster = Cluster::dev().await;
    let client = cluster.client("lon1-0");
    put(&client, "private@lon1", 1).await;
    cluster
        .roost(&["move", "register", "private@lon1", "--accept", "old-bytes", "--confine", LONDON])
        .await
        .ok();

    let refusal = cluster.roost(&["remove", "--site", "lon4"]).await.error();
    assert!(refusal.contains("default/register/private@lon1"), "{refusal}");
    let status = cluster.status().await.to_string();
    assert!(!status.contains("leaving") && !status.contains("private"), "{status}");

    let wider = format!("{LONDON},nyc1");
    cluster.roost(&["move", "register", "private@lon1", "--confine", &wider]).await.ok();
    cluster.roost(&["remove", "--site", "lon4"]).await.ok();
    assert_eq!(get(&client, "private@lon1").await, 1);
}

/// There are enough objects that some of each kind share a shard.
pub async fn confine_to_different_spares(cluster: &Cluster) {
    for (number, spare) in ["nyc1", "nyc2"].iter().cycle().take(16).enumerate() {
        let (id, sites) = (format!("r{number}@lon1"), format!("{LONDON},{spare}"));
        cluster.roost(&["move", "register", &id, "--confine", &sites]).await.ok();
    }
}

#[tokio::test]
async fn status_and_remove_name_confinements_that_share_no_spare_site() {
    let mut cluster = Cluster::dev().await;
    confine_to_different_spares(&cluster).await;
    cluster.kill(&["lon4-0"]).await;

    let names_both = |text: String| {
        let lines = text.matches(": default/register/r").count();
        lines == 2 && text.contains("nyc1") && text.contains("nyc2")
    };
    let is_named = async || names_both(cluster.status().await["advice"].to_string()).then_some(());
    until("status names the objects", is_named).await;
    assert!(names_both(cluster.roost(&["remove", "--site", "lon4"]).await.error()));
}

#[tokio::test]
async fn a_removal_names_the_dead_spare_that_it_waits_for_and_ends_once_that_returns() {
    let mut cluster = Cluster::dev().await;
    let sites = format!("{LONDON},nyc1");
    cluster.roost(&["move", "register", "private@lon1", "--confine", &sites]).await.ok();
    cluster.kill(&["nyc1-0"]).await;

    let mut command = tokio::process::Command::new(ROOST);
    command.args(["remove", "--site", "lon4", "--dir"]).arg(cluster.dir());
    let mut removal = command.stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(removal.stderr.take().unwrap()).lines();
    let explained = async {
        for words in ["do not answer: nyc1-0", "default/register/private@lon1"] {
            while !lines.next_line().await.unwrap().expect("it waits").contains(words) {}
        }
    };
    timeout(DEADLINE, explained).await.expect("it says what it waits for");

    cluster.start(&["nyc1-0"]);
    assert!(timeout(DEADLINE, removal.wait()).await.unwrap().unwrap().success());
}

/// Ids are written, confined and moved in random orders. Returns those whose order to confine succeeded,
/// and whose secret is on a disk outside.
async fn leaks(seed: u64, options: &[&str]) -> Vec<String> {
    let (cluster, mut dice) = (&Cluster::dev().await, fastrand::Rng::with_seed(seed));
    let names = cluster.names();
    let story = |number| {
        let id = format!("r{number}{}", dice.choice(["", "@nyc1", "@lon1"]).unwrap());
        let gateways = [(); 2].map(|()| cluster.client(dice.choice(&names).unwrap()));
        let (writes_first, site) = (dice.bool(), format!("lon{}", dice.u8(1..=5)));
        async move {
            let secret = format!("secret-of-{id}.");
            if writes_first {
                put(&gateways[0], &id, &secret).await;
            }
            let order = [&["move", "register", &id, "--confine", LONDON], options].concat();
            if let Some(error) = cluster.roost(&order).await.failure() {
                assert!(writes_first && error.contains("--accept old-bytes"), "{error}");
                let found = cluster.roost(&["inspect", "register", &id, "--json"]).await.json();
                assert_eq!(found["confined_to"], json!([]));
                return None;
            }
            put(&gateways[1], &id, &secret).await;
            cluster.roost(&["move", "register", &id, &site, "--confine", LONDON]).await.ok();
            Some(secret)
        }
    };
    let mut confined = Vec::from_iter(join_all((0..16).map(story)).await.into_iter().flatten());
    assert!(confined.len() > 3 && confined.iter().all(|it| is_under(it, cluster.dir())));
    confined.retain(|secret| NYC.iter().any(|it| is_under(secret, &cluster.data_dir(it))));
    confined
}

#[tokio::test]
async fn an_order_to_confine_fails_or_no_disk_outside_has_the_objects_bytes() {
    // The planted bug is a command that passes over its doubt.
    let (sound, planted) = tokio::join!(leaks(1, &[]), leaks(1, &["--accept", "old-bytes"]));
    assert_eq!(sound, [""; 0]);
    assert!(!planted.is_empty());
}
