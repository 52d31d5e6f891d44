//! The host's side of QuickJS's C API.
//!
//! A value that a method returns belongs to its caller. Memory is restored after each run, so
//! [`Js::free`] is needed only where a long run would otherwise fill it.

use std::any::Any;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use wasmtime::{Instance, Result, Store, StoreContextMut, TypedFunc, ensure};

use super::memory::Memory;
use super::{Atom, Clock, State, Tag, Value};

/// The start of the scratch space takes what a function returns through a pointer.
const ARGUMENTS_OFFSET: u32 = 16;
const MAX_ARGUMENTS: usize = 6;
const INPUT_OFFSET: u32 = ARGUMENTS_OFFSET + 8 * MAX_ARGUMENTS as u32;
pub(super) const SCRATCH_BYTES: u32 = 4096;

const EVAL_STRICT: i32 = 1 << 3;
const CONFIGURABLE_WRITABLE_ENUMERABLE: i32 = 0b111;
const ENUMERABLE_STRING_KEYS: i32 = 1 | 1 << 4;
const PRIVATE_KEYS: i32 = 1 << 2;

macro_rules! api {
    ($($field:ident = $export:ident($($parameter:ty),*) -> $result:ty;)*) => {
        pub(super) struct Api {
            pub memory: Memory,
            $(pub $field: TypedFunc<($($parameter,)*), $result>,)*
        }

        impl Api {
            pub fn new(store: &mut Store<State>, main: Instance, memory: Memory) -> Result<Self> {
                Ok(Self { memory, $($field: main.get_typed_func(&mut *store, stringify!($export))?,)* })
            }
        }
    };
}

api! {
    initialize = _initialize() -> ();
    malloc = malloc(u32) -> u32;
    free = free(u32) -> ();
    start = qjs_init() -> i32;
    get_runtime = qjs_get_runtime_ptr() -> u32;
    get_context = qjs_get_context_ptr() -> u32;
    set_max_stack_size = JS_SetMaxStackSize(u32, u32) -> ();
    set_gc_threshold = JS_SetGCThreshold(u32, u32) -> ();
    run_gc = JS_RunGC(u32) -> ();
    eval = JS_Eval(u32, u32, u32, u32, i32) -> u64;
    call = JS_Call(u32, u64, u64, u32, u32) -> u64;
    set_promise_hook = JS_SetPromiseHook(u32, u32, u32) -> ();
    set_rejection_tracker = JS_SetHostPromiseRejectionTracker(u32, u32, u32) -> ();
    is_job_pending = JS_IsJobPending(u32) -> i32;
    execute_pending_job = JS_ExecutePendingJob(u32, u32) -> i32;
    get_exception = JS_GetException(u32) -> u64;
    get_global_object = JS_GetGlobalObject(u32) -> u64;
    new_c_function = JS_NewCFunction2(u32, u32, u32, u32, i32, i32) -> u64;
    new_error = JS_NewError(u32) -> u64;
    new_number = JS_NewNumber(u32, f64) -> u64;
    new_string = JS_NewStringLen(u32, u32, u32) -> u64;
    new_bytes = JS_NewUint8ArrayCopy(u32, u32, u32) -> u64;
    new_array = JS_NewArrayFrom(u32, u32, u32) -> u64;
    new_object = JS_NewObject(u32) -> u64;
    new_proxy = JS_NewProxy(u32, u64, u64) -> u64;
    is_proxy = JS_IsProxy(u64) -> i32;
    new_atom = JS_NewAtomLen(u32, u32, u32) -> u32;
    free_atom = JS_FreeAtom(u32, u32) -> ();
    value_to_atom = JS_ValueToAtom(u32, u64) -> u32;
    atom_to_c_string = JS_AtomToCStringLen(u32, u32, u32) -> u32;
    define_property = JS_DefinePropertyValue(u32, u64, u32, u64, i32) -> i32;
    get_property = JS_GetProperty(u32, u64, u32) -> u64;
    get_own_property = JS_GetOwnProperty(u32, u32, u64, u32) -> i32;
    is_function = JS_IsFunction(u32, u64) -> i32;
    get_item = JS_GetPropertyUint32(u32, u64, u32) -> u64;
    get_length = JS_GetLength(u32, u64, u32) -> i32;
    get_class_id = JS_GetClassID(u64) -> u32;
    get_own_property_names = JS_GetOwnPropertyNames(u32, u32, u32, u64, i32) -> i32;
    to_float = JS_ToFloat64(u32, u32, u64) -> i32;
    to_c_string = JS_ToCStringLen2(u32, u32, u64, i32) -> u32;
    get_bytes = JS_GetUint8Array(u32, u32, u64) -> u32;
    free_c_string = JS_FreeCString(u32, u32) -> ();
    dup_value = JS_DupValue(u32, u64) -> u64;
    free_value = JS_FreeValue(u32, u64) -> ();
    js_free = js_free(u32, u32) -> ();
}

