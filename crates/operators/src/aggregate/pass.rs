//! Turns one view's rows of all chunks into records, one for each group.
//!
//! The rows are numbered through, one chunk's after another's. All vectors here have an item for each of them.

use freshet_rows::Field;
use smallvec::SmallVec;

use super::Accumulation;
use super::addends::{Addends, Input, Summand, Weights};
use super::blocks::{self, LastValue};
use super::cells::Summed;
use super::exact::Exact;
use super::extremes::{self, Extremes};
use super::grouping::{Coded, Groups};
use super::messages::Records;
use super::partials::{Call, Member};
use super::tallies::Tally;
use super::values::Values;
use super::vector::{Slots, Vector};
use crate::select::{Column, Memo, OFFSET_BITS, Part, Term, gather, keep_marked};
use crate::{Emit, Errors, OverBudget};

/// One of a record's fields that is not a sum, for each group.
enum Piece<'a> {
    Nothing,
    LeastRanks(Vec<Option<i64>>, Field),
    LeastValues(Values<'a>),
    Extremes(Extremes),
    Bag(Values<'a>),
}

/// The rows that a call takes, and how many of them each group has.
struct Subset {
    /// The rows' counts, with zero for those that it does not take.
    weights: Weights,
    sizes: Addends,
}

/// The work for one view.
pub struct Pass<'a> {
    pub parts: &'a [Part<'a>],
    /// If the only part's rows are [cells](super::cells), their sums.
    pub summed: Option<&'a Summed>,
    pub output: u32,
}

impl<'a> Pass<'a> {
    pub fn run(&self, member: &Member, records: &mut Records, out: &mut dyn Emit) -> Result<(), OverBudget> {
        out.work(&[self.output])?;
        let counts = Weights::of(self.parts);
        member.group.iter().for_each(|(term, _)| self.report_failures(*term, &counts.of_row, out));
        if member.is_distinct {
            return self.distinct(member, &counts.of_row, records, out);
        }
        for call in member.calls.iter().filter(|call| !call.coded.is_empty() && !self.has_ranks(call)) {
            Coded::prepare(self.parts, &call.coded);
        }
        let key = Coded::new(self.parts, &member.group);
        let groups = Groups::new(counts.of_row.len(), key.digits());
        let (all, filtered) = (self.subset(counts, &groups), Memo::default());
        let (mut pieces, known, mut columns) = (Vec::new(), Memo::default(), Columns::new(&member.slots));
        for (call, slots) in member.calls.iter().zip(&member.slots.of_call) {
            if call.takes_nothing {
                pieces.extend(slots.is_empty().then_some(Piece::Nothing));
                continue;
            }
            let mut passing = |test, of: &Subset| self.subset(self.passing(test, of.weights.clone(), out), &groups);
            let subset = call.filter.map_or(&all, |filter| filtered.get((call.filter, None), || passing(filter, &all)));
            if let Some(test) = call.indicator {
                columns.add(slots[0], &subset.sizes);
                columns.add(slots[1], &filtered.get((call.filter, Some(test)), || passing(test, subset)).sizes);
                continue;
            }
            call.terms.iter().for_each(|term| self.report_failures(*term, &subset.weights.of_row, out));
            let Accumulation::Sums(tallies) = call.accumulation else {
                pieces.push(self.piece(call, &groups, &subset.weights));
                continue;
            };
            for (position, (slot, tally)) in slots.iter().zip(tallies).enumerate() {
                let summand = if call.is_final { Summand::Partial(position) } else { Summand::Tally(*tally) };
                let sum = |arg: &Term| {
                    known.get((*arg, summand, call.filter), || self.sum(call, summand, subset, &groups, out))
                };
                columns.add(*slot, call.terms.first().map(sum).and_then(Option::as_ref).unwrap_or(&subset.sizes));
            }
        }

        for (group, row) in groups.examples.iter().enumerate() {
            let bytes = &mut records.bytes;
            key.write_key(*row, bytes);
            let key_end = bytes.len();
            match &all.sizes {
                Addends::Small { integers, .. } => Exact::write_integer(integers[group].into(), bytes),
                sizes => sizes.get(group).write(bytes),
            }
            columns.write(group, bytes);
            for piece in &mut pieces {
                piece.write(group, bytes);
            }
            // A record of zeros changes nothing. Its group has no rows here, or its changes cancel for this view.
            if bytes[key_end] == 0 && bytes[key_end..].iter().all(|byte| *byte == 0) {
                records.discard();
            } else {
                records.close(self.output, out)?;
            }
        }
        records.emit(self.output, out)
    }

