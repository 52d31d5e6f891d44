//! The commands of a continuous backup. The nodes write to the store, and these read it themselves.

pub mod control;
mod fields;
pub mod get;
pub mod history;
mod past;
pub mod restore;
mod source;
mod status;

pub use self::past::{mention_bad_files, own_time};
pub use self::source::{Keys, When, config_of};
