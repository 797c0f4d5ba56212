//! Divides the cost of a shared join among its views, by the pairs that each of them wants.
//!
//! A join that several views share makes the pairs that any of them wants, and often many that none does. A view answers
//! only for its own. They are counted in a sample, so the verdict does not depend on where the CPU time happened to fall.

use std::collections::BTreeMap;

use arrow::array::AsArray;
use freshet_protocol::ViewId;
use freshet_rows::Batch;
use freshet_scalar::Program;

use super::{Site, Wiring};

/// When a sample has so many batches, every second one is discarded.
const BATCHES_MAX: usize = 64;
/// Of a sampled batch, one row in so many is kept.
const ROW_INTERVAL: usize = 128;
/// What a join may spend on a pair, and what one of its readers may spend on turning it away. Time beyond that has some
/// other cause, such as an endless expression, and counts whether or not a view wants the pairs.
const JOIN_NANOS_PER_PAIR: u64 = 100_000;
const READER_NANOS_PER_PAIR: u64 = 1_000;
const NANOS_PER_PAIR_BYTE: u64 = 10;

/// A sample of the pairs for which a join has read the same stored rows over and over, before its condition was applied.
#[derive(Clone, Default)]
pub struct PairSample {
    /// Spread evenly over all that were offered.
    batches: Vec<Batch>,
    /// How often the interval between those has doubled.
    doublings: u32,
    pub offered: u64,
    pairs: u64,
    bytes: u64,
}

impl PairSample {
    pub fn offer(&mut self, pairs: &Batch) {
        if self.offered.is_multiple_of(1 << self.doublings) {
            if self.batches.len() == BATCHES_MAX {
                self.batches = std::mem::take(&mut self.batches).into_iter().step_by(2).collect();
                self.doublings += 1;
            }
            // Rows at equal distances could all fall on the same side of a filter such as `id % 2 = 0`.
            let scattered = |n: u64| (n.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32) as u32 % pairs.len() as u32;
            let rows = (self.pairs..).take(pairs.len().div_ceil(ROW_INTERVAL)).map(scattered);
            self.batches.push(pairs.take(rows.collect()));
        }
        self.offered += 1;
        self.pairs += pairs.len() as u64;
        self.bytes += pairs.bytes() as u64;
    }

    /// The share of the pairs that satisfy a condition.
    pub fn share_of(&self, condition: &Program) -> f64 {
        let passing = |batch: &Batch| condition.evaluate(&batch.columns, batch.len()).0.as_boolean().true_count();
        let rows: usize = self.batches.iter().map(Batch::len).sum();
        self.batches.iter().map(passing).sum::<usize>() as f64 / rows.max(1) as f64
    }

    /// The most CPU time that the pairs account for, in the join itself or in one reader.
    pub fn nanos_max(&self, is_join: bool) -> u64 {
        self.pairs * if is_join { JOIN_NANOS_PER_PAIR } else { READER_NANOS_PER_PAIR }
            + self.bytes * NANOS_PER_PAIR_BYTE
    }
}

/// What one site has used because of a join.
pub(super) struct Use<'a> {
    pub site: &'a Site,
    pub amount: u64,
    /// The part of that which is in proportion to the pairs.
    pub for_pairs: u64,
}

/// The views that have caused the most of a join's cost.
pub(super) struct Heaviest {
    pub views: Vec<ViewId>,
    /// The most that one of them would have used if it had had the join to itself.
    pub alone: u64,
    /// The greatest share of the pairs that one of them wants.
    pub wanted: f64,
}

/// `wanted` has each view's share of the pairs. A view that it does not have wants them all.
pub(super) fn heaviest<'a>(
    wiring: &Wiring,
    uses: impl Iterator<Item = Use<'a>>,
    wanted: &BTreeMap<ViewId, f64>,
) -> Heaviest {
    let wanted = |view: &ViewId| wanted.get(view).copied().unwrap_or(1.0);
    // For each view, its part of the cost, and what it would have used alone.
    let mut costs = BTreeMap::<ViewId, (f64, f64)>::new();
    for Use { site, amount, for_pairs } in uses {
        let views = wiring.views_at(site);
        let all_wanted = views.iter().map(wanted).sum::<f64>().max(1.0);
        for view in views.iter() {
            let (for_own_pairs, rest) = (for_pairs as f64 * wanted(view), (amount - for_pairs) as f64);
            let part = for_own_pairs / all_wanted + rest / views.len() as f64;
            let (parts, alone) = costs.entry(*view).or_default();
            *parts += part;
            *alone += if wiring.is_fused(site) { part } else { for_own_pairs + rest };
        }
    }
    let most = costs.values().map(|(part, _)| *part).fold(0.0, f64::max);
    costs.retain(|_, (part, _)| 2.0 * *part >= most);
    Heaviest {
        alone: costs.values().map(|(_, alone)| *alone).fold(0.0, f64::max) as u64,
        wanted: costs.keys().map(wanted).fold(0.0, f64::max),
        views: costs.into_keys().collect(),
    }
}
