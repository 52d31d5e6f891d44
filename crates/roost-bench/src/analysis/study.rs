//! What a workload can add to the analysis.

use std::collections::BTreeMap;

use roost_check::Violation;

use super::{Figures, History};
use crate::costs::Usage;

/// Named figures that only one workload has.
pub type Findings = BTreeMap<String, f64>;

/// What is known once every object has been seen.
pub struct Evidence<'a> {
    pub figures: &'a Figures,
    pub usage: Option<&'a Usage>,
}

/// A workload's own reading of the samples.
pub trait Study: Send {
    /// Sees each object's history once, and may name a group to be reported apart.
    fn observe(&mut self, history: &History<'_>) -> Option<String>;

    fn conclude(&self, _: &Evidence<'_>) -> Findings {
        Findings::new()
    }

    /// The wrong answers among those that only it has seen.
    fn violations(&self) -> &[Violation] {
        &[]
    }
}
