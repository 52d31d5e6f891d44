//! Gives one object of a live cluster the data that it once had, as a new write.
//!
//! It knows nothing of where that data was kept, and the object need not have had the same name.
//! Until the one request that commits, the command can be killed and nothing has changed. After it,
//! the object's owner finishes alone.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use roost_client::{Client, Error, Method};
use roost_config::ClusterConfig;
use roost_core::cluster::{ClusterMap, Slot};
use roost_core::ids::{ObjectKey, SiteId, Version};
use roost_core::owner::Inspection;
use roost_core::owner::backup::{Inventory, PageNumber, is_delay};
use roost_core::owner::confined::{BACKED_UP_ELSEWHERE, shard_in};
use roost_core::request::{Placement, ReplacementStep, ReplacementTerms, TimerChoice};
use roost_node::admin::backup::{PutBackOrder, PutBackRequest, Record};
use roost_node::admin::cuts::Packed;
use roost_node::control::catalog::Name;
use roost_sdk::shape::ShapeRecord;
use serde::de::DeserializeOwned;

use super::spool::Spool;
use super::{apps, shapes};
use crate::apps::class_names::require_compiled_in;
use crate::operator::{hex, random_bytes};
use crate::output::printable;
use crate::remote::{Gateways, Remote};

/// For each request: longer than any failover.
const PATIENCE: Duration = Duration::from_secs(60);

const NOTHING_CHANGED: &str = "nothing was changed";

#[derive(Clone, clap::Args)]
pub struct Options {
    /// Overwrite the data that the object has now
    #[arg(long)]
    pub replace: bool,
    /// Check everything and say what would change, but change nothing
    #[arg(long)]
    pub dry_run: bool,
    /// Change nothing unless the object is still at this version
    #[arg(long, value_name = "N")]
    pub if_version: Option<u64>,
    /// Which timers to go on with. Needed if the two differ
    #[arg(long)]
    pub timers: Option<Timers>,
    /// A part of the app that the backup has, and that has been retired since, named as for
    /// `roost retire`. May be repeated
    #[arg(long, value_name = "NAME")]
    pub retire: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Timers {
    /// The backup's. Those that are due ring at once, even if they have rung since
    Then,
    /// Those that are set now, if any
    Now,
}

pub struct Source {
    pub object: PastObject,
    /// When the object was so, in RFC 3339.
    pub time: String,
    pub shapes: Option<ShapeRecord>,
    /// Those are of the tenant's deployed app, and not of what is compiled in.
    pub is_deployed: bool,
}

type Pages = Spool<Packed<Vec<(Bytes, Bytes)>>>;

/// The rows of an object's records that can be put back.
pub struct PastObject {
    /// Without its rows.
    record: Option<Record>,
    inventory: Inventory,
    pages: Pages,
}

impl PastObject {
    pub fn new() -> Self {
        Self { record: None, inventory: Inventory::default(), pages: Spool::new(None) }
    }

    pub fn add(&mut self, mut record: Record) -> Result<()> {
        let mut staged = Vec::new();
        for (row, value) in record.decoded_page()?.rows {
            if self.inventory.add(&row, &value)? {
                staged.push((row, value));
            }
        }
        record.page.rows.clear();
        self.record = Some(record);
        self.pages.push(&Packed(staged))
    }
}

/// A put-back that has passed every check.
pub struct PutBack {
    live: LiveObject,
    time: String,
    terms: ReplacementTerms,
    placement: Option<Placement>,
    inventory: Inventory,
    pages: Pages,
}

impl PutBack {
    /// Says what will change, and fails if that would be refused now. It changes no object.
    pub async fn prepare(
        remote: &mut Remote,
        name: &Name,
        source: Source,
        options: &Options,
    ) -> Result<Self> {
        let Source {
            object: PastObject { record, inventory, pages },
            time,
            mut shapes,
            is_deployed,
        } = source;
        let (schema, record) = (record.and_then(|record| Some((record.page.schema?, record))))
            .with_context(|| {
                format!("{NOTHING_CHANGED}: the backup of {time} has no data of {name}")
            })?;
        remote.config.require_tenant(&name.tenant).context(NOTHING_CHANGED)?;
        if !is_deployed {
            require_compiled_in(&remote.config, &name.tenant, &name.class)
                .context(NOTHING_CHANGED)?;
        }
        let terms = ReplacementTerms {
            schema,
            version: record.page.version,
            may_overwrite: options.replace,
            if_version: options.if_version.map(Version),
            timers: match options.timers {
                Some(Timers::Then) => TimerChoice::Then,
                Some(Timers::Now) => TimerChoice::Now,
                None => inventory.same_timers(),
            },
        };
        let (live, now) = LiveObject::find(remote, name, &record).await.context(NOTHING_CHANGED)?;
        let place = place_to_restore(record, &now);
        print!("{}", plan(name, &now, (&time, &inventory, &place), options.timers));
        live.step(ReplacementStep::Check(terms))
            .await
            .map_err(with_advice)
            .context(NOTHING_CHANGED)?;
        let placement = placement_of(&place, &now, &live.key, &remote.config.map).map_err(|problem| {
            anyhow!(
                "{NOTHING_CHANGED}: {problem}. First pin or confine the id here, with `roost move`"
            )
        })?;
        require_fit_with_backup(&remote.config, &place).context(NOTHING_CHANGED)?;
        let brings_timers = options.timers == Some(Timers::Then);
        let called = if brings_timers { inventory.timer_methods.clone() } else { BTreeSet::new() };
        shapes.iter_mut().for_each(|shapes| keep_what_returns(shapes, &name.class, &called));
        let admitted = match shapes {
            Some(shapes) if is_deployed => apps::admit(remote, &name.tenant, shapes, options).await,
            shapes => shapes::admit(remote, shapes, options).await,
        };
        admitted.context(NOTHING_CHANGED)?;
        Ok(Self { live, time, terms, placement, inventory, pages })
    }

