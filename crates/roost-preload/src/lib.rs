//! A library for `LD_PRELOAD` that runs an unchanged program by the clock of a [`World`].
//!
//! Each thread is busy, by that clock, for as long as its work is charged. It may run a little
//! ahead, and then sleeps until the clock has caught up. So it seems to have a core of its own.
//!
//! The library sees only calls through libc, so a program that uses rustix must be built with
//! `--cfg rustix_use_libc`. `hooks` lists the calls. Any other wait runs in real time.
//!
//! [`World`]: roost_dilation::World

#[expect(unsafe_code, reason = "it takes the pointers that libc would")]
mod hooks;
#[expect(unsafe_code, reason = "it calls libc and the kernel")]
mod kernel;
mod pending;
mod process;
#[expect(unsafe_code, reason = "it changes memory that the program shares with the kernel")]
mod ring;
mod stamps;
mod thread;
