//! Writes hash maps and hash sets in one order, so that equal arguments are equal bytes.
//!
//! An effect's key is made from those bytes, and must come out the same in a restored cluster. All
//! else is written as it always was, so work in an older export keeps its keys. That includes tables
//! whose hasher has no random seed.
//!
//! A [`Value`] sorts its members itself, unless a crate of the app has turned on `preserve_order`.
//! They are then sorted here, so that every build writes the same bytes.

use std::any::type_name;
use std::fmt::Display;
use std::sync::LazyLock;

use serde::ser::{self, Serialize, SerializeStruct, Serializer};
use serde_json::{Value, json};

use crate::lossless::{RAW_JSON, somes_around_null};

/// Sorts the value's randomly ordered tables, at any depth.
pub struct Ordered<T>(pub T);

impl<T: Serialize> Serialize for Ordered<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Sorting::<_, RANDOM_TABLES>(&self.0).serialize(serializer)
    }
}

/// Also sorts heaps, and tables with no random seed. It is for comparing values, and is never stored.
pub fn comparable<T: Serialize + ?Sized>(value: &T) -> impl Serialize {
    Sorting::<_, ALL_TABLES>(value)
}

/// As [`Ordered`], and it also shows each `Some` around a null, which JSON leaves out.
pub fn marked<T: Serialize + ?Sized>(value: &T) -> impl Serialize {
    Sorting::<_, MARKED>(value)
}

/// Comes before a null, once for each `Some` around it.
pub const SOME: &str = "\t";

const RANDOM_TABLES: u8 = 0;
const ALL_TABLES: u8 = 1;
const MARKED: u8 = 2;

/// A value, a serializer, or a container that is being written. `MODE` is one of the three above.
struct Sorting<T, const MODE: u8>(T);

/// To serde a set is a list, so only its type's name says that its order means nothing.
fn must_be_sorted<T>(even_if_fixed: bool) -> bool {
    let name = type_name::<T>().trim_start_matches('&');
    let Some((path, parameters)) = name.split_once('<') else { return false };
    let usual_count = match path.rsplit("::").next() {
        Some("HashSet" | "HashMap" | "BinaryHeap") if even_if_fixed => return true,
        Some("HashSet") => 1,
        Some("HashMap") => 2,
        _ => return false,
    };
    let mut depth = 0;
    let mut parameters = parameters.split(|character| {
        depth += i32::from("<([".contains(character)) - i32::from(">)]".contains(character));
        depth == 0 && character == ','
    });
    // A name leaves out the default hasher, which is random.
    parameters.nth(usual_count).is_none_or(|hasher| hasher.contains("RandomState"))
}

/// A value with no JSON form fails when it is written.
fn rank(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).unwrap_or_default()
}

impl<T: Serialize, const MODE: u8> Serialize for Sorting<T, MODE> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(Sorting::<_, MODE>(serializer))
    }
}

type Name = &'static str;

macro_rules! leaves {
    ($($method:ident($($name:ident: $kind:ty),*)),*) => {$(
        #[inline]
        fn $method(self $(, $name: $kind)*) -> Result<S::Ok, S::Error> {
            self.0.$method($($name),*)
        }
    )*};
}

macro_rules! wrappers {
    ($($method:ident($($name:ident: $kind:ty),*)),*) => {$(
        fn $method<T: Serialize + ?Sized>(self, $($name: $kind,)* it: &T) -> Result<S::Ok, S::Error> {
            self.0.$method($($name,)* &Sorting::<_, MODE>(it))
        }
    )*};
}

macro_rules! containers {
    ($($method:ident($($name:ident: $kind:ty),*) -> $state:ident;)*) => {$(
        type $state = Sorting<S::$state, MODE>;

        #[inline]
        fn $method(self $(, $name: $kind)*) -> Result<Self::$state, S::Error> {
            self.0.$method($($name),*).map(Sorting::<_, MODE>)
        }
    )*};
}

