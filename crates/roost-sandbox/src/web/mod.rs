//! The parts of the web's APIs that the engine lacks, or is slow at. They keep no state, so any code may
//! call them. `sdk/typescript/src/web` gives them their standard form.

mod forms;
mod signatures;
pub mod zones;

use crate::vm::HostFunction;

pub const FUNCTIONS: &[HostFunction] = &[
    ("verify", signatures::verify),
    ("signEd25519", signatures::sign_ed25519),
    ("publicEd25519", signatures::public_ed25519),
    ("zone", zones::zone),
    ("multipart", forms::multipart),
];
