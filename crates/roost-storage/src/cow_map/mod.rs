//! An ordered map of rows whose clones share every node that neither has changed.
//!
//! It is a copy-on-write B+ tree. A clone copies one pointer. A change works in place, except that it
//! first copies those nodes on its way down that a clone still has. So a change costs O(log n) however
//! many clones are held, and none of them sees it. Short keys and values lie in their leaf, so most rows
//! take no allocation of their own.
//!
//! `imbl`'s persistent map can drop a range only an entry at a time, so clearing a large collection
//! would hold its shard up for milliseconds. `journal/held-views.md` has the figures.

mod heads;
mod leaf;
mod prefetch;

use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::ops::Range;
use std::slice;

use arrayvec::ArrayVec;
use bytes::Bytes;
use roost_api::runtime::{Direction, KeyRange};
use roost_types::rows::Span;
use smallvec::SmallVec;
// It has no weak references, so it can tell that a node is not shared without an atomic write.
use triomphe::Arc;

use self::heads::Heads;
pub(crate) use self::heads::SoughtKey;
pub(crate) use self::leaf::NewRow;
pub use self::leaf::RowRef;
use self::leaf::{Leaf, Placed};
pub(crate) use self::prefetch::PREFETCHED_KEYS;
use crate::compact::Compact;

/// What each kind of node takes, with its count of references.
const NODE_BYTES: usize = 2048;
const BRANCH_CHILDREN: usize = 30;
/// Random keys leave a leaf two thirds full.
const USUAL_LEAF_ROWS: usize = 22;

const _: () = assert!(size_of::<(usize, Leaf)>() <= NODE_BYTES);
const _: () = assert!(size_of::<(usize, Branch)>() <= NODE_BYTES);

/// A row may have a key and no value, which is how a layer hides the row beneath it.
#[derive(Clone, Default)]
pub struct CowMap {
    root: Option<Subtree>,
}

/// Never empty.
#[derive(Clone)]
enum Subtree {
    Leaf(Arc<Leaf>),
    Branch {
        branch: Arc<Branch>,
        /// The rows in all the leaves below. It is narrow so that it fits beside the tag.
        len: u32,
    },
}

type Children = ArrayVec<(Compact, Subtree), BRANCH_CHILDREN>;

#[derive(Clone)]
#[repr(C)]
struct Branch {
    /// Of every child's key but the first.
    heads: Heads,
    /// A child has the keys from its own to short of the next child's. The first child has all lower
    /// keys too, so its own is never consulted.
    children: Children,
}

/// Whole subtrees that were cut from a map. Dropping them takes time in proportion to their size.
pub struct Cuttings(Vec<Subtree>);

impl Cuttings {
    pub fn row_count(&self) -> usize {
        self.0.iter().map(|node| node.len() as usize).sum()
    }
}

impl CowMap {
    pub fn len(&self) -> usize {
        self.root.as_ref().map_or(0, |root| root.len() as usize)
    }

    pub fn is_empty(&self) -> bool {
        self.root.is_none()
    }

    /// About what the nodes take for so many short rows, with so many bytes in all.
    pub(crate) fn usual_bytes(rows: usize, bytes: usize) -> usize {
        (rows * NODE_BYTES / USUAL_LEAF_ROWS).max(2 * bytes)
    }

