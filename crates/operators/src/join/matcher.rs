//! Turns the pairs that a probe finds into output.

use arrow::array::{ArrayRef, new_null_array};
use foldhash::fast::FixedState;
use freshet_protocol::{VNODES, Vnode};
use freshet_rows::{BATCH_BYTES_MAX, Batch, data_type, key_hash};
use freshet_state::{Index, Key, Rows};
use hashbrown::HashMap;

use super::LEFT;
use super::shape::Shape;
use super::side::Span;
use super::spatial;
use crate::change::{Change, Pending};
use crate::{Emit, OverBudget, Pairing, counts};

/// A change that finds no more stored rows than this is ordinary work, however many other changes find the same.
const FEW_ROWS: usize = 32;
/// An edit is two changes, and each reads all rows of its key.
const VISITS_PER_EDIT: u32 = 2;
/// Meeting so many rows costs more than probing every vnode for them would.
const MANY_ROWS: usize = VNODES;
const COSTLY_ONE_IN: usize = 16;

/// What is known about one side's changes in one epoch.
#[derive(Default)]
pub struct Visits {
    /// How many have found more than [`FEW_ROWS`] under each key, by the key's hash and vnode.
    by_key: HashMap<(u64, Vnode), u32, FixedState>,
    /// How many stored rows they have met.
    rows: usize,
    /// The most that one of them has met, if those were [`MANY_ROWS`], and where.
    most: Option<(usize, Vnode, Box<[u8]>)>,
}

impl Visits {
    /// The key under which one change has met many rows, and a good part of all that were met.
    pub fn costliest_key(&self) -> Option<Key<'_>> {
        let (_, vnode, key) = self.most.as_ref().filter(|(most, ..)| most * COSTLY_ONE_IN >= self.rows)?;
        Some(Key::new(*vnode, key))
    }
}

/// A change, and a row that the other side has under its key.
#[derive(Clone, Copy)]
pub struct Pair<'a> {
    /// The change's position.
    pub change: usize,
    pub key: Key<'a>,
    pub row: &'a [u8],
    pub count: i64,
}

/// Rows that a change has not met for lack of fuel.
pub struct Unmet {
    /// The change's position.
    pub change: usize,
    pub vnode: Vnode,
    pub rest: Span,
    /// It has met the rows before them.
    pub is_begun: bool,
}

/// What has come of probing for some changes.
pub struct Probed {
    /// How many rows each has matched. Without a condition, only whether that is zero means anything.
    pub matched: Vec<i64>,
    pub unmet: Vec<Unmet>,
}

impl Probed {
    /// Takes in what further probes for the same changes have found.
    pub fn add(&mut self, more: Probed) {
        self.matched.iter_mut().zip(more.matched).for_each(|(sum, more)| *sum = counts::add(*sum, more));
        self.unmet.extend(more.unmet);
    }
}

fn fuel_rows(out: &dyn Emit) -> u64 {
    if out.has_fuel() { out.fuel().rows } else { 0 }
}

/// Works for some changes of one side.
pub struct Matcher<'a, 'b> {
    shape: &'a Shape,
    side: usize,
    changes: &'a [Change<'a>],
    pairs: Vec<Pair<'a>>,
    /// About how many bytes the pairs take once they are decoded.
    pair_bytes: usize,
    /// For each change, how many of the other side's rows it has matched.
    matched: Vec<i64>,
    /// The same for the other side's rows, as their counts.
    matches: &'a mut Index<'b>,
    /// The other side's rows that gained their first match or lost their last.
    flipped: Pending,
    visits: &'a mut Visits,
    /// How many of the `pairs` have a stored row that earlier changes have found too.
    repeated: usize,
    /// As [`Emit::batch_rows_max`].
    pairs_max: usize,
    /// The size of the other pairs' stored rows, but for the first [`FEW_ROWS`] of each change.
    replayed_bytes: usize,
    /// How many more pairs there is fuel for, as of the last flush.
    fuel_rows: u64,
    unmet: Vec<Unmet>,
    out: &'a mut dyn Emit,
}

