//! A queue in which keys take turns, so that a key with a long line delays others by one item each.

use std::collections::VecDeque;
use std::hash::Hash;

use super::Map;

/// One key's items. A [`FairLines`] is one too, which shares a key's turns among further keys.
pub trait Line: Default {
    type Item;

    fn is_empty(&self) -> bool;

    fn pop(&mut self) -> Option<Self::Item>;

    /// Moves to `late` the items at the front of each line for which `is_late` holds.
    fn take_late(&mut self, is_late: &impl Fn(&Self::Item) -> bool, late: &mut Vec<Self::Item>);
}

pub struct FairLines<K, L> {
    /// None is empty.
    lines: Map<K, L>,
    /// Each key of `lines` once, the next first.
    round: VecDeque<K>,
}

impl<K, L> Default for FairLines<K, L> {
    fn default() -> Self {
        Self { lines: Map::default(), round: VecDeque::new() }
    }
}

impl<K: Clone + Eq + Hash, L: Line> FairLines<K, L> {
    /// The key's line, to which the caller must add an item.
    pub fn join(&mut self, key: K) -> &mut L {
        self.lines.entry(key).or_insert_with_key(|key| {
            self.round.push_back(key.clone());
            L::default()
        })
    }

    pub fn has_line(&self, key: &K) -> bool {
        self.lines.contains_key(key)
    }

    /// In no particular order.
    pub fn lines(&self) -> impl Iterator<Item = &L> {
        self.lines.values()
    }
}

impl<K: Eq + Hash, L: Line> Line for FairLines<K, L> {
    type Item = L::Item;

    fn is_empty(&self) -> bool {
        self.round.is_empty()
    }

    fn pop(&mut self) -> Option<L::Item> {
        let key = self.round.pop_front()?;
        let line = self.lines.get_mut(&key).expect("each key of the round has a line");
        let item = line.pop().expect("no line is empty");
        if line.is_empty() {
            self.lines.remove(&key);
        } else {
            self.round.push_back(key);
        }
        Some(item)
    }

    fn take_late(&mut self, is_late: &impl Fn(&L::Item) -> bool, late: &mut Vec<L::Item>) {
        self.round.retain(|key| {
            let line = self.lines.get_mut(key).expect("each key of the round has a line");
            line.take_late(is_late, late);
            !line.is_empty() || self.lines.remove(key).is_none()
        });
    }
}

impl<T> Line for VecDeque<T> {
    type Item = T;

    fn is_empty(&self) -> bool {
        VecDeque::is_empty(self)
    }

    fn pop(&mut self) -> Option<T> {
        self.pop_front()
    }

    fn take_late(&mut self, is_late: &impl Fn(&T) -> bool, late: &mut Vec<T>) {
        late.extend(std::iter::from_fn(|| self.pop_front_if(|item| is_late(item))));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Nested = FairLines<char, FairLines<char, VecDeque<u32>>>;

    fn queue() -> Nested {
        let mut queue = Nested::default();
        let keys = [('a', 'x'), ('a', 'x'), ('a', 'x'), ('a', 'y'), ('b', 'x'), ('b', 'x')];
        for (item, (outer, inner)) in (0..).zip(keys) {
            queue.join(outer).join(inner).push_back(item);
        }
        queue
    }

    fn drain(mut queue: Nested) -> Vec<u32> {
        Vec::from_iter(std::iter::from_fn(|| queue.pop()))
    }

    #[test]
    fn keys_take_turns_at_each_level_and_keep_their_own_order() {
        assert_eq!(drain(queue()), [0, 4, 3, 5, 1, 2]);
    }

    #[test]
    fn late_items_leave_every_line() {
        let (mut queue, mut late) = (queue(), Vec::new());
        queue.take_late(&|item| ![2, 5].contains(item), &mut late);
        assert_eq!((late, drain(queue)), (vec![0, 1, 3, 4], vec![2, 5]));
    }
}
