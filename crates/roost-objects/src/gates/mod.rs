//! The two gates of a shard. Requests wait at the input gate for their object's turn, and all that
//! a turn sends waits at the output gate until the turn's writes are durable.

mod broadcasts;
mod deferred;
mod fair_queue;
mod input;
mod large_bodies;
mod output;
mod promised;
mod transient_calls;

pub use self::broadcasts::Broadcasts;
pub use self::fair_queue::{Excess, FairQueue, WaitingRequest};
pub use self::input::InputGate;
pub use self::large_bodies::{LargeBodies, is_large};
pub use self::output::{HeldOutput, HeldReply, OutputGate, disown};
pub use self::promised::{PromisedTries, PromisedTry};
