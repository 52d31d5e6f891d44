//! Finds what JSON would lose of a value in silence: `serde_json` writes a NaN as null, writes
//! `Some(None)` as it does `None`, and writes deeper than it reads.

use std::fmt::Display;

use roost_api::json_text::MAX_DEPTH;
use serde::ser::{self, Serialize, Serializer};

use crate::Failure;

const SOME_OF_NULL: &str = "`Some` of a null would read as `None`";

/// The name under which `serde_json` passes text that is JSON already, as a struct of one string.
pub(crate) const RAW_JSON: &str = "$serde_json::private::RawValue";

/// The same for a number's digits, if a crate has turned on its feature `arbitrary_precision`.
const DIGITS: &str = "$serde_json::private::Number";

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Loss(Box<str>);

impl ser::Error for Loss {
    fn custom<T: Display>(why: T) -> Self {
        Self(why.to_string().into())
    }
}

/// Checks a value that will lie `depth` levels down in its text. Returns how many of its options
/// hold a null. Only a type that reads itself in some way of its own gets those back.
pub fn check(value: &(impl Serialize + ?Sized), depth: usize) -> Result<usize, Loss> {
    walk(value, MAX_DEPTH - depth).map(|(options_of_null, _)| options_of_null)
}

/// How many options hold the null, if the value is written as one.
pub(crate) fn somes_around_null(value: &(impl Serialize + ?Sized)) -> Option<usize> {
    // A `Json` takes one level, and nothing deeper is a null.
    walk(value, 1).ok().and_then(|(options, is_null)| is_null.then_some(options))
}

/// Also returns whether the whole value is written as null.
fn walk(value: &(impl Serialize + ?Sized), room: usize) -> Result<(usize, bool), Loss> {
    let mut options_of_null = 0;
    let is_null = value.serialize(Walk {
        room,
        options_of_null: &mut options_of_null,
        raw: None,
        is_digits: false,
    })?;
    Ok((options_of_null, is_null))
}

/// Checks that a value, as it was read back, has as many options of null as [`check`] found before.
pub fn check_read_back(value: &impl Serialize, options_of_null: usize) -> Result<(), Loss> {
    let is_whole = options_of_null == 0 || check(value, 0).ok() == Some(options_of_null);
    if is_whole { Ok(()) } else { Err(ser::Error::custom(SOME_OF_NULL)) }
}

/// Checks a request's result. Its client reads it in its own way, so only a number can be wrong.
pub fn check_result(value: &(impl Serialize + ?Sized)) -> Result<(), Failure> {
    let walked = walk(value, usize::MAX);
    walked.map(drop).map_err(|loss| Failure::Panicked(format!("the result cannot be sent: {loss}")))
}

/// Checks a reply or an effect's output, which a callback will read inside its arguments. Returns
/// whether it has options that hold a null, or says why the callback could not read it.
pub(crate) fn check_outcome(value: &(impl Serialize + ?Sized)) -> Result<bool, String> {
    let options = check(value, 2).map(|options_of_null| options_of_null > 0);
    options.map_err(|loss| format!("a callback could not read the result back: {loss}"))
}

/// Its result says whether the value is written as null.
struct Walk<'a> {
    /// How many more levels it may nest.
    room: usize,
    options_of_null: &'a mut usize,
    /// Within [`RAW_JSON`]: whether its text is null.
    raw: Option<bool>,
    /// Within [`DIGITS`].
    is_digits: bool,
}

impl Walk<'_> {
    #[inline]
    fn descend(self, levels: usize) -> Result<Self, Loss> {
        match self.room.checked_sub(levels) {
            Some(room) => Ok(Self { room, ..self }),
            None => Err(ser::Error::custom(format_args!("it nests over {MAX_DEPTH} levels deep"))),
        }
    }

    fn visit(&mut self, part: &(impl Serialize + ?Sized)) -> Result<bool, Loss> {
        let Self { room, raw, is_digits, .. } = *self;
        part.serialize(Walk { room, options_of_null: self.options_of_null, raw, is_digits })
    }
}

type Name = &'static str;

macro_rules! leaves {
    ($is_null:literal: $($method:ident($($kind:ty),*)),*) => {$(
        #[inline]
        fn $method(self $(, _: $kind)*) -> Result<bool, Loss> {
            Ok($is_null)
        }
    )*};
}

