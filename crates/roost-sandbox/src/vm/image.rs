//! The engine's memory as a bundle's top-level code left it. Every run starts from that.

use std::any::Any;
use std::cell::RefCell;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::rc::Rc;
use std::sync::{Arc, Weak};
use std::time::Duration;

use wasmtime::{Result, ensure};

use super::budget::Budget;
use super::instance::Instance;
use super::js::Roots;
use super::memory::Line;
use super::{Clock, Engine, Fault, HostFunction, Js, Notes};

const MAX_IMAGE_BYTES: usize = 64 << 20;
/// What one run may allocate.
const RUN_BYTES: usize = 32 << 20;
/// The free heap in an image. A memory cannot shrink, so a run that needs more costs its instance.
const HEADROOM_BYTES: usize = 2 << 20;

pub struct Image {
    engine: Engine,
    functions: Vec<HostFunction>,
    roots: Roots,
    memory: Vec<u8>,
    /// Where it differs from an instance that has only been linked.
    loaded: Vec<Range<usize>>,
}

/// The terms on which some JavaScript runs.
pub struct Run {
    pub cpu: Duration,
    pub clock: Clock,
    /// What the host's functions work on. See [`Js::scope`].
    pub scope: Rc<dyn Any>,
}

/// All that a run has changed in its image. A later run can go on from it, on any thread.
#[derive(Default)]
pub struct Suspended {
    memory_bytes: usize,
    lines: Vec<Line>,
    notes: Notes,
}

thread_local! {
    /// This thread's instance of each image, while it is not running. Its memory equals the image.
    static IDLE: RefCell<Vec<(Weak<Image>, Instance)>> = const { RefCell::new(Vec::new()) };
}

impl Image {
    /// Starts the engine and has `load` run a bundle in it. Values that `load` makes are good in
    /// every run.
    pub fn build<T>(
        engine: &Engine,
        functions: Vec<HostFunction>,
        load: impl FnOnce(&mut Js) -> Result<T>,
    ) -> Result<(Arc<Self>, T), Fault> {
        let mut instance = Instance::link(engine, &functions)?;
        instance.start(&functions)?;
        let output = instance.attempt(|js| {
            let output = load(js)?;
            prepare_heap(js).map(|()| output)
        })?;
        let Instance { mut store, memory, .. } = instance;
        let (loaded, roots) = (memory.take_written(&mut store), store.data().roots);
        let memory = memory.all(&store).to_vec();
        Ok((Arc::new(Self { engine: engine.clone(), functions, roots, memory, loaded }), output))
    }

    /// Does `work` in this thread's instance, and then undoes all that it did there.
    pub fn run<T>(
        self: &Arc<Self>,
        run: Run,
        work: impl FnOnce(&mut Js) -> Result<T>,
    ) -> Result<T, Fault> {
        let mut instance = self.take_instance(run)?;
        // A turn that passes a limit unwinds. Any caller can cause that, so it must not cost an instance.
        let ended = catch_unwind(AssertUnwindSafe(|| instance.attempt(work)));
        let written = instance.memory.take_written(&mut instance.store);
        self.put_back(instance, &written);
        ended.unwrap_or_else(|panic| resume_unwind(panic))
    }

    /// As [`Self::run`], but goes on from `state`. If `work` has no output yet, that saves its changes.
    pub fn resume<T>(
        self: &Arc<Self>,
        state: &mut Suspended,
        run: Run,
        work: impl FnOnce(&mut Js) -> Result<Option<T>>,
    ) -> Result<Option<T>, Fault> {
        let mut instance = self.take_instance(run)?;
        state.apply(&mut instance)?;
        let ended = instance.attempt(work);
        let mut written = instance.memory.take_written(&mut instance.store);
        if matches!(ended, Ok(None)) {
            state.save(&mut instance, &self.memory, &std::mem::take(&mut written));
        }
        self.put_back(instance, &written);
        ended
    }

