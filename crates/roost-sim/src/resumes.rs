//! Shutting a restored tenant and opening it again, in the steps of `roost import` and `roost resume`.

use larkspur::audit::PaymentAudit;
use roost_core::cluster::{MapChange, Restored};
use roost_core::ids::ObjectKey;
use roost_core::request::{Operation, Request};
use roost_sdk::runtime::{Call, Caller};
use roost_sdk::{Class, Failure};
use serde_json::{Value, json};

use crate::dice::{ms, secs};
use crate::{Backup, Sim};

impl Sim {
    /// Imports the file and resumes its tenants, unless it has an object that is in use here. Returns how
    /// many objects were imported.
    pub fn import(&mut self, backup: &Backup) -> usize {
        if backup.objects.is_empty() || backup.objects.keys().any(|it| self.owner(it).is_some()) {
            return self.import_objects(backup);
        }
        let imported = self.import_shut(backup);
        for tenant in backup.tenants() {
            self.resume_tenant(tenant, json!({})).expect("the tenant reconciles");
        }
        imported
    }

    pub fn import_shut(&mut self, backup: &Backup) -> usize {
        for tenant in backup.tenants() {
            self.set_restored(tenant, Some(Restored::Shut { since: backup.time }));
        }
        self.import_objects(backup)
    }

    pub fn import_rehearsal(&mut self, backup: &Backup) {
        self.import_shut(backup);
        for tenant in backup.tenants() {
            self.set_restored(tenant, Some(Restored::Rehearsal));
        }
    }

    /// A story whose shop has taken no card skips its audit, so that no time passes.
    pub fn resume_tenant(&mut self, tenant: &str, args: Value) -> Result<(), Failure> {
        match self.map.restored(tenant) {
            Some(Restored::Shut { since }) => {
                self.set_restored(tenant, Some(Restored::Reconciling { since }));
            }
            Some(Restored::Reconciling { .. }) => {}
            stage => panic!("{tenant} cannot be resumed from {stage:?}"),
        }
        if !self.payments.charged.is_empty() {
            self.call_after_restore(tenant, args)?;
        }
        self.set_restored(tenant, None);
        Ok(())
    }

    fn call_after_restore(&mut self, tenant: &str, args: Value) -> Result<(), Failure> {
        let id = format!("restore-{:016x}", self.dice.u64(..));
        let audit = ObjectKey::new(tenant, PaymentAudit::NAME, &id).expect("a valid name");
        let call = Call { method: "after_restore".into(), args: args.to_string().into() };
        let request = Request::new(audit, Operation::Write(call), Caller::Itself);
        let give_up = self.now + secs(600);
        loop {
            let gateway = self.any_gateway();
            let answer = self.request(gateway, request.clone()).and_then(|it| it.answer.ok());
            if answer.map(|it| it.result).transpose()?.is_some_and(|it| it == "true") {
                return Ok(());
            }
            assert!(self.now < give_up, "the audit never ends");
            self.run_for(ms(250));
        }
    }

    /// The commands tell each node themselves.
    fn set_restored(&mut self, tenant: &str, stage: Option<Restored>) {
        self.change_map(&MapChange::Restore { tenant: tenant.into(), stage });
        for id in self.nodes() {
            self.machines[id.0 as usize].map = self.map.clone();
            self.fetch_map(id);
        }
    }
}