/// Addresses in an instance's memory. They are the same in all instances of an image.
#[derive(Clone, Copy, Default)]
pub(super) struct Roots {
    pub runtime: u32,
    pub context: u32,
    pub scratch: u32,
    /// An atom.
    pub to_json: u32,
}

/// An exception on its way through the host.
#[derive(Debug, thiserror::Error)]
#[error("an exception was thrown")]
pub struct Thrown(pub Value);

#[derive(PartialEq, Eq)]
pub enum ObjectClass {
    /// An object literal, or an instance of a class that extends no built-in one.
    Plain,
    Array,
    Other,
}

/// A running instance.
pub struct Js<'a> {
    pub(super) store: StoreContextMut<'a, State>,
    pub(super) api: Rc<Api>,
    pub(super) roots: Roots,
}

/// Calls a function whose first parameter is the context.
macro_rules! call {
    ($js:ident.$function:ident($($argument:expr),*)) => {
        $js.api.$function.call(&mut $js.store, ($js.roots.context, $($argument),*))
    };
}

impl<'a> Js<'a> {
    pub(super) fn new(store: StoreContextMut<'a, State>) -> Self {
        let State { api, roots, .. } = store.data();
        let (api, roots) = (api.clone().expect("the engine runs only once it is linked"), *roots);
        Self { store, api, roots }
    }

    /// What the host gave this run, if it is a `T`.
    pub fn scope<T: Any>(&self) -> Option<Rc<T>> {
        self.store.data().scope.clone()?.downcast().ok()
    }

    pub fn clock(&self) -> Clock {
        self.store.data().clock
    }

    pub fn has_read_time(&self) -> bool {
        self.store.data().notes.has_read_time
    }

    /// For each pass of a loop of the host's own, so that it can be stopped as the engine's are.
    pub fn burn_fuel(&mut self) -> Result<()> {
        self.store.data_mut().budget.count_step()
    }

    /// Before a piece of the host's work that takes far longer than the pass of a loop.
    pub fn enforce_budget(&mut self) -> Result<()> {
        self.store.data_mut().budget.enforce()
    }

    /// The names under which this run has been given a null as undefined.
    pub fn names_of_nulls(&mut self) -> &mut BTreeSet<Atom> {
        &mut self.store.data_mut().notes.names_of_nulls
    }

    /// Lets the run take this much CPU time in all.
    pub fn allow_cpu(&mut self, cpu: Duration) {
        self.store.data_mut().budget.raise_to(cpu);
    }

    pub fn has_used_cpu(&mut self, cpu: Duration) -> bool {
        self.store.data_mut().budget.has_used(cpu)
    }

    /// Lets the run take all its CPU time again.
    pub fn renew_cpu(&mut self) {
        self.store.data_mut().budget.renew();
    }

    /// Takes none of the run's CPU time, and renews that. The engine no longer collects by itself in this run.
    pub fn collect_garbage(&mut self) -> Result<()> {
        let own = self.store.data_mut().budget.renew_with(Duration::from_secs(1));
        self.api.set_gc_threshold.call(&mut self.store, (self.roots.runtime, u32::MAX))?;
        self.api.run_gc.call(&mut self.store, (self.roots.runtime,))?;
        self.store.data_mut().budget.renew_with(own);
        Ok(())
    }

    /// Runs a script in strict mode. Stacks name it `file`.
    pub fn eval(&mut self, code: &str, file: &str) -> Result<Value> {
        let length = u32::try_from(code.len())?;
        let texts = [code, "\0", file, "\0"].concat();
        let value = self.with_input(texts.as_bytes(), |js, at| {
            call!(js.eval(at, length, at + length + 1, EVAL_STRICT))
        })?;
        self.checked(value)
    }

