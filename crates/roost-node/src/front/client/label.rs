//! Whom a token says that it is for, before any signature is checked. So it grants nothing.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use roost_config::{ClusterConfig, ConfigChange, KeySet, TokenKey, TokenSource};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

/// It is read as plain JSON, so that a token is known for one whatever algorithm it names.
pub struct Label {
    pub header: Header,
    pub address: Address,
}

#[derive(Deserialize)]
pub struct Header {
    pub alg: String,
    #[serde(default)]
    kid: Value,
    pub crit: Option<Value>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Address {
    pub aud: Value,
    pub iss: Value,
}

/// What may have signed a token. All that is a tenant's is the same tenant's.
#[derive(Default)]
pub struct Signers<'a> {
    pub key: Option<&'a TokenKey>,
    pub sets: Vec<&'a KeySet>,
}

/// One of a JWT's three parts.
pub fn decode<T: DeserializeOwned>(part: &str) -> Result<T, String> {
    let json = BASE64_URL_SAFE_NO_PAD.decode(part.trim_end_matches('='));
    serde_json::from_slice(&json.map_err(|why| why.to_string())?).map_err(|why| why.to_string())
}

/// Whether a claim is that text, or a list that has it.
pub fn has(claim: &Value, wanted: &str) -> bool {
    claim == wanted || claim.as_array().is_some_and(|all| all.iter().any(|it| it == wanted))
}

impl Label {
    /// `None` unless it is a JWT.
    pub fn of(token: &str) -> Option<Self> {
        let mut parts = token.split('.');
        let [Some(header), Some(claims), Some(_), None] = std::array::from_fn(|_| parts.next())
        else {
            return None;
        };
        Some(Self { header: decode(header).ok()?, address: decode(claims).ok()? })
    }

    pub fn kid(&self) -> Option<&str> {
        self.header.kid.as_str()
    }

    /// `None` if it is addressed to two tenants. One that names its issuer comes before any that does not.
    pub fn signers<'a>(&self, config: &'a ClusterConfig) -> Option<Signers<'a>> {
        let key = config.token_keys.iter().find(|key| self.kid() == Some(&key.id));
        if key.is_some_and(|it| it.tenant.is_none()) {
            return Some(Signers { key, sets: Vec::new() });
        }
        let of_key = key.and_then(TokenSource::of_key).filter(|it| self.fits(it));
        let mut sets = Vec::from_iter(config.key_sets.iter().filter(|it| self.fits_set(it)));
        let mut sources =
            Vec::from_iter(sets.iter().map(|it| TokenSource::of_set(it)).chain(of_key));
        if sources.iter().any(|it| it.issuer.is_some()) {
            sources.retain(|it| it.issuer.is_some());
        }
        let Some(&TokenSource { tenant, .. }) = sources.first() else {
            return Some(Signers { key, sets });
        };
        sets.retain(|set| set.tenant == tenant);
        let key = key.filter(|key| key.tenant.as_ref().is_none_or(|it| it == tenant));
        sources.iter().all(|it| it.tenant == tenant).then_some(Signers { key, sets })
    }

    /// Whether it is for a key or a set that the cluster trusts, or once did. Its sender may have been a
    /// user a moment ago, and a write that it repeats as a visitor would apply again.
    pub fn is_for(&self, config: &ClusterConfig) -> bool {
        let names = |key: &TokenKey| {
            self.kid() == Some(&key.id) && TokenSource::of_key(key).is_none_or(|it| self.fits(&it))
        };
        config.token_keys.iter().any(names)
            || config.key_sets.iter().any(|set| self.fits_set(set))
            || config.changes_after(0).iter().any(|change| match change {
                ConfigChange::AddTokenKey(key) => names(key),
                ConfigChange::RemoveTokenKey(id) => self.kid() == Some(id),
                ConfigChange::AddKeySet(set) => self.fits_set(set),
                _ => false,
            })
    }

    fn fits_set(&self, set: &KeySet) -> bool {
        self.fits(&TokenSource::of_set(set))
    }

    fn fits(&self, source: &TokenSource<'_>) -> bool {
        let Address { aud, iss } = &self.address;
        has(aud, source.audience) && source.issuer.is_none_or(|it| has(iss, it))
    }
}
