//! `roost resume` opens a tenant only with all of its file and all that it rested on, or names what it lacks.

use roost_client::Method;
use roost_config::ClusterConfig;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::backup::sealed;
use crate::harness::{Cluster, NYC, call, get, put, read, until};
use crate::restore_outcomes::export;
use crate::unfinished_imports::begin_import;

fn header_of(file: &str) -> Value {
    serde_json::from_str(std::fs::read_to_string(file).unwrap().lines().next().unwrap()).unwrap()
}

fn rewrite_header(file: &str, change: impl FnOnce(&mut Value)) {
    let (text, mut header) = (std::fs::read_to_string(file).unwrap(), header_of(file));
    let lines = Vec::from_iter(text.lines());
    change(&mut header);
    std::fs::write(file, sealed(&header.to_string(), &lines[1..lines.len() - 1])).unwrap();
}

fn millis_of(time: &Value) -> u64 {
    let time = humantime::parse_rfc3339(time.as_str().unwrap()).unwrap();
    time.duration_since(std::time::UNIX_EPOCH).unwrap().as_millis() as u64
}

#[tokio::test]
async fn no_tenant_is_resumed_of_which_nothing_was_imported() {
    let (old, mut new) = tokio::join!(Cluster::production(), Cluster::dev());
    put(&old.client("nyc1-0"), "r", "sold").await;
    let (file, away) = (export(&old, "file").await, ["nyc5-0", "lon4-0", "lon5-0"]);
    new.kill(&away).await;
    for line in [&["import", &file, "--dry-run"][..], &["import", &file]] {
        assert!(new.roost(line).await.error().contains("start or remove these nodes"));
    }
    new.start(&away);
    new.until_healthy(&away).await;
    assert!(new.roost(&["resume"]).await.error().contains("nothing has been imported"));

    // As a run leaves it that is killed once it has shut the tenant.
    let admin = new.client("lon1-0");
    let shut =
        json!({"map": {"Restore": {"tenant": "default", "stage": {"stage": "shut", "since": 1}}}});
    until("no node's own change overtakes it", async || {
        let config: ClusterConfig =
            admin.request(Method::GET, "/v1/admin/charter/agreed", &()).await.unwrap();
        let proposal = json!({"after": config.change_count(), "amendment": shut});
        admin.request::<()>(Method::PUT, "/v1/admin/amendments", &proposal).await.ok()
    })
    .await;
    assert!(new.roost(&["resume"]).await.error().contains("unfinished-import"));
    new.roost(&["import", &file]).await.ok();
    new.resume().await;
    assert_eq!(get(&admin, "r").await, "sold");
}

#[tokio::test]
async fn an_import_fails_beside_a_node_that_may_be_running_and_cannot_be_told() {
    let (old, mut new) = tokio::join!(Cluster::production(), Cluster::production());
    let file = export(&old, "file").await;
    new.signal(NYC[4], Signal::STOP);
    let refusal = new.roost(&["import", &file]).await.error();
    assert!(refusal.contains("silent-nodes") && refusal.contains(NYC[4]), "{refusal}");
    new.kill(&NYC[4..]).await;
    new.roost(&["import", &file]).await.ok();
}

