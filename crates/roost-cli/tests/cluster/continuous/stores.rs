//! A backup with a store for each of two confinements that share no site.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use roost_client::Method;
use rustix::process::Signal;
use serde_json::Value;

use super::{moment, until_backed_up};
use crate::harness::{Cluster, NYC, put, until};

const LONDON: &str = "lon1,lon2,lon3,lon4,lon5";
const NEW_YORK: &str = "nyc1,nyc2,nyc3,nyc4,nyc5";

fn names_in(folder: impl AsRef<Path>) -> BTreeSet<String> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.map(|it| it.file_name().into_string().unwrap()).collect()
}

#[tokio::test]
async fn confinements_that_share_no_site_are_each_backed_up_within_their_own() {
    let (cluster, disk) = (Cluster::dev().await, tempfile::tempdir().unwrap());
    let [us, uk, moved] =
        ["us", "uk", "moved"].map(|it| disk.path().join(it).display().to_string());
    let (client, also) = (cluster.client("nyc1-0"), format!("{LONDON}={uk}"));
    let confine = async |id, site, sites| {
        cluster.roost(&["move", "register", id, site, "--confine", sites]).await
    };
    let start =
        async |more: &[&str]| cluster.roost(&[&["backup", "start", &us], more].concat()).await;
    confine("american", "nyc1", NEW_YORK).await.ok();
    assert!(start(&["--also", &also]).await.error().contains("register/american is confined"));
    assert!(start(&["--also", &also, "--also", &also]).await.error().contains("twice"));
    start(&["--site", "nyc1", "--also", &also]).await.ok();
    until_backed_up(&cluster, &moment().await).await;
    confine("british", "lon1", LONDON).await.ok();
    // It could come to live in nyc2, whose store lies in nyc1.
    let astride = confine("astride", "lon1", "lon1,lon2,lon3,lon4,lon5,nyc2").await;
    assert!(astride.error().contains("continuous backup"));
    for id in ["american", "british"] {
        put(&client, id, id).await;
    }
    let then = moment().await;
    assert_eq!(until_backed_up(&cluster, &then).await["other_stores"][&uk][0], "lon1");

    for (id, own, other) in [("american", &us, &uk), ("british", &uk, &us)] {
        let found = cluster.roost(&["inspect", "register", id, "--json"]).await.json();
        let has_it =
            |store| names_in(format!("{store}/shards")).contains(&found["shard"].to_string());
        assert!(has_it(own) && !has_it(other), "{id}");
        assert_eq!(
            cluster.roost(&["get", "register", id, "--at", &then]).await.json()["value"],
            id
        );
    }
    cluster.roost(&["backup", "stop"]).await.ok();
    let export = async |from: &[&str]| {
        cluster.roost(&[&["export", "-", "--at", &then, "--from"], from].concat()).await
    };
    let whole = export(&[&us]).await.ok();
    assert!(whole.contains("american") && whole.contains("british"));
    assert_eq!(export(&[&uk]).await.ok(), whole);
    fs::rename(&uk, &moved).unwrap();
    assert!(export(&[&us]).await.error().contains(&format!("cannot read {uk}")));
    assert_eq!(export(&[&us, "--also", &format!("lon1={moved}")]).await.ok(), whole);
}

