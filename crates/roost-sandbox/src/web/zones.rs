//! Time zones, by `jiff`. The rules are compiled in, so nodes of one build agree, whatever their systems have.

use std::sync::LazyLock;

use jiff::Timestamp;
use jiff::tz::TimeZoneDatabase;
use wasmtime::Result;

use crate::types::Data;
use crate::vm::{Arguments, Js, Value};

pub static ZONES: LazyLock<TimeZoneDatabase> = LazyLock::new(TimeZoneDatabase::bundled);

/// Its proper name, and its offset in seconds and its abbreviation at that time. Undefined if there is none.
pub fn zone(js: &mut Js, [name, milliseconds, ..]: Arguments) -> Result<Value> {
    js.burn_fuel()?;
    let (name, milliseconds) = (js.lossy_text(name)?, js.float(milliseconds)?);
    let Ok(zone) = ZONES.get(&name) else { return Ok(Value::UNDEFINED) };
    let Some(name) = zone.iana_name() else { return Ok(Value::UNDEFINED) };
    // `jiff` would round a time before 1970 up.
    let second = (milliseconds / 1000.0).floor() as i64;
    let second = second.clamp(Timestamp::MIN.as_second(), Timestamp::MAX.as_second());
    let then = zone.to_offset_info(Timestamp::from_second(second)?);
    let offset = Data::Int(then.offset().seconds().into());
    Data::Array(vec![Data::Text(name.into()), offset, Data::Text(then.abbreviation().into())])
        .give(js, &[])
}
