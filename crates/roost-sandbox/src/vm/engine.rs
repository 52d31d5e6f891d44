//! The JavaScript engine, compiled for this machine.

use std::path::Path;

use ring::digest::{SHA256, digest};
use wasmtime::error::Context;
use wasmtime::{Config, Module, Result, ensure};

use super::extension::Extension;
use super::instrument::instrument;
use super::machine_code;

/// How much of its thread's stack the engine may use. Rust gives a thread 2 MiB.
const NATIVE_STACK_BYTES: usize = 1 << 20;

const MAIN: &str = "quickjs.wasm";
/// The web APIs that come with the engine. Each is a shared library of this name.
const EXTENSIONS: [&str; 5] = ["crypto", "encoding", "headers", "structured-clone", "url"];

/// The SHA-256 of each module of `quickjs-wasi`, in every version that a released SDK has used.
///
/// A deployer uploads the modules, and a made-up one could keep state between turns or run past its
/// time. So no other is compiled. Remove none: deployed apps and exports carry their own copies.
const KNOWN_MODULES: &[(&str, &str)] = &[
    // 3.12.0
    ("crypto.so", "c5d2c0fd8de69fabc64a1663a0db410e786d007cb3147f7ccae40c8581ff7161"),
    ("encoding.so", "850092f892c0ff51bf5de41bbb7988b4671e15a413bd355fea24350e3d2b8904"),
    ("headers.so", "283d923e4fec67ae00b8d58499c7b129a69944f7815612a293c8992105baaf0d"),
    ("quickjs.wasm", "c1241b248bfb581220b8876206020ca88a746cc64e705116bbdf5e4db800a689"),
    ("structured-clone.so", "4b81f0ee6d848df3988024e0b4191241520496896b8569e46d1400644898ee7d"),
    ("url.so", "14903ad201eb9d418e204ea2720ae2f631cbc0aa2e68ee327b6bca8638f60e7c"),
];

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
    ) -> Result<Self> {
        let read = |name: &str| read(name).and_then(|wasm| require_known(name, wasm));
        let mut config = Config::new();
        config.max_wasm_stack(NATIVE_STACK_BYTES);
        // A failure shows the JavaScript stack, so the engine's own frames are never wanted.
        config.wasm_backtrace_max_frames(None).generate_address_map(false);
        let compiler = wasmtime::Engine::new(&config)?;
        let compile = |name: &str, wasm: &[u8]| {
            let module =
                instrument(wasm).and_then(|it| machine_code::compile(&compiler, &it, folder));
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

fn require_known(name: &str, wasm: Vec<u8>) -> Result<Vec<u8>> {
    let hash =
        String::from_iter(digest(&SHA256, &wasm).as_ref().iter().map(|it| format!("{it:02x}")));
    ensure!(
        KNOWN_MODULES.contains(&(name, &hash)),
        "{name:?} is not a usable module: it is not from the version of `quickjs-wasi` that the SDK names"
    );
    Ok(wasm)
}
