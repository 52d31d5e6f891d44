//! The records of an export file, and putting them back, many to a call.

use std::convert::Infallible;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use roost_config::SYSTEM_TENANT;
use roost_core::cluster::ClusterMap;
use roost_core::ids::{ClusterId, ObjectKey, SiteId};
use roost_core::owner::backup::{
    Exported, FileId, ObjectPage, OpenAsks, PageNumber, WorkFilter, first_life_row,
    is_blocked_work, is_key, is_work, with_short_errors,
};
use roost_core::request::{Operation, Placement, ReplacementStep, Request};
use roost_sdk::limits::{RESULT_BYTES, WRITE_BYTES};
use roost_sdk::runtime::Caller;
use serde::{Deserialize, Serialize};

use super::cuts::Packed;
use crate::control::catalog::{Name, inspect};
use crate::control::{Control, Once, own_request};
use crate::reply::{Problem, Response, json};

const ADDED_ROWS_PER_PAGE: usize = 512;

/// Enough to hide an ocean's round trip, and few enough to leave the node to its clients.
pub(super) const OBJECTS_AT_ONCE: usize = 128;

/// A record is a page and one more row, in base64. The largest row is a callback, which holds what
/// one turn wrote and what another returned.
pub const MAX_RECORD_BYTES: usize = (WRITE_BYTES + RESULT_BYTES + (1 << 20)) / 3 * 4;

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
    pub page: ObjectPage<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Imported {
    Done,
    /// This file was imported into it before. Its rows are untouched.
    Exists,
    Failed {
        detail: String,
        retryable: bool,
        /// The id is being imported, so messages to it wait, and none can create it.
        #[serde(default)]
        is_claimed: bool,
    },
}

impl Imported {
    /// The detail starts with the code.
    pub fn is_refused_as(&self, code: &str) -> bool {
        matches!(self, Self::Failed { detail, .. } if detail.split(':').next() == Some(code))
    }
}

impl Record {
    /// `None` if there is nothing to restore.
    pub fn of(exported: Exported, map: &ClusterMap) -> Option<Self> {
        let Exported { object, shard, pinned, confined_to, page } = exported;
        let Ok(page) = page.recoded(|bytes| Ok::<_, Infallible>(STANDARD.encode(bytes)));
        let site_name = |site| map.site(site).name.clone();
        let record = Self {
            name: Name::from(&object),
            site: Some(site_name(map.shard_site(shard))),
            pinned,
            confined_to: confined_to.into_iter().map(site_name).collect(),
            page,
        };
        Some(record).filter(|record| record.name.tenant != SYSTEM_TENANT && !record.is_void())
    }

    /// Tells the object which cluster it comes from.
    #[must_use]
    pub fn coming_from(mut self, cluster: ClusterId) -> Self {
        if self.page.first && self.page.schema.is_some() {
            let (row, value) = first_life_row(cluster);
            self.page.rows.insert(0, (STANDARD.encode(row), STANDARD.encode(value)));
        }
        self
    }

    pub fn bytes(&self) -> usize {
        self.page.rows.iter().map(|(key, value)| key.len() + value.len() + 8).sum::<usize>() + 512
    }

    pub fn has_work(&self) -> bool {
        self.has_row(is_work)
    }

    pub fn has_blocked_work(&self) -> bool {
        self.page.rows.iter().any(|(row, value)| {
            let value = || STANDARD.decode(value).unwrap_or_default();
            STANDARD.decode(row).is_ok_and(|row| is_blocked_work(&row, value))
        })
    }

    /// Calls `take` with each row whose key `is_sought`, unless it is damaged.
    pub fn each_row(
        &self,
        is_sought: fn(&[u8]) -> bool,
        mut take: impl FnMut(&ObjectKey, &Bytes, &Bytes),
    ) {
        let Ok(object) = self.name.key() else { return };
        for (row, value) in &self.page.rows {
            if let Some(row) = STANDARD.decode(row).ok().filter(|row| is_sought(row))
                && let Ok(value) = STANDARD.decode(value)
            {
                take(&object, &row.into(), &value.into());
            }
        }
    }

