//! Reads objects out and puts them back, many to a call, as the records of an export file.

use std::convert::Infallible;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use roost_core::cluster::ClusterMap;
use roost_core::codec;
use roost_core::ids::{ObjectKey, SiteId};
use roost_core::owner::backup::{Cursor, Exported, Page, PageNumber, is_work};
use roost_core::request::{Operation, Placement, Request};
use serde::{Deserialize, Serialize};

use super::catalog::{self, Name};
use super::ledger::SYSTEM_TENANT;
use super::own_request;
use crate::Handle;
use crate::http::Problem;

/// Enough to hide an ocean's round trip, and few enough to leave the node to its clients.
const OBJECTS_AT_ONCE: usize = 128;
/// A reply stops at the record that passes this.
const REPLY_BYTES: usize = 2 << 20;

/// One line of an export file: an object, or a page of a large one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    #[serde(flatten)]
    pub name: Name,
    pub site: Option<String>,
    pub pinned: bool,
    pub confined_to: Vec<String>,
    /// With its keys and values in base64.
    #[serde(flatten)]
    pub page: Page<String>,
}

/// Asks for an object's first record, or with a cursor for a later one.
#[derive(Clone, Serialize, Deserialize)]
pub struct Bookmark {
    pub name: Name,
    pub cursor: Option<Cursor>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Imported {
    Done,
    /// The object was there already, and is untouched.
    Exists,
    Failed {
        detail: String,
        retryable: bool,
    },
}

impl Record {
    pub fn bytes(&self) -> usize {
        self.page.rows.iter().map(|(key, value)| key.len() + value.len() + 8).sum::<usize>() + 512
    }

    pub fn has_work(&self) -> bool {
        self.page.rows.iter().any(|(row, _)| STANDARD.decode(row).is_ok_and(|row| is_work(&row)))
    }

    /// A blank object is worth keeping only for where it must be once it is written.
    pub fn is_void(&self) -> bool {
        self.is_blank() && !self.is_constrained()
    }

    /// A deleted object may still have messages to send and effects to finish.
    fn is_blank(&self) -> bool {
        self.page.schema.is_none() && self.page.first && self.page.last && !self.has_work()
    }

    fn is_constrained(&self) -> bool {
        self.pinned || !self.confined_to.is_empty()
    }
}

/// Answers the first of `bookmarks`, and as many more as fit one reply, in their order.
pub(super) async fn export(
    node: &Handle,
    bookmarks: Vec<Bookmark>,
) -> Result<Vec<(Record, Option<Cursor>)>, Problem> {
    let mut records =
        stream::iter(bookmarks).map(|it| export_one(node, it)).buffered(OBJECTS_AT_ONCE);
    let (mut reply, mut bytes) = (Vec::new(), 0);
    while bytes < REPLY_BYTES {
        match records.next().await {
            Some(Ok((record, next))) => {
                bytes += record.bytes();
                reply.push((record, next));
            }
            Some(Err(problem)) if reply.is_empty() => return Err(problem),
            Some(Err(_)) | None => break,
        }
    }
    Ok(reply)
}

async fn export_one(
    node: &Handle,
    bookmark: Bookmark,
) -> Result<(Record, Option<Cursor>), Problem> {
    let Bookmark { name, cursor } = bookmark;
    let object = name.key()?;
    let response = node.request(own_request(object.clone(), Operation::Export(cursor))).await;
    let (map, owner) = (node.map(), response.owner);
    let exported = codec::decode(&Problem::check(response)?.0);
    let Exported { page, next, pinned, confined_to } =
        exported.map_err(|why| Problem::new(500, "bad_export", why))?;
    let Ok(page) = page.recoded(|bytes| Ok::<_, Infallible>(STANDARD.encode(bytes)));
    let site_name = |site| map.site(site).name.clone();
    let mut record = Record {
        name,
        site: owner.map(site_name),
        pinned,
        confined_to: confined_to.into_iter().map(site_name).collect(),
        page,
    };
    if record.is_constrained() {
        // The site that answered may only be standing in for the object's own.
        record.site = Some(catalog::inspect(node, object).await?.site);
    }
    Ok((record, next))
}

/// The records are of different objects, since they are put back all at once.
pub(super) async fn import(node: &Handle, records: Vec<(Record, PageNumber)>) -> Vec<Imported> {
    let outcomes = stream::iter(records).map(|(record, number)| async move {
        match import_one(node, &record, number).await {
            Ok(outcome) => outcome,
            Err(problem) if problem.code == "exists" => Imported::Exists,
            Err(problem) => {
                Imported::Failed { detail: problem.to_string(), retryable: problem.retryable }
            }
        }
    });
    outcomes.buffered(OBJECTS_AT_ONCE).collect().await
}

async fn import_one(
    node: &Handle,
    record: &Record,
    number: PageNumber,
) -> Result<Imported, Problem> {
    let (object, map) = (record.name.key()?, node.map());
    let page = record.page.recoded(|text| STANDARD.decode(text).map(Bytes::from));
    let page = page.map_err(|why| Problem::new(422, "bad_record", why))?;
    if object.tenant() == SYSTEM_TENANT {
        return Err(Problem::new(422, "bad_record", "that tenant is Roost's own"));
    }
    let site = record.site.as_deref().and_then(|name| map.site_named(name));
    let site = site.map(|site| map.site_in_service(site));
    // Placed while it is still empty, so that no row is ever stored outside its confinement.
    if page.first && record.is_constrained() {
        if catalog::inspect(node, object.clone()).await?.exists {
            return Ok(Imported::Exists);
        }
        place(node, &map, object.clone(), record, site).await?;
    }
    if !record.is_blank() {
        let operation = Operation::Import(page.into(), number);
        let request = Request { birth_site: site, ..own_request(object, operation) };
        Problem::check(node.request(request).await)?;
    }
    Ok(Imported::Done)
}

async fn place(
    node: &Handle,
    map: &ClusterMap,
    object: ObjectKey,
    record: &Record,
    site: Option<SiteId>,
) -> Result<(), Problem> {
    let confine: Vec<_> =
        record.confined_to.iter().filter_map(|name| map.site_named(name)).collect();
    let lacks_confinement = confine.is_empty() && !record.confined_to.is_empty();
    if lacks_confinement || record.pinned && site.is_none() {
        let detail = "it is pinned or confined to sites that this cluster lacks";
        return Err(Problem::new(422, "no_such_site", detail));
    }
    let placement = Placement { site, pin: Some(record.pinned), confine: Some(confine) };
    Problem::check(node.request(own_request(object, Operation::Place(placement))).await).map(drop)
}
