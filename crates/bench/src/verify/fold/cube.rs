//! Grouped statistics of one integer: all the aggregation that the fold needs.

use std::hash::Hash;

use foldhash::HashMap;

#[derive(Clone, Copy, Debug)]
pub struct Stats {
    pub count: i64,
    pub sum: i64,
    pub min: i64,
    pub max: i64,
}

impl Stats {
    pub fn mean(self) -> f64 {
        self.sum as f64 / self.count as f64
    }
}

#[derive(Debug)]
pub struct Cube<K>(HashMap<K, Stats>);

impl<K> Default for Cube<K> {
    fn default() -> Self {
        Cube(HashMap::default())
    }
}

impl<K: Copy + Eq + Hash> Cube<K> {
    #[inline]
    pub fn add(&mut self, key: K, value: impl Into<i64>) {
        let value = value.into();
        self.include(key, Stats { count: 1, sum: value, min: value, max: value });
    }

    pub fn merge(&mut self, other: Cube<K>) {
        other.0.into_iter().for_each(|(key, stats)| self.include(key, stats));
    }

    /// Groups again by a coarser key, and leaves out the groups that have none.
    pub fn roll_up<L: Copy + Eq + Hash>(&self, coarser: impl Fn(K) -> Option<L>) -> Cube<L> {
        let mut cube = Cube::default();
        self.groups()
            .filter_map(|(key, stats)| Some((coarser(key)?, stats)))
            .for_each(|(key, stats)| cube.include(key, stats));
        cube
    }

    pub fn groups(&self) -> impl Iterator<Item = (K, Stats)> {
        self.0.iter().map(|(key, stats)| (*key, *stats))
    }

    pub fn get(&self, key: K) -> Option<Stats> {
        self.0.get(&key).copied()
    }

    /// Zero for a group that has no rows.
    pub fn count(&self, key: K) -> i64 {
        self.get(key).map_or(0, |stats| stats.count)
    }

    #[inline]
    fn include(&mut self, key: K, more: Stats) {
        let stats = self.0.entry(key).or_insert(Stats { count: 0, sum: 0, ..more });
        let (min, max) = (stats.min.min(more.min), stats.max.max(more.max));
        *stats = Stats { count: stats.count + more.count, sum: stats.sum + more.sum, min, max };
    }
}
