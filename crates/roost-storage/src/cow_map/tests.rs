use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;

use fastrand::Rng;

use super::*;

/// Each row's value and mark.
type Model = BTreeMap<Vec<u8>, (Option<Vec<u8>>, u32)>;

/// Keys that rise with their numbers. They differ early or late, are short or long, and end in zeros.
#[derive(Clone, Copy)]
struct Keys {
    count: u32,
    shared_bytes: usize,
}

impl Keys {
    fn key(self, number: u32) -> Vec<u8> {
        let [.., high, low] = (number / 4).to_be_bytes();
        let zeros = [0, 1, 9, 120][number as usize % 4];
        [vec![high], vec![7; self.shared_bytes], vec![low / 4, low % 4], vec![0; zeros]].concat()
    }

    /// They may cross.
    fn random_bounds(self, random: &mut Rng) -> (Bound<Vec<u8>>, Bound<Vec<u8>>) {
        let (start, widest) = (random.u32(..self.count), [3, 40, self.count][random.usize(..3)]);
        let end = (start + random.u32(..widest)).saturating_sub(1);
        let mut bound = |number| match random.u8(..21) {
            0 => Unbounded,
            1..11 => Included(self.key(number)),
            _ => Excluded(self.key(number)),
        };
        (bound(start), bound(end))
    }
}

/// Returns the node's height, after checking that its keys are in order, within `low..high` and indexed.
fn assert_sound(node: &Subtree, low: &[u8], high: &[u8]) -> usize {
    assert!(node.len() > 0, "a node is empty");
    match node {
        Subtree::Leaf(leaf) => {
            let keys = || leaf.rows().map(RowRef::key);
            assert!(keys().is_sorted_by(|one, next| one < next));
            assert!(keys().all(|key| (low..high).contains(&key)));
            assert!(
                keys().enumerate().all(|(at, key)| leaf.search(&SoughtKey::new(key)) == Ok(at))
            );
            0
        }
        Subtree::Branch { branch, len } => {
            let children = &branch.children;
            assert_eq!(*len, Subtree::total_len(children));
            let seams = || children[1..].iter().map(|(key, _)| &**key);
            assert!(
                seams().map(|it| branch.position_for(&SoughtKey::new(it))).eq(1..children.len())
            );
            let edges = Vec::from_iter([low].into_iter().chain(seams()).chain([high]));
            let below = children.iter().zip(edges.windows(2));
            let heights = Vec::from_iter(
                below.map(|((_, child), edge)| assert_sound(child, edge[0], edge[1])),
            );
            assert!(heights.iter().all(|&height| height == heights[0]));
            heights[0] + 1
        }
    }
}

fn assert_same(map: &CowMap, model: &Model, random: &mut Rng, keys: Keys) {
    fn parts(row: RowRef<'_>) -> (&[u8], Option<&[u8]>, u32) {
        (row.key(), row.value(), row.mark())
    }

    map.root.iter().for_each(|root| _ = assert_sound(root, &[], &[u8::MAX]));
    assert_eq!((map.len(), map.is_empty()), (model.len(), model.is_empty()));
    let rows = |bounds: (Bound<Vec<u8>>, _)| {
        let within = model.iter().filter(move |(key, _)| bounds.contains(*key));
        within.map(|(key, (value, mark))| (&key[..], value.as_deref(), *mark))
    };
    assert!(map.iter().map(parts).eq(rows((Unbounded, Unbounded))));
    for _ in 0..5 {
        let (bounds, key) = (keys.random_bounds(random), keys.key(random.u32(..keys.count)));
        let range = |direction| map.range(bounds.clone(), direction).map(parts);
        assert!(range(Direction::Ascending).eq(rows(bounds.clone())), "{bounds:?}");
        assert!(range(Direction::Descending).eq(rows(bounds.clone()).rev()), "{bounds:?}");
        let owned = |row: RowRef<'_>| (row.owned_key().into(), row.owned_value().map(Vec::from));
        let expected = model.get(&key).map(|(value, _)| (key.clone(), value.clone()));
        assert_eq!(map.get(&key).map(owned), expected);
    }
    let mut marked = Vec::new();
    map.visit_marked(5, |row| marked.push(parts(row)));
    assert!(marked.into_iter().eq(rows((Unbounded, Unbounded)).filter(|row| row.2 == 5)));
}