    pub async fn carry_out(self) -> Result<()> {
        let Self { live, time, terms, placement, inventory, pages } = self;
        let name = &live.name;
        let number =
            live.stage(placement, &inventory, pages).await.context("its data was not changed")?;
        let version =
            live.step(ReplacementStep::Commit(number, terms)).await.map_err(|error| match error
                .refusal()
            {
                Some(_) => with_advice(error).context("its data was not changed"),
                None => anyhow!(error).context(
                    "cannot tell whether its data was put back. It has either all of that or none",
                ),
            })?;
        // The owner answers this once all of a large object's rows are in place.
        if let Err(error) = live.ask::<Inspection>(PutBackOrder::Inspect).await {
            eprintln!("{name} does not answer yet, and its owner will finish by itself: {error}");
        }
        println!("{name} has its data of {time}, at version {version}.");
        Ok(())
    }
}

/// The owner would refuse the record's confinement too, but only after other objects were in.
pub fn require_fit_with_backup(
    config: &ClusterConfig,
    Record { name, confined_to, .. }: &Record,
) -> Result<()> {
    let sites = Vec::from_iter(confined_to.iter().filter_map(|it| config.map.site_named(it)));
    ensure!(
        config.backup().plan.is_none_or(|it| it.sites().respect(&sites)),
        "{}, and {BACKED_UP_ELSEWHERE}",
        printable(&format!("{name} is confined to {}", confined_to.join(",")))
    );
    Ok(())
}

/// Only a timer holds a method's arguments. Their old shapes would otherwise undo each retirement of a
/// method since, for all of the class's objects.
fn keep_what_returns(shapes: &mut ShapeRecord, class: &str, called: &BTreeSet<String>) {
    shapes.keep_only_class(class);
    let methods = shapes.class(class).map(|it| it.methods.clone());
    for method in methods.unwrap_or_default().keys().filter(|&it| !called.contains(it)) {
        shapes.retire(&format!("{class}.{method}()"));
    }
}

/// The record with only the pin and the confinement that the id is to get. Confined data never goes to
/// an id that is not confined, and whatever an operator has chosen for the id since then stands.
fn place_to_restore(mut record: Record, now: &Inspection) -> Record {
    if now.exists || now.pinned || !now.confined_to.is_empty() {
        (record.site, record.pinned) = (None, false);
    }
    if !now.confined_to.is_empty() {
        record.confined_to.clear();
    }
    record
}

/// The old site's four nearest may no longer lie within the confinement. An object with no pin then
/// goes to another site whose do.
fn placement_of(
    place: &Record,
    now: &Inspection,
    key: &ObjectKey,
    map: &ClusterMap,
) -> Result<Option<Placement>> {
    let mut placement = place.placement(map).map_err(|problem| anyhow!("{problem}"))?;
    if let Some(Placement { site, confine: Some(sites), .. }) = &mut placement {
        let is_within =
            now.copies.iter().chain(&now.lagging).all(|it| place.confined_to.contains(it));
        let here = map.site_named(&now.site).filter(|_| is_within);
        let fits = |&it: &SiteId| Some(it) == here || shard_in(map, it, key, sites).is_some();
        let others = sites.iter().copied().filter(|_| !place.pinned);
        let found = site.iter().copied().chain(others).find(fits);
        let found = found.context(
            "no site that it may have lies within its confinement with its four nearest",
        )?;
        // Without a site, the owner picks the nearest that fits.
        *site = site.and(Some(found));
    }
    Ok(placement)
}

fn plan(
    name: &Name,
    now: &Inspection,
    (time, then, place): (&str, &Inventory, &Record),
    choice: Option<Timers>,
) -> impl std::fmt::Display {
    let size = |bytes: u64, rows: u64| {
        format!("{bytes} bytes in {rows} {}", if rows == 1 { "row" } else { "rows" })
    };
    let size_now = size(now.bytes as u64, now.rows as u64);
    let data_now = match (now.exists, now.size_is_exact) {
        (false, _) => "no data".to_owned(),
        (true, true) => format!("{size_now}, all to be dropped"),
        (true, false) => format!("more than {size_now}, all to be dropped"),
    };
    let timers = match choice {
        Some(Timers::Then) => {
            format!("the backup's {} in place of any present ones", then.timers())
        }
        Some(Timers::Now) | None => {
            format!("any present ones stay; the backup has {}", then.timers())
        }
    };
    let left_out = (then.other_work > 0)
        .then(|| format!("{} messages, replies and effects that were under way", then.other_work));
    let facts = [
        ("Object", name.to_string()),
        ("Now", format!("version {}: {data_now}", now.version)),
        ("Gets", format!("{}, as of {time}", size(then.data_bytes, then.data_rows))),
        ("Timers", timers),
        ("Left out", left_out.unwrap_or_default()),
        ("Pinned to", place.site.clone().filter(|_| place.pinned).unwrap_or_default()),
        ("Confined to", place.confined_to.join(" ")),
        ("Others", "are not told, and keep whatever this object has done to them since".to_owned()),
    ];
    std::fmt::from_fn(move |f| crate::output::write_facts(f, facts.clone()))
}

fn with_advice(error: Error) -> anyhow::Error {
    let advice = match error.refusal() {
        Some("exists") => "To overwrite that, add `--replace`",
        Some("other_version") => "That is not the one that `--if-version` names",
        Some("other_timers") => {
            "Add `--timers then` for the old ones, which ring at once if they are due, or \
             `--timers now` to keep the present ones"
        }
        Some("partly_imported") => "Run that import again, or delete the object first",
        Some("import_lapsed") => "Run the command again",
        _ => return error.into(),
    };
    anyhow!("{}. {advice}", error.problem().map_or("", |problem| &problem.detail))
}

struct LiveObject {
    gateway: Client,
    name: Name,
    key: ObjectKey,
    birth_site: Option<SiteId>,
    takes_delays: bool,
}

impl LiveObject {
    async fn find(remote: &Remote, name: &Name, record: &Record) -> Result<(Self, Inspection)> {
        let (map, gateways) = (&remote.config.map, Gateways::new(remote));
        let key = ObjectKey::new(&name.tenant, &name.class, &name.id)?;
        let gateway = gateways.near(map.shard(map.registrar(Slot::of(&key))).anchor)?;
        let mut live = Self {
            gateway,
            name: name.clone(),
            key,
            birth_site: record.site_in(map),
            takes_delays: map.wire_9_in_force(),
        };
        let now: Inspection = live.ask(PutBackOrder::Inspect).await?;
        // Each page waits for the last one, so they take the shortest way.
        let newborn =
            live.birth_site.filter(|_| !now.exists).and_then(|it| map.lane_node(it, &live.key));
        if let Some(owner) = newborn.or(map.node_named(&now.owner)) {
            live.gateway = gateways.near(owner)?;
        }
        Ok((live, now))
    }

