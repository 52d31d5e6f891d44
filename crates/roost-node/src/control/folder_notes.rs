//! Notes what only the nodes' folders have in one of Roost's own objects, while a backup runs. An export
//! from its store has no node to ask.

use std::time::Duration;

use roost_config::{OwnSettings, SYSTEM_TENANT};
use serde::{Deserialize, Serialize};

use super::Control;
use super::bookmarks::{self, Bookmark, Order};
use crate::exec::blocks::BlockList;
use crate::reply::Problem;

/// Of the bookmark.
pub const NAME: &str = "folders";
/// Nodes take turns at random, so the first writes at once and the rest only read.
const SPREAD_PER_NODE: Duration = Duration::from_millis(10);
const RETRY_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct FolderNotes {
    pub blocks: BlockList,
    /// Each that any node has had, once.
    pub settings: Vec<OwnSettings>,
}

impl FolderNotes {
    pub fn add(&mut self, blocks: BlockList, settings: OwnSettings) {
        self.blocks.merge(blocks);
        if settings != OwnSettings::default() && !self.settings.contains(&settings) {
            self.settings.push(settings);
        }
    }
}

pub(super) async fn keep_noted(node: Control) {
    let (mut configs, mut blocks) = (node.folder().configs(), node.exec.blocks.changes());
    let mut noted = FolderNotes::default();
    loop {
        let config = configs.borrow_and_update().clone();
        blocks.mark_unchanged();
        let mut own = FolderNotes::default();
        own.add(node.exec.blocks.list(), (&node.folder().settings).into());
        if own != noted && config.backup().plan.is_some() {
            let spread = SPREAD_PER_NODE * config.nodes().count() as u32;
            tokio::time::sleep(spread.mul_f64(fastrand::f64())).await;
            match note(&node).await {
                Ok(()) => noted = own,
                Err(_) => tokio::time::sleep(RETRY_AFTER).await,
            }
            continue;
        }
        tokio::select! {
            changed = configs.changed() => if changed.is_err() { return },
            changed = blocks.changed() => if changed.is_err() { return },
        }
    }
}

async fn note(node: &Control) -> Result<(), Problem> {
    let ask = |new| bookmarks::serve(node, (SYSTEM_TENANT, ""), Order { name: NAME.into(), new });
    let Bookmark { number, text } = ask(None).await?.bookmark;
    let before: FolderNotes = serde_json::from_str(&text).unwrap_or_default();
    let mut after = before.clone();
    after.add(node.exec.blocks.list(), (&node.folder().settings).into());
    if after != before {
        let text = serde_json::to_string(&after).expect("its keys are numbers");
        ask(Some(Bookmark { number: number + 1, text })).await?;
    }
    Ok(())
}
