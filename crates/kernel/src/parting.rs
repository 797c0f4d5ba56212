//! Parts the facts of a replay by what their readers need.
//!
//! Most edits of a dimension change a column that two or three readers watch, and a few change one that dozens do. In one chunk,
//! the facts of the many would be joined to all that the few need, and readers would evaluate their terms for all of them.

use freshet_operators::sizes::Size;
use indexmap::IndexSet;

use crate::readers::{ReaderSets, Readers};
use crate::watch::Interests;

/// Another chunk costs as much as so many facts do, for each thing that it needs.
const CHUNK_COST_FACTS: Size = Size::new(256);
/// What a side of a replay costs beside its columns, counted in those.
const SIDE_COST: usize = 3;

/// The edits that concern the same readers are a *class*.
pub struct Classes {
    /// For each pair of sets of readers.
    of_edit: Vec<u32>,
    /// For each class, a bit for each of the [needs](Interests::needs) of its readers, and some for each side that has any.
    needs: Vec<Readers>,
}

impl Classes {
    pub fn new(interests: &Interests, sets: &ReaderSets) -> Self {
        let mut distinct = IndexSet::<_, foldhash::fast::RandomState>::default();
        let of_edit = sets.pairs().map(|pair| distinct.insert_full(pair).0 as u32).collect();
        let needs = |&[old, new]: &[&[u64]; 2]| {
            let (both, mut needs) = (
                Readers(old.iter().zip(new).map(|(old, new)| old | new).collect()),
                Readers::none(interests.needs.len() + 2 * SIDE_COST),
            );
            let sides = [old, new].into_iter().flat_map(|set| [set.iter().any(|word| *word != 0); SIDE_COST]);
            let are_needed = interests.needs.iter().map(|readers| readers.overlaps(&both)).chain(sides);
            are_needed.enumerate().filter(|(_, is_needed)| *is_needed).for_each(|(at, _)| needs.insert(at));
            needs
        };
        Self { of_edit, needs: distinct.iter().map(needs).collect() }
    }

    /// Divides some facts among chunks, in each of which they keep their order. `edit` tells the pair of sets that one is for.
    pub fn part<T: Copy>(&self, facts: &[T], edit: impl Fn(&T) -> usize) -> Vec<Vec<T>> {
        if self.needs.len() == 1 {
            return vec![facts.to_vec()];
        }
        let (class, mut sizes) = (|fact: &T| self.of_edit[edit(fact)] as usize, vec![0; self.needs.len()]);
        facts.iter().for_each(|fact| sizes[class(fact)] += 1);
        let mut order = Vec::from_iter((0..sizes.len()).filter(|class| sizes[*class] > 0));
        order.sort_by_key(|class| std::cmp::Reverse(sizes[*class]));

        // Each class joins the chunk whose cost it raises least, which may be a new one.
        let (mut chunks, mut chunk_of) = (Vec::<(usize, Readers)>::new(), vec![0; sizes.len()]);
        let fixed = CHUNK_COST_FACTS.get();
        for class in order {
            let (size, own) = (sizes[class], &self.needs[class]);
            let added = |(len, needs): &(usize, Readers)| {
                (fixed + len + size) * needs.len_with(own) - (fixed + len) * needs.len_with(needs)
            };
            chunks.push((0, own.cleared()));
            let best = (0..chunks.len()).min_by_key(|at| added(&chunks[*at])).expect("one was just added");
            chunks[best].0 += size;
            own.add_to(&mut chunks[best].1.0);
            chunks.pop_if(|(len, _)| *len == 0);
            chunk_of[class] = best;
        }
        let mut parts = Vec::from_iter(chunks.iter().map(|(len, _)| Vec::with_capacity(*len)));
        facts.iter().for_each(|fact| parts[chunk_of[class(fact)]].push(*fact));
        parts
    }
}