    /// A host function must not call this, since the calls would share one place for arguments.
    pub fn call(&mut self, function: Value, arguments: &[Value]) -> Result<Value> {
        assert!(arguments.len() <= MAX_ARGUMENTS);
        let at = self.roots.scratch + ARGUMENTS_OFFSET;
        for (argument, at) in arguments.iter().zip((at..).step_by(8)) {
            self.write(at, &argument.0.to_le_bytes())?;
        }
        let value = call!(self.call(function.0, Value::UNDEFINED.0, arguments.len() as u32, at))?;
        self.checked(value)
    }

    /// As `object.toJSON()`, or `None` if that is no function. It passes no arguments, so a host
    /// function may use it.
    pub fn call_to_json(&mut self, object: Value) -> Result<Option<Value>> {
        let method = self.get(object, Atom(self.roots.to_json))?;
        let is_function = method.tag() == Tag::Object && call!(self.is_function(method.0))? != 0;
        let result = is_function.then(|| call!(self.call(method.0, object.0, 0, 0))).transpose()?;
        self.free(method)?;
        result.map(|it| self.checked(it)).transpose()
    }

    /// Until the run ends, making a promise stops it with this message.
    pub fn deny_promises(&mut self, why: &'static str) {
        self.store.data_mut().promises_denied = Some(why);
    }

    pub fn has_pending_jobs(&mut self) -> Result<bool> {
        Ok(self.api.is_job_pending.call(&mut self.store, (self.roots.runtime,))? != 0)
    }

    /// Runs promise reactions until none is left.
    pub fn run_jobs(&mut self) -> Result<()> {
        let Roots { runtime, scratch, .. } = self.roots;
        loop {
            match self.api.execute_pending_job.call(&mut self.store, (runtime, scratch))? {
                0 => return Ok(()),
                status => self.succeeded(status > 0)?,
            }
        }
    }

    pub fn global(&mut self) -> Result<Value> {
        call!(self.get_global_object()).map(Value)
    }

    /// Takes one more reference to the value.
    pub(super) fn keep(&mut self, value: Value) -> Result<Value> {
        call!(self.dup_value(value.0)).map(Value)
    }

    pub fn free(&mut self, value: Value) -> Result<()> {
        if value.is_counted() { call!(self.free_value(value.0)) } else { Ok(()) }
    }
}

