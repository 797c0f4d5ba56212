//! Lets a worker with a new name take the place of one that has gone.
//!
//! Vnodes are drawn by name, so a replacement under another name would take a share from every worker, while the vnodes of
//! the one that it replaces went to all the others. It draws under that one's name instead. It then gets that one's vnodes,
//! and the other vnodes keep their successors, which have mirrored their sorted runs.

use std::collections::{BTreeMap, BTreeSet};

use freshet_protocol::Name;

/// Gives each of these workers a place. Each pair is a worker and the name under which it draws its straws. The workers
/// come first, in their order, and the places that they leave vacant follow, the most recently vacated first.
///
/// `before` is the previous result.
pub fn take_places(before: &[(Name, Name)], workers: &[Name]) -> Vec<(Name, Name)> {
    let (held, present): (BTreeMap<_, _>, _) = (before.iter().cloned().collect(), BTreeSet::from_iter(workers));
    let mut vacant = before.iter().filter(|(worker, _)| !present.contains(worker)).cloned();
    let mut used = BTreeSet::from_iter(held.values().cloned());
    let mut places = Vec::new();
    for worker in workers {
        let place = held.get(worker).cloned().or_else(|| Some(vacant.next()?.1)).unwrap_or_else(|| {
            let mut names = std::iter::successors(Some(worker.clone()), |name| Some(format!("{name}+").into()));
            names.find(|name| used.insert(name.clone())).expect("there is no end of names")
        });
        places.push((worker.clone(), place));
    }
    places.extend(vacant.take(workers.len()));
    places
}

#[cfg(test)]
mod tests {
    use super::*;

    fn places_after(changes: &[&str]) -> String {
        let names = |workers: &str| Vec::from_iter(workers.split(' ').map(Name::from));
        let places = changes.iter().fold(Vec::new(), |before, workers| take_places(&before, &names(workers)));
        Vec::from_iter(places.iter().map(|(_, place)| &**place)).join(" ")
    }

    #[test]
    fn a_newcomer_takes_a_vacant_place_and_one_who_returns_its_own() {
        assert_eq!(places_after(&["a b c", "a d c"]), "a b c");
        assert_eq!(places_after(&["a b c d", "a b c", "a b", "a b e"]), "a b c d");
        assert_eq!(places_after(&["a b c d", "a b", "a b e c"]), "a b d c");
        assert_eq!(places_after(&["a b", "a c", "a c b"]), "a b b+");
    }
}
