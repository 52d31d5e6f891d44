//! A log keeps each value in its place.

use crate::play;

#[test]
fn log_reads_by_pages() {
    play(
        "log",
        &[
            ("read", "", "[]"),
            ("append", r#"{"value":null}"#, "0"),
            ("append", r#"{"value":"b"}"#, "1"),
            ("append", r#"{"value":3}"#, "2"),
            ("read", "", r#"[null,"b",3]"#),
            ("read", r#"{"from":1,"limit":1}"#, r#"["b"]"#),
            ("read", r#"{"from":18446744073709551615}"#, "[]"),
        ],
    );
}
