//! Lets each thread say what tenant's work it is running, at the moment that it crashes.
//!
//! It costs a run two writes of a thread-local pointer. Nothing is recorded beforehand, so a node
//! that is killed from outside, or loses power, leaves nothing that could blame a call.

#![expect(unsafe_code, reason = "a signal handler can reach the work only by a raw pointer")]

use std::cell::Cell;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::ptr;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::compiler_fence;
use std::task::{Context, Poll};

use super::offspring::work_by_name;
use crate::exec::blocks::Work;

// These are constant at first and need no drop, so a signal handler may read them.
thread_local! {
    /// Points to a `&dyn Work` in the frame of [`during`], or is null.
    static RUNNING: Cell<*const ()> = const { Cell::new(ptr::null()) };
    static OTHERWISE: Cell<Option<&'static dyn Work>> = const { Cell::new(None) };
    /// The lowest address of the thread's stack, or 0 until it has run tenant's code.
    static STACK_END: Cell<usize> = const { Cell::new(0) };
    static GUARD_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// Runs tenant's code. If this thread crashes meanwhile, `work` is blamed.
pub fn during<T>(work: &dyn Work, run: impl FnOnce() -> T) -> T {
    struct Restore(*const ());

    impl Drop for Restore {
        fn drop(&mut self) {
            compiler_fence(SeqCst);
            RUNNING.set(self.0);
        }
    }

    if STACK_END.get() == 0 {
        find_stack_end();
    }
    let _outer = Restore(RUNNING.replace(ptr::from_ref(&work).cast()));
    // The compiler does not know of the handler, and might drop a write that nothing else reads.
    compiler_fence(SeqCst);
    run()
}

/// For a thread that runs nothing but `work`.
pub fn from_now_on(work: &'static dyn Work) {
    find_stack_end();
    OTHERWISE.set(Some(work));
}

/// Calls `read` with this thread's work, if it has any.
pub(super) fn with_running<T>(read: impl FnOnce(&dyn Work) -> T) -> Option<T> {
    // SAFETY: unless it is null, it was set by a call of `during` that has yet to return or unwind.
    let running = unsafe { RUNNING.get().cast::<&dyn Work>().as_ref() }.copied();
    running.or(OTHERWISE.get()).or_else(work_by_name).map(read)
}

/// Whether a fault at this address is an overflow of this thread's stack. Versions of glibc differ
/// in which side of the stack's end has the guard.
pub(super) fn is_in_stack_guard(address: usize) -> bool {
    STACK_END.get() != 0 && address.abs_diff(STACK_END.get()) <= GUARD_BYTES.get()
}

/// In bytes. It is vast on a thread that has run no tenant's code.
#[inline(always)]
pub(super) fn stack_left() -> usize {
    let here = MaybeUninit::<u8>::uninit();
    here.as_ptr().addr().wrapping_sub(STACK_END.get())
}

#[cold]
fn find_stack_end() {
    let mut attributes = MaybeUninit::uninit();
    let (mut end, mut size, mut guard) = (ptr::null_mut(), 0, 0);
    // SAFETY: the attributes are read and destroyed only once the first call has filled them in.
    unsafe {
        if libc::pthread_getattr_np(libc::pthread_self(), attributes.as_mut_ptr()) != 0 {
            return;
        }
        libc::pthread_attr_getstack(attributes.as_ptr(), &raw mut end, &raw mut size);
        libc::pthread_attr_getguardsize(attributes.as_ptr(), &raw mut guard);
        libc::pthread_attr_destroy(attributes.as_mut_ptr());
    }
    STACK_END.set(end.addr());
    GUARD_BYTES.set(guard);
}

/// A future that is polled and dropped [`during`] its work, on whichever thread that happens.
pub struct Witnessed<W: Work, F> {
    work: Arc<W>,
    /// `None` only as it is dropped.
    future: Option<Pin<Box<F>>>,
}

impl<W: Work, F> Witnessed<W, F> {
    pub fn new(work: Arc<W>, future: F) -> Self {
        Self { work, future: Some(Box::pin(future)) }
    }
}

impl<W: Work, F: Future> Future for Witnessed<W, F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<F::Output> {
        let Self { work, future } = self.get_mut();
        during(&**work, || future.as_mut().expect("it has not been dropped").as_mut().poll(cx))
    }
}

impl<W: Work, F> Drop for Witnessed<W, F> {
    fn drop(&mut self) {
        during(&*self.work, || self.future = None);
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use roost_core::ids::ObjectKey;
    use roost_sdk::runtime::{Call, Caller};

    use super::*;
    use crate::exec::blocks::MethodCall;

    #[test]
    fn work_is_named_only_on_its_own_thread_and_only_until_it_unwinds() {
        let object = ObjectKey::new("t", "tree", "oak").unwrap();
        let call = Call { method: "depth".into(), args: "{}".into() };
        let named = || with_running(|work| work.id().to_owned());
        let mut seen = Vec::new();
        let run = || {
            seen.extend([named(), std::thread::spawn(named).join().unwrap()]);
            panic!("on purpose");
        };
        let work = MethodCall(&object, &call, &Caller::Itself);
        catch_unwind(AssertUnwindSafe(|| during(&work, run))).unwrap_err();
        seen.push(named());
        assert_eq!(seen, [Some("oak".into()), None, None]);
    }
}
