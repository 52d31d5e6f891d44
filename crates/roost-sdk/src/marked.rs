//! Writes a value as JSON that also shows what serde tells a format, and JSON leaves out.

use serde::ser::{self, Serialize, SerializeStruct, Serializer};

use crate::lossless::{RAW_JSON, somes_around_null};

/// The value of a member that the type has, and has left out.
pub const SKIPPED: &str = "\0skipped";

/// The name of an extra member in each map, whose other names are therefore keys.
pub const IS_MAP: &str = "\0map";

/// Comes before a null, once for each `Some` around it.
pub const SOME: &str = "\t";

#[derive(Clone, Copy, PartialEq)]
pub enum Marks {
    /// [`SKIPPED`] and [`IS_MAP`].
    Members,
    /// [`SOME`].
    SomeOfNull,
}

/// A value, a serializer, or a container that is being written.
pub struct Marked<T>(pub T, pub Marks);

impl<T: Serialize + ?Sized> Serialize for Marked<&T> {
    fn serialize<S: Serializer>(&self, inner: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(Marked(inner, self.1))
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
            Ok(Marked(self.0.$method($($name),*)?, self.1))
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
    }

    type SerializeMap = Marked<S::SerializeMap>;
    type SerializeStruct = Marked<S::SerializeStruct>;
    type SerializeStructVariant = Marked<S::SerializeStructVariant>;

    /// A struct with a flattened member comes as a map too, but of no known length.
    fn serialize_map(self, length: Option<usize>) -> Result<Self::SerializeMap, S::Error> {
        let mut map = self.0.serialize_map(None)?;
        if self.1 == Marks::Members && length.is_some() {
            ser::SerializeMap::serialize_entry(&mut map, IS_MAP, &())?;
        }
        Ok(Marked(map, self.1))
    }

    // `serde_json` closes an object at once if it is told that no member will come.
    fn serialize_struct(
        self,
        name: Name,
        length: usize,
    ) -> Result<Self::SerializeStruct, S::Error> {
        Ok(Marked(self.0.serialize_struct(name, length + 1)?, self.1))
    }

    fn serialize_struct_variant(
        self,
        name: Name,
        nth: u32,
        variant: Name,
        length: usize,
    ) -> Result<Self::SerializeStructVariant, S::Error> {
        Ok(Marked(self.0.serialize_struct_variant(name, nth, variant, length + 1)?, self.1))
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<S::Ok, S::Error> {
        let inner = (self.1 == Marks::SomeOfNull).then(|| somes_around_null(value));
        let Some(inner) = inner.flatten() else { return value.serialize(self) };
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
        self.0.serialize_newtype_variant(name, nth, variant, &Marked(data, self.1))
    }
}

macro_rules! parts {
    ($($state:ident: $method:ident($($name:ident)?) { $($more:item)* })*) => {$(
        impl<S: ser::$state> ser::$state for Marked<S> {
            type Ok = S::Ok;
            type Error = S::Error;

            fn $method<T: Serialize + ?Sized>(&mut self, $($name: Name,)? part: &T) -> Result<(), S::Error> {
                self.0.$method($($name,)? &Marked(part, self.1))
            }

            $($more)*

            fn end(self) -> Result<S::Ok, S::Error> {
                self.0.end()
            }
        }
    )*};
}

macro_rules! skip_field {
    () => {
        fn skip_field(&mut self, name: Name) -> Result<(), S::Error> {
            if self.1 == Marks::Members { self.0.serialize_field(name, SKIPPED) } else { Ok(()) }
        }
    };
}

parts! {
    SerializeSeq: serialize_element() {}
    SerializeTuple: serialize_element() {}
    SerializeTupleStruct: serialize_field() {}
    SerializeTupleVariant: serialize_field() {}
    SerializeStruct: serialize_field(name) { skip_field!(); }
    SerializeStructVariant: serialize_field(name) { skip_field!(); }
    SerializeMap: serialize_value() {
        fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<(), S::Error> {
            self.0.serialize_key(key)
        }
    }
}
