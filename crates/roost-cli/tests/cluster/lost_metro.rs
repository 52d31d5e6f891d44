//! A metro that is lost traps none of the others' data, and stops nothing of theirs if there are three.

use std::collections::BTreeSet;
use std::os::unix::fs::symlink;

use roost_core::cluster::{Topology, TopologySite};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::continuous::{moment, until_backed_up};
use crate::harness::{Cluster, NYC, call, get, put, read, roost, shell, until};
use crate::membership::start_added_node;

const LONDON: [&str; 5] = ["lon1-0", "lon2-0", "lon3-0", "lon4-0", "lon5-0"];

/// The commands of the runbook's section, block by block.
fn runbook_steps() -> [&'static str; 4] {
    let mut sections = include_str!("../../../../docs/operations/runbook.md").split("\n## ");
    let section = sections.find(|it| it.starts_with("A metro is lost for good")).unwrap();
    let blocks = section.split("```sh").skip(1).map(|it| it.split("```").next().unwrap());
    Vec::from_iter(blocks).try_into().unwrap()
}

/// One of the two metros has the ledger.
#[tokio::test]
async fn the_runbook_saves_new_york_from_the_loss_of_london() {
    follow_the_runbook(NYC, LONDON).await;
}

#[tokio::test]
async fn the_runbook_saves_london_from_the_loss_of_new_york() {
    follow_the_runbook(LONDON, NYC).await;
}

async fn follow_the_runbook(survivors: [&str; 5], lost: [&str; 5]) {
    let (mut old, mut fresh) = (Cluster::dev().await, Cluster::empty());
    let (here, there) = (old.client(survivors[0]), old.client(lost[0]));
    let [home, away] = [survivors[0], lost[0]].map(|node| &node[..4]);
    let place =
        async |id: &str, site| old.roost(&["move", "register", id, site, "--pin"]).await.ok();
    // About half of these have their registrars in the lost metro.
    let ids = Vec::from_iter((0..12).map(|number| format!("kept-{number}")));
    for id in &ids {
        put(&here, id, "old").await;
        place(id, home).await;
    }
    let (deleted, hall) = (format!("deleted@{home}"), format!("hall@{home}"));
    put(&here, &deleted, "old").await;
    put(&there, "lost", "old").await;
    place("lost", away).await;
    let desk = tempfile::tempdir().unwrap();
    let last = desk.path().join("last.jsonl");
    old.roost(&["export", "--partial", last.to_str().unwrap()]).await.ok();
    assert!(!std::fs::read_to_string(&last).unwrap().contains("partial"), "all shards served");

    put(&there, "lost", "new").await;
    for id in &ids {
        put(&here, id, "new").await;
    }
    here.object("register", &deleted).delete().await.unwrap();
    old.kill(&lost).await;
    call(&here, "seatmap", &hall, "create", json!({"seats": 2})).await;

    let listing = old.roost(&["list", "register", "--json"]).await;
    let listed: Vec<Value> = serde_json::from_str(&listing.printed()).unwrap();
    let listed = BTreeSet::from_iter(listed.iter().map(|it| it["id"].as_str().unwrap().to_owned()));
    assert_eq!(listed, BTreeSet::from_iter(ids.clone()));
    assert!(listing.error().contains(away));
    let failed = old.roost(&["failed", "list"]).await;
    assert!(failed.printed().contains("no failed work") && failed.error().contains(away));
    assert!(old.roost(&["export", "-"]).await.error().contains("--partial"));

    fresh.write_lists();
    symlink(old.dir(), desk.path().join("cluster")).unwrap();
    symlink(fresh.dir(), desk.path().join("fresh")).unwrap();
    for list in ["sites.json", "nodes.txt"] {
        symlink(fresh.dir().join(list), desk.path().join(list)).unwrap();
    }
    let hold = json!({"buyer": "ann", "seats": [0], "ttl_ms": 5000});
    call(&here, "seatmap", &hall, "hold", hold).await;
    let [export, init, import, resume] = runbook_steps();
    let remarks = shell(desk.path(), export).await.remarks();
    assert!(remarks.contains("PARTIAL") && remarks.contains(away), "{remarks}");
    old.stop_dev(Signal::TERM);
    shell(desk.path(), init).await.ok();
    fresh.target.authority = Some(fresh.dir().join("operator/trusted.pem"));
    fresh.relist().await;
    fresh.start(&NYC);
    fresh.renew_token().await;
    fresh.until_healthy(&NYC).await;
    let not_restored = shell(desk.path(), import).await.ok();
    assert!(not_restored.lines().all(|line| line.contains(&deleted)), "{not_restored}");
    shell(desk.path(), resume).await.ok();

    let client = fresh.client(NYC[0]);
    for id in &ids {
        assert_eq!(get(&client, id).await, "new");
    }
    assert_eq!(
        [get(&client, "lost").await, get(&client, &deleted).await],
        [json!("old"), json!(null)]
    );
    let has_lapsed = async || read::<Value>(&client, "seatmap", &hall, "counts").await["free"] == 2;
    until("the survivors' timers ring", async || has_lapsed().await.then_some(())).await;
}

