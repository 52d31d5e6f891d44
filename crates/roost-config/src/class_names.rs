//! Which of a tenant's class names mean a compiled-in class, and which one of its own app.
//!
//! The two kinds have separate records of shapes, so neither may ever read the other's objects. A name is
//! the app's if the app's record has it, retired or not. Nothing else says so, and every export has that record.
//!
//! A name that both have passes to the app in steps. It is first *asked* for, which closes the compiled-in
//! class to the tenant. It is *granted* once every node has heard that, if the tenant has no such object.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::TenantApp;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClassNames {
    /// The operator has closed all that is compiled in to the tenant: classes, effects and routes.
    pub is_closed: bool,
    claims: BTreeMap<String, Claim>,
    /// The app's names, as 0.3.0 reads them. It lacks any that were imported as retired.
    #[serde(rename = "own")]
    known_to_0_3: BTreeSet<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Claim {
    Asked,
    Granted,
}

impl TenantApp {
    pub fn owns(&self, class: &str) -> bool {
        self.shapes.stored_class(class).is_some()
    }

    pub fn is_compiled_in(&self, class: &str) -> bool {
        !self.names.is_closed && !self.owns(class) && !self.names.claims.contains_key(class)
    }

    /// Whether the app may have a class of this name, though one is compiled in too.
    pub fn may_take(&self, class: &str) -> bool {
        self.owns(class) || self.names.is_granted(class)
    }

    /// The compiled-in classes that only a claim keeps from the tenant.
    pub fn closed_by_claims(&self) -> impl Iterator<Item = &String> {
        self.names.claims.keys().filter(|it| !self.names.is_closed && !self.owns(it))
    }
}

impl ClassNames {
    fn is_granted(&self, class: &str) -> bool {
        self.claims.get(class) == Some(&Claim::Granted)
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

    /// Ends the claim to a name that the app has. Where 0.3.0 `needs_grant`, it fails as that would.
    pub(super) fn take(&mut self, class: &str, needs_grant: bool) -> Result<()> {
        ensure!(!class.starts_with("roost_"), "class names that start with `roost_` are Roost's");
        ensure!(
            !needs_grant || self.known_to_0_3.contains(class) || self.is_granted(class),
            belongs_to_nodes(class)
        );
        self.claims.remove(class);
        self.known_to_0_3.insert(class.into());
        Ok(())
    }
}

pub(super) fn belongs_to_nodes(class: &str) -> String {
    format!("the name `{class}` belongs to a class that is compiled into the nodes")
}

#[cfg(test)]
mod tests {
    use roost_sdk::App;

    use super::*;

    #[test]
    fn a_compiled_in_name_passes_to_the_app_only_in_order_and_never_comes_back() {
        #[derive(roost_sdk::State)]
        struct Cart {
            count: roost_sdk::Cell<u64>,
        }

        #[roost_sdk::class]
        impl Cart {
            pub fn get(&self) -> u64 {
                self.count.get()
            }
        }

        let mut app = TenantApp::default();
        assert!(app.names.claim("cart", Some(Claim::Granted)).is_err());
        for class in ["cart", "chat"] {
            app.names.claim(class, Some(Claim::Asked)).unwrap();
            assert!(!app.is_compiled_in(class) && !app.may_take(class));
            assert!(app.names.take(class, true).is_err());
            app.names.claim(class, Some(Claim::Granted)).unwrap();
        }
        app.shapes.deploy(&App::new().with_class::<Cart>().description()).unwrap();
        app.names.take("cart", true).unwrap();
        assert!(app.closed_by_claims().eq(["chat"]) && app.shapes.retire("cart"));
        app.names.set_open(true);
        assert_eq!(["cart", "chat"].map(|it| app.is_compiled_in(it)), [false, true]);
        assert!(!app.may_take("chat") && app.names.take("chat", true).is_err());
    }
}
