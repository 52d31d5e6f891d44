//! Replaces the process by a fresh run of the same program, under the same process id.
//!
//! To the disk and to peers that is a kill and a start, so it needs no rule of safety of its own.

#![expect(unsafe_code, reason = "the standard library's `exec` allocates and takes locks")]

use std::ffi::{CString, OsString, c_char};
use std::mem::MaybeUninit;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::PathBuf;
use std::sync::atomic::AtomicPtr;
use std::{env, fs, ptr};

/// All that a restart needs, made ready while memory can still be allocated.
pub struct Restart {
    arguments: Vec<AtomicPtr<c_char>>,
    environment: Vec<AtomicPtr<c_char>>,
}

impl Restart {
    /// The fresh run also gets this variable.
    pub fn prepare((name, value): (OsString, OsString)) -> Self {
        restore_name();
        let variables = env::vars_os().filter(|it| it.0 != name).chain([(name.clone(), value)]);
        let variables = variables.map(|(name, value)| [name, value].join("=".as_ref()));
        Self { arguments: c_strings(env::args_os()), environment: c_strings(variables) }
    }

    /// Returns only if the kernel refuses. A signal handler may call this.
    pub fn now(&self) {
        // The new program inherits the mask of this thread, which may block the signal that it is
        // handling.
        let mut no_signals = MaybeUninit::uninit();
        let (arguments, environment) = (self.arguments.as_ptr(), self.environment.as_ptr());
        // SAFETY: the set is filled in before it is read. Both lists hold C strings that are never
        // freed and end in a null, and an `AtomicPtr` has the layout of a pointer.
        unsafe {
            libc::sigemptyset(no_signals.as_mut_ptr());
            libc::pthread_sigmask(libc::SIG_SETMASK, no_signals.as_ptr(), ptr::null_mut());
            // The file that is running, even if another has been installed in its place.
            libc::execve(c"/proc/self/exe".as_ptr(), arguments.cast(), environment.cast());
        }
    }
}

/// The pointers are atomic only so that threads may share the list.
fn c_strings(strings: impl Iterator<Item = OsString>) -> Vec<AtomicPtr<c_char>> {
    let strings = strings.map(|it| CString::new(it.into_vec()).expect("it was a C string"));
    strings.map(CString::into_raw).chain([ptr::null_mut()]).map(AtomicPtr::new).collect()
}

/// The kernel names a process after the path that it ran, so after a restart `ps` would show `exe`.
fn restore_name() {
    const NAME: &str = "/proc/self/comm";
    let program = PathBuf::from(env::args_os().next().unwrap_or_default());
    if fs::read(NAME).is_ok_and(|name| name == b"exe\n") {
        let _ = fs::write(NAME, program.file_name().unwrap_or_default().as_bytes());
    }
}
