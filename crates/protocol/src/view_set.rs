//! Sets of views as bits. A gateway names all that it watches to every worker in every epoch: 1,200 take 240 bytes.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::ViewId;

/// Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ViewSet(Arc<[Word]>);

/// The 64 ids from a multiple of 64 on. A set's words are ascending, and none is empty.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Word {
    first: u32,
    bits: u64,
}

impl ViewSet {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, view: ViewId) -> bool {
        let Word { first, bits } = Word::of(view);
        self.bits_from(first) & bits != 0
    }

    /// Ascending.
    pub fn iter(&self) -> impl Iterator<Item = ViewId> {
        self.0.iter().flat_map(|word| word.views())
    }

    pub fn difference(&self, other: &ViewSet) -> impl Iterator<Item = ViewId> {
        self.0.iter().flat_map(|word| Word { bits: word.bits & !other.bits_from(word.first), ..*word }.views())
    }

    fn bits_from(&self, first: u32) -> u64 {
        self.0.binary_search_by_key(&first, |word| word.first).map_or(0, |index| self.0[index].bits)
    }
}

impl FromIterator<ViewId> for ViewSet {
    fn from_iter<I: IntoIterator<Item = ViewId>>(views: I) -> ViewSet {
        let mut words = BTreeMap::<u32, u64>::new();
        views.into_iter().map(Word::of).for_each(|word| *words.entry(word.first).or_default() |= word.bits);
        ViewSet(words.into_iter().map(|(first, bits)| Word { first, bits }).collect())
    }
}

impl Word {
    fn of(view: ViewId) -> Word {
        Word { first: view.0 - view.0 % u64::BITS, bits: 1 << (view.0 % u64::BITS) }
    }

    fn views(mut self) -> impl Iterator<Item = ViewId> {
        std::iter::from_fn(move || {
            let lowest = self.bits.trailing_zeros();
            self.bits &= self.bits.checked_sub(1)?;
            Some(ViewId(self.first | lowest))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_holds_what_it_was_made_of() {
        let set = |ids: &[u32]| ids.iter().copied().map(ViewId).collect::<ViewSet>();
        let views = set(&[64, 0, u32::MAX, 63, 700, 0]);
        assert!(views.iter().eq([0, 63, 64, 700, u32::MAX].map(ViewId)));
        assert!((0..1000).filter(|id| views.contains(ViewId(*id))).eq([0, 63, 64, 700]));
        assert!(views.difference(&set(&[1, 63, 700, 900])).eq([0, 64, u32::MAX].map(ViewId)));
        assert!(set(&[]).is_empty());
    }
}
