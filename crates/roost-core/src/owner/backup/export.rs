//! Reads an object out as it was at one moment, a page at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use roost_sdk::runtime::{Failure, Stride};
use serde::{Deserialize, Serialize};

use super::{PORTABLE, Page};
use crate::codec;
use crate::ids::SiteId;
use crate::owner::header::{Header, Presence};
use crate::owner::layout::Typed;
use crate::owner::object::Object;
use crate::owner::tenure::Owner;
use crate::storage::SpaceView;
use crate::time::Instant;

const PAGE_BYTES: usize = 256 << 10;
const EXPORT_IDLE: Duration = Duration::from_secs(30);
const REVIEW_GAP: Duration = Duration::from_secs(1);

/// Asks for the next page of an export. It lapses if the object moves or its owner changes, which
/// is a refusal with the code `export_lapsed`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    export: u64,
    after: Bytes,
}

/// The answer to an export, in the [`codec`]'s encoding.
#[derive(Debug, Serialize, Deserialize)]
pub struct Exported {
    pub page: Page,
    pub next: Option<Cursor>,
    pub pinned: bool,
    pub confined_to: Vec<SiteId>,
}

/// The views behind exports that need more than one page.
///
/// Only time ends them. What a view keeps in memory depends on its age, and a limit on their number
/// would let the exports that begin push out those that are under way.
#[derive(Default)]
pub(in crate::owner) struct Exports {
    /// With when each was last read. A finished one stays, in case its last page is asked for again.
    views: BTreeMap<u64, (SpaceView, Instant)>,
    review_at: Instant,
}

impl Exports {
    pub(in crate::owner) fn expire(&mut self, now: Instant) {
        if self.review_at <= now {
            self.review_at = now + REVIEW_GAP;
            self.views.retain(|_, (_, used)| now - *used < EXPORT_IDLE);
        }
    }
}

fn is_portable(row: &[u8]) -> bool {
    PORTABLE.iter().any(|prefix| row.starts_with(prefix))
}

impl Owner<'_> {
    pub(in crate::owner) fn export(
        &mut self,
        object: &Object,
        cursor: Option<&Cursor>,
    ) -> Result<Bytes, Failure> {
        let views = &mut self.tenure.exports.views;
        let (export, view) = match cursor {
            Some(cursor) => {
                let lapsed = || Failure::refused("export_lapsed", "start this object again");
                (cursor.export, views.get(&cursor.export).ok_or_else(lapsed)?.0.clone())
            }
            None => (self.cx.random.u64(..), self.log.space(&object.space)),
        };
        let header = match Presence::of(&view) {
            Presence::Here(header) => header,
            Presence::Left(_) | Presence::Unknown => object.header.clone(),
        };
        let Stride { mut rows, more_after: after } =
            view.page(b"", cursor.map(|cursor| &cursor.after[..]), PAGE_BYTES);
        if after.is_some() {
            views.insert(export, (view, self.cx.now.instant));
        }
        rows.retain(|(row, _)| is_portable(row));
        let page = Page {
            version: header.version,
            schema: header.schema,
            time: header.time,
            serial: header.serial,
            first: cursor.is_none(),
            last: after.is_none(),
            rows,
        };
        let next = after.map(|after| Cursor { export, after });
        let Header { pinned, confined_to, .. } = header;
        Ok(codec::encode(&Exported { page, next, pinned, confined_to }))
    }
}
