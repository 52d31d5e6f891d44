//! The story of a continuous backup: it runs under checkouts, moves, failovers and outages of its store,
//! and is then read at random times, also with a file spoiled.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use larkspur::checkout::Checkout;
use roost_backup::{Moment, PastVersion, Window};
use roost_core::copier::Limits;
use roost_core::ids::{ObjectKey, Version};
use roost_core::owner::DATA_PREFIX;
use roost_core::owner::backup::ObjectPage;
use roost_sdk::Class;

use crate::dice::{Dice, ms, secs};
use crate::restores::{Shop, check_restores, note_versions, seat_of};
use crate::shard_threads::SHARD_THREADS;
use crate::shipping::{ContinuousBackup, at_once};
use crate::{Backup, Seed, Sim, Tally, metros};

const WORLDS: [&[usize]; 4] = [&[5], &[3, 2, 1], &[5, 5], &[2, 2, 2]];
/// The shop sets some clocks wrong by 300 ms.
const CLOCK_ERROR: Duration = Duration::from_millis(350);
const CUTS: usize = 30;

/// What had happened by some true time.
struct Observation {
    at: Moment,
    committed: BTreeMap<ObjectKey, u64>,
    seats_tried: u64,
}

/// # Panics
///
/// Unless every time that the backup claims gives the cluster as it was then, and no other gives any.
pub fn run_past_restore(seed: Seed) -> Tally {
    let mut dice = Dice::new(Seed(!seed.0));
    let mut sim = Sim::wide(seed, &metros(dice.pick(&WORLDS)), 1, dice.pick(&SHARD_THREADS));
    sim.wait_until_healthy();
    let (mut backup, mut tally) = (ContinuousBackup::default(), Tally::default());
    let seen = sell(&mut sim, &mut backup, &mut dice);
    let windows = backup.windows();
    (1..windows.len()).for_each(|_| tally.note("gaps in backups"));

    let (first, last) = (windows[0].from, seen[seen.len() - 1].at);
    let mut restorable = vec![first];
    for at in (0..CUTS).map(|_| Moment(dice.u64(first.0..=last.0))).collect::<Vec<_>>() {
        let is_claimed = windows.iter().any(|it| it.from <= at && at <= it.to);
        match backup.export(&sim, at) {
            Ok(cut) => {
                assert!(is_claimed, "{at} is in no window, and was restored");
                check_time(&cut, at, &seen);
                check_single_objects(&sim, &backup, (&cut, at), &seen, &mut dice);
                restorable.push(at);
                tally.note("cuts of backups");
            }
            Err(why) => assert!(!is_claimed && why.contains("nearest time"), "{why}"),
        }
    }
    let at = dice.pick(&restorable);
    let cut = backup.export(&sim, at).expect("it has been read before");
    check_history(&sim, &backup, dice.pick(&Vec::from_iter(cut.objects.keys())), &seen);
    (0..5).for_each(|_| tally.note(check_spoiled_file(&sim, &backup, (&cut, at), &mut dice)));
    let objects = seen[seen.len() - 1].committed.keys().cloned();
    check_restores(sim, &cut, objects, &mut dice, &mut tally);
    tally
}

fn sell(sim: &mut Sim, backup: &mut ContinuousBackup, dice: &mut Dice) -> Vec<Observation> {
    let (mut shop, mut seen) = (Shop::open(sim), Vec::new());
    shop.run_for(sim, dice.span(ms(1)..ms(500)));
    // With so short a log, an outage of the store leaves a gap.
    let backlog_bytes = dice.pick(&[16 << 10, Limits::default().backlog_bytes]);
    sim.set_copy_limits(Limits { backlog_bytes, ..Limits::default() });
    let (mut joining, mut may_grow, mut store_back_at) = (None, dice.chance(0.3), sim.now);
    let (give_up, mut end) = (sim.now + secs(120), None);
    while end.is_none_or(|end| sim.now < end) {
        shop.step(sim);
        if dice.chance(0.005) {
            store_back_at = sim.now + dice.span(ms(100)..secs(1));
        }
        if sim.now >= store_back_at {
            backup.step(sim, 0.15);
        }
        if end.is_none() && dice.chance(0.1) && !backup.windows().is_empty() {
            end = Some(sim.now + dice.span(secs(2)..secs(5)));
        }
        if may_grow && end.is_some() && dice.chance(0.02) {
            let site = sim.any_node();
            (joining, may_grow) = (Some(sim.add_node(sim.site_of(site))), false);
        }
        joining.take_if(|node| sim.try_enlist(*node));
        let mut committed = shop.objects().map(|object| (object, 0)).collect();
        note_versions(sim, &mut committed);
        seen.push(Observation {
            at: sim.true_time().into(),
            committed,
            seats_tried: shop.seats_tried,
        });
        assert!(sim.now < give_up, "no time can ever be restored");
    }
    sim.heal();
    backup.catch_up(sim);
    seen
}

