//! Lets those who have no token read and watch the methods that admit anyone.
//!
//! All else gets them the same 401, so they learn nothing of an app's other classes and methods.

use roost_config::DEFAULT_TENANT;
use roost_sdk::App;
use roost_sdk::runtime::{Access, Classes};

use super::routes::Exchange;
use super::{access, call};
use crate::front::Front;
use crate::front::client::token::Grant;
use crate::reply::Problem;

/// With a tenant's name after it, this goes in place of a token. So every client can send it.
pub const TOKEN_PREFIX: &str = "visitor.";

/// For a request that has no grant. Its limits are those of its address.
pub fn grant(exchange: &Exchange) -> Result<Grant, Problem> {
    let named = access::token_in(&exchange.head).and_then(|it| it.strip_prefix(TOKEN_PREFIX));
    let grant =
        Grant::of_visitor(named.unwrap_or(DEFAULT_TENANT), exchange.visitor().origin.address);
    grant.check_not_withdrawn(&exchange.node.folder().glance())?;
    Ok(grant)
}

pub fn require_public(
    node: &Front,
    tenant: &str,
    (class, id, method): (&str, &str, &str),
) -> Result<(), Problem> {
    let object = call::object_key(node, tenant, class, id).map_err(hide)?;
    let app = node.exec.app_of(&object);
    match app.class(class).and_then(|it| it.method(method)).map(|it| it.access) {
        Some(Access::Anyone) => Ok(()),
        _ if node.exec.app().class(class).is_none() && node.exec.lacks_deploy(tenant) => {
            Err(call::old_build("the method needs a token"))
        }
        Some(_) => Err(Problem::no_token()),
        None => Err(call::is_read_only(node, &object, method)
            .err()
            .map_or_else(Problem::no_token, hide)),
    }
}

/// As [`Exchange::admit`], for what clients need in order to watch: a socket, or an id to try a gateway by.
pub fn admit_with_others(exchange: &mut Exchange) -> Result<Grant, Problem> {
    let as_visitor = |exchange: &Exchange| {
        let grant = grant(exchange)?;
        require_any_public(&exchange.node, &grant.identity.tenant).map(|()| grant)
    };
    let grant = exchange.identify()?.map_or_else(|| as_visitor(exchange), Ok)?;
    access::charge(&exchange.node, &grant.identity).map(|()| grant)
}

fn require_any_public(node: &Front, tenant: &str) -> Result<(), Problem> {
    let has_one = |app: &App| {
        app.classes().flat_map(|it| &it.methods).any(|method| method.access == Access::Anyone)
    };
    let deployed = node.exec.releases.all();
    let has_any = has_one(node.exec.app())
        || deployed.iter().any(|it| it.tenant.name == tenant && has_one(&it.app))
        || node.exec.lacks_deploy(tenant);
    has_any.then_some(()).ok_or_else(Problem::no_token)
}

/// An error that can pass is told as it is, or a page would give up during a deploy.
fn hide(problem: Problem) -> Problem {
    if problem.retryable { problem } else { Problem::no_token() }
}
