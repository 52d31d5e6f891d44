//! The Rust client for Roost.
//!
//! A write is applied at most once however often it is retried, a snapshot read never goes back
//! behind what the same [`Client`] has seen, and a lost gateway costs time, not an error.
//!
//! ```no_run
//! # async fn example() -> Result<(), roost_client::Error> {
//! use serde_json::{Value, json};
//!
//! let client = roost_client::Client::builder(["http://127.0.0.1:7100"]).build()?;
//! let hall = client.object("seatmap", "hall");
//! match hall.call::<()>("hold", &json!({"buyer": "ada", "seats": [12], "ttl_ms": 60_000})).await {
//!     Ok(held) => println!("held at version {}", held.version),
//!     Err(error) if error.refusal() == Some("taken") => println!("someone was faster"),
//!     Err(error) => return Err(error),
//! }
//! let counts = hall.snapshot::<Value>("counts", &()).await?.result;
//! # Ok(()) }
//! ```

mod call;
mod client;
mod cluster;
mod error;
mod gateways;
mod json;
mod moment;
mod transport;

pub use ::http::Method;
pub use call::Reply;
pub use client::{
    Attendance, Builder, Client, Entries, IdPage, ListOptions, Listener, Object, Placement,
    StatusReceiver, StatusRef, Watch, WatchStatus,
};
pub use cluster::{Cluster, Node, Process, Target};
pub use error::{Error, Outcome, Problem};
pub use moment::stop_wall_clock_at;
pub use roost_sdk::ListEntry;
pub use transport::Protocol;

/// Compiles the manual's example as a test.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/reference/rust-client.md")]
struct Manual;