/// Making values.
impl Js<'_> {
    pub fn number(&mut self, number: f64) -> Result<Value> {
        if f64::from(number as i32).to_bits() == number.to_bits() {
            return Ok(Value::int(number as i32));
        }
        call!(self.new_number(number)).map(Value)
    }

    pub fn string(&mut self, text: &str) -> Result<Value> {
        let length = text.len() as u32;
        let value = self.with_input(text.as_bytes(), |js, at| call!(js.new_string(at, length)))?;
        self.checked(value)
    }

    /// A `Uint8Array`.
    pub fn bytes(&mut self, bytes: &[u8]) -> Result<Value> {
        let value = self.with_input(bytes, |js, at| call!(js.new_bytes(at, bytes.len() as u32)))?;
        self.checked(value)
    }

    /// The array takes over the items.
    pub fn array(&mut self, items: &[Value]) -> Result<Value> {
        let bytes = Vec::from_iter(items.iter().flat_map(|item| item.0.to_le_bytes()));
        let value =
            self.with_input(&bytes, |js, at| call!(js.new_array(items.len() as u32, at)))?;
        self.checked(value)
    }

    pub fn object(&mut self) -> Result<Value> {
        let value = call!(self.new_object())?;
        self.checked(value)
    }

    pub fn atom(&mut self, name: &str) -> Result<Atom> {
        // `JS_NewAtomLen` first looks for a known name with the same bytes, and those are Latin-1.
        let atom = if name.is_ascii() {
            self.with_input(name.as_bytes(), |js, at| call!(js.new_atom(at, name.len() as u32)))?
        } else {
            let text = self.string(name)?;
            let Atom(atom) = self.atom_of(text)?;
            self.free(text).map(|()| atom)?
        };
        self.succeeded(atom != 0).map(|()| Atom(atom))
    }

    /// A long migration is one run, so it would otherwise keep every name that it has met.
    pub fn free_atom(&mut self, name: Atom) -> Result<()> {
        call!(self.free_atom(name.0))
    }

    pub fn atom_of(&mut self, name: Value) -> Result<Atom> {
        let atom = call!(self.value_to_atom(name.0))?;
        self.succeeded(atom != 0).map(|()| Atom(atom))
    }

    /// A proxy that passes for the plain object that it takes over. Where it could not, the run is stopped.
    pub fn stand_in(&mut self, object: Value, handler: Value) -> Result<Value> {
        let proxy = call!(self.new_proxy(object.0, handler.0))?;
        let proxy = self.checked(proxy)?;
        self.store.data_mut().notes.stand_ins.push(proxy);
        self.keep(proxy)
    }

    /// The object takes over the value. No setter runs, so `__proto__` is a name like any other.
    pub fn define(&mut self, object: Value, name: Atom, value: Value) -> Result<()> {
        let flags = CONFIGURABLE_WRITABLE_ENUMERABLE;
        let status = call!(self.define_property(object.0, name.0, value.0, flags))?;
        self.succeeded(status >= 0)
    }

    /// A function that calls the one at `slot` of the function table.
    pub(super) fn function(&mut self, name: &str, slot: u32) -> Result<Value> {
        let name = [name.as_bytes(), b"\0"].concat();
        let value = self.with_input(&name, |js, at| call!(js.new_c_function(slot, at, 0, 0, 0)))?;
        self.checked(value)
    }

    /// An error whose stack is that of the code which is running, or was when it was stopped.
    pub(super) fn error(&mut self) -> Result<Value> {
        let value = call!(self.new_error())?;
        self.checked(value)
    }
}

/// Reading values.
impl Js<'_> {
    pub fn get(&mut self, object: Value, name: Atom) -> Result<Value> {
        let value = call!(self.get_property(object.0, name.0))?;
        self.checked(value)
    }

    pub fn get_named(&mut self, object: Value, name: &str) -> Result<Value> {
        let name = self.atom(name)?;
        self.get(object, name)
    }

    /// As `Object.hasOwn`.
    pub fn has_own(&mut self, object: Value, name: Atom) -> Result<bool> {
        let status = call!(self.get_own_property(0, object.0, name.0))?;
        self.succeeded(status >= 0).map(|()| status > 0)
    }

    pub fn item(&mut self, array: Value, index: u32) -> Result<Value> {
        let value = call!(self.get_item(array.0, index))?;
        self.checked(value)
    }

    pub fn length(&mut self, array: Value) -> Result<u32> {
        let status = call!(self.get_length(array.0, self.roots.scratch))?;
        self.succeeded(status >= 0)?;
        self.read(self.roots.scratch).map(u32::from_le_bytes)
    }

    pub fn class_of(&mut self, object: Value) -> Result<ObjectClass> {
        Ok(match self.api.get_class_id.call(&mut self.store, (object.0,))? {
            1 => ObjectClass::Plain,
            2 => ObjectClass::Array,
            _ if self.store.data().notes.stand_ins.contains(&object) => ObjectClass::Plain,
            _ => ObjectClass::Other,
        })
    }

    /// As `Object.keys`.
    pub fn keys(&mut self, object: Value) -> Result<Vec<Atom>> {
        self.own_keys(object, ENUMERABLE_STRING_KEYS)
    }

    /// The names of its `#` fields, and the mark by which the engine knows that it has `#` methods.
    pub fn private_keys(&mut self, object: Value) -> Result<Vec<Atom>> {
        self.own_keys(object, PRIVATE_KEYS)
    }

    fn own_keys(&mut self, object: Value, flags: i32) -> Result<Vec<Atom>> {
        let (list_at, count_at) = (self.roots.scratch, self.roots.scratch + 4);
        let status = call!(self.get_own_property_names(list_at, count_at, object.0, flags))?;
        self.succeeded(status >= 0)?;
        let list = u32::from_le_bytes(self.read(list_at)?);
        let count = u32::from_le_bytes(self.read(count_at)?);
        // Each entry is a flag and an atom, of four bytes each.
        let keys =
            (0..count).map(|nth| self.read(list + nth * 8 + 4).map(u32::from_le_bytes).map(Atom));
        let keys = keys.collect();
        call!(self.js_free(list))?;
        keys
    }

    /// As `Number(value)`.
    pub fn float(&mut self, value: Value) -> Result<f64> {
        let status = call!(self.to_float(self.roots.scratch, value.0))?;
        self.succeeded(status >= 0)?;
        self.read(self.roots.scratch).map(f64::from_le_bytes)
    }

    /// As `String(value)`. `None` if that has half of a surrogate pair, which UTF-8 cannot hold.
    pub fn text(&mut self, value: Value) -> Result<Option<String>> {
        Ok(String::from_utf8(self.encoded(value)?).ok())
    }

    pub fn name_of(&mut self, key: Atom) -> Result<Option<String>> {
        let at = call!(self.atom_to_c_string(self.roots.scratch, key.0))?;
        let name = self.output(at)?;
        call!(self.free_c_string(at))?;
        Ok(String::from_utf8(name).ok())
    }

    /// As [`Self::text`], for a message, in which a broken character does no harm.
    pub fn lossy_text(&mut self, value: Value) -> Result<String> {
        let mut text = String::new();
        for chunk in self.encoded(value)?.utf8_chunks() {
            text.push_str(chunk.valid());
            // Each of a surrogate's three bytes is a chunk of its own, and this is the first.
            if chunk.invalid() == [0xed] {
                text.push(char::REPLACEMENT_CHARACTER);
            }
        }
        Ok(text)
    }

    /// The contents of a `Uint8Array`.
    pub fn contents(&mut self, array: Value) -> Result<Vec<u8>> {
        let at = call!(self.get_bytes(self.roots.scratch, array.0))?;
        self.output(at)
    }

    fn encoded(&mut self, value: Value) -> Result<Vec<u8>> {
        let at = call!(self.to_c_string(self.roots.scratch, value.0, 0))?;
        let bytes = self.output(at)?;
        call!(self.free_c_string(at))?;
        Ok(bytes)
    }
}

