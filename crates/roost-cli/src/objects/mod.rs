//! Finding objects, looking into them, and saying where they should be.

mod catalog;
pub mod failed;
pub mod inspect;
pub mod list;
mod named;
pub mod placement;

pub use catalog::{Batch, Catalog, check_filter};
use roost_core::owner::backup::Filter;
