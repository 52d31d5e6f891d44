//! The change feed gives each write once and in order, while objects move, fail over and are put back.

use std::collections::BTreeMap;

use bytes::Bytes;
use roost_backup::{BrokenFeed, Cursor, Cut, Feed, Moment, Step};
use roost_core::ids::{ObjectKey, ShardId, Version};
use roost_core::io::ClientId;
use roost_core::owner::DATA_PREFIX;
use roost_core::owner::backup::{Exported, Filter, InTransit, ObjectChange};
use roost_core::request::{Operation, TimerChoice};
use roost_sdk::KeyRef;
use roost_sim::{
    ContinuousBackup, Dice, Hazards, Seed, Sim, Tally, at_once, metros, ms, object_key,
    plain_request, run_seeds, secs, us,
};
use serde_json::json;

use crate::continuous_backups::{backed_up_cluster, put, ship_for};
use crate::raw::{write, write_request};

type Data = BTreeMap<ObjectKey, BTreeMap<Bytes, Bytes>>;

/// Keeps a copy of the data by the feed alone.
struct Follower {
    feed: Feed,
    data: Data,
    changes: Vec<ObjectChange>,
}

impl Follower {
    fn begin(backup: &ContinuousBackup, at: Moment) -> Self {
        let reader = backup.reader();
        let cut = at_once(Cut::at(&reader, at, Filter::default())).unwrap();
        let cursor = at_once(cut.read_for_feed(async |_| Ok(()))).unwrap();
        Self { feed: resume(backup, cursor), data: data_at(backup, at), changes: Vec::new() }
    }

    fn begin_now(sim: &mut Sim, backup: &mut ContinuousBackup) -> Self {
        let at = backup.catch_up(sim);
        Self::begin(backup, at)
    }

    /// False if it must wait. An error is why the feed is broken.
    fn step(&mut self) -> Result<bool, String> {
        let step = at_once(self.feed.step()).map_err(|it| it.downcast::<BrokenFeed>().unwrap().0);
        let Step::Changes(changes) = step? else { return Ok(false) };
        for (_, change) in changes {
            let rows = self.data.entry(change.object.clone()).or_default();
            if change.is_cleared {
                rows.clear();
            }
            for (key, value) in change.rows.iter().cloned() {
                match value {
                    // No test writes a value twice.
                    Some(value) => {
                        assert_ne!(rows.insert(key, value.clone()), Some(value), "a repeat")
                    }
                    None => drop(rows.remove(&key)),
                }
            }
            self.changes.push(change);
        }
        self.data.retain(|_, rows| !rows.is_empty());
        Ok(true)
    }

    fn catch_up(&mut self) -> Result<(), String> {
        while self.step()? {}
        Ok(())
    }

    fn check_against(&self, backup: &ContinuousBackup) {
        let at = self.feed.time();
        assert!(self.data == data_at(backup, at), "the feed's data is not the cut's at {at}");
    }

    fn restart(&mut self, backup: &ContinuousBackup) {
        let kept = serde_json::to_string(self.feed.cursor().unwrap()).unwrap();
        self.feed = resume(backup, serde_json::from_str(&kept).unwrap());
    }
}

fn resume(backup: &ContinuousBackup, cursor: Cursor) -> Feed {
    at_once(Feed::resume(backup.reader(), Filter::default(), cursor)).unwrap()
}

fn data_at(backup: &ContinuousBackup, at: Moment) -> Data {
    let (reader, mut data) = (backup.reader(), Data::new());
    let keep = async |Exported { object, page, .. }| {
        for (row, value) in page.rows.into_iter().filter(|(row, _)| row.starts_with(DATA_PREFIX)) {
            data.entry(object.clone()).or_default().insert(row.slice(DATA_PREFIX.len()..), value);
        }
        Ok(())
    };
    at_once(at_once(Cut::at(&reader, at, Filter::default())).unwrap().read(keep)).unwrap();
    data
}