#[tokio::test]
async fn a_cluster_that_gains_a_third_metro_comes_to_outlast_each_of_the_others() {
    /// Each is counted where it leaves and where it arrives.
    const SLOT_MOVES: f64 = 2.0 * 1024.0 * 240.0;
    let mut cluster = Cluster::dev().await;
    for (id, node) in [("in-nyc", NYC[0]), ("in-lon", LONDON[0])] {
        put(&cluster.client(node), id, "kept").await;
    }
    shell(cluster.dir(), "echo hush | roost secret set OLD --dir .").await.ok();
    let address = cluster.free_address();
    cluster.roost(&["add", "mad1", &address, "--lat", "40.4", "--lon", "-3.7"]).await.ok();
    start_added_node(&mut cluster, "mad1-0").await;
    until_slots_have_moved(&cluster, SLOT_MOVES).await;

    for (lost, survivors, kept) in [(NYC, LONDON, "in-lon"), (LONDON, NYC, "in-nyc")] {
        let is_healthy = async || (cluster.status().await["healthy"] == true).then_some(());
        until("the cluster is healthy", is_healthy).await;
        lost.iter().for_each(|name| cluster.signal(name, Signal::STOP));
        let client = cluster.client(survivors[1]);
        for number in 0..12 {
            put(&client, &format!("{kept}-{number}"), number).await;
        }
        assert_eq!(get(&cluster.client("mad1-0"), kept).await, "kept");
        cluster.roost(&["tenant", "set", kept]).await.ok();
        assert!(cluster.roost(&["secret", "list"]).await.ok().contains("OLD"));
        lost.iter().for_each(|name| cluster.signal(name, Signal::CONT));
    }

    // A command that first meets a metro which is cut off finds its way to the others.
    let sites = |nodes: [&str; 5]| nodes.map(|node| &node[..4]).join(",");
    cluster.roost(&["fault", "partition", &sites(NYC), &(sites(LONDON) + ",mad1")]).await.ok();
    roost(&["tenant", "set", "cut", "--url", &cluster.node(NYC[0]).url]).await.ok();
}

#[tokio::test]
async fn a_node_that_restarts_in_a_cut_off_metro_has_the_secrets_when_it_is_ready() {
    let mut cluster = cluster_of_three_metros([5, 2, 2]).await;
    let gets = async |cluster: &Cluster, name, path| {
        let client = cluster.strict_client(name);
        client.request_bytes(roost_client::Method::GET, path, &()).await.map(drop)
    };
    shell(cluster.dir(), "echo hush | roost secret set KEY --dir .").await.ok();
    for name in NYC {
        until("it has read them", async || gets(&cluster, name, "/shop/terms").await.ok()).await;
    }
    let sides = ["nyc1,nyc2,nyc3,nyc4,nyc5", "lon1,lon2,mad1,mad2"];
    cluster.roost(&["fault", "partition", sides[0], sides[1]]).await.ok();
    cluster.kill(&NYC[..1]).await;
    cluster.start(&NYC[..1]);
    until("it is ready", async || gets(&cluster, NYC[0], "/readyz").await.ok()).await;
    gets(&cluster, NYC[0], "/shop/terms").await.unwrap();
}