#[tokio::test]
async fn giving_up_one_tenants_import_leaves_anothers_to_be_finished() {
    let (old, new) = tokio::join!(Cluster::production(), Cluster::production());
    let client_of = async |cluster: &Cluster, tenant| {
        cluster.roost(&["tenant", "set", tenant, "--compiled-in", "yes"]).await.ok();
        let token = cluster.token(&["server", "test", "--tenant", tenant]).await;
        cluster.builder("nyc1-0").token(token).build().unwrap()
    };
    for tenant in ["north", "south"] {
        let client = client_of(&old, tenant).await;
        call(&client, "seatmap", "hall", "create", json!({"seats": 3})).await;
        let hold = json!({"buyer": "ada", "seats": [1], "ttl_ms": 600_000});
        call(&client, "seatmap", "hall", "hold", hold).await;
    }
    put(&client_of(&old, "north").await, "pinned", 1).await;
    old.roost(&["move", "register", "pinned", "nyc4", "--pin", "--tenant", "north"]).await.ok();
    let text = old.roost(&["export", "-"]).await.ok().replace(r#""nyc4""#, r#""mars""#);
    let (lines, file) =
        (Vec::from_iter(text.lines()), new.dir().join("file").display().to_string());
    std::fs::write(&file, sealed(lines[0], &lines[1..lines.len() - 1])).unwrap();
    let (north, south) = (client_of(&new, "north").await, client_of(&new, "south").await);

    new.roost(&["import", &file]).await.error();
    let resume_north = ["resume", "--tenant", "north", "--accept", "unfinished-import"];
    assert!(new.roost(&resume_north[..3]).await.error().contains("north/seatmap/hall"));
    assert!(new.roost(&resume_north).await.ok().contains("Not restored: north/seatmap/hall"));
    call(&north, "seatmap", "hall", "create", json!({"seats": 5})).await;
    assert!(
        new.roost(&["resume", "--tenant", "south"]).await.error().contains("unfinished-import")
    );

    new.roost(&["import", &file]).await.ok();
    new.resume().await;
    assert_eq!(read::<Value>(&south, "seatmap", "hall", "counts").await["held"], 1);
    assert_eq!(read::<Value>(&north, "seatmap", "hall", "counts").await["free"], 5);
    export(&new, "no object is left partly imported").await;
}

#[tokio::test]
async fn a_backups_export_has_its_blocks_and_the_places_of_each_and_resume_asks_for_a_new_backup() {
    let (old, new) = tokio::join!(Cluster::production(), Cluster::production());
    let [store, next_store, file] =
        ["store", "next", "file"].map(|it| new.dir().join(it).display().to_string());
    let each = ["each", "log", "append", "--args", r#"{"value": "bonus"}"#];
    old.roost(&["block", "register.put"]).await.ok();
    old.roost(&["backup", "start", &store]).await.ok();
    old.roost(&["tenant", "set", "default", "--requests-per-second", "9000"]).await.ok();
    call(&old.client("nyc1-0"), "log", "l", "append", json!({"value": "joined"})).await;
    old.roost(&each).await.ok();
    until("the store has all of that", async || {
        let export = ["export", &file, "--from", &store, "--at", "latest", "--tenant", "default"];
        old.roost(&export).await.has_succeeded().then_some(())?;
        let surroundings = header_of(&file)["surroundings"].to_string();
        let is_finished = surroundings.contains(r#"is_listed\":true"#);
        (is_finished && surroundings.contains("register.put")).then_some(())
    })
    .await;

    new.roost(&["import", &file]).await.ok();
    let status = new.status().await;
    assert_eq!(status["blocks"][0]["handler"], "register.put");
    // A client's stamps may have put requests from before the cut's time after the cut.
    let since = status["restored"]["default"]["since"].as_u64().unwrap();
    assert!(since + 750 <= millis_of(&header_of(&file)["began"]));

    let refusal = new.roost(&["resume"]).await.error();
    assert!(
        refusal.contains("no-backup") && refusal.contains("--requests-per-second 9000"),
        "{refusal}"
    );
    new.roost(&["backup", "start", &next_store]).await.ok();
    new.roost(&["resume", "--accept", "missing-settings"]).await.ok();
    assert!(new.roost(&each).await.remarks().contains("This has been done"));
    assert_eq!(
        read::<Value>(&new.client("nyc1-0"), "log", "l", "read").await,
        json!(["joined", "bonus"])
    );
}

#[tokio::test]
async fn a_file_that_does_not_say_what_its_tenant_had_raises_doubts() {
    let (old, new) = tokio::join!(Cluster::production(), Cluster::production());
    let client = old.client("nyc1-0");
    call(&client, "seatmap", "hall", "create", json!({"seats": 3})).await;
    old.roost(&["block", "seatmap.lapse"]).await.ok();
    call(&client, "seatmap", "hall", "hold", json!({"buyer": "ada", "seats": [1], "ttl_ms": 1}))
        .await;
    let is_kept =
        async || old.roost(&["failed", "list"]).await.ok().contains("blocked").then_some(());
    until("its timer is kept", is_kept).await;
    let file = export(&old, "file").await;
    rewrite_header(&file, |header| drop(header.as_object_mut().unwrap().remove("surroundings")));

    assert!(new.roost(&["import", &file]).await.error().contains("blocked-work"));
    new.roost(&["import", &file, "--accept", "blocked-work"]).await.ok();
    assert!(new.roost(&["resume"]).await.error().contains("unknown-setup"));
}

#[tokio::test]
async fn a_file_from_clocks_that_were_ahead_never_gives_the_time_of_the_import_as_since() {
    let (old, new) = tokio::join!(Cluster::production(), Cluster::production());
    put(&old.client("nyc1-0"), "r", 1).await;
    let file = export(&old, "file").await;
    let true_time = header_of(&file)["began"].take();
    rewrite_header(&file, |header| {
        let ahead = std::time::Duration::from_millis(millis_of(&true_time) + 3_600_000);
        header["began"] =
            humantime::format_rfc3339_millis(std::time::UNIX_EPOCH + ahead).to_string().into();
        header["tenants"]["default"] = (ahead.as_millis() as u64).into();
    });
    new.roost(&["import", &file, "--clocks-are-right"]).await.ok();
    assert!(
        new.status().await["restored"]["default"]["since"].as_u64() < Some(millis_of(&true_time))
    );
    new.roost(&["resume", "--since", true_time.as_str().unwrap()]).await.ok();
}

#[tokio::test]
async fn an_export_in_the_middle_of_an_import_does_not_pass_for_whole() {
    let (old, middle, new) =
        tokio::join!(Cluster::production(), Cluster::production(), Cluster::production());
    put(&old.client("nyc1-0"), "r", "sold").await;
    begin_import(&middle.admin("nyc1-0").await, &export(&old, "first").await).await;
    let file = middle.dir().join("second").display().to_string();
    assert!(middle.roost(&["export", &file]).await.error().contains("unfinished-import"));
    assert!(!std::path::Path::new(&file).exists());
    middle.roost(&["export", &file, "--accept", "unfinished-import"]).await.ok();
    new.roost(&["import", &file]).await.ok();
    assert!(new.roost(&["resume"]).await.error().contains("unfinished-import"));
}
