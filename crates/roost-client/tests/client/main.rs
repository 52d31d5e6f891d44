//! The client against gateways that misbehave on purpose.

mod calls;
mod scripted;
mod upgrade;
mod watches;
