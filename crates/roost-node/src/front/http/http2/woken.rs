//! Which of a connection's streams have been woken, so that its task polls only those.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use parking_lot::Mutex;
use roost_http2::StreamId;
use smallvec::SmallVec;

/// A stream may be listed twice, or after it has closed.
#[derive(Default)]
pub struct Woken {
    /// These come first, and need no lock.
    taken: VecDeque<StreamId>,
    shared: Arc<Mutex<Shared>>,
}

#[derive(Default)]
struct Shared {
    streams: SmallVec<[StreamId; 4]>,
    /// Only while the task waits.
    task: Option<Waker>,
}

impl Woken {
    pub fn waker_of(&self, stream: StreamId) -> Waker {
        Arc::new(StreamWaker { stream, shared: Arc::clone(&self.shared) }).into()
    }

    /// For the task itself.
    pub fn add(&mut self, stream: StreamId) {
        if self.taken.back() != Some(&stream) {
            self.taken.push_back(stream);
        }
    }

    /// Takes in those that wakers have listed, and counts all.
    pub fn collect(&mut self) -> usize {
        self.taken.extend(self.shared.lock().streams.drain(..));
        self.taken.len()
    }

    pub fn next(&mut self) -> Option<StreamId> {
        self.taken.pop_front()
    }

    /// Apart from those that are yet to be collected.
    pub fn is_empty(&self) -> bool {
        self.taken.is_empty()
    }

    pub fn shrink(&mut self) {
        self.taken.shrink_to_fit();
    }

    pub fn poll_for_any(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        let mut shared = self.shared.lock();
        if !self.taken.is_empty() || !shared.streams.is_empty() {
            return Poll::Ready(());
        }
        shared.task = Some(cx.waker().clone());
        Poll::Pending
    }
}

struct StreamWaker {
    stream: StreamId,
    shared: Arc<Mutex<Shared>>,
}

impl Wake for StreamWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let mut shared = self.shared.lock();
        shared.streams.push(self.stream);
        let task = shared.task.take();
        drop(shared);
        task.into_iter().for_each(Waker::wake);
    }
}
