//! Where each run of `roost each` has come to, so that it can go on from any machine. Roost's own
//! tenant keeps its notes for restores in the same way.

use bytes::Bytes;
use roost_config::SYSTEM_TENANT;
use roost_core::ids::ObjectKey;
use roost_core::request::Operation;
use roost_sdk::{Cell, Class, Refusal, State, Timestamp, Turn, class};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::control::Control;
use crate::reply::Problem;

pub const PATH: &str = "/v1/bookmarks";

/// Reads a bookmark, after replacing it if `new` is given.
#[derive(Serialize, Deserialize)]
pub struct Order {
    pub name: String,
    pub new: Option<Bookmark>,
}

#[roost_sdk::data]
#[derive(Default)]
pub struct Bookmark {
    /// One more than that of the last. With 0, there is none.
    pub number: u64,
    /// Only the command reads it.
    pub text: String,
}

#[derive(Serialize, Deserialize)]
pub struct Reading {
    pub bookmark: Bookmark,
    pub now: Timestamp,
    /// The subject of the request's token, to whom its idempotency keys belong.
    pub caller: String,
}

/// Its fields and its methods' arguments are stored and sent by name, so they keep their names.
#[derive(State)]
pub(crate) struct KeptBookmark {
    latest: Cell<Bookmark>,
}

#[derive(Debug, thiserror::Error, Refusal)]
pub(crate) enum BookmarkRefusal {
    #[error("the same command is running elsewhere")]
    Overtaken,
}

/// One bookmark of one tenant.
#[class(name = "roost_bookmark")]
impl KeptBookmark {
    /// A repeat changes nothing.
    #[roost(internal)]
    pub fn replace(
        &mut self,
        turn: &mut Turn<Self>,
        new: Option<Bookmark>,
    ) -> Result<(Bookmark, Timestamp), BookmarkRefusal> {
        match (new, self.latest.get()) {
            (Some(new), latest) if new.number == latest.number + 1 => self.latest.set(&new),
            (Some(new), latest) if new != latest => return Err(BookmarkRefusal::Overtaken),
            _ => {}
        }
        Ok((self.latest.get(), turn.now()))
    }
}

/// The class of the objects, each of whose ids is a tenant, a dot and a name.
pub const CLASS: &str = KeptBookmark::NAME;

impl Bookmark {
    /// From the data of its object.
    pub fn in_rows(rows: &[(Bytes, Bytes)]) -> Option<Self> {
        serde_json::from_slice(&rows.iter().find(|(row, _)| **row == *b"latest\0")?.1).ok()
    }
}

pub(crate) async fn serve(
    node: &Control,
    (tenant, caller): (&str, &str),
    Order { name, new }: Order,
) -> Result<Reading, Problem> {
    let object = ObjectKey::new(SYSTEM_TENANT, KeptBookmark::NAME, &format!("{tenant}.{name}"));
    let object = object.map_err(|why| Problem::new(422, "bad_name", why))?;
    let args = json!({"new": new});
    let (bookmark, now) =
        super::call_own_object(node, object, Operation::Write, "replace", args).await?;
    Ok(Reading { bookmark, now, caller: caller.into() })
}
