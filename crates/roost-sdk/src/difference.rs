//! The difference between two results, as edits of the first one's text.
//!
//! Edits are a JSON array. A positive number keeps that many bytes, a negative one drops that many,
//! and a string is inserted. Whatever is left is kept. They work on the text, so they change no long
//! number and no order, and a few letters of a long string cost only those letters.

use std::fmt::Write;

use serde::Deserialize;

/// To keep fewer bytes than this takes more than to write them again.
const SHORTEST_KEPT: usize = 8;
/// Text that has moved is found again by this many bytes of it.
const ANCHOR_BYTES: usize = 32;
const MAX_ANCHORS: usize = 4096;

/// Bytes that both texts have.
#[derive(Clone, Copy)]
struct Kept {
    in_old: usize,
    in_new: usize,
    bytes: usize,
}

/// Edits that make `new` of `old`, unless it finds none that take under `limit_bytes`.
///
/// Its time grows with the texts' length and no faster, so they need not be the shortest.
pub fn between(old: &[u8], new: &[u8], limit_bytes: usize) -> Option<String> {
    let text = str::from_utf8(new).ok()?;
    let head = shared(old.iter(), new.iter());
    let tail = shared(old[head..].iter().rev(), new[head..].iter().rev());
    let (old_end, new_end) = (old.len() - tail, new.len() - tail);
    let edits_keeping = |middle: Vec<Kept>| {
        let first = Kept { in_old: 0, in_new: 0, bytes: head };
        let last = Kept { in_old: old_end, in_new: new_end, bytes: tail };
        let kept = [first].into_iter().chain(middle).chain([last]);
        write_edits(kept, old.len(), text, limit_bytes)
    };
    let (old, new) = (&old[..old_end], &new[..new_end]);
    let in_place = (old.len() == new.len()).then(|| kept_in_place(old, new, head));
    let in_place = in_place.and_then(edits_keeping);
    if in_place.as_ref().is_some_and(|edits| edits.len() < text.len() / 8) {
        return in_place;
    }
    let moved = edits_keeping(kept_anywhere(old, new, head, limit_bytes));
    in_place.into_iter().chain(moved).min_by_key(String::len)
}

fn shared<'a>(one: impl Iterator<Item = &'a u8>, other: impl Iterator<Item = &'a u8>) -> usize {
    one.zip(other).take_while(|(one, other)| one == other).count()
}

fn kept_in_place(old: &[u8], new: &[u8], mut at: usize) -> Vec<Kept> {
    let mut kept = Vec::new();
    while at < new.len() {
        let bytes = shared(old[at..].iter(), new[at..].iter());
        kept.extend((bytes >= SHORTEST_KEPT).then_some(Kept { in_old: at, in_new: at, bytes }));
        at += bytes + 1;
    }
    kept
}

/// Stops looking once more than `limit_bytes` have been found nowhere.
fn kept_anywhere(old: &[u8], new: &[u8], from: usize, limit_bytes: usize) -> Vec<Kept> {
    let stride = (old.len() / MAX_ANCHORS).max(SHORTEST_KEPT);
    let windows = old[from..].windows(ANCHOR_BYTES).zip(from..);
    let mut anchors = Vec::from_iter(windows.step_by(stride));
    anchors.sort_unstable();
    let (mut kept, mut old_used, mut new_used) = (Vec::new(), from, from);
    let (mut at, mut inserted) = (from, 0);
    while let Some(window) = new.get(at..at + ANCHOR_BYTES)
        && inserted + at - new_used <= limit_bytes + stride
    {
        let nearest = anchors.get(anchors.partition_point(|&it| it < (window, old_used)));
        let Some(&(_, found)) = nearest.filter(|(anchor, _)| *anchor == window) else {
            at += 1;
            continue;
        };
        let before = shared(old[old_used..found].iter().rev(), new[new_used..at].iter().rev());
        let after = shared(old[found..].iter(), new[at..].iter());
        kept.push(Kept { in_old: found - before, in_new: at - before, bytes: before + after });
        inserted += at - before - new_used;
        at += after;
        (old_used, new_used) = (found + after, at);
    }
    kept
}

