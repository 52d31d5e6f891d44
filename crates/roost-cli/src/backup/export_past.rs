//! `roost export --from`: every object as it was at some time, from a continuous backup alone.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use roost_backup::{Address, Cut, Moment, Reader, Unrestorable};
use roost_config::{Bundle, ClusterConfig};
use roost_core::cluster::{ClusterMap, MEMBERS};
use roost_core::ids::ShardId;
use roost_core::owner::backup::{Epoch, Filter};
use roost_node::admin::backup::Record;
use roost_node::admin::releases::{file_in_rows, file_key};

use super::continuous::get::data_in;
use super::continuous::{
    USUAL_SPREAD, check_class_names, config_of, doubt_torn_cut, print_remarks,
};
use super::erased_names::{self, Ids};
use super::format::{Header, Partial};
use super::output::{OpenObject, Output, Sink};
use super::progress::Progress;
use super::surroundings::{self, Surroundings};
use crate::apps::Files;
use crate::doubts::{Doubt, Doubts};
use crate::status::Outage;

/// Which shards are exported, and as of when.
pub struct Extent {
    pub at: Moment,
    missing: BTreeSet<ShardId>,
    /// Where the logs end that do not reach the time, or the newest one if the latest was asked for.
    ends: BTreeMap<ShardId, Moment>,
    lacks_writes_until: Option<Moment>,
    lost_stores: Vec<Address>,
}

impl Extent {
    /// All shards have `at`, and some go on to `lacks_writes_until`. The latest time of a partial export
    /// is that of the shards which went on the longest.
    pub async fn find(
        reader: &Reader,
        (mut at, lacks_writes_until): (Moment, Option<Moment>),
        may_be_partial: bool,
        lost_stores: Vec<Address>,
    ) -> Result<Self> {
        if !may_be_partial {
            let (missing, ends) = Default::default();
            return Ok(Self { at, missing, ends, lacks_writes_until, lost_stores });
        }
        let ends = reader.ended_before(lacks_writes_until.unwrap_or(at)).await?;
        if let Some(newest) = lacks_writes_until {
            let recent = ends.values().copied().filter(|&it| newest.since(it) <= USUAL_SPREAD);
            at = recent.fold(newest, Ord::min);
        }
        let in_use = reader.newest_charter().await?.shards;
        let ended = ends.iter().filter(|&(shard, &end)| end < at && in_use.contains(shard));
        let missing = ended.map(|it| *it.0).chain(reader.lost()).collect();
        Ok(Self { at, missing, ends, lacks_writes_until: None, lost_stores })
    }

    /// The missing shards that hold objects, and that should have gone on. A site's shards have the same
    /// sites for members, and so stop together. And a shard outlasts its site, while most of those go on.
    fn outlasted(&self, config: &ClusterConfig) -> Vec<ShardId> {
        let (mut shards, map) = (config.shards_in_use(), &config.map);
        shards.retain(|&it| !map.is_wide(it));
        let should_have_gone_on = |&shard: &ShardId| {
            let is_later = |&end: &Moment| {
                self.ends.get(&shard).is_none_or(|&earlier| end.since(earlier) > USUAL_SPREAD)
            };
            let later = shards.difference(&self.missing);
            let later = later.filter(|other| self.ends.get(other).is_none_or(is_later));
            let sites = BTreeSet::from_iter(later.map(|&other| map.shard_site(other)));
            let members = map.usual_members(shard).into_iter();
            sites.contains(&map.shard_site(shard))
                || members.filter(|&it| sites.contains(&map.node(it).site)).count() > MEMBERS / 2
        };
        shards.intersection(&self.missing).copied().filter(should_have_gone_on).collect()
    }
}

