//! An import succeeds only if the whole file is in, and names what it left out.

use std::time::{Duration, SystemTime};

use serde_json::{Value, json};

use crate::backup::sealed;
use crate::harness::{Cluster, call, get, put, read, roost, until};
use crate::unfinished_imports::begin_import;

pub async fn export(cluster: &Cluster, name: &str) -> String {
    let file = cluster.dir().join(name).display().to_string();
    cluster.roost(&["export", &file]).await.ok();
    file
}

/// Changes an export of one object.
fn rewrite(file: &str, change: impl FnOnce(&mut Value, &mut Value)) {
    let text = std::fs::read_to_string(file).unwrap();
    let mut lines = text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let (mut header, mut record) = (lines.next().unwrap(), lines.next().unwrap());
    change(&mut header, &mut record);
    std::fs::write(file, sealed(&header.to_string(), &[&record.to_string()])).unwrap();
}

#[tokio::test]
async fn an_id_that_is_in_use_keeps_the_whole_file_out_by_name_until_it_is_deleted() {
    let (old, new) = tokio::join!(Cluster::production(), Cluster::production());
    for id in ["early", "other"] {
        put(&old.client("nyc1-0"), id, "exported").await;
    }
    let (file, client) = (export(&old, "first").await, new.client("nyc1-0"));
    put(&client, "early", "newer").await;
    let both = async || json!([get(&client, "early").await, get(&client, "other").await]);
    for _ in 0..2 {
        let error = new.roost(&["import", &file]).await.error();
        assert!(error.contains("not fresh") && error.contains("register/early"), "{error}");
        assert_eq!(both().await, json!(["newer", null]));
    }
    client.object("register", "early").delete().await.unwrap();
    new.roost(&["import", &file, "--dry-run"]).await.ok();
    assert_eq!(both().await, json!([null, null]));
    new.roost(&["import", &file]).await.ok();
    new.resume().await;
    assert_eq!(both().await, json!(["exported", "exported"]));

    let other_cut = new.roost(&["import", &export(&old, "second").await]).await.error();
    assert!(other_cut.contains("not fresh"), "{other_cut}");
}

#[tokio::test]
async fn of_two_exports_that_are_imported_at_once_at_most_one_comes_in() {
    let (old, new) = tokio::join!(Cluster::production(), Cluster::production());
    let mut files = Vec::new();
    for id in ["first", "second"] {
        put(&old.client("nyc1-0"), id, 1).await;
        files.push(export(&old, id).await);
        old.client("nyc1-0").object("register", id).delete().await.unwrap();
    }
    let import = async |file: &str| new.roost(&["import", file]).await.has_succeeded();
    let (first, second) = tokio::join!(import(&files[0]), import(&files[1]));
    assert!(!(first && second));
    for (id, is_in) in [("first", first), ("second", second)] {
        assert_eq!(new.stored(id).await == 1, is_in, "{id}");
    }
}

#[tokio::test]
async fn a_keyed_write_of_an_object_that_was_deleted_applies_once_across_a_restore() {
    let (old, new) = tokio::join!(Cluster::production(), Cluster::production());
    let append = async |cluster: &Cluster| {
        let client = cluster.client("nyc1-0");
        client
            .object("log", "l")
            .call_once::<u64>("k", "append", &json!({"value": 1}))
            .await
            .unwrap();
    };
    append(&old).await;
    old.client("nyc1-0").object("log", "l").delete().await.unwrap();
    new.roost(&["import", &export(&old, "file").await]).await.ok();
    new.resume().await;
    append(&new).await;
    assert_eq!(read::<u64>(&new.client("nyc1-0"), "log", "l", "length").await, 0);
    assert_eq!(new.roost(&["list", "--json"]).await.json(), json!([]));
}

#[tokio::test]
async fn a_floor_that_is_a_moment_ahead_does_not_put_versions_days_ahead() {
    let (old, new) = tokio::join!(Cluster::production(), Cluster::production());
    put(&old.client("nyc1-0"), "r", 1).await;
    let file = export(&old, "file").await;
    let micros_in =
        |span: Duration| (SystemTime::UNIX_EPOCH.elapsed().unwrap() + span).as_micros() as u64;
    let floor = micros_in(Duration::from_secs(2));
    rewrite(&file, |header, _| header["version_floor"] = floor.into());
    new.roost(&["import", &file]).await.ok();
    new.resume().await;
    let reply = new.client("nyc1-0").object("register", "r").read::<u64>("get", &()).await;
    assert!((floor..micros_in(Duration::from_secs(60))).contains(&reply.unwrap().version));
}

