//! The deployed apps in an export: what they have stored, and the code that reads it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Not;

use anyhow::{Context, Result, ensure};
use roost_config::{AppChange, Bundle, ClassNames, ClusterConfig, ConfigChange, PastSpans};
use roost_core::ids::NodeId;
use roost_core::owner::backup::Filter;
use roost_core::time::Timestamp;
use roost_sdk::old_sdk::OldSdk;
use roost_sdk::shape::ShapeRecord;
use serde::{Deserialize, Serialize};

use super::put_back::Options;
use super::running_releases::RunningReleases;
use crate::apps::{Files, Purpose, Rollout, changes, class_names};
use crate::remote::Remote;

/// By tenant.
pub type ExportedApps = BTreeMap<String, ExportedApp>;

#[derive(Default, Serialize, Deserialize)]
pub struct ExportedApp {
    pub shapes: ShapeRecord,
    /// Of the live release. A file of one class has none.
    files: Option<Files>,
    /// Only 0.3.0 reads this.
    names: ClassNames,
    #[serde(default, skip_serializing_if = "PastSpans::is_empty")]
    past_spans: PastSpans,
    /// Release 0.3.0 does not say.
    running: Option<RunningReleases>,
    /// What those have besides `files`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    other_files: Vec<Files>,
    /// It had a live release, which a partial export could not read.
    #[serde(default, skip_serializing_if = "Not::not")]
    lacks_release: bool,
    #[serde(default, skip_serializing_if = "Not::not")]
    pub is_of_removed_tenant: bool,
}

impl ExportedApp {
    pub fn has_class(&self, class: &str) -> bool {
        self.shapes.stored_class(class).is_some()
    }

    /// A file from release 0.3.0 names no trial, and with `--class` no release at all.
    pub fn has_unknown_spans(&self) -> bool {
        self.running.is_none() && self.shapes.all_class_names().next().is_some()
    }

    /// Whether the cluster has had its classes, and has a release if it has one.
    pub fn is_in(&self, config: &ClusterConfig, tenant: &str) -> bool {
        let has_had = |class: &String| config.apps.get(tenant).is_some_and(|it| it.owns(class));
        self.shapes.all_class_names().all(has_had) && self.release_for(config, tenant).is_none()
    }

    /// What keeps the spans that its objects had been given, once the `next` releases run them.
    async fn spans_change(
        &self,
        (remote, tenant): (&Remote, &str),
        next: &RunningReleases,
        cut: Timestamp,
    ) -> Result<Option<AppChange>> {
        let only_live =
            || RunningReleases { live: self.files.as_ref().map(Files::bundle), trial: None };
        let (then, mut spans) =
            (self.running.clone().unwrap_or_else(only_live), self.past_spans.clone());
        if then.live.is_some() && then != *next {
            for files in self.files.iter().chain(&self.other_files) {
                files.upload(remote, tenant).await?;
            }
            spans.extend(&then.spans_cut_short((remote, tenant), next, &self.shapes, cut).await?);
        }
        Ok((!spans.is_empty()).then_some(AppChange::ImportSpans(spans)))
    }

    /// `None` if the tenant has a release, which it then keeps.
    fn release_for(&self, config: &ClusterConfig, tenant: &str) -> Option<&Files> {
        self.files.as_ref().filter(|_| !has_release(config, tenant))
    }
}

fn has_release(config: &ClusterConfig, tenant: &str) -> bool {
    config.apps.get(tenant).is_some_and(|it| it.live.is_some())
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
        let (mut shapes, mut files, mut lacks_release) = (app.shapes.clone(), None, false);
        match (&filter.class, &app.live) {
            (Some(class), _) => shapes.keep_only_class(class),
            (None, Some(live)) => {
                let failed = || format!("cannot read the release of `{tenant}`");
                match download(live).await.with_context(failed) {
                    Ok(all) => files = Some(all),
                    Err(why) if is_partial => {
                        eprintln!("{why:#}. Deploy it before you import this.");
                        lacks_release = true;
                    }
                    Err(why) => return Err(why),
                }
            }
            (None, None) => {}
        }
        let (names, past_spans) = (app.names.clone(), app.past_spans.clone());
        let is_of_removed_tenant = config.require_tenant(tenant).is_err();
        let has_classes = shapes.all_class_names().next().is_some();
        let running = has_classes.then(|| RunningReleases::of(app));
        let other_files = match &running {
            Some(running) => running.other_files(files.as_ref(), &download).await,
            None => Vec::new(),
        };
        let app = ExportedApp {
            shapes,
            files,
            names,
            past_spans,
            running,
            other_files,
            lacks_release,
            is_of_removed_tenant,
        };
        apps.insert(tenant.clone(), app);
    }
    Ok(apps)
}

