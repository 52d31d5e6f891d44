//! An import finds a place for what the old cluster held in a way that this one cannot.

use roost_client::Method;
use serde_json::{Value, json};

use crate::backup::sealed;
use crate::continuous::{moment, until_backed_up};
use crate::harness::{Cluster, get, put};
use crate::unfinished_imports::begin_import;

const NEW_YORK: [&str; 5] = ["nyc1", "nyc2", "nyc3", "nyc4", "nyc5"];

async fn import_registers(changes: &[Value]) -> Cluster {
    let cluster = Cluster::dev().await;
    let file = file_of_registers(&cluster, changes).await;
    cluster.roost(&["import", &file, "--dry-run"]).await.ok();
    cluster.roost(&["import", &file]).await.ok();
    cluster.resume().await;
    cluster
}

/// It has a register under each index, with the members of the change at that index.
async fn file_of_registers(cluster: &Cluster, changes: &[Value]) -> String {
    put(&cluster.client("nyc1-0"), "r", 7).await;
    let export = cluster.roost(&["export", "-"]).await.ok();
    cluster.client("nyc1-0").object("register", "r").delete().await.unwrap();
    let [header, record, _] = export.lines().collect::<Vec<_>>()[..] else { panic!() };
    let changed = |(index, change): (usize, &Value)| {
        let mut record: Value = serde_json::from_str(record).unwrap();
        record["id"] = index.to_string().into();
        record.as_object_mut().unwrap().extend(change.as_object().unwrap().clone());
        record.to_string()
    };
    let records = Vec::from_iter(changes.iter().enumerate().map(changed));
    let file = cluster.dir().join("file").display().to_string();
    std::fs::write(&file, sealed(header, &Vec::from_iter(records.iter().map(String::as_str))))
        .unwrap();
    file
}

async fn assert_confined(cluster: &Cluster, id: &str, sites: [&str; 5]) -> Value {
    assert_eq!(get(&cluster.client("nyc1-0"), id).await, 7);
    let report = cluster.roost(&["inspect", "register", id, "--json"]).await.json();
    let is_allowed = |site: &Value| sites.iter().any(|it| site == it);
    for list in ["copies", "lagging", "confined_to"] {
        assert!(report[list].as_array().unwrap().iter().all(is_allowed), "{report}");
    }
    assert_eq!(report["confined_to"].as_array().unwrap().len(), sites.len());
    report
}

#[tokio::test]
async fn a_pin_outside_its_confinement_is_restored_inside() {
    let pinned_to = |site| json!({"site": site, "pinned": true, "confined_to": NEW_YORK});
    let cluster = import_registers(&["lon4", "mars"].map(pinned_to)).await;
    for id in ["0", "1"] {
        assert_eq!(assert_confined(&cluster, id, NEW_YORK).await["pinned"], true);
    }
}

// There are enough of them that both kinds come to one of the site's shards.
#[tokio::test]
async fn objects_whose_confinements_fit_no_one_shard_go_to_different_sites() {
    let sites = |index: usize| [NEW_YORK, ["nyc1", "nyc2", "nyc3", "nyc4", "lon1"]][index % 2];
    let change = |index| json!({"site": "nyc1", "confined_to": sites(index)});
    let cluster = import_registers(&Vec::from_iter((0..8).map(change))).await;
    for index in 0..8 {
        assert_confined(&cluster, &index.to_string(), sites(index)).await;
    }
}

#[tokio::test]
async fn a_page_that_is_sent_again_widens_no_confinement_and_moves_no_pin() {
    let cluster = Cluster::dev().await;
    put(&cluster.client("nyc1-0"), "r", 7).await;
    let export = cluster.roost(&["export", "-"]).await.ok();
    let mut record: Value = serde_json::from_str(export.lines().nth(1).unwrap()).unwrap();
    cluster
        .roost(&[
            "move",
            "register",
            "confined",
            "nyc1",
            "--accept",
            "old-bytes",
            "--confine",
            &NEW_YORK.join(","),
        ])
        .await
        .ok();
    cluster.roost(&["move", "register", "pinned", "nyc1", "--pin"]).await.ok();
    let everywhere = [NEW_YORK, ["lon1", "lon2", "lon3", "lon4", "lon5"]].concat();
    (record["site"], record["confined_to"]) = (json!("lon1"), json!(everywhere));
    let admin = cluster.client("nyc1-0");
    let send = async |record: &Value, index: u32| {
        let body = json!([1, [[record, {"run": 1, "index": index}]]]);
        let outcome: Value = admin.request(Method::PUT, "/v1/admin/import", &body).await.unwrap();
        assert_eq!(outcome, json!(["done"]));
    };
    for id in ["confined", "pinned"] {
        let mut page = record.clone();
        (page["id"], page["last"]) = (json!(id), json!(false));
        send(&page, 0).await;
        send(&page, 0).await;
        (page["first"], page["last"], page["rows"]) = (json!(false), json!(true), json!([]));
        send(&page, 1).await;
    }
    assert_confined(&cluster, "confined", NEW_YORK).await;
    let report = cluster.roost(&["inspect", "register", "pinned", "--json"]).await.json();
    assert!(report["pinned"] == true && report["site"] == "nyc1", "{report}");
}

/// No two of these share five sites, so each needs a shard of its own.
fn with_fifth_site(fifth: &str) -> [&str; 5] {
    ["nyc1", "nyc2", "nyc3", "nyc4", fifth]
}