#[tokio::test]
async fn a_file_from_after_the_clusters_time_never_puts_versions_days_ahead() {
    let (old, new) = tokio::join!(Cluster::production(), Cluster::production());
    put(&old.client("nyc1-0"), "r", 1).await;
    let file = export(&old, "file").await;
    let began = humantime::format_rfc3339_millis(SystemTime::now() + Duration::from_hours(1));
    rewrite(&file, |header, _| header["began"] = began.to_string().into());
    let error = new.roost(&["import", &file]).await.error();
    assert!(error.contains("--clocks-are-right"), "{error}");
    assert_eq!(get(&new.client("nyc1-0"), "r").await, json!(null));

    new.roost(&["import", &file, "--clocks-are-right"]).await.ok();
    new.resume().await;
    let reply = new.client("nyc1-0").object("register", "r").read::<u64>("get", &()).await;
    let soon = SystemTime::UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(60);
    assert!(u128::from(reply.unwrap().version) < soon.as_micros());
}

#[tokio::test]
async fn an_object_that_is_pinned_to_a_site_with_no_node_is_refused_by_name() {
    let (old, new) = tokio::join!(Cluster::production(), Cluster::dev());
    put(&old.client("nyc1-0"), "r", 1).await;
    let file = export(&old, "file").await;
    rewrite(&file, |_, record| (record["site"], record["pinned"]) = ("lon4".into(), true.into()));
    new.roost(&["remove", "--site", "lon4"]).await.ok();
    let error = new.roost(&["import", &file]).await.error();
    assert!(error.contains("register/r") && error.contains("lacks"), "{error}");
}

async fn create_hall_with_timer(cluster: &Cluster) {
    let client = cluster.client("nyc1-0");
    call(&client, "seatmap", "hall@nyc1", "create", json!({"seats": 3})).await;
    let hold = json!({"buyer": "ada", "seats": [1], "ttl_ms": 600_000});
    call(&client, "seatmap", "hall@nyc1", "hold", hold).await;
}

async fn hall_has_started(cluster: &Cluster) -> bool {
    cluster.roost(&["inspect", "seatmap", "hall@nyc1", "--json"]).await.json()["exists"] == true
}

/// Its work could create the object that is missing, which no later run could then restore.
#[tokio::test]
async fn no_work_starts_while_an_outage_keeps_an_object_of_the_file_out() {
    let (old, new) = tokio::join!(Cluster::dev(), Cluster::dev());
    create_hall_with_timer(&old).await;
    put(&old.client("lon1-0"), "r@lon1", 1).await;
    let file = new.dir().join("file").display().to_string();
    old.roost(&["export", &file]).await.ok();
    drop(old);

    begin_import(&new.client("lon1-0"), &file).await;
    // Every shard has a leader, but the id's registrar cannot reach its owner.
    new.roost(&["move", "register", "r@lon1", "nyc2"]).await.ok();
    let [nyc, lon] = ["nyc1,nyc2,nyc3,nyc4,nyc5", "lon1,lon2,lon3,lon4,lon5"];
    new.roost(&["fault", "partition", nyc, lon]).await.ok();
    let url = &new.node("lon1-0").url; // On the ledger's side.
    let error = roost(&["import", &file, "--url", url]).await.error();
    assert!(error.contains("stopped part of the way") && error.contains("r@lon1"), "{error}");
    new.roost(&["fault", "heal"]).await.ok();
    assert!(!hall_has_started(&new).await);
}

#[tokio::test]
async fn a_confined_object_that_cannot_be_placed_for_now_holds_up_no_other() {
    let (old, mut new) = tokio::join!(Cluster::dev(), Cluster::dev());
    create_hall_with_timer(&old).await;
    put(&old.client("nyc1-0"), "r@nyc1", 1).await;
    old.roost(&[
        "move",
        "register",
        "r@nyc1",
        "--accept",
        "old-bytes",
        "--confine",
        "nyc1,nyc2,nyc3,nyc4,nyc5",
    ])
    .await
    .ok();
    let file = new.dir().join("file").display().to_string();
    old.roost(&["export", &file]).await.ok();
    drop(old);

    new.kill(&["nyc5-0"]).await;
    until("the shard has a member outside", async || {
        let report = new.roost(&["inspect", "register", "r@nyc1", "--json"]).await.json();
        // A learner is not enough: the import would only send it away.
        let is_replaced = report["lagging"].as_array().is_some_and(Vec::is_empty);
        (is_replaced && report["copies"].to_string().contains("\"lon")).then_some(())
    })
    .await;
    assert!(new.roost(&["import", &file]).await.error().contains("register/r@nyc1"));
    assert!(hall_has_started(&new).await);
}

