//! Questions that one node's tasks put to another's, beside the core.
//!
//! A question or its answer may be lost, so whoever asks also gives up or asks again.

use std::collections::BTreeMap;

use bytes::Bytes;
use parking_lot::Mutex;
use roost_core::ids::NodeId;
use tokio::sync::{mpsc, oneshot};

use crate::net::connection::frame::Errand;
use crate::net::{LinkEvent, Net};

/// Any more are dropped.
const WAITING_QUESTIONS: usize = 1024;

pub struct Errands {
    asked: Mutex<BTreeMap<(NodeId, u64), oneshot::Sender<Bytes>>>,
    heard: mpsc::Sender<Question>,
    unanswered: tokio::sync::Mutex<mpsc::Receiver<Question>>,
}

pub struct Question {
    from: NodeId,
    number: u64,
    pub body: Bytes,
}

impl Question {
    pub fn answer(self, net: &Net, body: Bytes) {
        net.tell_link_to(
            self.from,
            LinkEvent::Errand(self.from, Errand::Answer(self.number, body)),
        );
    }
}

impl Default for Errands {
    fn default() -> Self {
        let (heard, unanswered) = mpsc::channel(WAITING_QUESTIONS);
        Self { asked: Mutex::default(), heard, unanswered: unanswered.into() }
    }
}

impl Errands {
    /// Never returns if no answer comes.
    pub async fn ask(&self, net: &Net, peer: NodeId, body: Bytes) -> Bytes {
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
        net.tell_link_to(peer, LinkEvent::Errand(peer, Errand::Question(number, body)));
        answer.await.expect("its sender is dropped only with this future")
    }

    pub fn hear(&self, from: NodeId, errand: Errand) {
        match errand {
            Errand::Question(number, body) => {
                _ = self.heard.try_send(Question { from, number, body })
            }
            Errand::Answer(number, body) => {
                _ = self.asked.lock().remove(&(from, number)).map(|asker| asker.send(body));
            }
        }
    }

    pub async fn next_question(&self) -> Question {
        self.unanswered.lock().await.recv().await.expect("its sender is beside it")
    }
}
