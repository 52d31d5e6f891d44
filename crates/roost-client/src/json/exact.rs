//! Refuses to round a number for a type that takes any JSON, such as `Value`.
//!
//! Such a value is often written back, which would store the rounded number for good. A type that
//! asks for a double gets the nearest, and raw text keeps every digit.

use std::cell::OnceCell;
use std::fmt::{self, Formatter};

use foldhash::HashMap;
use roost_sdk::decimal::Decimal;
use serde::de::{
    DeserializeSeed, Deserializer, EnumAccess, Error, MapAccess, SeqAccess, VariantAccess, Visitor,
};

/// The numbers of one text that a double would change, by that double's bits. A visitor sees no
/// digits, so the text is searched when the first double comes.
pub(super) struct Rounded<'a> {
    json: &'a [u8],
    found: OnceCell<HashMap<u64, &'a str>>,
}

impl<'a> Rounded<'a> {
    pub fn of(json: &'a [u8]) -> Self {
        Self { json, found: OnceCell::new() }
    }

    pub fn guard<T>(&'a self, inner: T) -> Exact<'a, T> {
        Exact { inner, rounded: self, takes_any: false }
    }

    fn source_of(&self, double: f64) -> Option<&'a str> {
        let search = || {
            let is_in_number = |byte: &u8| byte.is_ascii_digit() || b"+-.eE".contains(byte);
            let words = super::outside_strings(self.json)
                .flat_map(|part| part.split(move |byte| !is_in_number(byte)));
            let words = words.filter_map(|word| str::from_utf8(word).ok());
            words.filter_map(|word| Some((rounding_of(word)?.to_bits(), word))).collect()
        };
        self.found.get_or_init(search).get(&double.to_bits()).copied()
    }
}

/// The double that this number is read as, if that would be written as another number.
fn rounding_of(number: &str) -> Option<f64> {
    let double =
        serde_json::from_str::<serde_json::Number>(number).ok().filter(|it| it.is_f64())?;
    (Decimal::of(&double.to_string()) != Decimal::of(number)).then(|| double.as_f64())?
}

/// Stands in for a deserializer, and for all that it hands on.
pub(super) struct Exact<'a, T> {
    inner: T,
    rounded: &'a Rounded<'a>,
    /// It is a visitor that named no type.
    takes_any: bool,
}

macro_rules! pass_on_hints {
    ($($method:ident($($name:ident: $kind:ty),*))*) => {$(
        fn $method<V: Visitor<'de>>(self, $($name: $kind,)* to: V) -> Result<V::Value, T::Error> {
            self.inner.$method($($name,)* self.rounded.guard(to))
        }
    )*};
}

macro_rules! pass_on_visits {
    ($($method:ident($($value:ident: $kind:ty)?))*) => {$(
        fn $method<E: Error>(self, $($value: $kind)?) -> Result<T::Value, E> {
            self.inner.$method($($value)?)
        }
    )*};
}

macro_rules! guard_visits {
    ($($method:ident($access:ident))*) => {$(
        fn $method<A: $access<'de>>(self, access: A) -> Result<T::Value, A::Error> {
            self.inner.$method(self.rounded.guard(access))
        }
    )*};
}

type Names = &'static [&'static str];

impl<'de, T: Deserializer<'de>> Deserializer<'de> for Exact<'_, T> {
    type Error = T::Error;

    fn deserialize_any<V: Visitor<'de>>(self, to: V) -> Result<V::Value, T::Error> {
        self.inner.deserialize_any(Exact { takes_any: true, ..self.rounded.guard(to) })
    }

    pass_on_hints! {
        deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64() deserialize_i128()
        deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64() deserialize_u128()
        deserialize_f32() deserialize_f64() deserialize_bool() deserialize_char() deserialize_str()
        deserialize_string() deserialize_bytes() deserialize_byte_buf() deserialize_option()
        deserialize_unit() deserialize_seq() deserialize_map() deserialize_identifier()
        deserialize_ignored_any() deserialize_tuple(length: usize)
        deserialize_unit_struct(name: &'static str) deserialize_newtype_struct(name: &'static str)
        deserialize_tuple_struct(name: &'static str, length: usize)
        deserialize_struct(name: &'static str, fields: Names)
        deserialize_enum(name: &'static str, variants: Names)
    }
}

impl<'de, T: Visitor<'de>> Visitor<'de> for Exact<'_, T> {
    type Value = T::Value;

    fn expecting(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        self.inner.expecting(formatter)
    }

    fn visit_f64<E: Error>(self, double: f64) -> Result<T::Value, E> {
        match self.takes_any.then(|| self.rounded.source_of(double)).flatten() {
            Some(number) => Err(E::custom(format_args!(
                "only a `Box<RawValue>` can keep every digit of {number:.60}"
            ))),
            None => self.inner.visit_f64(double),
        }
    }

    fn visit_some<D: Deserializer<'de>>(self, from: D) -> Result<T::Value, D::Error> {
        self.inner.visit_some(self.rounded.guard(from))
    }

    // serde turns each of the others into one of these.
    pass_on_visits! {
        visit_bool(it: bool) visit_i64(it: i64) visit_i128(it: i128) visit_u64(it: u64)
        visit_u128(it: u128) visit_str(it: &str) visit_borrowed_str(it: &'de str)
        visit_string(it: String) visit_bytes(it: &[u8]) visit_borrowed_bytes(it: &'de [u8])
        visit_none() visit_unit()
    }

    guard_visits! {
        visit_newtype_struct(Deserializer) visit_seq(SeqAccess) visit_map(MapAccess)
        visit_enum(EnumAccess)
    }
}

impl<'de, T: DeserializeSeed<'de>> DeserializeSeed<'de> for Exact<'_, T> {
    type Value = T::Value;

    fn deserialize<D: Deserializer<'de>>(self, from: D) -> Result<T::Value, D::Error> {
        self.inner.deserialize(self.rounded.guard(from))
    }
}

impl<'de, T: SeqAccess<'de>> SeqAccess<'de> for Exact<'_, T> {
    type Error = T::Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, T::Error> {
        self.inner.next_element_seed(self.rounded.guard(seed))
    }
}

impl<'de, T: MapAccess<'de>> MapAccess<'de> for Exact<'_, T> {
    type Error = T::Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, T::Error> {
        self.inner.next_key_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, T::Error> {
        self.inner.next_value_seed(self.rounded.guard(seed))
    }
}

impl<'a, 'de, T: EnumAccess<'de>> EnumAccess<'de> for Exact<'a, T> {
    type Error = T::Error;
    type Variant = Exact<'a, T::Variant>;

    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Self::Variant), T::Error> {
        let (name, variant) = self.inner.variant_seed(seed)?;
        Ok((name, self.rounded.guard(variant)))
    }
}

impl<'de, T: VariantAccess<'de>> VariantAccess<'de> for Exact<'_, T> {
    type Error = T::Error;

    fn unit_variant(self) -> Result<(), T::Error> {
        self.inner.unit_variant()
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, T::Error> {
        self.inner.newtype_variant_seed(self.rounded.guard(seed))
    }

    pass_on_hints! { tuple_variant(length: usize) struct_variant(fields: Names) }
}