fn pinned_within(sites: [&str; 5]) -> Value {
    json!({"site": "nyc1", "pinned": true, "confined_to": sites})
}

// Those of the first kind would take all four of the site's shards.
#[tokio::test]
async fn objects_that_are_pinned_to_one_site_and_fit_no_one_shard_get_different_shards() {
    let sites = |index: usize| with_fifth_site(if index < 24 { "nyc5" } else { "lon1" });
    let changes = Vec::from_iter((0..32).map(|index| pinned_within(sites(index))));
    let cluster = import_registers(&changes).await;
    for index in 0..32 {
        let report = assert_confined(&cluster, &index.to_string(), sites(index)).await;
        assert!(report["pinned"] == true && report["site"] == "nyc1", "{report}");
    }
}

#[tokio::test]
async fn a_dry_run_names_just_the_objects_that_the_real_run_leaves_out() {
    let cluster = Cluster::dev().await;
    let client = cluster.client("nyc1-0");
    let mut changes = vec![
        json!({}),
        json!({}),
        json!({"site": "mars", "pinned": true}),
        json!({"confined_to": ["nyc1", "nyc2", "nyc3", "nyc4", "mars"]}),
        json!({"confined_to": NEW_YORK}),
        json!({"rows": [["Pw==", ""]]}),
    ];
    // That is one more than the site has shards.
    changes
        .extend(["lon1", "lon2", "lon3", "lon4", "nyc5"].map(with_fifth_site).map(pinned_within));
    let file = file_of_registers(&cluster, &changes).await;
    put(&client, "1", "in use").await;
    begin_import(&client, &file).await;
    let london = "lon1,lon2,lon3,lon4,lon5";
    cluster
        .roost(&["move", "register", "4", "lon1", "--accept", "old-bytes", "--confine", london])
        .await
        .ok();

    for line in [&["import", &file, "--dry-run"][..], &["import", &file]] {
        assert!(cluster.stored("0").await.is_null());
        let error = cluster.roost(line).await.error();
        let is_named = |index: &usize| error.contains(&format!("register/{index}:"));
        let left_out = Vec::from_iter((0..changes.len()).filter(is_named));
        assert_eq!(left_out, [1, 2, 3, 4, 5, 10], "{error}");
    }
}

#[tokio::test]
async fn no_import_brings_a_confinement_that_would_stop_the_backup() {
    let (cluster, store) = (Cluster::dev().await, tempfile::tempdir().unwrap());
    let client = cluster.client("nyc1-0");
    let file = file_of_registers(&cluster, &[json!({"confined_to": NEW_YORK}), json!({})]).await;
    cluster.roost(&["backup", "start", store.path().to_str().unwrap()]).await.ok();
    until_backed_up(&cluster, &moment().await).await;
    for line in [&["import", &file, "--dry-run"][..], &["import", &file]] {
        let error = cluster.roost(line).await.error();
        assert!(error.contains("nothing was imported") && error.contains("--also"), "{error}");
    }

    let both = ["import", &file, "--only", "register/0", "--only", "register/1", "--dry-run"];
    let error = cluster.roost(&both).await.error();
    assert!(error.contains("nothing was changed") && error.contains("--also"), "{error}");
    cluster.roost(&["import", &file, "--only", "register/1", "--dry-run"]).await.ok();

    // So the owner answers a command that began before the backup did.
    let text = std::fs::read_to_string(&file).unwrap();
    let record: Value = serde_json::from_str(text.lines().nth(1).unwrap()).unwrap();
    let body = json!([1, [[record, {"run": 1, "index": 0}]]]);
    let outcome: Value = client.request(Method::PUT, "/v1/admin/import", &body).await.unwrap();
    assert!(outcome.to_string().contains("continuous backup"), "{outcome}");

    cluster.roost(&["import", &file, "--place-anywhere"]).await.ok();
    cluster.resume().await;
    assert_eq!(get(&client, "0").await, 7);
    until_backed_up(&cluster, &moment().await).await;
}

#[tokio::test]
async fn one_object_whose_old_site_no_longer_fits_its_confinement_is_put_back_in_another() {
    let cluster = Cluster::dev().await;
    let sites = [&NEW_YORK[..], &["lon1"]].concat();
    let change = |pinned| json!({"site": "lon1", "pinned": pinned, "confined_to": sites});
    let file = file_of_registers(&cluster, &[false, true].map(change)).await;
    cluster.roost(&["import", &file, "--only", "register/0"]).await.ok();
    assert_eq!(get(&cluster.client("nyc1-0"), "0").await, 7);
    let pinned = cluster.roost(&["import", &file, "--only", "register/1", "--dry-run"]).await;
    assert!(pinned.error().contains("within its confinement"));
}

#[tokio::test]
#[should_panic(expected = "KNOWN BUG")]
async fn known_bug_one_object_is_put_back_within_a_confinement_that_no_shard_lies_in() {
    let cluster = Cluster::dev().await;
    let file =
        file_of_registers(&cluster, &[json!({"confined_to": with_fifth_site("lon1")})]).await;
    let failure = cluster.roost(&["import", &file, "--only", "register/0"]).await.failure();
    let has_no_place = failure.is_some_and(|it| it.contains("within its confinement"));
    assert!(!has_no_place, "KNOWN BUG: only a whole import draws a shard within the sites");
}
