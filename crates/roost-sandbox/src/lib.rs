//! Runs a TypeScript app as a [`roost_sdk::App`], in QuickJS inside wasmtime.
//!
//! Nothing in the sandbox's memory outlasts a turn. Code that throws, loops, recurses or fills its
//! memory fails its own turn and no other. `docs/internals/sandbox.md` has the design and the limits.

mod classes;
mod description;
mod globals;
mod program;
mod schedule;
mod source_map;
mod tasks;
mod types;
mod vm;
mod web;
pub mod world;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use roost_sdk::{App, old_sdk};
use wasmtime::error::Context;

use self::description::Description;
use self::program::Program;
use self::source_map::{BUNDLE, SourceMap};
pub use self::tasks::{Fetch, NoFetch};
#[doc(hidden)]
pub use self::vm::{thread_cpu_time, unrestored_bytes};

/// The compiled engine. Making one takes seconds, and loading an app into it milliseconds.
#[derive(Clone)]
pub struct Sandbox {
    engine: vm::Engine,
}

/// Why an engine or a bundle was refused, with the stack of any code that failed.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct LoadError(String);

impl From<wasmtime::Error> for LoadError {
    fn from(error: wasmtime::Error) -> Self {
        Self(format!("{error:#}"))
    }
}

/// Gives the path of a bundle's file, by its name.
pub type Locate<'a> = dyn Fn(&str) -> PathBuf + 'a;

fn read(locate: &Locate<'_>, name: &str) -> wasmtime::Result<Vec<u8>> {
    let path = locate(name);
    std::fs::read(&path).with_context(|| format!("cannot read {name} at {path:?}"))
}

impl Sandbox {
    /// Compiles the engine that `roost-bundle` has put in `folder`.
    ///
    /// wasmtime takes over the signals of a crash, and passes on those that are not its own. So a node
    /// must have called `roost_node::catch_crash_signals` first, or a stack overflow here would end it.
    pub fn compile(folder: &Path) -> Result<Self, LoadError> {
        Self::compile_from(&|name| folder.join(name), None)
    }

    /// As [`Self::compile`], with each file wherever `locate` says.
    ///
    /// It keeps the machine code in the folder `machine_code`, and runs what it finds there. So only those
    /// who could replace this program may write to that folder.
    pub fn compile_from(
        locate: &Locate<'_>,
        machine_code: Option<&Path>,
    ) -> Result<Self, LoadError> {
        let engine = vm::Engine::compile(&|name| read(locate, name), machine_code)?;
        Ok(Self { engine })
    }

    /// Runs the top-level code of the bundle in `folder`, and returns the app that it describes.
    ///
    /// Any thread with 2 MiB of stack may run its turns. Its effects and routes need a Tokio runtime.
    pub fn load(&self, folder: &Path, fetch: Arc<dyn Fetch>) -> Result<App, LoadError> {
        self.load_checked(folder, fetch).map(|(app, _)| app)
    }

    /// As [`Self::load`], with each file wherever `locate` says. It takes a bundle with an
    /// [old SDK](old_sdk) too, so that the caller can learn what that declares.
    pub fn load_from(&self, locate: &Locate<'_>, fetch: Arc<dyn Fetch>) -> Result<App, LoadError> {
        self.load_described(locate, fetch).map(|(app, _)| app)
    }

    fn load_checked(
        &self,
        folder: &Path,
        fetch: Arc<dyn Fetch>,
    ) -> Result<(App, &'static Description), LoadError> {
        let locate = |name: &str| folder.join(name);
        let loaded = self.load_described(&locate, fetch)?;
        old_sdk::check(&read(&locate, BUNDLE)?).map_err(|why| LoadError(why.to_string()))?;
        Ok(loaded)
    }

    fn load_described(
        &self,
        locate: &Locate<'_>,
        fetch: Arc<dyn Fetch>,
    ) -> Result<(App, &'static Description), LoadError> {
        let read = |name: &str| {
            String::from_utf8(read(locate, name)?).with_context(|| format!("{name} is not UTF-8"))
        };
        let (code, source_map) = (read(BUNDLE)?, read(&format!("{BUNDLE}.map"))?);
        let source_map = SourceMap::parse(&source_map).context("the source map is not valid")?;
        let functions =
            [&classes::functions(), tasks::FUNCTIONS, globals::FUNCTIONS, web::FUNCTIONS].concat();
        let program =
            Program::load(&self.engine, functions, &code, source_map, classes::STAND_IN_HANDLER);
        globals::pass_lines_to_log();
        let program = Arc::new(program?);
        let app = tasks::add_handlers(classes::add_classes(App::new(), &program), &program, fetch)?;
        Ok((app, program.description))
    }
}
