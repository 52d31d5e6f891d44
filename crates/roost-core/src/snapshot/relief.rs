//! Sends a gateway's snapshot reads to a follower, once it would send their owner very many.
//!
//! A hot object's buyers are ahead of every copy, and a large metro has more sites than a shard has
//! members. Four followers can share what would fill the one owner. A few reads go straight to the owner,
//! since a follower of a quiet shard hears of a commit late and would only send them on.

use std::time::Duration;

use roost_raft::Shards;
use roost_types::Context;
use roost_types::collections::Map;
use roost_types::ids::{NodeId, ShardId};
use roost_types::time::Instant;

use crate::route::Router;

/// A follower is asked once a shard has had this many reads within one window, and in the next window.
const MANY_READS: u32 = 200;
const WINDOW: Duration = Duration::from_millis(400);
/// A follower may be this much further than the owner, which would have to ask its followers first.
const LONGEST_DETOUR: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct OwnerRelief {
    by_shard: Map<ShardId, ForwardedReads>,
}

#[derive(Default)]
struct ForwardedReads {
    count: u32,
    window_end: Instant,
    many_until: Instant,
    last_asked: Option<NodeId>,
    /// How often that one has failed a read. It picks the next.
    failures: usize,
}

impl OwnerRelief {
    /// Counts a read that is about to go to the shard's leader. Returns the follower to ask instead.
    pub fn follower_to_ask(
        &mut self,
        cx: &Context,
        (shards, router): (&Shards, &mut Router),
        shard: ShardId,
    ) -> Option<NodeId> {
        let (now, reads) = (cx.now.instant, self.by_shard.entry(shard).or_default());
        if reads.window_end <= now {
            (reads.count, reads.window_end) = (0, now + WINDOW);
        }
        reads.count += 1;
        if reads.count >= MANY_READS {
            reads.many_until = reads.window_end + WINDOW;
        }
        if reads.many_until <= now {
            return None;
        }
        let owner = router.leading_site(cx, shards, shard)?;
        let furthest = cx.measured_rtt(cx.site(), owner) + LONGEST_DETOUR;
        // The map knows only the first members. One that has been replaced fails a read, and is passed over.
        let founders = &cx.map.shard(shard).founders;
        let will_do = |&node: &NodeId| {
            let site = cx.map.node(node).site;
            let is_near = site != owner && cx.measured_rtt(cx.site(), site) <= furthest;
            is_near && node != cx.me && router.is_responsive(cx, node)
        };
        let able = Vec::from_iter(founders.iter().copied().filter(will_do));
        let turn = cx.me.0 as usize + shard.0 as usize + reads.failures;
        reads.last_asked = Some(able[turn.checked_rem(able.len())?]);
        reads.last_asked
    }

    pub fn on_failure(&mut self, shard: ShardId, follower: NodeId) {
        let reads = self.by_shard.entry(shard).or_default();
        reads.failures += usize::from(reads.last_asked.take_if(|it| *it == follower).is_some());
    }
}
