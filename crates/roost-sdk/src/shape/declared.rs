//! A type that is declared at run time, as those of a TypeScript class are.

use serde_json::Value;

use super::schema::TypeSchema;
use super::{Grain, Shape, Views};

pub trait Declared: Sync {
    /// The JSON schema of what it reads.
    fn read_schema(&self) -> Value;

    /// The JSON schema of what it writes. A member is required here if it is never left out.
    fn written_schema(&self) -> Value;

    /// Whether it reads the JSON, and [writes all of it back](super::writes_back).
    fn keeps(&'static self, json: &str) -> bool;
}

impl dyn Declared {
    pub(crate) fn shape(&self) -> Shape {
        TypeSchema::alone(self.read_schema()).shape(Grain::Manifest)
    }

    pub(crate) fn views(&'static self) -> Views {
        let [read, written] = [self.read_schema(), self.written_schema()].map(TypeSchema::alone);
        Views::new(read, written, Box::new(|json| self.keeps(json)))
    }
}
