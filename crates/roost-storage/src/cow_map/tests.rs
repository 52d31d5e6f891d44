use std::collections::BTreeMap;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use fastrand::Rng;

use super::*;

type Model = BTreeMap<u32, u32>;

/// Returns the node's height, after checking that its keys are in order and within `low..high`.
fn assert_sound(node: &Subtree<u32, u32>, low: u32, high: u32) -> usize {
    assert!(node.len() > 0, "a node is empty");
    match node {
        Subtree::Leaf(entries) => {
            assert!(entries.is_sorted_by(|one, next| one.0 < next.0));
            assert!(entries.iter().all(|(key, _)| (low..high).contains(key)));
            0
        }
        Subtree::Branch { children, len } => {
            assert_eq!(*len, Subtree::total_len(children));
            let seams = children[1..].iter().map(|(key, _)| *key);
            let edges = Vec::from_iter([low].into_iter().chain(seams).chain([high]));
            let below = children.iter().zip(edges.windows(2));
            let heights = Vec::from_iter(
                below.map(|((_, child), edge)| assert_sound(child, edge[0], edge[1])),
            );
            assert!(heights.iter().all(|&height| height == heights[0]));
            heights[0] + 1
        }
    }
}

/// They may cross.
fn random_bounds(random: &mut Rng, keys: u32) -> (Bound<u32>, Bound<u32>) {
    let (start, widest) = (random.u32(..keys), [3, 40, keys][random.usize(..3)]);
    let end = (start + random.u32(..widest)).saturating_sub(1);
    let mut bound = |key| match random.u8(..21) {
        0 => Unbounded,
        1..11 => Included(key),
        _ => Excluded(key),
    };
    (bound(start), bound(end))
}

fn assert_same(map: &CowMap<u32, u32>, model: &Model, random: &mut Rng, keys: u32) {
    map.root.iter().for_each(|root| _ = assert_sound(root, 0, u32::MAX));
    assert_eq!((map.len(), map.is_empty()), (model.len(), model.is_empty()));
    assert!(map.iter().eq(model));
    for _ in 0..5 {
        let (bounds, key) = (random_bounds(random, keys), random.u32(..keys));
        let within = || model.iter().filter(|(key, _)| bounds.contains(key));
        assert!(map.range(bounds, Direction::Ascending).eq(within()), "{bounds:?}");
        assert!(map.range(bounds, Direction::Descending).eq(within().rev()), "{bounds:?}");
        assert_eq!(map.get(&key), model.get(&key));
    }
}

#[test]
fn it_acts_like_a_plain_map_and_no_clone_sees_a_later_change() {
    for seed in 0..60 {
        let mut random = Rng::with_seed(seed);
        let keys = [30, 600, 20_000][seed as usize % 3];
        let (mut map, mut model, mut held) = (CowMap::default(), Model::new(), Vec::new());
        for _ in 0..60 {
            let (first, count) = (random.u32(..keys), random.u32(..keys / 10));
            match random.u8(..10) {
                kind @ 0..6 => {
                    for step in 0..count {
                        let key = [first + step, first.saturating_sub(step), random.u32(..keys)];
                        let (key, value) = (key[usize::from(kind % 3)], random.u32(..));
                        assert_eq!(map.insert(key, value), model.insert(key, value));
                    }
                }
                6 => (first..first + count)
                    .for_each(|it| assert_eq!(map.remove(&it), model.remove(&it))),
                7 => {
                    let divisor = random.u32(1..5);
                    map.retain(|value| value % divisor > 0);
                    model.retain(|_, value| *value % divisor > 0);
                }
                _ => {
                    let bounds = random_bounds(&mut random, keys);
                    map.remove_range((bounds.0.as_ref(), bounds.1.as_ref()));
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
fn a_change_under_a_held_clone_copies_only_a_few_entries() {
    static COPIES: AtomicUsize = AtomicUsize::new(0);

    struct Counted;

    impl Clone for Counted {
        fn clone(&self) -> Self {
            COPIES.fetch_add(1, Relaxed);
            Self
        }
    }

    let mut map = CowMap::from_iter((0..100_000).map(|key| (key, Counted)));
    let held = map.clone();
    map.insert(10, Counted);
    let cuttings = map.remove_range((Included(&20_000), Excluded(&70_000)));
    assert!(COPIES.load(Relaxed) <= 5 * LEAF_ENTRIES, "more than its edges were copied");
    assert!(cuttings.entry_count() > 49_000, "it freed them itself");
    assert_eq!((held.len(), map.len()), (100_000, 50_000));
}
