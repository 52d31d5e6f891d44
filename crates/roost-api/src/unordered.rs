//! Tells whether two answers differ. Each run writes a hash map in another order, so that of members
//! does not count. That of items does, since JSON does not tell a set from a ranking.

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The same for any order of each object's members.
///
/// It works on the text, since a parser would round long numbers and limit the depth.
pub fn digest(json: &[u8]) -> u64 {
    // Of the finished parts of the innermost object or array, and of the part up to `from`.
    let (mut sum, mut part, mut from) = (0_u64, 0, 0);
    let (mut outer, mut is_in_string) = (Vec::new(), false);
    let mut bytes = json.iter().enumerate();
    while let Some((at, &byte)) = bytes.next() {
        match byte {
            b'"' => is_in_string = !is_in_string,
            b'\\' => _ = bytes.next(),
            _ if is_in_string => {}
            b'[' | b'{' => {
                outer.push((byte, sum, xxh3_64_with_seed(&json[from..=at], part)));
                (sum, part, from) = (0, 0, at + 1);
            }
            // All the items of an array are one part.
            b',' if matches!(outer.last(), Some((b'[', ..))) => {}
            b',' | b']' | b'}' => {
                sum = sum.wrapping_add(xxh3_64_with_seed(json[from..at].trim_ascii(), part));
                (part, from) = (0, at + 1);
                if byte != b',' {
                    let (_, outer_sum, opening) = outer.pop().unwrap_or_default();
                    (sum, part) = (outer_sum, xxh3_64_with_seed(&sum.to_le_bytes(), opening));
                }
            }
            _ => {}
        }
    }
    xxh3_64_with_seed(json[from..].trim_ascii(), part)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::digest;

    #[test]
    fn the_order_of_members_does_not_count() {
        let one = br#"{"a":[1,{"x":"]\",","y":[]},2],"b\\":null}"#;
        assert_eq!(digest(one), digest(br#"{"b\\":null,"a":[1,{"y":[],"x":"]\","},2]}"#));
    }

    #[test]
    fn all_else_does() {
        let all = r#"1 "1" [] {} [1] [1,1] [1,2] [2,1] [{},[]] [[],{}]
            [[1]] [[1,2],[3]] [[1],[2,3]] "a,b,c,d" "a,c,b,d"
            {"a":1,"b":2} {"a":2,"b":1} {"a":[1],"b":[2]} {"a":[2],"b":[1]}
            ["\",a,b,"] ["\",b,a,"] 18446744073709551616 18446744073709551617"#;
        let digests = BTreeSet::from_iter(all.split_whitespace().map(|it| digest(it.as_bytes())));
        assert_eq!(digests.len(), all.split_whitespace().count());
    }
}
