//! The pre-aggregation of all views over one input.

use std::rc::Rc;
use std::sync::Arc;

use arrow::array::{Array, AsArray, BinaryArray};
use arrow::buffer::OffsetBuffer;
use freshet_plan::{AggregateCall, AggregateFunction, Partial, TotalsCall};
use freshet_rows::{BATCH_ROWS_MAX, Batch, Field, Rows, varint};

use super::Accumulation;
use super::grouping::{Grouped, Grouper, Groups};
use super::lanes::{Addends, Lane, Sums};
use crate::select::{Chunk, Dictionary, Memo, Selector, Term, Terms, sort_by_bucket};
use crate::{Emit, OverBudget, Transform};

/// Records are emitted when they take this much, even if they are few.
const BATCH_BYTES_MAX: usize = 1024 * 1024;

pub struct Partials {
    selector: Selector,
    members: Vec<Member>,
    grouper: Grouper,
}

struct Member {
    group: Vec<(Term, Field)>,
    calls: Vec<Call>,
}

struct Call {
    accumulation: Accumulation,
    /// What it is ordered by, and then its argument.
    terms: Vec<Term>,
    filter: Option<Term>,
    skips_nulls: bool,
}

impl Partials {
    pub fn new(partials: &[Partial]) -> Self {
        let mut terms = Terms::default();
        let members = partials.iter().map(|Partial { aggregate, append_only, .. }| {
            let group = aggregate.group.iter().map(|expr| (terms.add(expr), Field::key(expr.ty))).collect();
            let calls = aggregate.calls.iter().map(|call| Call::new(call, *append_only, &mut terms));
            Member { group, calls: calls.collect() }
        });
        let members = members.collect();
        let selector = Selector::new(partials.iter().map(|partial| (&partial.filter[..], false)), terms);
        Self { selector, members, grouper: Grouper::default() }
    }
}

impl Call {
    fn new(call: &AggregateCall, append_only: bool, terms: &mut Terms) -> Self {
        assert!(!call.distinct, "the planner takes DISTINCT out of calls");
        let order = call.function.order();
        Self {
            accumulation: Accumulation::of(&TotalsCall::of(call), append_only),
            filter: call.filter.as_ref().map(|filter| terms.add(filter)),
            terms: order.iter().map(|key| &key.expr).chain(&call.arg).map(|expr| terms.add(expr)).collect(),
            skips_nulls: !matches!(call.function, AggregateFunction::Nth { .. }),
        }
    }
}

impl Transform for Partials {
    fn push(&mut self, _input: usize, batch: &Batch, out: &mut dyn Emit) -> Result<(), OverBudget> {
        if self.selector.gather(batch) { self.flush(out) } else { Ok(()) }
    }

    fn flush(&mut self, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let Some(selected) = self.selector.select(out) else { return Ok(()) };
        let chunk = &selected.chunk;
        let mut pass =
            Pass { chunk, grouper: &mut self.grouper, addends: Memo::default(), zeros: &vec![0; chunk.len()] };
        selected.for_each(out, |output, rows, out| pass.member(&self.members[output as usize], output, rows, out))
    }
}

/// One of a record's fields, for each group.
enum Piece {
    Sums(Rc<Sums>),
    /// The row with the least value, if there is one.
    Least(Vec<Option<u32>>, Rc<Rows>),
    Bag(Bag),
}

/// The distinct values of each group, with their counts.
struct Bag {
    dictionaries: Vec<Rc<Dictionary>>,
    /// A row that has the value, and the count, in the order of the groups.
    entries: Vec<(u32, i64)>,
    starts: Vec<u32>,
}

/// The work on one chunk.
struct Pass<'a> {
    chunk: &'a Chunk<'a>,
    grouper: &'a mut Grouper,
    addends: Memo<(Term, Lane), Addends>,
    zeros: &'a [u32],
}

