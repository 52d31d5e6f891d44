//! A queue from one thread to another, which wakes its reader only if that has asked.

use std::collections::VecDeque;
use std::task::{Context, Waker};

use parking_lot::Mutex;

pub struct Mailbox<T>(Mutex<State<T>>);

struct State<T> {
    items: VecDeque<T>,
    /// Under the same lock as the items, so a reader that has lost its waker finds the reason.
    reader: Option<Waker>,
}

impl<T> Default for Mailbox<T> {
    fn default() -> Self {
        Self(Mutex::new(State { items: VecDeque::new(), reader: None }))
    }
}

impl<T> Mailbox<T> {
    pub fn post<R>(&self, add: impl FnOnce(&mut VecDeque<T>) -> R) -> R {
        let mut state = self.0.lock();
        let (result, reader) = (add(&mut state.items), state.reader.take());
        drop(state);
        reader.into_iter().for_each(Waker::wake);
        result
    }

    /// No post wakes the reader after this, unless it has given its `cx`.
    pub fn read<R>(&self, cx: Option<&Context<'_>>, read: impl FnOnce(&mut VecDeque<T>) -> R) -> R {
        let mut state = self.0.lock();
        state.reader = cx.map(|cx| cx.waker().clone());
        read(&mut state.items)
    }

    pub fn first<R>(&self, look: impl FnOnce(&T) -> R) -> Option<R> {
        self.0.lock().items.front().map(look)
    }
}
