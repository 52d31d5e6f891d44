//! The app that each tenant has deployed, as the cluster has agreed it.
//!
//! A change's place in the ledger is its deploy number. So every node that has one number runs each
//! object with the same release, and holds it to the same record of shapes.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use ring::digest::{SHA256, digest};
use roost_core::time::Timestamp;
use roost_sdk::runtime::DeployNumber;
use roost_sdk::shape::{Description, ShapeRecord};
use serde::{Deserialize, Serialize};

use super::{Claim, ClassNames, ClusterConfig, ConfigChange, PastSpans, Share};

/// How far back `roost rollback` can go.
const EARLIER_KEPT: usize = 20;
const ID_DIGITS: usize = 12;
const OVERTAKEN: &str = "the app changed meanwhile; run the command again";

/// The files of a release, by name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Bundle(pub BTreeMap<String, FileHash>);

/// SHA-256, in lower-case hex. It names a file on each node, so nothing else is accepted.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct FileHash(String);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TenantApp {
    /// Of its last change.
    pub deploy: DeployNumber,
    pub shapes: ShapeRecord,
    pub names: ClassNames,
    /// `None` until the first deploy.
    pub live: Option<Bundle>,
    pub trial: Option<Trial>,
    /// Those that were live before, oldest first.
    pub earlier: Vec<Bundle>,
    /// Those that a rollback has gone back past, oldest first. From wire version 7 on.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub undone: Vec<Bundle>,
    /// How often its secrets have changed. They are never in the configuration.
    pub secret_changes: u64,
    #[serde(default, skip_serializing_if = "PastSpans::is_empty")]
    pub past_spans: PastSpans,
    /// By the id of each release above: its last deploy or rollback, if that has said whose it was.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub authors: BTreeMap<String, Author>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Author {
    /// The subject of their token. It is empty if they needed none.
    pub name: String,
    pub at: Timestamp,
}

