//! What an export says of its tenants besides their objects and apps. [`roost_config::TenantSetup`]'s
//! module lists all of that, and says which is brought back and which is only named.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use roost_config::{ClusterConfig, ConfigChange, SYSTEM_TENANT};
use roost_core::ids::{ObjectKey, ShardId};
use roost_core::owner::backup::{Exported, Filter};
use roost_node::control::bookmarks::{self, Bookmark};
use roost_node::control::folder_notes::{self, FolderNotes};
use roost_node::control::secrets;
use roost_node::exec::blocks::BlockList;
use serde::{Deserialize, Serialize};

use super::continuous::get::data_in;
use super::erased_names::{ErasedNames, Ids};
use super::own_state::{Needs, OwnState};
use super::places::for_export;
use crate::doubts::{Doubt, Doubts};
use crate::remote::{KnownBlocks, Remote};

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Surroundings {
    pub blocks: BlockList,
    /// By tenant.
    needs: BTreeMap<String, Needs>,
    /// Those of `roost each` at the cut, by tenant and name.
    places: BTreeMap<String, BTreeMap<String, String>>,
}

/// Roost's own objects that an export reads ahead of all others.
pub fn own_objects() -> [Filter; 2] {
    [bookmarks::CLASS, secrets::CLASS]
        .map(|class| Filter { tenant: Some(SYSTEM_TENANT.into()), class: Some(class.into()) })
}

/// What the nodes that answer have in their folders.
pub async fn ask_folders(remote: &Remote) -> FolderNotes {
    let mut notes = FolderNotes::default();
    for (_, report) in remote.reports_of(remote.config.nodes()).await {
        if let Ok(report) = report {
            notes.add(report.blocks.unwrap_or_default(), report.own_settings.unwrap_or_default());
        }
    }
    notes
}

impl Surroundings {
    /// `own` has the pages of [`own_objects`] at the cut. With no `folders`, their notes there are taken.
    pub fn of_cut(
        config: &ClusterConfig,
        filter: &Filter,
        (own, missing): (Vec<Exported>, &BTreeSet<ShardId>),
        folders: Option<FolderNotes>,
    ) -> Self {
        let mut own = OwnObjects::of(own);
        let mut unknown = Vec::new();
        let map = &config.map;
        if missing.iter().any(|&it| map.wide_shards().is_empty() || map.is_wide(it)) {
            unknown.push("secrets, blocks and places of `roost each` in the missing shards".into());
        }
        if folders.is_none() && !map.wire_9_in_force() {
            unknown.push("blocks, and of settings in node.toml".into());
        }
        let folders = folders.or_else(|| own.note(folder_notes::NAME)).unwrap_or_default();

        let mut tenants =
            BTreeSet::from_iter(config.tenants.keys().chain(config.apps.keys()).cloned());
        tenants.retain(|name| filter.tenant.as_ref().is_none_or(|it| it == name));
        let mut this =
            Self { blocks: folders.blocks.for_tenants(&tenants, false), ..Self::default() };
        for tenant in tenants {
            let secrets = own.secrets.remove(&tenant).unwrap_or_default();
            let setup = config.setup_of(&tenant, &folders.settings, secrets);
            // It may not have been given those yet.
            let earlier = map.restored(&tenant).and_then(|_| own.note(&Needs::name_for(&tenant)));
            let needs = earlier.unwrap_or_else(|| Needs {
                setup,
                unknown: unknown.clone(),
                is_unfinished: false,
            });
            this.needs.insert(tenant.clone(), needs);

            let mut places = own.bookmarks.remove(&tenant).unwrap_or_default();
            let class_of = |name: &str| name.split('.').next().map(String::from);
            places.retain(|name, _| filter.class.is_none() || filter.class == class_of(name));
            places.values_mut().for_each(|text| *text = for_export(std::mem::take(text)));
            this.places.extend((!places.is_empty()).then_some((tenant, places)));
        }
        this
    }

    /// Only for a whole cut, since a missing shard may have any id.
    pub async fn hide_erased(
        &mut self,
        config: &ClusterConfig,
        is_erased: impl Fn(&ObjectKey) -> bool,
        read: impl AsyncFn(Filter) -> Result<Ids>,
    ) -> Result<()> {
        let mut names = ErasedNames::new(is_erased, read);
        for (tenant, places) in &mut self.places {
            for (name, text) in places {
                let class = name.rsplit_once('.').unwrap_or_default().0;
                names.hide_in_place(tenant, class, text).await?;
            }
        }
        names.hide_in_blocks(config, &mut self.blocks).await
    }

