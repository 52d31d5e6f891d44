//! A continuous backup of a simulated cluster: the nodes' own shippers, stepped at random times.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::FutureExt;
use roost_backup::{
    Archive, Charter, Cut, Key, Moment, Reader, Scrubber, Shipment, Shipper, Store, Upkeep, Window,
};
use roost_core::cluster::ClusterMap;
use roost_core::ids::{ClusterId, NodeId, ShardId};
use roost_core::io::Input;
use roost_core::owner::backup::{
    Exported, FileId, Filter, ObjectPage, StoreSites, has_received_any,
};

use crate::{Backup, Sim};

/// The store is in memory, so no future of it waits.
pub fn at_once<T>(future: impl Future<Output = T>) -> T {
    let mut future = std::pin::pin!(future);
    // A set of futures yields now and then, to be fair to others.
    std::iter::repeat_with(|| future.as_mut().now_or_never()).flatten().next().expect("it ends")
}

pub struct ContinuousBackup {
    pub store: Store,
    pub archive: Archive,
    pub keep: Duration,
    pub gaps: u64,
    /// While it is, leaders only make their notes.
    pub is_store_away: bool,
    run: u32,
    /// Those that any leader has had, by number.
    charters: BTreeMap<u64, Charter>,
    shippers: BTreeMap<(NodeId, ShardId), (Shipper, Scrubber)>,
}

impl Default for ContinuousBackup {
    fn default() -> Self {
        let (store, key) = (Store::in_memory(), Key::generate().expect("a key"));
        let archive = at_once(Archive::claim(store.clone(), key, "sim")).expect("an empty store");
        Self {
            store,
            archive,
            keep: Duration::MAX,
            gaps: 0,
            is_store_away: false,
            run: 1,
            charters: BTreeMap::new(),
            shippers: BTreeMap::new(),
        }
    }
}

impl ContinuousBackup {
    pub fn begin_another_run(&mut self) {
        self.run += 1;
        self.shippers.clear();
    }

    /// Each leader ships with this chance, even one that has been deposed and does not know it.
    pub fn step(&mut self, sim: &mut Sim, chance: f64) {
        for (id, shard) in sim
            .nodes()
            .flat_map(|id| sim.map.shard_ids().map(move |it| (id, it)))
            .collect::<Vec<_>>()
        {
            if !sim.core(id).is_some_and(|core| core.shards().leads(shard)) {
                self.shippers.remove(&(id, shard));
            } else if sim.dice.chance(chance) {
                self.ship(sim, id, shard);
            }
        }
    }

    fn ship(&mut self, sim: &mut Sim, id: NodeId, shard: ShardId) -> Option<()> {
        let (core, archive) = (sim.core(id)?, &self.archive);
        let charter = charter_of(&core.context().map);
        let runner = core.runner_of(shard)?;
        let is_used =
            runner.lock().with_log(shard, |log| has_received_any(&log.committed_view()))?;
        if !charter.shards.contains(&shard)
            && (is_used || !core.context().clock.shares_time_with_all_fellows())
        {
            return None;
        }
        let new = (Shipper::new(shard, self.run, StoreSites::default(), None), Scrubber::default());
        let (shipper, scrubber) = self.shippers.entry((id, shard)).or_insert(new);
        let is_in_use = charter.shards.contains(&shard);
        let note = |it: &Shipper| Input::Backup(shard, it.order(charter.number, is_in_use)).into();
        self.charters.insert(charter.number, charter.clone());
        if self.is_store_away {
            sim.deliver(id, note(shipper));
            return Some(());
        }
        at_once(archive.keep_charter(&charter)).expect("it is stored");
        // In a node these steps lie apart, and any of them can be the first or the last of a term.
        if sim.dice.chance(0.7) {
            let tail = runner.lock().with_log(shard, |log| shipper.take(log))?;
            let keep = async |it| archive.keep_charter(&self.charters[&it]).await.map(|()| it);
            let shipment = shipper.ship(archive, &tail, charter.number, keep);
            let shipment = at_once(shipment).expect("a file");
            assert_ne!(shipment, Shipment::Diverged, "shard {shard} has lost shipped entries");
            self.gaps += u64::from(shipment == Shipment::Began { after_gap: true });
        }
        if let Some(shipped) = shipper.shipped().filter(|_| sim.dice.bool()) {
            let upkeep = Upkeep::review(archive, shard, shipped.stamp, self.keep, scrubber);
            let Upkeep { wants_base, keeps_from, .. } = at_once(upkeep).expect("a listing");
            if wants_base || sim.dice.chance(0.1) {
                let view = runner.lock().with_log(shard, |log| log.committed_view())?;
                let base = archive.write_base(shard, view, charter.number, || async {});
                at_once(base).expect("it is stored");
            }
            if shard == ShardId(0) && self.keep < Duration::MAX {
                at_once(archive.note_last_cut(self.run, Moment(0))).expect("it is stored");
            }
            if let Some(kept) = keeps_from {
                at_once(archive.prune(shard, kept)).expect("it deletes");
            }
        }
        sim.deliver(id, note(shipper));
        Some(())
    }

