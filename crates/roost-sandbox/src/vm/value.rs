//! A JavaScript value as QuickJS passes it on a 32-bit machine: a tag in the high half of 64 bits,
//! and an integer or an address in the low half. Any other bits are a float.

/// One that holds an address is good only until its instance is restored, unless it is of the image.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Value(pub(super) u64);

/// A property's name, interned by the engine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Atom(pub(super) u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tag {
    Undefined,
    Null,
    Bool(bool),
    Int(i32),
    Float,
    String,
    Object,
    BigInt,
    Symbol,
}

impl Value {
    pub const NULL: Self = Self::new(2, 0);
    pub const UNDEFINED: Self = Self::new(3, 0);
    /// What the engine's functions return once they have thrown.
    pub(super) const EXCEPTION: Self = Self::new(6, 0);

    const fn new(tag: u32, payload: u32) -> Self {
        Self((tag as u64) << 32 | payload as u64)
    }

    pub fn int(number: i32) -> Self {
        Self::new(0, number as u32)
    }

    pub fn bool(truth: bool) -> Self {
        Self::new(1, truth.into())
    }

    pub fn tag(self) -> Tag {
        match (self.0 >> 32) as i32 {
            -9 | 7 => Tag::BigInt,
            -8 => Tag::Symbol,
            -7 | -6 => Tag::String,
            -1 => Tag::Object,
            0 => Tag::Int(self.0 as i32),
            1 => Tag::Bool(self.0 as i32 != 0),
            2 => Tag::Null,
            3 => Tag::Undefined,
            _ => Tag::Float,
        }
    }

    /// Whether it holds a reference to something in the heap.
    pub fn is_counted(self) -> bool {
        matches!(self.tag(), Tag::String | Tag::Object | Tag::BigInt | Tag::Symbol)
    }
}

/// One value for each tag. An engine that encodes any of them otherwise is refused.
pub(super) const SAMPLES: [(&str, Tag); 11] = [
    ("undefined", Tag::Undefined),
    ("null", Tag::Null),
    ("true", Tag::Bool(true)),
    ("-7", Tag::Int(-7)),
    ("0.5", Tag::Float),
    ("'text'", Tag::String),
    ("'a'.repeat(9000) + 'b'.repeat(9000)", Tag::String),
    ("[]", Tag::Object),
    ("1n", Tag::BigInt),
    ("1n << 99n", Tag::BigInt),
    ("Symbol()", Tag::Symbol),
];
