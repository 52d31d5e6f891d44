//! The tenants or classes of one time are imported from files of their own.

use serde_json::{Value, json};

use crate::harness::{Cluster, call, get, put, read};
use crate::unfinished_imports::begin_import;

#[tokio::test]
async fn each_file_of_one_time_is_imported_and_none_finishes_another() {
    let (old, new) = tokio::join!(Cluster::production(), Cluster::production());
    let add_acme = async |cluster: &Cluster| {
        cluster.roost(&["tenant", "set", "acme", "--compiled-in", "yes"]).await.ok();
        let token = cluster.token(&["server", "test", "--tenant", "acme"]).await;
        cluster.builder("nyc1-0").token(token).build().unwrap()
    };
    let [store, registers, logs, acme] =
        ["store", "registers", "logs", "acme"].map(|it| new.dir().join(it).display().to_string());
    put(&add_acme(&old).await, "r", "acme's").await;
    put(&old.client("nyc1-0"), "r", "default's").await;
    call(&old.client("nyc1-0"), "log", "l", "append", json!({"value": 1})).await;
    old.roost(&["backup", "start", &store]).await.ok();
    old.roost(&["backup", "stop"]).await.ok();
    let exported = old.roost(&["export", "-", "--from", &store, "--at", "latest"]).await.remarks();
    let time = exported.split_whitespace().find(|it| it.ends_with('Z')).unwrap();
    for line in [
        &[&registers, "--tenant", "default", "--class", "register"][..],
        &[&logs, "--class", "log"],
        &[&acme, "--tenant", "acme"],
    ] {
        old.roost(&[&["export", "--from", &store, "--at", time], line].concat()).await.ok();
    }

    let client = new.client("nyc1-0");
    begin_import(&new.admin("nyc1-0").await, &registers).await;
    let error = new.roost(&["import", &acme]).await.error();
    assert!(error.contains("acme") && error.contains("tenant set"), "{error}");
    let of_acme = add_acme(&new).await;
    for file in [&acme, &logs, &registers] {
        new.roost(&["import", file]).await.ok();
    }
    new.resume().await;
    assert_eq!(get(&of_acme, "r").await, "acme's");
    assert_eq!(get(&client, "r").await, "default's");
    assert_eq!(read::<Value>(&client, "log", "l", "read").await, json!([1]));
    for file in [&acme, &logs, &registers] {
        assert!(new.roost(&["import", file]).await.remarks().contains("nothing has changed"));
    }
}
