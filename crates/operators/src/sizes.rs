//! The sizes of shards, chunks and caches, which tests draw from a seed.
//!
//! Some code runs only once a shard is full or a replay needs a second chunk, and a small test would never get there. No
//! result may depend on a [`Size`], so threads need not agree on one, and it may change between any two stages. A number that
//! is part of the layout of state or of records must be an ordinary constant.

use std::cell::Cell;

use freshet_rows::{BATCH_ROWS_MAX, key_hash};

thread_local! {
    static SIZES: Cell<Sizes> = const { Cell::new(Sizes::Usual) };
}

/// The rows of a batch, where an operator is free to make smaller ones.
pub const BATCH_ROWS: Size = Size::new(BATCH_ROWS_MAX);

/// A size that is chosen only for speed or for memory.
#[derive(Clone, Copy, Debug)]
pub struct Size(usize);

impl Size {
    pub const fn new(usual: usize) -> Size {
        Size(usual)
    }

    /// Its value under the [`Sizes`] that this thread is [applying](Sizes::apply).
    #[inline]
    pub fn get(self) -> usize {
        match SIZES.get() {
            Sizes::Usual => self.0,
            Sizes::Drawn { seed, least } => self.draw(seed, least.clamp(1, self.0)),
        }
    }

    /// One draw in four gives the usual size. The others favour small ones, and need not be powers of two.
    #[cold]
    fn draw(self, seed: u64, least: usize) -> usize {
        let hash = key_hash([seed, self.0 as u64].map(u64::to_le_bytes).as_flattened());
        let [kind, first, second, extra, ..] = hash.to_le_bytes().map(usize::from);
        let choices = (self.0 / least).ilog2() as usize + 1;
        let size = least << (first % choices).min(second % choices);
        if kind % 4 == 0 { self.0 } else { (size + extra % size).min(self.0) }
    }
}

/// Gives every [`Size`] its value.
#[derive(Clone, Copy, Debug, Default)]
pub enum Sizes {
    #[default]
    Usual,
    /// Each is between `least` and its usual value. A test of many rows raises `least`, so that it does not take too long.
    Drawn { seed: u64, least: usize },
}

impl Sizes {
    /// Runs a task with these sizes.
    pub fn apply<T>(self, task: impl FnOnce() -> T) -> T {
        struct Restore(Sizes);
        impl Drop for Restore {
            fn drop(&mut self) {
                SIZES.set(self.0);
            }
        }
        let _restore = Restore(SIZES.replace(self));
        task()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn draws_reach_both_bounds_and_leave_the_usual_size_behind() {
        let size = Size::new(1000);
        let drawn = BTreeSet::from_iter((0..200).map(|seed| Sizes::Drawn { seed, least: 3 }.apply(|| size.get())));
        assert_eq!((drawn.first(), drawn.last()), (Some(&3), Some(&1000)));
        assert!(drawn.len() > 30, "{drawn:?}");
        assert_eq!(size.get(), 1000);
    }
}
