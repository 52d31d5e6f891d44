//! An object's state: cells, tables and lists over ordered rows. A turn pays for the rows that it
//! touches, whatever the object's size.
//!
//! A row's key is its field's name, a zero byte and the encoded table key. Its value is JSON.

mod branches;
mod cell;
mod draft;
mod field;
mod guard;
mod guest_field;
mod key;
mod list;
mod page;
mod scan;
mod table;
mod value;

pub use branches::BRANCHES_FIELD;
pub use cell::{CELL_LAYOUT, Cell};
pub use draft::Draft;
pub use field::{Field, FieldType};
pub(crate) use guard::{Guard, Unreadable};
pub use guest_field::GuestField;
pub use key::{Key, KeyRef};
pub use list::{LIST_LAYOUT, List};
pub use page::{ListEntry, ListPage};
pub use scan::Scan;
pub use table::{Table, table_layout};
pub(crate) use value::{is_plain, parse};