impl<S: Serializer, const MODE: u8> Serializer for Sorting<S, MODE> {
    type Ok = S::Ok;
    type Error = S::Error;

    leaves!(serialize_none(), serialize_unit(), serialize_unit_struct(name: Name),
        serialize_unit_variant(name: Name, index: u32, variant: Name),
        serialize_bool(it: bool), serialize_char(it: char), serialize_str(it: &str),
        serialize_bytes(it: &[u8]), serialize_f32(it: f32), serialize_f64(it: f64),
        serialize_u8(it: u8), serialize_u16(it: u16), serialize_u32(it: u32), serialize_u64(it: u64),
        serialize_i8(it: i8), serialize_i16(it: i16), serialize_i32(it: i32), serialize_i64(it: i64),
        serialize_u128(it: u128), serialize_i128(it: i128));

    wrappers!(serialize_newtype_struct(name: Name),
        serialize_newtype_variant(name: Name, index: u32, variant: Name));

    containers! {
        serialize_seq(length: Option<usize>) -> SerializeSeq;
        serialize_tuple(length: usize) -> SerializeTuple;
        serialize_tuple_struct(name: Name, length: usize) -> SerializeTupleStruct;
        serialize_struct(name: Name, length: usize) -> SerializeStruct;
        serialize_tuple_variant(name: Name, index: u32, variant: Name, length: usize) -> SerializeTupleVariant;
        serialize_struct_variant(name: Name, index: u32, variant: Name, length: usize) -> SerializeStructVariant;
    }

    type SerializeMap = OrderedMap<S::SerializeMap, MODE>;

    fn serialize_map(self, length: Option<usize>) -> Result<Self::SerializeMap, S::Error> {
        Ok(OrderedMap { map: self.0.serialize_map(length)?, unsorted: Vec::new() })
    }

    fn serialize_some<T: Serialize + ?Sized>(self, it: &T) -> Result<S::Ok, S::Error> {
        let Some(inner) = (MODE == MARKED).then(|| somes_around_null(it)).flatten() else {
            return self.0.serialize_some(&Sorting::<_, MODE>(it));
        };
        let mut raw = self.0.serialize_struct(RAW_JSON, 1)?;
        raw.serialize_field(RAW_JSON, &(SOME.repeat(inner + 1) + "null"))?;
        raw.end()
    }

    fn collect_str<T: Display + ?Sized>(self, it: &T) -> Result<S::Ok, S::Error> {
        self.0.collect_str(it)
    }

    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, items: I) -> Result<S::Ok, S::Error> {
        let items = items.into_iter().map(Sorting::<_, MODE>);
        if !must_be_sorted::<I>(MODE == ALL_TABLES) {
            return self.0.collect_seq(items);
        }
        let mut items = Vec::from_iter(items);
        items.sort_by_cached_key(rank);
        self.0.collect_seq(items)
    }

    fn collect_map<K: Serialize, V: Serialize, I: IntoIterator<Item = (K, V)>>(
        self,
        entries: I,
    ) -> Result<S::Ok, S::Error> {
        let entries = entries.into_iter().map(|(key, value)| (key, Sorting::<_, MODE>(value)));
        if !must_be_sorted::<I>(MODE == ALL_TABLES) {
            return self.0.collect_map(entries);
        }
        let mut entries = Vec::from_iter(entries);
        entries.sort_by_cached_key(|(key, _)| rank(&Sorting::<_, MODE>(key)));
        self.0.collect_map(entries)
    }
}

