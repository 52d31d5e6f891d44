//! An ordered map whose clones share every node that neither has changed.
//!
//! It is a copy-on-write B+ tree. A clone copies one pointer. A change works in place, except that it
//! first copies those nodes on its way down that a clone still has. So a change costs O(log n) however
//! many clones are held, and none of them sees it.
//!
//! `imbl`'s persistent map can drop a range only an entry at a time, so clearing a large collection
//! would hold its shard up for milliseconds. `journal/held-views.md` has the figures.

mod prefetch;

use std::borrow::Borrow;
use std::cmp::Ordering;
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::ops::{Range, RangeBounds};
use std::slice;

use arrayvec::ArrayVec;
use roost_sdk::runtime::Direction;
use smallvec::SmallVec;
// It has no weak references, so it can tell that a node is not shared without an atomic write.
use triomphe::Arc;

pub(crate) use self::prefetch::PREFETCHED_KEYS;

/// With a layer's rows, each kind of node then just fits in 1 KiB.
const LEAF_ENTRIES: usize = 11;
const BRANCH_ENTRIES: usize = 18;

/// A search of a node first passes over this many entries at a time. Halving would compare a little
/// less, but would wait for memory at each step in a node that is cold.
const SEARCH_STRIDE: usize = 4;

type Bounds<'a, Q> = (Bound<&'a Q>, Bound<&'a Q>);

/// In rising order of keys, and never empty.
type Entries<K, V, const N: usize> = Arc<ArrayVec<(K, V), N>>;

#[derive(Clone)]
pub struct CowMap<K, V> {
    root: Option<Subtree<K, V>>,
}

#[derive(Clone)]
enum Subtree<K, V> {
    Leaf(Entries<K, V, LEAF_ENTRIES>),
    /// A child has the keys from its own to short of the next child's. The first child has all lower
    /// keys too, so its own is never consulted.
    Branch {
        children: Entries<K, Self, BRANCH_ENTRIES>,
        /// The entries in all the leaves below. It is narrow so that it fits beside the tag.
        len: u32,
    },
}

/// Whole subtrees that were cut from a map. Dropping them takes time in proportion to their size.
pub struct Cuttings<K, V>(Vec<Subtree<K, V>>);

impl<K: Ord + Clone, V: Clone> Cuttings<K, V> {
    pub fn entry_count(&self) -> usize {
        self.0.iter().map(|node| node.len() as usize).sum()
    }
}

impl<K, V> Default for CowMap<K, V> {
    fn default() -> Self {
        Self { root: None }
    }
}

impl<K: Ord + Clone, V: Clone> CowMap<K, V> {
    pub fn len(&self) -> usize {
        self.root.as_ref().map_or(0, |root| root.len() as usize)
    }

    pub fn is_empty(&self) -> bool {
        self.root.is_none()
    }

    pub fn get<Q: Ord + ?Sized>(&self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>,
    {
        let mut node = self.root.as_ref()?;
        loop {
            match node {
                Subtree::Branch { children, .. } => node = &children[child_for(children, key)].1,
                Subtree::Leaf(entries) => return Some(&entries[search(entries, key).ok()?].1),
            }
        }
    }

    /// Returns the value that the key had.
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let root = self.root.get_or_insert_with(|| Subtree::Leaf(Arc::default()));
        match root.insert(key, value) {
            Inserted::InPlaceOf(old) => return Some(old),
            Inserted::WithRoom => {}
            Inserted::BySplitting(key, upper) => {
                let lower = self.root.take().map(|lower| (key.clone(), lower));
                let children = lower.into_iter().chain([(key, upper)]).collect();
                self.root = Some(Subtree::branch(Arc::new(children)));
            }
        }
        None
    }

    /// Returns the value that the key had.
    pub fn remove<Q: Ord + ?Sized>(&mut self, key: &Q) -> Option<V>
    where
        K: Borrow<Q>,
    {
        let value = self.get(key)?.clone();
        self.remove_range((Included(key), Included(key)));
        Some(value)
    }