impl Pass<'_> {
    fn member(&mut self, member: &Member, output: u32, rows: &[u32], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let (chunk, counts) = (self.chunk, self.chunk.counts());
        member.group.iter().for_each(|(term, _)| chunk.column(*term).report_failures(rows, counts, output, out));
        let key: Vec<_> = member.group.iter().map(|(term, field)| chunk.column(*term).dictionary(*field)).collect();
        let groups = self.grouper.refine(Grouped { rows, groups: &self.zeros[..rows.len()], len: 1 }, &key);
        let all = Grouped { rows, groups: &groups.of_row, len: groups.examples.len() };

        let sizes = Rc::new(Addends::Counts.sum(all, counts));
        let mut pieces = vec![Piece::Sums(sizes.clone())];
        for call in &member.calls {
            let filtered = call.filter.map(|filter| {
                let column = chunk.column(filter);
                column.report_failures(rows, counts, output, out);
                let truth = column.array.as_boolean();
                filtered(all, |row| truth.is_valid(row) & truth.value(row))
            });
            let grouped = filtered.as_ref().map_or(all, |(rows, groups)| Grouped { rows, groups, ..all });
            call.terms.iter().for_each(|term| chunk.column(*term).report_failures(grouped.rows, counts, output, out));
            match &call.accumulation {
                Accumulation::Sums(lanes) => {
                    let sizes = filtered.is_none().then_some(&sizes);
                    pieces.extend(lanes.iter().map(|lane| Piece::Sums(self.sums(call, *lane, grouped, sizes))));
                }
                Accumulation::Least(field) => pieces.push(self.least(call.terms[0], *field, grouped)),
                Accumulation::Bag(fields) => pieces.push(Piece::Bag(self.bag(call, fields, grouped))),
            }
        }
        emit_records(&key, groups.examples.iter().map(|position| rows[*position as usize]), &pieces, output, out)
    }

    /// `sizes` are the numbers of rows in the groups, if those are known.
    fn sums(&self, call: &Call, lane: Lane, grouped: Grouped, sizes: Option<&Rc<Sums>>) -> Rc<Sums> {
        if grouped.rows.is_empty() {
            return Rc::new(Sums::Zeros);
        }
        let counts = self.chunk.counts();
        let addends = call
            .terms
            .first()
            .map(|&arg| self.addends.get((arg, lane), || Addends::new(self.chunk.column(arg), lane, counts)));
        match (addends.as_deref().unwrap_or(&Addends::Counts), sizes) {
            (Addends::Counts, Some(sizes)) => sizes.clone(),
            (addends, _) => Rc::new(addends.sum(grouped, counts)),
        }
    }

    fn least(&self, arg: Term, field: Field, grouped: Grouped) -> Piece {
        fn by<K: Ord + Copy>(array: &dyn Array, grouped: Grouped, key: impl Fn(usize) -> K) -> Vec<Option<u32>> {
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
        let (encoded, flip) = (column.encoded(field), -i64::from(field.descending));
        let rows = match column.ordinals() {
            Some(ordinals) => by(&column.array, grouped, |row| ordinals[row] ^ flip),
            None => by(&column.array, grouped, |row| encoded.get(row)),
        };
        Piece::Least(rows, encoded)
    }

    fn bag(&mut self, call: &Call, fields: &[Field], grouped: Grouped) -> Bag {
        let columns = call.terms.iter().map(|term| self.chunk.column(*term));
        let nulls = columns.clone().next_back().and_then(|arg| arg.array.nulls()).filter(|_| call.skips_nulls);
        let present = nulls.map(|nulls| filtered(grouped, |row| nulls.is_valid(row)));
        let grouped = present.as_ref().map_or(grouped, |(rows, groups)| Grouped { rows, groups, ..grouped });

        let dictionaries: Vec<_> = columns.zip(fields).map(|(column, field)| column.dictionary(*field)).collect();
        let Groups { of_row, examples } = self.grouper.refine(grouped, &dictionaries);
        let mut counts = vec![0; examples.len()];
        grouped
            .rows
            .iter()
            .zip(of_row)
            .for_each(|(row, entry)| counts[entry as usize] += self.chunk.counts()[*row as usize]);
        let groups: Vec<u32> = examples.iter().map(|position| grouped.groups[*position as usize]).collect();
        let (order, starts) = sort_by_bucket(&groups, grouped.len);
        let entries =
            order.iter().map(|entry| (grouped.rows[examples[*entry as usize] as usize], counts[*entry as usize]));
        Bag { dictionaries, entries: entries.collect(), starts }
    }
}

fn filtered(grouped: Grouped, keep: impl Fn(usize) -> bool) -> (Vec<u32>, Vec<u32>) {
    let (mut rows, mut groups) = (vec![0; grouped.rows.len()], vec![0; grouped.rows.len()]);
    let mut kept = 0;
    for (row, group) in grouped.pairs() {
        (rows[kept], groups[kept]) = (row as u32, group as u32);
        kept += usize::from(keep(row));
    }
    rows.truncate(kept);
    groups.truncate(kept);
    (rows, groups)
}

/// `examples` are a row of each group.
fn emit_records(
    key: &[Rc<Dictionary>],
    examples: impl ExactSizeIterator<Item = u32>,
    pieces: &[Piece],
    output: u32,
    out: &mut dyn Emit,
) -> Result<(), OverBudget> {
    let groups = examples.len();
    let (mut bytes, mut ends) = (Vec::with_capacity(32 * groups.min(BATCH_ROWS_MAX)), vec![0]);
    for (group, row) in examples.enumerate() {
        let start = bytes.len();
        write_values(key, row, &mut bytes);
        let key_end = bytes.len();
        pieces.iter().for_each(|piece| piece.write(group, &mut bytes));
        // A row that was replaced by one that is the same to this view leaves nothing but zeros.
        if bytes[key_end..].iter().all(|byte| *byte == 0) {
            bytes.truncate(start);
        } else {
            ends.push(i32::try_from(bytes.len()).expect("a chunk is far smaller"));
        }
        if group + 1 == groups || ends.len() > BATCH_ROWS_MAX || bytes.len() > BATCH_BYTES_MAX {
            let offsets = OffsetBuffer::new(std::mem::replace(&mut ends, vec![0]).into());
            let records = BinaryArray::new(offsets, std::mem::take(&mut bytes).into(), None);
            let len = records.len();
            out.emit(output, Batch::inserts(vec![Arc::new(records)], len))?;
        }
    }
    Ok(())
}

/// One row's values, after their length.
#[inline]
fn write_values(dictionaries: &[Rc<Dictionary>], row: u32, out: &mut Vec<u8>) {
    varint::put(out, dictionaries.iter().map(|dictionary| dictionary.value(row).len() as u64).sum());
    dictionaries.iter().for_each(|dictionary| out.extend_from_slice(dictionary.value(row)));
}

impl Piece {
    /// Nothing, be it no sum, no value or no change, is one zero byte.
    #[inline]
    fn write(&self, group: usize, out: &mut Vec<u8>) {
        match self {
            Self::Sums(sums) => sums.write(group, out),
            Self::Least(rows, encoded) => {
                varint::put_bytes(out, rows[group].map_or(&[], |row| encoded.get(row as usize)))
            }
            Self::Bag(Bag { dictionaries, entries, starts }) => {
                let mut changes = Vec::new();
                let entries = &entries[starts[group] as usize..starts[group + 1] as usize];
                for (row, count) in entries.iter().filter(|(_, count)| *count != 0) {
                    write_values(dictionaries, *row, &mut changes);
                    varint::put_signed(&mut changes, *count);
                }
                varint::put_bytes(out, &changes);
            }
        }
    }
}
