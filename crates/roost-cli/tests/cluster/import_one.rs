//! `roost import --only` gives one live object its old data, and touches no other.

use serde_json::{Value, json};

use crate::harness::{Cluster, call, get, put, read};
use crate::restore_outcomes::export;

async fn inspect(cluster: &Cluster, class: &str, id: &str) -> Value {
    cluster.roost(&["inspect", class, id, "--json"]).await.json()
}

#[tokio::test]
async fn an_object_goes_back_as_often_as_it_is_asked_to_and_an_erased_one_stays_erased() {
    let cluster = Cluster::production().await;
    let client = cluster.client("nyc1-0");
    for id in ["zoe/1", "erased", "other"] {
        put(&client, id, 500).await;
    }
    let file = export(&cluster, "file").await;
    client.object("register", "erased").delete().await.unwrap();
    let version = async |id| inspect(&cluster, "register", id).await["version"].as_u64().unwrap();
    let others_version = version("other").await;
    for _ in 0..2 {
        client.object("register", "zoe/1").delete().await.unwrap();
        let before = version("zoe/1").await;
        let said = cluster.roost(&["import", &file, "--only", "register/zoe/1"]).await.ok();
        let after = version("zoe/1").await;
        assert!(after > before && said.contains(&format!("at version {after}")), "{said}");
        assert_eq!(get(&client, "zoe/1").await, 500);
    }
    assert!(get(&client, "erased").await.is_null());
    put(&client, "other", 1).await;
    assert_eq!(version("other").await, others_version + 1);
}

#[tokio::test]
async fn data_is_overwritten_only_when_the_operator_says_so_and_at_the_version_they_name() {
    let cluster = Cluster::production().await;
    let client = cluster.client("nyc1-0");
    put(&client, "r", "then").await;
    let file = export(&cluster, "file").await;
    put(&client, "r", "now").await;
    let version = inspect(&cluster, "register", "r").await["version"].to_string();
    let import = async |options: &[&str]| {
        cluster.roost(&[&["import", &file, "--only", "register/r"], options].concat()).await
    };

    assert!(import(&[]).await.error().contains("--replace"));
    assert!(import(&["--replace", "--if-version", "999"]).await.error().contains("--if-version"));
    let plan = import(&["--replace", "--dry-run"]).await.ok();
    assert!(plan.contains(&format!("version {version}:")) && plan.contains("dry run"), "{plan}");
    let absent = cluster.roost(&["import", &file, "--only", "register/typo", "--replace"]).await;
    assert!(absent.error().contains("no data of default/register/typo"));
    assert!(cluster.roost(&["import", &file, "--replace"]).await.error().contains("--only"));
    let sound = std::fs::read_to_string(&file).unwrap();
    std::fs::write(&file, &sound[..sound.len() - 10]).unwrap();
    assert!(import(&["--replace"]).await.error().contains("cut short"));
    std::fs::write(&file, sound).unwrap();
    assert_eq!(get(&client, "r").await, "now");

    import(&["--replace", "--if-version", &version]).await.ok();
    assert_eq!(get(&client, "r").await, "then");
}

#[tokio::test]
async fn timers_that_differ_need_a_choice() {
    let cluster = Cluster::production().await;
    let client = cluster.client("nyc1-0");
    call(&client, "seatmap", "gig", "create", json!({"seats": 3})).await;
    let hold = json!({"buyer": "ada", "seats": [1], "ttl_ms": 600_000});
    call(&client, "seatmap", "gig", "hold", hold).await;
    let file = export(&cluster, "file").await;
    let import = async |options: &[&str]| {
        let command = ["import", &file, "--only", "seatmap/gig", "--replace"];
        cluster.roost(&[&command, options].concat()).await
    };
    let timers = async || inspect(&cluster, "seatmap", "gig").await["timers"].take();
    let then = timers().await;
    import(&[]).await.ok();
    assert!(timers().await == then && then != json!([]));

    client.object("seatmap", "gig").delete().await.unwrap();
    assert!(import(&[]).await.error().contains("--timers then"));
    for (choice, expected) in [("now", json!([])), ("then", then)] {
        import(&["--timers", choice]).await.ok();
        assert_eq!(timers().await, expected);
        assert_eq!(read::<Value>(&client, "seatmap", "gig", "counts").await["held"], 1);
    }
}

#[tokio::test]
async fn a_large_object_that_was_deleted_returns_within_its_confinement() {
    const LONDON: [&str; 5] = ["lon1", "lon2", "lon3", "lon4", "lon5"];

    let cluster = Cluster::dev().await;
    let client = cluster.client("lon1-0");
    for _ in 0..16 {
        call(&client, "log", "large", "append", json!({"value": "x".repeat(50_000)})).await;
    }
    let confine = LONDON.join(",");
    cluster
        .roost(&[
            "move",
            "log",
            "large",
            "lon4",
            "--pin",
            "--accept",
            "old-bytes",
            "--confine",
            &confine,
        ])
        .await
        .ok();
    let file = export(&cluster, "file").await;
    client.object("log", "large").delete().await.unwrap();

    cluster.roost(&["import", &file, "--only", "log/large"]).await.ok();
    assert_eq!(read::<Vec<Value>>(&client, "log", "large", "read").await.len(), 16);
    let log = inspect(&cluster, "log", "large").await;
    assert_eq!(
        json!([log["site"], log["pinned"], log["confined_to"]]),
        json!(["lon4", true, LONDON])
    );
}

#[tokio::test]
async fn several_objects_are_all_checked_before_any_goes_back() {
    let cluster = Cluster::production().await;
    let client = cluster.client("nyc1-0");
    for id in ["a", "b"] {
        put(&client, id, 1).await;
    }
    let file = export(&cluster, "file").await;
    client.object("register", "a").delete().await.unwrap();
    put(&client, "b", 2).await;
    let both = async || json!([get(&client, "a").await, get(&client, "b").await]);

    let import = ["import", &file, "--only", "register/a", "--only", "register/b", "--replace"];
    cluster.roost(&import[..6]).await.error();
    assert_eq!(both().await, json!([null, 2]));
    cluster.roost(&import).await.ok();
    assert_eq!(both().await, json!([1, 1]));
}
