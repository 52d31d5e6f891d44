//! Finds the members that a stopped node's data holds, and that this build lacks.

use std::collections::BTreeSet;
use std::sync::Arc;

use roost_config::ClusterConfig;
use roost_core::Node;
use roost_sdk::App;

/// Each would make writes or work wait until it is retired. Only the operator knows whether it was
/// dropped for good, or was renamed or rolled back.
pub fn unretired_members(config: &ClusterConfig, node: &Node, app: &App) -> BTreeSet<String> {
    let (mut record, build) = (config.shapes_in_use(), app.description());
    record.add_running(&build);
    let (mut gaps, mut found) = (Arc::new(record.gaps_of(&build)), BTreeSet::new());
    for shard in config.map.shard_ids() {
        roost_core::owner::stored_json(&node.shards().storage().shard_view(shard), |value| {
            // A value shows its next member once the last is retired.
            while let Some(path) = app.member_lacking_from(&value, &gaps)
                && found.insert(path.clone())
            {
                record.retire(&path);
                gaps = Arc::new(record.gaps_of(&build));
            }
        });
    }
    found
}