#[tokio::test]
async fn a_removal_does_not_wait_for_the_shards_of_a_metro_that_is_down() {
    let mut cluster = cluster_of_three_metros([5, 5, 1]).await;
    let [kept, lost] = [NYC, LONDON];
    for site in [0, 1].map(|at| &kept[at][..4]) {
        let address = cluster.free_address();
        cluster.roost(&["add", site, &address]).await.ok();
        start_added_node(&mut cluster, &format!("{site}-1")).await;
    }
    let ids = [kept, lost].map(|metro| format!("r@{}", &metro[0][..4]));
    put(&cluster.client(kept[0]), &ids[0], 1).await;
    put(&cluster.client(lost[0]), &ids[1], 1).await;

    cluster.kill(&lost).await;
    let exposure = cluster.roost(&["remove", kept[0]]).await.error();
    assert!(exposure.contains("is recorded, but"), "{exposure}");
    assert!(lost.iter().all(|name| exposure.contains(name)), "{exposure}");
    // A shard in an election does not count as short, so all but London's and Madrid's must serve.
    let are_whole = async || {
        let status = cluster.status().await;
        let [all, serving, short] =
            ["shards", "shards_serving", "shards_short"].map(|it| status[it].as_u64().unwrap());
        (all - serving == 24 && short == 0).then_some(())
    };
    until("the wide shards can stand another loss", are_whole).await;
    // A node that is down cannot say that it has no part in the stopped shards.
    cluster.kill(&kept[1..2]).await;
    let refusal = cluster.roost(&["remove", kept[1]]).await.error();
    assert!(refusal.contains("that are stopped may still need them"), "{refusal}");
    assert!(refusal.contains(&format!("certificates of {} are revoked", kept[1])), "{refusal}");
    cluster.start(&kept[1..2]);
    assert_eq!(cluster.status_from_outcast(kept[1], ["register", &ids[0], "get"]).await, 503);
    let is_refused = async || {
        let has_refused = |name: &&str| cluster.log(name).contains("is revoked");
        kept[2..].iter().any(has_refused).then_some(())
    };
    until("a peer refuses its certificate", is_refused).await;

    // Its disk may be needed, so a new key lets it back in.
    cluster.kill(&kept[1..2]).await;
    let folder = cluster.dir().join(kept[1]);
    cluster.roost(&["certs", "reissue", folder.to_str().unwrap()]).await.ok();
    cluster.start(&kept[1..2]);
    assert_eq!(get(&cluster.client(kept[1]), &ids[0]).await, 1);
    cluster.kill(&kept[1..2]).await;

    cluster.start(&lost);
    cluster.roost(&["remove", kept[1]]).await.ok();
    cluster.roost(&["remove", kept[0]]).await.ok();
    for id in ids {
        assert_eq!(get(&cluster.client(kept[2]), &id).await, 1);
    }
}

#[tokio::test]
async fn a_node_that_never_joined_is_removed_while_a_metro_is_down() {
    let mut cluster = cluster_of_three_metros([5, 2, 1]).await;
    cluster.kill(&NYC).await;
    let address = cluster.free_address();
    put(&cluster.client(LONDON[0]), "plain", 1).await;
    cluster.roost(&["add", "lon1", &address]).await.ok();
    // Its join token holds a certificate, and New York has yet to hear that this is void.
    let exposure = cluster.roost(&["remove", "lon1-1"]).await.error();
    assert!(exposure.contains("the fence of lon1-1 is recorded, but"), "{exposure}");
    assert!(exposure.contains(&format!("hear of it: {}.", NYC.join(" "))), "{exposure}");
    cluster.start(&NYC);
    cluster.until_healthy(&NYC).await;
    cluster.roost(&["remove", "lon1-1"]).await.ok();
}

#[tokio::test]
async fn a_metro_recovers_without_one_machine_while_another_metro_is_down() {
    let mut cluster = Cluster::dev().await;
    put(&cluster.client(LONDON[0]), "r@lon1", 1).await;
    put(&cluster.client(NYC[0]), "r@nyc1", 1).await;
    cluster.kill(&[NYC, LONDON].concat()).await;
    cluster.start(&LONDON[..4]);
    let advises = async || {
        cluster.roost(&["status"]).await.printed().find("`roost recover --without lon5-0`")
    };
    until("`roost status` names the command", advises).await;
    let too_many = [&["recover", "--without"], &LONDON[2..]].concat();
    assert!(cluster.roost(&too_many).await.error().contains("could never recover"));
    let refusal = cluster.roost(&["declare-lost", "lon5-0"]).await.error();
    assert!(refusal.contains("nothing was fenced"), "{refusal}");
    let report = cluster.roost(&["recover", "--without", "lon5-0"]).await.ok();
    assert!(report.contains("20 other shards do not serve"), "{report}");
    assert_eq!(get(&cluster.client(LONDON[1]), "r@lon1").await, 1);

    cluster.start(&[&NYC, &LONDON[4..]].concat());
    cluster.until_healthy(&[NYC, LONDON].concat()).await;
    assert_eq!(get(&cluster.client(LONDON[4]), "r@nyc1").await, 1);
}

