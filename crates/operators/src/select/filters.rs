//! Finds the rows of each distinct filter.
//!
//! A filter combines the bitmaps of its conditions, which all filters share. But if the rows are sorted by a term that it
//! compares, and few of them pass, it starts from those and tests them one by one.

use std::borrow::Cow;
use std::cell::OnceCell;
use std::ops::Range;

use arrow::array::{Array, AsArray, BooleanBufferBuilder};
use arrow::buffer::BooleanBuffer;
use freshet_plan::{Expr, ExprKind, Type, held_as_bytes};
use freshet_scalar::can_fail;
use indexmap::IndexMap;

use super::classes::{ClassSet, Classes, Classifier, Sorted};
use super::column::words_of;
use super::conditions::{Condition, Conditions, leaves};
use super::gather::list_set_bits;
use super::{Chunk, Term, Terms, Wants};
use crate::{Emit, Errors, OverBudget};

/// Rows are tested one by one if they are fewer than one in so many.
const SPARSENESS_MIN: usize = 8;

/// By more terms than this, nearly every row is in a class of its own.
const CLASSED_TERMS_MAX: usize = 12;

pub struct Filters {
    pub filters: Vec<Filter>,
    /// Some terms that members test their own rows by.
    tests: IndexMap<Term, Test>,
    conditions: Vec<Condition>,
    classifiers: Vec<Classifier>,
}

struct Test {
    conditions: Vec<usize>,
    /// Its terms that make text.
    bulky: Vec<Term>,
}

pub struct Filter {
    /// The outputs that have this filter.
    pub members: Vec<u32>,
    conditions: Vec<usize>,
    /// If any of these fails in a chunk, the index can't tell which rows are errors.
    fallible: Vec<Term>,
    /// For that case, as they were written.
    conjuncts: Vec<Term>,
    lenient: bool,
}

/// Even a term that counts as unable to fail does so if it makes too much text.
fn makes_text(expr: &Expr) -> bool {
    let ExprKind::Call(_, args) = &expr.kind else { return false };
    matches!(expr.ty, Type::Text | held_as_bytes!()) || args.iter().any(makes_text)
}

impl Filters {
    pub fn new<'a>(members: &[Wants<'a>], tests: &[&'a Expr], terms: &mut Terms) -> Self {
        let mut distinct: IndexMap<(&[Expr], bool), Vec<u32>> = IndexMap::new();
        members
            .iter()
            .for_each(|member| distinct.entry((member.filter, member.lenient)).or_default().push(member.output));
        let tests = tests.iter().copied().filter(|test| !can_fail(test));
        let conjuncts = distinct.keys().flat_map(|(filter, _)| *filter).chain(tests.clone());
        let mut conditions = Conditions::new(conjuncts, terms);
        let test = |test: &'a Expr| {
            let bulky = leaves(test).into_iter().filter(|leaf| makes_text(leaf)).map(|leaf| terms.add(leaf)).collect();
            (terms.add(test), Test { conditions: conditions.add(std::slice::from_ref(test), terms), bulky })
        };
        let tests = tests.map(test).collect();
        let may_fail = |leaf: &&Expr| can_fail(leaf) || makes_text(leaf);
        let filter = |((filter, lenient), members): ((&[Expr], _), _)| {
            let fallible: Vec<Term> =
                filter.iter().flat_map(leaves).filter(may_fail).map(|leaf| terms.add(leaf)).collect();
            let conjuncts =
                filter.iter().filter(|_| !fallible.is_empty()).map(|conjunct| terms.add(conjunct)).collect();
            Filter { members, conditions: conditions.add(filter, terms), fallible, conjuncts, lenient }
        };
        let filters = distinct.into_iter().map(filter).collect();
        let Conditions { conditions, classifiers } = conditions;
        Self {
            filters,
            tests,
            conditions: conditions.into_iter().collect(),
            classifiers: classifiers.into_values().collect(),
        }
    }

    /// The conditions that evaluate a term of their own.
    fn tested(&self) -> impl Iterator<Item = usize> + Clone {
        (0..self.conditions.len())
            .filter(|id| matches!(self.conditions[*id], Condition::Is(..) | Condition::HasBit(..)))
    }

    fn are_classed(&self) -> bool {
        self.classifiers.len() + self.tested().count() <= CLASSED_TERMS_MAX
    }

    /// Evaluates what [`Filters::classes`] needs, one filter at a time, so that a slow term is blamed on its own views.
    pub fn prepare_classes(&self, chunk: &Chunk, out: &mut dyn Emit) -> Result<(), OverBudget> {
        if !self.are_classed() {
            return Ok(());
        }
        for filter in &self.filters {
            out.work(&filter.members)?;
            filter.fallible.iter().for_each(|term| _ = chunk.column(*term));
            filter.conditions.iter().for_each(|condition| self.evaluate(*condition, chunk));
        }
        Ok(())
    }

    fn evaluate(&self, condition: usize, chunk: &Chunk) {
        match &self.conditions[condition] {
            Condition::Is(term, _) | Condition::HasBit(term, _) => _ = chunk.column(*term),
            Condition::Among(classifier, _) => _ = chunk.column(self.classifiers[*classifier].term),
            Condition::All(parts) | Condition::Any(parts) => parts.iter().for_each(|part| self.evaluate(*part, chunk)),
        }
    }

    /// All that the filters can tell of each row, as codes and how many there may be of each. `None` if they test too
    /// many terms, or any fails.
    pub fn classes(&self, chunk: &Chunk) -> Option<Vec<(Vec<u32>, usize)>> {
        if !self.are_classed()
            || self.tests.values().flat_map(|test| &test.bulky).any(|term| chunk.column(*term).fails())
            || self.filters.iter().flat_map(|filter| &filter.fallible).any(|term| chunk.column(*term).fails())
        {
            return None;
        }
        let matcher = Matcher::new(self, chunk);
        let bits = |words: &[u64]| (0..chunk.len()).map(|row| (words[row / 64] >> (row % 64) & 1) as u32).collect();
        let truths = self.tested().map(|id| (bits(matcher.bitmap(id)), 2));
        Some(
            self.classifiers
                .iter()
                .map(|classifier| (classifier.of_rows(chunk), classifier.len()))
                .chain(truths)
                .collect(),
        )
    }
}

