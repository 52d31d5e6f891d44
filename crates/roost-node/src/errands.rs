//! Questions that one node's tasks put to another's, beside the core. They need wire version 6.
//!
//! A question or its answer may be lost, so whoever asks also gives up or asks again.

use std::collections::BTreeMap;

use bytes::Bytes;
use parking_lot::Mutex;
use roost_core::ids::NodeId;
use tokio::sync::{mpsc, oneshot};

use crate::connection::frame::Errand;
use crate::inbox::{Event, Inbox};

/// Any more are dropped.
const WAITING_QUESTIONS: usize = 1024;

#[derive(Default)]
pub struct Errands {
    asked: Mutex<BTreeMap<(NodeId, u64), oneshot::Sender<Bytes>>>,
    /// By topic.
    queues: [Queue; 2],
}

#[derive(Clone, Copy)]
pub enum Topic {
    Ids,
    Files,
}

struct Queue {
    heard: mpsc::Sender<Question>,
    unanswered: tokio::sync::Mutex<mpsc::Receiver<Question>>,
}

pub struct Question {
    from: NodeId,
    number: u64,
    pub body: Bytes,
}

impl Question {
    pub fn answer(self, inbox: &Inbox, body: Bytes) {
        inbox.push(Event::Errand(self.from, Errand::Answer(self.number, body)));
    }
}

impl Default for Queue {
    fn default() -> Self {
        let (heard, unanswered) = mpsc::channel(WAITING_QUESTIONS);
        Self { heard, unanswered: unanswered.into() }
    }
}

impl Errands {
    /// Never returns if no answer comes.
    pub async fn ask(&self, inbox: &Inbox, peer: NodeId, topic: Topic, body: Bytes) -> Bytes {
        struct Asked<'a>(&'a Errands, (NodeId, u64));

        impl Drop for Asked<'_> {
            fn drop(&mut self) {
                self.0.asked.lock().remove(&self.1);
            }
        }

        // Random, so that an answer to an earlier process fits nothing.
        let (number, (sender, answer)) = (fastrand::u64(..), oneshot::channel());
        self.asked.lock().insert((peer, number), sender);
        let _asked = Asked(self, (peer, number));
        let question = match topic {
            Topic::Ids => Errand::Question(number, body),
            Topic::Files => Errand::FileQuestion(number, body),
        };
        inbox.push(Event::Errand(peer, question));
        answer.await.expect("its sender is dropped only with this future")
    }

    pub fn hear(&self, from: NodeId, errand: Errand) {
        let queue = |topic: Topic, number, body| {
            _ = self.queues[topic as usize].heard.try_send(Question { from, number, body });
        };
        match errand {
            Errand::Question(number, body) => queue(Topic::Ids, number, body),
            Errand::FileQuestion(number, body) => queue(Topic::Files, number, body),
            Errand::Answer(number, body) => {
                _ = self.asked.lock().remove(&(from, number)).map(|asker| asker.send(body));
            }
        }
    }

    pub async fn next_question(&self, topic: Topic) -> Question {
        self.queues[topic as usize]
            .unanswered
            .lock()
            .await
            .recv()
            .await
            .expect("its sender is beside it")
    }
}
