//! A file that follows another into a tenant neither hides what that one lacked, nor keeps what it left.

use serde_json::{Value, json};

use crate::backup::sealed;
use crate::harness::{Cluster, call, put, read};
use crate::outside_keys::Service;
use crate::restore_outcomes::export;

const EACH: [&str; 5] = ["each", "log", "append", "--args", r#"{"value": "bonus"}"#];

/// Its import leaves one object out, unless that may be placed anywhere.
async fn export_with_misfit(cluster: &Cluster, name: &str) -> String {
    put(&cluster.client("nyc1-0"), "pinned", 1).await;
    cluster.roost(&["move", "register", "pinned", "nyc4", "--pin"]).await.ok();
    let file = export(cluster, name).await;
    let text = std::fs::read_to_string(&file).unwrap();
    let mut lines = Vec::from_iter(text.lines().map(String::from));
    for line in lines.iter_mut().filter(|it| it.contains(r#""id":"pinned""#)) {
        *line = line.replace(r#""nyc4""#, r#""mars""#);
    }
    let lines = Vec::from_iter(lines.iter().map(String::as_str));
    std::fs::write(&file, sealed(lines[0], &lines[1..lines.len() - 1])).unwrap();
    file
}

#[tokio::test]
async fn an_abandoned_file_leaves_no_object_and_no_place_and_cannot_come_back() {
    let (old, new) = tokio::join!(Cluster::production(), Cluster::production());
    call(&old.client("nyc1-0"), "log", "zoe.smith", "append", json!({"value": "joined"})).await;
    let monday = export_with_misfit(&old, "monday").await;
    old.roost(&EACH).await.ok();
    let tuesday = export_with_misfit(&old, "tuesday").await;
    let text = std::fs::read_to_string(&tuesday).unwrap();
    assert!(!text.lines().next().unwrap().contains("zoe.smith"), "the header has an id");
    let registers = old.dir().join("registers").display().to_string();
    old.roost(&["export", &registers, "--class", "register"]).await.ok();

    let admin = new.admin("nyc1-0").await;
    assert!(new.roost(&["import", &tuesday]).await.error().contains("left out"));
    let refusal = new.roost(&["import", &registers, "--abandon-unfinished"]).await.error();
    assert!(refusal.contains("log/zoe.smith"), "{refusal}");
    admin.object("log", "zoe.smith").delete().await.unwrap();
    let abandon = |file| ["import", file, "--abandon-unfinished", "--place-anywhere"];
    assert!(new.roost(&abandon(&monday)[..3]).await.error().contains("left out"));
    new.roost(&abandon(&monday)).await.ok();
    new.resume().await;
    new.roost(&EACH).await.ok();
    let log = read::<Value>(&new.client("nyc1-0"), "log", "zoe.smith", "read").await;
    assert_eq!(log, json!(["joined", "bonus"]));

    for (class, id) in [("log", "zoe.smith"), ("register", "pinned")] {
        admin.object(class, id).delete().await.unwrap();
    }
    assert!(new.roost(&abandon(&tuesday)).await.error().contains("given up"));
}

#[tokio::test]
async fn resume_asks_for_a_key_with_its_terms_even_after_a_file_that_had_none() {
    let (old, other, new) =
        tokio::join!(Cluster::production(), Cluster::production(), Cluster::production());
    let (service, terms) = (Service::new("k1"), ["--audience", "shop", "--servers"]);
    assert_eq!(service.register(&old, &terms).await, None);
    put(&old.client("nyc1-0"), "r", 1).await;
    for file in [export(&old, "first").await, export(&other, "second").await] {
        new.roost(&["import", &file]).await.ok();
    }
    assert!(new.roost(&["resume"]).await.error().contains("--audience shop --servers"));
    assert_eq!(service.register(&new, &terms[..2]).await, None);
    assert!(new.roost(&["resume"]).await.error().contains("missing-keys"));
    new.roost(&["key", "set", "k1", "--servers", "yes"]).await.ok();
    new.roost(&["resume"]).await.ok();
}