    /// Costs O(log n) however many entries go, since the caller chooses when to free them.
    pub fn remove_range<Q: Ord + ?Sized>(&mut self, bounds: Bounds<'_, Q>) -> Cuttings<K, V>
    where
        K: Borrow<Q>,
    {
        let mut cuttings = Cuttings(Vec::new());
        self.shrink(|root| root.remove_range(bounds, &mut cuttings));
        cuttings
    }

    pub fn retain(&mut self, keep: impl Fn(&V) -> bool) {
        self.shrink(|root| root.retain(&keep));
    }

    fn shrink(&mut self, remove: impl FnOnce(&mut Subtree<K, V>)) {
        let Some(mut root) = self.root.take() else { return };
        remove(&mut root);
        while let Subtree::Branch { children, .. } = &root
            && let [(_, only)] = &children[..]
        {
            root = only.clone();
        }
        self.root = (root.len() > 0).then_some(root);
    }

    /// Bounds that cross have no entries between them.
    pub fn range<Q: Ord + ?Sized>(
        &self,
        bounds: impl RangeBounds<Q>,
        direction: Direction,
    ) -> impl Iterator<Item = (&K, &V)>
    where
        K: Borrow<Q>,
    {
        // What is left to visit of each node on the way down to the current entry. Only the last child
        // in range can reach past the far bound, so the others need no search.
        let mut branches = SmallVec::<[slice::Iter<'_, (K, Subtree<K, V>)>; 5]>::new();
        let mut leaf = [].iter();
        let mut root = self.root.as_ref();
        std::iter::from_fn(move || {
            let is_first = root.is_some();
            loop {
                if let Some((key, value)) = step(&mut leaf, direction) {
                    return Some((key, value));
                }
                let node = root.take().or_else(|| {
                    while branches.last()?.len() == 0 {
                        branches.pop();
                    }
                    step(branches.last_mut()?, direction).map(|(_, child)| child)
                })?;
                let is_at_edge = is_first || branches.iter().all(|rest| rest.len() == 0);
                let bounds = match is_at_edge {
                    true => (bounds.start_bound(), bounds.end_bound()),
                    false => (Unbounded, Unbounded),
                };
                match node {
                    Subtree::Leaf(entries) => {
                        leaf = entries[entries_within(entries, bounds)].iter()
                    }
                    Subtree::Branch { children, .. } => {
                        branches.push(children[children_within(children, bounds)].iter());
                    }
                }
            }
        })
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.range::<K>(.., Direction::Ascending)
    }
}

impl<K: Ord + Clone, V: Clone> FromIterator<(K, V)> for CowMap<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        let mut map = Self::default();
        for (key, value) in entries {
            map.insert(key, value);
        }
        map
    }
}

enum Inserted<K, V> {
    InPlaceOf(V),
    WithRoom,
    /// The node was full. This new one follows it, and has the keys from this one on.
    BySplitting(K, Subtree<K, V>),
}

impl<K: Ord + Clone, V: Clone> Subtree<K, V> {
    fn branch(children: Entries<K, Self, BRANCH_ENTRIES>) -> Self {
        Self::Branch { len: Self::total_len(&children), children }
    }

    fn len(&self) -> u32 {
        match self {
            Self::Leaf(entries) => entries.len() as u32,
            Self::Branch { len, .. } => *len,
        }
    }

    fn total_len(children: &[(K, Self)]) -> u32 {
        children.iter().map(|(_, child)| child.len()).sum()
    }

    fn insert(&mut self, key: K, value: V) -> Inserted<K, V> {
        match self {
            Self::Leaf(entries) => {
                let entries = Arc::make_mut(entries);
                match search(entries, &key) {
                    Ok(at) => Inserted::InPlaceOf(std::mem::replace(&mut entries[at].1, value)),
                    Err(at) => insert_at(entries, at, (key, value), Self::Leaf),
                }
            }
            Self::Branch { children, len } => {
                let children = Arc::make_mut(children);
                let at = child_for(children, &key);
                match children[at].1.insert(key, value) {
                    Inserted::InPlaceOf(old) => Inserted::InPlaceOf(old),
                    Inserted::WithRoom => {
                        *len += 1;
                        Inserted::WithRoom
                    }
                    Inserted::BySplitting(key, upper) => {
                        let inserted = insert_at(children, at + 1, (key, upper), Self::branch);
                        *len = match &inserted {
                            Inserted::BySplitting(_, upper) => *len + 1 - upper.len(),
                            _ => *len + 1,
                        };
                        inserted
                    }
                }
            }
        }
    }

    /// May leave this node empty.
    fn remove_range<Q: Ord + ?Sized>(
        &mut self,
        bounds: Bounds<'_, Q>,
        cuttings: &mut Cuttings<K, V>,
    ) where
        K: Borrow<Q>,
    {
        match self {
            Self::Leaf(entries) => {
                let within = entries_within(entries, bounds);
                Arc::make_mut(entries).drain(within);
            }
            Self::Branch { children, len } => {
                let Range { start, end } = children_within(children, bounds);
                let children = Arc::make_mut(children);
                *len -= Self::total_len(&children[start..end]);
                // Only a child in which a bound lies can have keys outside them.
                let edges = match bounds {
                    (Unbounded, Unbounded) => [None, None],
                    (_, Unbounded) | (Unbounded, _) => [Some(bounds), None],
                    _ if end - start == 1 => [Some(bounds), None],
                    (low, high) => [Some((low, Unbounded)), Some((Unbounded, high))],
                };
                let edge_count = edges.iter().flatten().count();
                let first_whole = start + usize::from(!matches!(bounds.0, Unbounded));
                let whole = first_whole..first_whole + (end - start - edge_count);
                cuttings.0.extend(children.drain(whole).map(|(_, child)| child));
                for ((_, child), bounds) in
                    children[start..].iter_mut().zip(edges.into_iter().flatten())
                {
                    child.remove_range(bounds, cuttings);
                    *len += child.len();
                }
                Self::tidy(children, start..start + edge_count);
            }
        }
    }

