//! Ranges, pages and changes of rows, as storage keeps them and as messages carry them.

pub mod edit;
mod packed_patch;
mod page;
mod patch;
mod span;
mod write_set;

pub use self::packed_patch::PackedPatch;
pub use self::page::{Page, fill_page, row_cost};
pub use self::patch::{Patch, Space, remove_prefix};
pub use self::span::{ShortKey, Span, end_of, join, successor, with_joined};
pub use self::write_set::{WriteSet, WriteSetBuilder};
