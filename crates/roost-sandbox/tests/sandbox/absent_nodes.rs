//! A deploy goes ahead beside nodes that cannot load it.

use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use roost_client::{Client, Method};
use serde_json::json;

use crate::deployment::{Cluster, until};

fn release(number: u32) -> String {
    format!(
        r#"
        import {{ app, read }} from "roost-sdk";
        export default app({{ classes: {{ sign: class {{ get = read({{}}, () => {number}); }} }} }});
        "#
    )
}

async fn release_in(cluster: &Cluster, site: &str) -> u32 {
    cluster.client.object("sign", &format!("s@{site}")).read("get", &()).await.unwrap().result
}

#[tokio::test]
async fn a_deploy_does_not_wait_out_a_hung_disk() {
    /// How long the command waits for most nodes.
    const WHOLE_LIMIT: Duration = Duration::from_secs(120);

    let cluster = Cluster::start(&[]).await;
    cluster.deploy(&release(1), &[]).await.unwrap();
    // To read a pipe that nobody writes takes for ever, and the next release has the same engine.
    let folder = cluster.path(&cluster.nodes[4].name).join("releases");
    for file in Vec::from_iter(fs::read_dir(folder).unwrap().map(|it| it.unwrap().path())) {
        fs::remove_file(&file).unwrap();
        assert!(Command::new("mkfifo").arg(file).status().unwrap().success());
    }
    let began = Instant::now();
    let said = cluster.deploy(&release(2), &[]).await.unwrap();
    assert!(began.elapsed() < WHOLE_LIMIT && said.contains(&cluster.nodes[4].name), "{said}");
    assert_eq!(release_in(&cluster, "a").await, 2);
    cluster.kill(4);
    cluster.stop().await;
}

#[tokio::test]
async fn a_deploy_goes_ahead_while_a_metro_with_half_of_the_nodes_is_down() {
    let metros = [("west", 3, 0), ("mid", 3, 20), ("east", 6, 45)];
    let places = Vec::from_iter(metros.iter().flat_map(|&(metro, count, lon)| {
        (0..count).map(move |nth| (format!("{metro}{nth}"), lon))
    }));
    let sites = places.iter().map(|(name, lon)| json!({"name": name, "lat": 0, "lon": lon}));
    let rtt_ms_from = |lon: u32| Vec::from_iter(places.iter().map(|it| lon.abs_diff(it.1)));
    let rtt_ms = Vec::from_iter(places.iter().map(|it| rtt_ms_from(it.1)));
    let topology = tempfile::NamedTempFile::new().unwrap();
    let world = json!({"sites": Vec::from_iter(sites), "rtt_ms": rtt_ms});
    fs::write(&topology, world.to_string()).unwrap();
    let cluster = Cluster::start_in(topology.path().to_str().unwrap(), &[]).await;
    cluster.deploy(&release(1), &[]).await.unwrap();
    for (nth, _) in cluster.nodes.iter().enumerate().filter(|it| it.1.site.starts_with("east")) {
        cluster.kill(nth);
    }
    let said = cluster.deploy(&release(2), &[]).await.unwrap();
    assert!(said.contains("east0"), "{said}");
    assert_eq!(release_in(&cluster, "west0").await, 2);
    cluster.stop().await;
}

#[tokio::test]
async fn a_node_is_neither_healthy_nor_ready_until_it_has_the_app() {
    let mut cluster = Cluster::start(&[]).await;
    cluster.deploy(&release(1), &[]).await.unwrap();
    let client = Client::builder([&cluster.nodes[4].url]).without_retries().build().unwrap();
    let says = async |path| {
        client.request_bytes(Method::GET, path, &()).await.map_err(|it| it.to_string())
    };
    cluster.kill(4);
    until("it is down", async || says("/healthz").await.is_err()).await;
    // It can keep no file there.
    let folder = cluster.path(&cluster.nodes[4].name).join("releases");
    fs::remove_dir_all(&folder).and_then(|()| fs::write(&folder, "")).unwrap();
    cluster.restart(4);
    for path in ["/healthz", "/readyz"] {
        let lacks_it = async || says(path).await.unwrap_err().contains("has yet to load an app");
        until("the app is all that it lacks", lacks_it).await;
    }

    fs::remove_file(&folder).unwrap();
    until("it is ready", async || says("/readyz").await.is_ok()).await;
    assert_eq!(client.object("sign", "s@a").read::<u32>("get", &()).await.unwrap().result, 1);
    cluster.stop().await;
}
