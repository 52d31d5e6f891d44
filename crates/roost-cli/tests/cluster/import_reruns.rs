//! An import that has left an object out starts no work, however often it is run, until that is in.

use serde_json::{Value, json};

use crate::backup::sealed;
use crate::harness::{Cluster, call, get, put, read, shell};
use crate::unfinished_imports::begin_import;

#[tokio::test]
async fn work_waits_for_an_id_that_was_filled_between_two_runs() {
    let (old, new) = tokio::join!(Cluster::production(), Cluster::production());
    let client = old.client("nyc1-0");
    call(&client, "seatmap", "hall", "create", json!({"seats": 3})).await;
    let hold = json!({"buyer": "ada", "seats": [1], "ttl_ms": 600_000});
    call(&client, "seatmap", "hall", "hold", hold).await;
    put(&client, "r", "in use").await;
    let other = new.dir().join("other").display().to_string();
    old.roost(&["export", &other]).await.ok();
    put(&client, "r", "exported").await;
    old.roost(&["move", "register", "r", "nyc4", "--pin"]).await.ok();
    let export = old.roost(&["export", "-"]).await.ok().replace("nyc4", "mars");
    let [header, first, second, _] = export.lines().collect::<Vec<_>>()[..] else { panic!() };
    let file = new.dir().join("file").display().to_string();
    std::fs::write(&file, sealed(header, &[first, second])).unwrap();

    assert!(new.roost(&["import", &file]).await.error().contains("--place-anywhere"));
    let (client, rerun) = (new.client("nyc1-0"), ["import", &file, "--place-anywhere"]);
    new.roost(&["import", &other, "--only", "register/r"]).await.ok();
    for _ in 0..2 {
        let error = new.roost(&rerun).await.error();
        assert!(error.contains("register/r: in_use"), "{error}");
        let error = new.roost(&["export", "-"]).await.error();
        assert!(error.contains("hall") && error.contains("partly imported"), "{error}");
        assert_eq!(new.stored("r").await, "in use");
    }
    new.admin("nyc1-0").await.object("register", "r").delete().await.unwrap();
    new.roost(&rerun).await.ok();
    new.resume().await;
    assert_eq!(get(&client, "r").await, "exported");
    assert_eq!(read::<Value>(&client, "seatmap", "hall", "counts").await["held"], 1);
}

#[tokio::test]
async fn a_repeat_of_the_delete_that_cleared_the_way_spares_the_imported_object() {
    let (old, new) = tokio::join!(Cluster::dev(), Cluster::dev());
    let [other, file] = ["other", "file"].map(|it| new.dir().join(it).display().to_string());
    for (value, path) in [("in use", &other), ("exported", &file)] {
        put(&old.client("lon1-0"), "r", value).await;
        old.roost(&["export", path]).await.ok();
    }
    let client = new.client("lon1-0");
    begin_import(&client, &file).await;
    new.roost(&["import", &other, "--only", "register/r"]).await.ok();

    let url = &new.node("lon1-0").url;
    let delete = format!("curl -fsS -X DELETE -H 'Idempotency-Key: k' {url}/v1/objects/register/r");
    let answer = shell(new.dir(), &delete).await.ok();
    new.roost(&["import", &file]).await.ok();
    new.resume().await;
    let repeat = shell(new.dir(), &delete).await.ok();
    assert_eq!((get(&client, "r").await, repeat), (json!("exported"), answer));
}
