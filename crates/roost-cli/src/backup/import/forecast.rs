//! Finds, for a dry run, the objects that a whole import would leave out.
//!
//! Each record's owner checks it as it would in the real run. Places cannot be tried without taking
//! them, so those are worked out here, by the owners' rules and in the real run's order.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use roost_client::Method;
use roost_core::ids::{ObjectKey, ShardId, SiteId};
use roost_core::owner::Inspection;
use roost_core::owner::confined::{Claim, NO_PLACE, has_room};
use roost_core::request::Placement;
use roost_node::admin::backup::{Imported, PutBackOrder, PutBackRequest, Record};
use roost_node::control::catalog::Name;

use super::sending::{BATCH_BYTES, PLACE_ANYWHERE, Sending};
use crate::backup::BATCHES_AT_ONCE;
use crate::backup::contents::Contents;
use crate::backup::shards::Shards;
use crate::output::printable;
use crate::remote::CALLS_AT_ONCE;

pub struct Forecast<'a> {
    shards: &'a Shards,
    places_anywhere: bool,
    /// The real run deletes these first.
    in_the_way: &'a BTreeSet<Name>,
    /// Those that each shard has or would have by now, once it has been asked.
    confinements: BTreeMap<ShardId, BTreeSet<Vec<SiteId>>>,
    leaves_any_out: bool,
}

impl<'a> Forecast<'a> {
    pub fn new(shards: &'a Shards, places_anywhere: bool, in_the_way: &'a BTreeSet<Name>) -> Self {
        Self {
            shards,
            places_anywhere,
            in_the_way,
            confinements: BTreeMap::new(),
            leaves_any_out: false,
        }
    }

    /// Names each object that would be left out, and says whether all would be in.
    pub async fn run(
        mut self,
        sending: &Sending<'_>,
        contents: &Contents,
        mut records: impl Iterator<Item = Result<Record>>,
    ) -> Result<bool> {
        self.without_place(contents.first_confined().cloned().collect()).await?;
        let mut batches = std::iter::from_fn(|| next_batch(&mut records).transpose()).peekable();
        while batches.peek().is_some() {
            let round = batches.by_ref().take(BATCHES_AT_ONCE).collect::<Result<_>>()?;
            self.check(sending, round).await?;
        }
        Ok(!self.leaves_any_out)
    }

    async fn check(&mut self, sending: &Sending<'_>, batches: Vec<Vec<Record>>) -> Result<()> {
        let needs_place =
            |it: &&Record| it.page.first && it.is_constrained() && !self.places_anywhere;
        let mut to_place = Vec::from_iter(batches.iter().flatten().filter(needs_place).cloned());
        let outcomes = try_join_all(batches.into_iter().map(|it| sending.probe(it))).await?;
        let would_pass = |(name, outcome): &(Name, Imported)| {
            *outcome == Imported::Done
                || outcome.is_refused_as("in_use") && self.in_the_way.contains(name)
        };
        let settled =
            BTreeMap::from_iter(outcomes.into_iter().flatten().filter(|it| !would_pass(it)));
        for (name, outcome) in &settled {
            if let Imported::Failed { detail, .. } = outcome {
                self.leave_out(name, detail);
            }
        }
        to_place.retain(|record| !settled.contains_key(&record.name));
        for (name, why) in self.without_place(to_place).await? {
            self.leave_out(&name, &format!("{why}{PLACE_ANYWHERE}"));
        }
        Ok(())
    }

    fn leave_out(&mut self, name: &Name, why: &str) {
        eprintln!("cannot import {}: {why}", printable(&name.to_string()));
        self.leaves_any_out = true;
    }

    /// Supposes that the others take their places.
    async fn without_place(&mut self, records: Vec<Record>) -> Result<Vec<(Name, String)>> {
        let remote = &self.shards.remote;
        let client = remote.client()?;
        let inspect = async |record: &Record| {
            let (name, order) = (record.name.clone(), PutBackOrder::Inspect);
            let request = PutBackRequest { name, birth_site: None, order };
            client.request::<Inspection>(Method::PUT, "/v1/admin/put-back", &request).await
        };
        let ids: Vec<_> =
            stream::iter(&records).map(inspect).buffered(CALLS_AT_ONCE).try_collect().await?;
        let mut refused = Vec::new();
        for (record, id) in records.into_iter().zip(ids) {
            match record.placement(&remote.config.map) {
                Err(problem) => refused.push((record.name, problem.to_string())),
                Ok(Some(order)) if !self.place(&record.name, &id, order.clone()).await? => {
                    refused.push((record.name, NO_PLACE.into()))
                }
                Ok(_) => {}
            }
        }
        Ok(refused)
    }

    /// Says whether any shard would take the object.
    async fn place(&mut self, name: &Name, id: &Inspection, order: Placement) -> Result<bool> {
        let map = &self.shards.remote.config.map;
        let key = &ObjectKey::new(&name.tenant, &name.class, &name.id)?;
        let confined_to =
            &Vec::from_iter(id.confined_to.iter().filter_map(|it| map.site_named(it)));
        let claim = Claim { key, shard: id.shard, pinned: id.pinned, confined_to };
        let other_sites = order.confine.iter().flatten().filter(|_| order.pin.is_none());
        for site in [order.site].into_iter().chain(other_sites.copied().map(Some)) {
            let aim = claim.aim(map, &Placement { site, ..order.clone() });
            let Some((first, sites)) = aim else { continue };
            for shard in [first].into_iter().chain(claim.shards_after(map, first)) {
                if sites.is_empty() || self.confine(shard, &sites).await? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Says whether the shard has room for the confinement beside its others.
    async fn confine(&mut self, shard: ShardId, sites: &[SiteId]) -> Result<bool> {
        let others = match self.confinements.entry(shard) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(unknown) => unknown.insert(self.shards.confinements(shard).await?),
        };
        let mut common = sites.to_vec();
        common.retain(|site| others.iter().all(|other| other.contains(site)));
        let fits = has_room(&self.shards.remote.config.map, &common);
        others.extend(fits.then(|| sites.to_vec()));
        Ok(fits)
    }
}

fn next_batch(records: &mut impl Iterator<Item = Result<Record>>) -> Result<Option<Vec<Record>>> {
    let (mut batch, mut bytes) = (Vec::new(), 0);
    while bytes < BATCH_BYTES
        && let Some(record) = records.next().transpose()?
    {
        bytes += record.bytes();
        batch.push(record);
    }
    Ok(Some(batch).filter(|it| !it.is_empty()))
}