    /// Leaves the shard a new base, and no log between that and its last.
    pub fn begin_again(&mut self, sim: &mut Sim, leader: NodeId, shard: ShardId) {
        let (store, folder) = (self.store.clone(), format!("shards/{shard}/log"));
        let logs = || at_once(store.all_under(&folder)).expect("a listing");
        let mut ship_for_a_while = || {
            for _ in 0..20 {
                self.ship(sim, leader, shard);
                sim.run_for(Duration::from_millis(20));
            }
        };
        let earlier = logs();
        ship_for_a_while();
        let later = logs().into_iter().filter(|file| !earlier.contains(file));
        at_once(store.delete(later.collect())).expect("it deletes");
        ship_for_a_while();
    }

    /// Ships until some time from now on can be restored, and returns that.
    pub fn catch_up(&mut self, sim: &mut Sim) -> Moment {
        let clocks = sim.nodes().filter_map(|id| Some(sim.core(id)?.context().now.wall));
        let (from, mut reached) = (Moment::from(clocks.max().expect("a node runs")), None);
        let later = Window { from: from.plus(Duration::from_millis(1)), to: Moment::END };
        for _ in 0..300 {
            self.step(sim, 1.0);
            sim.run_for(Duration::from_millis(100));
            reached = at_once(self.reader().coverage(later)).expect("a listing").windows.pop();
            if reached.is_some() {
                break;
            }
        }
        reached.expect("the backup never catches up").from
    }

    pub fn reader(&self) -> Reader {
        at_once(Reader::open(self.archive.clone())).expect("a listing")
    }

    pub fn windows(&self) -> Vec<Window> {
        let always = Window { from: Moment(0), to: Moment::END };
        at_once(self.reader().coverage(always)).expect("a listing").windows
    }

    /// As `roost export --from` does, with its error.
    pub fn export(&self, sim: &Sim, at: Moment) -> Result<Backup, String> {
        let (reader, mut objects) = (self.reader(), BTreeMap::<_, Vec<ObjectPage>>::new());
        let keep = async |Exported { object, page, .. }| {
            let pages = objects.entry(object.clone()).or_default();
            assert_eq!(page.first, pages.is_empty(), "{object:?} is in the cut twice");
            pages.push(page);
            Ok(())
        };
        let read = at_once(async {
            let cut = Cut::at(&reader, at, Filter::default()).await?;
            let floor = cut.version_floor();
            cut.read(keep).await.map(|_| floor)
        });
        let version_floor =
            read.map_err(|error| format!("{:#}", at_once(reader.explain(at, error))))?;
        if let Some([sender, receiver]) = reader.disagreement() {
            return Err(format!("this is not one state: shards {sender} and {receiver} disagree"));
        }
        let (id, cluster, time) = (FileId(at.0), ClusterId(sim.seed.0), at.timestamp());
        Ok(Backup { id, cluster, time, version_floor, objects, doubts: Default::default() })
    }
}

fn charter_of(map: &ClusterMap) -> Charter {
    let shards = map.live_shards().filter(|&shard| !map.awaits_enlistment(shard)).collect();
    Charter { number: map.version, shards, json: Default::default() }
}
