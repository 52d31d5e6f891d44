//! `roost failed`: the messages, timers, callbacks and effects whose last try failed, in the whole
//! cluster.

use std::collections::BTreeMap;
use std::fmt::{self, Display};

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use roost_client::{Client, Error, Method};
use roost_config::DEFAULT_TENANT;
use roost_core::owner::backup::Filter;
use roost_core::owner::{FailedOrder, FailedPage, FailedReport};
use roost_node::admin::failed::Query;
use roost_node::control::catalog::Name;
use roost_node::exec::blocks;
use roost_sdk::failed::{Cause, Kind};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Batch, Catalog};
use crate::output::{self, Table, date, printable};
use crate::remote::{Gateways, Remote, Targeted};
use crate::status::Outage;

const CALLS_AT_ONCE: usize = 32;
/// `show` has the rest.
const LISTED_ERROR_CHARS: usize = 80;

#[derive(clap::Subcommand)]
pub enum Action {
    /// List failed work, oldest first
    List {
        #[command(flatten)]
        scope: Scope,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Show one piece of failed work, with its arguments and its whole error
    Show {
        /// The class of the object that has the work
        class: String,
        /// The object's id
        id: String,
        /// As `list` shows it
        number: u64,
        /// The object's tenant
        #[arg(long, default_value = DEFAULT_TENANT)]
        tenant: String,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Try failed work now. An effect that has used up its attempts gets them all again
    Retry(Choice),
    /// Drop failed work for good. The callback of a message or an effect hears that it failed
    Discard(Choice),
}

#[derive(clap::Args)]
pub struct Scope {
    /// The class of the object that has the work. For a message, that is its receiver
    class: Option<String>,
    /// The object's id
    id: Option<String>,
    /// Whose objects [default: every tenant's, or with an id `default`]
    #[arg(long)]
    tenant: Option<String>,
}

#[derive(clap::Args)]
pub struct Choice {
    #[command(flatten)]
    scope: Scope,
    /// As `list` shows it
    #[arg(required_unless_present = "all")]
    number: Option<u64>,
    /// All that `list` shows for the same class, id and tenant. `retry` leaves out refused sends
    #[arg(long, conflicts_with = "number")]
    all: bool,
}

#[derive(Serialize)]
struct Entry {
    #[serde(flatten)]
    object: Name,
    #[serde(flatten)]
    work: FailedReport,
    /// One that knows the way to the object, even if its registrar is down.
    #[serde(skip)]
    gateway: Client,
}

impl Entry {
    fn is_refused_send(&self) -> bool {
        (self.work.kind, self.work.cause) == (Kind::Message, Cause::Errored)
    }
}

pub async fn run(args: Targeted<Action>) -> Result<()> {
    let (remote, outage) = Outage::connect(args.target).await?;
    let is_of_one_object = match &args.action {
        Action::Show { .. } => true,
        Action::List { scope, .. }
        | Action::Retry(Choice { scope, .. })
        | Action::Discard(Choice { scope, .. }) => scope.id.is_some(),
    };
    act(args.action, &remote, &outage).await?;
    if is_of_one_object { Ok(()) } else { outage.require_none() }
}

async fn act(action: Action, remote: &Remote, outage: &Outage) -> Result<()> {
    match action {
        Action::List { scope, json } => {
            let entries = scope.list(remote, outage).await?;
            if json { output::print_json(&entries) } else { output::print(&List(entries)) }
        }
        Action::Show { class, id, number, tenant, json } => {
            let (object, gateway) = (Name { tenant, class, id }, remote.client()?);
            let work = order(&gateway, &object, FailedOrder::Show(number)).await?;
            let entry = Entry { object, work, gateway };
            if json { output::print_json(&entry) } else { output::print(&entry) }
        }
        Action::Retry(Choice { scope, all: true, .. }) => {
            // A refused send would apply after its sender's later messages, so each must be named.
            let entries = scope.list(remote, outage).await?.into_iter();
            let (refused, others): (Vec<_>, _) = entries.partition(Entry::is_refused_send);
            print_retried(retry_all(others).await?, refused.len())
        }
        Action::Retry(choice) => {
            print_retried(choice.order_each(remote, outage, FailedOrder::Retry).await?, 0)
        }
        Action::Discard(choice) => {
            let count = choice.order_each(remote, outage, FailedOrder::Discard).await?;
            output::print(&format_args!("Discarded {count}.\n"))
        }
    }
}

fn print_retried(count: usize, refused_sends: usize) -> Result<()> {
    output::print(&format_args!("Retrying {count}. What fails again stays listed.\n"))?;
    if refused_sends > 0 {
        let why = "a refused send is retried only by its number";
        output::print(&format_args!("Left out {refused_sends}, since {why}.\n"))?;
    }
    Ok(())
}

async fn order<R: DeserializeOwned>(
    client: &Client,
    object: &Name,
    order: FailedOrder,
) -> Result<R, Error> {
    client.request(Method::PUT, "/v1/admin/failed", &Query { object: object.clone(), order }).await
}

impl Scope {
    fn object(&self) -> Option<Name> {
        let tenant = self.tenant.as_deref().unwrap_or(DEFAULT_TENANT).to_owned();
        Some(Name { tenant, class: self.class.clone()?, id: self.id.clone()? })
    }

    async fn objects(&self, remote: &Remote, outage: &Outage) -> Result<BTreeMap<Name, Client>> {
        self.tenant.iter().try_for_each(|tenant| remote.config.require_tenant_ever(tenant))?;
        if let Some(object) = self.object() {
            return Ok([(object, remote.client()?)].into());
        }
        let filter = Filter { tenant: self.tenant.clone(), class: self.class.clone() };
        // Two shards may each name an object that moves meanwhile.
        let (mut objects, gateways) = (BTreeMap::new(), Gateways::new(remote));
        for batch in Catalog::gather_failing(remote, outage, &filter).await?.batches() {
            let Batch { node, names } = batch?;
            let gateway = gateways.near(node)?;
            objects.extend(names.into_iter().map(|name| (name, gateway.clone())));
        }
        Ok(objects)
    }

    async fn list(&self, remote: &Remote, outage: &Outage) -> Result<Vec<Entry>> {
        let lists = stream::iter(self.objects(remote, outage).await?).map(list_object);
        let mut entries: Vec<_> = lists.buffered(CALLS_AT_ONCE).try_concat().await?;
        entries.sort_by_key(|entry| entry.work.since);
        Ok(entries)
    }
}

async fn list_object((object, gateway): (Name, Client)) -> Result<Vec<Entry>> {
    let (mut entries, mut next) = (Vec::new(), Some(0));
    while let Some(after) = next {
        let page = order(&gateway, &object, FailedOrder::List { after }).await;
        let page: FailedPage = page.with_context(|| printable(&format!("cannot ask {object}")))?;
        let entry = |work| Entry { object: object.clone(), work, gateway: gateway.clone() };
        entries.extend(page.work.into_iter().map(entry));
        next = page.more_after;
    }
    Ok(entries)
}

impl Choice {
    /// Returns how many pieces of work got the order.
    async fn order_each(
        &self,
        remote: &Remote,
        outage: &Outage,
        of: fn(u64) -> FailedOrder,
    ) -> Result<usize> {
        if let (Some(object), Some(number)) = (self.scope.object(), self.number) {
            order::<()>(&remote.client()?, &object, of(number)).await?;
            return Ok(1);
        }
        order_all(self.scope.list(remote, outage).await?, of).await
    }
}

/// Retries the work that these blocks may have put off, and counts it.
pub async fn retry_crashed(remote: &mut Remote, lifted: &[blocks::Scope]) -> Result<usize> {
    let outage = Outage::find(remote).await?;
    let mut entries = Scope { class: None, id: None, tenant: None }.list(remote, &outage).await?;
    entries.retain(|Entry { object: Name { tenant, class, id }, work, .. }| {
        let handler = match work.kind {
            Kind::Effect => format!("effect({})", work.name),
            _ => format!("{class}.{}", work.name),
        };
        let (tenant, id) = (Some(tenant.clone()), Some(id.clone()));
        let own = blocks::Scope { handler, tenant, id, arguments: None, user: None };
        // A list does not show arguments, so any count as the blocked ones.
        let covers =
            |it: &blocks::Scope| blocks::Scope { arguments: None, ..it.clone() }.contains(&own);
        work.cause == Cause::Crashed && lifted.iter().any(covers)
    });
    retry_all(entries).await
}

/// Only its owner can tell whether a send has been refused since it was listed.
async fn retry_all(entries: Vec<Entry>) -> Result<usize> {
    order_all(entries, FailedOrder::RetryUnlessRefused).await
}

/// Returns how many pieces of work got the order.
async fn order_all(entries: Vec<Entry>, of: fn(u64) -> FailedOrder) -> Result<usize> {
    let give = |Entry { object, work, gateway }| async move {
        match order::<()>(&gateway, &object, of(work.number)).await {
            Ok(()) => Ok(1),
            Err(error) if error.refusal() == Some("no_such_work") => Ok(0),
            Err(error) => bail!("stopped at {}: {error}", printable(&object.to_string())),
        }
    };
    let counts = stream::iter(entries).map(give).buffered(CALLS_AT_ONCE);
    counts.try_fold(0, async |sum, count| Ok(sum + count)).await
}

struct List(Vec<Entry>);

impl Display for List {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0.is_empty() {
            return writeln!(f, "There is no failed work.");
        }
        let mut table =
            Table::new(["TENANT", "CLASS", "ID", "NUMBER", "WORK", "CAUSE", "TRIES", "SINCE", ""]);
        for Entry { object: Name { tenant, class, id }, work, .. } in &self.0 {
            let FailedReport { number, kind, name, cause, tries, since, error, .. } = work;
            // A stack may follow, which `roost failed show` has.
            let error = error.lines().next().unwrap_or_default();
            let (work, error) = (format!("{kind} {name}"), format!("{error:.LISTED_ERROR_CHARS$}"));
            table.row([tenant, class, id, number, &work, cause, tries, &date(*since), &error]);
        }
        table.fmt(f)
    }
}

impl Display for Entry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { object, work, .. } = self;
        let next_try = work.next_try.map(|at| date(at).to_string());
        output::write_facts(
            f,
            [
                ("Object", object.to_string()),
                ("Work", format!("{} {}", work.kind, work.name)),
                ("From", work.from.clone().unwrap_or_default()),
                ("Arguments", work.arguments.clone().unwrap_or_default()),
                ("Cause", format!("{}: {}", work.cause, work.error)),
                ("Tries", format!("{}, since {}", work.tries, date(work.since))),
                ("Next try", next_try.unwrap_or_else(|| "none is planned".to_owned())),
            ],
        )
    }
}
