//! Choosing a leader: by a quorum of confirmed members, or else by all of them, as a recovery.
//!
//! A candidate asks for pre-votes first, and raises the term only if it would win. The same votes
//! serve both kinds of election; what differs is which of them are enough.
//!
//! A [`Voter`] says whether this member may vote, an [`ElectionTimer`] when it stands, and a
//! [`Campaign`] whether it has won. [`EarlyPreVotes`] shorten a failover.

mod campaign;
mod early;
mod timer;
mod voter;

pub use self::campaign::{Campaign, Mandate, VoteSpeed};
pub use self::early::EarlyPreVotes;
pub use self::timer::{ElectionTimer, vote_time};
pub use self::voter::Voter;
