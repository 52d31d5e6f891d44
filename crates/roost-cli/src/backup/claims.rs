//! Whether an earlier run of an import has left ids claimed, for which messages may be waiting.
//!
//! If none has, a run that frees the ids that it holds back leaves them as it found them.

use std::cell::Cell;

use anyhow::Result;
use roost_client::Method;
use roost_core::ids::NodeId;
use roost_node::admin::backup::Record;

use super::format::Header;
use super::shards::Shards;
use crate::remote::Gateways;

pub struct EarlierClaims {
    may_exist: Cell<bool>,
    /// Who to ask about each id, if the ledger cannot tell.
    witness: Option<NodeId>,
}

impl EarlierClaims {
    /// Call it before this run is in the ledger.
    pub fn of(header: &Header, shards: &Shards) -> Self {
        if shards.remote.config.has_ended_last_import_of(header.file_id()) {
            return Self { may_exist: false.into(), witness: None };
        }
        let witness = shards.node_of_this_release().filter(|_| !header.has_only_recorded_runs());
        Self { may_exist: witness.is_none().into(), witness }
    }

    pub fn may_exist(&self) -> bool {
        self.may_exist.get()
    }

    /// Call it before the records are sent, since they claim their ids anew.
    pub async fn look_among(
        &self,
        records: impl Iterator<Item = &Record>,
        gateways: &Gateways<'_>,
    ) {
        let Some(witness) = self.witness.filter(|_| !self.may_exist()) else { return };
        // No others can be held back.
        let records = Vec::from_iter(records.filter(|it| it.page.first && !it.page.last));
        if !records.is_empty()
            && may_any_be_claimed(&records, gateways, witness).await.unwrap_or(true)
        {
            self.may_exist.set(true);
        }
    }
}

async fn may_any_be_claimed(
    records: &[&Record],
    gateways: &Gateways<'_>,
    witness: NodeId,
) -> Result<bool> {
    let names = Vec::from_iter(records.iter().map(|it| &it.name));
    let claims: Vec<Option<bool>> =
        gateways.near(witness)?.request(Method::PUT, "/v1/admin/claims", &names).await?;
    let may_be_claimed = |(record, is_claimed): (&&Record, Option<bool>)| {
        is_claimed.unwrap_or_else(|| !record.is_claimed_with_data())
    };
    Ok(records.iter().zip(claims).any(may_be_claimed))
}