    /// Writes the records of a DISTINCT, one for each block.
    fn distinct(
        &self,
        member: &Member,
        counts: &[i64],
        records: &mut Records,
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        let mut key = Coded::new(self.parts, &member.group);
        let (last, _) = key.0.last_mut().expect("a DISTINCT has a column");
        let mut offsets = vec![0; last.len()];
        for (code, offset) in last.iter_mut().zip(&mut offsets) {
            (*offset, *code) = ((*code % (1 << OFFSET_BITS)) as u8, *code >> OFFSET_BITS);
        }
        let groups = Groups::new(counts.len(), key.digits());
        let (codes, values) = &key.0[key.0.len() - 1];
        blocks::net(&groups, &offsets, counts, |group, changes| {
            key.write_key(groups.examples[group], &mut records.bytes);
            changes.write(&mut records.bytes);
            let code = codes[groups.examples[group] as usize];
            records.bytes.push(LastValue::new(values.value(code).len(), values.entropy(code)).0);
            records.close(self.output, out)
        })?;
        records.emit(self.output, out)
    }

    fn subset(&self, weights: Weights, groups: &Groups) -> Subset {
        let ones = Input { addends: &Addends::Ones, positions: None, rows: &groups.of_row };
        Subset { sizes: Addends::sum(&[ones], &weights, &groups.of_row, groups.len()), weights }
    }

    /// Makes the weights zero of the rows that do not pass a test, and reports its errors.
    fn passing(&self, test: Term, mut weights: Weights, errors: &mut dyn Errors) -> Weights {
        let mut rest = &mut weights.of_row[..];
        for Part { chunk, matcher, rows } in self.parts {
            let passing = matcher.and_then(|matcher| matcher.passing(test)).unwrap_or_else(|| {
                chunk.report_failures(test, rows, self.output, errors);
                chunk.column(test).rows_with(true).into()
            });
            let own = rest.split_off_mut(..rows.len()).expect("a weight for each row");
            keep_marked(own, (rows.len() < chunk.len()).then_some(rows), &passing);
        }
        weights
    }

    /// Reports a term's errors in the rows whose weight is not zero.
    fn report_failures(&self, term: Term, mut weights: &[i64], errors: &mut dyn Errors) {
        for Part { chunk, rows, .. } in self.parts {
            let (column, weights) =
                (chunk.column(term), weights.split_off(..rows.len()).expect("a weight for each row"));
            if column.fails() {
                let taken = rows.iter().zip(weights).filter(|(_, weight)| **weight != 0).map(|(row, _)| *row);
                chunk.report_failures(term, &taken.collect::<Vec<_>>(), self.output, errors);
            }
        }
    }

    /// Each group's sum of a call's argument. `None` if those are the subset's sizes.
    fn sum(
        &self,
        call: &Call,
        summand: Summand,
        subset: &Subset,
        groups: &Groups,
        errors: &mut dyn Errors,
    ) -> Option<Addends> {
        if let Some(summed) = self.summed {
            // A cell's sums have its rows' counts in them already.
            let mut once = Weights::new(vec![1; groups.of_row.len()]);
            if let Some(filter) = call.filter {
                once = self.passing(filter, once, errors);
            }
            let input =
                Input { addends: &summed[&(call.terms[0], summand)], positions: None, rows: self.parts[0].rows };
            return Some(Addends::sum(&[input], &once, &groups.of_row, groups.len()));
        }
        let inputs = self.parts.iter().map(|part| Input::new(part.chunk.column(call.terms[0]), summand, part.rows));
        let inputs: SmallVec<[Input; 8]> = inputs.collect();
        let are_ones = inputs.iter().all(|input| matches!(input.addends, Addends::Ones));
        (!are_ones).then(|| Addends::sum(&inputs, &subset.weights, &groups.of_row, groups.len()))
    }

