//! Prompt pushes. An answer to a far gateway puts that session ahead of its region's copy, so the
//! version is pushed there as soon as it is committed, and arrives about when the answer does.

use std::time::Duration;

use roost_raft::{RunnerId, Shards};
use roost_storage::Space;
use roost_types::Context;
use roost_types::ids::{LogIndex, ObjectKey, ShardId, SiteId};
use roost_types::time::Instant;

use super::keeper::KeeperMail;
use super::keeper_port::KeeperPort;
use super::reads::PROMPT_DELAY;

/// They are gathered for this long after the last.
const PROMPT_EVERY: Duration = Duration::from_millis(5);
const MAX_PROMPTS: usize = 1024;

#[derive(Default)]
pub struct Prompts {
    /// Each waits for its runner to read the mail with this number, before which its turn cannot run.
    early: Vec<((RunnerId, usize), PromptPush)>,
    uncommitted: Vec<PromptPush>,
    committed: Vec<PromptPush>,
    next_at: Instant,
}

struct PromptPush {
    shard: ShardId,
    object: ObjectKey,
    gateway: SiteId,
    /// The last entry that the request can have seen. Known once its turn has run.
    awaits: Option<LogIndex>,
}

impl Prompts {
    pub fn on_request(
        &mut self,
        cx: &Context,
        (shard, object): (ShardId, &ObjectKey),
        gateway: SiteId,
        mail: (RunnerId, usize),
    ) {
        let waiting = self.early.len() + self.uncommitted.len() + self.committed.len();
        if cx.map.rtt(cx.site(), gateway) > PROMPT_DELAY && waiting < MAX_PROMPTS {
            let prompt = PromptPush { shard, object: object.clone(), gateway, awaits: None };
            self.early.push((mail, prompt));
        }
    }

    pub fn on_report(&mut self, has_read: impl Fn(RunnerId, usize) -> bool) {
        let read = self.early.extract_if(.., |((runner, mail), _)| has_read(*runner, *mail));
        self.uncommitted.extend(read.map(|(_, prompt)| prompt));
    }

    pub fn flush(&mut self, now: Instant, shards: &Shards, keeper: &mut KeeperPort) {
        self.committed.extend(self.uncommitted.extract_if(.., |prompt| {
            let staged = shards.storage().staged_index(prompt.shard, &Space::from(&prompt.object));
            prompt.awaits = prompt.awaits.or(staged);
            staged.is_none() || prompt.awaits <= shards.applied(prompt.shard)
        }));
        if self.wake_at().is_some_and(|at| at <= now) {
            self.next_at = now + PROMPT_EVERY;
            for PromptPush { shard, object, gateway, .. } in self.committed.drain(..) {
                keeper.post(now, KeeperMail::Answered(shard, object, gateway));
            }
        }
    }

    pub fn wake_at(&self) -> Option<Instant> {
        (!self.committed.is_empty()).then_some(self.next_at)
    }
}
