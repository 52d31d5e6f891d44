//! The deployed apps in an export: what they have stored, and the code that reads it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail};
use roost_core::owner::backup::Filter;
use roost_node::config::{AppChange, Bundle, ClassNames, ClusterConfig, ConfigChange};
use roost_sdk::shape::ShapeRecord;
use serde::{Deserialize, Serialize};

use super::put_back::Options;
use crate::apps::{Files, Rollout, class_names};
use crate::remote::Remote;

/// By tenant.
pub type ExportedApps = BTreeMap<String, ExportedApp>;

#[derive(Serialize, Deserialize)]
pub struct ExportedApp {
    pub shapes: ShapeRecord,
    /// Of the live release. A file of one class has none.
    files: Option<Files>,
    /// It has those of retired classes too, whose objects stay.
    names: ClassNames,
}

impl ExportedApp {
    pub fn has_class(&self, class: &str) -> bool {
        self.names.is_own(class)
    }
}

/// A partial export goes on without a release whose files are in the shards that it lacks.
pub async fn gather(
    config: &ClusterConfig,
    filter: &Filter,
    is_partial: bool,
    download: impl AsyncFn(&Bundle) -> Result<Files>,
) -> Result<ExportedApps> {
    let mut apps = ExportedApps::new();
    for (tenant, app) in &config.apps {
        let is_left_out = filter.tenant.as_ref().is_some_and(|only| only != tenant);
        if is_left_out || app.shapes == ShapeRecord::default() {
            continue;
        }
        let (mut shapes, mut files) = (app.shapes.clone(), None);
        match (&filter.class, &app.live) {
            (Some(class), _) => shapes.keep_only_class(class),
            (None, Some(live)) => {
                let failed = || format!("cannot read the release of `{tenant}`");
                match download(live).await.with_context(failed) {
                    Ok(all) => files = Some(all),
                    Err(why) if is_partial => {
                        eprintln!("{why:#}. Deploy it before you import this.")
                    }
                    Err(why) => return Err(why),
                }
            }
            (None, None) => {}
        }
        apps.insert(tenant.clone(), ExportedApp { shapes, files, names: app.names.clone() });
    }
    Ok(apps)
}

/// Retires what `--retire` names in the apps. Returns the options without those names.
pub fn retire_in(apps: &mut ExportedApps, options: &Options) -> Options {
    let mut rest = options.clone();
    rest.retire.retain(|name| {
        apps.values_mut().map(|it| it.shapes.retire(name)).filter(|&it| it).count() == 0
    });
    rest
}

/// Fails unless compiled-in code would run each of the file's objects that such code has written.
pub fn check_compiled_in(
    remote: &Remote,
    apps: &ExportedApps,
    classes: &BTreeSet<(String, String)>,
) -> Result<()> {
    let is_deployed = |tenant, class| apps.get(tenant).is_some_and(|it| it.has_class(class));
    let mut compiled = classes.iter().filter(|(tenant, class)| !is_deployed(tenant, class));
    compiled.try_for_each(|(tenant, class)| {
        class_names::require_compiled_in(&remote.config, tenant, class)
    })
}

/// Deploys the file's release for each tenant that has none, and holds every other to the file's shapes.
pub async fn restore(remote: &mut Remote, apps: &ExportedApps, options: &Options) -> Result<()> {
    for (tenant, ExportedApp { shapes, files, .. }) in apps {
        // The file then has none of the tenant's objects, or it would have been refused.
        if remote.config.require_tenant(tenant).is_err() {
            continue;
        }
        Rollout::check_cluster(remote, tenant)?;
        let has_none = remote.config.apps.get(tenant).is_none_or(|it| it.live.is_none());
        let mut deployed = None;
        if let Some(files) = files.as_ref().filter(|_| has_none) {
            let id = files.bundle().id();
            if options.dry_run {
                println!("Would deploy the release {id} for `{tenant}`.");
                continue;
            }
            let bundle = files.upload(remote, tenant).await?;
            let rollout = Rollout { tenant, bundle, percent: 100, is_rollback: false };
            deployed = Some(rollout.carry_out(remote).await?);
            eprintln!("Deployed the release {id} for `{tenant}`.");
        }
        admit(remote, tenant, shapes.clone(), options).await?;
        if let Some(lacks) = deployed.and_then(|it| it.lacks(remote, tenant)) {
            eprintln!("{lacks}");
        }
    }
    Ok(())
}

/// Fails if the tenant's release would misread the file. Later releases are then held to it too.
pub async fn admit(
    remote: &mut Remote,
    tenant: &str,
    shapes: ShapeRecord,
    options: &Options,
) -> Result<()> {
    let ours = remote.config.apps.get(tenant).map(|it| it.shapes.clone()).unwrap_or_default();
    let mut with_the_file = ours.clone();
    if let Err(misfit) = with_the_file.import(&shapes) {
        bail!("{misfit}. To retire what only the file has, import it with `--retire NAME`");
    }
    if options.dry_run || with_the_file == ours {
        return Ok(());
    }
    let contested = class_names::contested(&remote.config, tenant, shapes.class_names());
    class_names::take(remote, tenant, &contested).await?;
    let change = AppChange::Import(shapes.into());
    remote.propose(ConfigChange::App { tenant: tenant.into(), change }).await
}
