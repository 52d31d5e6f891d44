//! Which of a tenant's class names mean a compiled-in class, and which one of its own app.
//!
//! The two kinds have separate records of shapes, so neither may ever read the other's objects. A name
//! that both have passes to the app in steps. It is first *asked* for, which closes the compiled-in class
//! to the tenant. It is *granted* once every node has heard that, if the tenant has no such object.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClassNames {
    /// The operator has closed all that is compiled in to the tenant: classes, effects and routes.
    pub is_closed: bool,
    claims: BTreeMap<String, Claim>,
    /// All that its app has ever had. Retiring a class leaves its objects, so it leaves its name here.
    own: BTreeSet<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Claim {
    Asked,
    Granted,
}

impl ClassNames {
    pub fn is_compiled_in(&self, class: &str) -> bool {
        !self.is_closed && !self.own.contains(class) && !self.claims.contains_key(class)
    }

    pub fn own(&self) -> &BTreeSet<String> {
        &self.own
    }

    pub fn is_own(&self, class: &str) -> bool {
        self.own.contains(class)
    }

    /// Whether the app may have a class of this name, though one is compiled in too.
    pub fn may_take(&self, class: &str) -> bool {
        self.is_own(class) || self.claims.get(class) == Some(&Claim::Granted)
    }

    /// Opening ends the claims that no release has used.
    pub(super) fn set_open(&mut self, is_open: bool) {
        self.is_closed = !is_open;
        if is_open {
            self.claims.clear();
        }
    }

    pub(super) fn claim(&mut self, class: &str, claim: Option<Claim>) -> Result<()> {
        let was_asked = self.claims.remove(class).is_some();
        ensure!(
            was_asked || claim != Some(Claim::Granted),
            "the claim to the name `{class}` was given up meanwhile; run the command again"
        );
        self.claims.extend(claim.map(|claim| (class.into(), claim)));
        Ok(())
    }

    pub(super) fn take(&mut self, class: &str, is_also_compiled_in: bool) -> Result<()> {
        ensure!(!class.starts_with("roost_"), "class names that start with `roost_` are Roost's");
        ensure!(
            !is_also_compiled_in || self.may_take(class),
            "the name `{class}` belongs to a class that is compiled into the nodes"
        );
        self.claims.remove(class);
        self.own.insert(class.into());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_compiled_in_name_passes_to_the_app_only_in_order_and_never_comes_back() {
        let mut names = ClassNames::default();
        assert!(names.claim("cart", Some(Claim::Granted)).is_err());
        for class in ["cart", "chat"] {
            names.claim(class, Some(Claim::Asked)).unwrap();
            assert!(!names.is_compiled_in(class) && names.take(class, true).is_err());
            names.claim(class, Some(Claim::Granted)).unwrap();
        }
        names.take("cart", true).unwrap();
        names.set_open(true);
        assert_eq!(["cart", "chat"].map(|it| names.is_compiled_in(it)), [false, true]);
        assert!(names.take("chat", true).is_err());
    }
}
