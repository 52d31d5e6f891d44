//! Roost's I/O: the shell that drives a [`roost_core::Node`] with a real disk, links and clients.

pub mod config;
pub mod disk;
mod handle;
pub mod http;

pub use handle::{Handle, LinkReport};
