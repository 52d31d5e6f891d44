//! Deploys that change a class's `expireAfter`.

use futures_util::future::join_all;
use roost_client::Method;
use serde_json::{Value, json};

use crate::deployment::{Cluster, until};

fn basket(minutes: u64) -> String {
    format!(
        r#"
        import {{ app, cell, expireAfter, read, t, write }} from "roost-sdk";
        class Basket {{
          life = expireAfter({minutes} * 60_000);
          full = cell(t.boolean(), false);
          fill = write({{}}, () => this.full.set(true));
          get = read({{}}, () => this.full.get());
        }}
        export default app({{ classes: {{ basket: Basket }} }});
        "#
    )
}

async fn fill(cluster: &Cluster, id: &str) {
    cluster.client.object("basket", id).call::<Value>("fill", &()).await.unwrap();
}

async fn is_full(cluster: &Cluster, id: &str) -> bool {
    cluster.client.object("basket", id).read("get", &()).await.unwrap().result
}

async fn past_spans(cluster: &Cluster) -> Value {
    let charter = cluster.client.request::<Value>(Method::GET, "/v1/admin/charter/agreed", &());
    charter.await.unwrap()["apps"]["default"]["past_spans"].take()
}

#[tokio::test]
async fn a_shorter_span_leaves_an_object_what_it_was_given_since_its_last_write() {
    let cluster = Cluster::start(&[]).await;
    cluster.deploy(&basket(60), &[]).await.unwrap();
    fill(&cluster, "early").await;
    cluster.deploy(&basket(24 * 60), &[]).await.unwrap();
    assert_eq!(past_spans(&cluster).await, Value::Null);
    cluster.run(&["rollback"]).await.unwrap();
    fill(&cluster, "late").await;

    let restored = Cluster::start(&[]).await;
    let file = restored.path("export").display().to_string();
    cluster.run(&["export", &file]).await.unwrap();
    restored.run(&["import", &file]).await.unwrap();
    restored.resume().await;

    for (cluster, which) in [(cluster, "first"), (restored, "restored")] {
        cluster.skip_two_hours().await;
        until("the late one has had its hour", async || !is_full(&cluster, "late").await).await;
        assert!(is_full(&cluster, "early").await, "the {which} cluster forgot its day");
        cluster.stop().await;
    }
}

async fn full_ones(cluster: &Cluster, ids: &[String]) -> Vec<bool> {
    join_all(ids.iter().map(|id| is_full(cluster, id))).await
}

#[tokio::test]
async fn an_import_leaves_the_objects_of_a_trial_its_longer_span() {
    let (cluster, ids) =
        (Cluster::start(&[]).await, Vec::from_iter((0..40).map(|it| format!("b{it}"))));
    cluster.deploy(&basket(60), &[]).await.unwrap();
    join_all(ids.iter().map(|id| fill(&cluster, id))).await;
    cluster.deploy(&basket(24 * 60), &["--share", "50%"]).await.unwrap();

    let restored = Cluster::start(&[]).await;
    let file = restored.path("export").display().to_string();
    cluster.run(&["export", &file]).await.unwrap();
    restored.run(&["import", &file]).await.unwrap();
    restored.resume().await;

    let mut left = Vec::new();
    for cluster in [cluster, restored] {
        cluster.skip_two_hours().await;
        until("some have expired", async || full_ones(&cluster, &ids).await.contains(&false)).await;
        left.push(cluster);
    }
    until("both have expired the same", async || {
        let kept = full_ones(&left[1], &ids).await;
        assert!(kept.contains(&true), "the trial's objects lost their day");
        kept == full_ones(&left[0], &ids).await
    })
    .await;
    join_all(left.into_iter().map(Cluster::stop)).await;
}

#[tokio::test]
async fn an_import_under_a_release_with_a_shorter_span_leaves_an_object_its_own() {
    let cluster = Cluster::start(&[]).await;
    cluster.deploy(&basket(60), &[]).await.unwrap();
    fill(&cluster, "early").await;
    cluster.deploy(&basket(24 * 60), &[]).await.unwrap();
    for filter in [&[][..], &["--class", "basket"]] {
        let restored = Cluster::start(&[]).await;
        restored.deploy(&basket(60), &[]).await.unwrap();
        let file = restored.path("export").display().to_string();
        cluster.run(&[&["export", &file], filter].concat()).await.unwrap();
        restored.run(&["import", &file]).await.unwrap();
        restored.resume().await;
        fill(&restored, "late").await;
        restored.skip_two_hours().await;
        until("the late one has had its hour", async || !is_full(&restored, "late").await).await;
        assert!(is_full(&restored, "early").await, "it lost its day, with {filter:?}");
        restored.stop().await;
    }
    cluster.stop().await;
}