    fn has_ranks(&self, call: &Call) -> bool {
        call.extreme.is_some() && self.columns(call.terms[0]).all(|(column, _)| column.values.ordinals().is_some())
    }

    /// A term's column in each part, with the part's rows.
    fn columns(&self, term: Term) -> impl Iterator<Item = (&'a Column, &'a [u32])> {
        self.parts.iter().map(move |part| (part.chunk.column(term), part.rows))
    }

    fn piece(&self, call: &Call, groups: &Groups, weights: &Weights) -> Piece<'a> {
        let (arg, mut weights) = (call.terms[call.terms.len() - 1], &weights.of_row[..]);
        let mut present = Vec::new();
        if call.skips_nulls && self.columns(arg).any(|(column, _)| column.values.has_nulls) {
            for (column, rows) in self.columns(arg) {
                match Input::new(column, Summand::Tally(Tally::Values), rows).addends {
                    Addends::Small { integers, .. } => gather(integers, column.positions(), rows, &mut present),
                    _ => present.resize(present.len() + rows.len(), 1),
                }
            }
            for (present, weight) in present.iter_mut().zip(weights) {
                *present = -*present & weight;
            }
            weights = &present;
        }
        let only_adds = matches!(call.accumulation, Accumulation::Least(_));
        let Some(field) = call.extreme.filter(|_| self.has_ranks(call)) else {
            let values = Values::new(groups, Coded::new(self.parts, &call.coded), weights);
            return if only_adds { Piece::LeastValues(values) } else { Piece::Bag(values) };
        };
        let mut ranks = Vec::with_capacity(weights.len());
        for (column, rows) in self.columns(arg) {
            gather(column.values.ordinals().expect("it has ranks"), column.positions(), rows, &mut ranks);
        }
        if field.descending {
            for rank in &mut ranks {
                *rank = !*rank;
            }
        }
        if only_adds {
            Piece::LeastRanks(extremes::least(groups, &ranks, weights), field)
        } else {
            Piece::Extremes(Extremes::new(groups, &ranks, weights))
        }
    }
}

impl Piece<'_> {
    /// Writes one group's part. If there is no value or no change, that is one zero byte.
    #[inline]
    fn write(&mut self, group: usize, out: &mut Vec<u8>) {
        match self {
            Self::Nothing => out.push(0),
            Self::LeastRanks(least, field) => extremes::write_value(*field, least[group], out),
            Self::LeastValues(values) => values.write_least(group, out),
            Self::Extremes(extremes) => extremes.write(group, out),
            Self::Bag(values) => values.write(group, out),
        }
    }
}

/// An aggregate's sums by slot, to be written by group.
struct Columns<'a> {
    slots: &'a Slots,
    small: Vec<(usize, &'a [i64])>,
    large: Vec<(usize, &'a Addends)>,
    vector: Vector,
}

impl<'a> Columns<'a> {
    fn new(slots: &'a Slots) -> Self {
        Self { slots, small: Vec::with_capacity(slots.len()), large: Vec::new(), vector: Vector::default() }
    }

    fn add(&mut self, slot: usize, sums: &'a Addends) {
        match sums {
            Addends::Zeros => {}
            Addends::Small { integers, .. } => self.small.push((slot, integers)),
            sums => self.large.push((slot, sums)),
        }
    }

    #[inline]
    fn write(&mut self, group: usize, out: &mut Vec<u8>) {
        self.vector.reset(self.slots);
        for (slot, sums) in &self.small {
            self.vector.integers[*slot] = sums[group];
        }
        for (slot, sums) in &self.large {
            let sum: Exact = sums.get(group);
            if !sum.is_zero() {
                self.vector.add_exact(*slot, sum);
            }
        }
        self.vector.write(self.slots, out);
    }
}
