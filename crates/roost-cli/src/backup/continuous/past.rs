//! One object of a live cluster, and its past in that cluster's backup.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use roost_backup::{Address, Moment, Reader, RunMoment, Unrestorable, Window};
use roost_client::Method;
use roost_config::{ClusterConfig, DEFAULT_TENANT};
use roost_core::ids::ObjectKey;
use roost_core::owner::Inspection;
use roost_core::owner::backup::Exported;
use roost_node::admin::backup::{PutBackOrder, PutBackRequest};
use roost_node::control::catalog::Name;

use super::source::{Keys, When, check_class_names, config_of, mention_repeats};
use crate::doubts::{Doubt, Doubts};
use crate::remote::Remote;
use crate::remote::shipping::{SHIPPING_PATIENCE, SHIPPING_POLL, cluster_time};

#[derive(clap::Args)]
pub struct ObjectArgs {
    /// The object's class, such as seatmap
    class: String,
    /// The object's id
    id: String,
    /// The object's tenant
    #[arg(long, default_value = DEFAULT_TENANT)]
    tenant: String,
    /// The backup's store [default: the one that the cluster is sending to]
    #[arg(long, value_name = "STORE")]
    pub from: Option<Address>,
    #[command(flatten)]
    pub keys: Keys,
}

pub struct Past {
    pub at: RunMoment,
    /// None if there was no such object.
    pub pages: Vec<Exported>,
    pub config: ClusterConfig,
}

impl ObjectArgs {
    pub fn name(&self) -> Name {
        Name { tenant: self.tenant.clone(), class: self.class.clone(), id: self.id.clone() }
    }

    pub fn key(&self) -> Result<ObjectKey> {
        anyhow::ensure!(!self.tenant.starts_with('_'), "that tenant is Roost's own");
        Ok(ObjectKey::new(&self.tenant, &self.class, &self.id)?)
    }

    pub async fn reader(&self, remote: &Remote) -> Result<Reader> {
        self.keys.reader(&store_of(remote, self.from.as_ref())?, remote.dir()).await
    }

    /// With the time now. If the store is named, no cluster need answer.
    pub async fn reader_of(&self, target: roost_client::Target) -> Result<(Reader, Moment)> {
        if let Some(store) = &self.from {
            return Ok((self.keys.reader(store, target.dir.as_deref()).await?, own_time()?));
        }
        let remote = Remote::connect(target).await?;
        Ok((self.reader(&remote).await?, cluster_time(&remote).await?))
    }

    pub async fn past(
        &self,
        reader: Reader,
        when: When,
        now: Moment,
        doubts: &Doubts,
    ) -> Result<Past> {
        let (ref reader, at) = when.resolve(reader, now).await?;
        mention_repeats(reader, at, at).await?;
        let (key, began) = (self.key()?, Instant::now());
        let is_recent = now.since(at).max(at.since(now)) < SHIPPING_PATIENCE;
        let read = async || {
            let found =
                reader.object(&key, at, &config_of(&reader.newest_charter().await?)?.map).await?;
            let config = config_of(&reader.charter(found.charter).await?)?;
            let is_ours = |tenant: &str, class: &str| tenant == self.tenant && class == self.class;
            check_class_names(reader, at, &config, is_ours).await?;
            anyhow::Ok(Past { at: reader.name_of(at), pages: found.pages, config })
        };
        loop {
            let error = match read().await {
                Ok(past) => {
                    print_remarks(reader);
                    doubt_torn_cut(reader, doubts);
                    return doubts.settle().map(|()| past);
                }
                Err(error) => error,
            };
            let may_come = is_recent
                && matches!(
                    error.downcast_ref(),
                    Some(Unrestorable::Ends(..) | Unrestorable::Gap { .. })
                );
            if !may_come || began.elapsed() > SHIPPING_PATIENCE {
                return Err(reader.explain(at, error).await);
            }
            tokio::time::sleep(SHIPPING_POLL).await;
        }
    }
}

pub fn print_remarks(reader: &Reader) {
    reader.remarks().iter().for_each(|remark| eprintln!("Note: {remark}."));
}

pub fn doubt_torn_cut(reader: &Reader, doubts: &Doubts) {
    if let Some([sender, receiver]) = reader.disagreement() {
        let reason = format!(
            "shards {sender} and {receiver} disagree on what had passed between them, as they do once \
             a cluster has lost writes. A message or a moving object may be missing, or there twice"
        );
        doubts.raise(Doubt::TornCut, reason);
    }
}

/// The first time at or after `from` that can be restored, once there is one.
pub async fn wait_for(reader: &Reader, from: Moment, patience: Duration) -> Result<Option<Moment>> {
    let (began, later) = (Instant::now(), Window { from, to: Moment::END });
    while began.elapsed() < patience {
        if let Some(first) = reader.coverage(later).await?.windows.first() {
            return Ok(Some(first.from));
        }
        tokio::time::sleep(SHIPPING_POLL).await;
    }
    Ok(None)
}

/// Gives a recent time its chance to reach the store. Whatever reads that time says if it has not.
pub async fn wait_if_recent(reader: &Reader, at: Moment, now: Moment) -> Result<()> {
    let at = at.min(now);
    wait_for(reader, at, SHIPPING_PATIENCE.saturating_sub(now.since(at))).await.map(drop)
}

pub fn store_of(remote: &Remote, named: Option<&Address>) -> Result<Address> {
    let store = named.cloned().or(remote.config.backup().plan.map(|plan| plan.store));
    store.context(
        "no backup is running: see `roost backup start`, or name an earlier one with --from",
    )
}

pub fn own_time() -> Result<Moment> {
    Ok(Moment(0).plus(std::time::UNIX_EPOCH.elapsed()?))
}

pub async fn inspect(remote: &Remote, name: &Name) -> Result<Inspection> {
    let request =
        PutBackRequest { name: name.clone(), birth_site: None, order: PutBackOrder::Inspect };
    Ok(remote.client()?.request(Method::PUT, "/v1/admin/put-back", &request).await?)
}
