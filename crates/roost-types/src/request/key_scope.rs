//! Keeps apart the idempotency keys of those for whom edge handlers make trusted calls.
//!
//! A key belongs to its request's caller, and every trusted call has the same one. So a gateway
//! appends to that caller's name whom the handler serves, and the owner takes it off again for all
//! but the key.

use roost_api::runtime::{Caller, TRUSTED_CALLER};

use super::Request;

const SEPARATOR: char = '\0';

impl Request {
    /// Whether its key is that of a trusted call, and has yet to be given a scope.
    pub fn has_shared_key(&self) -> bool {
        let is_trusted = matches!(&self.caller, Caller::Server(name) if name == TRUSTED_CALLER);
        is_trusted && self.key.is_some()
    }

    /// Gives a shared key to whoever asked for the call. All who have no token are `None`.
    pub fn scope_key_to(&mut self, asker: Option<&Caller>) {
        if self.has_shared_key() {
            self.caller = scoped_to(asker);
        }
    }

    /// Whose its key would be if a route's handler had chosen otherwise whether to trust the call.
    pub fn caller_with_other_rights(&self) -> Option<Caller> {
        match &self.caller {
            Caller::Server(name) if without_scope(name).len() < name.len() => {
                let asker = &name[TRUSTED_CALLER.len() + SEPARATOR.len_utf8()..];
                let asker = serde_json::from_str(asker).ok();
                asker.filter(|it| !matches!(it, Caller::Server(name) if name == TRUSTED_CALLER))
            }
            asker => self.route.is_some().then(|| scoped_to(Some(asker))),
        }
    }

    /// The caller as it was before [`Self::scope_key_to`], if that changed it.
    pub fn unscoped_caller(&self) -> Option<Caller> {
        let Caller::Server(name) = &self.caller else { return None };
        let unscoped = without_scope(name);
        (unscoped.len() < name.len()).then(|| Caller::Server(unscoped.into()))
    }
}

fn scoped_to(asker: Option<&Caller>) -> Caller {
    let asker = serde_json::to_string(&asker).expect("a caller is plain data");
    Caller::Server(format!("{TRUSTED_CALLER}{SEPARATOR}{asker}"))
}

pub(super) fn without_scope(server: &str) -> &str {
    let rest = server.strip_prefix(TRUSTED_CALLER);
    if rest.is_some_and(|rest| rest.starts_with(SEPARATOR)) { TRUSTED_CALLER } else { server }
}
