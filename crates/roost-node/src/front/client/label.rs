//! Whom a token says that it is for, before any signature is checked. So it grants nothing.

use roost_config::{ClusterConfig, ConfigChange, KeySet, TokenKey};
use roost_core::time::Timestamp;
use serde::Deserialize;
use serde_json::Value;

use super::token::timestamp;

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Label {
    #[serde(skip)]
    kid: Option<String>,
    aud: Value,
    iss: Value,
    iat: Value,
}

impl Label {
    /// `None` unless it is a JWT.
    pub fn of(token: &str) -> Option<Self> {
        let decoded = jsonwebtoken::dangerous::insecure_decode::<Self>(token).ok()?;
        Some(Self { kid: decoded.header.kid, ..decoded.claims })
    }

    pub fn issued(&self) -> Option<Timestamp> {
        self.iat.as_f64().map(timestamp)
    }

    /// Those whose audience and issuer it has.
    pub fn sets_in<'a>(&self, config: &'a ClusterConfig) -> impl Iterator<Item = &'a KeySet> {
        config.key_sets.iter().filter(|set| self.fits_set(set))
    }

    /// Whether it is for a key or a set that the cluster trusts, or once did. Its sender may have been a
    /// user a moment ago, and a write that it repeats as a visitor would apply again.
    pub fn is_for(&self, config: &ClusterConfig) -> bool {
        let names = |key: &TokenKey| {
            self.kid.as_ref() == Some(&key.id)
                && self.fits(config.required_audience(key), key.issuer.as_deref())
        };
        config.token_keys.iter().any(names)
            || config.changes_after(0).iter().any(|change| match change {
                ConfigChange::AddTokenKey(key) => names(key),
                ConfigChange::RemoveTokenKey(id) => self.kid.as_ref() == Some(id),
                ConfigChange::AddKeySet(set) => self.fits_set(set),
                _ => false,
            })
    }

    fn fits_set(&self, set: &KeySet) -> bool {
        self.fits(Some(&set.audience), set.issuer.as_deref())
    }

    fn fits(&self, audience: Option<&str>, issuer: Option<&str>) -> bool {
        let has = |claim: &Value, wanted: &str| {
            claim == wanted || claim.as_array().is_some_and(|all| all.iter().any(|it| it == wanted))
        };
        audience.is_none_or(|it| has(&self.aud, it)) && issuer.is_none_or(|it| has(&self.iss, it))
    }
}
