//! The JavaScript engine, compiled for this machine.

use wasmtime::error::Context;
use wasmtime::{Config, Module, Result};

use super::extension::Extension;
use super::instrument::instrument;

/// How much of its thread's stack the engine may use. Rust gives a thread 2 MiB.
const NATIVE_STACK_BYTES: usize = 1 << 20;

/// The web APIs that come with the engine. Each is a shared library of this name.
const EXTENSIONS: [&str; 5] = ["crypto", "encoding", "headers", "structured-clone", "url"];

/// QuickJS as the npm package `quickjs-wasi` publishes it. Compiling it takes seconds, so all
/// bundles should share one. A clone is cheap.
#[derive(Clone)]
pub struct Engine {
    pub(super) main: Module,
    pub(super) extensions: Vec<Extension>,
}

impl Engine {
    pub(crate) fn compile(read: &dyn Fn(&str) -> Result<Vec<u8>>) -> Result<Self> {
        let mut config = Config::new();
        config.max_wasm_stack(NATIVE_STACK_BYTES);
        // A failure shows the JavaScript stack, so the engine's own frames are never wanted.
        config.wasm_backtrace_max_frames(None).generate_address_map(false);
        let compiler = wasmtime::Engine::new(&config)?;
        let compile = |name: &str| -> Result<(Module, Vec<u8>)> {
            let wasm = read(name)?;
            let module = instrument(&wasm).and_then(|it| Module::from_binary(&compiler, &it));
            Ok((module.with_context(|| format!("{name:?} is not a usable module"))?, wasm))
        };
        let extensions = EXTENSIONS.into_iter().map(|name| {
            let (module, wasm) = compile(&format!("{name}.so"))?;
            Extension::new(name, module, &wasm)
        });
        Ok(Self {
            main: compile("quickjs.wasm")?.0,
            extensions: extensions.collect::<Result<_>>()?,
        })
    }
}
