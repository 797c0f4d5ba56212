//! Straw2, as in Ceph's CRUSH: each worker draws a straw for each vnode, and its chance of having the longest is
//! proportional to its weight.
//!
//! A straw's length is `log(u) / weight`, for a uniform `u` in (0, 1] that depends only on the name and the vnode.

use std::cmp::Ordering;

use freshet_protocol::Vnode;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Candidate;

/// A worker's seed and weight, from which its straws are computed.
pub struct Drawer {
    seed: u64,
    pub weight: u32,
}

impl Drawer {
    pub fn new(candidate: &Candidate) -> Self {
        assert!(candidate.weight > 0, "{} has no weight, so it is no candidate", candidate.name);
        Self { seed: xxh3_64(candidate.name.as_bytes()), weight: candidate.weight }
    }

    pub fn draw(&self, vnode: Vnode) -> Straw {
        let hash = xxh3_64_with_seed(&vnode.0.to_le_bytes(), self.seed);
        Straw { shortfall: negative_log2(hash), weight: self.weight, hash }
    }
}

/// One worker's straw for one vnode. Its length is `-shortfall / weight`, and lengths are compared without dividing.
pub struct Straw {
    shortfall: u32,
    weight: u32,
    /// Breaks ties, so that the order of the candidates never matters.
    hash: u64,
}

impl Ord for Straw {
    fn cmp(&self, other: &Self) -> Ordering {
        let scaled = |a: &Straw, b: &Straw| u64::from(a.shortfall) * u64::from(b.weight);
        scaled(other, self).cmp(&scaled(self, other)).then(self.hash.cmp(&other.hash))
    }
}

impl PartialOrd for Straw {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Straw {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Straw {}

/// Logarithms are fixed-point numbers with this many bits after the point.
const FRACTION_BITS: u32 = 24;

/// `log2(1 + i / 256)`. Squaring a number doubles its logarithm, which yields one bit of it at a time.
const LOG2: [u32; 257] = {
    let mut table = [1 << FRACTION_BITS; 257];
    let mut i = 0;
    while i < 256 {
        let (mut x, mut log, mut bit) = ((256 + i as u128) << 52, 0, 0);
        while bit < FRACTION_BITS {
            x = (x * x) >> 60;
            let carry = (x >> 61) as u32;
            x >>= carry;
            log = log << 1 | carry;
            bit += 1;
        }
        table[i] = log;
        i += 1;
    }
    table
};

/// `-log2(hash / 2^64)`, interpolated from the table.
fn negative_log2(hash: u64) -> u32 {
    let zeros = (hash | 1).leading_zeros();
    let mantissa = hash << zeros << 1;
    let (index, between) = ((mantissa >> 56) as usize, (mantissa >> 32) & 0xff_ffff);
    let rise = (u64::from(LOG2[index + 1] - LOG2[index]) * between) >> 24;
    ((zeros + 1) << FRACTION_BITS) - LOG2[index] - rise as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_logarithm_is_close_to_the_real_one() {
        for hash in (0..10_000u64).map(|i| xxh3_64(&i.to_le_bytes()) >> (i % 40)).chain([u64::MAX]) {
            let ours = f64::from(negative_log2(hash)) / f64::from(1 << FRACTION_BITS);
            assert!((ours - (64.0 - (hash as f64).log2())).abs() < 1e-5, "{hash}");
        }
    }

    #[test]
    fn three_times_the_weight_wins_three_times_as_often() {
        let [light, heavy] = [("a", 1000), ("b", 3000)].map(|(name, weight)| Candidate { name: name.into(), weight });
        let (light, heavy) = (Drawer::new(&light), Drawer::new(&heavy));
        let wins = Vnode::all().filter(|&vnode| heavy.draw(vnode) > light.draw(vnode)).count();
        assert!((2972..3172).contains(&wins), "{wins}");
    }
}
