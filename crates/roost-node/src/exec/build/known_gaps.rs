//! What this node's build lacks, by the newest record of shapes that the node has heard of.
//!
//! A peer tells its news before it sends what a newer build has written. Saving the news may be slow
//! or fail, and a turn that ran meanwhile without it would drop that build's members. So news counts
//! here from the moment that it arrives.

use std::sync::Arc;

use roost_config::{ClusterConfig, ConfigChange};
use roost_sdk::shape::{Description, Gaps};

#[derive(Default)]
pub struct KnownGaps {
    /// A configuration with all the news so far, whether or not it has been saved.
    heard: Option<ClusterConfig>,
    /// Every peer passes each change on, mostly in the same words.
    last_news: Vec<u8>,
    /// As of a saved configuration with that many changes.
    gaps: Option<(usize, Arc<Gaps>)>,
}

impl KnownGaps {
    pub fn hear(&mut self, saved: &ClusterConfig, news: &[u8]) {
        if news == self.last_news {
            return;
        }
        self.heard.take_if(|heard| heard.change_count() < saved.change_count());
        let heard = self.heard.get_or_insert_with(|| saved.clone());
        let known = heard.change_count();
        // Whoever saves the news reports what is wrong with it.
        if heard.skim(news).is_ok() {
            self.last_news = news.into();
        }
        if may_change_gaps(heard, known) {
            self.gaps = None;
        }
    }

    pub fn of(&mut self, build: &Description, saved: &ClusterConfig) -> Arc<Gaps> {
        let changes = saved.change_count();
        self.gaps.take_if(|(as_of, _)| {
            may_change_gaps(saved, std::mem::replace(as_of, changes.max(*as_of)))
        });
        let find = || {
            let newest = self.heard.as_ref().filter(|it| it.change_count() > changes);
            let mut gaps = newest.unwrap_or(saved).shapes_in_use().gaps_of(build);
            gaps.is_upgrading = !saved.map.wire_9_in_force();
            (changes, Arc::new(gaps))
        };
        Arc::clone(&self.gaps.get_or_insert_with(find).1)
    }
}

/// A tenant's app has a record of its own. Working the gaps out again would hold up every turn.
fn may_change_gaps(config: &ClusterConfig, since: usize) -> bool {
    config.changes_after(since).iter().any(|change| !matches!(change, ConfigChange::App { .. }))
}
