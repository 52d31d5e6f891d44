//! A node that cannot save the news of a deploy still drops none of the new build's members.

use std::fs;

use roost_config::CONFIG_FILE;
use serde_json::json;

use super::shop::second::Ticket;
use super::{founded_with, replace};
use crate::harness::{call, read, until};

#[tokio::test]
async fn an_old_node_that_cannot_save_its_configuration_erases_no_member() {
    let mut cluster = founded_with("first").await;
    // No file can take the place of a folder.
    let config = cluster.dir().join("nyc2-0").join(CONFIG_FILE);
    let block = || fs::remove_file(&config).and_then(|()| fs::create_dir(&config)).ok();
    until("the file is out of reach", async || block()).await;
    replace(&mut cluster, "nyc1-0", "second").await;

    let (client, strict) = (cluster.client("nyc1-0"), cluster.strict_client("nyc3-0"));
    let move_to = async |site: &str| {
        cluster.roost(&["move", "hall", "gig@nyc1", site, "--pin"]).await.ok();
    };
    let sale = json!({"seat": 1, "buyer": "ann", "scanned": true});
    call(&client, "hall", "gig@nyc1", "buy", sale).await;
    move_to("nyc2").await;
    until("the old node has the hall, and the rewrite waits", async || {
        let reply =
            strict.object("hall", "gig@nyc1").call::<usize>("reprint", &json!({"from": 0})).await;
        match reply {
            Ok(reply) => {
                assert_ne!(reply.owner.as_deref(), Some("nyc2"), "the old build rewrote it");
                None
            }
            Err(error) => error.problem().filter(|problem| problem.code == "old_build").map(drop),
        }
    })
    .await;
    move_to("nyc1").await;
    let tickets = read::<Vec<(u32, Ticket)>>(&client, "hall", "gig@nyc1", "tickets").await;
    assert_eq!(tickets[0].1.scanned, Some(true));
}
