//! Checks tokens: JWTs that name, by `kid`, one of the configuration's public keys, or one that a
//! tenant's sign-in service publishes.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use quick_cache::Weighter;
use quick_cache::unsync::Cache;
use roost_config::{
    ClusterConfig, DEFAULT_AUDIENCE, DEFAULT_TENANT, TokenKey, names_of, public_key,
};
use roost_core::time::Timestamp;
use roost_sdk::runtime::{Caller, Claims};
use serde::Deserialize;

use super::admission::Who;
use super::label::{self, Label, Signers};
use super::signatures;
use crate::control::key_sets::{KeySets, PublishedKey};
use crate::exec::blocks::{digest_of_caller, digest_of_visitor};
use crate::reply::Problem;

/// A token is good this long before its `nbf`, since its issuer's clock may be ahead.
const EARLY_BY: Duration = Duration::from_secs(60);
/// The code of a refusal that a fresh look at a key set may overturn.
pub const UNKNOWN_KEY: &str = "unknown_key";
pub const BAD_TOKEN: &str = "bad_token";
const MAX_TOKEN_BYTES: usize = 8 << 10;
const MAX_SUBJECT_BYTES: usize = 256;
/// A signature costs more than the rest of a request, so each thread remembers this many bytes of tokens.
const REMEMBERED_BYTES: u64 = 16 << 20;

/// Who a request comes from.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Identity {
    pub tenant: String,
    pub caller: Caller,
    pub is_admin: bool,
    /// It may change its own tenant's app and secrets, and read that app's log.
    pub is_deployer: bool,
    /// What tells a visitor from others, for their limits. Of IPv6 it has only the first 64 bits.
    pub address: Option<IpAddr>,
}

impl Identity {
    pub fn who(&self) -> Who<'_> {
        self.address.map_or_else(|| Who::of(&self.tenant, &self.caller), Who::Visitor)
    }

    /// By which a block names it.
    pub fn digest(&self) -> Option<u64> {
        self.address.map(digest_of_visitor).or_else(|| digest_of_caller(&self.caller))
    }
}

#[derive(Clone, Debug)]
pub struct Grant {
    pub identity: Arc<Identity>,
    /// No part of the identity, or a user would get a fresh share of each limit with each token.
    pub claims: Claims,
    pub expires: Timestamp,
    /// `None` if there is no token.
    signed_by: Option<Arc<SigningKey>>,
}

/// The key that signed a token, as the configuration with this many changes had it.
#[derive(Debug)]
struct SigningKey {
    key: TokenKey,
    /// If it is of a key set.
    published: Option<Arc<PublishedKey>>,
    changes: usize,
    /// When it signed the token, if that says.
    issued: Option<Timestamp>,
}

impl SigningKey {
    /// Its id is not enough, since another key may have taken that.
    fn is_trusted_for(&self, caller: &Caller, config: &ClusterConfig) -> bool {
        let still_signs = |key: &TokenKey| {
            key.is_same_key_as(&self.key) && (!key.users_only || matches!(caller, Caller::User(_)))
        };
        let is_listed = || match &self.published {
            Some(published) => config.key_sets.contains(&published.set),
            None => config.token_keys.iter().any(still_signs),
        };
        !self.is_dropped() && (config.change_count() == self.changes || is_listed())
    }

    fn is_dropped(&self) -> bool {
        self.published.as_ref().is_some_and(|it| it.is_dropped())
    }

    /// A tenant's own keys go with it, so their tokens need no such check.
    fn signed_before_return_of(&self, tenant: &str, config: &ClusterConfig) -> bool {
        self.key.tenant.is_none() && self.issued < config.tokens_void_before.get(tenant).copied()
    }
}

#[derive(Deserialize)]
struct Payload {
    sub: String,
    /// In seconds, which may have a fraction.
    exp: f64,
    nbf: Option<f64>,
    /// Some issuers write it as text, and their tokens are good all the same.
    #[serde(default)]
    iat: serde_json::Value,
    #[serde(flatten)]
    others: serde_json::Map<String, serde_json::Value>,
}

/// The claims that only Roost's own tokens have. A sign-in service may mean anything by these names.
#[derive(Default, Deserialize)]
struct Rights {
    tenant: Option<String>,
    #[serde(default)]
    role: Role,
}

#[derive(Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Role {
    Admin,
    Deployer,
    Server,
    #[default]
    User,
}

impl Grant {
    /// That of a request with no token, on a cluster that needs none.
    pub fn open() -> Self {
        let (tenant, caller) = (DEFAULT_TENANT.into(), Caller::Server(String::new()));
        Self::unsigned(Identity {
            tenant,
            caller,
            is_admin: true,
            is_deployer: false,
            address: None,
        })
    }

