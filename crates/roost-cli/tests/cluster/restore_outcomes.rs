//! An import succeeds only if the whole file is in, and names what it left out.

use std::time::{Duration, SystemTime};

use serde_json::{Value, json};

use crate::backup::sealed;
use crate::harness::{Cluster, call, get, put, read, roost, until};

async fn export(cluster: &Cluster, name: &str) -> String {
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
async fn an_id_that_is_in_use_fails_the_import_by_name_and_is_restored_once_it_is_deleted() {
    let (old, new) = tokio::join!(Cluster::production(), Cluster::production());
    for id in ["early", "other"] {
        put(&old.client("nyc1-0"), id, "exported").await;
    }
    let (file, client) = (export(&old, "first").await, new.client("nyc1-0"));
    put(&client, "early", "newer").await;
    for _ in 0..2 {
        let error = new.roost(&["import", &file]).await.error();
        assert!(error.contains("register/early") && !error.contains("register/other"), "{error}");
        assert_eq!(
            [get(&client, "early").await, get(&client, "other").await],
            ["newer", "exported"]
        );
    }
    client.object("register", "early").delete().await.unwrap();
    new.roost(&["import", &file]).await.ok();
    assert_eq!(get(&client, "early").await, "exported");

    let other_cut = new.roost(&["import", &export(&old, "second").await]).await.error();
    assert!(other_cut.contains("2 objects were left out"), "{other_cut}");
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
    let reply = new.client("nyc1-0").object("register", "r").read::<u64>("get", &()).await;
    assert!((floor..micros_in(Duration::from_secs(60))).contains(&reply.unwrap().version));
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
    old.roost(&["move", "register", "r@nyc1", "--confine", "nyc1,nyc2,nyc3,nyc4,nyc5"]).await.ok();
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

/// As a checkout's would, which has ended since the cut, and would refund a seat that stays sold.
#[tokio::test]
async fn no_work_of_the_cut_starts_beside_objects_that_are_not_from_it_unless_it_is_named() {
    let cluster = Cluster::production().await;
    let client = cluster.client("nyc1-0");
    create_hall_with_timer(&cluster).await;
    for id in ["live", "precious"] {
        put(&client, id, 1).await;
    }
    let file = export(&cluster, "file").await;
    for (class, id) in [("seatmap", "hall@nyc1"), ("register", "precious")] {
        client.object(class, id).delete().await.unwrap();
    }

    let error = cluster.roost(&["import", &file, "--start", "default/cart"]).await.error();
    assert!(error.contains("register/live") && error.contains("seatmap/hall@nyc1"), "{error}");
    assert!(get(&client, "precious").await == 1 && !hall_has_started(&cluster).await);
    export(&cluster, "no id is left claimed").await;
    cluster.roost(&["import", &file, "--start", "default/seatmap/hall@nyc1"]).await.error();
    assert_eq!(read::<Value>(&client, "seatmap", "hall@nyc1", "counts").await["held"], 1);
}

#[tokio::test]
async fn a_file_of_one_class_starts_no_work_until_it_is_named() {
    let (old, new) = tokio::join!(Cluster::production(), Cluster::production());
    let client = old.client("nyc1-0");
    for hall in ["busy", "idle"] {
        call(&client, "seatmap", hall, "create", json!({"seats": 3})).await;
    }
    let hold = json!({"buyer": "ada", "seats": [1], "ttl_ms": 600_000});
    call(&client, "seatmap", "busy", "hold", hold).await;
    let file = old.dir().join("halls").display().to_string();
    old.roost(&["export", "--class", "seatmap", &file]).await.ok();

    let error = new.roost(&["import", &file]).await.error();
    assert!(error.contains("seatmap/busy") && !error.contains("seatmap/idle"), "{error}");
    new.roost(&["import", &file, "--start", "default/seatmap"]).await.ok();
    assert_eq!(read::<Value>(&new.client("nyc1-0"), "seatmap", "busy", "counts").await["held"], 1);
}

#[tokio::test]
async fn an_earlier_releases_file_of_one_class_starts_no_work() {
    let (old, new) = tokio::join!(Cluster::production(), Cluster::production());
    let client = old.client("nyc1-0");
    call(&client, "seatmap", "busy", "create", json!({"seats": 3})).await;
    let hold = json!({"buyer": "ada", "seats": [1], "ttl_ms": 600_000});
    call(&client, "seatmap", "busy", "hold", hold).await;
    let file = old.dir().join("halls").display().to_string();
    old.roost(&["export", "--class", "seatmap", &file]).await.ok();
    rewrite(&file, |header, _| drop(header.as_object_mut().unwrap().remove("only_class")));
    let has_started = new.roost(&["import", &file]).await.has_succeeded();
    assert!(!has_started, "work has started without the rest of its cut");
    new.roost(&["import", &file, "--start", "default"]).await.ok();
    assert_eq!(read::<Value>(&new.client("nyc1-0"), "seatmap", "busy", "counts").await["held"], 1);
}
