//! Says which item of an array became which, when a turn has rewritten the array.
//!
//! Items carry no identity, so this goes by their values. An item with no partner counts as new.

use std::collections::{BTreeMap, VecDeque};

use super::text;

type Members<'a> = BTreeMap<String, &'a str>;

/// For each item of `after`, its position in `before`. No position is given twice.
pub fn pair(before: &[&str], after: &[&str]) -> Vec<Option<usize>> {
    // An unchanged item is itself wherever it went. Equal ones stay in place, or else in order.
    let stayed = |position: usize| before.get(position) == after.get(position);
    let stayed = |position| before.len() == after.len() && stayed(position);
    let mut unchanged: BTreeMap<&str, VecDeque<usize>> = BTreeMap::new();
    for (position, item) in before.iter().enumerate().filter(|&(position, _)| !stayed(position)) {
        unchanged.entry(item).or_default().push_back(position);
    }
    let partner = |(position, item)| match stayed(position) {
        true => Some(position),
        false => unchanged.get_mut(item)?.pop_front(),
    };
    let mut partners: Vec<_> = after.iter().enumerate().map(partner).collect();
    let mut is_taken = vec![false; before.len()];
    partners.iter().flatten().for_each(|&position| is_taken[position] = true);

    let [before, after]: [Vec<Members>; 2] = [before, after].map(|items| {
        items.iter().map(|it| text::members_by_name(it).unwrap_or_default()).collect()
    });
    let shared = |from: usize, to: usize| {
        after[to].iter().filter(|&(name, value)| before[from].get(name) == Some(value)).count()
    };

    // A changed item keeps half of its members, and among them one that only it has, such as an id.
    let (holders_before, holders_after) = (sole_holders(&before), sole_holders(&after));
    let mut likely: Vec<_> = holders_after
        .iter()
        .filter_map(|(member, &to)| Some(((*holders_before.get(member)?)?, to?)))
        .filter(|&(from, to)| !is_taken[from] && partners[to].is_none())
        .map(|(from, to)| (shared(from, to), from, to))
        .filter(|&(shared, _, to)| 2 * shared >= after[to].len())
        .collect();
    likely.sort_by_key(|&(shared, from, to)| (std::cmp::Reverse(shared), from.abs_diff(to)));
    for (_, from, to) in likely {
        if partners[to].is_none() && !is_taken[from] {
            (partners[to], is_taken[from]) = (Some(from), true);
        }
    }

    // Or it keeps its place, and is not different in every one of several members.
    let mut from = 0;
    for (to, partner) in partners.iter_mut().enumerate() {
        let is_free = partner.is_none() && is_taken.get(from) == Some(&false);
        if is_free && (after[to].len() <= 1 || shared(from, to) > 0) {
            (*partner, is_taken[from]) = (Some(from), true);
        }
        from = partner.map_or(from + usize::from(is_free), |partner| partner + 1);
    }
    partners
}

/// For each member with its value, the item that has it, or `None` if several do.
fn sole_holders<'a>(items: &'a [Members]) -> BTreeMap<(&'a str, &'a str), Option<usize>> {
    let mut holders = BTreeMap::new();
    for (position, members) in items.iter().enumerate() {
        for (name, &value) in members {
            holders.entry((&name[..], value)).and_modify(|it| *it = None).or_insert(Some(position));
        }
    }
    holders
}
