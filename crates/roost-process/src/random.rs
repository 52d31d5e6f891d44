//! Randomness from the kernel.

use rustix::rand::{GetRandomFlags, getrandom};

/// Bits that nobody can guess, and that no other process will draw.
pub fn random() -> u128 {
    let mut bytes = [0; 16];
    getrandom(&mut bytes, GetRandomFlags::empty()).expect("the kernel has a generator");
    u128::from_le_bytes(bytes)
}
