//! Turns one view's rows of a chunk into records.

use std::borrow::Cow;
use std::cell::OnceCell;
use std::rc::Rc;
use std::sync::Arc;

use arrow::array::{Array, AsArray, BinaryArray, UInt32Array};
use arrow::buffer::{BooleanBuffer, OffsetBuffer};
use arrow::compute::take;
use freshet_rows::{BATCH_ROWS_MAX, Batch, Codec, Field, Rows, varint};

use super::Accumulation;
use super::blocks::{self, Blocks};
use super::endings::{Endings, Packer};
use super::exact::Exact;
use super::grouping::{Grouped, Grouper};
use super::partials::{Call, Member};
use super::tallies::{Addends, Sums, Tally};
use super::values::{Scratch, Values};
use super::vector::{Slots, Vector};
use crate::select::{Chunk, Dictionary, Matcher, Memo, Term};
use crate::{Emit, Errors, OverBudget};

/// Records are emitted when they take this much, even if they are few.
const BATCH_BYTES_MAX: usize = 1024 * 1024;

/// One of a record's fields that is not a sum, for each group.
enum Piece<'a> {
    Least(Rows, Field),
    /// A bag's values. For a minimum or maximum of numbers, also each row's ordinal, and a mask that reverses their order.
    Bag(Values, Option<(&'a [i64], i64)>),
    Packed(Packer),
}

/// The rows that a call takes, and how many of them each group has.
struct Subset<'a> {
    rows: Cow<'a, [u32]>,
    groups: Vec<u32>,
    len: usize,
    sizes: Rc<Sums>,
}

impl Subset<'_> {
    fn grouped(&self) -> Grouped<'_> {
        Grouped { rows: &self.rows, groups: &self.groups, len: self.len }
    }
}

/// The work on one chunk.
pub struct Pass<'a> {
    pub chunk: &'a Chunk<'a>,
    /// The index of the chunk's filters. A chunk that was narrowed to one filter's rows has none.
    pub matcher: Option<&'a Matcher<'a>>,
    pub grouper: &'a mut Grouper,
    pub scratch: &'a mut Scratch,
    pub prepared: &'a Prepared,
}

/// What is computed from a chunk's columns once, for all views.
#[derive(Default)]
pub struct Prepared {
    counts: OnceCell<Addends>,
    pub addends: Memo<(Term, Tally), Addends>,
    blocks: Memo<(Term, Field), Blocks>,
    endings: Memo<(Term, Field), Option<Rc<Endings>>>,
}

impl<'a> Pass<'a> {
    pub fn member(&mut self, member: &Member, output: u32, rows: &[u32], out: &mut dyn Emit) -> Result<(), OverBudget> {
        out.work(&[output])?;
        let (chunk, counts) = (self.chunk, self.chunk.counts());
        member.group.iter().for_each(|(term, _)| chunk.column(*term).report_failures(rows, counts, output, out));
        let key: Vec<_> = member.group.iter().map(|(term, field)| chunk.column(*term).dictionary(*field)).collect();
        if member.is_distinct {
            return self.distinct(member, &key, output, rows, out);
        }
        let groups = self.grouper.group(rows, key.iter().map(|dictionary| dictionary.digits()));
        let (all, filtered) = (self.subset(rows.into(), groups.of_row, groups.examples.len()), Memo::default());
        let (mut pieces, mut sums) = (Vec::new(), Vec::with_capacity(member.slots.len()));
        for (call, slots) in member.calls.iter().zip(&member.slots.of_call) {
            if let Some(filter) = call.filter.filter(|_| call.counts_alone) {
                let passing = self.passing(filter, rows, output, out);
                sums.push((slots[0], self.count_passing(&passing, all.grouped())));
                continue;
            }
            let subset =
                call.filter.map(|filter| filtered.get(filter, || self.filter(filter, all.grouped(), output, out)));
            let subset = subset.as_deref().unwrap_or(&all);
            let grouped = subset.grouped();
            call.terms.iter().for_each(|term| chunk.column(*term).report_failures(grouped.rows, counts, output, out));
            match &call.accumulation {
                Accumulation::Sums(tallies) if call.is_final => {
                    let addends =
                        Addends::of_partials(chunk.column(call.terms[0]), tallies.len(), grouped.rows, counts);
                    sums.extend(
                        slots.iter().zip(addends).map(|(slot, addends)| (*slot, Rc::new(addends.sum(grouped, counts)))),
                    );
                }
                Accumulation::Sums(_) if let Some(test) = call.indicator => {
                    let passing = self.passing(test, grouped.rows, output, out);
                    sums.extend([(slots[0], subset.sizes.clone()), (slots[1], self.count_passing(&passing, grouped))]);
                }
                Accumulation::Sums(tallies) => {
                    sums.extend(
                        slots.iter().zip(*tallies).map(|(slot, tally)| (*slot, self.sums(call, *tally, subset))),
                    );
                }
                Accumulation::Least(field) => pieces.push(self.least(call.terms[0], *field, grouped)),
                Accumulation::Bag(fields) => pieces.push(self.bag(call, fields, grouped)),
            }
        }
        let mut sums = Columns::new(&member.slots, &sums);
        let mut records = Records::new(output, groups.examples.len());
        for (group, row) in groups.examples.iter().enumerate() {
            let bytes = &mut records.bytes;
            Dictionary::write_row(&key, *row, bytes);
            let key_end = bytes.len();
            all.sizes.get(group).write(bytes);
            sums.write(group, bytes);
            pieces.iter_mut().for_each(|piece| self.write(piece, group, bytes));
            // A record of zeros changes nothing. Its group has no rows here, or its changes cancel for this view.
            if bytes[key_end..].iter().all(|byte| *byte == 0) {
                records.discard();
            } else {
                records.close(out)?;
            }
        }
        records.emit(out)
    }

