//! A restored tenant stays shut until it is reconciled, whichever files are restored in whatever order.

use roost_sim::{Seed, run_rival_restores, run_seeds};

/// Set `ROOST_RESTORES` for more seeds.
#[test]
fn no_copy_reaches_the_bank_before_resume_and_each_opens_with_its_books_in_order() {
    let count = std::env::var("ROOST_RESTORES").map_or(12, |count| count.parse().unwrap());
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let summary = run_seeds(0..count, threads, 3, run_rival_restores);
    assert_eq!(summary.failures, []);
    for ending in ["opened at once", "named a lost hall", "named unpaid seats"] {
        let copies = summary.tally.get(&format!("copies that {ending}"));
        println!("{copies} copies {ending}");
        assert!(copies > 0);
    }
}

#[cfg(debug_assertions)]
mod planted {
    use roost_core::bugs::Bug;

    use super::*;

    fn run_with(bug: Bug) {
        bug.plant();
        (0..12).for_each(|seed| _ = run_rival_restores(Seed(seed)));
    }

    #[test]
    #[should_panic(expected = "reached the payment server before `resume`")]
    fn effects_that_run_before_resume_are_caught() {
        run_with(Bug::EffectsBeforeResume);
    }

    #[test]
    #[should_panic(expected = "served a client before it opened")]
    fn so_is_a_tenant_that_opens_before_it_is_reconciled() {
        run_with(Bug::OpenBeforeReconciled);
    }
}
