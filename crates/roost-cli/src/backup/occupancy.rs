//! Which objects some tenants have already, as an import or `roost resume` must know.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use roost_client::Method;
use roost_core::owner::backup::Filter;
use roost_node::admin::restoring::{USES, Use};
use roost_node::control::catalog::Name;

use super::own_state::OwnState;
use crate::objects::Catalog;
use crate::remote::Remote;

#[derive(Default)]
pub struct Occupancy {
    /// One for each tenant and class that has any.
    in_use: BTreeMap<(String, String), Name>,
    /// A deploy alone makes such objects, so they show no use. No import has restored them.
    pub of_schedules: Vec<(Name, Use)>,
}

impl Occupancy {
    pub async fn of(remote: &Remote, own: &OwnState, tenants: &BTreeSet<String>) -> Result<Self> {
        let mut this = Self::default();
        let class_of = |name: &Name| (name.tenant.clone(), name.class.clone());
        for names in names_in(remote, tenants).await? {
            let mut names = names?;
            names.retain(|name| !this.in_use.contains_key(&class_of(name)));
            for (name, found) in uses(own, &names).await? {
                if matches!(found, Use::Bare | Use::Scheduled)
                    && !remote.config.may_have_restored(&name.tenant, &name.class)
                {
                    this.of_schedules.push((name, found));
                } else {
                    this.in_use.entry(class_of(&name)).or_insert(name);
                }
            }
        }
        Ok(this)
    }

    pub fn in_use(&self) -> impl Iterator<Item = &Name> {
        self.in_use.values()
    }
}

/// Those that an import has begun to fill. They answer nothing until it ends.
pub async fn partly_imported(remote: &Remote, own: &OwnState, tenant: &str) -> Result<Vec<Name>> {
    let mut found = Vec::new();
    for names in names_in(remote, &[tenant.to_owned()].into()).await? {
        let uses = uses(own, &names?).await?.into_iter();
        found.extend(uses.filter(|(_, it)| *it == Use::Importing).map(|(name, _)| name));
    }
    Ok(found)
}

async fn names_in(
    remote: &Remote,
    tenants: &BTreeSet<String>,
) -> Result<impl Iterator<Item = Result<Vec<Name>>> + use<>> {
    let catalog = match tenants.is_empty() {
        true => None,
        false => Some(Catalog::gather(remote, &Filter::default()).await?),
    };
    let tenants = tenants.clone();
    let theirs = move |mut names: Vec<Name>| {
        names.retain(|name| tenants.contains(&name.tenant));
        names
    };
    Ok(catalog.into_iter().flat_map(Catalog::batches).map(move |it| Ok(theirs(it?.names))))
}

async fn uses(own: &OwnState, names: &[Name]) -> Result<Vec<(Name, Use)>> {
    if names.is_empty() {
        return Ok(Vec::new());
    }
    Ok(own.client.request(Method::PUT, USES, &names).await?)
}
