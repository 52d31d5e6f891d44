//! One instance of the engine, with its memory.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use wasmtime::error::Context;
use wasmtime::{AsContextMut, Caller, Extern, Func, Global, Result, Store, bail, ensure};

use super::budget::Budget;
use super::extension::Initializer;
use super::imports::host_import;
use super::instrument::{LEDGER, MAX_MEMORY_BYTES};
use super::js::{Api, Roots, SCRATCH_BYTES};
use super::memory::Memory;
use super::value::SAMPLES;
use super::{
    Arguments, Clock, Engine, Fault, HostFunction, Js, State, Thrown, Value, rejections, stack,
};

/// The global object that holds the host's functions.
const HOST_OBJECT: &str = "__roost";

/// QuickJS throws once it has used this much of the stack in its own memory: after about 1,100 calls.
/// Those take three times as much of the thread's stack, and to pass that limit would stop the run.
const STACK_BYTES: u32 = 256 << 10;

/// For starting the engine, and for a bundle's top-level code.
const LOAD_CPU: Duration = Duration::from_secs(2);
/// Describing a failure may run the app's code, such as a `toString`, or meet a damaged heap.
const DESCRIBE_CPU: Duration = Duration::from_millis(3);

pub struct Instance {
    pub store: Store<State>,
    pub memory: Memory,
    stack_pointer: Global,
    stack_top: wasmtime::Val,
    /// The place in the function table of the promise hook. The tracker of rejections follows it, and
    /// then the host's functions.
    first_slot: u32,
    initializers: Vec<Initializer>,
}

impl Instance {
    /// Links the engine and runs no JavaScript. Memory and table have the same layout every time.
    pub fn link(engine: &Engine, functions: &[HostFunction]) -> Result<Self> {
        let state = State {
            api: None,
            roots: Roots::default(),
            budget: Budget::new(LOAD_CPU, MAX_MEMORY_BYTES),
            clock: Clock::Fixed(Duration::ZERO),
            promises_denied: None,
            notes: Default::default(),
            scope: None,
        };
        let mut store = Store::new(engine.main.engine(), state);
        store.limiter(|state| &mut state.budget);

        let imports = engine.main.imports().map(|import| -> Result<Extern> {
            let name = import.name().to_owned();
            let kind =
                import.ty().func().cloned().context("the engine may import only functions")?;
            let function = host_import(&mut store, &name).unwrap_or_else(|| {
                Func::new(&mut store, kind, move |_, _, _| bail!("the sandbox has no `{name}`"))
            });
            Ok(function.into())
        });
        let imports = imports.collect::<Result<Vec<_>>>()?;
        let main = wasmtime::Instance::new(&mut store, &engine.main, &imports)?;

        let lacking = "the engine does not export its memory, table and stack pointer";
        let memory = Memory {
            heap: main.get_memory(&mut store, "memory").context(lacking)?,
            ledger: main.get_memory(&mut store, LEDGER).context(lacking)?,
        };
        let table = main.get_table(&mut store, "__indirect_function_table").context(lacking)?;
        let stack_pointer = main.get_global(&mut store, "__stack_pointer").context(lacking)?;
        let api = Rc::new(Api::new(&mut store, main, memory)?);
        store.data_mut().api = Some(Rc::clone(&api));
        api.initialize.call(&mut store, ())?;

        let initializers = engine.extensions.iter().map(|it| it.link(&mut store, main, table));
        let initializers = initializers.collect::<Result<_>>()?;
        let promise_hook = Func::wrap(&mut store, on_promise);
        let first_slot = table.grow(&mut store, 1, promise_hook.into())? as u32;
        let tracker = Func::wrap(&mut store, rejections::track);
        table.grow(&mut store, 1, tracker.into())?;
        for &function in functions {
            let function = as_c_function(&mut store, function);
            table.grow(&mut store, 1, function.into())?;
        }
        let stack_top = stack_pointer.get(&mut store);
        Ok(Self { store, memory, stack_pointer, stack_top, first_slot, initializers })
    }