    pub fn get(&self, key: &[u8]) -> Option<RowRef<'_>> {
        self.find(&SoughtKey::new(key))
    }

    pub(crate) fn find(&self, key: &SoughtKey<'_>) -> Option<RowRef<'_>> {
        let mut node = self.root.as_ref()?;
        loop {
            node.prefetch();
            match node {
                Subtree::Branch { branch, .. } => node = branch.child_for(key),
                Subtree::Leaf(leaf) => return Some(leaf.row(leaf.search(key).ok()?)),
            }
        }
    }

    /// Copies the bytes.
    pub fn insert(&mut self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) {
        let (key, value) = (&SoughtKey::new(key.as_ref()), Some(value.as_ref()));
        self.set(NewRow { key, value, mark: 0, share: &mut Bytes::copy_from_slice });
    }

    /// Returns about how many bytes of new nodes that took.
    pub(crate) fn set(&mut self, mut row: NewRow<'_>) -> usize {
        let mut new_nodes = usize::from(self.is_empty());
        loop {
            let root = self.root.get_or_insert_with(|| Subtree::Leaf(Arc::default()));
            let Err(overflow) = root.set(&mut row) else { return new_nodes * NODE_BYTES };
            new_nodes += 1;
            if let Some(upper) = overflow {
                let lower = self.root.take().map(|lower| (upper.0.clone(), lower));
                self.root = Some(Subtree::branch(lower.into_iter().chain([*upper]).collect()));
                new_nodes += 1;
            }
        }
    }

    pub fn remove(&mut self, key: &[u8]) {
        if self.get(key).is_some() {
            self.remove_range((Included(key), Included(key)));
        }
    }

    /// Costs O(log n) however many rows go, since the caller chooses when to free them.
    pub fn remove_range(&mut self, bounds: KeyRange<'_>) -> Cuttings {
        let mut cuttings = Cuttings(Vec::new());
        self.shrink(|root| root.remove_range(bounds, &mut cuttings));
        cuttings
    }

    pub(crate) fn retain_marked(&mut self, keep: impl Fn(u32) -> bool) {
        self.shrink(|root| root.retain_marked(&keep));
    }

    fn shrink(&mut self, remove: impl FnOnce(&mut Subtree)) {
        let Some(mut root) = self.root.take() else { return };
        remove(&mut root);
        while let Subtree::Branch { branch, .. } = &root
            && let [(_, only)] = &branch.children[..]
        {
            root = only.clone();
        }
        self.root = (root.len() > 0).then_some(root);
    }

    /// Bounds that cross have no rows between them.
    pub fn range<K: AsRef<[u8]>>(
        &self,
        (start, end): (Bound<K>, Bound<K>),
        direction: Direction,
    ) -> impl Iterator<Item = RowRef<'_>> {
        // What is left to visit of each node on the way down to the current row. Only the last child
        // in range can reach past the far bound, so the others need no search.
        let mut branches = SmallVec::<[slice::Iter<'_, (Compact, Subtree)>; 5]>::new();
        let (mut current, mut positions) = (None::<&Leaf>, 0..0);
        let mut root = self.root.as_ref();
        std::iter::from_fn(move || {
            let is_first = root.is_some();
            loop {
                if let Some(position) = step(&mut positions, direction) {
                    return Some(current?.row(position));
                }
                let node = root.take().or_else(|| {
                    while branches.last()?.len() == 0 {
                        branches.pop();
                    }
                    step(branches.last_mut()?, direction).map(|(_, child)| child)
                })?;
                let is_at_edge = is_first || branches.iter().all(|rest| rest.len() == 0);
                let bounds = match is_at_edge {
                    true => (start.as_ref().map(K::as_ref), end.as_ref().map(K::as_ref)),
                    false => (Unbounded, Unbounded),
                };
                match node {
                    Subtree::Leaf(leaf) => {
                        (current, positions) = (Some(&**leaf), within(leaf, bounds))
                    }
                    Subtree::Branch { branch, .. } => {
                        branches.push(branch.children[branch.children_within(bounds)].iter());
                    }
                }
            }
        })
    }

    pub(crate) fn span(
        &self,
        span: Span,
        direction: Direction,
    ) -> impl Iterator<Item = RowRef<'_>> {
        self.range((Included(span.start), span.end.map_or(Unbounded, Excluded)), direction)
    }

    pub fn iter(&self) -> impl Iterator<Item = RowRef<'_>> {
        self.range::<&[u8]>((Unbounded, Unbounded), Direction::Ascending)
    }

    /// In order. It is quick to pass the rows with other marks.
    pub(crate) fn visit_marked<'a>(&'a self, mark: u32, mut visit: impl FnMut(RowRef<'a>)) {
        self.root.iter().for_each(|root| root.visit_marked(mark, &mut visit));
    }
}

