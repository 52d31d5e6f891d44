//! A type that is declared at run time, as those of a TypeScript class are.

use serde_json::Value;

use super::schema::shape_in;
use super::views::Schemas;
use super::{Grain, Rewritten, Shape, Views};

pub trait Declared: Sync {
    /// The JSON schema of what it reads.
    fn read_schema(&self) -> Value;

    /// The JSON schema of what it writes. A member is required here if it is never left out.
    fn written_schema(&self) -> Value;

    /// Reads the JSON and writes it again. `None` if it cannot be read.
    fn rewrite(&'static self, json: &str) -> Option<Rewritten>;
}

impl dyn Declared {
    pub(crate) fn shape(&self) -> Shape {
        shape_in(&self.read_schema(), Grain::Manifest)
    }

    /// Its schemas say everything, so there is nothing to probe.
    pub(crate) fn views(&self) -> Views {
        let [read, written] =
            [self.read_schema(), self.written_schema()].map(|it| shape_in(&it, Grain::Detail));
        Views::new(Some(Schemas { read, written }), Shape::Unknown)
    }
}
