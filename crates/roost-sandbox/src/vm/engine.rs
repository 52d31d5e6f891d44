//! The JavaScript engine, compiled for this machine.

use std::path::Path;

use wasmtime::error::Context;
use wasmtime::{Config, Module, Result};

use super::extension::Extension;
use super::machine_code::{self, Pace};

/// How much of its thread's stack the engine may use. Rust gives a thread 2 MiB.
const NATIVE_STACK_BYTES: usize = 1 << 20;

const MAIN: &str = "quickjs.wasm";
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
    pub(crate) fn compile(
        read: &dyn Fn(&str) -> Result<Vec<u8>>,
        folder: Option<&Path>,
        pace: Pace,
    ) -> Result<Self> {
        let mut config = Config::new();
        config.max_wasm_stack(NATIVE_STACK_BYTES);
        // A failure shows the JavaScript stack, so the engine's own frames are never wanted.
        config.wasm_backtrace_max_frames(None).generate_address_map(false);
        let compiler = wasmtime::Engine::new(&config)?;
        let compile = |name: &str, wasm: &[u8]| {
            let module = machine_code::compile(&compiler, wasm, folder, pace);
            module.with_context(|| format!("{name:?} is not a usable module"))
        };
        let extension = |name| {
            let file = format!("{name}.so");
            let wasm = read(&file)?;
            Extension::new(name, compile(&file, &wasm)?, &wasm)
        };
        // The extensions together take about as long as the engine.
        let main = read(MAIN)?;
        std::thread::scope(|scope| {
            let main = std::thread::Builder::new().spawn_scoped(scope, || compile(MAIN, &main))?;
            let extensions = EXTENSIONS.into_iter().map(extension).collect::<Result<_>>();
            let main = main.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
            Ok(Self { main, extensions: extensions? })
        })
    }
}