/// Some of a filter's members, and the rows that concern them, unless all do.
type Concerned<'a> = (&'a [u32], Option<&'a BooleanBuffer>);

/// The filters at work on one chunk.
pub struct Matcher<'a> {
    filters: &'a Filters,
    pub(super) chunk: &'a Chunk<'a>,
    classes: Vec<OnceCell<Classes>>,
    bitmaps: Vec<OnceCell<Vec<u64>>>,
}

impl<'a> Matcher<'a> {
    pub(super) fn new(filters: &'a Filters, chunk: &'a Chunk<'a>) -> Self {
        let classes = filters.classifiers.iter().map(|_| OnceCell::new()).collect();
        Self { filters, chunk, classes, bitmaps: vec![OnceCell::new(); filters.conditions.len()] }
    }

    /// Makes `rows` those that pass and concern these members, in no particular order.
    pub(super) fn find(
        &self,
        filter: &Filter,
        (members, within): Concerned,
        rows: &mut Vec<u32>,
        errors: &mut dyn Errors,
    ) {
        rows.clear();
        // Most readers of a star join are not concerned by most of its replayed rows, and must pay nothing for them.
        let concerned = filter.conditions.iter().find_map(|&id| match self.filters.conditions[id] {
            Condition::HasBit(term, bits) => Some((id, self.runs_with(term, bits))),
            _ => None,
        });
        let concerned = concerned.map(|(id, runs)| (id, runs.clone().map(|rows| rows.len()).sum::<usize>(), runs));
        if matches!(concerned, Some((_, 0, _))) {
            return;
        }
        if filter.fallible.iter().any(|term| self.chunk.column(*term).fails()) {
            return self.find_carefully(filter, (members, within), rows, errors);
        }
        let indexed = filter.conditions.iter().filter_map(|&id| {
            let (sorted, set) = self.sorted(id)?;
            Some((sorted.count(set), id, sorted, set))
        });
        match indexed.min_by_key(|(count, ..)| *count) {
            Some((0, ..)) => {}
            Some((count, first, sorted, set)) if count * SPARSENESS_MIN < self.chunk.len() => {
                sorted.rows(set).for_each(|slice| rows.extend_from_slice(slice));
                filter.conditions.iter().filter(|id| **id != first).for_each(|id| self.narrow(*id, rows));
                within.inspect(|within| retain(rows, |row| within.value(row)));
            }
            _ if let Some(within) = within => {
                self.list(&self.intersect(words_of(within).collect(), &filter.conditions), rows)
            }
            _ if let Some((_, _, runs)) = concerned.filter(|_| filter.conditions.len() == 1) => {
                runs.for_each(|run| rows.extend(run));
            }
            _ if filter.conditions.is_empty() => rows.extend(0..self.chunk.len() as u32),
            _ => self.list(&self.all(&filter.conditions), rows),
        }
    }

    /// The rows sorted by a condition's term, and the classes that it wants, if it is on such a term.
    fn sorted(&self, condition: usize) -> Option<(&Sorted, &ClassSet)> {
        match &self.filters.conditions[condition] {
            Condition::Among(classifier, set) if self.filters.classifiers[*classifier].sorts() => {
                if let Classes::Sorted(sorted) = self.classes(*classifier) {
                    Some((sorted, set))
                } else {
                    None
                }
            }
            _ => None,
        }
    }

