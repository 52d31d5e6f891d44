//! Runs a TypeScript app as a [`roost_sdk::App`], in QuickJS inside wasmtime.
//!
//! Nothing in the sandbox's memory outlasts a turn. Code that throws, loops, recurses or fills its
//! memory fails its own turn and no other. `docs/sandbox.md` has the design and the limits.

mod classes;
mod description;
mod globals;
mod program;
mod source_map;
mod tasks;
mod types;
mod vm;
pub mod world;

use std::path::Path;
use std::sync::Arc;

use roost_sdk::App;
use wasmtime::error::Context;

use self::program::Program;
use self::source_map::{BUNDLE, SourceMap};
pub use self::tasks::{Fetch, NoFetch};
#[doc(hidden)]
pub use self::vm::{thread_cpu_time, unrestored_bytes};

/// The compiled engine. Making one takes seconds, and loading an app into it milliseconds.
#[derive(Clone)]
pub struct Sandbox(vm::Engine);

/// Why an engine or a bundle was refused, with the stack of any code that failed.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct LoadError(String);

impl From<wasmtime::Error> for LoadError {
    fn from(error: wasmtime::Error) -> Self {
        Self(format!("{error:#}"))
    }
}

impl Sandbox {
    /// Compiles the engine that `roost-bundle` has put in `folder`.
    ///
    /// wasmtime takes over the signals of a crash, and passes on those that are not its own. So a node
    /// must have called `roost_node::catch_crash_signals` first, or a stack overflow here would end it.
    pub fn compile(folder: &Path) -> Result<Self, LoadError> {
        Ok(Self(vm::Engine::compile(folder)?))
    }

    /// Runs the top-level code of the bundle in `folder`, and returns the app that it describes.
    ///
    /// Any thread with 2 MiB of stack may run its turns. Its effects and routes need a Tokio runtime.
    pub fn load(&self, folder: &Path, fetch: Arc<dyn Fetch>) -> Result<App, LoadError> {
        let read = |name: &str| {
            let path = folder.join(name);
            std::fs::read_to_string(&path).with_context(|| format!("cannot read {path:?}"))
        };
        let (code, source_map) = (read(BUNDLE)?, read(&format!("{BUNDLE}.map"))?);
        let source_map = SourceMap::parse(&source_map).context("the source map is not valid")?;
        let functions = [&classes::functions(), tasks::FUNCTIONS, globals::FUNCTIONS].concat();
        let program = Arc::new(Program::load(&self.0, functions, &code, source_map)?);
        Ok(tasks::add_handlers(classes::add_classes(App::new(), &program), &program, fetch)?)
    }
}
