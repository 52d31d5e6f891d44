//! What an instance knows of its class. A deploy changes that between two of its turns.

use roost_api::runtime::Release;
use roost_types::Code;
use roost_types::time::Timestamp;

use super::Object;
use super::lifespans::FOR_EVER;
use crate::rows::LastWrite;
use crate::txn::Txn;

/// The code that runs an object on this node. A `schema` is `None` if that code lacks the class.
pub enum ObjectCode {
    /// The shard has used a deploy that this node has yet to load. No code may run, even if the
    /// object is empty.
    HeldBack,
    CompiledIn {
        schema: Option<u32>,
    },
    Deployed {
        schema: Option<u32>,
        release: Release,
    },
}

impl ObjectCode {
    pub fn is_held_back(&self) -> bool {
        matches!(self, Self::HeldBack)
    }

    /// `stored` is `None` for an empty object.
    pub fn can_read(&self, stored: Option<u32>) -> bool {
        !self.is_held_back() && stored <= self.schema()
    }

    pub fn schema(&self) -> Option<u32> {
        match *self {
            Self::HeldBack => None,
            Self::CompiledIn { schema } | Self::Deployed { schema, .. } => schema,
        }
    }

    pub fn release(&self) -> Option<&Release> {
        if let Self::Deployed { release, .. } = self { Some(release) } else { None }
    }

    /// To a driver, a turn with no release is for compiled-in code.
    pub fn release_for_turn(&self) -> Option<Release> {
        assert!(!self.is_held_back(), "a turn began on an object that is held back");
        self.release().cloned()
    }
}

impl Object {
    /// Comes before any other use of the instance.
    pub fn review_class(&mut self, txn: &mut Txn<'_>) {
        if self.class_as_of != Some(txn.deploys()) && !self.running {
            self.load_class(txn);
        }
    }

    fn load_class(&mut self, txn: &mut Txn<'_>) {
        let code = Code::of(&*txn.cx.classes, &self.key);
        let (schema, span) = code.class().map(|class| (class.schema, class.expire_after)).unzip();
        let (deploy, release) = (code.deploy(), code.release);
        // The node may have loaded another deploy since the leader last looked.
        txn.raise_deploy(deploy);
        self.code = match release {
            None => ObjectCode::CompiledIn { schema },
            Some(release) if txn.deploys().allows(deploy) => {
                ObjectCode::Deployed { schema, release }
            }
            Some(_) => ObjectCode::HeldBack,
        };
        let expire_after = span.flatten().filter(|_| !self.code.is_held_back());
        if (expire_after.is_some() || self.lacks_class()) && self.expire_after.is_none() {
            self.last_write = LastWrite::of(&self.header, &txn.space(&self.space));
        }
        self.expire_after = expire_after;
        self.rollout_as_of = None;
        self.class_as_of = Some(txn.deploys());
    }

    /// Whether its class has a method of this name that is not read-only.
    pub fn has_write(&self, txn: &Txn<'_>, method: &str) -> bool {
        let classes = self.code.release().map_or(&*txn.cx.classes, |it| &*it.classes);
        let method = classes.class(self.key.class()).and_then(|class| class.method(method));
        method.is_some_and(|it| !it.read_only)
    }

    fn lacks_class(&self) -> bool {
        self.code.schema().is_none()
    }

    /// With no class to ask, the alarm goes by the span of the last write. It is spent only once the
    /// class is here, which may then give the object longer.
    pub(super) fn expiry_without_class(&self) -> Option<Timestamp> {
        let span = self.last_write.span.filter(|&span| span != FOR_EVER && self.lacks_class())?;
        self.header.expires_at(self.last_write.counts_from(), span)
    }
}