/// Memory and exceptions.
impl Js<'_> {
    pub(super) fn memory(&self) -> Memory {
        self.api.memory
    }

    pub(super) fn read<const N: usize>(&self, at: u32) -> Result<[u8; N]> {
        Ok(self.memory().bytes(&self.store, at as usize, N)?.try_into()?)
    }

    pub(super) fn write(&mut self, at: u32, bytes: &[u8]) -> Result<()> {
        self.memory().bytes_mut(&mut self.store, at as usize, bytes.len())?.copy_from_slice(bytes);
        Ok(())
    }

    pub(super) fn allocate(&mut self, bytes: u32) -> Result<u32> {
        let at = self.api.malloc.call(&mut self.store, (bytes,))?;
        ensure!(at != 0, "out of memory");
        Ok(at)
    }

    /// Lends the engine a copy of `bytes`.
    fn with_input<T>(
        &mut self,
        bytes: &[u8],
        work: impl FnOnce(&mut Self, u32) -> Result<T>,
    ) -> Result<T> {
        let length = u32::try_from(bytes.len())?;
        let is_small = length <= SCRATCH_BYTES - INPUT_OFFSET;
        let at = if is_small { self.roots.scratch + INPUT_OFFSET } else { self.allocate(length)? };
        self.write(at, bytes)?;
        let output = work(self, at)?;
        if !is_small {
            self.api.free.call(&mut self.store, (at,))?;
        }
        Ok(output)
    }

    /// The bytes that a function has returned the address of, with their length in the scratch space.
    fn output(&mut self, at: u32) -> Result<Vec<u8>> {
        self.succeeded(at != 0)?;
        let length = u32::from_le_bytes(self.read(self.roots.scratch)?);
        Ok(self.memory().bytes(&self.store, at as usize, length as usize)?.to_vec())
    }

    fn checked(&mut self, value: u64) -> Result<Value> {
        self.succeeded(Value(value) != Value::EXCEPTION).map(|()| Value(value))
    }

    fn succeeded(&mut self, has_succeeded: bool) -> Result<()> {
        if has_succeeded { Ok(()) } else { Err(Thrown(Value(call!(self.get_exception())?)).into()) }
    }
}