/// Writes to a few carts, each with an item of its own, so that they meet moves within one log entry.
#[derive(Default)]
struct Shoppers {
    items: Vec<(ObjectKey, String)>,
    /// Each with its item, unless it is a delete.
    asked: BTreeMap<ClientId, (ObjectKey, Option<String>)>,
}

impl Shoppers {
    fn act(&mut self, sim: &mut Sim, dice: &mut Dice) {
        let id = match dice.chance(0.1) {
            true => format!("new{}", self.items.len() / 10),
            false => dice.u8(..3).to_string(),
        };
        let (cart, gateway) = (object_key("cart", &id), sim.any_gateway());
        if dice.chance(0.1) {
            sim.begin_move(gateway, &cart, sim.site_of(gateway));
        } else if id != "0" && dice.chance(0.05) {
            let client = sim.begin_request(gateway, plain_request(&cart, Operation::Delete));
            self.asked.insert(client, (cart, None));
        } else if let Some((cart, item)) =
            self.items.iter().rev().nth(20).filter(|_| dice.chance(0.2))
        {
            sim.begin_request(gateway, write_request(cart, "remove", json!({"item": item})));
        } else {
            // The first cart soon outgrows one record, and then sends its rows ahead.
            let item =
                format!("<{}>{}", self.items.len(), "x".repeat(if id == "0" { 900 } else { 0 }));
            let add = write_request(&cart, "add", json!({"item": item, "qty": 1}));
            self.asked.insert(sim.begin_request(gateway, add), (cart.clone(), Some(item.clone())));
            self.items.push((cart, item));
        }
    }

    /// The first change at or after an answered write's version has that write, or drops it with all else.
    fn check(self, sim: &mut Sim, changes: &[ObjectChange], tally: &mut Tally) {
        let mut versions = BTreeMap::<_, Version>::new();
        for change in changes {
            let last = versions.insert(&change.object, change.version);
            // A large object is put back over several entries, at one version.
            let is_put_back = last == Some(change.version) && change.object.id() == "0";
            assert!(last < Some(change.version) || is_put_back, "{change:?} follows {last:?}");
        }
        for (client, (cart, item)) in self.asked {
            let answer = sim.poll(client).flatten().and_then(|it| it.answer.ok());
            let (Some(answer), Some(item)) = (answer.filter(|it| it.result.is_ok()), item) else {
                continue;
            };
            let change =
                changes.iter().find(|it| it.object == cart && it.version >= answer.version);
            let mut stored = b"items\0".to_vec();
            item.encode(&mut stored);
            let has_it =
                |it: &ObjectChange| it.is_cleared || it.rows.iter().any(|it| it.0 == stored);
            assert!(change.is_some_and(has_it), "{cart:?} lacks {}: {change:?}", answer.version);
            tally.note("writes");
        }
    }
}

/// A node waits for this before it enlists, or its shards would leave a gap.
fn has_every_base(sim: &Sim, backup: &ContinuousBackup) -> bool {
    let bases = |shard| at_once(backup.store.all_under(&format!("shards/{shard}/bases"))).unwrap();
    sim.map().live_shards().all(|shard| !bases(shard).is_empty())
}

