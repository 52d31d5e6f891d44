//! A chat keeps its posts in order, and each within a limit.

use larkspur::chat::Chat;
use roost_sdk::Class;
use roost_sdk::testing::World;

use crate::{assert_refused, play};

#[test]
fn chat_gives_its_latest_posts_oldest_first() {
    let both = r#"[{"user":"ann","text":"hi"},{"user":"bob","text":"yo"}]"#;
    play(
        "chat",
        &[
            ("recent", r#"{"limit":5}"#, "[]"),
            ("post", r#"{"user":"ann","text":"hi"}"#, "0"),
            ("post", r#"{"user":"bob","text":"yo"}"#, "1"),
            ("recent", r#"{"limit":0}"#, "[]"),
            ("recent", r#"{"limit":1}"#, r#"[{"user":"bob","text":"yo"}]"#),
            ("recent", r#"{"limit":18446744073709551615}"#, both),
            ("read", "", both),
        ],
    );
}

#[test]
fn user_cannot_drown_the_chat_with_one_post() {
    let ann = World::new(larkspur::app()).user("ann");
    assert_eq!(ann.call("room", Chat::CALL.post("ann", &"x".repeat(4_000))), Ok(0));
    assert_refused(ann.call("room", Chat::CALL.post("ann", &"x".repeat(4_001))), "too_long");
}
