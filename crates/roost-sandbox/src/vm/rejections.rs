//! The promises of a run that were rejected, and that no code has handled so far.

use wasmtime::{AsContextMut, Caller, Result};

use super::{Fault, Js, State, Value, stack};

/// More would only crowd the log.
const MAX_KEPT: usize = 100;

pub struct Rejection {
    /// The host holds a reference to it, which keeps the reason alive too.
    promise: Value,
    reason: Value,
}

/// QuickJS's `JSHostPromiseRejectionTracker`.
pub fn track(
    mut caller: Caller<State>,
    _context: u32,
    promise: u64,
    reason: u64,
    is_handled: i32,
    _opaque: u32,
) -> Result<()> {
    let (mut js, promise) = (Js::new(caller.as_context_mut()), Value(promise));
    let kept = &mut js.store.data_mut().notes.rejections;
    if is_handled != 0 {
        if let Some(place) = kept.iter().position(|it| it.promise == promise) {
            kept.remove(place);
            js.free(promise)?;
        }
    } else if kept.len() < MAX_KEPT {
        kept.push(Rejection { promise, reason: Value(reason) });
        js.keep(promise)?;
    }
    Ok(())
}

impl Js<'_> {
    /// For the end of a run. Describing a reason can run the app's code, so this stops at the first
    /// that cannot be described, and never fails.
    pub fn unhandled_rejections(&mut self) -> Vec<Fault> {
        let rejections = std::mem::take(&mut self.store.data_mut().notes.rejections);
        let describe = |Rejection { reason, .. }| {
            let message = self.lossy_text(reason).ok()?;
            let stack = stack::of_failure(self, Some(reason)).unwrap_or_default();
            Some(Fault { message, stack, was_thrown: true })
        };
        rejections.into_iter().map_while(describe).collect()
    }
}