fn run_feed(seed: Seed) -> Tally {
    let (mut dice, mut tally) = (Dice::new(Seed(!seed.0)), Tally::default());
    let mut sim = Sim::in_world(seed, &metros(dice.pick(&[&[5][..], &[3, 3]])), 1);
    let (mut backup, mut shoppers) = (ContinuousBackup::default(), Shoppers::default());
    let mut first = Follower::begin_now(&mut sim, &mut backup);
    sim.set_hazards(Hazards { held_batch: dice.pick(&[0.0, 0.5]), ..Hazards::default() });
    let (mut late, mut down, mut joining) = (Vec::new(), None, None);
    for round in 0..1500 {
        shoppers.act(&mut sim, &mut dice);
        sim.run_for(dice.span(us(20)..ms(10)));
        backup.step(&mut sim, 0.02);
        match round % 500 {
            100 => down = Some(sim.any_node()).inspect(|&node| sim.crash(node)),
            300 => down.take().into_iter().for_each(|node| sim.revive(node)),
            350 if round < 500 && seed.0.is_multiple_of(3) => {
                let node = sim.any_node();
                joining = Some(sim.add_node(sim.site_of(node)));
            }
            450 => {
                let (past, cart) = (first.feed.time(), object_key("cart", "0"));
                let past = backup.export(&sim, past).unwrap();
                if past.objects.get(&cart).is_some_and(|pages| pages[0].schema.is_some())
                    && sim.put_back(&past, &cart, Some(TimerChoice::Now)).is_ok()
                {
                    tally.note("put-backs");
                }
            }
            _ => {}
        }
        joining.take_if(|node| has_every_base(&sim, &backup) && sim.try_enlist(*node));
        if dice.chance(0.05) && first.step().unwrap() && first.feed.cursor().is_some() {
            first.check_against(&backup);
            let cursor = serde_json::to_value(first.feed.cursor()).unwrap();
            if cursor["in_transit"] != json!(InTransit::default()) {
                tally.note("cursors with an object in transit");
                late.push(Follower::begin(&backup, first.feed.time()));
                first.restart(&backup);
            }
        }
    }
    sim.heal();
    sim.run_for(secs(6));
    let end = backup.catch_up(&mut sim);
    ship_for(&mut sim, &mut backup, secs(2));
    for follower in late.iter_mut().take(3).chain([&mut first]) {
        follower.catch_up().unwrap();
        assert!(follower.feed.time() >= end);
        follower.check_against(&backup);
    }
    shoppers.check(&mut sim, &first.changes, &mut tally);
    tally
}

/// Set `ROOST_FEEDS` for more seeds.
#[test]
fn a_reader_gets_every_write_once_and_has_the_cuts_data_after_each_step() {
    let count = std::env::var("ROOST_FEEDS").map_or(6, |count| count.parse().unwrap());
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let summary = run_seeds(0..count, threads, 3, run_feed);
    assert_eq!(summary.failures, []);
    summary.tally.iter().for_each(|(name, count)| println!("{count} {name}"));
    for name in ["writes", "put-backs", "cursors with an object in transit"] {
        assert!(summary.tally.get(name) > 0, "no {name}");
    }
}

#[test]
fn an_expiry_is_a_delete_though_the_object_retires_in_the_same_entry() {
    let (mut sim, mut backup, _) = backed_up_cluster();
    let (cart, gateway) = (object_key("cart", "c"), sim.any_gateway());
    sim.request(gateway, write_request(&cart, "add", json!({"item": "hat", "qty": 1})));
    let at = backup.catch_up(&mut sim);
    let mut follower = Follower::begin(&backup, at);
    assert!(follower.data.contains_key(&cart));
    sim.set_time(31 * 24 * 3_600_000);
    ship_for(&mut sim, &mut backup, secs(10));
    follower.catch_up().unwrap();
    let [ObjectChange { object, schema: None, is_cleared: true, .. }] = &follower.changes[..]
    else {
        panic!("{:?}", follower.changes)
    };
    assert_eq!(*object, cart);
}

#[test]
fn it_gives_no_cursor_while_a_large_object_is_half_put_back() {
    let (mut sim, mut backup, _) = backed_up_cluster();
    let (log, gateway) = (object_key("log", "l"), sim.any_gateway());
    for number in 0..60 {
        write(&mut sim, gateway, &log, "append", json!({"value": [number, "x".repeat(50_000)]}));
    }
    let past = sim.export();
    let mut follower = Follower::begin_now(&mut sim, &mut backup);
    let mut pages = past.replacement(&log, 1, None);
    let commit = Operation::Replace(pages.pop().unwrap().into());
    pages.iter().for_each(|page| sim.replacement_step(&log, page).unwrap());
    sim.begin_request(gateway, plain_request(&log, commit));
    let (mut steps_within, give_up) = (0, sim.now() + secs(10));
    while follower.changes.is_empty() || follower.feed.cursor().is_none() {
        assert!(sim.now() < give_up, "the object is never whole");
        sim.run_for(ms(1));
        backup.step(&mut sim, 1.0);
        follower.catch_up().unwrap();
        steps_within += u32::from(follower.feed.cursor().is_none());
    }
    follower.check_against(&backup);
    assert!(steps_within > 0);
}