    /// Makes the JavaScript context, with the web APIs and the host's functions in it.
    pub fn start(&mut self, functions: &[HostFunction]) -> Result<()> {
        let api = self.js().api;
        // The extensions rely on what the package's own start sets up, as to read a `DataView`.
        ensure!(api.start.call(&mut self.store, ())? == 0, "the engine failed to start");
        let runtime = api.get_runtime.call(&mut self.store, ())?;
        let context = api.get_context.call(&mut self.store, ())?;
        let scratch = self.js().allocate(SCRATCH_BYTES)?;
        self.store.data_mut().roots = Roots { runtime, context, scratch, to_json: 0 };
        self.store.data_mut().roots.to_json = self.js().atom("toJSON")?.0;
        // QuickJS has now seeded its hashes and noted the time. Nothing else may, since whatever is in
        // the image is the same in every turn.
        self.store.data_mut().clock = Clock::Denied("code outside a handler");

        api.set_max_stack_size.call(&mut self.store, (runtime, STACK_BYTES))?;
        api.set_promise_hook.call(&mut self.store, (runtime, self.first_slot, 0))?;
        api.set_rejection_tracker.call(&mut self.store, (runtime, self.first_slot + 1, 0))?;
        for initializer in &self.initializers {
            let status = initializer.call(&mut self.store, (context, runtime))?;
            ensure!(status == 0, "an extension of the engine failed to start");
        }
        let slots = self.first_slot + 2..;
        let mut js = self.js();
        for (code, tag) in SAMPLES {
            ensure!(
                js.eval(code, "")?.tag() == tag,
                "the engine encodes `{code}` in an unknown way"
            );
        }
        let (global, host) = (js.global()?, js.object()?);
        for ((name, _), slot) in functions.iter().zip(slots) {
            let (function, name) = (js.function(name, slot)?, js.atom(name)?);
            js.define(host, name, function)?;
        }
        let name = js.atom(HOST_OBJECT)?;
        js.define(global, name, host)
    }

    pub fn js(&mut self) -> Js<'_> {
        Js::new(self.store.as_context_mut())
    }

    /// Does `work` under the budget that the store has, and describes its failure.
    pub fn attempt<T>(&mut self, work: impl FnOnce(&mut Js) -> Result<T>) -> Result<T, Fault> {
        self.memory.refuel(&mut self.store);
        let ended = work(&mut self.js());
        ended.map_err(|error| self.describe(&error))
    }

    /// The part of the memory that holds the engine's frames.
    pub fn stack(&self) -> Range<usize> {
        let top = self.stack_top.unwrap_i32() as usize;
        top - STACK_BYTES as usize..top
    }

    /// Code that is stopped leaves its frames on the stack.
    pub fn drop_frames(&mut self) {
        let reset = self.stack_pointer.set(&mut self.store, self.stack_top);
        reset.expect("the stack pointer has had this value");
    }

    fn describe(&mut self, error: &wasmtime::Error) -> Fault {
        self.store.data_mut().budget = Budget::new(DESCRIBE_CPU, MAX_MEMORY_BYTES);
        self.store.data_mut().scope = None;
        let mut js = self.js();
        let thrown = error.downcast_ref::<Thrown>().map(|thrown| thrown.0);
        let message = thrown.and_then(|it| js.lossy_text(it).ok());
        let stack = stack::of_failure(&mut js, thrown).unwrap_or_default();
        let message = message.unwrap_or_else(|| format!("{error:#}"));
        Fault { message, stack, was_thrown: thrown.is_some() }
    }
}

/// QuickJS's `JSPromiseHook`.
fn on_promise(caller: Caller<State>, _: u32, _: i32, _: u64, _: u64, _: u32) -> Result<()> {
    caller.data().promises_denied.map_or(Ok(()), |why| bail!(why))
}

/// Gives a host function the signature of QuickJS's `JSCFunction`, so that the engine calls it directly.
fn as_c_function(store: &mut Store<State>, (_, function): HostFunction) -> Func {
    let call = move |mut caller: Caller<State>, _context: u32, _this: u64, count: u32, at: u32| {
        let mut js = Js::new(caller.as_context_mut());
        let mut arguments: Arguments = [Value::UNDEFINED; _];
        for (argument, nth) in arguments.iter_mut().zip(0..count) {
            *argument = Value(u64::from_le_bytes(js.read(at + 8 * nth)?));
        }
        function(&mut js, arguments).map(|value| value.0)
    };
    Func::wrap(store, call)
}
