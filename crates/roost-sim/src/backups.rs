//! Exports and imports, in the steps that the `roost` command takes.

use std::collections::{BTreeMap, BTreeSet};

use roost_core::codec;
use roost_core::ids::{ClusterId, ObjectKey, ShardId, Version};
use roost_core::io::Input;
use roost_core::owner::backup::{
    CutAnswer, CutStatus, Doubt, Epoch, Export, Exported, FileId, Filter, Inventory, ObjectPage,
    OpenAsks, Order, PageNumber, Query, first_life_row, floor_for_restore,
};
use roost_core::request::{Operation, ReplacementStep, ReplacementTerms, TimerChoice};
use roost_core::time::Timestamp;
use roost_sdk::runtime::Failure;

use crate::dice::{ms, secs};
use crate::{Sim, plain_request};

/// Lets some time pass, with whatever calls and faults the story has.
pub type Meanwhile<'a> = &'a mut dyn FnMut(&mut Sim);

pub struct Backup {
    pub id: FileId,
    pub cluster: ClusterId,
    pub time: Timestamp,
    pub version_floor: Version,
    pub objects: BTreeMap<ObjectKey, Vec<ObjectPage>>,
    /// Only a partial export has any.
    pub doubts: BTreeSet<Doubt>,
}

impl Backup {
    pub(crate) fn tenants(&self) -> BTreeSet<&str> {
        let tenants = self.objects.keys().map(ObjectKey::tenant);
        tenants.chain(self.objects.is_empty().then_some("default")).collect()
    }

    /// What one run of `roost import --only --replace` sends: the pages, and last the commit.
    pub fn replacement(
        &self,
        object: &ObjectKey,
        run: u64,
        timers: Option<TimerChoice>,
    ) -> Vec<ReplacementStep> {
        let (mut inventory, mut steps) = (Inventory::default(), Vec::new());
        let mut number = PageNumber { run, index: 0 };
        for page in &self.objects[object] {
            let life = page.first.then(|| first_life_row(self.cluster));
            let rows = life.into_iter().chain(page.rows.iter().cloned());
            let rows = rows.filter(|(row, value)| inventory.add(row, value).expect("it is sound"));
            steps.push(ReplacementStep::Stage(number, rows.collect()));
            number = number.next();
        }
        for step in &mut steps {
            if let ReplacementStep::Stage(_, rows) = step {
                *rows = rows.drain(..).map(|row| inventory.staged(row)).collect();
            }
        }
        let ObjectPage { schema, version, .. } = self.objects[object][0];
        let terms = ReplacementTerms {
            schema: schema.expect("it has data"),
            version,
            may_overwrite: true,
            if_version: None,
            timers: timers.unwrap_or(inventory.same_timers()),
        };
        steps.push(ReplacementStep::Commit(number, terms));
        steps
    }
}

fn idle(sim: &mut Sim) {
    sim.run_for(ms(10));
}

impl Sim {
    pub fn export(&mut self) -> Backup {
        let (epoch, time) = self.cut(&mut idle);
        self.end_export(epoch, time, &mut idle).expect("no member restarts")
    }

    /// Of the shards that serve now.
    pub fn export_partial(&mut self) -> Backup {
        let serving = BTreeSet::from_iter(self.leases().map(|(shard, _)| shard));
        self.unexported = self.map.live_shards().filter(|it| !serving.contains(it)).collect();
        let backup = self.export();
        self.unexported.clear();
        backup
    }

    fn exported_shards(&self) -> Vec<ShardId> {
        self.map.live_shards().filter(|it| !self.unexported.contains(it)).collect()
    }

    /// Reads the cut, and releases it. `None` if all that kept some shard's part have restarted.
    pub fn end_export(
        &mut self,
        epoch: Epoch,
        time: Timestamp,
        meanwhile: Meanwhile<'_>,
    ) -> Option<Backup> {
        let backup = self.read_cut(epoch, time, meanwhile);
        self.order(Order::ReleaseCut(epoch), meanwhile);
        backup
    }

