//! Gives the macros the shape of each field and argument, from the sources that its type offers.
//!
//! `(&&&Describe::<F>::FIELD).shape()` resolves to the first of the traits below whose bounds hold,
//! so a stored type needs no trait that storing it does not need.

use std::marker::PhantomData;

use schemars::JsonSchema;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use super::schema::{list_words_together, with_alias, with_keys};
use super::views::Schemas;
use super::{FieldShape, Grain, Shape, SharedRewrite, probe, rewrite, schema};

/// A cell, a table, a list or an argument.
pub trait Stored {
    type Value;

    fn layout() -> String;
}

/// Stands for an argument of type `T`, which waiting work stores.
pub struct Argument<T>(PhantomData<T>);

impl<T> Stored for Argument<T> {
    type Value = T;

    fn layout() -> String {
        "Argument".into()
    }
}

pub struct Describe<F>(PhantomData<F>);

impl<F> Describe<F> {
    pub const FIELD: Self = Self(PhantomData);
}

pub trait BySchema {
    fn shape(self) -> FieldShape;
    fn schemas(self) -> Option<Schemas>;
}

impl<F: Stored<Value: JsonSchema>> BySchema for &&&Describe<F> {
    fn shape(self) -> FieldShape {
        FieldShape { layout: F::layout(), value: schema::shape_of::<F::Value>(Grain::Manifest) }
    }

    fn schemas(self) -> Option<Schemas> {
        let read = schema::shape_of::<F::Value>(Grain::Detail);
        Some(Schemas { read, written: schema::written_shape_of::<F::Value>() })
    }
}

pub trait ByProbing {
    fn shape(self) -> FieldShape;
    fn probed(self) -> Shape;
}

impl<F: Stored<Value: DeserializeOwned>> ByProbing for &&Describe<F> {
    fn shape(self) -> FieldShape {
        FieldShape { layout: F::layout(), value: probe::shape_of::<F::Value>(Grain::Manifest) }
    }

    fn probed(self) -> Shape {
        probe::shape_of::<F::Value>(Grain::Detail)
    }
}

pub trait ByRewriting {
    fn rewrite(self) -> Box<SharedRewrite>;
}

impl<F: Stored<Value: Serialize + DeserializeOwned>> ByRewriting for &&Describe<F> {
    fn rewrite(self) -> Box<SharedRewrite> {
        Box::new(rewrite::<F::Value> as fn(&str) -> _)
    }
}

/// For what no other trait offers, as to a field that can be declared but never read or written.
pub trait Unusable: Sized {
    fn shape(self) -> FieldShape {
        FieldShape { layout: "unusable".into(), value: Shape::Unknown }
    }

    fn schemas(self) -> Option<Schemas> {
        None
    }

    fn probed(self) -> Shape {
        Shape::Unknown
    }

    fn rewrite(self) -> Box<SharedRewrite> {
        Box::new(|_| None)
    }
}

impl<F> Unusable for &Describe<F> {}
