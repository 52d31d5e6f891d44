//! What a sender keeps until it is acknowledged, so that it can send it again.

use std::collections::VecDeque;

/// Items leave only from the front, and are sent in order. Its user decides how large it may grow.
pub struct SendWindow<T> {
    /// Each with its size.
    items: VecDeque<(T, usize)>,
    bytes: usize,
    /// How many at the front have been sent since the last rewind, and their size.
    sent: usize,
    sent_bytes: usize,
}

impl<T> Default for SendWindow<T> {
    fn default() -> Self {
        Self { items: VecDeque::new(), bytes: 0, sent: 0, sent_bytes: 0 }
    }
}

impl<T> SendWindow<T> {
    pub fn push(&mut self, item: T, bytes: usize) {
        self.items.push_back((item, bytes));
        self.bytes += bytes;
    }

    /// The oldest item that has not been sent.
    pub fn unsent(&self) -> Option<&T> {
        self.items.get(self.sent).map(|(item, _)| item)
    }

    /// Counts that item as sent, if it is ready, and gives it with its size.
    pub fn send_if(&mut self, is_ready: impl FnOnce(&T) -> bool) -> Option<&(T, usize)> {
        let next = self.items.get(self.sent).filter(|(item, _)| is_ready(item))?;
        (self.sent, self.sent_bytes) = (self.sent + 1, self.sent_bytes + next.1);
        Some(next)
    }

    /// Counts every item as unsent again.
    pub fn rewind(&mut self) {
        (self.sent, self.sent_bytes) = (0, 0);
    }

    /// Removes the oldest item, sent or not, if it is no longer needed.
    pub fn pop_if(&mut self, is_done: impl FnOnce(&T) -> bool) -> Option<T> {
        let (item, bytes) = self.items.pop_front_if(|(item, _)| is_done(item))?;
        self.bytes -= bytes;
        if self.sent > 0 {
            (self.sent, self.sent_bytes) = (self.sent - 1, self.sent_bytes - bytes);
        }
        Some(item)
    }

    /// Oldest first, each with its size.
    pub fn items(&self) -> &VecDeque<(T, usize)> {
        &self.items
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The size of what has been sent. `None` if nothing has.
    pub fn sent_bytes(&self) -> Option<usize> {
        (self.sent > 0).then_some(self.sent_bytes)
    }
}

#[test]
fn an_ack_that_comes_after_a_rewind_spares_its_item_a_second_sending() {
    let mut window = SendWindow::default();
    "abc".chars().for_each(|item| window.push(item, 10));
    while window.send_if(|&item| item < 'c').is_some() {}
    assert_eq!((window.unsent(), window.sent_bytes()), (Some(&'c'), Some(20)));
    window.rewind();
    assert_eq!(window.pop_if(|&item| item == 'a'), Some('a'));
    assert_eq!((window.unsent(), window.sent_bytes(), window.bytes()), (Some(&'b'), None, 20));
}