pub async fn write(
    (reader, extent): (&Reader, Extent),
    filter: Filter,
    sink: Sink,
    doubts: &Doubts,
) -> Result<()> {
    let Extent { at, ref missing, lacks_writes_until, .. } = extent;
    let progress = Progress::new("Exported", None);
    let own = surroundings::own_objects();
    let mut cut = Cut::without(reader, missing.clone(), at, filter.clone(), &own).await?;
    let config = config_of(&cut.charter)?;
    check_filter(&config, &filter)?;
    check_class_names(reader, at, &config, |tenant, class| filter.admits(tenant, class)).await?;
    doubt_missing_files(reader, &config, &extent, doubts).await?;
    doubt_torn_cut(reader, doubts);
    doubts.settle()?;
    // An import tells files apart by their cuts, and two runs may have the same time.
    let name = Epoch(at.0 ^ (u64::from(reader.name_of(at).run.unwrap_or(0)) << 32));
    let mut header = Header::of_cut(&config, name, at.timestamp(), cut.version_floor(), &filter);
    header.lacks_writes_until = lacks_writes_until.map(|it| it.to_string());
    let had_joined = |&shard: &ShardId| config.map.has_shard(shard) && config.is_in_use(shard);
    let missing = Outage::of(missing.iter().copied().filter(had_joined).collect(), &config.map);
    if !missing.is_empty() {
        let moved_there = cut.copied_to_missing().map(Into::into).collect();
        let only_tenant = filter.tenant.clone();
        header = header.marked(Partial { missing: missing.clone(), only_tenant, moved_there });
    }
    let own = (std::mem::take(&mut cut.ahead), &missing.shards);
    header.surroundings = Surroundings::of_cut(&config, &filter, own, None);
    if missing.is_empty() {
        let read = async |class| {
            let mut ids = Ids::new();
            let note = async |page| {
                ids.extend(erased_names::id_of(&page));
                Ok(())
            };
            Cut::without(reader, extent.missing.clone(), at, class, &[]).await?.read(note).await?;
            Ok(ids)
        };
        header.surroundings.hide_erased(&config, |it| reader.erasure(it).is_some(), read).await?;
    }
    if config.has_had_restore() {
        let changes = config_of(&reader.charter_before(at).await?)?.change_count();
        header.surroundings.doubt_imports(&config, changes, doubts);
        doubts.settle()?;
    }
    let release = async |bundle: &Bundle| release(reader, at, &config.map, bundle).await;
    header.apps = super::apps::gather(&config, &filter, !missing.is_empty(), release).await?;

    let (output, written) = Output::begin(sink, header, progress);
    let read = async {
        let mut object = OpenObject::default();
        let pass = async |page| match Record::of(page, &config.map) {
            Some(record) => object.pass(record, &output).await,
            None => Ok(()),
        };
        let left_out = cut.read(pass).await?;
        output.end().await;
        Ok(left_out)
    };
    let ((erased, to_check), (objects, progress)) = tokio::try_join!(read, written)?;
    progress.finish(&format!("Exported {objects} objects as of {}", reader.name_of(at)));
    mention_erased(erased);
    super::export::print_what_is_missing(&missing, &to_check);
    print_remarks(reader);
    Ok(())
}

pub fn mention_erased(objects: u64) {
    if objects > 0 {
        eprintln!("Left out {objects} that `roost backup erase` has erased.");
    }
}

/// A shard that sent to a lost store at the time is lost with it. `config` is that of the cut.
async fn doubt_missing_files(
    reader: &Reader,
    config: &ClusterConfig,
    extent: &Extent,
    doubts: &Doubts,
) -> Result<()> {
    let Some(plan) = config.plans_from_last().next().filter(|_| !extent.missing.is_empty()) else {
        return Ok(());
    };
    let newest = config_of(&reader.newest_charter().await?)?;
    let least_keep = newest.plans_from_last().map(|it| it.keep).fold(plan.keep, Ord::min);
    let mut lacks = BTreeMap::from_iter(reader.unexplained_losses(least_keep).await?);
    for shard in extent.outlasted(config) {
        let lack = "its files do not reach that time, but those of its neighbours do";
        lacks.entry(shard).or_insert(lack.into());
    }
    for (shard, lack) in lacks {
        let site = config.map.has_shard(shard).then(|| config.map.shard_site(shard));
        let store = site.map(|site| plan.address_of(plan.sites().other_for_shard(site, &[])));
        if store.is_some_and(|it| !extent.lost_stores.contains(it)) {
            let reason =
                format!("shard {shard} would be left out though its store is not lost: {lack}");
            doubts.raise(Doubt::MissingFiles, reason);
        }
    }
    Ok(())
}

/// A misspelt name would give an empty file.
pub fn check_filter(config: &ClusterConfig, Filter { tenant, class }: &Filter) -> Result<()> {
    tenant.iter().try_for_each(|tenant| config.require_tenant_ever(tenant))?;
    let Some(class) = class else { return Ok(()) };
    let mut shapes = config.apps.values().map(|app| &app.shapes).chain([&config.shapes]);
    ensure!(shapes.any(|it| it.class(class).is_some()), "there was no class named {class:?}");
    Ok(())
}

async fn release(reader: &Reader, at: Moment, map: &ClusterMap, bundle: &Bundle) -> Result<Files> {
    let mut files = BTreeMap::new();
    for (name, hash) in &bundle.0 {
        let read = async |at| {
            let data = data_in(reader.object(&file_key(hash), at, map).await?.pages);
            anyhow::Ok(data.and_then(|data| file_in_rows(hash, &data.rows)))
        };
        // The charter may be some seconds later than the cut, and its release too. Or the file's shard
        // may have been lost before a partial cut. No file ever changes.
        let contents = match read(at).await {
            Ok(Some(contents)) => Some(contents),
            Err(why) if !matches!(why.downcast_ref(), Some(Unrestorable::Ends(..))) => {
                return Err(why);
            }
            _ => read(reader.latest(at).await?.0).await?,
        };
        let lacking = "it was deployed as the backup ended. Export as of ten seconds earlier";
        files.insert(name.clone(), contents.context(lacking)?);
    }
    Ok(Files::of(files))
}
