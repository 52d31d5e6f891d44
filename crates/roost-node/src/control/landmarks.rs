//! Notes in the node's configuration how far a shard had come when its voters changed.
//!
//! That lies outside `data/`. So the node still refuses to help the former voters recover, and to
//! bring back what they had, after its disk has been emptied or replaced by an old copy.

use std::collections::BTreeMap;
use std::time::Duration;

use roost_core::cluster::Landmarks;

use crate::control::Control;

const PERIOD: Duration = Duration::from_millis(500);

pub(super) async fn note_changes_of_voters(node: Control) {
    let mut noted = BTreeMap::new();
    loop {
        tokio::time::sleep(PERIOD).await;
        let bases = node.with_runners(|core, _| core.shards().committed_bases()).await;
        let map = node.map();
        let changed = bases.into_iter().filter(|(shard, base)| {
            base.membership.voters != *noted.get(shard).unwrap_or(&map.shard(*shard).founders)
        });
        let changed: Vec<_> = changed.collect();
        if changed.is_empty() {
            continue;
        }
        let entries =
            changed.iter().map(|(shard, it)| (*shard, (it.position.term, it.position.index)));
        let landmarks: Landmarks = entries.collect();
        let saving = node.with_files(move |node| {
            node.folder().revise(|config| {
                config.raise_landmarks(&landmarks);
                Ok(())
            })
        });
        match saving.await {
            Ok(()) => noted.extend(
                changed.into_iter().map(|(shard, it)| (shard, it.membership.voters.clone())),
            ),
            Err(why) => tracing::warn!("cannot note that a shard's voters have changed: {why:#}"),
        }
    }
}
