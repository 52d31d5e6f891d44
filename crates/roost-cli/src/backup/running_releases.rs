//! The releases that ran as an export was taken, for the `expireAfter` spans that they had given.
//!
//! An import ends a trial, and the live release too if the tenant keeps its own. As after a deploy,
//! each object keeps its span until its next write. Only loading a release shows its spans, and an export
//! from a store has no node to do that. So the file has the code, and the importing cluster loads it.

use std::time::Duration;

use anyhow::{Context, Result};
use roost_client::Method;
use roost_config::{Bundle, PastSpans, ReleaseSpans, RunningSpans, TenantApp, Trial};
use roost_core::time::Timestamp;
use roost_node::admin::apps;
use roost_sdk::shape::ShapeRecord;
use serde::{Deserialize, Serialize};

use crate::apps::Files;
use crate::remote::Remote;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct RunningReleases {
    pub live: Option<Bundle>,
    pub trial: Option<Trial>,
}

impl RunningReleases {
    pub fn of(app: &TenantApp) -> Self {
        Self { live: app.live.clone(), trial: app.trial.clone() }
    }

    /// Each of their files once, but for the `known` ones. It goes on without a release that it cannot read.
    pub async fn other_files(
        &self,
        known: Option<&Files>,
        download: impl AsyncFn(&Bundle) -> Result<Files>,
    ) -> Vec<Files> {
        let mut others = Vec::new();
        for bundle in self.live.iter().chain(self.trial.iter().map(|it| &it.bundle)) {
            let mut lacking = bundle.clone();
            for had in known.into_iter().chain(&others).map(Files::bundle) {
                lacking.0.retain(|name, hash| had.0.get(name) != Some(hash));
            }
            if !lacking.0.is_empty() {
                match download(&lacking).await {
                    Ok(files) => others.push(files),
                    Err(why) => eprintln!(
                        "Cannot read the release {}: {why:#}. Where it does not run, the objects \
                         that it had will expire only after their next write.",
                        bundle.id()
                    ),
                }
            }
        }
        others
    }

    /// The spans that they gave to the classes of `shapes` up to the `cut`, and that `next` would shorten.
    /// The cluster must have whichever of their files the export has.
    pub async fn spans_cut_short(
        &self,
        (remote, tenant): (&Remote, &str),
        next: &Self,
        shapes: &ShapeRecord,
        cut: Timestamp,
    ) -> Result<PastSpans> {
        // Where a release does not load, the objects stay.
        let each = |span| shapes.all_class_names().map(|it| (it.clone(), span)).collect();
        let then = self.spans((remote, tenant), each(Duration::MAX)).await?;
        let next = next.spans((remote, tenant), each(Duration::ZERO)).await?;
        let mut ended = then.cut_short_by(&next, cut);
        ended.retain(|class| shapes.stored_class(class).is_some());
        Ok(ended)
    }

    async fn spans(
        &self,
        (remote, tenant): (&Remote, &str),
        if_unknown: ReleaseSpans,
    ) -> Result<RunningSpans> {
        let (client, path) = (remote.client()?, apps::path(tenant, "spans"));
        let load = async |bundle: &Bundle| {
            let spans = client.request::<Option<_>>(Method::PUT, &path, bundle).await;
            let failed =
                || format!("cannot learn when the release {} expires objects", bundle.id());
            anyhow::Ok(spans.with_context(failed)?.unwrap_or_else(|| if_unknown.clone()))
        };
        let mut spans = RunningSpans { live: ReleaseSpans::new(), trial: None };
        if let Some(live) = &self.live {
            spans.live = load(live).await?;
        }
        if let Some(trial) = &self.trial {
            spans.trial = Some((trial.share(), load(&trial.bundle).await?));
        }
        Ok(spans)
    }
}
