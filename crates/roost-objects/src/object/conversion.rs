//! What a leader knows of the objects whose schema migration is long, or has failed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use roost_api::runtime::{Call, Caller, Completion, Failure, PausedMigration, Release};
use roost_types::ids::{ObjectKey, Version};
use roost_types::time::Instant;
use serde::{Deserialize, Serialize};

use super::{Life, Object};

/// Of one shard, but a tenant with none may always begin one. Each takes a thread, and in TypeScript an
/// instance of the engine.
const RUNNING_AT_ONCE: usize = 4;
const MAX_REPORTS: usize = 16;

pub struct Conversion {
    pub stage: ConversionStage,
    /// Those that its stage has written.
    pub rows: u64,
    /// Of the old rows.
    pub version: Version,
    pub release: Option<Release>,
    /// The one that found the old rows. Its steps run, and are logged, in that call's name.
    pub call: (Call, Caller),
}

pub enum ConversionStage {
    Waiting,
    Running(RunningMigration),
    /// The migration has returned. The rows up to this one that it left alone have been staged too.
    Copying(Option<Bytes>),
    /// It has committed.
    Placing,
    Failed(Failure, Instant),
}

pub struct RunningMigration {
    pub paused: Arc<PausedMigration>,
    /// What its last step came to, until an entry has room for that.
    pub unstaged: Option<Completion>,
    pub steps: u64,
    /// The steps that its object's rows allow, as far as they have been counted.
    pub steps_earned: u64,
    /// Where that count goes on, until it has ended.
    pub uncounted: Option<Option<Bytes>>,
    _place: Arc<()>,
}

/// For `roost status`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConversionReport {
    pub object: String,
    pub progress: ConversionProgress,
}

/// Each count is of the rows that this leader has written for that part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ConversionProgress {
    Waiting,
    Running(u64),
    Copying(u64),
    Placing(u64),
    Failed(String),
}

#[derive(Default)]
struct TenantMigrations {
    /// Each that runs holds a clone.
    places: Arc<()>,
    waiting: VecDeque<ObjectKey>,
    /// None begins before this.
    rests_until: Instant,
}

impl TenantMigrations {
    fn running(&self) -> usize {
        Arc::strong_count(&self.places) - 1
    }
}

#[derive(Default)]
pub struct Conversions {
    tenants: BTreeMap<String, TenantMigrations>,
    /// Of the first few. A failure stays after its instance has been dropped.
    reports: BTreeMap<ObjectKey, ConversionProgress>,
    /// Each tenant and class with a migration that has failed since the last deploy.
    failing_classes: BTreeSet<(String, String)>,
}

impl Conversions {
    /// The object is to wait for a place, and its tenant's others too until `not_before`.
    pub fn enqueue(&mut self, object: &ObjectKey, not_before: Instant) {
        let tenant = self.tenants.entry(object.tenant().to_owned()).or_default();
        tenant.waiting.push_back(object.clone());
        tenant.rests_until = tenant.rests_until.max(not_before);
    }

    pub fn has_any(&self) -> bool {
        !self.tenants.is_empty()
    }

    pub fn is_resting(&self, tenant: &str, now: Instant) -> bool {
        self.tenants.get(tenant).is_some_and(|it| now < it.rests_until)
    }

    /// For the next object of the tenant that runs the fewest.
    pub fn take_place(&mut self, now: Instant) -> Option<(ObjectKey, RunningMigration)> {
        self.tenants.retain(|_, it| !it.waiting.is_empty() || it.running() > 0);
        let running: usize = self.tenants.values().map(TenantMigrations::running).sum();
        let ready =
            self.tenants.values_mut().filter(|it| !it.waiting.is_empty() && it.rests_until <= now);
        let tenant = ready
            .min_by_key(|it| it.running())
            .filter(|it| it.running() == 0 || running < RUNNING_AT_ONCE)?;
        let migration = RunningMigration {
            paused: Arc::default(),
            unstaged: None,
            steps: 0,
            steps_earned: 0,
            uncounted: Some(None),
            _place: Arc::clone(&tenant.places),
        };
        Some((tenant.waiting.pop_front()?, migration))
    }

    /// New code may mend what has failed.
    pub fn on_deploy(&mut self) {
        self.reports.retain(|_, it| !matches!(it, ConversionProgress::Failed(_)));
        self.failing_classes.clear();
    }

    /// As far as this leader has seen. Instances come and go, so it goes by the class.
    pub fn would_fail(&self, object: &Object) -> bool {
        object.has_older_schema() && self.failing_classes.contains(&class_of(object))
    }

