//! Who is let in on a real cluster, and the replacement of its keys while it serves.

use std::time::Duration;

use roost_client::{Error, Method};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Cluster, NYC, Writers, put, roost};

/// Reads one register with this token.
async fn get(cluster: &Cluster, token: Option<&str>) -> Result<Value, u16> {
    let mut target = cluster.target.clone();
    target.token = token.map(String::from);
    let client = target.client([&cluster.node("nyc3-0").url]).build().unwrap();
    let reply = client.object("register", "secret").read("get", &()).await;
    reply.map(|reply| reply.result).map_err(status)
}

fn status(error: Error) -> u16 {
    error.problem().unwrap_or_else(|| panic!("{error}")).status
}

#[tokio::test]
async fn only_a_live_token_of_the_tenant_reaches_its_objects() {
    let cluster = Cluster::production().await;
    put(&cluster.client("nyc1-0"), "secret", 7).await;
    assert_eq!(get(&cluster, None).await, Err(401));
    let expired = cluster.token(&["server", "shop", "--ttl", "0s"]).await;
    assert_eq!(get(&cluster, Some(&expired)).await, Err(401));

    let mut other_cluster = Cluster::empty();
    other_cluster.init().await;
    let foreign = other_cluster.token(&["admin", "stranger"]).await;
    assert_eq!(get(&cluster, Some(&foreign)).await, Err(401));

    let rival = cluster.token(&["server", "shop", "--tenant", "rival"]).await;
    assert_eq!(get(&cluster, Some(&rival)).await, Err(403));
    cluster.roost(&["tenant", "set", "rival", "--compiled-in", "yes"]).await.ok();
    assert_eq!(get(&cluster, Some(&rival)).await, Ok(Value::Null));
    assert_eq!(get(&cluster, cluster.target.token.as_deref()).await, Ok(json!(7)));
}

#[tokio::test]
async fn admin_calls_need_an_admin_token_and_not_even_that_injects_a_fault() {
    let cluster = Cluster::production().await;
    let as_server =
        cluster.client("nyc1-0").request::<Value>(Method::PUT, "/v1/admin/drain", &()).await;
    assert_eq!(as_server.map_err(status), Err(403));

    let admin = cluster.token(&["admin", "on-call"]).await;
    let (url, trusted) = (&cluster.node("nyc2-0").url, cluster.target.authority.as_ref().unwrap());
    let by_url = ["--url", url, "--token", &admin, "--authority", trusted.to_str().unwrap()];
    assert!(
        roost(&[&["status"], &by_url[..]].concat()).await.ok().contains("5 of 5 nodes are running")
    );

    assert!(cluster.roost(&["fault", "heal"]).await.error().contains("test bed"));
    let as_admin = cluster.builder("nyc1-0").token(admin).build().unwrap();
    let fault = as_admin.request::<Value>(Method::PUT, "/v1/admin/faults", &json!({})).await;
    assert_eq!(fault.map_err(status), Err(404));
}

#[tokio::test]
async fn a_node_of_another_cluster_is_refused_though_it_has_the_same_name_and_address() {
    let mut cluster = Cluster::production().await;
    put(&cluster.client("nyc1-0"), "secret", 7).await;
    let mut other = Cluster::empty();
    other.init_from(cluster.dir()).await;
    other.target.token = Some(other.token(&["server", "stranger"]).await);

    cluster.kill(&["nyc3-0"]).await;
    other.start(&["nyc3-0"]);
    assert_eq!(other.status_from_outcast("nyc3-0", ["register", "secret", "get"]).await, 503);
    let log = other.log("nyc3-0");
    assert!(log.contains("certificate"), "{log}");
}

#[tokio::test]
async fn the_authority_and_the_token_key_are_replaced_while_the_cluster_serves() {
    let mut cluster = Cluster::production().await;
    put(&cluster.client("nyc1-0"), "secret", 7).await;
    let old_client = cluster.builder("nyc1-0").patience(Duration::from_secs(1)).build().unwrap();
    let old_token = cluster.target.token.clone().unwrap();
    let keys = cluster.roost(&["key", "list"]).await.ok();
    let old_key = keys.lines().nth(1).unwrap().split(' ').next().unwrap();

    cluster.roost(&["certs", "new-authority"]).await.ok();
    cluster.roost(&["key", "rotate"]).await.ok();
    cluster.renew_token().await;
    let writers = Writers::start(&cluster, &["nyc1-0", "nyc4-0"]);
    assert_eq!(get(&cluster, Some(&old_token)).await, Ok(json!(7)));
    cluster.roost(&["certs", "renew"]).await.ok();
    cluster.roost(&["key", "remove", old_key]).await.ok();
    assert_eq!(get(&cluster, Some(&old_token)).await, Err(401));
    let distrust = old_client.mint_id().await.unwrap_err().to_string();
    assert!(distrust.contains("certificate"), "{distrust}");

    // Links that were open all along prove nothing of the new certificates.
    cluster.end(&NYC[..2], Signal::TERM).await;
    let folder = cluster.dir().join("nyc1-0");
    std::fs::remove_file(folder.join("node.crt")).unwrap();
    cluster.roost(&["certs", "reissue", folder.to_str().unwrap()]).await.ok();
    cluster.start(&NYC[..2]);
    cluster.until_healthy(&NYC).await;
    writers.make_progress(4).await;
    writers.verify(&cluster.client("nyc2-0")).await;
}