    pub fn cut(&mut self, meanwhile: Meanwhile<'_>) -> (Epoch, Timestamp) {
        (0..100).find_map(|_| self.try_cut(meanwhile)).expect("the barriers hold at last")
    }

    /// `None` if a barrier fell, or its leader did, before the cut.
    pub fn try_cut(&mut self, meanwhile: Meanwhile<'_>) -> Option<(Epoch, Timestamp)> {
        let epoch = self.next_epoch(meanwhile);
        let raised = self.order(Order::RaiseBarrier(epoch, secs(1)), meanwhile);
        let time = self.true_time();
        let made = self.order(Order::KeepCut(epoch), meanwhile);
        if made.iter().zip(&raised).all(|(made, raised)| made.has_cut_behind(raised, epoch)) {
            return Some((epoch, time));
        }
        self.order(Order::ReleaseCut(epoch), meanwhile);
        None
    }

    fn next_epoch(&mut self, meanwhile: Meanwhile<'_>) -> Epoch {
        let highest = self.order(Order::Report, meanwhile).iter().map(|it| it.epoch).max();
        Epoch(highest.unwrap_or_default().0 + self.dice.u64(1..1 << 32))
    }

    /// Each shard cuts when the order or a message reaches it, so only the epochs keep the cut whole.
    pub fn cut_without_barriers(&mut self, meanwhile: Meanwhile<'_>) -> (Epoch, Timestamp) {
        let epoch = self.next_epoch(meanwhile);
        let time = self.true_time();
        self.order(Order::KeepCut(epoch), meanwhile);
        (epoch, time)
    }

    pub fn read_cut(
        &mut self,
        epoch: Epoch,
        time: Timestamp,
        meanwhile: Meanwhile<'_>,
    ) -> Option<Backup> {
        let mut export =
            Export::new(self.exported_shards(), Filter::default()).without(self.unexported.clone());
        let mut objects = BTreeMap::<_, Vec<ObjectPage>>::new();
        let mut keep = |exported: Vec<Exported>| {
            for Exported { object, page, .. } in exported {
                let pages = objects.entry(object.clone()).or_default();
                assert_eq!(page.first, pages.is_empty(), "{object:?} is in the cut twice");
                pages.push(page);
            }
        };
        loop {
            for shard in self.exported_shards() {
                while let Some(query) = export.query(shard) {
                    let answer = self.ask_any_member(shard, epoch, query, meanwhile)?;
                    keep(export.on_answer(shard, answer).expect("no import"));
                }
            }
            if !export.next_round() {
                let (stranded, doubts) = export.remainder().expect("no import");
                keep(stranded);
                let version_floor = export.version_floor();
                let (id, cluster) = (FileId(epoch.0), ClusterId(self.seed.0));
                return Some(Backup { id, cluster, time, version_floor, objects, doubts });
            }
            meanwhile(self);
        }
    }

    /// The running nodes that keep the shard's part of the cut.
    pub fn keepers(&self, shard: ShardId, epoch: Epoch) -> usize {
        let cores = self.nodes().filter_map(|id| self.core(id));
        cores.filter_map(|it| it.shards().storage().pinned(shard, &epoch.pin())).count()
    }

    fn ask_any_member(
        &mut self,
        shard: ShardId,
        epoch: Epoch,
        query: Query,
        meanwhile: Meanwhile<'_>,
    ) -> Option<CutAnswer> {
        let give_up = self.now + secs(5);
        while self.now < give_up {
            let id = self.any_node();
            match self.core(id).and_then(|it| it.shards().storage().pinned(shard, &epoch.pin())) {
                Some(cut) => return codec::decode(&codec::encode(&query.answer(&cut))).ok(),
                None if self.keepers(shard, epoch) == 0 => meanwhile(self),
                None => {}
            }
        }
        None
    }

