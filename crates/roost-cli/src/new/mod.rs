//! `roost new`: a crate whose binary is the `roost` command with the tenant's own classes. It
//! builds and passes its test as it is, and nothing that exists is overwritten.

mod typescript;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

const MANIFEST: &str = include_str!("template/Cargo.toml.in");
const FILES: [(&str, &str); 3] = [
    (".gitignore", "/target/\n/.roost/\n/roost\n"),
    ("src/main.rs", include_str!("template/main.rs")),
    ("src/counter.rs", include_str!("template/counter.rs")),
];

#[derive(clap::Args)]
pub struct Args {
    /// The folder to create. Its name is the crate's and the command's
    folder: PathBuf,
    /// The checkout of Roost to build against [default: the one that built this command]
    #[arg(long, value_name = "DIR")]
    checkout: Option<PathBuf>,
    /// Make a TypeScript app for `roost deploy`, which needs only Node.js
    #[arg(long, conflicts_with = "checkout")]
    typescript: bool,
    /// Make a copy of the TypeScript on-sale: a waiting room, a hall, a checkout and a page
    #[arg(long, conflicts_with = "checkout")]
    on_sale: bool,
}

pub fn run(Args { folder, checkout, typescript, on_sale }: Args) -> Result<()> {
    if on_sale {
        return typescript::create_on_sale(&folder);
    }
    let name = crate_name(&folder)?;
    if typescript {
        return typescript::create(&folder, name);
    }
    let checkout = find_checkout(checkout)?;
    let manifest = MANIFEST.replace("$NAME", name);

    fs::create_dir(&folder).with_context(|| format!("cannot create {}", folder.display()))?;
    fs::create_dir(folder.join("src"))?;
    for (path, text) in FILES.into_iter().chain([("Cargo.toml", manifest.as_str())]) {
        fs::write(folder.join(path), text)?;
    }
    // So that no file which is shared with colleagues holds a path of this machine.
    std::os::unix::fs::symlink(&checkout, folder.join("roost"))?;
    // Starts from the versions that Roost was tested with.
    fs::copy(checkout.join("Cargo.lock"), folder.join("Cargo.lock"))?;

    println!("Created {}. In that folder:\n", folder.display());
    println!("    cargo test         test the classes, with no cluster");
    println!("    cargo run -- dev   run them on a local cluster");
    Ok(())
}

fn crate_name(folder: &Path) -> Result<&str> {
    let name = folder.file_name().and_then(|name| name.to_str()).unwrap_or_default();
    ensure!(
        name.starts_with(|first: char| first.is_ascii_alphabetic())
            && name.chars().all(|next| next.is_ascii_alphanumeric() || "-_".contains(next)),
        "`{name}` cannot name a crate: start with a letter, and use letters, digits, - and _"
    );
    Ok(name)
}

fn find_checkout(given: Option<PathBuf>) -> Result<PathBuf> {
    let checkout = given.unwrap_or_else(|| Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."));
    ensure!(
        checkout.join("crates/roost-sdk/Cargo.toml").is_file(),
        "{} is not a checkout of Roost: clone one, and name it with --checkout",
        checkout.display()
    );
    Ok(checkout.canonicalize()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn failure(folder: PathBuf, checkout: Option<PathBuf>) -> String {
        format!(
            "{:#}",
            run(Args { folder, checkout, typescript: false, on_sale: false }).unwrap_err()
        )
    }

    #[test]
    fn existing_folder_is_left_alone() {
        let parent = tempfile::tempdir().unwrap();
        let folder = parent.path().join("shop");
        run(Args { folder: folder.clone(), checkout: None, typescript: false, on_sale: false })
            .unwrap();
        fs::write(folder.join("src/main.rs"), "mine").unwrap();
        assert!(failure(folder.clone(), None).contains("exists"));
        assert_eq!(fs::read_to_string(folder.join("src/main.rs")).unwrap(), "mine");
    }

    #[test]
    fn manifest_holds_no_path_of_this_machine() {
        let parent = tempfile::tempdir().unwrap();
        let folder = parent.path().join("shop");
        run(Args { folder: folder.clone(), checkout: None, typescript: false, on_sale: false })
            .unwrap();
        let manifest = fs::read_to_string(folder.join("Cargo.toml")).unwrap();
        assert!(!manifest.contains(find_checkout(None).unwrap().to_str().unwrap()));
        assert!(folder.join("roost/crates/roost-sdk/Cargo.toml").is_file());
    }

    #[test]
    fn bad_name_or_checkout_is_named_and_creates_nothing() {
        let parent = tempfile::tempdir().unwrap();
        let parent = parent.path();
        assert!(failure(parent.join("my shop"), None).contains("`my shop` cannot name a crate"));
        assert!(failure(parent.join("shop"), Some(parent.into())).contains("--checkout"));
        assert_eq!(fs::read_dir(parent).unwrap().count(), 0);
    }
}
