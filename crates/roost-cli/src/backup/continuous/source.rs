//! How a command names a backup, its key, and a time in it.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Error, Result, ensure};
use futures_util::future::OptionFuture;
use roost_backup::{
    Access, Address, Archive, Charter, Key, Moment, NoBackup, NoZone, Reader, Repeated, Store,
    StoreLink, Window,
};
use roost_config::{BackupPlan, ClusterConfig, files};

use crate::operator::Operator;
use crate::remote::DEFAULT_DIR;

/// Shards' logs end this far apart at most, unless one has stopped.
pub const USUAL_SPREAD: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Keys {
    /// The file with the backup's key [default: DIR/operator/backup.key]
    #[arg(long, value_name = "FILE", env = "ROOST_BACKUP_KEY")]
    key: Option<PathBuf>,
    // Off by default, so that nothing asks that address unbidden. It gains no speed, and spares you
    // long-lived keys. Give it where the machines have a role for the bucket. See journal/switches.md.
    /// Allow a bucket's keys to come from the cloud's metadata address
    #[arg(long)]
    instance_keys: bool,
    /// Another store of the backup, which lies in the first of these sites and has the shards of them all.
    /// After `backup start`, commands need it only if that store has moved
    #[arg(long, value_name = "SITE,...=STORE")]
    pub also: Vec<Also>,
}

#[derive(Clone)]
pub struct Also {
    pub sites: Vec<String>,
    pub store: Address,
}

impl FromStr for Also {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (sites, store) = text.split_once('=').context("it is such as lon1,lon2=s3://bucket")?;
        Ok(Self { sites: sites.split(',').map(Into::into).collect(), store: store.parse()? })
    }
}

struct Stores {
    /// Those that can be read, as one.
    all: Archive,
    /// The others, whether they are in use or have been dropped.
    lost: Vec<Address>,
    /// Why any that has been dropped, but not removed, cannot be read.
    dropped: Vec<Error>,
    /// Why any that is in use cannot be read.
    troubles: Vec<Error>,
}

impl Keys {
    pub fn file(&self, dir: Option<&Path>) -> Result<PathBuf> {
        let operator = Operator::of(dir.unwrap_or(Path::new(DEFAULT_DIR)));
        let file = self.key.clone().or(operator.exists().then(|| operator.backup_key_file()));
        file.context(
            "this needs the backup's key: name the cluster's folder with --dir, or use --key",
        )
    }

    pub fn key(&self, dir: Option<&Path>) -> Result<Key> {
        let file = self.file(dir)?;
        Key::try_from(files::read_secret(&file)?).with_context(|| file.display().to_string())
    }

    pub fn access(&self, store: &Address, site: Option<&str>) -> Access {
        Access::from_environment(store, site, self.instance_keys)
    }

    async fn archive(&self, store: &Address, dir: Option<&Path>) -> Result<Stores> {
        let key = self.key(dir)?;
        let open = async |store: &Address, site: Option<&str>| {
            let store = Store::open(store, &self.access(store, site))?;
            Archive::open_even_without_identity(store, key.clone()).await
        };
        let mut all = open(store, None).await.with_context(|| format!("cannot read {store}"))?;
        let moved = Vec::from_iter(self.also.iter().map(|Also { sites, store }| StoreLink {
            address: store.clone(),
            site: sites.first().cloned(),
            is_current: true,
        }));
        let has_moved =
            |link: &StoreLink| link.is_current && moved.iter().any(|it| it.site == link.site);
        let (mut unread, mut seen) = (VecDeque::from(moved.clone()), vec![store.clone()]);
        let (mut last, mut troubles) = (Some(all.clone()), Vec::new());
        let (mut lost, mut dropped) = (Vec::new(), Vec::new());
        loop {
            // A store that has been dropped knows of no later one, so the links of each count.
            let links = last.as_ref().zip(seen.last()).map(|(it, at)| links_of(it, at));
            match OptionFuture::from(links).await {
                Some(Ok(links)) => {
                    seen.extend(links.first().map(|own| own.address.clone()));
                    unread.extend(links.into_iter().filter(|link| !has_moved(link)));
                }
                Some(Err(why)) => troubles.push(why.context("name the other stores with --also")),
                None => {}
            }
            unread.retain(|link| !seen.contains(&link.address));
            let Some(StoreLink { address, site, is_current }) = unread.pop_front() else { break };
            let include = async {
                let other = open(&address, site.as_deref()).await?;
                all.include(other.clone()).await.map(|()| other)
            };
            let outcome = include.await.with_context(|| format!("cannot read {address}"));
            let note = |why: Error| match is_current {
                true => troubles.push(why),
                // A store that has been dropped is meant to be removed in time.
                false if why.is::<NoBackup>() => {}
                false => dropped.push(why),
            };
            last = outcome.map_err(note).ok();
            lost.extend(last.is_none().then(|| address.clone()));
            seen.push(address);
        }
        for why in &dropped {
            eprintln!("Earlier times may be in a store that was dropped: {why:#}.");
        }
        Ok(Stores { all, lost, dropped, troubles })
    }