impl<K: AsRef<[u8]>, V: AsRef<[u8]>> FromIterator<(K, V)> for CowMap {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(rows: I) -> Self {
        let mut map = Self::default();
        rows.into_iter().for_each(|(key, value)| map.insert(key, value));
        map
    }
}

/// A new node that is to follow the one that was split, and has the keys from this one on.
type Overflow = Box<(Compact, Subtree)>;

impl Subtree {
    fn branch(children: Children) -> Self {
        let (len, heads) = (Self::total_len(&children), Branch::heads_of(&children));
        Self::Branch { len, branch: Arc::new(Branch { heads, children }) }
    }

    fn len(&self) -> u32 {
        match self {
            Self::Leaf(leaf) => leaf.len() as u32,
            Self::Branch { len, .. } => *len,
        }
    }

    fn total_len(children: &[(Compact, Self)]) -> u32 {
        children.iter().map(|(_, child)| child.len()).sum()
    }

    /// If the row's leaf is full, this only splits it, and the caller must try again.
    fn set(&mut self, row: &mut NewRow<'_>) -> Result<Placed, Option<Overflow>> {
        match self {
            Self::Leaf(leaf) => {
                let leaf = Arc::make_mut(leaf);
                leaf.set(row).ok_or_else(|| Some(Self::split_leaf(leaf, row.key)))
            }
            Self::Branch { branch, len } => {
                let branch = Arc::make_mut(branch);
                let at = branch.position_for(row.key);
                match branch.children[at].1.set(row) {
                    Ok(placed) => {
                        *len += u32::from(placed == Placed::Added);
                        Ok(placed)
                    }
                    Err(overflow) => {
                        let overflow = overflow.and_then(|child| branch.adopt(at + 1, *child));
                        Err(overflow.inspect(|upper| *len -= upper.1.len()))
                    }
                }
            }
        }
    }

    #[cold]
    fn split_leaf(leaf: &mut Leaf, key: &SoughtKey<'_>) -> Overflow {
        let mut upper = Arc::default();
        leaf.split_for(key, Arc::make_mut(&mut upper));
        let first = upper.row(0);
        Box::new((Compact::new(first.key(), || first.owned_key()), Self::Leaf(upper)))
    }

    /// May leave this node empty.
    fn remove_range(&mut self, bounds: KeyRange<'_>, cuttings: &mut Cuttings) {
        match self {
            Self::Leaf(leaf) => {
                let within = within(leaf, bounds);
                Arc::make_mut(leaf).retain(|position, _| !within.contains(&position));
            }
            Self::Branch { branch, len } => {
                let Range { start, end } = branch.children_within(bounds);
                let branch = Arc::make_mut(branch);
                let children = &mut branch.children;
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
                branch.tidy(start..start + edge_count);
            }
        }
    }

    /// May leave this node empty.
    fn retain_marked(&mut self, keep: &impl Fn(u32) -> bool) {
        match self {
            Self::Leaf(leaf) => Arc::make_mut(leaf).retain(|_, mark| keep(mark)),
            Self::Branch { branch, len } => {
                let branch = Arc::make_mut(branch);
                branch.children.iter_mut().for_each(|(_, child)| child.retain_marked(keep));
                branch.tidy(0..branch.children.len());
                *len = Self::total_len(&branch.children);
            }
        }
    }

    fn visit_marked<'a>(&'a self, mark: u32, visit: &mut impl FnMut(RowRef<'a>)) {
        match self {
            Self::Leaf(leaf) => leaf.rows().filter(|row| row.mark() == mark).for_each(visit),
            Self::Branch { branch, .. } => {
                branch.children.iter().for_each(|(_, child)| child.visit_marked(mark, visit));
            }
        }
    }

