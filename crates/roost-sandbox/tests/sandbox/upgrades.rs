//! Deploys, rollbacks and imports of apps whose history began before an upgrade, or in another cluster.

use roost_client::Method;
use serde_json::Value;

use crate::deployment::Cluster;

fn hall(members: &str) -> String {
    format!(
        r#"
        import {{ app, expireAfter, migration, read, t, table, write }} from "roost-sdk";
        class Hall {{ {members} get = read({{}}, () => 1); }}
        export default app({{ classes: {{ hall: Hall }} }});
        "#
    )
}

async fn export(cluster: &Cluster) -> String {
    let file = cluster.path("export").display().to_string();
    cluster.run(&["export", &file]).await.unwrap();
    file
}

async fn app_of(cluster: &Cluster) -> Value {
    let charter = cluster.client.request::<Value>(Method::GET, "/v1/admin/charter/agreed", &());
    charter.await.unwrap()["apps"]["default"].take()
}

#[tokio::test]
async fn an_argument_that_came_back_is_waited_for_after_an_upgrade_and_after_an_import() {
    const ARGUMENT: &str = "hall.lapse().refund";
    let [without, with] = ["", "refund: t.optional(t.int())"].map(|args| {
        hall(&format!(
            r#"sold = table(t.int(), t.int()); sell = write({{}}, () => this.sold.set(1, 1));
            lapse = write({{ args: {{ {args} }}, allow: "internal" }}, () => {{}});"#
        ))
    });
    let cluster = Cluster::start_upgrading().await;
    let is_waited_for = async || cluster.deploy(&without, &[]).await.unwrap().contains(ARGUMENT);
    cluster.deploy(&with, &[]).await.unwrap();
    cluster.run(&["retire", ARGUMENT]).await.unwrap();
    cluster.deploy(&with, &[]).await.unwrap();
    cluster.run(&["finish-upgrade"]).await.unwrap();
    assert!(is_waited_for().await, "a retirement from before the upgrade still counts");

    cluster.run(&["retire", ARGUMENT]).await.unwrap();
    assert!(!is_waited_for().await);
    cluster.client.object("hall", "h").call::<Value>("sell", &()).await.unwrap();
    let (file, restored) = (export(&cluster).await, Cluster::start(&[]).await);
    restored.deploy(&with, &[]).await.unwrap();
    restored.run(&["import", &file]).await.unwrap();
    restored.resume().await;
    let said = restored.deploy(&without, &[]).await.unwrap();
    assert!(said.contains(ARGUMENT), "the file's retirement counts here: {said}");
    restored.stop().await;
    cluster.stop().await;
}

#[tokio::test]
async fn a_longer_span_can_be_rolled_back_before_the_upgrade_is_finished() {
    let [short, long] = [1, 2].map(|days| hall(&format!("life = expireAfter({days} * 86400000);")));
    let cluster = Cluster::start_upgrading().await;
    cluster.deploy(&short, &[]).await.unwrap();
    let live = app_of(&cluster).await["live"].take();
    for share in ["1%", "100%"] {
        cluster.deploy(&long, &["--share", "50%"]).await.unwrap();
        cluster.deploy(&long, &["--share", share]).await.unwrap();
        cluster.run(&["rollback"]).await.unwrap();
        let app = app_of(&cluster).await;
        assert_eq!((&app["live"], &app["trial"]), (&live, &Value::Null));
    }
    cluster.stop().await;
}

#[tokio::test]
async fn an_internal_argument_of_any_json_is_listed_unless_it_is_retired_and_still_gone() {
    const ARGUMENT: &str = "hall.lapse().note";
    let [without, with] = ["", "note: t.json()"].map(|args| {
        hall(&format!(r#"lapse = write({{ args: {{ {args} }}, allow: "internal" }}, () => {{}});"#))
    });
    let cluster = Cluster::start(&[]).await;
    let is_waited_for = async || cluster.deploy(&without, &[]).await.unwrap().contains(ARGUMENT);
    for _ in 0..2 {
        cluster.deploy(&with, &[]).await.unwrap();
        assert!(is_waited_for().await);
        cluster.run(&["retire", ARGUMENT]).await.unwrap();
        assert!(!is_waited_for().await);
    }
    cluster.stop().await;
}

#[tokio::test]
async fn a_rollback_that_goes_too_far_can_be_undone() {
    let cluster = Cluster::start(&[]).await;
    let live =
        async || cluster.releases().await["releases"][0]["release"].as_str().unwrap().to_owned();
    let mut ids = Vec::new();
    for edition in 0..3 {
        cluster
            .deploy(&hall(&format!("edition = read({{}}, () => {edition});")), &[])
            .await
            .unwrap();
        ids.push(live().await);
    }
    for nth in [0, 1, 2] {
        cluster.run(&["rollback", &ids[nth]]).await.unwrap();
        assert_eq!(live().await, ids[nth]);
        assert_eq!(cluster.releases().await["releases"].as_array().unwrap().len(), 3);
    }
    cluster.run(&["rollback"]).await.unwrap();
    assert_eq!(live().await, ids[1]);
    cluster.stop().await;
}

#[tokio::test]
async fn an_import_is_refused_if_a_higher_schema_could_not_read_its_keys() {
    let second = Cluster::start(&[]).await;
    let more = "sold = table(t.enum('floor', 'vip'), t.int());";
    let fewer = "up = migration({ schema: 2 }, () => {}); sold = table(t.enum('floor'), t.int());";
    second.deploy(&hall(fewer), &[]).await.unwrap();
    for first in [Cluster::start(&[]).await, Cluster::start_upgrading().await] {
        first.deploy(&hall(more), &[]).await.unwrap();
        let refusal = second.run(&["import", &export(&first).await]).await.unwrap_err();
        assert!(refusal.contains("`hall.sold` may have keys"), "{refusal}");
        first.stop().await;
    }
    second.stop().await;
}

#[tokio::test]
async fn an_import_must_retire_an_optional_member_that_a_higher_schema_lacks() {
    let (first, second) = (Cluster::start(&[]).await, Cluster::start(&[]).await);
    let seats = |more| format!("sold = table(t.int(), t.object({{ to: t.string(), {more} }}));");
    first.deploy(&hall(&seats("note: t.optional(t.string())")), &[]).await.unwrap();
    let risen = format!("up = migration({{ schema: 2 }}, () => {{}}); {}", seats(""));
    second.deploy(&hall(&risen), &[]).await.unwrap();
    let file = export(&first).await;
    let refusal = second.run(&["import", &file]).await.unwrap_err();
    assert!(refusal.contains("without `hall.sold.note`"), "{refusal}");
    second.run(&["import", &file, "--retire", "hall.sold.note"]).await.unwrap();
    second.resume().await;
    first.stop().await;
    second.stop().await;
}
