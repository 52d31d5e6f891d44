//! The SDK's promises, told through small classes.

mod callers;
mod describing;
mod edge;
mod failed_work;
mod lifetime;
mod rewrites;
mod shapes;
mod tables;
mod turns;
