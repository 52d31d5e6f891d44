//! Where the cluster sends its continuous backup, as the list of changes tells.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use roost_backup::{Address, Charter};
use roost_core::cluster::MapChange;
use roost_core::ids::{ShardId, SiteId};
use roost_core::owner::backup::StoreSites;
use roost_sdk::shape::ShapeRecord;
use serde::{Deserialize, Serialize};

use super::{ClusterConfig, ConfigChange};

const CHARTERS_PER_RUN: u64 = 1_000_000_000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BackupPlan {
    pub store: Address,
    pub keep: Duration,
    /// Where the operator says that the store is, for confined objects.
    pub site: Option<SiteId>,
    /// The shards of these stores' sites send to them instead.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub others: Vec<OtherStore>,
    /// The name of the secret that has its keys. They are never in the configuration.
    pub secret: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OtherStore {
    pub store: Address,
    /// It lies in the first.
    pub sites: Vec<SiteId>,
}

impl BackupPlan {
    pub fn sites(&self) -> StoreSites {
        let others = self.others.iter().map(|other| other.sites.clone()).collect();
        StoreSites { main: self.site, others }
    }

    /// `None` for the main store, and then the position of each other one.
    pub fn stores(&self) -> impl Iterator<Item = Option<usize>> + use<> {
        [None].into_iter().chain((0..self.others.len()).map(Some))
    }

    pub fn has_store(&self, store: &Address) -> bool {
        self.stores().any(|other| self.address_of(other) == store)
    }

    pub fn address_of(&self, other: Option<usize>) -> &Address {
        other.map_or(&self.store, |other| &self.others[other].store)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BackupChange {
    /// Begins a run: the stamps start afresh, and every shard takes a base.
    Start(BackupPlan),
    /// The same, for a store that has a later `run` than the cluster remembers, as after all nodes'
    /// folders were put back. From wire version 7 on.
    StartAfter {
        plan: BackupPlan,
        run: u32,
    },
    /// The run goes on, in the same store.
    Revise(BackupPlan),
    Stop,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct BackupRun {
    /// At least the number of the change that began it. Zero if there has never been a backup.
    pub number: u32,
    /// `None` while none runs.
    pub plan: Option<BackupPlan>,
}

impl ClusterConfig {
    pub fn backup(&self) -> BackupRun {
        let (mut number, mut plan) = (0, None);
        for (position, change) in (1..).zip(self.changes_after(0)) {
            let ConfigChange::Backup(change) = change else { continue };
            let next = u32::max(position, number + 1);
            (number, plan) = match change {
                BackupChange::Start(plan) => (next, Some(plan)),
                BackupChange::StartAfter { plan, run } => (next.max(run + 1), Some(plan)),
                BackupChange::Revise(plan) => (number, Some(plan)),
                BackupChange::Stop => (next, None),
            };
        }
        BackupRun { number, plan: plan.cloned() }
    }

    /// Begins a run that readers take to follow `last_run`, which is the last in the plan's stores.
    pub fn start_of_run(&self, plan: BackupPlan, last_run: u32) -> BackupChange {
        match last_run > self.backup().number.max(self.change_count() as u32) {
            true => BackupChange::StartAfter { plan, run: last_run },
            false => BackupChange::Start(plan),
        }
    }

    /// Whether the shard came into use within a run that has only ever had one store. A first base that
    /// it takes now then ends a gap. With several stores, another may have an earlier one.
    pub fn joined_during_backup(&self, shard: ShardId) -> bool {
        let enlistment = ConfigChange::Map(match self.map.is_wide(shard) {
            true => MapChange::EnlistWideShard(shard),
            false => MapChange::Enlist(self.map.shard(shard).founders[0]),
        });
        self.changes_of_run().contains(&enlistment) && !self.run_has_had_other_stores()
    }

    /// Whether a shard may have sent to another store than its present one since that charter.
    pub fn stores_changed_since(&self, charter: u64) -> bool {
        let since = self.changes_after((charter % CHARTERS_PER_RUN) as usize);
        since.iter().any(|it| plan_in(it).is_some()) && self.run_has_had_other_stores()
    }

    fn run_has_had_other_stores(&self) -> bool {
        self.changes_of_run().iter().filter_map(plan_in).any(|plan| !plan.others.is_empty())
    }

    fn changes_of_run(&self) -> &[ConfigChange] {
        let begins_run = |change: &ConfigChange| match change {
            ConfigChange::Backup(change) => !matches!(change, BackupChange::Revise(_)),
            _ => false,
        };
        self.changes_after(self.changes_after(0).iter().rposition(begins_run).unwrap_or(0))
    }

    /// Even if that backup has been stopped since.
    pub fn last_plan_for(&self, store: &Address) -> Option<&BackupPlan> {
        self.plans_from_last().find(|plan| plan.store == *store)
    }

    pub fn plans_from_last(&self) -> impl Iterator<Item = &BackupPlan> {
        self.changes_after(0).iter().rev().filter_map(plan_in)
    }

    /// If so, the store may have erasures from before the ledger kept them.
    pub fn has_upgraded_since_using(&self, store: &Address) -> bool {
        let changes = self.changes_after(0).iter();
        let mut since = changes.skip_while(|it| plan_in(it).is_none_or(|it| !it.has_store(store)));
        since.any(|it| matches!(it, ConfigChange::Map(MapChange::RaiseWireVersion(_))))
    }

    pub(super) fn check_backup_change(&self, change: &BackupChange) -> Result<()> {
        if let BackupChange::StartAfter { run, .. } = change {
            ensure!(*run < u32::MAX / 2, "no store has a run of that number");
        }
        if let BackupChange::Revise(new) = change {
            let is_same = self.backup().plan.is_some_and(|old| old.store == new.store);
            ensure!(is_same, "no backup to that store is running");
        }
        Ok(())
    }

    /// Those that have the tenant's class, and whether they are of a deployed app.
    pub fn shapes_of(&self, tenant: &str, class: &str) -> (ShapeRecord, bool) {
        let app = self.apps.get(tenant).filter(|app| app.owns(class));
        (app.map_or_else(|| self.shapes_in_use(), |app| app.shapes.clone()), app.is_some())
    }

    /// A cluster whose folders are put back makes other changes under the counts that it has lost. It also
    /// begins a new run, which keeps the two histories' charters apart.
    pub fn charter_number(&self) -> u64 {
        let run = if self.is_recorded_as_by_0_3() { 0 } else { self.backup().number };
        u64::from(run) * CHARTERS_PER_RUN + self.change_count() as u64
    }

    /// This configuration's earlier charter of that number, made from a still earlier one. `None` if that
    /// is of another history.
    pub fn earlier_charter(&self, number: u64, from: &Charter) -> Option<Charter> {
        let mut earlier: Self = serde_json::from_slice(&from.json).ok()?;
        let changes = self.changes_after(0).get(..(number % CHARTERS_PER_RUN) as usize)?;
        let news = changes.strip_prefix(earlier.changes_after(0))?.to_vec();
        earlier.extend(earlier.change_count(), news).ok()?;
        Some(earlier.charter())
    }

    pub fn shards_in_use(&self) -> BTreeSet<ShardId> {
        self.map.shard_ids().filter(|&shard| self.is_in_use(shard)).collect()
    }

    /// The names of compiled-in classes that apps have taken, each after its tenant.
    pub fn taken_class_names(&self) -> impl Iterator<Item = (&String, &String)> {
        self.apps.iter().flat_map(|(tenant, app)| {
            self.shapes.all_class_names().filter(|it| app.owns(it)).map(move |it| (tenant, it))
        })
    }

    pub fn charter(&self) -> Charter {
        Charter {
            number: self.charter_number(),
            shards: self.shards_in_use(),
            json: serde_json::to_vec(self).expect("its keys are strings or numbers").into(),
        }
    }
}

fn plan_in(change: &ConfigChange) -> Option<&BackupPlan> {
    match change {
        ConfigChange::Backup(
            BackupChange::Start(plan)
            | BackupChange::StartAfter { plan, .. }
            | BackupChange::Revise(plan),
        ) => Some(plan),
        _ => None,
    }
}