    /// The rows for which one of the tests is true, unless it can fail or the index can't tell.
    pub fn passing(&self, test: Term) -> Option<Cow<'_, [u64]>> {
        let Test { conditions, bulky } = self.filters.tests.get(&test).filter(|test| !test.conditions.is_empty())?;
        let has_too_much_text = bulky.iter().any(|term| self.chunk.column(*term).fails());
        (!has_too_much_text).then(|| self.all(conditions))
    }

    fn runs_with(&self, term: Term, bits: i64) -> impl Iterator<Item = Range<u32>> + Clone {
        self.chunk.column(term).runs().iter().filter(move |run| run.value & bits != 0).map(|run| run.rows.clone())
    }

    fn narrow(&self, condition: usize, rows: &mut Vec<u32>) {
        if let Some((sorted, set)) = self.sorted(condition) {
            retain(rows, |row| set.contains(sorted.of_row[row]));
        } else if !rows.is_empty() {
            let bitmap = self.bitmap(condition);
            retain(rows, |row| bitmap[row / 64] >> (row % 64) & 1 == 1);
        }
    }

    fn find_carefully(
        &self,
        filter: &Filter,
        (members, within): Concerned,
        rows: &mut Vec<u32>,
        errors: &mut dyn Errors,
    ) {
        let conjuncts: Vec<_> = filter.conjuncts.iter().map(|term| self.chunk.column(*term)).collect();
        rows.extend(0..self.chunk.len() as u32);
        within.inspect(|within| retain(rows, |row| within.value(row)));
        for conjunct in &conjuncts {
            let truth = conjunct.array().as_boolean();
            retain(
                rows,
                |row| if truth.is_valid(row) { truth.value(row) } else { conjunct.failure(row as u32).is_some() },
            );
        }
        if filter.lenient {
            return;
        }
        rows.retain(|row| {
            let Some(failure) = conjuncts.iter().find_map(|conjunct| conjunct.failure(*row)) else { return true };
            members.iter().for_each(|member| self.chunk.report(failure, *member, errors));
            false
        });
    }

    fn classes(&self, classifier: usize) -> &Classes {
        self.classes[classifier].get_or_init(|| self.filters.classifiers[classifier].classify(self.chunk))
    }

    fn bitmap(&self, condition: usize) -> &[u64] {
        let compute = || match &self.filters.conditions[condition] {
            Condition::Is(term, wanted) => self.chunk.column(*term).rows_with(*wanted),
            Condition::Among(classifier, set) => self.filters.classifiers[*classifier]
                .by_mask(self.chunk, set)
                .unwrap_or_else(|| self.classes(*classifier).bitmap(set)),
            Condition::HasBit(term, bits) => {
                let mut bitmap = BooleanBufferBuilder::new(self.chunk.len());
                for run in self.chunk.column(*term).runs() {
                    bitmap.append_n(run.rows.len(), run.value & bits != 0);
                }
                words_of(&bitmap.finish()).collect()
            }
            Condition::All(parts) => self.all(parts).into_owned(),
            Condition::Any(parts) => {
                let mut any = vec![0; self.chunk.len().div_ceil(64)];
                parts
                    .iter()
                    .for_each(|part| any.iter_mut().zip(self.bitmap(*part)).for_each(|(any, word)| *any |= word));
                any
            }
        };
        self.bitmaps[condition].get_or_init(compute).as_slice()
    }

    /// The rows that pass all of these conditions, of which there must be one at least.
    fn all(&self, conditions: &[usize]) -> Cow<'_, [u64]> {
        let first = self.bitmap(conditions[0]);
        if conditions.len() == 1 { first.into() } else { self.intersect(first.to_vec(), &conditions[1..]).into() }
    }

    /// Once no row is left, the remaining conditions are not evaluated.
    fn intersect(&self, mut words: Vec<u64>, conditions: &[usize]) -> Vec<u64> {
        for condition in conditions {
            let mut any = 0;
            for (word, other) in words.iter_mut().zip(self.bitmap(*condition)) {
                *word &= other;
                any |= *word;
            }
            if any == 0 {
                break;
            }
        }
        words
    }

    /// A bitmap may have bits set beyond the last row.
    fn list(&self, words: &[u64], rows: &mut Vec<u32>) {
        list_set_bits(words, rows);
        while rows.pop_if(|row| *row as usize >= self.chunk.len()).is_some() {}
    }
}

/// Without a branch, which could not be predicted.
#[inline]
fn retain(rows: &mut Vec<u32>, keep: impl Fn(usize) -> bool) {
    let mut kept = 0;
    for index in 0..rows.len() {
        let row = rows[index];
        rows[kept] = row;
        kept += usize::from(keep(row as usize));
    }
    rows.truncate(kept);
}
