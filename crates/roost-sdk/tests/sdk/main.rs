//! The SDK's promises, told through small classes.

mod callers;
mod describing;
mod edge;
mod lifetime;
mod tables;
mod turns;
