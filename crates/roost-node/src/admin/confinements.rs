//! What a shard's objects are confined to, and the names of some of them.

use roost_core::ids::{ShardId, SiteId};
use roost_core::owner::confined::{confinements, objects_and_their_sites};
use serde::{Deserialize, Serialize};

use crate::control::Control;
use crate::control::catalog::{Name, current_view};
use crate::reply::Problem;

/// Confined objects have no index, so a search reads every object. This many take a moment.
const SEARCHED_AT_ONCE: usize = 10_000;
pub const MAX_NAMED: usize = 5;

#[derive(Serialize, Deserialize)]
pub struct Query {
    pub shard: ShardId,
    /// Also searches for the objects, which costs far more.
    pub with_names: bool,
    pub after: Option<Name>,
}

#[derive(Serialize, Deserialize)]
pub struct Page {
    pub confinements: Vec<Confinement>,
    /// Where the search goes on, unless it has ended.
    pub next: Option<Name>,
}

#[derive(Serialize, Deserialize)]
pub struct Confinement {
    pub sites: Vec<SiteId>,
    /// Of the objects in the whole shard that have it.
    pub count: usize,
    /// The first of them in this page.
    pub names: Vec<Name>,
}

pub(super) async fn read(node: &Control, query: Query) -> Result<Page, Problem> {
    let view = current_view(node, query.shard).await;
    let view =
        view.ok_or_else(|| Problem::new(503, "not_leader", "another node leads the shard"))?;
    let after = query.after.as_ref().map(Name::key).transpose()?;
    let read = move || {
        let unnamed = |(sites, count)| Confinement { sites, count, names: Vec::new() };
        let mut confinements: Vec<_> = confinements(&view).into_iter().map(unnamed).collect();
        if !query.with_names {
            return Page { confinements, next: None };
        }
        let objects: Vec<_> =
            objects_and_their_sites(&view, after.as_ref()).take(SEARCHED_AT_ONCE).collect();
        for Confinement { sites, names, .. } in &mut confinements {
            let confined = objects.iter().filter(|it| it.1 == *sites);
            names.extend(confined.take(MAX_NAMED).map(|(key, _)| Name::from(key)));
        }
        let next = objects.get(SEARCHED_AT_ONCE - 1).map(|(key, _)| Name::from(key));
        Page { confinements, next }
    };
    tokio::task::spawn_blocking(read).await.map_err(|why| Problem::new(500, "bad_listing", why))
}
