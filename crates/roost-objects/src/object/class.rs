//! What an instance knows of its class. A deploy changes that between two of its turns.

use roost_types::Code;

use super::Object;
use crate::rows::LastWrite;
use crate::txn::Txn;

impl Object {
    /// Comes before any other use of the instance.
    pub fn review_class(&mut self, txn: &mut Txn<'_>) {
        if self.class_as_of != Some(txn.deploys()) && !self.running {
            self.load_class(txn);
        }
    }

    fn load_class(&mut self, txn: &mut Txn<'_>) {
        let code = Code::of(&*txn.cx.classes, &self.key);
        let class = code.class().map(|class| (class.schema, class.expire_after));
        let (deploy, release) = (code.deploy(), code.release);
        // The node may have loaded another deploy since the leader last looked.
        txn.raise_deploy(deploy);
        let may_run = release.is_none() || txn.deploys().allows(deploy);
        let expire_after = class.and_then(|(_, span)| span);
        if expire_after.is_some() && self.expire_after.is_none() {
            self.last_write = LastWrite::of(&self.header, &txn.space(&self.space));
        }
        self.expire_after = expire_after;
        self.rollout_as_of = None;
        self.class_schema = class.map(|(schema, _)| schema).filter(|_| may_run);
        self.release = release.filter(|_| may_run);
        self.class_as_of = Some(txn.deploys());
    }
}
