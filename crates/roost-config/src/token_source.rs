//! Tells tenants' keys and key sets apart by what the operator has said of them.
//!
//! A service can publish anyone's key. So a token's audience and issuer say which tenant it is for, and
//! its signature only whether it is good.

use anyhow::{Result, bail};

use super::{ClusterConfig, ConfigChange, DEFAULT_AUDIENCE, KeySet, TokenKey};

/// A tenant's key, or one of its key sets.
#[derive(Clone, Copy)]
pub struct TokenSource<'a> {
    pub tenant: &'a str,
    /// A key's id, or a set's URL.
    pub name: &'a str,
    pub audience: &'a str,
    pub issuer: Option<&'a str>,
    is_set: bool,
    users_only: bool,
}

impl<'a> TokenSource<'a> {
    pub fn of_set(KeySet { tenant, url, audience, issuer }: &'a KeySet) -> Self {
        let issuer = issuer.as_deref();
        Self { tenant, name: url, audience, issuer, is_set: true, users_only: true }
    }

    /// `None` for one of the cluster's own.
    pub fn of_key(key: &'a TokenKey) -> Option<Self> {
        Some(Self {
            tenant: key.tenant.as_deref()?,
            name: &key.id,
            audience: key.audience.as_deref().unwrap_or(DEFAULT_AUDIENCE),
            issuer: key.issuer.as_deref(),
            is_set: false,
            users_only: key.users_only,
        })
    }

    /// Two single keys never do, since their ids differ.
    fn overlaps(&self, other: &Self) -> bool {
        (self.is_set || other.is_set)
            && self.audience == other.audience
            && self.issuer.zip(other.issuer).is_none_or(|(one, other)| one == other)
    }

    /// Single keys that name no issuer are taken for one service's, as they rotate.
    fn is_same_service_as(&self, other: &Self) -> bool {
        match (self.issuer, other.issuer) {
            (Some(one), Some(other)) => one == other,
            _ if self.is_set || other.is_set => self.name == other.name,
            (one, other) => one == other,
        }
    }
}

impl ClusterConfig {
    fn token_sources(&self) -> impl Iterator<Item = TokenSource<'_>> {
        let keys = self.token_keys.iter().filter_map(TokenSource::of_key);
        keys.chain(self.key_sets.iter().map(TokenSource::of_set))
    }

    pub(super) fn check_new_source(&self, new: &TokenSource<'_>) -> Result<()> {
        let clashes = |it: &TokenSource<'_>| it.tenant != new.tenant || it.name == new.name;
        let Some(TokenSource { tenant, name, audience, .. }) =
            self.token_sources().find(|it| it.overlaps(new) && clashes(it))
        else {
            return Ok(());
        };
        bail!(
            "the tenant `{tenant}` takes such tokens, by {name} with the audience {audience:?}: \
             give another --audience, or give each of the two its own --issuer"
        )
    }

    /// Two tenants' sources that one token can match, as release 0.5.0 let be added.
    pub fn overlapping_sources(&self) -> Vec<[TokenSource<'_>; 2]> {
        let pairs =
            self.token_sources().flat_map(|one| self.token_sources().map(move |it| [one, it]));
        pairs.filter(|[one, other]| one.tenant < other.tenant && one.overlaps(other)).collect()
    }

    /// Another sign-in service that has named the tenant's users, if `new` is of one that never has.
    /// A key that signs for servers may act as any user, so it is no such service.
    pub fn other_service_than(&self, new: &TokenSource<'_>) -> Option<TokenSource<'_>> {
        let past = self.changes_after(0).iter().filter_map(|change| match change {
            ConfigChange::AddTokenKey(key) => TokenSource::of_key(key),
            ConfigChange::AddKeySet(set) => Some(TokenSource::of_set(set)),
            _ => None,
        });
        let is_beside = |it: &TokenSource<'_>| it.tenant == new.tenant && it.users_only;
        let services = Vec::from_iter(self.token_sources().chain(past).filter(is_beside));
        let is_new = new.users_only && !services.iter().any(|it| it.is_same_service_as(new));
        services.first().copied().filter(|_| is_new)
    }
}