#[test]
fn a_cursor_that_begins_within_a_large_put_back_gets_no_row_twice() {
    let (mut sim, mut backup, _) = backed_up_cluster();
    let (log, gateway) = (object_key("log", "l"), sim.any_gateway());
    for number in 0..60 {
        write(&mut sim, gateway, &log, "append", json!({"value": [number, "x".repeat(50_000)]}));
    }
    let mut pages = sim.export().replacement(&log, 1, None);
    let commit = Operation::Replace(pages.pop().unwrap().into());
    pages.iter().for_each(|page| sim.replacement_step(&log, page).unwrap());
    let mut first = Follower::begin_now(&mut sim, &mut backup);
    sim.begin_request(gateway, plain_request(&log, commit));
    let give_up = sim.now() + secs(10);
    while first.feed.cursor().is_some() {
        assert!(sim.now() < give_up, "no step ends within the put-back");
        sim.run_for(ms(1));
        backup.step(&mut sim, 1.0);
        first.catch_up().unwrap();
    }
    let mut late = Follower::begin(&backup, first.feed.time());
    late.restart(&backup);
    // It waits for the last rows, and so may share their entry.
    write(&mut sim, gateway, &log, "append", json!({"value": "next"}));
    backup.catch_up(&mut sim);
    late.catch_up().unwrap();
    late.check_against(&backup);
    assert_eq!(late.changes.len(), 1);
}

#[test]
fn an_object_that_is_put_back_while_it_moves_is_cleared_once() {
    let mut sim = Sim::in_world(Seed(1), &metros(&[5, 5]), 1);
    let (near, far) = (sim.nodes().next().unwrap(), sim.nodes().last().unwrap());
    let carts = Vec::from_iter((0..12).map(|it| object_key("cart", &it.to_string())));
    let add = |item: String| json!({"item": item, "qty": 1});
    carts.iter().for_each(|cart| drop(write(&mut sim, near, cart, "add", add("old".into()))));
    let (past, mut commits) = (sim.export(), Vec::new());
    for cart in &carts {
        // Its rows must go ahead of it.
        for number in 0..20 {
            write(&mut sim, near, cart, "add", add(format!("{number}{}", "x".repeat(900))));
        }
        let mut pages = past.replacement(cart, 1, None);
        commits.push(plain_request(cart, Operation::Replace(pages.pop().unwrap().into())));
        pages.iter().for_each(|page| sim.replacement_step(cart, page).unwrap());
    }
    let mut backup = ContinuousBackup::default();
    let mut follower = Follower::begin_now(&mut sim, &mut backup);
    for cart in &carts {
        sim.begin_move(near, cart, sim.site_of(far));
    }
    // Each is put back at another stage of its move, and written as it arrives.
    for step in 0..100 {
        if let Some(commit) = commits.get(step / 4).filter(|_| step % 4 == 0) {
            sim.begin_request(near, commit.clone());
        }
        for (cart, gateway) in carts.iter().flat_map(|cart| [(cart, near), (cart, far)]) {
            let item = format!("<{step} {gateway}>");
            sim.begin_request(gateway, write_request(cart, "add", add(item)));
        }
        sim.run_for(ms(4));
    }
    sim.run_for(secs(1));
    backup.catch_up(&mut sim);
    follower.catch_up().unwrap();
    follower.check_against(&backup);
    assert_eq!(follower.changes.iter().filter(|it| it.is_cleared).count(), carts.len());
}

