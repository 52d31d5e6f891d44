//! `roost new --typescript` and `--on-sale`. The SDK is copied into the app, so it always matches this
//! command and needs neither a checkout nor a published package. So is the client, if the app has a page.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use include_dir::{Dir, DirEntry, include_dir};
use serde_json::Value;

/// One of this repository's npm packages.
struct Package {
    name: &'static str,
    manifest: &'static str,
    tsconfig: &'static str,
    source: Dir<'static>,
}

static SDK: Package = Package {
    name: "roost-sdk",
    manifest: include_str!("../../../../sdk/typescript/package.json"),
    tsconfig: include_str!("../../../../sdk/typescript/tsconfig.json"),
    source: include_dir!("$CARGO_MANIFEST_DIR/../../sdk/typescript/src"),
};

static CLIENT: Package = Package {
    name: "roost-client",
    manifest: include_str!("../../../../clients/typescript/package.json"),
    tsconfig: include_str!("../../../../clients/typescript/tsconfig.json"),
    source: include_dir!("$CARGO_MANIFEST_DIR/../../clients/typescript/src"),
};

const COUNTER: [(&str, &str); 5] = [
    ("src/tsconfig.json", include_str!("typescript/src/tsconfig.json")),
    ("tsconfig.json", include_str!("typescript/tsconfig.json")),
    ("src/app.ts", include_str!("typescript/src/app.ts")),
    ("src/counter.ts", include_str!("typescript/src/counter.ts")),
    ("test/counter.test.ts", include_str!("typescript/test/counter.test.ts")),
];

const ON_SALE: [(&str, &str); 2] = [
    ("package.json", include_str!("../../../../apps/on-sale/package.json")),
    ("tsconfig.json", include_str!("../../../../apps/on-sale/tsconfig.json")),
];

static ON_SALE_FOLDERS: [(&str, Dir<'_>); 4] = [
    ("src", include_dir!("$CARGO_MANIFEST_DIR/../../apps/on-sale/src")),
    ("page", include_dir!("$CARGO_MANIFEST_DIR/../../apps/on-sale/page")),
    ("tools", include_dir!("$CARGO_MANIFEST_DIR/../../apps/on-sale/tools")),
    ("test", include_dir!("$CARGO_MANIFEST_DIR/../../apps/on-sale/test")),
];

pub fn create(folder: &Path, name: &str) -> Result<()> {
    let sdk: Value = serde_json::from_str(SDK.manifest)?;
    let version = |tool| sdk["devDependencies"][tool].as_str().expect("the SDK is built with it");
    let manifest = include_str!("typescript/package.json.in")
        .replace("$NAME", &name.to_lowercase())
        .replace("$TYPESCRIPT", version("typescript"))
        .replace("$NODE_TYPES", version("@types/node"));

    let app = NewApp::create(folder)?;
    for (path, text) in COUNTER.into_iter().chain([("package.json", &*manifest)]) {
        app.write(path, text)?;
    }
    app.say_what_to_type();
    Ok(())
}

pub fn create_on_sale(folder: &Path) -> Result<()> {
    let app = NewApp::create(folder)?;
    app.add_package(&CLIENT)?;
    ON_SALE.iter().try_for_each(|(path, text)| app.write(path, text))?;
    ON_SALE_FOLDERS.iter().try_for_each(|(path, files)| app.copy(path.as_ref(), files))?;
    app.say_what_to_type();
    println!(
        "    npm start           in another terminal: open the sale, its page and a mock bank"
    );
    Ok(())
}

struct NewApp(PathBuf);

impl NewApp {
    /// With what every app has.
    fn create(folder: &Path) -> Result<Self> {
        fs::create_dir(folder).with_context(|| format!("cannot create {}", folder.display()))?;
        let app = Self(folder.to_owned());
        app.write(".gitignore", "/.roost/\n/.roost-command\ndist/\nnode_modules/\n")?;
        // Tests run this command, which may not be on the `PATH`.
        app.write(".roost-command", std::env::current_exe()?.as_os_str().as_encoded_bytes())?;
        app.add_package(&SDK)?;
        Ok(app)
    }

    fn add_package(&self, package: &Package) -> Result<()> {
        let mut manifest: Value = serde_json::from_str(package.manifest)?;
        let members = manifest.as_object_mut().expect("it is an object");
        members.retain(|name, _| !["scripts", "bin", "devDependencies"].contains(&&**name));
        let folder = Path::new(package.name);
        self.write(folder.join("package.json"), serde_json::to_string_pretty(&manifest)? + "\n")?;
        self.write(folder.join("tsconfig.json"), package.tsconfig)?;
        self.copy(&folder.join("src"), &package.source)
    }

    fn copy(&self, folder: &Path, files: &Dir<'_>) -> Result<()> {
        files.entries().iter().try_for_each(|entry| match entry {
            DirEntry::Dir(inner) => self.copy(folder, inner),
            DirEntry::File(file) => self.write(folder.join(file.path()), file.contents()),
        })
    }

    fn write(&self, path: impl AsRef<Path>, contents: impl AsRef<[u8]>) -> Result<()> {
        let path = self.0.join(path);
        fs::create_dir_all(path.parent().expect("it is in the folder"))?;
        fs::write(&path, contents).with_context(|| format!("cannot write {}", path.display()))
    }

    fn say_what_to_type(&self) {
        println!("Created {}. In that folder:\n", self.0.display());
        println!("    npm install         once");
        println!("    npm test            test the classes, with no cluster");
        println!("    roost dev --app .   run them on a local cluster, and deploy each save");
    }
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
