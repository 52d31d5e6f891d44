//! Writes a value as JSON that also shows each `Some` around a null, which JSON leaves out.

use serde::ser::{self, Serialize, SerializeStruct, Serializer};

use crate::lossless::{RAW_JSON, somes_around_null};

/// Comes before a null, once for each `Some` around it.
pub const SOME: &str = "\t";

/// A value, a serializer, or a container that is being written.
pub struct Marked<T>(pub T);

impl<T: Serialize + ?Sized> Serialize for Marked<&T> {
    fn serialize<S: Serializer>(&self, inner: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(Marked(inner))
    }
}

type Name = &'static str;

macro_rules! leaves {
    ($($method:ident($($name:ident: $kind:ty),*)),*) => {$(
        fn $method(self $(, $name: $kind)*) -> Result<S::Ok, S::Error> {
            self.0.$method($($name),*)
        }
    )*};
}

macro_rules! containers {
    ($($method:ident($($name:ident: $kind:ty),*) -> $state:ident;)*) => {$(
        type $state = Marked<S::$state>;

        fn $method(self $(, $name: $kind)*) -> Result<Self::$state, S::Error> {
            Ok(Marked(self.0.$method($($name),*)?))
        }
    )*};
}

impl<S: Serializer> Serializer for Marked<S> {
    type Ok = S::Ok;
    type Error = S::Error;

    leaves!(serialize_none(), serialize_unit(), serialize_unit_struct(name: Name),
        serialize_bool(it: bool), serialize_char(it: char), serialize_str(it: &str),
        serialize_bytes(it: &[u8]), serialize_unit_variant(name: Name, nth: u32, variant: Name),
        serialize_u8(it: u8), serialize_u16(it: u16), serialize_u32(it: u32), serialize_u64(it: u64),
        serialize_i8(it: i8), serialize_i16(it: i16), serialize_i32(it: i32), serialize_i64(it: i64),
        serialize_u128(it: u128), serialize_i128(it: i128),
        serialize_f32(it: f32), serialize_f64(it: f64));

    containers! {
        serialize_seq(length: Option<usize>) -> SerializeSeq;
        serialize_tuple(length: usize) -> SerializeTuple;
        serialize_tuple_struct(name: Name, length: usize) -> SerializeTupleStruct;
        serialize_tuple_variant(name: Name, nth: u32, variant: Name, length: usize) -> SerializeTupleVariant;
        serialize_map(length: Option<usize>) -> SerializeMap;
        serialize_struct(name: Name, length: usize) -> SerializeStruct;
        serialize_struct_variant(name: Name, nth: u32, variant: Name, length: usize) -> SerializeStructVariant;
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<S::Ok, S::Error> {
        let Some(inner) = somes_around_null(value) else { return value.serialize(self) };
        let mut raw = self.0.serialize_struct(RAW_JSON, 1)?;
        raw.serialize_field(RAW_JSON, &(SOME.repeat(inner + 1) + "null"))?;
        raw.end()
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(
        self,
        _: Name,
        value: &T,
    ) -> Result<S::Ok, S::Error> {
        value.serialize(self)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: Name,
        nth: u32,
        variant: Name,
        data: &T,
    ) -> Result<S::Ok, S::Error> {
        self.0.serialize_newtype_variant(name, nth, variant, &Marked(data))
    }
}

macro_rules! parts {
    ($($state:ident: $method:ident($($name:ident)?) { $($more:item)* })*) => {$(
        impl<S: ser::$state> ser::$state for Marked<S> {
            type Ok = S::Ok;
            type Error = S::Error;

            fn $method<T: Serialize + ?Sized>(&mut self, $($name: Name,)? part: &T) -> Result<(), S::Error> {
                self.0.$method($($name,)? &Marked(part))
            }

            $($more)*

            fn end(self) -> Result<S::Ok, S::Error> {
                self.0.end()
            }
        }
    )*};
}

parts! {
    SerializeSeq: serialize_element() {}
    SerializeTuple: serialize_element() {}
    SerializeTupleStruct: serialize_field() {}
    SerializeTupleVariant: serialize_field() {}
    SerializeStruct: serialize_field(name) {}
    SerializeStructVariant: serialize_field(name) {}
    SerializeMap: serialize_value() {
        fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<(), S::Error> {
            self.0.serialize_key(key)
        }
    }
}
