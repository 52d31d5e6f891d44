//! Blames the caller who is behind a call that crashes, where the node that runs it cannot.
//!
//! A watch runs for all its watchers, and a route's trusted call as a server. Only the gateway knows
//! who asked. Without its word, two such crashes would block the method for everyone.

use std::time::Duration;

use futures_util::FutureExt;
use roost_core::ids::ObjectKey;
use roost_sdk::runtime::{Call, Caller};
use tokio::time::timeout;

use crate::exec::blocks::{Block, MethodCall, Scope};
use crate::exec::crash::Asked;
use crate::front::Front;

/// A gateway has given up on a call well before this.
const CRASHES_WITHIN: Duration = Duration::from_secs(10);

/// A call under way. Unless it is [answered](Self::answered), its crash counts as the asker's, even
/// if that one has left by then.
pub struct OnBehalf(Option<(Front, ObjectKey, Call, Asked)>);

impl OnBehalf {
    /// Fails if the call is blocked for the caller with this digest.
    pub fn begin(
        node: &Front,
        object: &ObjectKey,
        call: &Call,
        asker: Option<u64>,
    ) -> Result<Self, Box<Block>> {
        let scope = || Scope { user: asker, ..scope_of(object, call) };
        if let Some(block) = node.exec.blocks.find_around(scope) {
            return Err(block.into());
        }
        let asked = asker.map(|it| Asked::by(it, &MethodCall(object, call, &Caller::Itself)));
        Ok(Self(asked.map(|it| (node.clone(), object.clone(), call.clone(), it))))
    }

    pub fn answered(mut self) {
        self.0 = None;
    }
}

impl Drop for OnBehalf {
    fn drop(&mut self) {
        let Some((node, object, call, asked)) = self.0.take() else { return };
        let (call, runtime) = (scope_of(&object, &call), node.exec.tenant.routes.runtime());
        // A crash that is known is blamed before the asker hears of it, or its next call could come first.
        if node.exec.blocks.blame_when_crashed(&call, asked.asker).now_or_never().is_some() {
            return;
        }
        let node = node.clone();
        runtime.spawn(async move {
            let blamed = node.exec.blocks.blame_when_crashed(&call, asked.asker);
            _ = timeout(CRASHES_WITHIN, blamed).await;
            drop(asked);
        });
    }
}

fn scope_of(object: &ObjectKey, call: &Call) -> Scope {
    Scope::of(&MethodCall(object, call, &Caller::Itself))
}