    /// For a cut that was made after that many changes of `config`. It may have only some of an import.
    pub fn doubt_imports(&mut self, config: &ClusterConfig, changes: usize, doubts: &Doubts) {
        for tenant in config.unfinished_since(changes) {
            if let Some(needs) = self.needs.get_mut(tenant) {
                let reason = format!(
                    "an import into `{tenant}` had not ended, so the file may lack any of its objects"
                );
                doubts.raise(Doubt::UnfinishedImport, reason);
                needs.is_unfinished = true;
            }
        }
    }

    /// Takes the secrets' names and the places that a partial export may have lost from an earlier one.
    pub fn fill_from(&mut self, earlier: &Self) {
        for (tenant, needs) in self.needs.iter_mut().filter(|(_, it)| !it.unknown.is_empty()) {
            if let Some(then) = earlier.needs.get(tenant).filter(|_| needs.setup.secrets.is_empty())
            {
                needs.setup.secrets.clone_from(&then.setup.secrets);
            }
            for (name, text) in earlier.places.get(tenant).into_iter().flatten() {
                let places = self.places.entry(tenant.clone()).or_default();
                places.entry(name.clone()).or_insert_with(|| text.clone());
            }
        }
    }

    /// Before any object of those tenants, whose work may be blocked for a reason.
    pub async fn bring_blocks(
        &self,
        remote: &Remote,
        shut: &BTreeSet<String>,
        doubts: &Doubts,
    ) -> Result<()> {
        let has_others = remote.config.tenants.keys().any(|it| !shut.contains(it));
        let blocks = self.blocks.for_tenants(shut, has_others);
        if shut.is_empty() || blocks.is_empty() {
            return Ok(());
        }
        let mut known = KnownBlocks::ask(remote).await?;
        known.list.merge(blocks);
        known.tell(remote, doubts).await?;
        doubts.settle()?;
        eprintln!("The file's blocks are in force here too. `roost status` lists them.");
        Ok(())
    }

    /// Brings the places of the tenants that get objects, and leaves `roost resume` the needs of the shut.
    /// Those that are `joined` have another file in, whose needs stay.
    pub async fn bring_rest(
        &self,
        (remote, own): (&mut Remote, &OwnState),
        filled: &BTreeSet<String>,
        (shut, joined): (&BTreeSet<String>, &BTreeSet<String>),
    ) -> Result<()> {
        for (tenant, places) in self.places.iter().filter(|(it, _)| filled.contains(*it)) {
            for (name, text) in places {
                own.set_bookmark(tenant, name, text).await?;
            }
        }
        for tenant in shut {
            let mut needs = self.needs.get(tenant).cloned().unwrap_or_else(Needs::unknown);
            if let Some(before) = needs.setup.tokens_void_before
                && remote.config.tokens_void_before.get(tenant).is_none_or(|&it| it < before)
            {
                remote.propose(ConfigChange::VoidTokens { tenant: tenant.clone(), before }).await?;
            }
            if joined.contains(tenant) {
                let earlier = own.needs(tenant).await?.unwrap_or_else(Needs::unknown);
                needs = match filled.contains(tenant) {
                    true => needs.with(earlier),
                    false => earlier.with(needs),
                };
            }
            own.set_needs(tenant, &needs).await?;
        }
        Ok(())
    }
}

/// Both are by tenant.
#[derive(Default)]
struct OwnObjects {
    bookmarks: BTreeMap<String, BTreeMap<String, String>>,
    secrets: BTreeMap<String, BTreeSet<String>>,
}

impl OwnObjects {
    fn of(pages: Vec<Exported>) -> Self {
        let (mut this, mut objects) = (Self::default(), BTreeMap::<ObjectKey, Vec<_>>::new());
        pages.into_iter().for_each(|it| objects.entry(it.object.clone()).or_default().push(it));
        for (object, pages) in objects {
            let rows = data_in(pages).map(|it| it.rows).unwrap_or_default();
            if object.class() == secrets::CLASS {
                this.secrets.insert(object.id().into(), secrets::names_in_rows(&rows).collect());
            } else if let Some((tenant, name)) = object.id().split_once('.')
                && let Some(Bookmark { text, .. }) = Bookmark::in_rows(&rows)
            {
                this.bookmarks.entry(tenant.into()).or_default().insert(name.into(), text);
            }
        }
        this
    }

    fn note<T: serde::de::DeserializeOwned>(&self, name: &str) -> Option<T> {
        serde_json::from_str(self.bookmarks.get(SYSTEM_TENANT)?.get(name)?).ok()
    }
}