    pub fn add_asks_to(&self, asks: &mut OpenAsks) {
        self.each_row(OpenAsks::may_be_in, |object, row, value| asks.add(object, row, value));
    }

    /// The record, and after an object's last the pages that say which answers it awaits.
    pub fn with_asks(self, asks: &OpenAsks) -> Vec<Self> {
        let object = self.name.key().ok();
        self.followed_by(object.iter().flat_map(|object| asks.rows_of(object)))
    }

    /// The record, and after an object's last some pages with these small rows.
    pub fn followed_by(self, rows: impl Iterator<Item = (Bytes, Bytes)>) -> Vec<Self> {
        let rows = rows.take_while(|_| self.page.last);
        let rows =
            Vec::from_iter(rows.map(|(row, it)| (STANDARD.encode(row), STANDARD.encode(it))));
        let mut records = vec![self];
        for rows in rows.chunks(ADDED_ROWS_PER_PAGE) {
            let before = records.last_mut().expect("there is a first");
            let mut next = before.clone();
            (before.page.last, next.page.first, next.page.rows) = (false, false, rows.to_vec());
            records.push(next);
        }
        records
    }

    /// Leaves the object's data and idempotency records, and perhaps its timers.
    pub fn drop_work(&mut self, filter: &mut WorkFilter) {
        // A row that is damaged stays, so that the import refuses it.
        self.page.rows.retain(|(row, value)| {
            let decoded = STANDARD.decode(row).ok().zip(STANDARD.decode(value).ok());
            decoded.is_none_or(|(row, value)| filter.keeps(&row, &value))
        });
        if self.page.last
            && let Some((row, value)) = filter.end_object()
        {
            self.page.rows.push((STANDARD.encode(row), STANDARD.encode(value)));
        }
    }

    pub fn decoded_page(&self) -> Result<ObjectPage, base64::DecodeError> {
        self.page.recoded(|text| STANDARD.decode(text).map(Bytes::from))
    }

    /// For a record that a release before 0.2.0 exported.
    pub fn shorten_errors(&mut self) -> Result<(), base64::DecodeError> {
        for (row, value) in &mut self.page.rows {
            *value = STANDARD
                .encode(with_short_errors(&STANDARD.decode(row)?, STANDARD.decode(&value)?.into()));
        }
        Ok(())
    }

    /// Where the object belongs in this cluster, if that has such a site.
    pub fn site_in(&self, map: &ClusterMap) -> Option<SiteId> {
        let named = self.site.as_deref().and_then(|name| map.site_named(name));
        let allows = |name: &String| self.confined_to.is_empty() || self.confined_to.contains(name);
        let is_in_service = |site| map.site_in_service(site) == site;
        // A site that is removed leaves its pins to a neighbour, whatever their confinements say.
        if self.pinned && self.site.as_ref().is_some_and(|name| !allows(name)) {
            let nearest = named.into_iter().flat_map(|site| map.site(site).nearest.iter().copied());
            let allowed = self.confined_to.iter().filter_map(|name| map.site_named(name));
            return nearest
                .chain(allowed)
                .find(|&it| allows(&map.site(it).name) && is_in_service(it));
        }
        // A neighbour stands in for a site with no node, but a pin would keep the object there for good.
        named.filter(|&it| !self.pinned || is_in_service(it)).map(|it| map.site_in_service(it))
    }

    /// `None` if it is neither pinned nor confined.
    pub fn placement(&self, map: &ClusterMap) -> Result<Option<Placement>, Problem> {
        let site = self.site_in(map);
        let confine: Vec<_> =
            self.confined_to.iter().filter_map(|name| map.site_named(name)).collect();
        let lacks_confinement = confine.is_empty() && !self.confined_to.is_empty();
        if lacks_confinement || self.pinned && site.is_none() {
            let detail = "it is pinned or confined to sites that this cluster lacks";
            return Err(Problem::new(422, "no_such_site", detail));
        }
        // What the file lacks is not lifted from the id.
        let (pin, confine) =
            (self.pinned.then_some(true), Some(confine).filter(|it| !it.is_empty()));
        Ok(self.is_constrained().then_some(Placement { site, pin, confine }))
    }

