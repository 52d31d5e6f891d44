//! The watches of one WebSocket. Only those that have been woken are polled.
//!
//! Each keeps one waker for life. `SelectAll` makes a task and a waker for every item, and a watch
//! would then have to park again for its next report after each update.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::AcqRel;
use std::task::{Context, Poll, Wake, Waker};

use foldhash::HashMap;
use futures_util::StreamExt;
use futures_util::stream::BoxStream;
use futures_util::task::AtomicWaker;
use parking_lot::Mutex;

pub struct SocketWatches<T> {
    by_id: HashMap<u64, (BoxStream<'static, T>, Arc<Bell>)>,
    woken: Arc<Woken>,
}

#[derive(Default)]
struct Woken {
    /// Some may have ended since.
    ids: Mutex<VecDeque<u64>>,
    task: AtomicWaker,
}

struct Bell {
    id: u64,
    is_queued: AtomicBool,
    woken: Arc<Woken>,
}

impl Bell {
    fn queue(&self) {
        if !self.is_queued.swap(true, AcqRel) {
            self.woken.ids.lock().push_back(self.id);
        }
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.queue();
        self.woken.task.wake();
    }
}

impl<T: Send + 'static> SocketWatches<T> {
    pub fn new() -> Self {
        Self { by_id: HashMap::default(), woken: Arc::default() }
    }

    /// It replaces any watch with that id, and is started by the next poll.
    pub fn insert(&mut self, id: u64, frames: BoxStream<'static, T>) {
        let bell = Bell { id, is_queued: false.into(), woken: Arc::clone(&self.woken) };
        // An id waits only once, so that a client cannot fill the queue by using it again and again.
        let bell = self.by_id.remove(&id).map_or_else(|| Arc::new(bell), |(_, old)| old);
        bell.queue();
        self.by_id.insert(id, (frames, bell));
    }

    pub fn remove(&mut self, id: u64) {
        // It stays until it is polled, for the same reason.
        if self.by_id.contains_key(&id) {
            self.insert(id, futures_util::stream::empty().boxed());
        }
    }

    pub fn clear(&mut self) {
        self.by_id.clear();
    }

    /// The watches that have frames take turns. It is pending while there are no watches.
    pub fn poll_next(&mut self, cx: &Context<'_>) -> Poll<T> {
        self.woken.task.register(cx.waker());
        self.take_ready().map_or(Poll::Pending, Poll::Ready)
    }

    /// One that wakes itself meanwhile waits for the next call.
    pub fn take_ready(&mut self) -> Option<T> {
        let waiting = self.woken.ids.lock().len();
        for _ in 0..waiting {
            let id = self.woken.ids.lock().pop_front()?;
            let Some((frames, bell)) = self.by_id.get_mut(&id) else { continue };
            bell.is_queued.swap(false, AcqRel);
            match frames.poll_next_unpin(&mut Context::from_waker(&Waker::from(Arc::clone(bell)))) {
                Poll::Ready(Some(frame)) => {
                    bell.queue();
                    return Some(frame);
                }
                Poll::Ready(None) => drop(self.by_id.remove(&id)),
                Poll::Pending => {}
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use futures_util::stream;
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn watches_take_turns_and_only_a_woken_one_is_polled_again() {
        let (mut watches, (sender, late)) = (SocketWatches::new(), oneshot::channel());
        let mut is_polled = false;
        let idle = stream::poll_fn(move |_| {
            assert!(!std::mem::replace(&mut is_polled, true), "nothing has woken it");
            Poll::Pending
        });
        watches.insert(0, idle.boxed());
        watches.insert(1, stream::iter([10, 11]).boxed());
        watches.insert(2, stream::iter([20, 21]).boxed());
        watches.insert(3, stream::once(late).map(Result::unwrap).boxed());
        tokio::spawn(async { sender.send(30) });
        for expected in [10, 20, 11, 21, 30] {
            assert_eq!(poll_fn(|cx| watches.poll_next(cx)).await, expected);
        }
        assert_eq!((watches.take_ready(), watches.by_id.len()), (None, 1));
    }

    #[test]
    fn a_watch_that_is_replaced_or_cancelled_sends_nothing_more_and_leaves_nothing() {
        let mut watches = SocketWatches::new();
        for _ in 0..100 {
            watches.insert(1, stream::repeat("cancelled").boxed());
            watches.remove(1);
            watches.insert(2, stream::repeat("replaced").boxed());
            watches.insert(2, stream::iter(["newer"]).boxed());
        }
        assert_eq!(watches.woken.ids.lock().len(), 2);
        assert_eq!([watches.take_ready(), watches.take_ready()], [Some("newer"), None]);
        assert!(watches.by_id.is_empty());
    }
}
