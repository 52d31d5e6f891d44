//! Some JSON is more than `jsonb` takes. One such value, which any user can send, must not stop the feed.

/// For NUL, and for half of a surrogate pair. PostgreSQL's text has neither.
pub const REPLACEMENT: char = char::REPLACEMENT_CHARACTER;

/// These are well within what PostgreSQL's stack and its `numeric` hold.
const DEEPEST: usize = 1000;
const LONGEST_NUMBER: usize = 1000;
const LONGEST_EXPONENT: usize = 3;

const ESCAPE_BYTES: usize = r"\u0000".len();

#[derive(Debug, PartialEq)]
pub struct Fitted {
    pub json: String,
    /// False if it has a [`REPLACEMENT`].
    pub is_exact: bool,
}

/// `json` is well formed. `None` if nothing like it fits.
pub fn fit(json: &str) -> Option<Fitted> {
    let (mut fitted, mut copied) = (Fitted { json: String::new(), is_exact: true }, 0);
    let (mut at, mut depth, mut is_in_text) = (0, 0, false);
    while let Some(&byte) = json.as_bytes().get(at) {
        let mut length = 1;
        match byte {
            b'"' => is_in_text = !is_in_text,
            b'\\' => match escaped_letter(&json[at..]) {
                None | Some(Some('\x01'..='\x7f')) => length = 2,
                // A database in SQL_ASCII takes the others only as they are.
                Some(letter) => {
                    let letter = letter.filter(|&it| it != '\0');
                    fitted.json.push_str(&json[copied..at]);
                    fitted.json.push(letter.unwrap_or(REPLACEMENT));
                    fitted.is_exact &= letter.is_some();
                    length = ESCAPE_BYTES * letter.map_or(1, char::len_utf16);
                    copied = at + length;
                }
            },
            _ if is_in_text => {}
            b'[' | b'{' if depth == DEEPEST => return None,
            b'[' | b'{' => depth += 1,
            b']' | b'}' => depth -= 1,
            b'0'..=b'9' => {
                let is_of_number = |byte: &u8| byte.is_ascii_digit() || b".eE+-".contains(byte);
                length = json[at..].bytes().take_while(is_of_number).count();
                let exponent = json[at..][..length].split_once(['e', 'E']).unwrap_or_default().1;
                let exponent = exponent.trim_start_matches(['+', '-']);
                if length > LONGEST_NUMBER || exponent.len() > LONGEST_EXPONENT {
                    return None;
                }
            }
            _ => {}
        }
        at += length;
    }
    fitted.json.push_str(&json[copied..]);
    Some(fitted)
}

/// `None` unless `json` begins with a letter by its number. That is `None` for half of a pair.
fn escaped_letter(json: &str) -> Option<Option<char>> {
    let unit = |nth: usize| {
        let escape = json.get(nth * ESCAPE_BYTES..)?.get(..ESCAPE_BYTES)?;
        u16::from_str_radix(escape.strip_prefix(r"\u")?, 16).ok()
    };
    char::decode_utf16((0..2).map_while(unit)).next().map(Result::ok)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_jsonb_would_refuse_is_mended_or_left_out() {
        let fitted = |json: &str, is_exact| Some(Fitted { json: json.into(), is_exact });
        for json in [r#"{"a\\u0000":["\u0022\"[1e9999",-1.5E-300,true]}"#, "\"é\"", "0"] {
            assert_eq!(fit(json), fitted(json, true));
        }
        assert_eq!(fit(r#""\u00e9\ud83d\ude00\n""#), fitted(r#""é😀\n""#, true));
        let mended = fit(r#"{"\u0000":"a\ud800\ud83d\ude00\udc00\\\u0000\ud800"}"#);
        assert_eq!(mended, fitted(r#"{"�":"a�😀�\\��"}"#, false));
        for json in ["[1e-99999]".into(), "9".repeat(1001), "[".repeat(1001) + &"]".repeat(1001)] {
            assert_eq!(fit(&json), None);
        }
    }
}
