//! Checks tokens: JWTs that name, by `kid`, one of the configuration's public keys.

use std::sync::Arc;
use std::time::Duration;

use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{Algorithm, Validation};
use quick_cache::Weighter;
use quick_cache::unsync::Cache;
use roost_config::{ClusterConfig, DEFAULT_AUDIENCE, DEFAULT_TENANT, TokenKey, public_key};
use roost_core::time::Timestamp;
use roost_sdk::runtime::Caller;
use serde::Deserialize;

use super::signatures;
use crate::reply::Problem;

/// A token is good this long before its `nbf`, since its issuer's clock may be ahead.
const EARLY_BY: Duration = Duration::from_secs(60);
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
}

#[derive(Clone, Debug)]
pub struct Grant {
    pub identity: Arc<Identity>,
    pub expires: Timestamp,
    /// `None` if tokens are off.
    signed_by: Option<Arc<SigningKey>>,
}

/// The key that signed a token, as the configuration with this many changes had it.
#[derive(Debug)]
struct SigningKey {
    key: TokenKey,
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
        config.change_count() == self.changes || config.token_keys.iter().any(still_signs)
    }

    /// A tenant's own keys go with it, so their tokens need no such check.
    fn signed_before_return_of(&self, tenant: &str, config: &ClusterConfig) -> bool {
        self.key.tenant.is_none() && self.issued < config.tokens_void_before.get(tenant).copied()
    }
}

#[derive(Deserialize)]
struct Claims {
    sub: String,
    /// In seconds, which may have a fraction.
    exp: f64,
    nbf: Option<f64>,
    /// Some issuers write it as text, and their tokens are good all the same.
    #[serde(default)]
    iat: serde_json::Value,
    #[serde(flatten)]
    others: serde_json::Value,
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
    /// Every caller's, where tokens are off.
    pub fn open() -> Self {
        let (tenant, caller) = (DEFAULT_TENANT.into(), Caller::Server(String::new()));
        let identity = Arc::new(Identity { tenant, caller, is_admin: true, is_deployer: false });
        Self { identity, expires: Timestamp(u64::MAX), signed_by: None }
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
        let Some(signed_by) = &self.signed_by else { return Ok(()) };
        if !signed_by.is_trusted_for(&self.identity.caller, config) {
            Err(bad_token("its key has been withdrawn"))
        } else if !config.tenants.contains_key(&self.identity.tenant) {
            Err(Problem::new(403, "no_such_tenant", "the token's tenant does not exist"))
        } else if signed_by.signed_before_return_of(&self.identity.tenant, config) {
            Err(bad_token("it is from before its tenant was added again"))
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
    pub fn grant(
        &mut self,
        config: &ClusterConfig,
        token: &str,
        now: Timestamp,
    ) -> Result<Grant, Problem> {
        let changes = config.change_count();
        if changes != self.changes {
            *self = Self { changes, ..Self::default() };
        }
        let grant = match self.verified.get(token) {
            Some(grant) => grant.clone(),
            None => {
                let grant = verify(config, token, now)?;
                self.verified.insert(token.into(), grant.clone());
                grant
            }
        };
        grant.check(config, now)?;
        Ok(grant)
    }
}

fn verify(config: &ClusterConfig, token: &str, now: Timestamp) -> Result<Grant, Problem> {
    if token.len() > MAX_TOKEN_BYTES {
        return Err(bad_token("it is too long"));
    }
    let header = jsonwebtoken::decode_header(token).map_err(|_| bad_token("it is not a JWT"))?;
    let key = config.token_keys.iter().find(|key| Some(&key.id) == header.kid.as_ref());
    let key = key.ok_or_else(|| bad_token("its `kid` names no key of this cluster"))?;
    let (public_key, algorithm) = public_key(key).map_err(bad_token)?;
    signatures::install_provider();
    let validation = validation(config, key, algorithm);
    let claims = jsonwebtoken::decode::<Claims>(token, &public_key, &validation);
    let Claims { sub, exp, nbf, iat, others } = claims.map_err(|why| explain(key, &why))?.claims;
    if nbf.is_some_and(|nbf| timestamp(nbf) > now + EARLY_BY) {
        return Err(bad_token("its `nbf` has not come"));
    }
    if !(1..=MAX_SUBJECT_BYTES).contains(&sub.len()) {
        return Err(bad_token(format!("`sub` has 1 to {MAX_SUBJECT_BYTES} bytes")));
    }
    let Rights { tenant, role } = match key.users_only {
        true => Rights::default(),
        false => serde_json::from_value(others).map_err(bad_token)?,
    };
    let tenant = tenant.or(key.tenant.clone()).unwrap_or_else(|| DEFAULT_TENANT.into());
    let (is_admin, is_deployer) = (role == Role::Admin, role == Role::Deployer);
    if key.tenant.as_ref().is_some_and(|own| *own != tenant || is_admin || is_deployer) {
        return Err(Problem::new(
            403,
            "wrong_tenant",
            "the token's key cannot grant what it claims",
        ));
    }
    let caller = if role == Role::User { Caller::User(sub) } else { Caller::Server(sub) };
    let issued = iat.as_f64().map(timestamp);
    Ok(Grant {
        identity: Arc::new(Identity { tenant, caller, is_admin, is_deployer }),
        expires: timestamp(exp),
        signed_by: Some(
            SigningKey { key: key.clone(), changes: config.change_count(), issued }.into(),
        ),
    })
}

/// A token that names an audience must name ours, even if its key requires none.
fn validation(config: &ClusterConfig, key: &TokenKey, algorithm: Algorithm) -> Validation {
    let mut validation = Validation::new(algorithm);
    // Times are judged by the node's own clock, and expiry on every use.
    validation.validate_exp = false;
    validation.set_audience(&[audience(key)]);
    validation.iss = key.issuer.clone().map(|issuer| [issuer].into());
    let needs_audience = config.required_audience(key).is_some();
    let claims = [("aud", needs_audience), ("iss", key.issuer.is_some())].into_iter();
    validation.required_spec_claims =
        claims.filter(|&(_, is_needed)| is_needed).map(|(claim, _)| claim.into()).collect();
    validation
}

fn audience(key: &TokenKey) -> &str {
    key.audience.as_deref().unwrap_or(DEFAULT_AUDIENCE)
}

fn explain(key: &TokenKey, error: &jsonwebtoken::errors::Error) -> Problem {
    match error.kind() {
        ErrorKind::InvalidAudience => bad_token(format!("its `aud` lacks {:?}", audience(key))),
        ErrorKind::MissingRequiredClaim(claim) if claim == "aud" => {
            bad_token(format!("it needs an `aud` with {:?}", audience(key)))
        }
        ErrorKind::InvalidIssuer => bad_token("its `iss` is not its key's issuer"),
        ErrorKind::InvalidToken => bad_token("its header asks for an extension of JWS"),
        _ => bad_token(error),
    }
}

/// Saturates at both ends.
fn timestamp(seconds: f64) -> Timestamp {
    Timestamp((seconds * 1000.0) as u64)
}

fn bad_token(why: impl std::fmt::Display) -> Problem {
    Problem::new(401, "bad_token", format!("the token is refused: {why}"))
}