#[tokio::test]
async fn the_operator_moves_and_inspects_the_objects_of_any_tenant() {
    let cluster = Cluster::production().await;
    cluster.roost(&["tenant", "set", "rival", "--compiled-in", "yes"]).await.ok();
    let token = cluster.token(&["server", "shop", "--tenant", "rival"]).await;
    let client = cluster.builder("nyc1-0").token(token.clone()).build().unwrap();
    put(&client, "r", 1).await;

    cluster.roost(&["move", "register", "r", "nyc4", "--tenant", "rival"]).await.ok();
    let inspect = async |options: &[&str]| {
        cluster.roost(&[&["inspect", "register", "r", "--json"], options].concat()).await
    };
    assert_eq!(inspect(&["--tenant", "rival"]).await.json()["site"], "nyc4");
    assert_eq!(inspect(&[]).await.json()["exists"], false);
    let both = inspect(&["--tenant", "default", "--token", &token]).await.error();
    assert!(both.contains("names its own tenant"), "{both}");
}

#[tokio::test]
async fn a_tenant_that_is_added_again_admits_only_new_tokens() {
    let cluster = Cluster::production().await;
    let add_and_mint = async || {
        cluster.roost(&["tenant", "set", "rival", "--compiled-in", "yes"]).await.ok();
        cluster.token(&["server", "shop", "--tenant", "rival"]).await
    };
    let old = add_and_mint().await;
    cluster.roost(&["tenant", "remove", "rival"]).await.ok();
    let new = add_and_mint().await;
    assert!(get(&cluster, Some(&new)).await.is_ok());
    assert_eq!(get(&cluster, Some(&old)).await, Err(401));
}

#[tokio::test]
async fn a_removal_that_cannot_be_recorded_says_that_the_tokens_still_work() {
    let mut cluster = Cluster::production().await;
    cluster.kill(&NYC[2..]).await;
    let removals = [["key", "remove", "leaked"], ["tenant", "remove", "default"]];
    let (key, tenant) = tokio::join!(cluster.roost(&removals[0]), cluster.roost(&removals[1]));
    for error in [key.error(), tenant.error()] {
        assert!(error.contains("tokens may still work"), "{error}");
    }
}

#[tokio::test]
async fn a_removal_fails_until_every_node_has_heard_of_it() {
    let mut cluster = Cluster::production().await;
    let keys = cluster.roost(&["key", "list"]).await.ok();
    let old_key = keys.lines().nth(1).unwrap().split(' ').next().unwrap();
    let old_token = cluster.target.token.clone().unwrap();
    cluster.roost(&["key", "rotate"]).await.ok();
    cluster.roost(&["tenant", "set", "rival", "--compiled-in", "yes"]).await.ok();
    let removals = [["key", "remove", old_key], ["tenant", "remove", "rival"]];

    cluster.kill(&["nyc3-0"]).await;
    for removal in removals {
        let error = cluster.roost(&removal).await.error();
        assert!(error.contains("may still work") && error.contains("nyc3-0"), "{error}");
    }
    cluster.start(&["nyc3-0"]);
    cluster.until_healthy(&NYC).await;
    let (key, tenant) = tokio::join!(cluster.roost(&removals[0]), cluster.roost(&removals[1]));
    assert!(!key.ok().contains(old_key) && !tenant.ok().contains("rival"));
    assert_eq!(get(&cluster, Some(&old_token)).await, Err(401));
    assert!(cluster.roost(&["key", "remove", "typo"]).await.error().contains("no token key"));
}

#[tokio::test]
async fn a_nodes_removal_that_cannot_be_recorded_says_that_its_certificate_stays_good() {
    let mut cluster = Cluster::production().await;
    cluster.kill(&NYC[2..]).await;
    let error = cluster.roost(&["remove", NYC[4]]).await.error();
    assert!(error.contains("certificates stay good"), "{error}");
}

#[tokio::test]
#[should_panic(expected = "KNOWN BUG")]
async fn known_bug_two_nodes_that_restart_alone_take_a_forced_fence() {
    let mut cluster = Cluster::production().await;
    cluster.kill(&NYC).await;
    cluster.start(&NYC[..2]);
    for name in &NYC[..2] {
        assert!(cluster.metric(name, "process_start_time_seconds").await > 0.0);
    }
    let failure = cluster.roost(&["declare-lost", "--force", NYC[4]]).await.failure();
    assert_eq!(failure, None, "KNOWN BUG: they cannot tell whether the admin's key was removed");
}
