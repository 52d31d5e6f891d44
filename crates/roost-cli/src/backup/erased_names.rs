//! Keeps erased ids out of an export's header.
//!
//! An id may have been used again since its erasure, and then a block or a run still concerns it. So it
//! is left out only if the cut has no object of that name, which takes a reading of its class.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use roost_config::ClusterConfig;
use roost_core::ids::ObjectKey;
use roost_core::owner::backup::{Exported, Filter};
use roost_node::exec::blocks::BlockList;

use crate::each_place::Place;

pub type Ids = BTreeSet<String>;

/// Of an object that has data.
pub fn id_of(exported: &Exported) -> Option<String> {
    (exported.page.first && exported.page.schema.is_some()).then(|| exported.object.id().into())
}

pub struct ErasedNames<IsErased, Read> {
    is_erased: IsErased,
    read: Read,
    /// By tenant and class.
    in_cut: BTreeMap<(String, String), Ids>,
}

impl<IsErased, Read> ErasedNames<IsErased, Read>
where
    IsErased: Fn(&ObjectKey) -> bool,
    Read: AsyncFn(Filter) -> Result<Ids>,
{
    /// `read` gives the cut's ids of one tenant's class.
    pub fn new(is_erased: IsErased, read: Read) -> Self {
        Self { is_erased, read, in_cut: BTreeMap::new() }
    }

    async fn ids(&mut self, tenant: &str, class: &str) -> Result<&Ids> {
        let name = (tenant.to_owned(), class.to_owned());
        if !self.in_cut.contains_key(&name) {
            let filter = Filter { tenant: Some(tenant.into()), class: Some(class.into()) };
            self.in_cut.insert(name.clone(), (self.read)(filter).await?);
        }
        Ok(&self.in_cut[&name])
    }

    fn was_erased(&self, tenant: &str, class: &str, id: &str) -> bool {
        ObjectKey::new(tenant, class, id).is_ok_and(|it| (self.is_erased)(&it))
    }

    /// A run goes on after the last id before an erased one.
    pub async fn hide_in_place(
        &mut self,
        tenant: &str,
        class: &str,
        text: &mut String,
    ) -> Result<()> {
        let Ok(mut place) = serde_json::from_str::<Place>(text) else { return Ok(()) };
        let named = place.sent.iter().chain(&place.owed).map(|it| &it.id).chain(&place.after);
        let mut erased =
            Ids::from_iter(named.filter(|it| self.was_erased(tenant, class, it)).cloned());
        if erased.is_empty() {
            return Ok(());
        }
        let ids = self.ids(tenant, class).await?;
        erased.retain(|it| !ids.contains(it));
        place.sent.retain(|it| !erased.contains(&it.id));
        place.owed.retain(|it| !erased.contains(&it.id));
        if let Some(after) = place.after.take_if(|it| erased.contains(it)) {
            place.after = ids.range(..after).next_back().cloned();
        }
        *text = serde_json::to_string(&place)?;
        Ok(())
    }

    /// A block may name no tenant, and an effect's names no class. It stays if it concerns any object.
    pub async fn hide_in_blocks(
        &mut self,
        config: &ClusterConfig,
        blocks: &mut BlockList,
    ) -> Result<()> {
        let mut hidden = BTreeSet::new();
        for scope in blocks.scopes() {
            let Some(id) = &scope.id else { continue };
            let mut classes = Vec::new();
            for tenant in config
                .tenants
                .keys()
                .filter(|&it| scope.tenant.as_ref().is_none_or(|own| own == it))
            {
                let shapes = config
                    .apps
                    .get(tenant)
                    .map(|it| &it.shapes)
                    .into_iter()
                    .chain([&config.shapes]);
                classes.extend(shapes.flat_map(|it| it.class_names()).map(|class| (tenant, class)));
            }
            if !scope.handler.starts_with("effect(") {
                classes.retain(|(_, class)| {
                    scope.handler.rsplit_once('.').is_some_and(|it| it.0 == *class)
                });
            }
            let mut is_hidden =
                classes.iter().any(|(tenant, class)| self.was_erased(tenant, class, id));
            for (tenant, class) in classes {
                is_hidden = is_hidden && !self.ids(tenant, class).await?.contains(id);
            }
            hidden.extend(is_hidden.then(|| scope.clone()));
        }
        blocks.leave_out(|it| hidden.contains(it));
        Ok(())
    }
}