/// Whether `serde_json` has the feature `preserve_order`, which no `cfg` can see.
static VALUES_KEEP_ORDER: LazyLock<bool> =
    LazyLock::new(|| json!({"b": 0, "a": 0}).to_string().starts_with(r#"{"b""#));

struct OrderedMap<M, const MODE: u8> {
    map: M,
    /// The members of a [`Value`], which wait here until the last has come.
    unsorted: Vec<(Value, Value)>,
}

impl<M: ser::SerializeMap, const MODE: u8> OrderedMap<M, MODE> {
    fn write_unsorted(&mut self) -> Result<(), M::Error> {
        self.unsorted.sort_by(|one, other| one.0.as_str().cmp(&other.0.as_str()));
        self.unsorted.drain(..).try_for_each(|(name, mut value)| {
            value.sort_all_objects();
            self.map.serialize_entry(&name, &value)
        })
    }
}

impl<M: ser::SerializeMap, const MODE: u8> ser::SerializeMap for OrderedMap<M, MODE> {
    type Ok = M::Ok;
    type Error = M::Error;

    /// A `Value` is known by its members' types, which show even if it is boxed or flattened.
    fn serialize_entry<K, V>(&mut self, key: &K, value: &V) -> Result<(), M::Error>
    where
        K: Serialize + ?Sized,
        V: Serialize + ?Sized,
    {
        if type_name::<(&K, &V)>() == type_name::<(&String, &Value)>() && *VALUES_KEEP_ORDER {
            self.unsorted.push((json!(key), json!(value)));
            return Ok(());
        }
        self.serialize_key(key)?;
        self.serialize_value(value)
    }

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<(), M::Error> {
        self.write_unsorted()?;
        self.map.serialize_key(&Sorting::<_, MODE>(key))
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), M::Error> {
        self.map.serialize_value(&Sorting::<_, MODE>(value))
    }

    fn end(mut self) -> Result<M::Ok, M::Error> {
        self.write_unsorted()?;
        self.map.end()
    }
}

macro_rules! parts {
    ($($state:ident: $($method:ident($($name:ident)?)),*;)*) => {$(
        impl<S: ser::$state, const MODE: u8> ser::$state for Sorting<S, MODE> {
            type Ok = S::Ok;
            type Error = S::Error;

            $(fn $method<T: Serialize + ?Sized>(&mut self, $($name: Name,)? part: &T) -> Result<(), S::Error> {
                self.0.$method($($name,)? &Sorting::<_, MODE>(part))
            })*

            #[inline]
            fn end(self) -> Result<S::Ok, S::Error> {
                self.0.end()
            }
        }
    )*};
}

parts! {
    SerializeSeq: serialize_element();
    SerializeTuple: serialize_element();
    SerializeTupleStruct: serialize_field();
    SerializeTupleVariant: serialize_field();
    SerializeStruct: serialize_field(name);
    SerializeStructVariant: serialize_field(name);
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
    use std::hash::{BuildHasherDefault, DefaultHasher};

    use serde_json::value::RawValue;
    use serde_json::{json, to_string};

    use super::*;

    type Seats = HashSet<(u64, String)>;

    #[derive(serde::Serialize)]
    enum Basket {
        Lines { by_hall: Vec<Option<HashMap<u64, Seats>>> },
    }

    #[test]
    fn equal_tables_are_written_alike_at_any_depth() {
        let written = || {
            let seats = || (0..50).map(|seat| (seat, seat.to_string())).collect();
            let by_hall = vec![Some((0..50).map(|hall| (hall, seats())).collect())];
            to_string(&Ordered(Basket::Lines { by_hall })).unwrap()
        };
        assert_eq!(written(), written());
    }

    #[test]
    fn all_else_is_written_as_the_last_release_wrote_it() {
        let unseeded: HashSet<u64, BuildHasherDefault<DefaultHasher>> = (0..50).collect();
        let value = (
            (vec![3, 1, 2], BTreeSet::from([10, 9]), BTreeMap::from([(10, 'a'), (9, 'b')])),
            (unseeded, vec![HashSet::from([2]), HashSet::from([1])]),
            (json!({"a": [1.5, null]}), RawValue::from_string("{ \"b\": 1e2 }".into()).unwrap()),
            (u128::MAX, 0.1_f32, std::net::Ipv4Addr::LOCALHOST),
        );
        assert_eq!(to_string(&Ordered(&value)).unwrap(), to_string(&value).unwrap());
    }
}