macro_rules! containers {
    ($($method:ident($($kind:ty),*) -> $state:ident, $levels:literal;)*) => {$(
        type $state = Self;

        #[inline]
        fn $method(self $(, _: $kind)*) -> Result<Self, Loss> {
            self.descend($levels)
        }
    )*};
}

impl Serializer for Walk<'_> {
    type Ok = bool;
    type Error = Loss;

    leaves!(true: serialize_none(), serialize_unit(), serialize_unit_struct(Name));
    leaves!(false: serialize_bool(bool), serialize_char(char),
        serialize_bytes(&[u8]), serialize_unit_variant(Name, u32, Name),
        serialize_u8(u8), serialize_u16(u16), serialize_u32(u32), serialize_u64(u64),
        serialize_i8(i8), serialize_i16(i16), serialize_i32(i32), serialize_i64(i64),
        serialize_u128(u128), serialize_i128(i128));

    containers! {
        serialize_seq(Option<usize>) -> SerializeSeq, 1;
        serialize_tuple(usize) -> SerializeTuple, 1;
        serialize_tuple_struct(Name, usize) -> SerializeTupleStruct, 1;
        serialize_tuple_variant(Name, u32, Name, usize) -> SerializeTupleVariant, 2;
        serialize_map(Option<usize>) -> SerializeMap, 1;
        serialize_struct_variant(Name, u32, Name, usize) -> SerializeStructVariant, 2;
    }

    type SerializeStruct = Self;

    #[inline]
    fn serialize_struct(self, name: Name, _: usize) -> Result<Self, Loss> {
        if name == DIGITS {
            return Ok(Self { is_digits: true, ..self });
        }
        Ok(Self { raw: (name == RAW_JSON).then_some(false), ..self.descend(1)? })
    }

    #[inline]
    fn serialize_str(self, text: &str) -> Result<bool, Loss> {
        if self.is_digits {
            // A build without the feature must be able to read it.
            return self.serialize_f64(text.parse().unwrap_or(f64::NAN));
        }
        Ok(self.raw.is_some() && text == "null")
    }

    fn serialize_f32(self, number: f32) -> Result<bool, Loss> {
        self.serialize_f64(number.into())
    }

    fn serialize_f64(self, number: f64) -> Result<bool, Loss> {
        match number.is_finite() {
            true => Ok(false),
            false => Err(ser::Error::custom(format_args!("JSON has no {number}"))),
        }
    }

    fn serialize_some<T: Serialize + ?Sized>(mut self, value: &T) -> Result<bool, Loss> {
        let is_null = self.visit(value)?;
        *self.options_of_null += usize::from(is_null);
        Ok(is_null)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(
        self,
        _: Name,
        it: &T,
    ) -> Result<bool, Loss> {
        it.serialize(self)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: Name,
        _: u32,
        _: Name,
        data: &T,
    ) -> Result<bool, Loss> {
        data.serialize(self.descend(1)?).map(|_| false)
    }

    fn collect_str<T: Display + ?Sized>(self, _: &T) -> Result<bool, Loss> {
        Ok(false)
    }
}

macro_rules! parts {
    ($($state:ident: $($method:ident($($kind:ty)?)),*;)*) => {$(
        impl ser::$state for Walk<'_> {
            type Ok = bool;
            type Error = Loss;

            $(fn $method<T: Serialize + ?Sized>(&mut self, $(_: $kind,)? part: &T) -> Result<(), Loss> {
                self.visit(part).map(drop)
            })*

            #[inline]
            fn end(self) -> Result<bool, Loss> {
                Ok(false)
            }
        }
    )*};
}

parts! {
    SerializeSeq: serialize_element();
    SerializeTuple: serialize_element();
    SerializeTupleStruct: serialize_field();
    SerializeTupleVariant: serialize_field();
    SerializeMap: serialize_key(), serialize_value();
    SerializeStructVariant: serialize_field(Name);
}

impl ser::SerializeStruct for Walk<'_> {
    type Ok = bool;
    type Error = Loss;

    fn serialize_field<T: Serialize + ?Sized>(&mut self, _: Name, part: &T) -> Result<(), Loss> {
        let is_null = self.visit(part)?;
        self.raw = self.raw.and(Some(is_null));
        Ok(())
    }

    #[inline]
    fn end(self) -> Result<bool, Loss> {
        Ok(self.raw == Some(true))
    }
}