    /// Writes the records of a DISTINCT, one for each block.
    fn distinct(
        &mut self,
        member: &Member,
        key: &[Rc<Dictionary>],
        output: u32,
        rows: &[u32],
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        let (last, others) = key.split_last().expect("a DISTINCT has a column");
        let blocks = self.prepared.blocks.get(member.group[others.len()], || Blocks::new(last));
        let digits = others.iter().map(|dictionary| dictionary.digits()).chain([(&blocks.codes[..], blocks.len)]);
        let groups = self.grouper.group(rows, digits);
        let mut records = Records::new(output, groups.examples.len());
        let grouped = Grouped { rows, groups: &groups.of_row, len: groups.examples.len() };
        blocks.net(grouped, self.chunk.counts(), |group, changes| {
            Dictionary::write_row(key, groups.examples[group], &mut records.bytes);
            let (stem, last, _) = blocks::split(&records.bytes);
            let at = stem.len();
            records.bytes[at] = last;
            changes.write(&mut records.bytes);
            records.close(out)
        })?;
        records.emit(out)
    }

    fn subset<'r>(&self, rows: Cow<'r, [u32]>, groups: Vec<u32>, len: usize) -> Subset<'r> {
        let counts = self.chunk.counts();
        let sizes = Rc::new(self.counts().sum(Grouped { rows: &rows, groups: &groups, len }, counts));
        Subset { rows, groups, len, sizes }
    }

    /// The rows that pass a call's filter.
    fn filter(&self, filter: Term, all: Grouped, output: u32, errors: &mut dyn Errors) -> Subset<'static> {
        let passing = self.passing(filter, all.rows, output, errors);
        let (rows, groups) = all.filter(|row| passing.value(row));
        self.subset(rows.into(), groups, all.len)
    }

    /// Which of the chunk's rows pass a test. Its errors are reported for the given rows.
    fn passing(&self, test: Term, rows: &[u32], output: u32, errors: &mut dyn Errors) -> BooleanBuffer {
        self.matcher.and_then(|matcher| matcher.passing(test)).unwrap_or_else(|| {
            let column = self.chunk.column(test);
            column.report_failures(rows, self.chunk.counts(), output, errors);
            let truth = column.array().as_boolean();
            truth.nulls().map_or_else(|| truth.values().clone(), |nulls| truth.values() & nulls.inner())
        })
    }

    fn count_passing(&self, passing: &BooleanBuffer, grouped: Grouped) -> Rc<Sums> {
        let Addends::Small(counts) = self.counts() else {
            let (rows, groups) = grouped.filter(|row| passing.value(row));
            return self.subset(rows.into(), groups, grouped.len).sizes;
        };
        let mut sizes = vec![0; grouped.len];
        grouped.pairs().for_each(|(row, group)| sizes[group] += counts[row] * i64::from(passing.value(row)));
        Rc::new(Sums::Small(sizes))
    }

    fn counts(&self) -> &Addends {
        self.prepared.counts.get_or_init(|| Addends::narrow(self.chunk.counts().to_vec(), 0))
    }

    fn sums(&self, call: &Call, tally: Tally, subset: &Subset) -> Rc<Sums> {
        if subset.rows.is_empty() {
            return Rc::new(Sums::Zeros);
        }
        let counts = self.chunk.counts();
        let prepare =
            |&arg| self.prepared.addends.get((arg, tally), || Addends::new(self.chunk.column(arg), tally, counts));
        match call.terms.first().map(prepare).as_deref() {
            None | Some(Addends::Counts) => subset.sizes.clone(),
            Some(addends) => Rc::new(addends.sum(subset.grouped(), counts)),
        }
    }

    fn least(&self, arg: Term, field: Field, grouped: Grouped) -> Piece<'a> {
        fn by<K: Ord + Copy>(array: &dyn Array, grouped: Grouped, key: impl Fn(usize) -> K) -> UInt32Array {
            let nulls = array.nulls();
            let mut least: Vec<Option<(K, u32)>> = vec![None; grouped.len];
            for (row, group) in grouped.pairs().filter(|(row, _)| nulls.is_none_or(|nulls| nulls.is_valid(*row))) {
                if least[group].is_none_or(|(least, _)| key(row) < least) {
                    least[group] = Some((key(row), row as u32));
                }
            }
            least.into_iter().map(|least| Some(least?.1)).collect()
        }
        let column = self.chunk.column(arg);
        let flip = -i64::from(field.descending);
        let rows = if let Some(ordinals) = column.ordinals() {
            by(column.array(), grouped, |row| ordinals[row] ^ flip)
        } else {
            let encoded = column.encoded(field);
            by(column.array(), grouped, |row| encoded.get(row))
        };
        let least = take(column.array(), &rows, None).expect("no more rows than it had");
        Piece::Least(Codec::new([field]).encode(&[least], rows.len()), field)
    }

    fn bag(&mut self, call: &Call, fields: &[Field], grouped: Grouped) -> Piece<'a> {
        let columns = call.terms.iter().map(|term| self.chunk.column(*term));
        let arg = columns.clone().next_back().expect("a bag has an argument");
        let nulls = arg.array().nulls().filter(|nulls| call.skips_nulls && nulls.null_count() > 0);
        let present = nulls.map(|nulls| grouped.filter(|row| nulls.is_valid(row)));
        let grouped = present.as_ref().map_or(grouped, |(rows, groups)| Grouped { rows, groups, ..grouped });
        if call.is_extreme {
            let (field, counts) = (fields[0], self.chunk.counts());
            let prepare = || Endings::new(arg, field, counts).map(Rc::new);
            if let Some(endings) = &*self.prepared.endings.get((call.terms[0], field), prepare) {
                return Piece::Packed(Packer::new(grouped, endings.clone(), counts));
            }
        }
        let dictionaries = columns.zip(fields).map(|(column, field)| column.dictionary(*field)).collect();
        let order =
            arg.ordinals().filter(|_| call.is_extreme).map(|ordinals| (ordinals, -i64::from(fields[0].descending)));
        Piece::Bag(Values::new(grouped, dictionaries, self.chunk.counts(), self.grouper), order)
    }

    /// Writes one group's part of a piece. If there is no value or no change, that is one zero byte.
    #[inline]
    fn write(&mut self, piece: &mut Piece, group: usize, out: &mut Vec<u8>) {
        match piece {
            Piece::Least(least, field) => {
                varint::put_bytes(out, Some(least.get(group)).filter(|least| !field.is_null(least)).unwrap_or_default())
            }
            Piece::Bag(values, order) => {
                let rank = order.map(|(ordinals, flip)| move |row: u32| ordinals[row as usize] ^ flip);
                values.write(group, rank, self.scratch, out);
            }
            Piece::Packed(packer) => packer.write(group, [&mut self.scratch.changes, &mut self.scratch.page], out),
        }
    }
}