/// A release that some objects run in place of the live one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trial {
    pub bundle: Bundle,
    pub percent: u8,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AppChange {
    Deploy(Box<Deploy>),
    /// A class, field, property or method that releases may leave out.
    Retire(String),
    /// The shapes of an export, or news of members that no shape shows.
    Import(Box<ShapeRecord>),
    /// Has nodes read the secrets again. The ledger takes an equal change for a repeat, hence the nonce.
    NewSecrets {
        nonce: u64,
    },
    /// A step towards the names of compiled-in classes. `None` gives them up.
    Claim {
        /// As in a deploy.
        after: DeployNumber,
        classes: Vec<String>,
        claim: Option<Claim>,
    },
    /// Those of an export, before its objects come in. From wire version 7 on.
    ImportSpans(PastSpans),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Deploy {
    /// The app's last change when this one was worked out. It holds only if none has followed.
    pub after: DeployNumber,
    pub bundle: Bundle,
    /// Left out if it would not change the record, since the ledger keeps every change.
    pub description: Option<Description>,
    /// Of the objects. At 100 the release is live, and otherwise on trial.
    pub percent: u8,
    pub is_rollback: bool,
    /// The spans that it cuts short. The node that records it fills this in. From wire version 7 on.
    #[serde(default, skip_serializing_if = "PastSpans::is_empty")]
    pub ends: PastSpans,
    /// That node fills this in too. From wire version 8 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub author: Option<Author>,
    /// An import of 0.5.0 makes it, and has yet to shut the tenant. No node takes such a deploy now.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub precedes_import: bool,
}

impl FileHash {
    pub fn of(contents: &[u8]) -> Self {
        Self(digest(&SHA256, contents).as_ref().iter().map(|byte| format!("{byte:02x}")).collect())
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for FileHash {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let is_hex = text.bytes().all(|it| matches!(it, b'0'..=b'9' | b'a'..=b'f'));
        let is_hash = is_hex && text.len() == 2 * SHA256.output_len();
        is_hash.then_some(Self(text)).ok_or("that is not a SHA-256 hash in hex")
    }
}

impl Bundle {
    /// What operators know the release by.
    pub fn id(&self) -> String {
        let hash = FileHash::of(&serde_json::to_vec(self).expect("its keys are strings"));
        hash.0[..ID_DIGITS].into()
    }
}

impl Trial {
    pub fn share(&self) -> Share {
        Share { release: self.bundle.id(), percent: self.percent }
    }
}

impl TenantApp {
    pub fn running(&self) -> impl Iterator<Item = &Bundle> {
        self.live.iter().chain(self.trial.iter().map(|it| &it.bundle))
    }

    /// Those that have been live, and that a rollback can reach.
    pub fn former(&self) -> impl Iterator<Item = &Bundle> {
        self.earlier.iter().chain(&self.undone)
    }

    /// Of each release that runs, or that a rollback can reach.
    pub fn files(&self) -> impl Iterator<Item = &FileHash> {
        self.running().chain(self.former()).flat_map(|bundle| bundle.0.values())
    }

    /// Whether the deploy brings no new release: it rolls back, or ends, widens or narrows a trial.
    pub fn has_admitted(&self, deploy: &Deploy) -> bool {
        self.running().any(|it| *it == deploy.bundle)
            || deploy.is_rollback && self.former().any(|it| *it == deploy.bundle)
    }

    /// Keeps what a rollback has taken off `earlier`, within the same limit.
    fn keep_undone(&mut self, before: &Self, deploy: &Deploy) {
        let left = before.earlier.iter().chain(&before.live).skip(self.earlier.len());
        for bundle in left.filter(|_| deploy.is_rollback) {
            self.undone.retain(|it| it != bundle);
            self.undone.push(bundle.clone());
        }
        self.undone.retain(|it| self.live.as_ref() != Some(it) && !self.earlier.contains(it));
        self.undone.drain(..(self.undone.len() + self.earlier.len()).saturating_sub(EARLIER_KEPT));
    }

    fn note_author(&mut self, Deploy { bundle, author, .. }: &Deploy) {
        let Some(author) = author else { return };
        self.authors.insert(bundle.id(), author.clone());
        let listed = Vec::from_iter(self.running().chain(self.former()).map(Bundle::id));
        self.authors.retain(|release, _| listed.contains(release));
    }

    fn apply(&mut self, change: &AppChange) -> Result<()> {
        match change {
            AppChange::Deploy(deploy) => self.take_in(deploy)?,
            AppChange::Retire(name) => ensure!(
                self.shapes.retire(name),
                "no release has had a class, field, property, method or effect named {name:?}"
            ),
            AppChange::Import(shapes) => self.shapes.import(shapes)?,
            AppChange::ImportSpans(spans) => self.past_spans.extend(spans),
            AppChange::NewSecrets { .. } => self.secret_changes += 1,
            AppChange::Claim { after, classes, claim } => {
                ensure!(*after == self.deploy, OVERTAKEN);
                classes.iter().try_for_each(|class| self.names.claim(class, *claim))?;
            }
        }
        Ok(())
    }

    fn take_in(&mut self, deploy: &Deploy) -> Result<()> {
        let Deploy { after, bundle, description, percent, is_rollback, ends, .. } = deploy;
        ensure!(*after == self.deploy, OVERTAKEN);
        ensure!((1..=100).contains(percent), "a share is 1% to 100%");
        if let Some(description) = description {
            self.shapes.deploy(description)?;
        }
        self.past_spans.extend(ends);
        self.trial = None;
        if *percent < 100 {
            let live = self.live.as_ref().context("the first release needs all objects")?;
            ensure!(live != bundle, "that release has all objects already");
            self.trial = Some(Trial { bundle: bundle.clone(), percent: *percent });
        } else if let Some(last) = self.live.replace(bundle.clone()).filter(|it| it != bundle) {
            // A second rollback goes further back, and not to the release that the first one left.
            match self.earlier.iter().rposition(|it| it == bundle).filter(|_| *is_rollback) {
                Some(position) => self.earlier.truncate(position),
                None => self.earlier.push(last),
            }
            self.earlier.drain(..self.earlier.len().saturating_sub(EARLIER_KEPT));
        }
        Ok(())
    }
}

impl ClusterConfig {
    /// Of all tenants.
    pub fn latest_deploy(&self) -> DeployNumber {
        self.apps.values().map(|it| it.deploy).max().unwrap_or_default()
    }

    /// Whether the tenant's objects of that class are for compiled-in code, if there is any.
    pub fn is_compiled_in(&self, tenant: &str, class: &str) -> bool {
        self.apps.get(tenant).is_none_or(|it| it.is_compiled_in(class))
    }

    pub fn may_use_compiled_in(&self, tenant: &str) -> bool {
        self.apps.get(tenant).is_none_or(|it| !it.names.is_closed)
    }

    /// A real cluster serves the demo shop's page only to a tenant that has had `--compiled-in yes`.
    pub fn has_asked_for_demo(&self, tenant: &str) -> bool {
        let asks = |change: &ConfigChange| matches!(change, ConfigChange::SetTenant { name, compiled_in: Some(true), .. } if name == tenant);
        self.mode.is_open() || self.changes_after(0).iter().any(asks)
    }

    pub(super) fn change_app(&mut self, tenant: &str, change: &AppChange) -> Result<()> {
        self.require_tenant(tenant)?;
        let mut app = self.apps.get(tenant).cloned().unwrap_or_default();
        app.apply(change)?;
        let may_have_0_3 = self.is_recorded_as_by_0_3();
        for class in app.shapes.class_names() {
            app.names.take(class, may_have_0_3 && self.shapes.class(class).is_some())?;
        }
        if let AppChange::Retire(name) = change
            && !may_have_0_3
        {
            app.shapes.let_work_drop(name);
        }
        if let (AppChange::Deploy(deploy), Some(before)) = (change, self.apps.get(tenant))
            && !may_have_0_3
        {
            app.keep_undone(before, deploy);
        }
        if let AppChange::Deploy(deploy) = change {
            app.note_author(deploy);
        }
        self.replace_app(tenant, app);
        Ok(())
    }

    pub(super) fn open_compiled_in(&mut self, tenant: &str, is_open: bool) {
        let mut app = self.apps.get(tenant).cloned().unwrap_or_default();
        let before = app.names.clone();
        app.names.set_open(is_open);
        if app.names != before {
            self.replace_app(tenant, app);
        }
    }

    fn replace_app(&mut self, tenant: &str, app: TenantApp) {
        let deploy = DeployNumber(self.change_count() as u64 + 1);
        self.apps.insert(tenant.into(), TenantApp { deploy, ..app });
    }

    /// A sentence for each new class of the build that has a deployed one's name. A node that had yet to
    /// hear of that deploy would run it on the tenant's objects.
    pub(super) fn classes_taken_from(&self, build: &Description) -> Vec<String> {
        let taken = |name: &String| {
            let (tenant, _) = self.apps.iter().find(|(_, it)| it.shapes.class(name).is_some())?;
            Some(format!("the tenant `{tenant}` has deployed a class `{name}`: use another name"))
        };
        let new = build.manifest.classes.keys().filter(|it| self.shapes.stored_class(it).is_none());
        new.filter_map(taken).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bundle(code: &str) -> Bundle {
        Bundle([("app.js".into(), FileHash::of(code.as_bytes()))].into())
    }

    fn deploy(app: &mut TenantApp, code: &str, percent: u8, is_rollback: bool) -> Result<()> {
        let (after, bundle, ends) = (app.deploy, bundle(code), PastSpans::default());
        app.take_in(&Deploy {
            after,
            bundle,
            description: None,
            percent,
            is_rollback,
            ends,
            author: None,
            precedes_import: false,
        })
    }

    #[test]
    fn each_rollback_goes_further_back() {
        let mut app = TenantApp::default();
        for code in ["a", "b", "b", "a", "c"] {
            deploy(&mut app, code, 100, false).unwrap();
        }
        assert_eq!(app.earlier, ["a", "b", "a"].map(bundle));
        deploy(&mut app, "a", 100, true).unwrap();
        assert_eq!(app.earlier, ["a", "b"].map(bundle));
    }

    #[test]
    fn a_trial_needs_another_release_and_ends_with_the_next_deploy() {
        let mut app = TenantApp::default();
        assert!(deploy(&mut app, "a", 5, false).is_err());
        deploy(&mut app, "a", 100, false).unwrap();
        assert!(deploy(&mut app, "a", 5, false).is_err());
        deploy(&mut app, "b", 5, false).unwrap();
        assert!(app.running().eq(&["a", "b"].map(bundle)));
        deploy(&mut app, "a", 100, true).unwrap();
        assert_eq!((app.trial, app.earlier), (None, Vec::new()));
    }

    #[test]
    fn only_a_hash_can_name_a_file() {
        let hash = FileHash::of(b"");
        assert_eq!(FileHash::try_from(hash.0.clone()), Ok(hash));
        assert!(FileHash::try_from(format!("../{}", "a".repeat(61))).is_err());
    }
}