    /// It gives a right only to the methods that admit anyone.
    pub fn of_visitor(tenant: &str, address: IpAddr) -> Self {
        let (tenant, caller, address) = (tenant.into(), Caller::VISITOR, Some(address));
        Self::unsigned(Identity { tenant, caller, is_admin: false, is_deployer: false, address })
    }

    fn unsigned(identity: Identity) -> Self {
        let (identity, claims) = (Arc::new(identity), Claims::default());
        Self { identity, claims, expires: Timestamp(u64::MAX), signed_by: None }
    }

    /// As an app's checks take it.
    pub fn asker(&self) -> (&Caller, &Claims) {
        (&self.identity.caller, &self.claims)
    }

    /// They go with each request of a user, since the code that answers it must admit it.
    pub fn users_claims(&self) -> Option<Claims> {
        matches!(self.identity.caller, Caller::User(_)).then(|| self.claims.clone())
    }

    /// Whether the token is still good, which a long-lived connection asks again and again.
    pub fn check(&self, config: &ClusterConfig, now: Timestamp) -> Result<(), Problem> {
        if now >= self.expires {
            return Err(Problem::new(401, "token_expired", "the token has expired"));
        }
        self.check_not_withdrawn(config)
    }

    /// A request may outlast its token's time, but not its key or its tenant.
    pub fn check_not_withdrawn(&self, config: &ClusterConfig) -> Result<(), Problem> {
        let has_tenant = || config.tenants.contains_key(&self.identity.tenant);
        let Some(signed_by) = &self.signed_by else {
            let is_good = self.identity.address.is_none() || has_tenant();
            return is_good.then_some(()).ok_or_else(Problem::no_token);
        };
        if !signed_by.is_trusted_for(&self.identity.caller, config) {
            Err(bad_token("its key has been withdrawn"))
        } else if !has_tenant() {
            Err(Problem::new(403, "no_such_tenant", "the token's tenant does not exist"))
        } else if signed_by.signed_before_return_of(&self.identity.tenant, config) {
            Err(bad_token("it is from before its tenant was added again"))
        } else if signed_by.published.as_ref().is_some_and(|it| it.is_in_doubt()) {
            let detail = "this node is cut off from the sign-in service's keys";
            Err(Problem::new(503, "unavailable", detail))
        } else {
            Ok(())
        }
    }
}

pub struct Tokens {
    /// Tokens whose signatures were good under the configuration with this many changes.
    verified: Cache<Box<str>, Grant, TokenBytes>,
    changes: usize,
}

#[derive(Clone)]
struct TokenBytes;

impl Weighter<Box<str>, Grant> for TokenBytes {
    fn weight(&self, token: &Box<str>, _: &Grant) -> u64 {
        token.len() as u64
    }
}

impl Default for Tokens {
    fn default() -> Self {
        Self { verified: Cache::with_weighter(REMEMBERED_BYTES, TokenBytes), changes: 0 }
    }
}

impl Tokens {
    /// What the token grants if its signature is good. It must still be [checked](Grant::check).
    pub fn verified(
        &mut self,
        (config, key_sets): (&ClusterConfig, &KeySets),
        token: &str,
        now: Timestamp,
    ) -> Result<Grant, Problem> {
        let changes = config.change_count();
        if changes != self.changes {
            *self = Self { changes, ..Self::default() };
        }
        match self.verified.get(token) {
            // Its key may have been published again.
            Some(grant) if !grant.signed_by.as_deref().is_some_and(SigningKey::is_dropped) => {
                Ok(grant.clone())
            }
            _ => {
                let grant = verify(config, key_sets, token, now)?;
                self.verified.insert(token.into(), grant.clone());
                Ok(grant)
            }
        }
    }
}

/// The label decides the tenant. Only then do signatures count, so nothing that another tenant's service
/// publishes changes the verdict.
fn verify(
    config: &ClusterConfig,
    key_sets: &KeySets,
    token: &str,
    now: Timestamp,
) -> Result<Grant, Problem> {
    if token.len() > MAX_TOKEN_BYTES {
        return Err(bad_token("it is too long"));
    }
    let label = Label::of(token).ok_or_else(|| bad_token("it is not a JWT"))?;
    if label.header.crit.is_some() {
        return Err(bad_token("its header asks for an extension of JWS"));
    }
    let Signers { key, sets } = label
        .signers(config)
        .ok_or_else(|| bad_token("its `aud` and `iss` fit the keys of two tenants"))?;
    let refusal = match key.map(|key| (key, check_by(config, key, &label, token))) {
        Some((key, Ok(()))) => return grant_by(config, key, None, token, now),
        Some((_, Err(refusal))) => refusal,
        None => bad_token("its `kid` names no key of this cluster"),
    };
    let id = label.kid().unwrap_or_default();
    let known = Vec::from_iter(sets.iter().map(|set| key_sets.keys_named(set, id)));
    let mut published = known.iter().flatten().flat_map(|(keys, _)| keys);
    if let Some(found) = published.find(|it| check_by(config, &it.key, &label, token).is_ok()) {
        return grant_by(config, &found.key, Some(found), token, now);
    }
    // A service may give a new key an old one's id, so a bad signature says no more than an unknown id.
    Err(match known.iter().map(|it| it.as_ref().map(|&(_, fetched)| fetched)).min() {
        None => refusal,
        Some(None) => {
            Problem::new(503, UNKNOWN_KEY, "this node has yet to get the sign-in service's keys")
        }
        Some(Some(fetched)) => {
            let detail = "the token is refused: its sign-in service has published no key for EdDSA, \
                          ES256 or RS256 that has signed it";
            let mut problem = Problem::new(401, UNKNOWN_KEY, detail);
            problem.retryable = key_sets.may_yet_show_key_of(token, fetched);
            problem
        }
    })
}

