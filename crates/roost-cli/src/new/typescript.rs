//! `roost new --typescript`. The SDK is copied into the app, so it always matches this command and
//! needs neither a checkout nor a published package.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use serde_json::Value;

/// Each is a file of the SDK, with its text.
macro_rules! sdk_files {
    ($($path:literal,)*) => {
        &[$(($path, include_str!(concat!("../../../../sdk/typescript/", $path)))),*]
    };
}

const SDK_FOLDER: &str = "roost-sdk";
const SDK: &[(&str, &str)] = sdk_files![
    "src/app.ts",
    "src/effect.ts",
    "src/guest/link.ts",
    "src/guest/tasks.ts",
    "src/host.ts",
    "src/index.ts",
    "src/methods.ts",
    "src/route.ts",
    "src/state.ts",
    "src/stub.ts",
    "src/tools/bundle.ts",
    "src/tools/main.ts",
    "src/tools/testing.ts",
    "src/tools/world-process.ts",
    "src/turn.ts",
    "src/types.ts",
    "src/web/console.ts",
    "src/web/events.ts",
    "src/web/fetch.ts",
    "src/web/globals.ts",
    "src/web/locale.ts",
    "src/web/operations.ts",
    "src/web/timers.ts",
    "tsconfig.json",
];
const SDK_MANIFEST: &str = include_str!("../../../../sdk/typescript/package.json");

const FILES: [(&str, &str); 5] = [
    (".gitignore", "/.roost/\n/.roost-command\ndist/\nnode_modules/\n"),
    ("tsconfig.json", include_str!("typescript/tsconfig.json")),
    ("src/app.ts", include_str!("typescript/src/app.ts")),
    ("src/counter.ts", include_str!("typescript/src/counter.ts")),
    ("test/counter.test.ts", include_str!("typescript/test/counter.test.ts")),
];

pub fn create(folder: &Path, name: &str) -> Result<()> {
    let mut sdk: Value = serde_json::from_str(SDK_MANIFEST)?;
    let members = sdk.as_object_mut().expect("it is an object");
    let tools = members.remove("devDependencies").unwrap_or_default();
    members.retain(|name, _| !["scripts", "bin"].contains(&&**name));
    let version = |tool: &str| tools[tool].as_str().expect("the SDK is built with it");
    let manifest = include_str!("typescript/package.json.in")
        .replace("$NAME", &name.to_lowercase())
        .replace("$TYPESCRIPT", version("typescript"))
        .replace("$NODE_TYPES", version("@types/node"));

    fs::create_dir(folder).with_context(|| format!("cannot create {}", folder.display()))?;
    let write = |path: &Path, text: &[u8]| {
        let path = folder.join(path);
        fs::create_dir_all(path.parent().expect("it is in the folder"))?;
        fs::write(path, text)
    };
    for (path, text) in FILES.into_iter().chain([("package.json", &*manifest)]) {
        write(path.as_ref(), text.as_bytes())?;
    }
    let sdk = serde_json::to_string_pretty(&sdk)? + "\n";
    for (path, text) in SDK.iter().copied().chain([("package.json", &*sdk)]) {
        write(&Path::new(SDK_FOLDER).join(path), text.as_bytes())?;
    }
    // Tests run this command, which may not be on the `PATH`.
    write(".roost-command".as_ref(), std::env::current_exe()?.as_os_str().as_encoded_bytes())?;

    println!("Created {}. In that folder:\n", folder.display());
    println!("    npm install         once");
    println!("    npm test            test the classes, with no cluster");
    println!("    roost dev --app .   run them on a local cluster, and deploy each save");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_files(folder: &Path) -> usize {
        let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
        paths.map(|path| if path.is_dir() { count_files(&path) } else { 1 }).sum()
    }

    #[test]
    fn an_app_gets_every_file_of_the_sdk() {
        let parent = tempfile::tempdir().unwrap();
        let app = parent.path().join("shop");
        create(&app, "shop").unwrap();
        let sdk = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../sdk/typescript/src");
        assert_eq!(count_files(&app.join("roost-sdk/src")), count_files(&sdk));
    }
}
