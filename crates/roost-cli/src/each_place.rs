//! How far a run of `roost each` has come, as its bookmark in the cluster has it.

use std::time::Duration;

use anyhow::{Context, Result};
use roost_client::{Client, Method};
use roost_core::time::Timestamp;
use roost_node::control::bookmarks::{self, Bookmark, Order, Reading};
use serde::{Deserialize, Serialize};

use crate::operator::{hex, random_bytes};

/// Every key lasts for 15 minutes, and a call that is begun within this time ends well before that.
pub const KEYS_SURELY_LAST: Duration = Duration::from_mins(10);

/// Each id up to `after` has had its call, or is in one of the two lists.
#[derive(Default, Serialize, Deserialize)]
pub struct Place {
    /// Random, and part of each key.
    pub run: String,
    /// The fingerprint of the call that it began with.
    #[serde(default)]
    pub call: Option<u64>,
    pub after: Option<String>,
    pub is_listed: bool,
    /// These may have had their calls, which only their keys can tell.
    pub sent: Vec<Due>,
    /// No later than the first of those was sent, and whose keys they are.
    pub sent_at: Timestamp,
    pub sent_by: String,
    /// These have not: they were never sent, or their method failed.
    pub owed: Vec<Due>,
    pub called: u64,
    pub refused: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Due {
    pub id: String,
    /// A key keeps a failure too, so the next try needs another.
    pub failures: u32,
}

impl Place {
    /// That of a new run.
    pub fn first() -> Result<Self> {
        Ok(Self { run: hex(&random_bytes::<16>()?), ..Self::default() })
    }

    /// As an import leaves a run that it has taken back to its start.
    pub fn is_unbegun(&self) -> bool {
        self.after.is_none() && self.called == 0 && self.sent.is_empty() && self.owed.is_empty()
    }

    pub fn is_finished(&self) -> bool {
        self.is_listed && self.sent.is_empty() && self.owed.is_empty()
    }
}

/// Of two runs with one name, only one can go on saving.
pub struct Keeper<'a> {
    client: &'a Client,
    name: String,
    pub last: Reading,
}

impl<'a> Keeper<'a> {
    /// With the place, unless no such run has begun.
    pub async fn open(client: &'a Client, name: String) -> Result<(Self, Option<Place>)> {
        let last = ask(client, &name, None).await?;
        let place = (last.bookmark.number > 0).then(|| serde_json::from_str(&last.bookmark.text));
        let place = place.transpose().context("another version of Roost has begun this run")?;
        Ok((Self { client, name, last }, place))
    }

    pub async fn save(&mut self, place: &Place) -> Result<()> {
        let (number, text) = (self.last.bookmark.number + 1, serde_json::to_string(place)?);
        self.last = ask(self.client, &self.name, Some(Bookmark { number, text })).await?;
        Ok(())
    }
}

async fn ask(client: &Client, name: &str, new: Option<Bookmark>) -> Result<Reading> {
    let reading =
        client.request(Method::PUT, bookmarks::PATH, &Order { name: name.into(), new }).await;
    reading.context("the run's place cannot be kept")
}
