//! Random changes and reads, compared with a plain map.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

use bytes::Bytes;
use fastrand::Rng;
use roost_api::runtime::{Direction, Rows};
use roost_types::codec;
use roost_types::ids::LogIndex;

use super::{Rig, SHARD, SPACE, all_rows, random_key, random_patch};
use crate::{MemoryStore, Patch, ShardView, Space, SpaceView};

type Model = BTreeMap<Space, MemoryStore>;

fn patch_model(model: &mut Model, space: &Space, patch: &Patch) {
    let rows = model.entry(space.clone()).or_default();
    rows.0.retain(|key, _| !patch.cleared.iter().any(|prefix| key.starts_with(prefix)));
    rows.apply(patch.rows.clone());
    model.retain(|_, rows| !rows.0.is_empty());
}

fn assert_same_rows(view: &SpaceView, model: Option<&MemoryStore>, random: &mut Rng) {
    let model = model.cloned().unwrap_or_default();
    let keys = [random_key(random), random_key(random)];
    let [start, end] = keys.each_ref().map(|key| {
        [Bound::Included(&key[..]), Bound::Excluded(key), Bound::Unbounded][random.usize(..3)]
    });
    let direction = [Direction::Ascending, Direction::Descending][random.usize(..2)];
    let limit = [0, 1, 3, usize::MAX][random.usize(..4)];
    let range = (start, end);
    assert_eq!(view.scan(range, direction, limit), model.scan(range, direction, limit));
    assert_eq!(view.get(&keys[0]), model.get(&keys[0]));
}

fn assert_same_spaces(view: &ShardView, model: &Model) {
    let next = |space: &Space| view.next_space(Bound::Excluded(space));
    assert!(
        std::iter::successors(view.next_space(Bound::Unbounded), next).eq(model.keys().cloned())
    );
}

#[test]
fn the_layers_read_like_one_plain_map() {
    for seed in 0..200 {
        let mut random = Rng::with_seed(seed);
        let mut rig = Rig::new();
        let (mut latest, mut committed) = (Model::new(), Model::new());
        let mut held = (rig.storage.shard_view(SHARD), Model::new());
        let (mut open, mut sealed) = (LogIndex(1), VecDeque::new());
        for _ in 0..500 {
            let name = Space(["a", "a", "ab", "b"][random.usize(..4)].into());
            match random.u8(..100) {
                0..40 => {
                    let patch = random_patch(&mut random);
                    patch_model(&mut latest, &name, &patch);
                    rig.storage.stage(SHARD, open, &name, patch);
                }
                40..60 if let Some(writes) = rig.storage.seal(SHARD) => {
                    sealed.push_back((open, codec::encode(&writes), latest.clone()));
                    open = open.next();
                }
                60..84 if let Some((index, writes, model)) = sealed.pop_front() => {
                    rig.storage.apply(SHARD, index, &codec::decode(&writes).unwrap());
                    committed = model;
                }
                84..90 if !rig.storage.is_checkpointing() => {
                    rig.storage.checkpoint(rig.now, &mut rig.random, Bytes::new);
                }
                90..96 => rig.settle(),
                96..98 => held = (rig.storage.shard_view(SHARD), committed.clone()),
                98 => {
                    rig.storage.discard_staged(SHARD);
                    (latest, sealed) = (committed.clone(), VecDeque::new());
                }
                99 => {
                    rig.storage.clear_shard(SHARD);
                    (latest, committed, sealed) = Default::default();
                }
                _ => {}
            }
            let storage = &rig.storage;
            assert_same_rows(&storage.latest(SHARD, &name), latest.get(&name), &mut random);
            assert_same_rows(&storage.committed(SHARD, &name), committed.get(&name), &mut random);
            assert_same_rows(&held.0.space(&name), held.1.get(&name), &mut random);
        }
        assert_same_spaces(&rig.storage.shard_view(SHARD), &committed);
        assert_same_spaces(&held.0, &held.1);
        rig.settle();
        rig.checkpoint();
        assert_same_spaces(&Rig::open(rig.disk).unwrap().0.storage.shard_view(SHARD), &committed);
    }
}