#[test]
fn it_goes_on_through_a_power_cut_that_follows_a_move() {
    let (mut sim, mut backup, at) = backed_up_cluster();
    let (mut follower, register) = (Follower::begin(&backup, at), object_key("register", "r"));
    ship_for(&mut sim, &mut backup, secs(2));
    // Far more than a checkpoint keeps of the log for any other reason.
    let large = |number| format!("[{number},{:?}]", "x".repeat(50_000));
    (0..40).for_each(|number| put(&mut sim, large(number)));
    let elsewhere = sim.others(&[sim.owner(&register).unwrap()])[0];
    let order = sim.begin_move(elsewhere, &register, sim.site_of(elsewhere));
    sim.wait_for(order).unwrap().answer.unwrap().result.unwrap();
    (40..80).for_each(|number| put(&mut sim, large(number)));
    sim.run_for(secs(1));
    sim.nodes().for_each(|id| sim.crash(id));
    sim.heal();
    sim.wait_until_healthy();
    ship_for(&mut sim, &mut backup, secs(5));
    follower.catch_up().unwrap();
    assert_eq!((backup.gaps, follower.changes.len()), (0, 80));
}

#[test]
fn it_gives_all_before_a_gap_and_then_fails() {
    let (mut sim, mut backup, at) = backed_up_cluster();
    let mut follower = Follower::begin(&backup, at);
    put(&mut sim, 2);
    ship_for(&mut sim, &mut backup, secs(2));
    let shard = ShardId(0);
    let leader = sim.nodes().find(|&id| sim.core(id).unwrap().shards().leads(shard)).unwrap();
    backup.begin_again(&mut sim, leader, shard);
    put(&mut sim, 3);
    ship_for(&mut sim, &mut backup, secs(2));
    assert!(follower.catch_up().unwrap_err().contains("lacks the log of shard 0"));
    assert_eq!(follower.changes.len(), 1);
}

#[test]
fn it_fails_once_retention_has_passed_its_cursor_or_another_run_has_begun() {
    let (mut sim, mut backup, at) = backed_up_cluster();
    let [mut slow, mut quick] = [(); 2].map(|()| Follower::begin(&backup, at));
    backup.keep = secs(5);
    for value in 2..12 {
        put(&mut sim, value);
        ship_for(&mut sim, &mut backup, secs(2));
        backup.catch_up(&mut sim);
        quick.catch_up().unwrap();
    }
    assert_eq!(quick.changes.len(), 10);
    assert!(slow.catch_up().unwrap_err().contains("older than it keeps"));
    backup.begin_another_run();
    ship_for(&mut sim, &mut backup, secs(3));
    assert!(quick.catch_up().unwrap_err().contains("begun anew"));
}

#[test]
fn it_waits_for_a_shard_whose_files_are_late() {
    let (mut sim, mut backup, at) = backed_up_cluster();
    let mut follower = Follower::begin(&backup, at);
    let logs = |it: &ContinuousBackup| at_once(it.store.all_under("shards/0/log")).unwrap();
    let earlier = logs(&backup);
    put(&mut sim, 2);
    backup.catch_up(&mut sim);
    let late = logs(&backup).into_iter().filter(|it| !earlier.contains(it));
    let late =
        Vec::from_iter(late.map(|it| (at_once(backup.store.get(&it)).unwrap().unwrap(), it)));
    at_once(backup.store.delete(late.iter().map(|it| it.1.clone()).collect())).unwrap();
    follower.catch_up().unwrap();
    assert_eq!(follower.changes, []);
    late.into_iter().for_each(|(file, name)| at_once(backup.store.put(&name, file)).unwrap());
    follower.catch_up().unwrap();
    assert_eq!(follower.changes.len(), 1);
}

#[test]
fn it_fails_at_the_import_of_a_whole_export() {
    let mut old = Sim::new(Seed(1));
    put(&mut old, 1);
    let file = old.export();
    let (mut sim, mut backup) = (old.into_successor(&metros(&[5]), secs(1)), Default::default());
    let mut follower = Follower::begin_now(&mut sim, &mut backup);
    sim.import(&file);
    ship_for(&mut sim, &mut backup, secs(2));
    assert!(follower.catch_up().unwrap_err().contains("import of a whole export"));
}
