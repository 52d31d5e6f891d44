//! Compares a release with those that it replaces, for what the record of shapes does not show.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use roost_config::{Bundle, Deploy, PastSpans, ReleaseSpans, RunningSpans, Share, TenantApp};
use roost_sdk::App;
use roost_sdk::shape::Misfit;
use tokio::time::timeout;

use crate::clock;
use crate::control::{Control, release_files, release_loading};
use crate::exec::releases::LoadFailure;
use crate::reply::Problem;

/// Past this the command tries another node, since this one's disk may hang.
const LOADS_WITHIN: Duration = Duration::from_secs(4);

/// A release that is unusable or lost counts as one with no classes, so that it can be replaced.
pub struct Succession {
    live: Arc<App>,
    trial: Option<(Share, Arc<App>)>,
    next: Arc<App>,
    /// If that is a trial.
    next_share: Option<Share>,
}

impl Succession {
    pub async fn of(
        node: &Control,
        tenant: &str,
        app: &TenantApp,
        deploy: &Deploy,
    ) -> Result<Self, Problem> {
        let load = async |bundle: Option<&Bundle>| {
            let Some(bundle) = bundle else { return Ok(Arc::default()) };
            load_if_usable(node, tenant, bundle).await.map(Option::unwrap_or_default)
        };
        let on_trial = load(app.trial.as_ref().map(|it| &it.bundle)).await?;
        Ok(Self {
            live: load(app.live.as_ref()).await?,
            trial: app.trial.as_ref().map(|it| (it.share(), on_trial)),
            next: load(Some(&deploy.bundle)).await?,
            next_share: (deploy.percent < 100)
                .then(|| Share { release: deploy.bundle.id(), percent: deploy.percent }),
        })
    }

    fn running(&self) -> impl Iterator<Item = &Arc<App>> {
        [&self.live].into_iter().chain(self.trial.iter().map(|it| &it.1))
    }

    pub fn check_keys(&self) -> Result<(), Misfit> {
        let next = self.next.description();
        self.running().try_for_each(|it| it.description().check_keys_of(&next))
    }

    pub fn spans_cut_short(&self) -> PastSpans {
        let trial = self.trial.as_ref().map(|(share, it)| (share.clone(), spans_in(it)));
        let now = RunningSpans { live: spans_in(&self.live), trial };
        let next = match (self.next_share.clone(), spans_in(&self.next)) {
            (Some(share), next) => {
                RunningSpans { live: now.live.clone(), trial: Some((share, next)) }
            }
            (None, live) => RunningSpans { live, trial: None },
        };
        now.cut_short_by(&next, clock::wall())
    }
}

/// `None` if the release is unusable or lost.
pub async fn spans_of(
    node: &Control,
    tenant: &str,
    bundle: &Bundle,
) -> Result<Option<ReleaseSpans>, Problem> {
    Ok(load_if_usable(node, tenant, bundle).await?.as_deref().map(spans_in))
}

fn spans_in(app: &App) -> ReleaseSpans {
    app.classes().map(|it| (it.name.into(), it.expire_after.unwrap_or(Duration::MAX))).collect()
}

async fn load_if_usable(
    node: &Control,
    tenant: &str,
    bundle: &Bundle,
) -> Result<Option<Arc<App>>, Problem> {
    let loaded = timeout(LOADS_WITHIN, release_loading::load(node, tenant, bundle)).await;
    match loaded
        .map_err(|_| Problem::new(503, "unavailable", "this node is still loading a release"))?
    {
        Err(why @ LoadFailure::NoFiles(_)) if !is_lost(node, bundle).await? => {
            Err(Problem::new(503, "unavailable", why))
        }
        loaded => Ok(loaded.ok().map(|it| it.declared)),
    }
}

async fn is_lost(node: &Control, bundle: &Bundle) -> Result<bool, Problem> {
    let stored =
        try_join_all(bundle.0.values().map(|hash| release_files::want(node, hash))).await?;
    Ok(stored.contains(&false))
}
