//! Where a feed's lines go, and what is kept there of how far it has come.

use anyhow::{Context, Error, Result, ensure};
use roost_backup::Cursor;
use roost_core::owner::backup::Filter;
use serde::{Deserialize, Serialize};

use super::lines::Line;

const FORMAT: u32 = 1;

/// One reader has it at a time. After an error it is opened anew.
pub trait Sink {
    /// As it was when the sink was opened.
    fn bookmark(&self) -> Option<Bookmark>;

    /// The lines up to the next commit are all the rows that there are.
    async fn begin_again(&mut self, bookmark: &Bookmark) -> Result<()>;

    /// The classes that lines may come of.
    fn expect<'a>(&mut self, _classes: impl Iterator<Item = &'a str>) {}

    fn add(&mut self, line: &Line<'_>) -> Result<()>;

    /// Passes on the lines so far, if they are many.
    async fn spill(&mut self) -> Result<()> {
        Ok(())
    }

    /// The bookmark is kept no sooner than every line before it.
    async fn commit(&mut self, bookmark: &Bookmark) -> Result<()>;

    /// Whether the error is the sink's, and waiting will not end it.
    fn is_lasting(error: &Error) -> bool;
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Bookmark {
    roost_cursor: u32,
    filter: Filter,
    pub cursor: Cursor,
    /// Set until all the rows as of the cursor have been given.
    pub owed: Option<Opening>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Opening {
    First,
    Resync,
}

impl Bookmark {
    pub fn new(filter: Filter, cursor: Cursor, opening: Opening) -> Self {
        Self { roost_cursor: FORMAT, filter, cursor, owed: Some(opening) }
    }

    pub fn parse(json: &str) -> Result<Self> {
        let bookmark = serde_json::from_str::<Self>(json).ok();
        bookmark.filter(|it| it.roost_cursor == FORMAT).context("it is no cursor of this release")
    }

    /// Under another filter, the reader would lack some objects' first rows, or their later changes.
    pub fn check_filter(&self, filter: &Filter) -> Result<()> {
        let Filter { tenant, class } = &self.filter;
        let option = |name, value: &Option<String>| {
            value.as_ref().map_or(format!("no --{name}"), |it| format!("--{name} {it:?}"))
        };
        ensure!(
            (tenant, class) == (&filter.tenant, &filter.class),
            "the cursor was begun with {} and {}. Give the same, or begin again with `--resync`",
            option("tenant", tenant),
            option("class", class)
        );
        Ok(())
    }
}
