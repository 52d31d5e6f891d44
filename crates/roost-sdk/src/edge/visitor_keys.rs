//! Refuses the idempotency keys that two visitors might share.
//!
//! A visitor has no token, and may repeat a request from another address. So only its key tells it
//! from another visitor, who under the same key would get its answer. Chance is all that can keep
//! such keys apart. No test can prove a key random, but this one refuses counters, dates and names.

use http::{HeaderMap, StatusCode};

use super::Problem;
use crate::Caller;

const UUID_SHAPE: &[u8] = b"xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx";
/// This many letters and digits in a row are longer than a word or a timestamp.
const LONG_RUN: usize = 22;
/// The shortest random ids in common use have this many characters.
const SHORTEST_ID: usize = 20;
/// A counter that is padded with zeros has fewer.
const FEWEST_DIFFERENT_CHARACTERS: usize = 6;
/// Those of both alphabets of base 64.
const SEPARATORS: [char; 4] = ['-', '_', '+', '/'];

/// Which keys a request's writes may have.
#[derive(Clone, Copy)]
pub(super) enum AllowedKeys {
    Any,
    Random,
    /// The visitor's own key is guessable, though a handler's hash or prefix could hide that.
    None,
}

impl AllowedKeys {
    pub fn of(caller: Option<&Caller>, headers: &HeaderMap) -> Self {
        match (caller, headers.get("idempotency-key")) {
            (Some(_), _) => Self::Any,
            (None, Some(key)) if !has_random_id(&String::from_utf8_lossy(key.as_bytes())) => {
                Self::None
            }
            (None, _) => Self::Random,
        }
    }

    pub fn check(self, key: &str) -> Result<(), Problem> {
        match self {
            Self::Any => Ok(()),
            Self::Random if has_random_id(key) => Ok(()),
            Self::Random | Self::None => Err(guessable_key()),
        }
    }
}

fn guessable_key() -> Problem {
    let detail = "a request with no token needs a random idempotency key, such as a UUID";
    Problem::new(StatusCode::BAD_REQUEST, "guessable_key", detail)
}

fn has_random_id(key: &str) -> bool {
    key.split(|it: char| !it.is_ascii_alphanumeric() && !SEPARATORS.contains(&it)).any(|id| {
        let characters = id.bytes().fold(0u128, |seen, byte| seen | 1 << byte);
        let is_odd = |part: &str| part.len() >= LONG_RUN || !is_word_or_number(part);
        id.len() >= SHORTEST_ID
            && characters.count_ones() as usize >= FEWEST_DIFFERENT_CHARACTERS
            && (id.split(SEPARATORS).any(is_odd) || has_uuid(id))
    })
}

/// Such as `order`, `Order`, `ORDER`, `17` or `order17`.
fn is_word_or_number(part: &str) -> bool {
    let word = part.trim_end_matches(|it: char| it.is_ascii_digit());
    let past_capital = word.strip_prefix(|it: char| it.is_ascii_uppercase()).unwrap_or(word);
    word.bytes().all(|it| it.is_ascii_uppercase())
        || past_capital.bytes().all(|it| it.is_ascii_lowercase())
}

fn has_uuid(id: &str) -> bool {
    let fits = |(byte, shape): (&u8, &u8)| match shape {
        b'-' => byte == shape,
        _ => byte.is_ascii_hexdigit(),
    };
    id.as_bytes().windows(UUID_SHAPE.len()).any(|it| it.iter().zip(UUID_SHAPE).all(fits))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counters_dates_and_names_are_not_random() {
        for key in [
            "1",
            "undefined",
            "order-2027-01-08-000123",
            "Checkout_1799401234567",
            "checkout1799401234567",
            "1799401234567891234",
            "2027-01-08T09:50:54.159083Z",
            "ann.smithson@tickets.example.com/seat-17",
            "00000000-0000-0000-0000-000000000001",
            "покупка-билета-на-концерт",
        ] {
            assert!(!has_random_id(key), "{key}");
        }
    }

    #[test]
    fn the_usual_random_ids_are() {
        for key in [
            "\"8e03978e-40d5-43e8-bc93-6894a57f9324\"",
            "claim-81039782-4015-4318-8293-689415729324/first",
            "819203948571029384756102.7",
            "01HQ3K9V7TZX4M2B8C6D5E0FGN",
            "k3Xq_9bT-uW2mZr7LpA0e",
            "q1+Zx/8LmT0vB4nHs6KdWg==",
        ] {
            assert!(has_random_id(key), "{key}");
        }
    }
}