    /// May leave this node empty.
    fn retain(&mut self, keep: &impl Fn(&V) -> bool) {
        match self {
            Self::Leaf(entries) => Arc::make_mut(entries).retain(|(_, value)| keep(value)),
            Self::Branch { children, len } => {
                let (all, children) = (0..children.len(), Arc::make_mut(children));
                children.iter_mut().for_each(|(_, child)| child.retain(keep));
                Self::tidy(children, all);
                *len = Self::total_len(children);
            }
        }
    }

    /// Drops each of the `shrunk` children that is empty, or joins it to a neighbour if both fit in one
    /// node. Otherwise a map that lost most of its entries would keep most of its memory.
    fn tidy(children: &mut ArrayVec<(K, Self), BRANCH_ENTRIES>, shrunk: Range<usize>) {
        for at in shrunk.clone().rev() {
            if children[at].1.len() == 0 {
                children.remove(at);
            }
        }
        for at in (shrunk.start.max(1)..children.len().min(shrunk.end + 1)).rev() {
            if let [(_, lower), (key, upper)] = &mut children[at - 1..=at]
                && lower.try_append(key, upper)
            {
                children.remove(at);
            }
        }
    }

    /// Takes the entries of the next node, whose keys begin at `key`, if there is room for them.
    fn try_append(&mut self, key: &K, next: &Self) -> bool {
        match (self, next) {
            (Self::Leaf(entries), Self::Leaf(more))
                if more.len() <= entries.remaining_capacity() =>
            {
                Arc::make_mut(entries).extend(more.iter().cloned());
            }
            (Self::Branch { children, len }, Self::Branch { children: more, .. })
                if more.len() <= children.remaining_capacity() =>
            {
                let (seam, children) = (children.len(), Arc::make_mut(children));
                children.extend(more.iter().cloned());
                // That child is no longer a first one, so its key must now be right.
                children[seam].0 = key.clone();
                *len += next.len();
            }
            _ => return false,
        }
        true
    }
}

fn insert_at<K: Clone, V, T, const N: usize>(
    entries: &mut ArrayVec<(K, T), N>,
    at: usize,
    entry: (K, T),
    node_of: impl FnOnce(Entries<K, T, N>) -> Subtree<K, V>,
) -> Inserted<K, V> {
    if !entries.is_full() {
        entries.insert(at, entry);
        return Inserted::WithRoom;
    }
    // A queue's keys rise, so a split in the middle would leave each of its nodes half empty for good.
    let kept = if at >= N - 2 { N - 2 } else { N / 2 };
    let mut upper: ArrayVec<_, N> = entries.drain(kept..).collect();
    match at <= kept {
        true => entries.insert(at, entry),
        false => upper.insert(at - kept, entry),
    }
    Inserted::BySplitting(upper[0].0.clone(), node_of(Arc::new(upper)))
}

/// Where the key is, or else where it would go.
#[inline]
fn search<K: Borrow<Q>, T, Q: Ord + ?Sized>(entries: &[(K, T)], key: &Q) -> Result<usize, usize> {
    let mut at = 0;
    while let Some((own, _)) = entries.get(at + SEARCH_STRIDE - 1)
        && key.cmp(own.borrow()).is_gt()
    {
        at += SEARCH_STRIDE;
    }
    while let Some((own, _)) = entries.get(at) {
        match key.cmp(own.borrow()) {
            Ordering::Greater => at += 1,
            Ordering::Equal => return Ok(at),
            Ordering::Less => return Err(at),
        }
    }
    Err(entries.len())
}

fn count_below<K: Borrow<Q>, T, Q: Ord + ?Sized>(entries: &[(K, T)], key: &Q) -> usize {
    search(entries, key).unwrap_or_else(|at| at)
}

fn count_through<K: Borrow<Q>, T, Q: Ord + ?Sized>(entries: &[(K, T)], key: &Q) -> usize {
    search(entries, key).map_or_else(|at| at, |at| at + 1)
}

fn child_for<K: Borrow<Q>, T, Q: Ord + ?Sized>(children: &[(K, T)], key: &Q) -> usize {
    count_through(&children[1..], key)
}

fn entries_within<K: Borrow<Q>, T, Q: Ord + ?Sized>(
    entries: &[(K, T)],
    (start, end): Bounds<'_, Q>,
) -> Range<usize> {
    let start = match start {
        Included(key) => count_below(entries, key),
        Excluded(key) => count_through(entries, key),
        Unbounded => 0,
    };
    let rest = &entries[start..];
    let count = match end {
        Included(key) => count_through(rest, key),
        Excluded(key) => count_below(rest, key),
        Unbounded => rest.len(),
    };
    start..start + count
}

/// The children that may have keys within the bounds. There is at least one.
fn children_within<K: Borrow<Q>, T, Q: Ord + ?Sized>(
    children: &[(K, T)],
    bounds: Bounds<'_, Q>,
) -> Range<usize> {
    let Range { start, end } = entries_within(&children[1..], bounds);
    start..end + 1
}

fn step<I: DoubleEndedIterator>(items: &mut I, direction: Direction) -> Option<I::Item> {
    match direction {
        Direction::Ascending => items.next(),
        Direction::Descending => items.next_back(),
    }
}

#[cfg(test)]
mod tests;