    /// Takes the rows of the next node, whose keys begin at `key`, if there is room for them.
    fn try_append(&mut self, key: &Compact, next: &Self) -> bool {
        match (self, next) {
            (Self::Leaf(leaf), Self::Leaf(more)) if leaf.should_join(more) => {
                Arc::make_mut(leaf).append(more.rows());
            }
            (Self::Branch { branch, len }, Self::Branch { branch: more, .. })
                if more.children.len() <= branch.children.remaining_capacity() =>
            {
                let Branch { heads, children } = Arc::make_mut(branch);
                let seam = children.len();
                children.extend(more.children.iter().cloned());
                // That child is no longer a first one, so its key must now be right.
                children[seam].0 = key.clone();
                *heads = Branch::heads_of(children);
                *len += next.len();
            }
            _ => return false,
        }
        true
    }
}

impl Branch {
    fn heads_of(children: &Children) -> Heads {
        Heads::of(children.iter().skip(1).map(|(key, _)| &**key))
    }

    /// Among the keys of all children but the first.
    #[inline]
    fn search(&self, key: &SoughtKey<'_>) -> Result<usize, usize> {
        self.heads.search(key, |position| &self.children[position + 1].0)
    }

    #[inline]
    fn position_for(&self, key: &SoughtKey<'_>) -> usize {
        count_through(self.search(key))
    }

    #[inline]
    fn child_for(&self, key: &SoughtKey<'_>) -> &Subtree {
        &self.children[self.position_for(key)].1
    }

    /// The children that may have keys within the bounds. There is at least one.
    fn children_within(&self, bounds: KeyRange<'_>) -> Range<usize> {
        let Range { start, end } = keys_within(self.heads.len(), bounds, |key| self.search(key));
        start..end + 1
    }

    #[cold]
    fn adopt(&mut self, at: usize, child: (Compact, Subtree)) -> Option<Overflow> {
        if !self.children.is_full() {
            self.heads.insert(at - 1, &SoughtKey::new(&child.0));
            self.children.insert(at, child);
            return None;
        }
        let kept = kept_in_split(BRANCH_CHILDREN, at);
        let mut upper: Children = self.children.drain(kept..).collect();
        match at <= kept {
            true => self.children.insert(at, child),
            false => upper.insert(at - kept, child),
        }
        self.heads = Self::heads_of(&self.children);
        Some(Box::new((upper[0].0.clone(), Subtree::branch(upper))))
    }

    /// Drops each of the `shrunk` children that is empty, or joins it to a neighbour if both are
    /// small. Otherwise a map that lost most of its rows would keep most of its memory.
    fn tidy(&mut self, shrunk: Range<usize>) {
        let children = &mut self.children;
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
        if self.heads.len() + 1 != children.len() {
            self.heads = Self::heads_of(children);
        }
    }
}

/// How many of a full node's entries stay in it, when one more is to come at this position. A queue's keys
/// rise, so a split in the middle would leave each of its nodes half empty for good.
fn kept_in_split(len: usize, at: usize) -> usize {
    if at + 2 >= len { len - 2 } else { len / 2 }
}

#[inline]
fn count_through(found: Result<usize, usize>) -> usize {
    found.map_or_else(|at| at, |at| at + 1)
}

fn within(leaf: &Leaf, bounds: KeyRange<'_>) -> Range<usize> {
    keys_within(leaf.len(), bounds, |key| leaf.search(key))
}

fn keys_within(
    len: usize,
    (start, end): KeyRange<'_>,
    search: impl Fn(&SoughtKey<'_>) -> Result<usize, usize>,
) -> Range<usize> {
    let below = |key| search(&SoughtKey::new(key)).unwrap_or_else(|at| at);
    let through = |key| count_through(search(&SoughtKey::new(key)));
    let start = match start {
        Included(key) => below(key),
        Excluded(key) => through(key),
        Unbounded => 0,
    };
    let end = match end {
        Included(key) => through(key),
        Excluded(key) => below(key),
        Unbounded => len,
    };
    start..end.max(start)
}

#[inline]
fn step<I: DoubleEndedIterator>(items: &mut I, direction: Direction) -> Option<I::Item> {
    match direction {
        Direction::Ascending => items.next(),
        Direction::Descending => items.next_back(),
    }
}

#[cfg(test)]
mod tests;
