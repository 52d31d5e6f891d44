//! Continuous backup: each shard's log in a folder or a bucket, and the cluster as of any moment in it.
//!
//! Every entry has a [`Stamp`] above those of its causes, so the entries up to any stamp are one state
//! of the cluster. A shard's *base* has its rows as of one stamp, and a *log file* has the entries
//! between two. A file's name gives those stamps, so a listing shows what can be restored. Those never
//! change, and those of two leaders may overlap, so writers need no lock.
//!
//! A reader gives either the exact state or an error. It never passes over a file.
//!
//! | Module | Job |
//! |---|---|
//! | `store`, `key`, `archive`, `stores` | Reaching a store, its sealed files, and several stores as one |
//! | `names`, `listing` | Which files a shard has, and what they cover |
//! | `shipper`, `backlog`, `base`, `upkeep`, `scrubber`, `patrol`, `renewal` | A leader's part: log files, their charters, bases, retention, reading back and outlasting expiry |
//! | `reader`, `windows`, `erasures`, `lost_shards` | One shard as of a stamp, the times that can be restored, hidden ids, and what a partial cut leaves out |
//! | `cut`, `object`, `history` | The whole cluster, one object, and one object's versions |
//! | `tail`, `feed` | One shard's log from a stamp on, and every change after a cut |

mod archive;
mod backlog;
mod base;
mod cut;
mod erasures;
mod feed;
mod history;
mod key;
mod listing;
mod lost_shards;
mod moment;
mod names;
mod object;
mod patrol;
mod reader;
mod renewal;
mod scrubber;
mod shipper;
mod store;
mod stores;
mod tail;
mod upkeep;
mod windows;

pub use roost_core::wire::objects::EntryStamp as Stamp;

pub use self::archive::{Archive, Charter};
pub use self::cut::Cut;
pub use self::erasures::{Erasure, ErasureFiles};
pub use self::feed::{Cursor, Feed, Step};
pub use self::history::{History, PastVersion};
pub use self::key::Key;
pub use self::lost_shards::Absence;
pub use self::moment::{Moment, NoZone, RunMoment};
pub use self::object::FoundObject;
pub use self::patrol::Patrol;
pub use self::reader::{Reader, Unrestorable};
pub use self::scrubber::Scrubber;
pub use self::shipper::{Shipment, Shipper};
pub use self::store::{Access, Address, FILE_BYTES, NoBackup, Store};
pub use self::stores::StoreLink;
pub use self::tail::BrokenFeed;
pub use self::upkeep::Upkeep;
pub use self::windows::{Coverage, Repeated, Window};

/// How many requests one step has under way at a store.
const REQUESTS_AT_ONCE: usize = 32;
