//! The node's end of the post to each of its runners.

use std::sync::Arc;

use parking_lot::Mutex;
use roost_objects::NodeShared;
use roost_raft::{RunnerId, Shards};
use roost_types::Context;
use roost_types::collections::take_batch;
use roost_types::time::CopyMark;
use roost_types::wire::objects::EntryStamp;

use super::post::{OwnerMail, Parcel, Report};
use super::{Runner, SharedRunner};

/// A runner takes all its mail in each round, and queues or sheds the calls itself. So only one that
/// is held up has this much waiting.
const MOST_UNREAD: usize = 16 << 10;

#[derive(Default)]
pub struct Ports {
    pub shared: Arc<NodeShared>,
    ports: Vec<Port>,
}

struct Port {
    runner: SharedRunner,
    /// For the next parcel.
    mail: Vec<OwnerMail>,
    /// How many pieces of mail have ever been posted, and how many of those reports have accounted for.
    posted: usize,
    read: usize,
    clock: CopyMark,
    /// The node's, as last posted.
    stamp: EntryStamp,
}

impl Ports {
    pub fn add(&mut self, cx: &mut Context, shards: &mut Shards) {
        self.shared.count_runner();
        let runner = Runner::new(shards.add_runner(), cx, Arc::clone(&self.shared));
        let (runner, clock) = (Arc::new(Mutex::new(runner)), CopyMark::default());
        self.ports.push(Port {
            runner,
            mail: Vec::new(),
            posted: 0,
            read: 0,
            clock,
            stamp: EntryStamp::default(),
        });
    }

    pub fn ids(&self) -> impl Iterator<Item = RunnerId> + use<> {
        (0..self.ports.len()).map(RunnerId)
    }

    pub fn runner(&self, id: RunnerId) -> &SharedRunner {
        &self.ports[id.0].runner
    }

    /// Whether it may be posted something that can be refused or sent again.
    pub fn has_room(&self, id: RunnerId) -> bool {
        let Port { posted, read, .. } = self.ports[id.0];
        posted - read < MOST_UNREAD
    }

    /// The number that its next piece of mail will have, from zero.
    pub fn posted(&self, id: RunnerId) -> usize {
        self.ports[id.0].posted
    }

    /// Whether the runner has reported on a round in which it took the mail with this number.
    pub fn has_read(&self, id: RunnerId, number: usize) -> bool {
        number < self.ports[id.0].read
    }

    pub fn post(&mut self, to: RunnerId, mail: OwnerMail) {
        let port = &mut self.ports[to.0];
        port.mail.push(mail);
        port.posted += 1;
    }

    /// Whatever is posted next makes an entry with a higher stamp.
    pub fn tell_stamp(&mut self, to: RunnerId, stamp: EntryStamp) {
        if std::mem::replace(&mut self.ports[to.0].stamp, stamp) < stamp {
            self.post(to, OwnerMail::Stamp(stamp));
        }
    }

    pub fn has_mail(&self, cx: &Context, shards: &Shards, id: RunnerId) -> bool {
        let Port { mail, clock, .. } = &self.ports[id.0];
        !mail.is_empty() || shards.has_mail_for(id) || cx.clock.has_jumped_since(*clock)
    }

    pub fn take_parcel(
        &mut self,
        cx: &Context,
        shards: &mut Shards,
        to: RunnerId,
    ) -> Option<Parcel> {
        if !self.has_mail(cx, shards, to) {
            return None;
        }
        let Port { mail, clock, .. } = &mut self.ports[to.0];
        let mail = take_batch(mail);
        Some(Parcel { view: cx.view(clock), raft: shards.take_parcel(cx.now.instant, to), mail })
    }

    pub fn on_report(&mut self, report: &Report) {
        self.ports[report.from.0].read += report.mail_taken;
    }
}
