//! The texts that give a secret away, and how they are masked.

use std::cmp::Reverse;

use base64::Engine;
use base64::engine::general_purpose::{STANDARD_NO_PAD, URL_SAFE_NO_PAD};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

/// A shorter text would be found in too many others.
const SHORTEST_HIDDEN: usize = 4;

/// Ends a text that a limit has cut.
const CUT: char = '…';

/// What RFC 3986 escapes.
const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');
/// What `encodeURIComponent` escapes.
const IN_COMPONENT: &AsciiSet =
    &RESERVED.remove(b'!').remove(b'\'').remove(b'(').remove(b')').remove(b'*');

/// Each text with its mask. The longest comes first, since one may hold another.
pub struct Masks(Vec<(String, String)>);

impl Masks {
    pub fn of<'a>(secrets: impl Iterator<Item = (&'a String, &'a String)>) -> Self {
        let mut all = Vec::new();
        for (name, value) in secrets.filter(|(_, value)| value.len() >= SHORTEST_HIDDEN) {
            all.extend(forms_of(value).into_iter().map(|form| (form, format!("[{name}]"))));
        }
        all.sort_by_key(|(form, _)| Reverse(form.len()));
        Self(all)
    }

    pub fn apply(&self, text: String) -> String {
        // First, or a shorter secret inside the one that was cut would be all that is masked.
        let text = self.with_cut_end_masked(&text).unwrap_or(text);
        self.0.iter().fold(text, |text, (form, mask)| match text.contains(form) {
            true => text.replace(form, mask),
            false => text,
        })
    }

    fn with_cut_end_masked(&self, text: &str) -> Option<String> {
        let kept = text.strip_suffix(CUT)?;
        let starts = self.0.iter().filter_map(|(form, mask)| {
            let mut starts = (SHORTEST_HIDDEN..form.len()).rev().filter_map(|end| form.get(..end));
            Some((starts.find(|start| kept.ends_with(start))?.len(), mask))
        });
        let (bytes, mask) = starts.max()?;
        Some(format!("{}{mask}{CUT}", &kept[..kept.len() - bytes]))
    }
}

/// As it is, in JSON, in Rust's `{:?}`, in a URL, in a form, in hexadecimal and in base64.
fn forms_of(value: &str) -> Vec<String> {
    let unquoted = |quoted: String| quoted[1..quoted.len() - 1].to_owned();
    let hex = String::from_iter(value.bytes().map(|byte| format!("{byte:02x}")));
    let mut forms = vec![
        value.to_owned(),
        unquoted(serde_json::json!(value).to_string()),
        unquoted(format!("{value:?}")),
        utf8_percent_encode(value, RESERVED).to_string(),
        utf8_percent_encode(value, IN_COMPONENT).to_string(),
        form_urlencoded::byte_serialize(value.as_bytes()).collect(),
        hex.to_uppercase(),
        hex,
    ];
    // Base64 spells it in three ways, by how many bytes precede it. The digits at its ends depend on
    // its neighbours too.
    for before in 0..3_usize {
        let bytes = [&vec![0; before], value.as_bytes()].concat();
        let own_digits = (8 * before).div_ceil(6)..8 * bytes.len() / 6;
        for alphabet in [STANDARD_NO_PAD, URL_SAFE_NO_PAD] {
            forms.push(alphabet.encode(&bytes)[own_digits.clone()].to_owned());
        }
    }
    forms.sort_unstable();
    forms.dedup();
    forms
}

#[cfg(test)]
mod tests {
    use base64::engine::general_purpose::{STANDARD, URL_SAFE};

    use super::*;

    const VALUE: &str = "k?>~~ (é)/7Qx2Lm9";

    fn masked(text: impl Into<String>) -> String {
        Masks::of([(&"KEY".into(), &VALUE.into())].into_iter()).apply(text.into())
    }

    #[test]
    fn a_value_is_found_wherever_it_lies_in_base64() {
        for (before, after) in [("", ""), ("", ":"), ("a:", ""), ("ann:", "!!"), ("bobby:", "")] {
            for alphabet in [STANDARD, URL_SAFE] {
                let text = masked(alphabet.encode([before, VALUE, after].concat()));
                assert!(text.contains("[KEY]") && text.len() <= 15, "{text}");
            }
        }
    }

    #[test]
    fn so_it_is_in_a_url_a_form_and_hexadecimal() {
        for text in [
            "k%3F%3E~~%20(%C3%A9)%2F7Qx2Lm9",
            "k%3F%3E~~%20%28%C3%A9%29%2F7Qx2Lm9",
            "k%3F%3E%7E%7E+%28%C3%A9%29%2F7Qx2Lm9",
            "6b3f3e7e7e2028c3a9292f375178324c6d39",
        ] {
            assert_eq!(masked(text), "[KEY]");
        }
    }

    #[test]
    fn the_start_of_a_value_is_masked_where_a_limit_has_cut_it() {
        let cut =
            |limit| masked(roost_api::limits::shorten(format!("bad {VALUE} and more"), limit));
        for limit in 11..=25 {
            assert_eq!(cut(limit), "bad [KEY]…", "{limit}");
        }
        assert_eq!(cut(10), "bad k?>…");
    }
}