#[test]
fn it_acts_like_a_plain_map_and_no_clone_sees_a_later_change() {
    for seed in 0..60 {
        let mut random = Rng::with_seed(seed as u64);
        let keys =
            Keys { count: [30, 600, 20_000][seed % 3], shared_bytes: [0, 5, 14, 30, 45][seed % 5] };
        let (mut map, mut model, mut held) = (CowMap::default(), Model::new(), Vec::new());
        for _ in 0..60 {
            let (first, count) = (random.u32(..keys.count), random.u32(..keys.count / 10));
            match random.u8(..11) {
                kind @ 0..7 => {
                    for step in 0..count {
                        let scattered = random.u32(..keys.count);
                        let number = [first + step, first.saturating_sub(step), scattered, first];
                        let key = keys.key(number[usize::from(kind % 4)]);
                        let length = [0, 3, 3, 20, 112, 113, 300].get(random.usize(..8));
                        let (value, mark) =
                            (length.map(|&it| vec![random.u8(..); it]), random.u32(..12));
                        let (sought, share) = (&SoughtKey::new(&key), &mut Bytes::copy_from_slice);
                        map.set(NewRow { key: sought, value: value.as_deref(), mark, share });
                        model.insert(key, (value, mark));
                    }
                }
                7 => (first..first + count).map(|number| keys.key(number)).for_each(|key| {
                    assert_eq!(map.get(&key).is_some(), model.remove(&key).is_some());
                    map.remove(&key);
                }),
                8 => {
                    let divisor = random.u32(1..5);
                    map.retain_marked(|mark| mark % divisor > 0);
                    model.retain(|_, (_, mark)| *mark % divisor > 0);
                }
                _ => {
                    let bounds = keys.random_bounds(&mut random);
                    let [start, end] =
                        [&bounds.0, &bounds.1].map(|it| it.as_ref().map(|it| &it[..]));
                    map.remove_range((start, end));
                    model.retain(|key, _| !bounds.contains(key));
                }
            }
            assert_same(&map, &model, &mut random, keys);
            if random.u8(..8) == 0 {
                held.push((map.clone(), model.clone()));
            }
        }
        held.iter().for_each(|(map, model)| assert_same(map, model, &mut random, keys));
    }
}

#[test]
fn a_change_under_a_held_clone_copies_only_a_few_leaves() {
    fn leaves(node: &Subtree) -> BTreeSet<*const Leaf> {
        match node {
            Subtree::Leaf(leaf) => [leaf.as_ptr()].into(),
            Subtree::Branch { branch, .. } => {
                branch.children.iter().flat_map(|(_, child)| leaves(child)).collect()
            }
        }
    }

    let key = u32::to_be_bytes;
    let mut map = CowMap::from_iter((0..100_000).map(|number| (key(number), "old")));
    let held = map.clone();
    map.insert(key(10), "new");
    let cuttings = map.remove_range((Included(&key(20_000)), Excluded(&key(70_000))));
    let [new, old] = [&map, &held].map(|it| leaves(it.root.as_ref().unwrap()));
    assert!(new.difference(&old).count() <= 5, "more than its edges were copied");
    assert!(cuttings.row_count() > 49_000, "it freed them itself");
    assert_eq!((held.len(), map.len()), (100_000, 50_000));
}

#[test]
fn a_long_value_is_freed_as_soon_as_its_row_is_replaced_or_removed() {
    let changes: [fn(&mut CowMap); 3] = [
        |map| map.insert("long", "short"),
        |map| map.insert("long", [2; 500]),
        |map| map.remove(b"long"),
    ];
    for change in changes {
        let (mut map, long) = (CowMap::from_iter([("other", "")]), Bytes::from(vec![1; 500]));
        let (key, value) = (&SoughtKey::new(b"long"), Some(&long[..]));
        map.set(NewRow { key, value, mark: 0, share: &mut |_| long.clone() });
        assert!(!long.is_unique());
        change(&mut map);
        assert!(long.is_unique());
    }
}
