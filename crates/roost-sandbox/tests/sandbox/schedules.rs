//! A schedule's method is called once at each time, through failovers, deploys and a restore.

use std::time::{Duration, SystemTime};

use serde_json::Value;

use crate::deployment::{Cluster, until};

fn office(cron: &str, version: u32) -> String {
    format!(
        r#"
        import {{ app, list, read, t, write }} from "roost-sdk";
        const schedule = {{ cron: "{cron}", timeZone: "Asia/Kathmandu", id: "main" }};
        class Office {{
          times = list(t.int());
          open = write({{ allow: "internal", schedule }}, () => {{ this.times.push(Date.now()); }});
          all = read({{}}, () => [...this.times]);
          version = read({{}}, () => {version});
        }}
        export default app({{ classes: {{ office: Office }} }});
        "#
    )
}

async fn times(cluster: &Cluster) -> Vec<u64> {
    cluster.client.object("office", "main").read("all", &()).await.unwrap().result
}

fn now() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap()
}

#[tokio::test]
async fn a_time_that_comes_as_its_owner_dies_has_one_call_however_often_the_app_is_deployed() {
    let mut cluster = Cluster::start(&[]).await;
    cluster.deploy(&office("0 0 29 2 *", 1), &[]).await.unwrap();
    let client = cluster.client.clone();
    let read = async || client.object("office", "main").read::<u32>("version", &()).await.unwrap();
    until("its timer is set", async || read().await.version > 0).await;

    // Once a minute, so a machine that is too slow for the first time only waits longer.
    let due = now().as_secs() + 5;
    let cron = format!("{} * * * * *", due % 60);
    cluster.deploy(&office(&cron, 2), &[]).await.unwrap();
    let owner = cluster.node_in(read().await.owner.as_ref());
    tokio::time::sleep(Duration::from_secs(due).saturating_sub(now())).await;
    cluster.kill(owner);
    until("it is called", async || !times(&cluster).await.is_empty()).await;
    cluster.restart(owner);
    cluster.deploy(&office(&cron, 3), &[]).await.unwrap();
    cluster.run(&["rollback"]).await.unwrap();

    let times = times(&cluster).await;
    let minutes = Vec::from_iter(
        times.iter().map(|it| (it / 1000).checked_sub(due).expect("it is early") / 60),
    );
    assert!(minutes.is_sorted_by(|a, b| a < b), "{times:?}");
}

#[tokio::test]
async fn a_schedule_makes_no_object_in_the_way_of_an_import_and_goes_on_after_it() {
    let (old, new) = tokio::join!(Cluster::start(&[]), Cluster::start(&[]));
    old.deploy(&office("* * * * * *", 1), &[]).await.unwrap();
    until("it has begun", async || !times(&old).await.is_empty()).await;
    let (first, file) = (times(&old).await[0], old.path("export").display().to_string());
    old.run(&["export", &file]).await.unwrap();
    new.run(&["import", &file]).await.unwrap();
    new.resume().await;

    let restored = times(&new).await;
    assert_eq!(restored[0], first);
    until("it goes on", async || times(&new).await.len() > restored.len()).await;
    let failed = new.run(&["failed", "list", "--json"]).await.unwrap();
    assert_eq!(serde_json::from_str::<Value>(&failed).unwrap(), Value::Array(Vec::new()));
}
