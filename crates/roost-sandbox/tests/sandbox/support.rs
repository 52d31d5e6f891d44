//! Bundles and loads the apps in `sdk/typescript/test/apps`.

use std::process::Command;
use std::sync::{Arc, OnceLock};

use roost_sandbox::{Fetch, NoFetch, Sandbox};
use roost_sdk::App;
use tempfile::TempDir;

pub const SDK: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../sdk/typescript");

pub fn bundle(name: &str) -> TempDir {
    let folder = TempDir::new().unwrap();
    let mut bundler = Command::new("node");
    bundler.current_dir(SDK).args(["dist/src/tools/main.js", &format!("test/apps/{name}.ts")]);
    let status = bundler.arg(folder.path()).status().expect("Node.js is installed");
    assert!(status.success(), "`{name}` was not bundled; has scripts/test-sandbox built the SDK?");
    folder
}

pub fn load(name: &str) -> App {
    load_with(name, Arc::new(NoFetch))
}

pub fn load_with(name: &str, fetch: Arc<dyn Fetch>) -> App {
    let folder = bundle(name);
    sandbox(&folder).load(folder.path(), fetch).unwrap_or_else(|why| panic!("{why}"))
}

/// All bundles have the same engine, so it is compiled once.
pub fn sandbox(bundle: &TempDir) -> Sandbox {
    static SANDBOX: OnceLock<Sandbox> = OnceLock::new();

    SANDBOX.get_or_init(|| Sandbox::compile(bundle.path()).unwrap()).clone()
}