    /// If one of the other stores is away, only the reads that need it fail.
    pub async fn reader(&self, store: &Address, dir: Option<&Path>) -> Result<Reader> {
        Ok(self.reader_and_lost_stores(store, dir).await?.0)
    }

    pub async fn reader_and_lost_stores(
        &self,
        store: &Address,
        dir: Option<&Path>,
    ) -> Result<(Reader, Vec<Address>)> {
        let Stores { all, lost, troubles, .. } = self.archive(store, dir).await?;
        troubles.iter().for_each(|why| eprintln!("Going on without a store: {why:#}."));
        Ok((Reader::open(all).await?, lost))
    }

    /// Of every store that is in use. It also says why it lacks any that has been dropped.
    pub async fn whole_reader(
        &self,
        store: &Address,
        dir: Option<&Path>,
    ) -> Result<(Reader, Vec<Error>)> {
        let Stores { all, dropped, mut troubles, .. } = self.archive(store, dir).await?;
        troubles.pop().map_or(Ok(()), Err)?;
        Ok((Reader::open(all).await?, dropped))
    }
}

/// The first is the store's own. Its last charter names those in use too, in case their list has gone.
async fn links_of(archive: &Archive, address: &Address) -> Result<Vec<StoreLink>> {
    let mut links = archive.links().await?;
    let own = links.first().map_or(address, |it| &it.address).clone();
    // Whatever needs that charter says if it cannot be read.
    let charter = archive.charter_up_to(u64::MAX).await.ok().flatten();
    if let Some(config) = charter.and_then(|it| config_of(&it).ok())
        && let Some(plan) = config.backup().plan.filter(|it| it.has_store(&own))
    {
        let mut named = Vec::from_iter(plan.stores().map(|other| link_to(&config, &plan, other)));
        named.sort_by_key(|link| link.address != own);
        links.extend(named);
    }
    Ok(links)
}

pub fn link_to(config: &ClusterConfig, plan: &BackupPlan, other: Option<usize>) -> StoreLink {
    let site = plan.sites().site_of(other).map(|site| config.map.site(site).name.clone());
    StoreLink { address: plan.address_of(other).clone(), site, is_current: true }
}

pub fn config_of(charter: &Charter) -> Result<ClusterConfig> {
    serde_json::from_slice(&charter.json).context("the backup's charter is of a later release")
}