    /// Returns the number that follows the last page's.
    async fn stage(
        &self,
        placement: Option<Placement>,
        inventory: &Inventory,
        pages: Pages,
    ) -> Result<PageNumber> {
        if let Some(placement) = placement {
            // One key for all tries, or a late copy of the first would pass for a new order.
            let (order, key) = (PutBackOrder::Place(placement), hex(&random_bytes::<16>()?));
            self.ask_under::<Version>(Some(&key), order).await.context("cannot place it")?;
        }
        let mut number = PageNumber { run: u64::from_le_bytes(random_bytes()?), index: 0 };
        for page in pages.read()? {
            let rows = page?.0.into_iter().filter(|(row, _)| self.takes_delays || !is_delay(row));
            let rows = rows.map(|row| inventory.staged(row)).collect();
            self.step(ReplacementStep::Stage(number, rows)).await.map_err(with_advice)?;
            number = number.next();
        }
        Ok(number)
    }

    async fn step(&self, step: ReplacementStep) -> Result<Version, Error> {
        self.ask(PutBackOrder::Step(Packed(step))).await
    }

    async fn ask<R: DeserializeOwned>(&self, order: PutBackOrder) -> Result<R, Error> {
        self.ask_under(None, order).await
    }

    /// Repeats the order for as long as that may help, since the object takes it only once.
    async fn ask_under<R: DeserializeOwned>(
        &self,
        key: Option<&str>,
        order: PutBackOrder,
    ) -> Result<R, Error> {
        let request =
            PutBackRequest { name: self.name.clone(), birth_site: self.birth_site, order };
        let (began, path) = (Instant::now(), "/v1/admin/put-back");
        loop {
            let answer = match key {
                Some(key) => self.gateway.request_once(key, Method::PUT, path, &request).await,
                None => self.gateway.request(Method::PUT, path, &request).await,
            };
            match answer {
                Err(error) if error.is_passing() && began.elapsed() < PATIENCE => {
                    tokio::time::sleep(super::shards::PAUSE).await;
                }
                answer => return answer,
            }
        }
    }
}
