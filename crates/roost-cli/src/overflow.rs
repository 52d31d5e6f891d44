//! Refuses a build in which a handler's integer overflow would wrap, and so be committed.
//!
//! Cargo turns the checks off in a release, and only the manifest of the tenant's own workspace can
//! turn them on. Stable Rust cannot tell at compile time, so each class tries a sum that overflows.

use std::panic;

use anyhow::{Result, ensure};
use roost_sdk::App;

const CURE: &str = "[profile.release]\noverflow-checks = true";

/// Called before any other thread starts, since it silences panics for a moment.
pub fn require_checks(app: &App) -> Result<()> {
    let hook = panic::take_hook();
    panic::set_hook(Box::new(|_| ()));
    let unchecked = Vec::from_iter(app.packages_that_wrap());
    panic::set_hook(hook);
    ensure!(
        unchecked.is_empty(),
        "{} was built without overflow checks, so a handler could commit a wrapped number. Add this \
         to the workspace's Cargo.toml, and build again:\n\n{CURE}",
        unchecked.join(", ")
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use roost_sdk::glue::ClassDefinition;
    use roost_sdk::{Cell, Class, State, class};

    use super::*;

    #[derive(State)]
    struct Stock {
        count: Cell<u64>,
    }

    #[class]
    impl Stock {
        pub fn take(&mut self) {
            self.count.update(|count| *count -= 1);
        }
    }

    /// The same class, as a release build without checks compiles it.
    #[derive(State)]
    struct Unchecked {}

    impl Class for Unchecked {
        const NAME: &'static str = "unchecked";
        type Calls = ();
        const CALL: () = ();

        fn definition() -> ClassDefinition {
            let add_one = |number: u8| number.wrapping_add(1);
            ClassDefinition { package: "shop 1.0", add_one, ..Stock::definition() }
        }
    }

    #[test]
    fn a_build_whose_classes_wrap_is_refused_with_the_cure() {
        require_checks(&App::new().with_class::<Stock>()).unwrap();
        let mixed = App::new().with_class::<Stock>().with_class::<Unchecked>();
        let refusal = require_checks(&mixed).unwrap_err().to_string();
        assert!(refusal.starts_with("shop 1.0 was built without"), "{refusal}");
        assert!(refusal.ends_with(CURE), "{refusal}");
    }

    #[test]
    fn the_stock_binary_and_a_new_crate_have_the_checks_in_a_release() {
        assert!(include_str!("../../../Cargo.toml").contains(CURE));
        assert!(include_str!("new/template/Cargo.toml.in").contains(CURE));
    }
}
