//! An import that succeeds has brought each app of its file, and a dry run tells whether it would.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use crate::deployment::{Cluster, until};

fn app_with(class: &str) -> String {
    format!(
        r#"
        import {{ app, cell, t, write }} from "roost-sdk";
        class Tally {{
          count = cell(t.int(), 0);
          add = write({{}}, () => this.count.update((it) => it + 1));
        }}
        export default app({{ classes: {{ {class}: Tally }} }});
        "#
    )
}

#[tokio::test]
async fn an_import_and_its_dry_run_fail_until_every_app_can_be_deployed() {
    let (old, new) = tokio::join!(Cluster::start(&[]), Cluster::start(&[]));
    old.run(&["tenant", "set", "acme"]).await.unwrap();
    old.deploy(&app_with("wallet"), &["--tenant", "acme"]).await.unwrap();
    old.deploy(&app_with("register"), &[]).await.unwrap();
    let file = new.path("export").display().to_string();
    old.run(&["export", &file]).await.unwrap();
    old.stop().await;

    let both_fail_with = async |reason| {
        for line in [&["import", &file, "--dry-run"][..], &["import", &file]] {
            let error = new.run(line).await.unwrap_err();
            assert!(error.contains(reason), "{error}");
        }
    };
    both_fail_with("lacks: acme").await;
    new.run(&["tenant", "set", "acme"]).await.unwrap();
    let register = new.client.object("register", "r");
    register.call::<()>("put", &serde_json::json!({"value": 1})).await.unwrap();
    both_fail_with("default/register/r exists").await;
    let has_wallets = async || new.run(&["export", "-"]).await.unwrap().contains("wallet");
    assert!(!has_wallets().await);

    register.delete().await.unwrap();
    new.run(&["import", &file, "--dry-run"]).await.unwrap();
    assert!(!has_wallets().await);
    new.run(&["import", &file]).await.unwrap();
    new.run(&["resume", "--tenant", "default"]).await.unwrap();
    assert!(has_wallets().await);
    assert_eq!(register.call::<u64>("add", &()).await.unwrap().result, 1);
    new.stop().await;
}

#[tokio::test]
async fn the_app_of_a_removed_tenant_with_no_objects_is_not_imported() {
    let (old, new) = tokio::join!(Cluster::start(&[]), Cluster::start(&[]));
    old.run(&["tenant", "set", "gone"]).await.unwrap();
    old.deploy(&app_with("wallet"), &["--tenant", "gone"]).await.unwrap();
    old.run(&["tenant", "remove", "gone"]).await.unwrap();
    let file = new.path("export").display().to_string();
    old.run(&["export", &file]).await.unwrap();
    old.stop().await;
    new.run(&["import", &file]).await.unwrap();
    new.resume().await;
    assert!(!new.run(&["export", "-"]).await.unwrap().contains("wallet"));
    new.stop().await;
}

fn logs_of_all_but_the_first_shard(store: &str) -> BTreeSet<PathBuf> {
    let inside =
        |folder: PathBuf| fs::read_dir(folder).into_iter().flatten().map(|it| it.unwrap().path());
    let shards = inside(Path::new(store).join("shards")).filter(|it| !it.ends_with("0"));
    let is_whole = |file: &PathBuf| !file.to_str().unwrap().contains('#');
    shards.flat_map(|shard| inside(shard.join("log"))).flat_map(inside).filter(is_whole).collect()
}

#[tokio::test]
async fn a_partial_restore_brings_a_release_that_the_store_has_and_otherwise_fails() {
    let (old, new) = tokio::join!(Cluster::start(&[]), Cluster::start(&[]));
    let [store, with, without] =
        ["store", "with", "without"].map(|it| new.path(it).display().to_string());
    old.deploy(&app_with("wallet"), &[]).await.unwrap();
    old.run(&["backup", "start", &store]).await.unwrap();
    let has = async |at| old.run(&["export", &with, "--from", &store, "--at", at]).await.is_ok();
    until("the store has a cut", async || has("latest").await).await;
    let early = logs_of_all_but_the_first_shard(&store);
    let stopped = old.run(&["backup", "stop"]).await.unwrap();
    let end = stopped.split_once("every write up to ").unwrap().1.trim().trim_end_matches('.');
    for (kept, file) in [(early, &with), (BTreeSet::new(), &without)] {
        for log in logs_of_all_but_the_first_shard(&store).difference(&kept) {
            fs::remove_file(log).unwrap();
        }
        let export = ["export", file, "--from", &store, "--at", end, "--partial"];
        assert!(old.run(&export).await.unwrap_err().contains("--accept missing-files"));
        old.run(&[&export[..], &["--accept", "missing-files"]].concat()).await.unwrap();
    }
    old.stop().await;

    let error = new.run(&["import", &without, "--accept-loss"]).await.unwrap_err();
    assert!(error.contains("Deploy it first"), "{error}");
    new.run(&["import", &with, "--accept-loss"]).await.unwrap();
    new.resume().await;
    assert_eq!(new.client.object("wallet", "w").call::<u64>("add", &()).await.unwrap().result, 1);
    new.stop().await;
}

#[tokio::test]
async fn a_removed_tenant_can_be_named_in_commands_on_its_objects() {
    let cluster = Cluster::start(&[]).await;
    cluster.run(&["backup", "start", &cluster.path("store").display().to_string()]).await.unwrap();
    cluster.run(&["tenant", "set", "gone"]).await.unwrap();
    cluster.run(&["tenant", "remove", "gone"]).await.unwrap();
    for line in
        [&["export", "-"][..], &["backup", "erase", "register", "r"], &["block", "register.put"]]
    {
        cluster.run(&[line, &["--tenant", "gone"]].concat()).await.unwrap();
        let refusal = cluster.run(&[line, &["--tenant", "never"]].concat()).await.unwrap_err();
        assert!(refusal.contains("no tenant"), "{refusal}");
    }
    cluster.stop().await;
}
