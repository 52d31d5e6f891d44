//! Keeps compiled modules in a folder, so that each is compiled once and not at every start.
//!
//! A file is named by the hash of its module, and starts with a hash of that name and its code. One that is
//! torn, damaged, or made for another wasmtime or processor is compiled again. So is all, if the folder fails.

use std::cmp::Reverse;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::Path;
use std::time::SystemTime;

use ring::digest::{Context, Digest, SHA256, SHA256_OUTPUT_LEN};
use wasmtime::{Engine, Module, Result};

use super::instrument::instrument;

/// The modules of eight engines.
const FILES_KEPT: usize = 48;

/// Runs each long step of compiling once, on the calling thread. It may lower that thread's priority meanwhile.
pub type Pace = fn(&mut dyn FnMut());

pub fn compile(
    compiler: &Engine,
    wasm: &[u8],
    folder: Option<&Path>,
    pace: Pace,
) -> Result<Module> {
    let build = || {
        let mut built = None;
        pace(&mut || {
            built = Some(instrument(wasm).and_then(|it| Module::from_binary(compiler, &it)))
        });
        built.expect("the step has been run")
    };
    // A build that rewrites modules in another way must not find this code.
    let hash = checksum(include_str!("instrument.rs"), wasm);
    let name = String::from_iter(hash.as_ref().iter().map(|it| format!("{it:02x}")));
    let Some((folder, file)) = folder.and_then(|it| Some((it, open_locked(it, &name).ok()?)))
    else {
        return build();
    };
    // Those who have waited for the code read it side by side.
    if file.metadata().is_ok_and(|it| it.len() > 0) {
        let _ = file.unlock();
        if let Some(module) = read(compiler, &file, &name) {
            let _ = file.set_modified(SystemTime::now());
            return Ok(module);
        }
        let _ = file.lock();
    }
    remove_oldest(folder);
    let module = build()?;
    let code = module.serialize()?;
    let contents = [checksum(&name, &code).as_ref(), &code].concat();
    if let Err(why) = file.set_len(0).and_then(|()| file.write_all_at(&contents, 0)) {
        tracing::warn!(%why, ?folder, "cannot keep the engine's machine code");
    }
    Ok(module)
}

/// Of the processes that share a folder, the first compiles and the others wait for it.
fn open_locked(folder: &Path, name: &str) -> io::Result<File> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    let file = File::options()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .open(folder.join(name))?;
    file.lock().map(|()| file)
}

fn read(compiler: &Engine, mut file: &File, name: &str) -> Option<Module> {
    let mut contents = Vec::new();
    file.read_to_end(&mut contents).ok()?;
    let (sum, code) = contents.split_at_checked(SHA256_OUTPUT_LEN)?;
    if checksum(name, code).as_ref() != sum {
        return None;
    }
    // SAFETY: the checksum shows that these are the bytes that `serialize` gave, and wasmtime refuses those
    // of another version, configuration or processor. No tenant's file is ever put in this folder.
    #[expect(unsafe_code, reason = "wasmtime cannot check machine code")]
    unsafe { Module::deserialize(compiler, code) }.ok()
}

fn checksum(name: &str, code: &[u8]) -> Digest {
    let mut hasher = Context::new(&SHA256);
    hasher.update(name.as_bytes());
    hasher.update(code);
    hasher.finish()
}

fn remove_oldest(folder: &Path) {
    let mut files = Vec::from_iter(fs::read_dir(folder).into_iter().flatten().flatten());
    files.sort_by_cached_key(|it| Reverse(it.metadata().and_then(|it| it.modified()).ok()));
    files.iter().skip(FILES_KEPT).for_each(|it| drop(fs::remove_file(it.path())));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damaged_code_is_not_run_and_is_replaced() {
        let (compiler, folder) = (Engine::default(), tempfile::tempdir().unwrap());
        let compile =
            || compile(&compiler, b"\0asm\x01\0\0\0", Some(folder.path()), |work| work()).unwrap();
        compile();
        let entry = fs::read_dir(&folder).unwrap().next().unwrap().unwrap();
        let (path, name) = (entry.path(), entry.file_name().into_string().unwrap());
        let is_usable = || read(&compiler, &File::open(&path).unwrap(), &name).is_some();
        assert!(is_usable());

        let mut damaged = fs::read(&path).unwrap();
        *damaged.last_mut().unwrap() ^= 1;
        fs::write(&path, damaged).unwrap();
        assert!(!is_usable());
        compile();
        assert!(is_usable());
    }
}