#[tokio::test]
async fn shards_change_stores_without_a_gap_and_their_old_files_expire() {
    let (cluster, disk) = (Cluster::dev().await, tempfile::tempdir().unwrap());
    let [us, uk] = ["us", "uk"].map(|it| disk.path().join(it).display().to_string());
    let start =
        async |more: &[&str]| cluster.roost(&[&["backup", "start", &us], more].concat()).await;
    let (also, client) = (format!("{LONDON}={uk}"), cluster.client("lon1-0"));
    let mut times = Vec::new();
    for (value, options) in
        [&[][..], &["--also", &also], &["--alone"], &["--also", &also]].iter().enumerate()
    {
        start(options).await.ok();
        until_backed_up(&cluster, &moment().await).await;
        put(&client, "r@lon1", value).await;
        times.push(moment().await);
    }
    let status = until_backed_up(&cluster, &moment().await).await;
    assert_eq!(status["restorable"].as_array().unwrap().len(), 1, "{status}");
    for site in LONDON.split(',') {
        let node = cluster.client(&format!("{site}-0"));
        let report =
            node.request::<Value>(Method::GET, "/v1/admin/backup/progress", &()).await.unwrap();
        assert_eq!(report["gaps"], 0, "{site}");
    }
    for (value, time) in times.iter().enumerate() {
        assert_eq!(
            cluster.roost(&["get", "register", "r@lon1", "--at", time]).await.json()["value"],
            value
        );
    }

    assert!(start(&["--keep", "10s"]).await.ok().contains(&uk));
    until("London's shards have left the first store", async || {
        let [first, second] = [&us, &uk].map(|store| names_in(format!("{store}/shards")));
        let has_base = |shard| !names_in(format!("{us}/shards/{shard}/bases")).is_empty();
        (!second.is_empty() && !first.intersection(&second).any(has_base)).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_store_that_was_replaced_still_leads_to_the_latest_state() {
    let (cluster, disk) = (Cluster::dev().await, tempfile::tempdir().unwrap());
    let [us, old, new] = ["us", "old", "new"].map(|it| disk.path().join(it).display().to_string());
    for uk in [&old, &new] {
        cluster.roost(&["backup", "start", &us, "--also", &format!("{LONDON}={uk}")]).await.ok();
        until_backed_up(&cluster, &moment().await).await;
    }
    put(&cluster.client("lon1-0"), "newest@lon1", 1).await;
    until_backed_up(&cluster, &moment().await).await;
    let export = cluster.roost(&["export", "-", "--from", &old, "--at", "latest"]).await.ok();
    assert!(export.contains("newest@lon1"));
}

#[tokio::test]
async fn a_dropped_store_is_passed_over_in_silence_only_once_it_has_been_removed() {
    let (cluster, disk) = (Cluster::production().await, tempfile::tempdir().unwrap());
    let [main, dropped] = ["main", "dropped"].map(|it| disk.path().join(it).display().to_string());
    cluster.roost(&["backup", "start", &main, "--also", &format!("nyc5={dropped}")]).await.ok();
    cluster.roost(&["backup", "start", &main, "--alone"]).await.ok();
    let remarks = async || cluster.roost(&["backup", "status"]).await.remarks();
    fs::write(format!("{dropped}/roost-backup.json"), "damaged").unwrap();
    assert!(remarks().await.contains(&format!("cannot read {dropped}")));
    fs::rename(&dropped, disk.path().join("removed")).unwrap();
    assert!(!remarks().await.contains(&dropped));
}

#[tokio::test]
async fn an_erasure_fails_while_a_dropped_store_or_a_nodes_folder_may_keep_the_id() {
    let (mut cluster, disk) = (Cluster::production().await, tempfile::tempdir().unwrap());
    let [main, dropped] = ["main", "dropped"].map(|it| disk.path().join(it).display().to_string());
    cluster.roost(&["backup", "start", &main, "--also", &format!("nyc5={dropped}")]).await.ok();
    cluster.roost(&["backup", "start", &main, "--alone"]).await.ok();
    let client = cluster.client("nyc1-0");
    for id in ["erased-id", "kept-id"] {
        put(&client, id, 1).await;
    }
    let (then, data) = (moment().await, cluster.data_dir("nyc2-0"));
    until_backed_up(&cluster, &then).await;
    cluster.end(&["nyc2-0"], Signal::TERM).await;
    client.object("register", "erased-id").delete().await.unwrap();
    let erase = ["backup", "erase", "register", "erased-id", "--accept", "kept-copies"];
    assert!(cluster.roost(&erase[..4]).await.error().contains("nyc2-0 does not say"));
    let hidden = cluster.roost(&["get", "register", "erased-id", "--at", &then]).await.error();
    assert!(hidden.contains("has been erased"), "{hidden}");

    fs::write(data.join("condemned"), "for a test").unwrap();
    cluster.start(&["nyc2-0"]);
    cluster.until_healthy(&NYC).await;
    assert!(cluster.roost(&erase[..4]).await.error().contains("nyc2-0 keeps"));
    cluster.roost(&erase).await.ok();
    let aside = data.join("set-aside").display().to_string();
    let export = ["export", "-", "--plain", "--set-aside", &aside, "--accept", "unread-erasures"];
    let text = cluster.roost(&export[..5]).await.ok();
    assert!(text.contains("kept-id") && !text.contains("erased-id"), "{text}");
    let away = disk.path().join("away");
    fs::rename(&main, &away).unwrap();
    assert!(cluster.roost(&export[..5]).await.error().contains("unread-erasures"));
    assert!(cluster.roost(&export).await.ok().contains("erased-id"));
    fs::rename(&away, &main).unwrap();

    fs::remove_dir_all(aside).unwrap();
    cluster.roost(&erase[..4]).await.ok();
    fs::write(format!("{dropped}/roost-backup.json"), "damaged").unwrap();
    assert!(cluster.roost(&erase[..4]).await.error().contains("has not been told"));
}

async fn erase_zoe_out_of_reach_of(cluster: &Cluster, store: &str) {
    let away = format!("{store}-away");
    cluster.client("nyc1-0").object("register", "zoe").delete().await.unwrap();
    fs::rename(store, &away).unwrap();
    cluster.roost(&["backup", "erase", "register", "zoe"]).await.ok();
    fs::rename(&away, store).unwrap();
}

#[tokio::test]
async fn an_id_stays_erased_when_the_backup_returns_to_an_earlier_store() {
    let (cluster, disk) = (Cluster::production().await, tempfile::tempdir().unwrap());
    let [main, spare] = ["main", "spare"].map(|it| disk.path().join(it).display().to_string());
    let client = cluster.client("nyc1-0");
    cluster.roost(&["backup", "start", &main]).await.ok();
    put(&client, "zoe", 1).await;
    let then = moment().await;
    until_backed_up(&cluster, &then).await;
    cluster.roost(&["backup", "start", &spare]).await.ok();
    erase_zoe_out_of_reach_of(&cluster, &main).await;
    cluster.roost(&["backup", "start", &main]).await.ok();
    let error = cluster.roost(&["get", "register", "zoe", "--at", &then]).await.error();
    assert!(error.contains("erased"), "{error}");
}

#[tokio::test]
async fn an_id_stays_erased_when_the_backup_returns_to_its_stores_in_other_roles() {
    let (cluster, disk) = (Cluster::production().await, tempfile::tempdir().unwrap());
    let [us, uk, spare] =
        ["us", "uk", "spare"].map(|it| disk.path().join(it).display().to_string());
    let client = cluster.client("nyc1-0");
    cluster.roost(&["backup", "start", &us, "--also", &format!("nyc5={uk}")]).await.ok();
    put(&client, "zoe", 1).await;
    let then = moment().await;
    until_backed_up(&cluster, &then).await;
    cluster.roost(&["backup", "start", &spare]).await.ok();
    erase_zoe_out_of_reach_of(&cluster, &us).await;
    cluster.roost(&["backup", "start", &uk, "--also", &format!("nyc1={us}")]).await.ok();
    let error = cluster.roost(&["get", "register", "zoe", "--at", &then]).await.error();
    assert!(error.contains("erased"), "{error}");
}

#[tokio::test]
async fn the_backup_returns_to_an_earlier_store_from_one_that_hangs() {
    let (cluster, disk) = (Cluster::production().await, tempfile::tempdir().unwrap());
    let [main, spare] = ["main", "spare"].map(|it| disk.path().join(it).display().to_string());
    cluster.roost(&["backup", "start", &main]).await.ok();
    cluster.roost(&["backup", "start", &spare]).await.ok();
    // A pipe that nobody writes to stands for a dead mount.
    let pipe = disk.path().join("pipe");
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, rustix::fs::Mode::RUSR).unwrap();
    fs::rename(pipe, format!("{spare}/roost-backup.json")).unwrap();
    let remarks =
        cluster.roost(&["backup", "start", &main, "--accept", "missing-writes"]).await.remarks();
    assert!(remarks.contains(&format!("cannot copy the erasures of {spare}")), "{remarks}");
    until_backed_up(&cluster, &moment().await).await;
}

#[tokio::test]
async fn a_live_export_lacks_the_stored_answers_of_an_erased_id() {
    let (cluster, store) = (Cluster::production().await, tempfile::tempdir().unwrap());
    cluster.roost(&["backup", "start", store.path().to_str().unwrap()]).await.ok();
    let client = cluster.client("nyc1-0");
    let log = client.object("log", "erased-id");
    log.call_once::<u64>("key", "append", &serde_json::json!({"value": 1})).await.unwrap();
    log.delete().await.unwrap();
    assert!(
        cluster.roost(&["backup", "erase", "Log", "erased-id"]).await.error().contains("class")
    );
    cluster.roost(&["backup", "erase", "log", "erased-id"]).await.ok();
    let export = cluster.roost(&["export", "-"]).await.ok();
    assert!(!export.contains("erased-id"));
}

#[tokio::test]
async fn a_rerun_is_refused_if_one_stores_address_leads_to_an_empty_place() {
    let (cluster, disk) = (Cluster::production().await, tempfile::tempdir().unwrap());
    let [us, uk, away] = ["us", "uk", "away"].map(|it| disk.path().join(it).display().to_string());
    let start = ["backup", "start", &us, "--also", &format!("nyc5={uk}")];
    cluster.roost(&start).await.ok();
    fs::rename(&uk, &away).unwrap();
    for line in [&start[..3], &start] {
        let error = cluster.roost(line).await.error();
        assert!(error.contains(&uk) && error.contains("empty place"), "{error}");
    }
    assert!(names_in(&uk).is_empty());
    fs::rename(&away, &uk).unwrap();
    cluster.roost(&start[..3]).await.ok();
}

#[tokio::test]
async fn an_earlier_store_that_is_now_empty_is_refused_beside_any_main_store() {
    let (cluster, disk) = (Cluster::production().await, tempfile::tempdir().unwrap());
    let [us, next, uk, away] =
        ["us", "next", "uk", "away"].map(|it| disk.path().join(it).display().to_string());
    let also = format!("nyc5={uk}");
    let start = async |main| cluster.roost(&["backup", "start", main, "--also", &also]).await;
    start(&us).await.ok();
    cluster.roost(&["backup", "start", &us, "--alone"]).await.ok();
    fs::rename(&uk, &away).unwrap();
    for main in [&next, &us] {
        let error = start(main).await.error();
        assert!(error.contains(&uk) && error.contains("empty place"), "{error}");
    }
    assert!(names_in(&uk).is_empty() && names_in(&next).is_empty());
    fs::rename(&away, &uk).unwrap();
    start(&next).await.ok();
}

#[tokio::test]
async fn a_partial_export_needs_no_lost_store_after_a_run_without_it() {
    let (cluster, disk) = (Cluster::production().await, tempfile::tempdir().unwrap());
    let [kept, lost] = ["kept", "lost"].map(|it| disk.path().join(it).display().to_string());
    cluster.roost(&["backup", "start", &kept]).await.ok();
    until_backed_up(&cluster, &moment().await).await;
    cluster.roost(&["backup", "stop"]).await.ok();
    cluster.roost(&["backup", "start", &kept, "--also", &format!("nyc5={lost}")]).await.ok();
    until_backed_up(&cluster, &moment().await).await;
    let then = moment().await;
    until_backed_up(&cluster, &then).await;
    fs::rename(&lost, disk.path().join("gone")).unwrap();
    for time in [&then, "latest"] {
        cluster.roost(&["export", "-", "--from", &kept, "--at", time, "--partial"]).await.ok();
    }
}

#[tokio::test]
async fn a_partial_export_lacks_just_the_shards_that_a_lost_store_had_at_its_time() {
    let (cluster, disk) = (Cluster::production().await, tempfile::tempdir().unwrap());
    let [kept, lost] = ["kept", "lost"].map(|it| disk.path().join(it).display().to_string());
    for site in ["nyc1", "nyc5"] {
        put(&cluster.client("nyc1-0"), &format!("r@{site}"), 1).await;
        cluster.roost(&["move", "register", &format!("r@{site}"), site, "--pin"]).await.ok();
    }
    let mut times = Vec::new();
    for site in ["nyc1", "nyc5"] {
        cluster.roost(&["backup", "start", &kept, "--also", &format!("{site}={lost}")]).await.ok();
        until("each store has a base of each shard that it has had", async || {
            let count = |store: &String| {
                let has_base =
                    |it: &String| !names_in(format!("{store}/shards/{it}/bases")).is_empty();
                names_in(format!("{store}/shards")).into_iter().filter(has_base).count()
            };
            ([&kept, &lost].map(count) == [[16, 4], [20, 8]][times.len()]).then_some(())
        })
        .await;
        until_backed_up(&cluster, &moment().await).await;
        times.push(moment().await);
        until_backed_up(&cluster, &moment().await).await;
    }
    fs::rename(&lost, disk.path().join("gone")).unwrap();
    let has = async |time: &str| {
        let line = ["export", "-", "--from", &kept, "--at", time, "--partial"];
        let export = cluster.roost(&line).await.ok();
        ["r@nyc1", "r@nyc5"].map(|id| export.contains(id))
    };
    assert_eq!(has("latest").await, [true, false]);
    for is_dropped in [false, true] {
        if is_dropped {
            cluster.roost(&["backup", "start", &kept, "--alone"]).await.ok();
        }
        assert_eq!(has(&times[0]).await, [false, true], "{is_dropped}");
        assert_eq!(has(&times[1]).await, [true, false], "{is_dropped}");
    }
}

#[tokio::test]
async fn a_partial_export_names_a_missing_file_though_another_store_is_lost() {
    let (mut cluster, disk) = (Cluster::production().await, tempfile::tempdir().unwrap());
    let [kept, lost] = ["kept", "lost"].map(|it| disk.path().join(it).display().to_string());
    cluster.roost(&["backup", "start", &kept, "--also", &format!("nyc5={lost}")]).await.ok();
    until_backed_up(&cluster, &moment().await).await;
    let logs = || super::troubles::log_files(Path::new(&kept), 1);
    let next = logs().len();
    until("two more log files are written", async || logs().get(next + 1).cloned()).await;
    until_backed_up(&cluster, &moment().await).await;
    fs::rename(&lost, disk.path().join("gone")).unwrap();
    // Or a leader could mend the gap with a new base.
    cluster.kill(&NYC).await;
    fs::remove_file(&logs()[next]).unwrap();
    let line = ["export", "-", "--from", &kept, "--at", "latest", "--partial"];
    let error = cluster.roost(&line).await.error();
    assert!(error.contains("there is no file shards/1/"), "{error}");
}

#[tokio::test]
async fn an_id_stays_erased_though_the_spare_store_is_lost() {
    let (cluster, disk) = (Cluster::production().await, tempfile::tempdir().unwrap());
    let [main, spare] = ["main", "spare"].map(|it| disk.path().join(it).display().to_string());
    let client = cluster.client("nyc1-0");
    cluster.roost(&["backup", "start", &main]).await.ok();
    put(&client, "zoe", 1).await;
    let then = moment().await;
    until_backed_up(&cluster, &then).await;
    cluster.roost(&["backup", "start", &spare]).await.ok();
    erase_zoe_out_of_reach_of(&cluster, &main).await;
    fs::rename(&spare, disk.path().join("lost")).unwrap();
    cluster.roost(&["backup", "start", &main, "--accept", "missing-writes"]).await.ok();
    let error = cluster.roost(&["get", "register", "zoe", "--at", &then]).await.error();
    assert!(error.contains("erased"), "{error}");
}

async fn erase_after_a_keyed_write(cluster: &Cluster, id: &str) {
    let client = cluster.client("nyc1-0");
    let log = client.object("log", id);
    log.call_once::<u64>("key", "append", &serde_json::json!({"value": 1})).await.unwrap();
    log.delete().await.unwrap();
    cluster.roost(&["backup", "erase", "log", id]).await.ok();
}

#[tokio::test]
async fn a_live_export_lacks_an_erased_ids_answers_though_the_store_is_away_or_stopped() {
    let (cluster, disk) = (Cluster::production().await, tempfile::tempdir().unwrap());
    let [store, away] = ["store", "away"].map(|it| disk.path().join(it).display().to_string());
    cluster.roost(&["backup", "start", &store]).await.ok();
    erase_after_a_keyed_write(&cluster, "erased-id").await;
    fs::rename(&store, &away).unwrap();
    assert!(!cluster.roost(&["export", "-"]).await.ok().contains("erased-id"));
    cluster.roost(&["backup", "stop", "--accept", "missing-writes"]).await.ok();
    assert!(!cluster.roost(&["export", "-"]).await.ok().contains("erased-id"));
}

#[tokio::test]
async fn a_partial_export_fails_without_both_the_ledger_and_the_store() {
    let (mut cluster, disk) = (Cluster::dev().await, tempfile::tempdir().unwrap());
    let [store, away] = ["store", "away"].map(|it| disk.path().join(it).display().to_string());
    cluster.roost(&["backup", "start", &store]).await.ok();
    for id in ["erased-id@nyc1", "erased-id@lon1"] {
        erase_after_a_keyed_write(&cluster, id).await;
    }
    fs::rename(&store, &away).unwrap();
    // The ledger follows its callers, so it may be in either metro.
    let mut has_failed = false;
    for lost in ["nyc", "lon"].into_iter().cycle().take(6) {
        let nodes = [1, 2, 3, 4, 5].map(|it| format!("{lost}{it}-0"));
        cluster.kill(&nodes).await;
        let line = ["export", "-", "--partial", "--accept", "unread-erasures"];
        let export = cluster.roost(&line[..3]).await;
        assert!(!export.printed().contains("erased-id"));
        if let Some(error) = export.failure() {
            assert!(error.contains("--accept unread-erasures"), "{error}");
            assert!(cluster.roost(&line).await.ok().contains("erased-id"));
            fs::rename(&away, &store).unwrap();
            assert!(!cluster.roost(&line[..3]).await.ok().contains("erased-id"));
            fs::rename(&store, &away).unwrap();
            has_failed = true;
        }
        if has_failed && lost == "lon" {
            return;
        }
        cluster.start(&nodes);
        cluster.until_healthy(&nodes).await;
    }
    panic!("the ledger was never in the metro that was lost");
}

#[tokio::test]
async fn a_rerun_is_refused_if_its_only_store_leads_to_an_empty_place() {
    let (cluster, disk) = (Cluster::production().await, tempfile::tempdir().unwrap());
    let [store, away, new] =
        ["store", "away", "new"].map(|it| disk.path().join(it).display().to_string());
    cluster.roost(&["backup", "start", &store]).await.ok();
    fs::rename(&store, &away).unwrap();
    let error = cluster.roost(&["backup", "start", &store]).await.error();
    assert!(error.contains("empty place") && names_in(&store).is_empty(), "{error}");
    cluster.roost(&["backup", "start", &new, "--accept", "missing-writes"]).await.ok();
}

#[tokio::test]
async fn a_new_store_gives_no_answers_of_an_id_that_was_erased_in_the_last() {
    let (cluster, disk) = (Cluster::production().await, tempfile::tempdir().unwrap());
    let [old, new] = ["old", "new"].map(|it| disk.path().join(it).display().to_string());
    cluster.roost(&["backup", "start", &old]).await.ok();
    erase_after_a_keyed_write(&cluster, "erased-id").await;
    cluster.roost(&["backup", "start", &new]).await.ok();
    until_backed_up(&cluster, &moment().await).await;
    let export = cluster.roost(&["export", "-", "--from", &new, "--at", "latest"]).await.ok();
    assert!(!export.contains("erased-id"));
}