/// All that a plain export needs.
pub fn shapes_alone(config: &ClusterConfig) -> ExportedApps {
    let apps = config.apps.iter().map(|(tenant, app)| (tenant.clone(), app.shapes.clone()));
    apps.map(|(tenant, shapes)| (tenant, ExportedApp { shapes, ..Default::default() })).collect()
}

/// Retires what `--retire` names in the apps. Returns the options without those names.
pub fn retire_in(apps: &mut ExportedApps, options: &Options) -> Options {
    let mut rest = options.clone();
    rest.retire.retain(|name| {
        apps.values_mut()
            .map(|it| super::shapes::retire(&mut it.shapes, name))
            .filter(|&it| it)
            .count()
            == 0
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

/// Fails if [`restore`] would.
pub async fn check(
    remote: &Remote,
    apps: &ExportedApps,
    cut: Timestamp,
    options: &Options,
) -> Result<()> {
    for (tenant, app) in apps {
        if let (Some(rollout), _) =
            rehearse(remote, tenant, app, cut).await.with_context(|| cannot_restore(tenant))?
            && options.dry_run
        {
            println!("Would deploy the release {} for `{tenant}`.", rollout.bundle.id());
        }
    }
    Ok(())
}

fn cannot_restore(tenant: &str) -> String {
    format!("cannot restore the app of `{tenant}`")
}

/// Deploys the file's release for each tenant that has none, and holds every other to the file's shapes.
pub async fn restore(
    remote: &mut Remote,
    apps: &ExportedApps,
    cut: Timestamp,
    options: &Options,
) -> Result<()> {
    for (tenant, app) in apps {
        let rehearsed = rehearse(remote, tenant, app, cut).await;
        let (rollout, spans_change) = rehearsed.with_context(|| cannot_restore(tenant))?;
        let mut deployed = None;
        if let Some(rollout) = rollout {
            let id = rollout.bundle.id();
            deployed = Some(rollout.carry_out(remote).await?);
            eprintln!("Deployed the release {id} for `{tenant}`.");
        }
        // A deploy is not in this command's list of changes, which says what releases have had.
        remote.config = remote.agreed_config().await?;
        admit(remote, tenant, app.shapes.clone(), options).await?;
        let is_stopped = Rollout::live_has_old_sdk(remote, tenant).await;
        if let Some(change) = spans_change {
            let behind = changes::make(remote, tenant, change).await?;
            if !is_stopped {
                require_silent(remote, behind).await?;
            }
        }
        if is_stopped {
            eprintln!("The app of `{tenant}` gets 503, since {OldSdk}.");
        }
        if let Some(lacks) = deployed.and_then(|it| it.lacks(remote, tenant)) {
            eprintln!("{lacks}");
        }
    }
    Ok(())
}

/// A node that lacks the file's spans would expire its objects by shorter ones. A silent node leads no
/// shard, and runs none that has had a later change of the app than it has.
async fn require_silent(remote: &Remote, behind: Vec<NodeId>) -> Result<()> {
    let reports = remote.reports_of(behind).await;
    let running = Vec::from_iter(reports.iter().filter(|it| it.1.is_ok()).map(|it| it.0));
    ensure!(
        running.is_empty(),
        "{} could expire the file's objects early, having yet to load the app's last change. Run this \
         again once `roost releases` shows no node behind, or stop those",
        remote.names(&running)
    );
    Ok(())
}

/// Only loading a release shows what it stores, so even a dry run uploads its files.
async fn rehearse<'a>(
    remote: &Remote,
    tenant: &'a str,
    app: &ExportedApp,
    cut: Timestamp,
) -> Result<(Option<Rollout<'a>>, Option<AppChange>)> {
    remote.config.require_tenant(tenant)?;
    ensure!(
        !app.lacks_release || has_release(&remote.config, tenant),
        "its release was in the shards that the file lacks. Deploy it first"
    );
    let (mut supposed, mut rollout) = (remote.config.clone(), None);
    if let Some(files) = app.release_for(&remote.config, tenant) {
        let bundle = files.upload(remote, tenant).await?;
        let rollout =
            rollout.insert(Rollout { tenant, bundle, percent: 100, purpose: Purpose::Import });
        supposed = rollout.rehearse(remote).await?;
    } else {
        check_keys(remote, tenant, app).await?;
    }
    let next = supposed.apps.get(tenant).map(RunningReleases::of).unwrap_or_default();
    let spans_change = app.spans_change((remote, tenant), &next, cut).await?;
    if let Some(change) = spans_change.clone() {
        supposed.with_proposal(&ConfigChange::App { tenant: tenant.into(), change })?;
    }
    shapes_change(remote, supposed, tenant, app.shapes.clone()).await?;
    Ok((rollout, spans_change))
}

/// A record lacks the keys of any release that it first saw before wire 7, so this compares the file's
/// release itself with a tenant's own that has a higher schema.
async fn check_keys(remote: &Remote, tenant: &str, app: &ExportedApp) -> Result<()> {
    let Some(ours) = remote.config.apps.get(tenant) else { return Ok(()) };
    let schema = |shapes: &ShapeRecord, class: &str| shapes.stored_class(class).map(|it| it.schema);
    let mut classes = app.shapes.all_class_names();
    let has_risen = classes.any(|it| schema(&app.shapes, it) < schema(&ours.shapes, it));
    let (Some(files), Some(live), true) = (&app.files, &ours.live, has_risen) else {
        return Ok(());
    };
    let theirs = Rollout::describe(remote, tenant, &files.upload(remote, tenant).await?).await?;
    Ok(theirs.check_keys_of(&Rollout::describe(remote, tenant, live).await?)?)
}

/// Fails if the tenant's release would misread the file. Later releases are then held to it too.
pub async fn admit(
    remote: &mut Remote,
    tenant: &str,
    shapes: ShapeRecord,
    options: &Options,
) -> Result<()> {
    let contested = class_names::contested(&remote.config, tenant, shapes.all_class_names());
    let change = shapes_change(remote, remote.config.clone(), tenant, shapes.clone()).await?;
    if options.dry_run {
        return Ok(());
    }
    if let Some(change) = change {
        class_names::take(remote, tenant, &contested, async |it| it.propose(change).await).await?;
    }
    let releases = remote.config.changes_after(0).iter().filter_map(|change| match change {
        ConfigChange::App { tenant: its, change: AppChange::Deploy(it) } if its == tenant => {
            it.description.as_ref()
        }
        _ => None,
    });
    for path in shapes.arguments_retired_beside(releases) {
        if remote.config.apps.get(tenant).is_some_and(|it| it.shapes.requires_argument(&path)) {
            changes::make(remote, tenant, AppChange::Retire(path)).await?;
        }
    }
    Ok(())
}

/// The change that adds the shapes to `config`, unless it has them. Fails if that would be refused.
async fn shapes_change(
    remote: &Remote,
    mut config: ClusterConfig,
    tenant: &str,
    mut shapes: ShapeRecord,
) -> Result<Option<ConfigChange>> {
    if let Some(app) = config.apps.get(tenant)
        && let Some(live) = Rollout::describe_live(remote, tenant, app).await
    {
        shapes.recognize(&live);
    }
    let ours = config.apps.get(tenant).map(|it| it.shapes.clone()).unwrap_or_default();
    let with_the_file = super::shapes::with_file(&ours, &shapes)?;
    if with_the_file == ours {
        return Ok(None);
    }
    let contested = class_names::contested(&config, tenant, shapes.all_class_names());
    class_names::check(remote, tenant, &contested).await?;
    class_names::suppose_taken(&mut config, tenant, &contested)?;
    let change = AppChange::Import(shapes.into());
    let change = ConfigChange::App { tenant: tenant.into(), change };
    config.with_proposal(&change)?;
    Ok(Some(change))
}
