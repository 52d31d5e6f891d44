//! What all of a node's threads need of the operating system, apart from its disk and clocks.

pub mod descriptors;
pub mod listen;
pub mod log_queue;
pub mod random;
pub mod side_thread;
pub mod startup;