/// An aggregate's sums by slot, to be written by group.
struct Columns<'a> {
    slots: &'a Slots,
    small: Vec<(usize, &'a [i64])>,
    large: Vec<(usize, &'a Sums)>,
    vector: Vector,
}

impl<'a> Columns<'a> {
    fn new(slots: &'a Slots, sums: &'a [(usize, Rc<Sums>)]) -> Self {
        let (mut small, mut large) = (Vec::with_capacity(sums.len()), Vec::new());
        for (slot, sums) in sums {
            match &**sums {
                Sums::Zeros => {}
                Sums::Small(sums) => small.push((*slot, &sums[..])),
                sums => large.push((*slot, sums)),
            }
        }
        Self { slots, small, large, vector: Vector::default() }
    }

    #[inline]
    fn write(&mut self, group: usize, out: &mut Vec<u8>) {
        self.vector.reset(self.slots);
        self.small.iter().for_each(|(slot, sums)| self.vector.integers[*slot] = sums[group]);
        for (slot, sums) in &self.large {
            let sum: Exact = sums.get(group);
            if !sum.is_zero() {
                self.vector.add_exact(*slot, &sum);
            }
        }
        self.vector.write(self.slots, out);
    }
}

/// The records for one output, while they are written.
struct Records {
    output: u32,
    bytes: Vec<u8>,
    /// A zero, and then the offset at which each record ends.
    ends: Vec<i32>,
}

impl Records {
    fn new(output: u32, expected: usize) -> Self {
        let records = expected.min(BATCH_ROWS_MAX) + 1;
        let mut ends = Vec::with_capacity(records);
        ends.push(0);
        Self { output, bytes: Vec::with_capacity(32 * records), ends }
    }

    /// Takes back what was written since the last record.
    fn discard(&mut self) {
        self.bytes.truncate(self.ends[self.ends.len() - 1] as usize);
    }

    /// Ends the record that was written, and emits the batch if it is full.
    #[inline]
    fn close(&mut self, out: &mut dyn Emit) -> Result<(), OverBudget> {
        self.ends.push(i32::try_from(self.bytes.len()).expect("a chunk is far smaller"));
        if self.ends.len() > BATCH_ROWS_MAX || self.bytes.len() > BATCH_BYTES_MAX {
            std::mem::replace(self, Self::new(self.output, self.ends.len())).emit(out)?;
        }
        Ok(())
    }

    fn emit(self, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let records = BinaryArray::new(OffsetBuffer::new(self.ends.into()), self.bytes.into(), None);
        let len = records.len();
        out.emit(self.output, Batch::inserts(vec![Arc::new(records)], len))
    }
}
