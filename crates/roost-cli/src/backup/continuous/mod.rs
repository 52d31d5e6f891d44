//! The commands of a continuous backup. The nodes write to the store, and these read it themselves.

pub mod control;
mod erase;
mod erased;
pub mod get;
pub mod history;
mod past;
pub mod restore;
mod source;
mod start;
mod status;

pub use self::erased::ErasedIds;
pub use self::past::{doubt_torn_cut, own_time, print_remarks, wait_for, wait_if_recent};
pub use self::source::{Keys, USUAL_SPREAD, When, check_class_names, config_of, mention_repeats};