#[test]
fn a_layer_that_is_large_enough_for_a_filter_has_the_rows_from_before_it_and_after() {
    let (mut rig, key) = (Rig::new(), |nth: u32| Bytes::from(format!("{nth:050}")));
    rig.install(Patch::default().put(key(0), "stored").put("cleared", "stored"));
    rig.checkpoint();
    let mut early = None;
    for thousand in 0..20 {
        let rows = (1..=1000).map(|nth| key(thousand * 1000 + nth));
        rig.install(rows.fold(Patch::default(), |patch, key| patch.put(key, "new")));
        early = early.or((thousand == 10).then(|| rig.storage.committed(SHARD, &SPACE)));
    }
    rig.install(Patch::default().clear("cl").remove(key(0)));

    let (early, late) = (early.unwrap(), rig.storage.committed(SHARD, &SPACE));
    for nth in 0..21_000 {
        assert_eq!(early.get(&key(nth)).is_some(), nth <= 11_000);
        assert_eq!(late.get(&key(nth)).is_some(), (1..=20_000).contains(&nth));
    }
    assert!(early.get(b"cleared").is_some() && late.get(b"cleared").is_none());
}

#[test]
fn staged_rows_that_are_seldom_scanned_are_read_and_sealed_as_they_were_written() {
    let key = |random: &mut Rng| Bytes::from(random.u16(..1000).to_string());
    for (seed, most_writes) in [(1, 5), (2, 50), (3, 2000)] {
        let (random, mut rig, mut model) = (&mut Rng::with_seed(seed), Rig::new(), Model::new());
        let (mut sealed, mut held) = (VecDeque::new(), None);
        for index in (1..100).map(LogIndex) {
            for _ in 0..random.usize(1..most_writes) {
                let patch = match random.usize(..20 * most_writes) {
                    0 => Patch::default().clear(key(random)),
                    1 => Patch::default().put(key(random), vec![1; 300]),
                    _ if random.u8(..8) == 0 => Patch::default().remove(key(random)),
                    _ => Patch::default().put(key(random), random.u8(..).to_string()),
                };
                let rows = model.entry(SPACE).or_default();
                patch.cleared.iter().for_each(|it| rows.0.retain(|key, _| !key.starts_with(it)));
                rows.apply(patch.rows.clone());
                rig.storage.stage(SHARD, index, &SPACE, patch);
                let other = key(random);
                assert_eq!(rig.storage.latest(SHARD, &SPACE).get(&other), rows.get(&other));
            }
            if random.u8(..20) == 0 {
                let latest = (rig.storage.latest(SHARD, &SPACE), model[&SPACE].clone());
                if let Some((view, rows)) = held.replace(latest) {
                    assert_eq!(all_rows(&view), all_rows(&rows));
                }
            } else if random.u8(..20) == 0 {
                assert_eq!(all_rows(&rig.storage.latest(SHARD, &SPACE)), all_rows(&model[&SPACE]));
            }
            sealed.push_back((index, rig.storage.seal(SHARD).unwrap(), model[&SPACE].clone()));
            while let Some((index, writes, rows)) = sealed.pop_front_if(|it| it.0.0 + 5 < index.0) {
                rig.storage.apply(SHARD, index, &codec::decode(&codec::encode(&writes)).unwrap());
                assert_eq!(all_rows(&rig.storage.committed(SHARD, &SPACE)), all_rows(&rows));
            }
        }
        rig.settle();
    }
}

#[test]
fn repeated_reads_of_a_space_that_always_has_staged_rows_are_never_stale() {
    for seed in 0..30 {
        let (mut random, mut rig, mut model) = (Rng::with_seed(seed), Rig::new(), Model::new());
        let (mut sealed, mut held) = (VecDeque::new(), None);
        for index in (1..200).map(LogIndex) {
            let ballast = (0..20).map(|number| format!("ballast {number}"));
            let patch = ballast.fold(random_patch(&mut random), Patch::remove);
            patch_model(&mut model, &SPACE, &patch);
            rig.storage.stage(SHARD, index, &SPACE, patch);
            sealed.extend(rig.storage.seal(SHARD).map(|writes| (index, writes)));
            while let Some((index, writes)) = sealed.pop_front_if(|it| it.0 < index) {
                rig.storage.apply(SHARD, index, &writes);
            }
            if random.u8(..20) == 0 {
                rig.checkpoint();
            }
            let latest = (rig.storage.latest(SHARD, &SPACE), model.get(&SPACE).cloned());
            for (view, rows) in held.iter().chain([&latest]).cycle().take(60) {
                let key = random_key(&mut random);
                assert_eq!(view.get(&key), rows.as_ref().and_then(|rows| rows.get(&key)));
            }
            held = (random.u8(..10) == 0).then_some(latest);
        }
    }
}