    /// Drops a conversion that is over, or is not of the object's present data and code.
    #[inline]
    pub fn review(&mut self, object: &mut Object) {
        if object.conversion.is_some() || !self.reports.is_empty() {
            self.review_closely(object);
        }
    }

    #[cold]
    fn review_closely(&mut self, object: &mut Object) {
        let holds = object.conversion.as_ref().is_some_and(|it| it.holds_for(object));
        let had_one = object.conversion.take_if(|_| !holds).is_some();
        let is_old = object.life == Life::Here && object.has_older_schema();
        match object.conversion.as_ref().map(|it| it.progress()) {
            Some(progress) => {
                if matches!(progress, ConversionProgress::Failed(_)) {
                    self.failing_classes.insert(class_of(object));
                    // What needs an operator is shown first.
                    if self.reports.len() == MAX_REPORTS {
                        self.reports.retain(|_, it| *it != ConversionProgress::Waiting);
                    }
                }
                if self.reports.len() < MAX_REPORTS || self.reports.contains_key(&object.key) {
                    self.reports.insert(object.key.clone(), progress);
                }
            }
            None if had_one || !is_old => _ = self.reports.remove(&object.key),
            None => {}
        }
    }

    pub fn reports(&self) -> impl Iterator<Item = ConversionReport> {
        self.reports.iter().map(|(object, progress)| ConversionReport {
            object: format!("{}/{}/{}", object.tenant(), object.class(), object.id()),
            progress: progress.clone(),
        })
    }
}

fn class_of(object: &Object) -> (String, String) {
    (object.key.tenant().to_owned(), object.key.class().to_owned())
}

impl Conversion {
    fn holds_for(&self, object: &Object) -> bool {
        let is_same_code = match (&self.release, object.code.release()) {
            (Some(own), Some(present)) => Arc::ptr_eq(&own.classes, &present.classes),
            (own, present) => own.is_none() && present.is_none(),
        };
        object.life == Life::Here
            && match self.stage {
                ConversionStage::Placing => object.header.is_being_replaced(),
                _ => {
                    is_same_code
                        && object.has_older_schema()
                        && object.header.version == self.version
                }
            }
    }

    fn progress(&self) -> ConversionProgress {
        match &self.stage {
            ConversionStage::Waiting => ConversionProgress::Waiting,
            ConversionStage::Running(_) => ConversionProgress::Running(self.rows),
            ConversionStage::Copying(_) => ConversionProgress::Copying(self.rows),
            ConversionStage::Placing => ConversionProgress::Placing(self.rows),
            ConversionStage::Failed(Failure::NoSuchMethod, _) => {
                ConversionProgress::Failed("a row has a property that this build lacks".into())
            }
            ConversionStage::Failed(why, _) => ConversionProgress::Failed(why.to_string()),
        }
    }

    pub fn enter(&mut self, stage: ConversionStage) {
        (self.stage, self.rows) = (stage, 0);
    }
}

impl Object {
    pub fn has_older_schema(&self) -> bool {
        self.header.schema.is_some() && self.header.schema < self.code.schema()
    }

    #[inline]
    pub fn conversion_stage(&self) -> Option<&ConversionStage> {
        self.conversion.as_ref().map(|it| &it.stage)
    }

    /// Whether its calls and tasks must wait for a migration that has yet to commit.
    #[inline]
    pub fn is_converting(&self) -> bool {
        self.has_conversion_steps()
            || matches!(self.conversion_stage(), Some(ConversionStage::Waiting))
    }

    #[inline]
    pub fn has_conversion_steps(&self) -> bool {
        use ConversionStage::{Copying, Running};
        matches!(self.conversion_stage(), Some(Running(_) | Copying(_)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenant_that_runs_no_migration_waits_for_no_other() {
        let (mut conversions, now) = (Conversions::default(), Instant::default());
        let hall = |tenant, id: usize| ObjectKey::new(tenant, "hall", &id.to_string()).unwrap();
        (0..10).for_each(|id| conversions.enqueue(&hall("busy", id), now));
        let mut busy = Vec::from_iter(std::iter::from_fn(|| conversions.take_place(now)));
        assert_eq!(busy.len(), RUNNING_AT_ONCE);
        (0..2).for_each(|id| conversions.enqueue(&hall("other", id), now));
        let first = conversions.take_place(now).unwrap();
        assert!(first.0 == hall("other", 0) && conversions.take_place(now).is_none());
        busy.truncate(2);
        assert_eq!(conversions.take_place(now).unwrap().0, hall("other", 1));
    }
}
