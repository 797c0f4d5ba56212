//! Turns one view's rows of a chunk into records.

use std::borrow::Cow;
use std::cell::OnceCell;
use std::rc::Rc;
use std::sync::Arc;

use arrow::array::{Array, AsArray, BinaryArray, UInt32Array};
use arrow::buffer::OffsetBuffer;
use arrow::compute::take;
use freshet_rows::{BATCH_ROWS_MAX, Batch, Codec, Field, Rows, varint};

use super::Accumulation;
use super::endings::{Endings, Packer};
use super::grouping::{Grouped, Grouper};
use super::partials::{Call, Member};
use super::tallies::{Addends, Sums, Tally};
use super::values::{Scratch, Values};
use crate::select::{Chunk, Dictionary, Matcher, Memo, Term};
use crate::{Emit, Errors, OverBudget};

/// Records are emitted when they take this much, even if they are few.
const BATCH_BYTES_MAX: usize = 1024 * 1024;

/// One of a record's fields, for each group.
enum Piece<'a> {
    Sums(Rc<Sums>),
    Least(Rows, Field),
    /// For a heap, with the rows' ordinals and what turns them into its order.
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
    /// Unless the chunk was narrowed.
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
    endings: Memo<(Term, Field), Option<Rc<Endings>>>,
}

impl<'a> Pass<'a> {
    pub fn member(&mut self, member: &Member, output: u32, rows: &[u32], out: &mut dyn Emit) -> Result<(), OverBudget> {
        out.work(&[output])?;
        let (chunk, counts) = (self.chunk, self.chunk.counts());
        member.group.iter().for_each(|(term, _)| chunk.column(*term).report_failures(rows, counts, output, out));
        let key: Vec<_> = member.group.iter().map(|(term, field)| chunk.column(*term).dictionary(*field)).collect();
        let groups = self.grouper.group(rows, key.iter().map(|dictionary| dictionary.digits()));
        let (all, filtered) = (self.subset(rows.into(), groups.of_row, groups.examples.len()), Memo::default());
        let mut pieces = Vec::with_capacity(1 + 2 * member.calls.len());
        pieces.push(Piece::Sums(all.sizes.clone()));
        for call in &member.calls {
            let subset =
                call.filter.map(|filter| filtered.get(filter, || self.filter(filter, all.grouped(), output, out)));
            let subset = subset.as_deref().unwrap_or(&all);
            let grouped = subset.grouped();
            call.terms.iter().for_each(|term| chunk.column(*term).report_failures(grouped.rows, counts, output, out));
            match &call.accumulation {
                Accumulation::Sums(tallies) if call.is_final => {
                    let addends =
                        Addends::of_partials(chunk.column(call.terms[0]), tallies.len(), grouped.rows, counts);
                    pieces.extend(addends.iter().map(|addends| Piece::Sums(Rc::new(addends.sum(grouped, counts)))));
                }
                Accumulation::Sums(tallies) => {
                    pieces.extend(tallies.iter().map(|tally| Piece::Sums(self.sums(call, *tally, subset))));
                }
                Accumulation::Least(field) => pieces.push(self.least(call.terms[0], *field, grouped)),
                Accumulation::Bag(fields) => pieces.push(self.bag(call, fields, grouped)),
            }
        }
        self.emit(&key, &groups.examples, &mut pieces, output, out)
    }

    fn subset<'r>(&self, rows: Cow<'r, [u32]>, groups: Vec<u32>, len: usize) -> Subset<'r> {
        let counts = self.chunk.counts();
        let addends = self.prepared.counts.get_or_init(|| Addends::narrow(counts.to_vec(), 0));
        let sizes = Rc::new(addends.sum(Grouped { rows: &rows, groups: &groups, len }, counts));
        Subset { rows, groups, len, sizes }
    }

    /// Those that pass a call's filter.
    fn filter(&self, filter: Term, all: Grouped, output: u32, errors: &mut dyn Errors) -> Subset<'static> {
        let (rows, groups) = if let Some(passing) = self.matcher.and_then(|matcher| matcher.passing(filter)) {
            all.filter(|row| passing.value(row))
        } else {
            let column = self.chunk.column(filter);
            column.report_failures(all.rows, self.chunk.counts(), output, errors);
            let truth = column.array().as_boolean();
            all.filter(|row| truth.is_valid(row) & truth.value(row))
        };
        self.subset(rows.into(), groups, all.len)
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

    /// `examples` are a row of each group.
    fn emit(
        &mut self,
        key: &[Rc<Dictionary>],
        examples: &[u32],
        pieces: &mut [Piece],
        output: u32,
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        let mut records = Records::with_capacity(examples.len());
        for (group, row) in examples.iter().enumerate() {
            let Records { bytes, ends } = &mut records;
            let start = bytes.len();
            Dictionary::write_row(key, *row, bytes);
            let key_end = bytes.len();
            pieces.iter_mut().for_each(|piece| self.write(piece, group, bytes));
            // So it is for a group without rows, or whose rows were replaced by some that are the same to this view.
            if bytes[key_end..].iter().all(|byte| *byte == 0) {
                bytes.truncate(start);
            } else {
                ends.push(i32::try_from(bytes.len()).expect("a chunk is far smaller"));
            }
            if ends.len() > BATCH_ROWS_MAX || bytes.len() > BATCH_BYTES_MAX {
                let full = std::mem::replace(&mut records, Records::with_capacity(examples.len() - group));
                out.emit(output, full.into_batch())?;
            }
        }
        out.emit(output, records.into_batch())
    }

    /// Nothing, be it no sum, no value or no change, is one zero byte.
    #[inline]
    fn write(&mut self, piece: &mut Piece, group: usize, out: &mut Vec<u8>) {
        match piece {
            Piece::Sums(sums) => sums.write(group, out),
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

struct Records {
    bytes: Vec<u8>,
    /// After a zero.
    ends: Vec<i32>,
}

impl Records {
    fn with_capacity(records: usize) -> Self {
        let records = records.min(BATCH_ROWS_MAX) + 1;
        let mut ends = Vec::with_capacity(records);
        ends.push(0);
        Self { bytes: Vec::with_capacity(32 * records), ends }
    }

    fn into_batch(self) -> Batch {
        let records = BinaryArray::new(OffsetBuffer::new(self.ends.into()), self.bytes.into(), None);
        let len = records.len();
        Batch::inserts(vec![Arc::new(records)], len)
    }
}
