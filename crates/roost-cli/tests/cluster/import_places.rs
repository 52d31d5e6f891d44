//! An import finds a place for what the old cluster held in a way that this one cannot.

use roost_client::Method;
use serde_json::{Value, json};

use crate::backup::sealed;
use crate::harness::{Cluster, get, put};

const NEW_YORK: [&str; 5] = ["nyc1", "nyc2", "nyc3", "nyc4", "nyc5"];

/// Imports a register under each index, with the members of the change at that index.
async fn import_registers(changes: &[Value]) -> Cluster {
    let cluster = Cluster::dev().await;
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
    cluster.roost(&["import", &file]).await.ok();
    cluster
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
        .roost(&["move", "register", "confined", "nyc1", "--confine", &NEW_YORK.join(",")])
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
