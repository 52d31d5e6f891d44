//! A restore from the store alone keeps what the other shards wrote after some were lost.

use std::path::PathBuf;
use std::time::Duration;

use roost_backup::Moment;
use serde_json::{Value, json};

use super::{moment, until_backed_up};
use crate::backup::sealed;
use crate::harness::{Cluster, get, put, until};

#[tokio::test]
async fn the_survivors_later_writes_are_restored_and_no_loss_passes_unaccepted() {
    let (mut old, new) = tokio::join!(Cluster::dev(), Cluster::production());
    let [store, whole, partial] =
        ["store", "whole", "partial"].map(|it| new.dir().join(it).display().to_string());
    let client = old.client("nyc1-0");
    for id in ["kept@nyc1", "moving@nyc1", "lost@lon1"] {
        put(&client, id, "before").await;
    }
    old.roost(&["backup", "start", &store]).await.ok();
    until_backed_up(&old, &moment().await).await;
    old.kill(&["lon1-0", "lon2-0", "lon3-0", "lon4-0", "lon5-0"]).await;
    let well_after = moment().await.parse::<Moment>().unwrap().plus(Duration::from_secs(10));
    put(&client, "kept@nyc1", "after").await;
    let export = ["export", "--from", &store, "--at", "latest"];
    let text = until("the survivors have gone on", async || {
        let text = old.roost(&[&export[..], &["--partial", "-"]].concat()).await.ok();
        let header: Value = serde_json::from_str(text.lines().next()?).unwrap();
        let is_later = header["began"].as_str()?.parse::<Moment>().unwrap() > well_after;
        // That is the later value in base64.
        (is_later && text.contains("ImFmdGVyIg")).then_some(text)
    })
    .await;
    old.roost(&[&export[..], &[&whole]].concat()).await.ok();

    // The file is made to look as if that object had just been copied to London.
    let lines = Vec::from_iter(text.lines().filter(|it| !it.contains("moving@nyc1")));
    let mut header: Value = serde_json::from_str(lines[0]).unwrap();
    header["partial"]["moved_there"] =
        json!([{"tenant": "default", "class": "register", "id": "moving@nyc1"}]);
    std::fs::write(&partial, sealed(&header.to_string(), &lines[1..lines.len() - 1])).unwrap();

    let both = ["import", &partial, "--fill-from", &whole, "--accept-loss"];
    for line in [&["import", &whole], &both[..2], &both[..4]] {
        let error = new.roost(line).await.error();
        assert!(
            error.contains("nothing was imported") && error.contains("--accept-loss"),
            "{error}"
        );
    }
    let carts = new.dir().join("carts").display().to_string();
    old.roost(&[&export[..], &[&carts, "--class", "cart"]].concat()).await.ok();
    let losses = new.roost(&["import", &partial, "--fill-from", &carts]).await.error();
    assert!(
        losses.contains("only the class `cart`") && losses.contains("will be empty"),
        "{losses}"
    );
    new.roost(&both).await.ok();
    new.resume().await;
    let client = new.client("nyc1-0");
    assert_eq!(get(&client, "kept@nyc1").await, "after");
    assert_eq!(get(&client, "lost@lon1").await, "before");
    assert_eq!(get(&client, "moving@nyc1").await, "before");
}

#[tokio::test]
async fn a_partial_export_needs_only_the_store_that_survives() {
    let (cluster, disk) = (Cluster::production().await, tempfile::tempdir().unwrap());
    let [kept, lost] = ["kept", "lost"].map(|it| disk.path().join(it).display().to_string());
    for id in ["kept@nyc1", "lost@nyc5"] {
        put(&cluster.client("nyc1-0"), id, 1).await;
    }
    cluster.roost(&["backup", "start", &kept, "--also", &format!("nyc5={lost}")]).await.ok();
    until_backed_up(&cluster, &moment().await).await;
    std::fs::rename(lost, disk.path().join("gone")).unwrap();
    let export = ["export", "-", "--from", &kept, "--at", "latest", "--partial"];
    let text = cluster.roost(&export).await.ok();
    let header: Value = serde_json::from_str(text.lines().next().unwrap()).unwrap();
    assert_eq!(header["partial"]["missing"]["sites"], json!(["nyc5"]));
    assert!(text.contains("kept@nyc1") && !text.contains("lost@nyc5"));
}

#[tokio::test]
async fn a_run_in_which_some_shards_had_no_part_still_gives_the_others_writes() {
    let (cluster, disk) = (Cluster::production().await, tempfile::tempdir().unwrap());
    let store = disk.path().to_str().unwrap();
    for id in ["before@nyc3", "after@nyc3"] {
        put(&cluster.client("nyc3-0"), id, 1).await;
        cluster.roost(&["backup", "start", store]).await.ok();
        until_backed_up(&cluster, &moment().await).await;
        cluster.roost(&["backup", "stop"]).await.ok();
    }
    for shard in [0, 19] {
        let bases = std::fs::read_dir(format!("{store}/shards/{shard}/bases")).unwrap();
        let time = |base: &PathBuf| base.to_str().unwrap().rsplit('-').nth(2).map(str::to_owned);
        let last = bases.map(|it| it.unwrap().path()).max_by_key(time).unwrap();
        std::fs::rename(&last, disk.path().join("unwritten")).unwrap();
        let line = ["export", "-", "--from", store, "--at", "latest", "--partial"];
        // It has a log in that run, so its base may be lost as well as never written.
        assert!(cluster.roost(&line).await.error().contains(&format!("shards/{shard}/bases")));
        let text = cluster.roost(&[&line[..], &["--accept", "missing-files"]].concat()).await.ok();
        let header: Value = serde_json::from_str(text.lines().next().unwrap()).unwrap();
        assert_eq!(header["partial"]["missing"]["shards"], json!([shard]));
        assert!(text.contains("after@nyc3"));
        std::fs::rename(disk.path().join("unwritten"), &last).unwrap();
    }
}