/// Whether the token is addressed as the key requires, and is signed by it. One that names an audience
/// must name ours, even if its key requires none.
fn check_by(
    config: &ClusterConfig,
    key: &TokenKey,
    Label { header, address }: &Label,
    token: &str,
) -> Result<(), Problem> {
    let (public_key, algorithm) = public_key(key).map_err(bad_token)?;
    let audience = key.audience.as_deref().unwrap_or(DEFAULT_AUDIENCE);
    let needs_audience = config.required_audience(key).is_some() || !address.aud.is_null();
    if needs_audience && !label::has(&address.aud, audience) {
        return Err(bad_token(format!("it needs an `aud` with {audience:?}")));
    }
    if key.issuer.as_ref().is_some_and(|it| !label::has(&address.iss, it)) {
        return Err(bad_token("its `iss` is not its key's issuer"));
    }
    if !names_of(algorithm).contains(&&*header.alg) {
        return Err(bad_token(format!("its `alg` is not its key's, {algorithm:?}")));
    }
    signatures::install_provider();
    let (signed, signature) = token.rsplit_once('.').expect("it has a label");
    match jsonwebtoken::crypto::verify(signature, signed.as_bytes(), &public_key, algorithm) {
        Ok(true) => Ok(()),
        _ => Err(bad_token("its signature is not its key's")),
    }
}

/// For a token that has passed [`check_by`] with this key.
fn grant_by(
    config: &ClusterConfig,
    key: &TokenKey,
    published: Option<&Arc<PublishedKey>>,
    token: &str,
    now: Timestamp,
) -> Result<Grant, Problem> {
    let payload = token.split('.').nth(1).expect("it has a label");
    let Payload { sub, exp, nbf, iat, mut others } = label::decode(payload).map_err(bad_token)?;
    if nbf.is_some_and(|nbf| timestamp(nbf) > now + EARLY_BY) {
        return Err(bad_token("its `nbf` has not come"));
    }
    if !(1..=MAX_SUBJECT_BYTES).contains(&sub.len()) {
        return Err(bad_token(format!("`sub` has 1 to {MAX_SUBJECT_BYTES} bytes")));
    }
    others.remove("aud");
    let Rights { tenant, role } = match key.users_only {
        true => Rights::default(),
        false => {
            let own = ["tenant", "role"].into_iter().filter_map(|it| others.remove_entry(it));
            serde_json::from_value(own.collect()).map_err(bad_token)?
        }
    };
    if role != Role::User && config.awaits_review(key) {
        let detail = "an operator has yet to say whether the token's key signs for servers";
        return Err(Problem::new(503, "unavailable", detail));
    }
    let tenant = tenant.or(key.tenant.clone()).unwrap_or_else(|| DEFAULT_TENANT.into());
    let (is_admin, is_deployer) = (role == Role::Admin, role == Role::Deployer);
    if key.tenant.as_ref().is_some_and(|own| *own != tenant || is_admin || is_deployer) {
        return Err(Problem::new(
            403,
            "wrong_tenant",
            "the token's key cannot grant what it claims",
        ));
    }
    let (caller, claims) = match role {
        Role::User => (Caller::User(sub), others.into()),
        _ => (Caller::Server(sub), Claims::default()),
    };
    let (key, published, changes) = (key.clone(), published.cloned(), config.change_count());
    let issued = iat.as_f64().map(timestamp);
    Ok(Grant {
        identity: Arc::new(Identity { tenant, caller, is_admin, is_deployer, address: None }),
        claims,
        expires: timestamp(exp),
        signed_by: Some(SigningKey { key, published, changes, issued }.into()),
    })
}

/// Saturates at both ends.
fn timestamp(seconds: f64) -> Timestamp {
    Timestamp((seconds * 1000.0) as u64)
}

fn bad_token(why: impl std::fmt::Display) -> Problem {
    Problem::new(401, BAD_TOKEN, format!("the token is refused: {why}"))
}