/// Fails if an app took a compiled-in class's name so near `at` that the objects could be of either.
/// `config` is that of the cut.
pub async fn check_class_names(
    reader: &Reader,
    at: Moment,
    config: &ClusterConfig,
    is_wanted: impl Fn(&str, &str) -> bool,
) -> Result<()> {
    let taken = Vec::from_iter(config.taken_class_names().filter(|it| is_wanted(it.0, it.1)));
    if taken.is_empty() {
        return Ok(());
    }
    let earlier = config_of(&reader.charter_before(at).await?)?;
    for (tenant, class) in taken {
        ensure!(
            earlier.apps.get(tenant).is_some_and(|app| app.owns(class)),
            "the app of `{tenant}` took the name `{class}` within seconds of {at}, so the backup cannot \
             tell which class its objects were of. Choose a time 15 s earlier or later"
        );
    }
    Ok(())
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct When {
    time: Time,
    run: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Time {
    At(Moment),
    Ago(Duration),
    Latest,
}

impl FromStr for When {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (text, run) = match text.split_once('@') {
            Some((text, run)) => (text, Some(run.parse().context("a run's number follows the @")?)),
            None => (text, None),
        };
        let time = match text.strip_suffix("-ago") {
            Some(span) => humantime::parse_duration(span).ok().map(Time::Ago),
            None if text == "latest" => Some(Time::Latest),
            None => match text.parse::<Moment>() {
                Err(why) if why.is::<NoZone>() => return Err(why),
                time => time.ok().map(Time::At),
            },
        };
        let time = time.context("a time is such as 2027-01-05T09:30:00Z, 10m-ago or latest")?;
        Ok(Self { time, run })
    }
}

impl When {
    pub const NOW: Self = Self { time: Time::Ago(Duration::ZERO), run: None };
    pub const LATEST: Self = Self { time: Time::Latest, run: None };

    /// For a partial export.
    pub async fn leave_out_lost_shards(
        self,
        reader: Reader,
        now: Moment,
        lacks_a_store: bool,
    ) -> Result<Reader> {
        let at = match self.time {
            Time::At(moment) => moment,
            Time::Ago(span) => now.minus(span),
            Time::Latest => Moment::END,
        };
        reader.in_run(self.run).without_lost_shards(at, lacks_a_store).await
    }

    /// With the reader that takes the time as it is meant.
    pub async fn resolve(self, reader: Reader, now: Moment) -> Result<(Reader, Moment)> {
        let (reader, at, _) = self.resolve_with_lag(reader, now).await?;
        Ok((reader, at))
    }

    /// If the latest time is meant and some shards go on for long after it, this also says until when.
    pub async fn resolve_with_lag(
        self,
        reader: Reader,
        now: Moment,
    ) -> Result<(Reader, Moment, Option<Moment>)> {
        if let Some(run) = self.run {
            ensure!(reader.has_run(run).await?, "the backup has no run {run}");
        }
        let reader = reader.in_run(self.run);
        let at = match self.time {
            Time::At(moment) => moment,
            Time::Ago(span) => {
                ensure!(now.minus(span) > Moment(0), "that is before 1970");
                now.minus(span)
            }
            Time::Latest => {
                let (latest, newest) = reader.latest(now).await?;
                if newest.since(latest) > USUAL_SPREAD {
                    eprintln!(
                        "Some shards go on to {newest}, but the last time that all have is {latest}."
                    );
                    return Ok((reader, latest, Some(newest)));
                }
                latest
            }
        };
        Ok((reader, at, None))
    }
}

/// Says how to name those of the times that the cluster had already had before it was set back.
pub async fn mention_repeats(reader: &Reader, from: Moment, to: Moment) -> Result<()> {
    for Repeated { from, to } in reader.repeated(Window { from, to }).await? {
        let span = if from == to { from.to_string() } else { format!("{from} to {to}") };
        eprintln!("The backup also has {span}, from before the cluster's time was set back.");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_needs_its_zone_and_is_read_as_it_is_printed() {
        let (at, parse) = (Moment(1_799_141_400_000_123), |it: &str| it.parse::<When>().unwrap());
        for run in [None, Some(7)] {
            let printed = roost_backup::RunMoment { at, run }.to_string();
            assert_eq!(parse(&printed), When { time: Time::At(at), run });
        }
        assert_eq!(parse("2027-01-05T11:30:00.000123+02:00").time, Time::At(at));
        assert_eq!(parse("90s-ago").time, Time::Ago(Duration::from_secs(90)));
        for text in ["2027-01-05T09:30:00", "10m", "-ago", "1969-01-01T00:00:00Z", "", "latest@"] {
            assert!(text.parse::<When>().is_err(), "{text}");
        }
    }

    #[test]
    fn a_zone_may_be_as_other_tools_print_it_and_a_missing_one_is_named() {
        for text in [
            "2027-01-05T15:00:00+0530",
            "2027-01-05 09:30:00+00",
            "2027-01-05 04:30:00.000-05",
            "2027-01-05 09:30:00 UTC",
            "2027-01-05 15:00:00 +0530",
            "2027-01-05T09:30:00,000000000+00:00",
        ] {
            let when: When = text.parse().expect(text);
            assert_eq!(when.time, Time::At(Moment(1_799_141_400_000_000)), "{text}");
        }
        let error = "2027-01-05 09:30:00".parse::<When>().unwrap_err().to_string();
        assert!(error.contains("no zone"), "{error}");
        assert!("2027-01-05 09:30:00 EST".parse::<When>().is_err());
    }
}
