//! The client against gateways that misbehave on purpose.

mod calls;
mod outcomes;
mod scripted;
mod upgrade;
mod values;
mod watches;
