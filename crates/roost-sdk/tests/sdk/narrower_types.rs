//! A type that takes fewer values of one JSON type is another type.

use std::net::IpAddr;
use std::num::{NonZeroI64, NonZeroU32};

use roost_sdk::{App, State, Table, class};

use crate::shapes::{assert_refused, hall, refusal_of_last};

macro_rules! assert_needs_a_schema {
    ($wide:ty, $narrow:ty) => {
        let (wide, narrow) =
            (|| hall!({ seats: Table<u8, $wide> }), || hall!({ seats: Table<u8, $narrow> }));
        assert_refused([wide(), narrow()], "`hall.seats` is stored as");
        assert_refused([narrow(), wide()], "`hall.seats` is stored as");
        let more = hall!({ seats: Table<u8, $narrow>, rows: Table<u8, $narrow> });
        let risen = || hall!(schema 2 { seats: Table<u8, $wide> });
        let later = hall!(schema 2 { seats: Table<u8, $wide>, gates: Table<u8, u8> });
        assert_eq!(refusal_of_last([narrow(), more, narrow(), risen(), later]), None);
    };
}

#[test]
fn a_build_that_takes_fewer_values_of_the_same_json_type_is_refused() {
    assert_needs_a_schema!(u32, NonZeroU32);
    assert_needs_a_schema!(Option<i64>, Option<NonZeroI64>);
    assert_needs_a_schema!(String, char);
    assert_needs_a_schema!(Vec<String>, Vec<IpAddr>);
}
