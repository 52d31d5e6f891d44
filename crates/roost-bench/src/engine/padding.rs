//! Pads the values of registers and logs to a realistic size. The checker knows a value by its
//! number alone, so the padding is checked here.

use roost_check::{Call, Reply};
use serde::de::Error as _;
use serde_json::value::RawValue;

pub fn args(call: &Call, value_bytes: u32) -> String {
    match call {
        Call::Put { value } | Call::Append { value } if value_bytes > 0 => {
            format!(r#"{{"value":"{}"}}"#, pad(*value, value_bytes))
        }
        _ => call.args(),
    }
}

pub fn parse_result(call: &Call, json: &RawValue) -> serde_json::Result<Reply> {
    match call {
        Call::Get if json.get() != "null" => number_of(json).map(Reply::Number),
        Call::Read { .. } => {
            let values: Vec<&RawValue> = serde_json::from_str(json.get())?;
            values.into_iter().map(number_of).collect::<Result<_, _>>().map(Reply::Values)
        }
        _ => call.parse_result(json.get().as_bytes()),
    }
}

/// The number, the size, and letters that follow from the number and do not compress.
fn pad(value: u64, bytes: u32) -> String {
    let (mut text, mut rng) = (format!("{value} {bytes} "), fastrand::Rng::with_seed(value));
    text.extend((text.len()..bytes as usize).map(|_| rng.alphanumeric()));
    text
}

fn number_of(json: &RawValue) -> serde_json::Result<u64> {
    if !json.get().starts_with('"') {
        return serde_json::from_str(json.get());
    }
    let text: &str = serde_json::from_str(json.get())?;
    let unpad = || {
        let mut words = text.split(' ');
        let (value, bytes) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
        (bytes as usize <= text.len() && pad(value, bytes) == text).then_some(value)
    };
    unpad().ok_or_else(|| serde_json::Error::custom("a value came back damaged"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_padded_value_reads_back_as_its_number_unless_it_was_damaged() {
        let read = |text: &str| number_of(&serde_json::value::to_raw_value(text).unwrap()).ok();
        let stored = pad(42, 100);
        assert_eq!((stored.len(), read(&stored)), (100, Some(42)));
        assert_eq!(read(&stored[..99]), None);
        assert_eq!(read(&stored.replacen("42", "43", 1)), None);
    }
}