impl<'a, 'b> Matcher<'a, 'b> {
    pub fn new(
        shape: &'a Shape,
        side: usize,
        changes: &'a [Change<'a>],
        matches: &'a mut Index<'b>,
        visits: &'a mut Visits,
        out: &'a mut dyn Emit,
    ) -> Self {
        let (pairs, matched) = (Vec::with_capacity(changes.len()), vec![0; changes.len()]);
        Self {
            shape,
            side,
            changes,
            pairs,
            pair_bytes: 0,
            matched,
            matches,
            flipped: Pending::default(),
            visits,
            repeated: 0,
            pairs_max: out.batch_rows_max(),
            replayed_bytes: 0,
            fuel_rows: fuel_rows(out),
            unmet: Vec::new(),
            out,
        }
    }

    pub fn has_fuel(&self) -> bool {
        self.fuel_rows > 0
    }

    /// Whether there is fuel for a change to meet a span of rows. If not, that is left for later. Ask before reading any.
    #[inline]
    pub fn admits(&mut self, change: usize, key: Key, span: &Span) -> bool {
        if self.fuel_rows == 0 {
            self.unmet.push(Unmet { change, vnode: key.vnode(), rest: span.clone(), is_begun: false });
        }
        self.fuel_rows > 0
    }

    #[inline]
    pub fn offer_span(&mut self, change: usize, key: Key<'a>, rows: Rows<'a>, span: &Span) -> Result<(), OverBudget> {
        if rows.size() == 0 || !self.admits(change, key, span) {
            return Ok(());
        }
        if self.shape.is_spatial {
            return self.offer(change, key, spatial::meeting(self.changes[change].row, rows, span), Some(span));
        }
        let (from, to) = span.bounds();
        self.offer(change, key, rows.range(from, to), Some(span))
    }

    /// Says that the next rows to be offered are the rest of those that their change has begun to meet in an earlier step.
    pub fn resume(&mut self, key: Key) {
        if let Some(visits) = self.visits.by_key.get_mut(&(key_hash(key.bytes()), key.vnode())) {
            *visits = visits.saturating_sub((self.fuel_rows > 0).into());
        }
    }

    /// Takes rows that a change may match, once they have been [admitted](Matcher::admits). It can stop among them only if
    /// they are in order, and so are given with their span.
    #[inline]
    pub fn offer(
        &mut self,
        change: usize,
        key: Key<'a>,
        mut rows: impl Iterator<Item = (&'a [u8], i64)>,
        span: Option<&Span>,
    ) -> Result<(), OverBudget> {
        if !self.shape.yields_pairs && self.shape.condition.is_none() {
            self.matched[change] += i64::from(rows.next().is_some());
            return Ok(());
        }
        let change_bytes = key.bytes().len() + self.changes[change].row.len();
        let (mut visit, mut found) = (0, 0);
        for (row, count) in rows {
            if self.fuel_rows == 0
                && let Some(span) = span
            {
                let rest = Span { from: row.to_vec(), before: span.before.clone() };
                self.unmet.push(Unmet { change, vnode: key.vnode(), rest, is_begun: true });
                break;
            }
            if self.shape.is_spatial && !spatial::boxes_meet(self.changes[change].row, row) {
                continue;
            }
            if found == FEW_ROWS {
                let visits = self.visits.by_key.entry((key_hash(key.bytes()), key.vnode())).or_default();
                *visits += 1;
                visit = *visits;
            }
            if visit > VISITS_PER_EDIT {
                self.repeated += 1;
            } else if found >= FEW_ROWS {
                self.replayed_bytes += row.len();
            }
            self.pairs.push(Pair { change, key, row, count });
            self.pair_bytes += change_bytes + row.len();
            let is_full = self.pairs.len() == self.pairs_max || self.pair_bytes >= BATCH_BYTES_MAX;
            if is_full || self.pairs.len() as u64 == self.fuel_rows {
                self.flush()?;
                self.fuel_rows = fuel_rows(self.out);
            }
            found += 1;
        }
        self.visits.rows += found;
        if found >= MANY_ROWS && self.visits.most.as_ref().is_none_or(|(most, ..)| found > *most) {
            self.visits.most = Some((found, key.vnode(), key.bytes().into()));
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<Probed, OverBudget> {
        self.flush()?;
        Ok(Probed { matched: self.matched, unmet: self.unmet })
    }

    fn flush(&mut self) -> Result<(), OverBudget> {
        if self.pairs.is_empty() {
            return Ok(());
        }
        // A condition may reject every pair, and then nothing is emitted that could end the loop.
        self.out.work(&[])?;
        let repeated = std::mem::take(&mut self.repeated);
        let pairing = Pairing {
            first_rows: (self.pairs.len() - repeated) as u64,
            first_bytes: std::mem::take(&mut self.replayed_bytes) as u64,
            repeated_rows: repeated as u64,
        };
        self.pair_bytes = 0;
        let (shape, other) = (self.shape, 1 - self.side);
        let mut batch = self.decode();
        self.out.paired(pairing, &batch);
        if let Some(condition) = &shape.condition {
            let truth = condition.test(&batch, None, self.out);
            let mut flags = truth.iter();
            self.pairs.retain(|_| flags.next() == Some(Some(true)));
            if shape.yields_pairs {
                batch = batch.filter(&truth);
            }
            if let Some(alone) = shape.sides[other].alone {
                for pair in &self.pairs {
                    let gained = self.changes[pair.change].count;
                    let copies = if shape.counts_matches {
                        let now = counts::add_to(self.matches, pair.key, pair.row, gained);
                        alone.copies(now != 0) - alone.copies(now != gained)
                    } else {
                        gained * (alone.copies(true) - alone.copies(false))
                    };
                    if copies != 0 {
                        self.flipped.push(pair.key.bytes(), pair.row, counts::multiply(copies, pair.count));
                    }
                }
                shape.emit_alone(other, self.flipped.take(&shape.sides[other].layout), self.out)?;
            }
        }
        for pair in self.pairs.drain(..) {
            self.matched[pair.change] = counts::add(self.matched[pair.change], pair.count);
        }
        if !shape.yields_pairs {
            return Ok(());
        }
        if let Some(period) = &shape.period {
            let end = shape.sides[LEFT].types.len() + period.end;
            batch.columns[end] = new_null_array(batch.columns[end].data_type(), batch.len());
        }
        batch.columns.truncate(shape.output_width);
        self.out.emit(0, batch)
    }

    fn decode(&self) -> Batch {
        let [own, other] = [self.side, 1 - self.side].map(|side| &self.shape.sides[side].layout);
        let keys = || self.pairs.iter().map(|pair| pair.key.bytes());
        let own_keys = own.key().decode(keys());
        let other_keys = if other.key() == own.key() { own_keys.clone() } else { other.key().decode(keys()) };
        let changed = own.decode_rows(own_keys, self.pairs.iter().map(|pair| self.changes[pair.change].row).collect());
        let found = other.decode_rows(other_keys, self.pairs.iter().map(|pair| pair.row).collect());
        let counts: Vec<_> =
            self.pairs.iter().map(|pair| counts::multiply(pair.count, self.changes[pair.change].count)).collect();
        Batch::new(in_order(self.side, changed, found), counts)
    }
}

fn in_order(side: usize, own: Vec<ArrayRef>, others: Vec<ArrayRef>) -> Vec<ArrayRef> {
    if side == LEFT { [own, others].concat() } else { [others, own].concat() }
}

impl Shape {
    /// Emits one side's rows without a partner.
    pub fn emit_alone(&self, side: usize, mut batch: Batch, out: &mut dyn Emit) -> Result<(), OverBudget> {
        if batch.is_empty() {
            return Ok(());
        }
        if self.yields_pairs {
            let nulls =
                self.sides[1 - side].types.iter().map(|ty| new_null_array(&data_type(*ty), batch.len())).collect();
            batch.columns = in_order(side, batch.columns, nulls);
        }
        out.emit(0, batch)
    }
}
