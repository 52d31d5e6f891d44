//! The whole cluster as of one time, put together by the code that exports a live one.
//!
//! Each shard is read twice: first for what lay between the shards, and then for its objects. So only
//! a few shards' objects are in memory at once.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use roost_core::ids::{ObjectKey, ShardId, Version};
use roost_core::owner::backup::{
    ChannelBalance, Doubt, Export, Exported, Filter, spaces_beside_objects, spaces_between_objects,
};
use roost_core::storage::{RebuiltShard, ShardView};

use crate::Stamp;
use crate::archive::Charter;
use crate::feed::Cursor;
use crate::moment::Moment;
use crate::reader::{Reader, Spaces, Unrestorable};

pub(crate) const SHARDS_AT_ONCE: usize = 4;

pub struct Cut<'a> {
    reader: &'a Reader,
    stamp: Stamp,
    pub charter: Charter,
    /// Those of the charter, and any empty one that something was on its way to.
    shards: BTreeSet<ShardId>,
    export: Export,
    /// The pages of the few objects that were asked for ahead of the others.
    pub ahead: Vec<Exported>,
}

impl<'a> Cut<'a> {
    pub async fn at(reader: &'a Reader, at: Moment, filter: Filter) -> Result<Self> {
        Self::without(reader, BTreeSet::new(), at, filter, &[]).await
    }

    /// One cut of all other shards, as a partial export of a live cluster is. The objects that `ahead`
    /// admits are read at once, and kept in memory.
    pub async fn without(
        reader: &'a Reader,
        missing: BTreeSet<ShardId>,
        at: Moment,
        filter: Filter,
        ahead: &[Filter],
    ) -> Result<Self> {
        let stamp = reader.stamp(at).await?;
        let charter = reader.plan_all_but(&missing, stamp).await?;
        let prefixes = ahead.iter().map(Filter::prefix).collect();
        let spaces = Spaces::TheseAndUnder(spaces_between_objects().into(), prefixes);
        let load = async |&shard| anyhow::Ok((shard, reader.load(shard, stamp, &spaces).await?.0));
        let loads = stream::iter(&charter.shards).map(load).buffer_unordered(SHARDS_AT_ONCE);
        let mut views: BTreeMap<_, _> = loads.try_collect().await?;
        for shard in reader.check_balance(&views, &missing)?.receivers() {
            if !missing.contains(&shard) {
                views.entry(shard).or_insert_with(|| empty(shard));
            }
        }
        let mut pages = Vec::new();
        let mut after_rounds = |rounds, filter| {
            let mut export = Export::new(views.keys().copied(), filter).without(missing.clone());
            for _ in 0..rounds {
                for (&shard, view) in &views {
                    while let Some(query) = export.query(shard) {
                        pages.extend(export.on_answer(shard, query.answer(view))?);
                    }
                }
                export.next_round();
            }
            anyhow::Ok(export)
        };
        // The third round reads the objects.
        ahead.iter().try_for_each(|it| after_rounds(3, it.clone()).map(drop))?;
        let export = after_rounds(2, filter)?;
        Ok(Self {
            reader,
            stamp,
            charter,
            shards: views.into_keys().collect(),
            export,
            ahead: pages,
        })
    }

    pub fn version_floor(&self) -> Version {
        self.export.version_floor()
    }

    /// Names this cut for a feed. That goes on only from the cursor of [`Self::read_for_feed`].
    pub fn cursor(&self) -> Cursor {
        Cursor::new(
            self.reader.cluster(),
            self.stamp,
            self.charter.number,
            self.export.in_transit(),
        )
    }

    pub fn copied_to_missing(&self) -> impl Iterator<Item = &ObjectKey> {
        self.export.copied_to_missing().filter(|it| self.reader.erasure(it).is_none())
    }

    /// The pages of an object follow each other. Returns how many objects were left out as erased, and
    /// where missing shards leave the cut in doubt.
    pub async fn read(
        mut self,
        take: impl AsyncFnMut(Exported) -> Result<()>,
    ) -> Result<(u64, BTreeSet<Doubt>)> {
        self.read_objects(take).await
    }

    /// As [`Self::read`], and returns where a feed goes on from those pages.
    pub async fn read_for_feed(
        mut self,
        take: impl AsyncFnMut(Exported) -> Result<()>,
    ) -> Result<Cursor> {
        let mut cursor = self.cursor();
        self.read_objects(take).await?;
        cursor.unplaced = self.export.unplaced();
        Ok(cursor)
    }

    async fn read_objects(
        &mut self,
        mut take: impl AsyncFnMut(Exported) -> Result<()>,
    ) -> Result<(u64, BTreeSet<Doubt>)> {
        let &mut Self { reader, stamp, ref charter, ref shards, ref mut export, .. } = self;
        let shards = shards.iter().copied();
        let objects = [Filter::default().prefix()].into();
        let spaces = Spaces::TheseAndUnder(spaces_beside_objects().into(), objects);
        let load = async |shard| match charter.shards.contains(&shard) {
            true => anyhow::Ok((shard, reader.load(shard, stamp, &spaces).await?.0)),
            false => Ok((shard, empty(shard))),
        };
        let (mut views, mut erased) = (stream::iter(shards).map(load).buffered(SHARDS_AT_ONCE), 0);
        let mut has_begun = false;
        let mut take_unerased = async |pages: Vec<Exported>| {
            for exported in pages {
                let Some(erasure) = reader.erasure(&exported.object) else {
                    take(exported).await?;
                    continue;
                };
                if erasure.hides(stamp) {
                    erased += u64::from(exported.page.first);
                } else if let Some(page) = erasure.clean(exported.page, &mut has_begun) {
                    take(Exported { page, ..exported }).await?;
                }
            }
            anyhow::Ok(())
        };
        while let Some((shard, view)) = views.try_next().await? {
            while let Some(query) = export.query(shard) {
                take_unerased(export.on_answer(shard, query.answer(&view))?).await?;
            }
        }
        assert!(!export.next_round(), "the objects come last");
        let (stranded, doubts) = export.remainder()?;
        take_unerased(stranded).await?;
        Ok((erased, doubts))
    }
}

pub(crate) fn empty(shard: ShardId) -> ShardView {
    RebuiltShard::new(shard).into_view()
}

impl Reader {
    /// A shard that was taken to be empty must have had no traffic. Two that were read can disagree only
    /// as they did in the cluster, after one had lost writes. Refusing that would leave it no backup.
    pub(crate) fn check_balance(
        &self,
        views: &BTreeMap<ShardId, ShardView>,
        missing: &BTreeSet<ShardId>,
    ) -> Result<ChannelBalance> {
        let mut balance = ChannelBalance::default();
        views.iter().for_each(|(&shard, view)| balance.add(shard, view));
        for pair in balance.mismatches() {
            if pair.iter().any(|shard| missing.contains(shard)) {
                continue;
            }
            if let Some(&absent) = pair.iter().find(|shard| !views.contains_key(shard)) {
                bail!(Unrestorable::NoBase(absent));
            }
            self.disagreement.lock().get_or_insert(pair);
        }
        Ok(balance)
    }
}