/// Its work could refund a seat that has been sold since, and its data may have been erased by law.
#[tokio::test]
async fn a_whole_file_brings_neither_work_nor_deleted_objects_into_a_live_cluster() {
    let cluster = Cluster::production().await;
    let client = cluster.client("nyc1-0");
    create_hall_with_timer(&cluster).await;
    for id in ["live", "erased"] {
        put(&client, id, 1).await;
    }
    let file = export(&cluster, "file").await;
    for (class, id) in [("seatmap", "hall@nyc1"), ("register", "erased")] {
        client.object(class, id).delete().await.unwrap();
    }

    let error = cluster.roost(&["import", &file]).await.error();
    assert!(error.contains("register/live") && error.contains("--only"), "{error}");
    assert!(get(&client, "erased").await.is_null() && !hall_has_started(&cluster).await);
    export(&cluster, "no id is left claimed").await;
}

/// With no payment server, the order's effects are tried for ever.
async fn cluster_with_unpaid_order() -> Cluster {
    let cluster = Cluster::production().await;
    create_hall_with_timer(&cluster).await;
    let client = cluster.client("nyc1-0");
    call(&client, "queue", "hall@nyc1", "join", json!({"buyer": "ada"})).await;
    call(&client, "queue", "hall@nyc1", "admit", json!({"count": 1})).await;
    let start = json!({"sale": "hall@nyc1", "seats": [1], "card": "visa"});
    call(&client, "checkout", "ada~1", "start", start).await;
    until("the order pays", async || {
        let order = cluster.roost(&["inspect", "checkout", "ada~1", "--json"]).await.json();
        (order["effects"] != json!([])).then_some(())
    })
    .await;
    cluster
}

/// Each file is of another moment, so the order's work would not find the hall that it knew.
#[tokio::test]
async fn a_file_for_each_class_restores_data_and_chosen_timers_but_no_other_work() {
    let (old, new) = tokio::join!(cluster_with_unpaid_order(), Cluster::production());
    for (class, timers) in [("checkout", "now"), ("seatmap", "then")] {
        let file = old.dir().join(class).display().to_string();
        old.roost(&["export", "--class", class, &file]).await.ok();
        for options in [&[][..], &["--all-classes"]] {
            let error = new.roost(&[&["import", &file], options].concat()).await.error();
            assert!(
                error.contains("nothing was imported") && error.contains("--timers"),
                "{error}"
            );
        }
        assert!(!hall_has_started(&new).await);
        new.roost(&["import", &file, "--timers", timers]).await.ok();
        new.resume().await;
    }
    let order = new.roost(&["inspect", "checkout", "ada~1", "--json"]).await.json();
    assert_eq!(
        json!([order["exists"], order["has_work"], order["effects"], order["timers"]]),
        json!([true, false, [], []])
    );
    let hall = new.roost(&["inspect", "seatmap", "hall@nyc1", "--json"]).await.json();
    assert!(hall["exists"] == true && hall["timers"] != json!([]), "{hall}");
}

#[tokio::test]
async fn an_earlier_releases_file_of_one_class_starts_work_only_if_it_is_said_to_be_whole() {
    let (old, new) = tokio::join!(cluster_with_unpaid_order(), Cluster::production());
    let file = old.dir().join("orders").display().to_string();
    old.roost(&["export", "--class", "checkout", &file]).await.ok();
    rewrite(&file, |header, _| drop(header.as_object_mut().unwrap().remove("only_class")));
    let error = new.roost(&["import", &file]).await.error();
    assert!(error.contains("nothing was imported") && error.contains("--all-classes"), "{error}");
    new.roost(&["import", &file, "--all-classes"]).await.ok();
    new.resume().await;
    let order = new.roost(&["inspect", "checkout", "ada~1", "--json"]).await.json();
    assert_eq!(order["has_work"], true);
}

#[tokio::test]
async fn an_id_is_not_erased_from_the_backup_while_it_has_an_effect_to_see_through() {
    let (cluster, store) = (cluster_with_unpaid_order().await, tempfile::tempdir().unwrap());
    cluster.roost(&["backup", "start", store.path().to_str().unwrap()]).await.ok();
    cluster.client("nyc1-0").object("checkout", "ada~1").delete().await.unwrap();
    let refusal = cluster.roost(&["backup", "erase", "checkout", "ada~1"]).await.error();
    assert!(refusal.contains("effects to see through"), "{refusal}");
}