    /// Gives the order to every shard, each at its own time, until all have obeyed.
    fn order(&mut self, order: Order, meanwhile: Meanwhile<'_>) -> Vec<CutStatus> {
        let (began, mut obeyed) = (self.now, BTreeMap::new());
        loop {
            for (shard, id) in self.leases().collect::<Vec<_>>() {
                let core = self.core(id).expect("it holds a lease");
                let Some(status) = core.owners().cut_status(core.shards(), shard) else { continue };
                if status.has_obeyed(&order) {
                    obeyed.insert(shard, status);
                } else if self.dice.bool() {
                    self.deliver(id, Input::Backup(shard, order.clone()).into());
                }
            }
            if obeyed.len() == self.exported_shards().len() {
                return obeyed.into_values().collect();
            }
            assert!(self.now - began < secs(120), "{order:?} is never obeyed");
            meanwhile(self);
        }
    }

    /// Returns how many objects were imported.
    pub fn import_objects(&mut self, backup: &Backup) -> usize {
        let floors = self.order(Order::Report, &mut idle).into_iter().map(|it| it.version_floor);
        let known = floors.fold(backup.version_floor, Version::max);
        let floor = floor_for_restore(known, backup.time, self.true_time()).expect("a floor");
        self.order(Order::RaiseFloor(floor), &mut idle);

        let mut asks = OpenAsks::default();
        for (object, pages) in &backup.objects {
            pages.iter().flat_map(|it| &it.rows).for_each(|(row, it)| asks.add(object, row, it));
        }

        // No object starts its work until all have begun.
        let (first, mut endings) = (PageNumber { run: self.dice.u64(..), index: 0 }, Vec::new());
        for (object, pages) in &backup.objects {
            let mut number = first;
            let is_taken = pages.iter().all(|page| {
                let (mut page, this) = (ObjectPage { last: false, ..page.clone() }, number);
                if page.first && page.schema.is_some() {
                    page.rows.insert(0, first_life_row(backup.cluster));
                }
                page.rows.extend(asks.rows_of(object).filter(|_| page.first));
                number = number.next();
                self.import_page(backup.id, object, page, this).is_ok()
            });
            let ending = ObjectPage { first: false, last: true, rows: Vec::new(), ..pages[0] };
            endings.extend(is_taken.then_some((object, ending, number)));
        }
        self.dice.shuffle(&mut endings);
        let imported = endings.len();
        for (object, ending, number) in endings {
            self.import_page(backup.id, object, ending, number).expect("its import has begun");
        }
        imported
    }

    pub fn import_page(
        &mut self,
        file: FileId,
        object: &ObjectKey,
        page: ObjectPage,
        number: PageNumber,
    ) -> Result<(), Failure> {
        self.insist_on(object, Operation::Import(page.into(), number, file))
    }

    /// As `roost import --only --replace` does.
    pub fn put_back(
        &mut self,
        backup: &Backup,
        object: &ObjectKey,
        timers: Option<TimerChoice>,
    ) -> Result<(), Failure> {
        let steps = backup.replacement(object, self.dice.u64(..), timers);
        steps.iter().try_for_each(|step| self.replacement_step(object, step))
    }

    pub fn replacement_step(
        &mut self,
        object: &ObjectKey,
        step: &ReplacementStep,
    ) -> Result<(), Failure> {
        self.insist_on(object, Operation::Replace(step.clone().into()))
    }

    fn insist_on(&mut self, object: &ObjectKey, operation: Operation) -> Result<(), Failure> {
        let request = plain_request(object, operation);
        let mut result = Ok(());
        self.eventually(secs(30), |sim| {
            let gateway = sim.any_gateway();
            let answer = sim.request(gateway, request.clone()).and_then(|it| it.answer.ok());
            result = answer.ok_or(format!("{object:?} does not answer"))?.result.map(drop);
            Ok(())
        });
        result
    }
}