/// The cut has all that was committed before its time, and no order that was begun after.
fn check_time(cut: &Backup, at: Moment, seen: &[Observation]) {
    for earlier in seen.iter().take_while(|it| it.at <= at.minus(CLOCK_ERROR)) {
        for (object, &version) in earlier.committed.iter().filter(|(_, version)| **version > 0) {
            let found = cut.objects.get(object).map(|pages| pages[0].version.0);
            assert!(found >= Some(version), "the cut has {object:?} at {found:?}, not {version}");
        }
    }
    if let Some(later) = seen.iter().find(|it| it.at >= at.plus(CLOCK_ERROR)) {
        for order in cut.objects.keys().filter(|it| it.class() == Checkout::NAME) {
            assert!(seat_of(order.id()) < later.seats_tried, "the cut has the later {order:?}");
        }
    }
}

type Data<'a> = (Option<Version>, BTreeMap<&'a Bytes, &'a Bytes>);

fn data<'a>(pages: impl IntoIterator<Item = &'a ObjectPage>) -> Data<'a> {
    let mut pages = pages.into_iter().peekable();
    let version = pages.peek().map(|page| page.version);
    let rows = pages.flat_map(|page| &page.rows).filter(|(row, _)| row.starts_with(DATA_PREFIX));
    (version, rows.map(|(row, value)| (row, value)).collect())
}

/// The objects that were being born and moved at the time read as they do in the whole cut.
fn check_single_objects(
    sim: &Sim,
    backup: &ContinuousBackup,
    (cut, at): (&Backup, Moment),
    seen: &[Observation],
    dice: &mut Dice,
) {
    let (reader, then) = (backup.reader(), seen.iter().find(|it| it.at >= at).expect("it is past"));
    for object in then.committed.keys().filter(|_| dice.chance(0.3)) {
        let found = at_once(reader.object(object, at, sim.map())).expect("the cut has it");
        let whole = data(cut.objects.get(object).into_iter().flatten());
        assert_eq!(data(found.pages.iter().map(|it| &it.page)), whole, "{object:?} read by itself");
    }
}

/// It has every version that was seen to begin within a window, each at the very time that it began.
fn check_history(sim: &Sim, backup: &ContinuousBackup, object: &ObjectKey, seen: &[Observation]) {
    let (reader, always) = (backup.reader(), Window { from: Moment(0), to: Moment::END });
    let history =
        at_once(reader.history(object, always, sim.map(), usize::MAX)).expect("a history");
    let version_at = |at| {
        let found = at_once(reader.object(object, at, sim.map())).expect("it is in a window");
        found.pages.first().map(|it| it.page.version)
    };
    for past @ &PastVersion { version, .. } in
        history.versions.iter().step_by(history.versions.len() / 10 + 1)
    {
        assert_eq!(version_at(past.at), Some(version), "{object:?} in its history");
        let is_first = !past.is_new || version_at(Moment(past.at.0 - 1)) < Some(version);
        assert!(is_first, "{object:?} had version {version} before its history says");
    }
    let is_covered = |at: &Moment| history.windows.iter().any(|it| it.from <= *at && *at <= it.to);
    for version in seen.iter().step_by(20).map(|it| it.at).filter(is_covered).filter_map(version_at)
    {
        assert!(
            history.versions.iter().any(|it| it.version == version),
            "{object:?}'s history lacks {version}"
        );
    }
}

fn check_spoiled_file(
    sim: &Sim,
    backup: &ContinuousBackup,
    (cut, at): (&Backup, Moment),
    dice: &mut Dice,
) -> &'static str {
    let (store, folder) = (&backup.store, if dice.chance(0.1) { "charters" } else { "shards" });
    let name = dice.pick(&at_once(store.all_under(folder)).expect("a listing"));
    let whole = at_once(store.get(&name)).ok().flatten().expect("it is listed");
    let spoiled = match dice.bool() {
        true => at_once(store.delete(vec![name.clone()])),
        false => at_once(store.put(&name, whole[1..].to_vec())),
    };
    spoiled.expect("it is stored");
    let outcome = backup.export(sim, at);
    at_once(store.put(&name, whole)).expect("it is stored");
    match outcome {
        Ok(again) => {
            assert!(again.objects == cut.objects, "the cut differs without {name}");
            "restores that did without a spoiled file"
        }
        Err(why) => {
            assert!(why.contains("can be restored"), "without {name}: {why}");
            "restores refused for a spoiled file"
        }
    }
}
