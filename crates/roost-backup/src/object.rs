//! Finds one object as of some time, and reads as few shards as it can.
//!
//! It follows the directory as a request would. That is only a guide: the search ends where the object
//! is, or where its registrar says that there is none. If it finds neither, it reads every shard.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use roost_core::cluster::{ClusterMap, Slot};
use roost_core::ids::{ObjectKey, ShardId};
use roost_core::owner::Standing;
use roost_core::owner::backup::{Departure, Export, Exported, spaces_about};
use roost_core::storage::ShardView;

use crate::Stamp;
use crate::cut::{SHARDS_AT_ONCE, empty};
use crate::moment::Moment;
use crate::reader::{Reader, Spaces, Unrestorable};

pub struct FoundObject {
    /// As an export has them, but for its messages in transit. None if there was no such object.
    pub pages: Vec<Exported>,
    /// The number of a charter that describes them.
    pub charter: u64,
}

impl Reader {
    /// `map` is of that time or any later one.
    pub async fn object(
        &self,
        key: &ObjectKey,
        at: Moment,
        map: &ClusterMap,
    ) -> Result<FoundObject> {
        let at = self.stamp(at).await?;
        let (erasure, mut has_begun) = (self.erasure(key), false);
        if erasure.is_some_and(|erasure| erasure.hides(at)) {
            bail!("{key:?} has been erased from the backup since then");
        }
        let mut search = Search::new(self, key, at, map);
        let mut pages = Vec::new();
        if let Some((shard, mut export)) = search.run().await? {
            while let Some(query) = export.query(shard) {
                pages.extend(export.on_answer(shard, query.answer(&search.views[&shard]))?);
            }
        }
        if let Some(erasure) = erasure {
            let clean = |it: Exported| {
                Some(Exported { page: erasure.clean(it.page, &mut has_begun)?, ..it })
            };
            pages = pages.into_iter().filter_map(clean).collect();
        }
        Ok(FoundObject { pages, charter: search.charter })
    }
}

pub(crate) struct Search<'a> {
    reader: &'a Reader,
    object: &'a ObjectKey,
    at: Stamp,
    map: &'a ClusterMap,
    spaces: Spaces,
    /// Each has no other object.
    pub views: BTreeMap<ShardId, ShardView>,
    charter: u64,
}

impl<'a> Search<'a> {
    pub fn new(reader: &'a Reader, object: &'a ObjectKey, at: Stamp, map: &'a ClusterMap) -> Self {
        let spaces = Spaces::These(spaces_about(object).into());
        Self { reader, object, at, map, spaces, views: BTreeMap::new(), charter: 0 }
    }

    /// The shard that had the object or was about to, and how to read it there.
    pub async fn run(&mut self) -> Result<Option<(ShardId, Export)>> {
        let mut leads = vec![self.map.founding_registrar(Slot::of(self.object))];
        let (mut followed, mut has_all) = (Vec::new(), false);
        loop {
            let Some(shard) = leads.pop() else {
                if std::mem::replace(&mut has_all, true) {
                    return self.reader.check_balance(&self.views, &BTreeSet::new()).map(|_| None);
                }
                self.load_all().await?;
                leads.extend(self.views.keys());
                continue;
            };
            if followed.contains(&shard) {
                continue;
            }
            followed.push(shard);
            let view = self.view(shard).await?;
            match Standing::of(self.object, shard, self.map, |space| view.space(space)) {
                Standing::Here(_) => return Ok(Some((shard, Export::of_residents(shard)))),
                Standing::Absent(_) => return Ok(None),
                Standing::Elsewhere(next) => {
                    leads.extend(next.via.map(|via| via.from).into_iter().chain([next.shard]));
                }
                Standing::Unknown => {}
            }
            for departure in Departure::all_of(self.object, shard, &view) {
                if departure.is_under_way(&self.view(departure.to).await?) {
                    return Ok(Some((departure.to, departure.into_export())));
                }
            }
        }
    }

    async fn view(&mut self, shard: ShardId) -> Result<ShardView> {
        if !self.views.contains_key(&shard) {
            let loaded = match self.reader.load(shard, self.at, &self.spaces).await {
                // Only the whole cut shows whether the shard had yet to join.
                Err(error)
                    if error.is::<Unrestorable>() && !self.reader.lost.contains_key(&shard) =>
                {
                    match self.reader.plan_all(self.at).await {
                        Ok(charter) if !charter.shards.contains(&shard) => {
                            (empty(shard), charter.number)
                        }
                        _ => return Err(error),
                    }
                }
                loaded => loaded?,
            };
            self.keep(shard, loaded);
        }
        Ok(self.views[&shard].clone())
    }

    async fn load_all(&mut self) -> Result<()> {
        let mut rest = self.reader.plan_all(self.at).await?.shards;
        rest.retain(|shard| !self.views.contains_key(shard));
        let load = async |it| anyhow::Ok((it, self.reader.load(it, self.at, &self.spaces).await?));
        let loads = stream::iter(rest).map(load).buffer_unordered(SHARDS_AT_ONCE);
        for (shard, loaded) in loads.try_collect::<Vec<_>>().await? {
            self.keep(shard, loaded);
        }
        Ok(())
    }

    fn keep(&mut self, shard: ShardId, (view, charter): (ShardView, u64)) {
        self.charter = self.charter.max(charter);
        self.views.insert(shard, view);
    }
}