    /// The instance leaves the list while it runs, so a panic drops it, and none is used unrestored.
    fn take_instance(self: &Arc<Self>, run: Run) -> Result<Instance> {
        let idle = IDLE.with_borrow_mut(|idle| {
            idle.retain(|(image, _)| image.strong_count() > 0);
            let position =
                idle.iter().position(|(image, _)| image.as_ptr() == Arc::as_ptr(self))?;
            Some(idle.swap_remove(position).1)
        });
        let mut instance = idle.map_or_else(|| self.new_instance(), Ok)?;
        let state = instance.store.data_mut();
        state.budget = Budget::new(run.cpu, self.memory.len() - HEADROOM_BYTES + RUN_BYTES);
        (state.clock, state.scope, state.promises_denied) = (run.clock, Some(run.scope), None);
        state.notes = Notes::default();
        Ok(instance)
    }

    fn new_instance(&self) -> Result<Instance> {
        let mut instance = Instance::link(&self.engine, &self.functions)?;
        let Instance { store, memory, .. } = &mut instance;
        memory.take_written(store);
        memory.grow_to(store, self.memory.len())?;
        memory.copy_from(store, &self.memory, &self.loaded);
        store.data_mut().roots = self.roots;
        Ok(instance)
    }

    fn put_back(self: &Arc<Self>, mut instance: Instance, written: &[Range<usize>]) {
        let Instance { store, memory, .. } = &mut instance;
        if memory.all(store).len() == self.memory.len() {
            memory.copy_from(store, &self.memory, written);
            store.data_mut().scope = None;
            instance.drop_frames();
            IDLE.with_borrow_mut(|idle| idle.push((Arc::downgrade(self), instance)));
        }
    }
}

/// For each idle instance of this thread, how many bytes of its memory differ from its image.
#[doc(hidden)]
pub fn unrestored_bytes() -> Vec<usize> {
    let differences = |(image, instance): &(Weak<Image>, Instance)| {
        let (image, memory) = (image.upgrade()?, instance.memory.all(&instance.store));
        Some(memory.iter().zip(&image.memory).filter(|(is, was)| is != was).count())
    };
    IDLE.with_borrow(|idle| idle.iter().filter_map(differences).collect())
}

/// An image that was about to collect its garbage, or to grow, would do so in every turn.
fn prepare_heap(js: &mut Js) -> Result<()> {
    let runtime = js.roots.runtime;
    js.api.run_gc.call(&mut js.store, (runtime,))?;
    let headroom = js.allocate(HEADROOM_BYTES as u32)?;
    js.api.free.call(&mut js.store, (headroom,))?;
    let size = js.memory().all(&js.store).len();
    ensure!(size <= MAX_IMAGE_BYTES, "once loaded, an app may take {} MiB", MAX_IMAGE_BYTES >> 20);
    js.api.set_gc_threshold.call(&mut js.store, (runtime, (size + RUN_BYTES / 2) as u32))
}

impl Suspended {
    /// It restores the instance as it goes.
    fn save(&mut self, instance: &mut Instance, image: &[u8], written: &[Range<usize>]) {
        // No call is under way, so nothing on the stack will be read.
        let stack = instance.stack();
        let Instance { store, memory, .. } = instance;
        self.lines.clear();
        // About so many differ for each part that was written.
        self.lines.reserve(3 * written.len());
        memory.take_changes(store, image, written, |at, contents| {
            if at < stack.start || at + contents.len() > stack.end {
                self.lines.push((at as u32, *contents));
            }
        });
        self.memory_bytes = memory.all(store).len();
        self.notes = std::mem::take(&mut store.data_mut().notes);
    }

    fn apply(&mut self, Instance { store, memory, .. }: &mut Instance) -> Result<()> {
        store.data_mut().notes = std::mem::take(&mut self.notes);
        memory.grow_to(store, self.memory_bytes)?;
        memory.rewrite(store, &self.lines);
        Ok(())
    }
}
