//! Compares a release with those that it replaces, for what the record of shapes does not show.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use roost_sdk::App;
use roost_sdk::runtime::Classes;
use roost_sdk::shape::Misfit;

use super::{release_files, release_loading};
use crate::client::Problem;
use crate::config::{Bundle, Deploy, PastSpan, PastSpans, Share, TenantApp};
use crate::releases::LoadFailure;
use crate::{Handle, clock};

/// A release that is unusable or lost counts as one with no classes, so that it can be replaced.
pub struct Succession {
    live: Arc<App>,
    trial: Option<(Share, Arc<App>)>,
    next: Arc<App>,
    is_trial: bool,
}

impl Succession {
    pub async fn of(
        node: &Handle,
        tenant: &str,
        app: &TenantApp,
        deploy: &Deploy,
    ) -> Result<Self, Problem> {
        let load = async |bundle: Option<&Bundle>| {
            let Some(bundle) = bundle else { return Ok(Arc::default()) };
            match release_loading::load(node, tenant, bundle).await {
                Err(why @ LoadFailure::NoFiles(_)) if !is_lost(node, bundle).await? => {
                    Err(Problem::new(503, "unavailable", why))
                }
                loaded => Ok(loaded.unwrap_or_default()),
            }
        };
        let on_trial = load(app.trial.as_ref().map(|it| &it.bundle)).await?;
        Ok(Self {
            live: load(app.live.as_ref()).await?,
            trial: app.trial.as_ref().map(|it| (it.share(), on_trial)),
            next: load(Some(&deploy.bundle)).await?,
            is_trial: deploy.percent < 100,
        })
    }

    fn running(&self) -> impl Iterator<Item = &Arc<App>> {
        [&self.live].into_iter().chain(self.trial.iter().map(|it| &it.1))
    }

    pub fn check_keys(&self) -> Result<(), Misfit> {
        let next = self.next.description();
        self.running().try_for_each(|it| it.description().check_keys_of(&next))
    }

    /// The present spans of each class of which some object is about to get a shorter one. A class
    /// that is dropped may come back with any span, so that counts too if `with_dropped`.
    pub fn spans_cut_short(&self, with_dropped: bool) -> PastSpans {
        let classes =
            BTreeSet::from_iter(self.running().flat_map(|it| it.classes()).map(|it| it.name));
        let mut ended = PastSpans::default();
        for class in classes {
            let span_in = |app: &App| Some(app.class(class)?.expire_after.unwrap_or(Duration::MAX));
            let trial =
                self.trial.as_ref().and_then(|(share, it)| Some((share.clone(), span_in(it)?)));
            let span = span_in(&self.live).or(trial.as_ref().map(|it| it.1));
            let past = PastSpan { until: clock::wall(), span: span.expect("one has it"), trial };
            let staying = span_in(&self.live).filter(|_| self.is_trial);
            let shortest = span_in(&self.next).into_iter().chain(staying).min();
            if shortest.map_or(with_dropped, |it| it < past.longest()) {
                ended.add(class, past);
            }
        }
        ended
    }
}

async fn is_lost(node: &Handle, bundle: &Bundle) -> Result<bool, Problem> {
    let stored =
        try_join_all(bundle.0.values().map(|hash| release_files::want(node, hash))).await?;
    Ok(stored.contains(&false))
}