/// London anchors the wide shards, and shares a region with Paris.
#[tokio::test]
async fn status_tells_of_a_cut_between_two_metros_of_one_region() {
    let metros = [("lon", 5, 51.5, -0.1), ("par", 5, 48.9, 2.4), ("nyc", 2, 40.7, -74.0)];
    let cluster = cluster_of_metros(metros).await;
    let is_healthy = async || (cluster.status().await["healthy"] == true).then_some(());
    until("the cluster is healthy", is_healthy).await;
    let sides = ["lon1,lon2,lon3,lon4,lon5", "par1,par2,par3,par4,par5,nyc1,nyc2"];
    cluster.roost(&["fault", "partition", sides[0], sides[1]]).await.ok();
    until("`roost status` names both sides", async || {
        let status = cluster.status().await;
        let is_named = |it: &&Value| {
            it["from"].to_string().contains("lon") && it["cannot_reach"].to_string().contains("par")
        };
        status["partitions"].as_array().unwrap().iter().find(is_named).map(drop)
    })
    .await;
}

#[tokio::test]
async fn a_cluster_that_has_doubled_hands_half_of_its_plain_ids_to_new_wide_shards() {
    /// Those of the groups whose number leaves 3, 4 or 5 when divided by 6, counted at both ends.
    const SLOT_MOVES: f64 = 2.0 * 511.0 * 240.0;
    let mut cluster = cluster_of_three_metros([3, 2, 1]).await;
    let client = cluster.client(NYC[0]);
    for number in 0..24 {
        put(&client, &format!("old-{number}"), number).await;
    }
    for site in ["nyc1", "nyc2", "nyc3", "lon1", "lon2", "mad1"] {
        let address = cluster.free_address();
        cluster.roost(&["add", site, &address]).await.ok();
        start_added_node(&mut cluster, &format!("{site}-1")).await;
    }
    until_slots_have_moved(&cluster, SLOT_MOVES).await;
    let client = cluster.client("mad1-1");
    for number in 0..24 {
        assert_eq!(get(&client, &format!("old-{number}")).await, number);
        put(&client, &format!("new-{number}"), number).await;
    }
    cluster.roost(&["tenant", "set", "acme"]).await.ok();
}

async fn until_slots_have_moved(cluster: &Cluster, moves: f64) {
    let mut moved = 0.0;
    while moved < moves {
        moved = until("more slots have gone to wide shards", async || {
            let mut sum = 0.0;
            for name in cluster.names() {
                sum += cluster.metric(&name, "roost_slot_moves_total").await;
            }
            (sum > moved).then_some(sum)
        })
        .await;
    }
}

#[tokio::test]
async fn the_backup_restarts_without_a_metro_and_that_time_stays_exportable_once_it_returns() {
    let (mut cluster, disk) = (cluster_of_three_metros([5; 3]).await, tempfile::tempdir().unwrap());
    let store = disk.path().to_str().unwrap();
    cluster.roost(&["backup", "start", store]).await.ok();
    cluster.roost(&["backup", "stop"]).await.ok();
    cluster.kill(&LONDON).await;
    put(&cluster.client("nyc1-0"), "kept@nyc1", 1).await;
    // It waits 30 s for London's first bases, by when the others have theirs.
    cluster
        .roost(&["backup", "start", store, "--accept", "silent-nodes,missing-writes"])
        .await
        .ok();
    let then = moment().await;
    let line = ["export", "-", "--from", store, "--at", &then, "--partial"];
    let during = cluster.roost(&line).await.ok();
    assert!(during.contains("kept@nyc1") && during.contains("lon1"), "{during}");
    cluster.start(&LONDON);
    until_backed_up(&cluster, &moment().await).await;
    assert_eq!(cluster.roost(&line).await.ok(), during);
}

async fn cluster_of_three_metros([nyc, lon, mad]: [u32; 3]) -> Cluster {
    let metros = [("nyc", nyc, 40.7, -74.0), ("lon", lon, 51.5, -0.1), ("mad", mad, 40.4, -3.7)];
    cluster_of_metros(metros).await
}

/// Each has a name, a number of sites, a latitude and a longitude.
async fn cluster_of_metros(metros: [(&str, u32, f64, f64); 3]) -> Cluster {
    let sites = Vec::from_iter(metros.into_iter().flat_map(|(metro, count, lat, lon)| {
        (1..=count).map(move |number| TopologySite { name: format!("{metro}{number}"), lat, lon })
    }));
    let rtt = |from: &TopologySite, to| if from == to { 0.0 } else { from.estimate_rtt_ms(to) };
    let rtt_ms = sites.iter().map(|from| sites.iter().map(|to| rtt(from, to)).collect()).collect();
    let file = tempfile::NamedTempFile::new().unwrap();
    serde_json::to_writer(&file, &Topology { sites, rtt_ms }).unwrap();
    let mut cluster = Cluster::empty();
    cluster.run_dev_with(&["--topology", file.path().to_str().unwrap()]).await;
    cluster
}
