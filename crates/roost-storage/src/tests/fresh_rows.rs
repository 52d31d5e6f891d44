//! A large space reads the same whether its new rows have been put in order or not.

use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::mpsc;

use bytes::Bytes;
use fastrand::Rng;
use roost_api::runtime::{Direction, Rows};

use super::{Rig, SHARD, SPACE, all_rows};
use crate::{DiskTask, MemoryStore, Patch, ReadTask, SpaceView};

fn random_key(random: &mut Rng) -> Bytes {
    format!("{:05}", random.u16(..)).into()
}

fn random_patch(random: &mut Rng) -> Patch {
    (0..random.usize(1..150)).fold(Patch::default(), |patch, _| match random.u16(..30_000) {
        0 => patch.clear(random_key(random).slice(..2)),
        1..3000 => patch.remove(random_key(random)),
        3000..3300 => patch.put(random_key(random), vec![random.u8(..); random.usize(..700)]),
        value => patch.put(random_key(random), value.to_string()),
    })
}

/// Compares views of all ages with a plain map. Returns how many tasks it gave to `run`.
fn rush(seed: u64, mut run: impl FnMut(ReadTask)) -> usize {
    let (random, mut rig) = (&mut Rng::with_seed(seed), Rig::new());
    let (mut model, mut tasks) = (MemoryStore::default(), 0);
    let mut held = Vec::<(SpaceView, MemoryStore)>::new();
    for _ in 0..1500 {
        let patch = random_patch(random);
        for prefix in &patch.cleared {
            model.0.retain(|key, _| !key.starts_with(prefix));
        }
        model.apply(patch.rows.clone());
        let keys = Vec::from_iter(patch.rows.keys().step_by(7).cloned());
        rig.install(patch);
        let latest = rig.storage.committed(SHARD, &SPACE);
        for task in rig.storage.drain_tasks() {
            let DiskTask::Read(task) = task else { panic!("nothing was logged") };
            run(task);
            tasks += 1;
        }
        for (view, rows) in held.iter().map(|it| (&it.0, &it.1)).chain([(&latest, &model)]) {
            let other = random_key(random);
            keys.iter().chain([&other]).for_each(|key| assert_eq!(view.get(key), rows.get(key)));
            if random.u16(..150) == 0 {
                for (range, direction) in [
                    ((Included(&other[..]), Unbounded), Direction::Ascending),
                    ((Unbounded, Excluded(&other[..])), Direction::Descending),
                ] {
                    assert_eq!(view.scan(range, direction, 500), rows.scan(range, direction, 500));
                }
            }
        }
        if random.u8(..200) == 0 {
            held.push((latest, model.clone()));
        }
    }
    rig.checkpoint();
    held.push((Rig::open(rig.disk).unwrap().0.storage.committed(SHARD, &SPACE), model));
    assert!(held.len() > 2 && held.iter().all(|(view, rows)| all_rows(view) == all_rows(rows)));
    tasks
}

#[test]
fn views_of_any_age_are_right_if_new_rows_are_put_in_order_at_once() {
    assert!(rush(1, ReadTask::run) > 20);
}

#[test]
fn so_they_are_if_no_task_ever_runs() {
    assert!(rush(2, drop) > 20);
}

#[test]
#[expect(
    clippy::disallowed_methods,
    reason = "every order of the two threads must give the same rows"
)]
fn so_they_are_while_another_thread_runs_the_tasks() {
    let (tasks, queue) = mpsc::channel();
    let thread = std::thread::spawn(|| queue.into_iter().for_each(ReadTask::run));
    rush(3, move |task| tasks.send(task).unwrap());
    thread.join().unwrap();
}