    fn has_row(&self, is_sought: fn(&[u8]) -> bool) -> bool {
        self.page.rows.iter().any(|(row, _)| STANDARD.decode(row).is_ok_and(|row| is_sought(&row)))
    }

    /// A deleted object may still have messages to send, effects to finish and repeats to refuse. One
    /// that has not is worth keeping only for where it must be once it is written.
    fn is_void(&self) -> bool {
        let ObjectPage { schema, first, last, .. } = self.page;
        let is_needed = self.has_work() || self.has_row(is_key) || self.is_constrained();
        schema.is_none() && first && last && !is_needed
    }

    pub fn is_constrained(&self) -> bool {
        self.pinned || !self.confined_to.is_empty()
    }
}

/// One request of a command that gives a live object its old data.
#[derive(Serialize, Deserialize)]
pub struct PutBackRequest {
    pub name: Name,
    pub birth_site: Option<SiteId>,
    pub order: PutBackOrder,
}

/// `Inspect` is answered with an `Inspection`, and the others with the object's version.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PutBackOrder {
    Inspect,
    Place(Placement),
    Step(Packed<ReplacementStep>),
}

pub(super) async fn put_back(
    node: &Control,
    request: PutBackRequest,
    once: Result<Option<Once>, Problem>,
) -> Result<Response, Problem> {
    let PutBackRequest { name, birth_site, order } = request;
    let object = tenants_object(&name)?;
    let request = match order {
        PutBackOrder::Inspect => return Ok(json(&inspect(node, object).await?)),
        // As `roost move` asks it. In Roost's own name it would place an import's claim.
        PutBackOrder::Place(placement) => {
            let caller = Caller::Server("import".into());
            Once::mark(once?, Request::new(object, Operation::Place(placement), caller))
        }
        PutBackOrder::Step(Packed(step)) => {
            Request { birth_site, ..own_request(object, Operation::Replace(step.into())) }
        }
    };
    Problem::check(node.request(request).await).map(|(_, version)| json(&version))
}

pub(super) fn tenants_object(name: &Name) -> Result<ObjectKey, Problem> {
    if name.tenant == SYSTEM_TENANT {
        return Err(Problem::new(422, "bad_record", "that tenant is Roost's own"));
    }
    name.key()
}

/// The records are of different objects, since they are put back all at once.
pub(super) async fn import(
    node: &Control,
    (file, records): (FileId, Vec<(Record, PageNumber)>),
) -> Vec<Imported> {
    let outcomes = stream::iter(records).map(|(record, number)| async move {
        let mut is_claimed = !record.page.first;
        match import_one(node, file, &record, number, &mut is_claimed).await {
            Ok(()) => Imported::Done,
            Err(problem) if problem.code == "exists" => Imported::Exists,
            Err(problem) => Imported::Failed {
                detail: problem.to_string(),
                retryable: problem.retryable,
                // Any other refusal is of an id that no import has.
                is_claimed: is_claimed && (problem.retryable || problem.code == "import_lapsed"),
            },
        }
    });
    outcomes.buffered(OBJECTS_AT_ONCE).collect().await
}

async fn import_one(
    node: &Control,
    file: FileId,
    record: &Record,
    number: PageNumber,
    is_claimed: &mut bool,
) -> Result<(), Problem> {
    let (object, map) = (tenants_object(&record.name)?, node.map());
    let page = record.decoded_page().map_err(|why| Problem::new(422, "bad_record", why))?;
    let site = record.site_in(&map);
    let ask = async |operation| {
        let request = Request { birth_site: site, ..own_request(object.clone(), operation) };
        Problem::check(node.request(request).await).map(drop)
    };
    if !record.is_constrained() {
        return ask(Operation::Import(page.into(), number, file)).await;
    }
    // An empty page goes ahead to claim the object, which is then placed. So no row is ever stored
    // outside its confinement, and an object that is not imported is not placed either.
    if page.first
        && let Some(placement) = record.placement(&map)?
    {
        let claim = ObjectPage { last: false, rows: Vec::new(), ..page };
        ask(Operation::Import(claim.into(), number, file)).await?;
        *is_claimed = true;
        ask(Operation::Place(placement)).await?;
    }
    ask(Operation::Import(ObjectPage { first: false, ..page }.into(), number.next(), file)).await
}
