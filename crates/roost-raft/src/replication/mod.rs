//! Getting a leader's entries to its followers, and their acks and promises back.
//!
//! A leader has [`Followers`], a [`Fanout`] that picks which of them get an entry first, a [`Lease`],
//! [`RollCalls`], [`Shortcuts`], [`ReadShortcuts`] and a [`WriteThrottle`]. At each flush an
//! [`AppendSender`] sends what is due. The other end is a [`Follower`].

mod fanout;
mod follower;
mod followers;
mod lease;
mod progress;
mod read_shortcut;
mod reporters;
mod roll_call;
mod send;
mod shortcut;
mod throttle;

pub use self::fanout::Fanout;
pub use self::follower::Follower;
pub use self::followers::Followers;
pub use self::lease::Lease;
pub use self::progress::FollowerProgress;
pub use self::read_shortcut::ReadShortcuts;
pub use self::roll_call::{RollCall, RollCalls};
pub use self::send::{AppendSender, DueTimers};
pub use self::shortcut::{Forecast, ReplyOffer, Shortcuts, gateway_condition};
pub use self::throttle::WriteThrottle;