fn write_edits(
    kept: impl Iterator<Item = Kept>,
    old_bytes: usize,
    new: &str,
    limit_bytes: usize,
) -> Option<String> {
    // A string must hold whole characters, so what is kept begins and ends between two.
    let whole = kept.filter_map(|Kept { in_old, in_new, bytes }| {
        let (start, end) =
            (new.ceil_char_boundary(in_new), new.floor_char_boundary(in_new + bytes));
        (start < end).then(|| Kept {
            in_old: in_old + start - in_new,
            in_new: start,
            bytes: end - start,
        })
    });
    let end = Kept { in_old: old_bytes, in_new: new.len(), bytes: 0 };
    let (mut edits, mut old_used, mut new_used, mut unwritten) = (String::new(), 0, 0, 0);
    for Kept { in_old, in_new, bytes } in whole.chain([end]) {
        let (dropped, inserted) = (in_old - old_used, &new[new_used..in_new]);
        if edits.len() + inserted.len() >= limit_bytes {
            return None;
        }
        if (dropped > 0 || !inserted.is_empty()) && unwritten > 0 {
            write!(edits, ",{}", std::mem::take(&mut unwritten)).ok()?;
        }
        if dropped > 0 {
            write!(edits, ",-{dropped}").ok()?;
        }
        if !inserted.is_empty() {
            write!(edits, ",{}", serde_json::to_string(inserted).ok()?).ok()?;
        }
        (old_used, new_used, unwritten) = (in_old + bytes, in_new + bytes, unwritten + bytes);
    }
    Some(format!("[{}]", edits.trim_start_matches(','))).filter(|edits| edits.len() < limit_bytes)
}

#[derive(Deserialize)]
#[serde(untagged)]
pub enum Edit {
    KeepOrDrop(isize),
    Insert(String),
}

/// `None` if the edits were not made for a text of this length.
pub fn apply(mut old: &[u8], edits: &[Edit]) -> Option<Vec<u8>> {
    let mut new = Vec::with_capacity(old.len());
    for edit in edits {
        match edit {
            Edit::KeepOrDrop(bytes) => {
                let passed = old.split_off(..bytes.unsigned_abs())?;
                new.extend_from_slice(if *bytes > 0 { passed } else { &[] });
            }
            Edit::Insert(text) => new.extend_from_slice(text.as_bytes()),
        }
    }
    new.extend_from_slice(old);
    Some(new)
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;

    /// The edits, once they have been seen to make `new` of `old`.
    #[track_caller]
    fn checked(old: &str, new: &str) -> String {
        let edits = between(old.as_bytes(), new.as_bytes(), usize::MAX / 2).unwrap();
        let made = apply(old.as_bytes(), &serde_json::from_str::<Vec<Edit>>(&edits).unwrap());
        assert_eq!(made.as_deref(), Some(new.as_bytes()), "by {edits} of {old}");
        edits
    }

    #[test]
    fn edits_keep_drop_and_insert() {
        assert_eq!(checked("same", "same"), "[]");
        assert_eq!(checked(r#"{"held":9,"a":1}"#, r#"{"held":10,"a":1}"#), r#"[8,-1,"10"]"#);
        assert_eq!(checked("[1,2]", "[1]"), "[2,-2]");
        assert_eq!(checked("\"é\"", "\"è\""), r#"[1,-2,"è"]"#);
        assert!(apply(b"short", &[Edit::KeepOrDrop(-6)]).is_none());
    }

    #[test]
    fn any_text_is_made_of_any_other() {
        let mut random = Rng::with_seed(7);
        for round in 0..3000 {
            let letters = &['.', 'h', '"', '\\', 'é', 'è', '€', '💺', ',', '\t'][..2 + round % 9];
            let any = |random: &mut Rng, most| {
                Vec::from_iter((0..random.usize(..most)).map(|_| *random.choice(letters).unwrap()))
            };
            let old = any(&mut random, 400);
            let mut new = old.clone();
            for _ in 0..random.usize(..6) {
                let (start, inserted) = (random.usize(..=new.len()), any(&mut random, 5));
                let dropped = if round % 2 == 0 { inserted.len() } else { random.usize(..60) };
                new.splice(start..new.len().min(start + dropped), inserted);
            }
            checked(&String::from_iter(old), &String::from_iter(new));
        }
    }

    #[test]
    fn scattered_seats_of_a_chart_take_a_twentieth_of_its_bytes() {
        let mut random = Rng::with_seed(7);
        let mut chart = vec![b'.'; 10_000];
        for _ in 0..400 {
            let old = String::from_utf8(chart.clone()).unwrap();
            (0..25).for_each(|_| chart[random.usize(..10_000)] = b'h');
            assert!(checked(&old, str::from_utf8(&chart).unwrap()).len() < 300);
        }
    }

    #[test]
    fn a_list_that_moves_on_costs_its_new_item() {
        let message = |nth| format!(r#"{{"user":"u{nth}","text":"the message number {nth}"}}"#);
        let recent =
            |from| format!("[{}]", Vec::from_iter((from..from + 50).map(message)).join(","));
        assert!(checked(&recent(100), &recent(101)).len() < 2 * message(150).len());
    }

    #[test]
    fn edits_that_would_pass_the_limit_are_not_made() {
        let (old, new) = ("a".repeat(1 << 20), "b".repeat(1 << 20));
        assert_eq!(between(old.as_bytes(), new.as_bytes(), 1000), None);
    }
}
