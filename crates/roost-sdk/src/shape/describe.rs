//! Gives `#[derive(State)]` the shape of each field, from the best source that its type offers.
//!
//! `(&&&Describe::<F>::FIELD).shape()` resolves to the first of the traits below whose bounds hold,
//! so a stored type needs no trait that storing it does not need.

use std::marker::PhantomData;

use schemars::JsonSchema;
use serde::de::DeserializeOwned;

use super::{FieldShape, Shape, probe, schema};

/// A cell, a table or a list.
pub trait Stored {
    type Value;

    fn layout() -> String;
}

pub struct Describe<F>(PhantomData<F>);

impl<F> Describe<F> {
    pub const FIELD: Self = Self(PhantomData);
}

pub trait BySchema {
    fn shape(self) -> FieldShape;
}

impl<F: Stored<Value: JsonSchema>> BySchema for &&&Describe<F> {
    fn shape(self) -> FieldShape {
        FieldShape { layout: F::layout(), value: schema::shape_of::<F::Value>() }
    }
}

pub trait ByProbing {
    fn shape(self) -> FieldShape;
}

impl<F: Stored<Value: DeserializeOwned>> ByProbing for &&Describe<F> {
    fn shape(self) -> FieldShape {
        FieldShape { layout: F::layout(), value: probe::shape_of::<F::Value>() }
    }
}

/// For a field that can be declared, but never read or written.
pub trait Unusable {
    fn shape(self) -> FieldShape;
}

impl<F> Unusable for &Describe<F> {
    fn shape(self) -> FieldShape {
        FieldShape { layout: "unusable".into(), value: Shape::Unknown }
    }
}
