//! `roost block` and `roost unblock`: stop a handler from running, and let it run again.
//!
//! They speak to each node and not to the ledger, so they work whichever shards have stopped.

use anyhow::{Result, bail, ensure};
use roost_client::{Method, Target};
use roost_node::exec::blocks::Scope;
use roost_sdk::limits::{InvalidId, is_valid_id};

use crate::doubts::Doubts;
use crate::objects::failed;
use crate::output::{self, printable};
use crate::remote::{KnownBlocks, Remote};

#[derive(clap::Args)]
pub struct BlockArgs {
    #[command(flatten)]
    target: Target,
    /// CLASS.METHOD, 'effect(NAME)' or a route, such as 'GET /sales/{sale}'
    handler: String,
    #[command(flatten)]
    only: Only,
}

#[derive(clap::Args)]
pub struct UnblockArgs {
    #[command(flatten)]
    target: Target,
    /// As `roost status` shows it [default: every block]
    handler: Option<String>,
    #[command(flatten)]
    only: Only,
}

#[derive(clap::Args)]
struct Only {
    /// Only on the object with this id, or for a route, only on this path
    #[arg(long, requires = "handler")]
    id: Option<String>,
    /// Only for this tenant [default: every tenant]
    #[arg(long, requires = "handler")]
    tenant: Option<String>,
}

impl Only {
    fn scope_of(self, handler: &str) -> Scope {
        // `roost retire` has a method end in brackets.
        let handler = handler.strip_suffix("()").unwrap_or(handler).to_owned();
        Scope { handler, tenant: self.tenant, id: self.id, arguments: None, user: None }
    }
}

pub async fn block(BlockArgs { target, handler, only }: BlockArgs, doubts: &Doubts) -> Result<()> {
    let (remote, scope) = (Remote::connect(target).await?, only.scope_of(&handler));
    ensure!(scope.id.as_deref().is_none_or(is_valid_id), InvalidId);
    scope.tenant.iter().try_for_each(|tenant| remote.config.require_tenant_ever(tenant))?;
    let mut known = KnownBlocks::ask(&remote).await?;
    let nodes = known.nodes.iter().copied();
    let has_it = remote.call_each(nodes, Method::POST, "/v1/admin/has-handler", &scope.handler);
    ensure!(
        has_it.await.into_iter().any(|(_, answer)| answer.unwrap_or(false)),
        "no node's build has the handler {handler:?}; name one as CLASS.METHOD, 'effect(NAME)' or \
         'GET /route'"
    );
    known.list.order(scope.clone())?;
    known.tell(&remote, doubts).await?;
    let scope = printable(&scope.to_string());
    output::print(&format_args!("Blocked {scope}. Calls are refused, and other work is kept.\n"))
}

pub async fn unblock(
    UnblockArgs { target, handler, only }: UnblockArgs,
    doubts: &Doubts,
) -> Result<()> {
    let (mut remote, scope) =
        (Remote::connect(target).await?, handler.map(|it| only.scope_of(&it)));
    let mut known = KnownBlocks::ask(&remote).await?;
    let is_chosen = |other: &Scope| scope.as_ref().is_none_or(|scope| scope.contains(other));
    let in_force = known.in_force().into_iter().map(|block| block.scope);
    let (lifted, kept): (Vec<_>, Vec<_>) = in_force.partition(is_chosen);
    if let Some(scope) = &scope {
        if let Some(wider) = kept.iter().find(|it| it.contains(scope)) {
            bail!(printable(&format!("all of {wider} is blocked; unblock that")));
        }
        ensure!(!lifted.is_empty(), "that is not blocked; `roost status` lists what is");
    }
    known.list.lift(is_chosen);
    known.tell(&remote, doubts).await?;
    if lifted.is_empty() {
        return output::print(&"Nothing is blocked.\n");
    }
    for scope in &lifted {
        output::print(&format_args!("Unblocked {}.\n", printable(&scope.to_string())))?;
    }
    match failed::retry_crashed(&mut remote, &lifted).await {
        Ok(0) => {}
        Ok(count) => output::print(&format_args!("Retrying {count} of the work that was kept.\n"))?,
        Err(why) => eprintln!("Work that was kept runs within ten minutes, and not now: {why:#}"),
    }
    Ok(())
}