#[tokio::test]
async fn a_read_that_migrates_does_not_begin_a_first_span() {
    const SPAN: &str = "life = expireAfter(60 * 60_000);";
    let cluster = Cluster::start(&[]).await;
    cluster.deploy(&basket(60).replace(SPAN, ""), &[]).await.unwrap();
    fill(&cluster, "early").await;
    let members = format!("{SPAN} up = migration({{ schema: 2 }}, () => this.full.set(true));");
    let migrating = basket(60).replace(SPAN, &members).replace("{ app,", "{ app, migration,");
    cluster.deploy(&migrating, &[]).await.unwrap();
    assert!(is_full(&cluster, "early").await);
    fill(&cluster, "late").await;

    cluster.skip_two_hours().await;
    until("the late one has had its hour", async || !is_full(&cluster, "late").await).await;
    assert!(is_full(&cluster, "early").await, "a read gave it the span");
    cluster.stop().await;
}

#[tokio::test]
async fn an_import_brings_no_object_while_a_running_node_lacks_its_spans() {
    let cluster = Cluster::start(&[]).await;
    cluster.deploy(&basket(24 * 60), &[]).await.unwrap();
    fill(&cluster, "early").await;
    let restored = Cluster::start(&[]).await;
    restored.deploy(&basket(60), &[]).await.unwrap();
    let file = restored.path("export").display().to_string();
    cluster.run(&["export", &file]).await.unwrap();
    cluster.stop().await;

    // A node acts on no change that it cannot save.
    let charter = restored.path(&restored.nodes[4].name).join("charter.json");
    std::fs::remove_file(&charter).unwrap();
    std::fs::create_dir(&charter).unwrap();
    let mut refusal = String::new();
    until("a run goes through the other nodes", async || {
        refusal = restored.run(&["import", &file]).await.unwrap_err();
        !refusal.contains("charter_unchanged")
    })
    .await;
    assert!(refusal.contains("could expire") && refusal.contains("nothing was"), "{refusal}");
    std::fs::remove_dir(&charter).unwrap();
    restored.run(&["import", &file]).await.unwrap();
    restored.resume().await;
    assert!(is_full(&restored, "early").await);
    restored.stop().await;
}

#[tokio::test]
async fn a_file_from_0_3_0_is_refused_until_its_unknown_spans_are_accepted() {
    let cluster = Cluster::start(&[]).await;
    cluster.deploy(&basket(60), &[]).await.unwrap();
    fill(&cluster, "early").await;
    cluster.deploy(&basket(24 * 60), &[]).await.unwrap();
    let export = cluster.run(&["export", "-", "--class", "basket"]).await.unwrap();
    cluster.stop().await;

    let restored = Cluster::start(&[]).await;
    restored.deploy(&basket(60), &[]).await.unwrap();
    let file = restored.path("export").display().to_string();
    let [header, record, _] = Vec::from_iter(export.lines())[..] else { panic!("{export}") };
    let mut header: Value = serde_json::from_str(header).unwrap();
    let app = header["apps"]["default"].as_object_mut().unwrap();
    app.retain(|member, _| member != "running" && member != "other_files");
    let lines = format!("{header}\n{record}\n");
    let digest = ring::digest::digest(&ring::digest::SHA256, lines.as_bytes());
    let sha256 = String::from_iter(digest.as_ref().iter().map(|byte| format!("{byte:02x}")));
    std::fs::write(&file, format!("{lines}{}\n", json!({"objects": 1, "sha256": sha256}))).unwrap();
    let refusal = restored.run(&["import", &file]).await.unwrap_err();
    assert!(refusal.contains("--accept unknown-expiry") && !is_full(&restored, "early").await);
    restored.deploy(&basket(24 * 60), &[]).await.unwrap();
    restored.run(&["import", &file, "--accept", "unknown-expiry"]).await.unwrap();
    restored.resume().await;
    // An object of another class, which has only an hour, shows when expiry has run.
    let control = "class Brief extends Basket { life = expireAfter(3_600_000); }
        export default app({ classes: { brief: Brief,";
    let with_control = basket(24 * 60).replace("export default app({ classes: {", control);
    restored.deploy(&with_control, &[]).await.unwrap();
    let brief = restored.client.object("brief", "late");
    brief.call::<Value>("fill", &()).await.unwrap();
    restored.skip_two_hours().await;
    until("it has had its hour", async || !brief.read::<bool>("get", &()).await.unwrap().result)
        .await;
    assert!(is_full(&restored, "early").await);
    restored.stop().await;
}
