//! A deploy that adds `expire_after` applies to the objects that exist, once every node has it.

use std::path::Path;
use std::time::Duration;

use roost_sdk::{App, Cell, State, class};

use crate::cluster::{Cluster, FOLDER_VARIABLE, SITES, eventually};

/// A node whose folder has this file runs the later build.
const LATER_BUILD: &str = "later-build";

macro_rules! memo {
    ($build:ident $(, $lifetime:expr)?) => {
        #[derive(State)]
        struct $build {
            is_kept: Cell<bool>,
        }

        #[class(name = "memo" $(, expire_after = $lifetime)?)]
        impl $build {
            pub fn keep(&mut self) {
                self.is_kept.set(&true);
            }

            pub fn is_kept(&self) -> bool {
                self.is_kept.get()
            }
        }
    };
}

memo!(LastingMemo);
memo!(ShortMemo, Duration::from_millis(1));

pub fn add_to(app: App) -> App {
    let folder = std::env::var_os(FOLDER_VARIABLE);
    match folder.is_some_and(|folder| Path::new(&folder).join(LATER_BUILD).exists()) {
        true => app.with_class::<ShortMemo>(),
        false => app.with_class::<LastingMemo>(),
    }
}

#[tokio::test]
async fn a_new_expiry_deletes_an_old_object_once_every_node_has_it() {
    let mut cluster = Cluster::start().await;
    let memo = async |cluster: &Cluster, method: &str| {
        cluster.client(0).send("POST", &format!("/v1/objects/memo/m@a/{method}"), "{}").await
    };
    eventually("it is written", async || memo(&cluster, "keep").await.status == 200).await;
    for node in 0..SITES.len() {
        let is_kept = async || memo(&cluster, "is_kept").await.json["result"] == true;
        eventually("it is kept while a node has the earlier build", is_kept).await;
        cluster.stop(node).await;
        std::fs::write(cluster.folder(node).join(LATER_BUILD), "").unwrap();
        cluster.spawn(node);
        cluster.until_healthy(node).await;
    }
    eventually("it has expired", async || memo(&cluster, "is_kept").await.json["result"] == false)
        .await;
}
