//! Filters, taken apart into the distinct conditions that they are made of.
//!
//! A condition says where an expression is true, or where it is false. So NOT disappears, and NULL needs no thought:
//! it is neither.

use std::collections::BTreeMap;

use freshet_plan::{Comparison, Expr, ExprKind, Function, Value};
use indexmap::{IndexMap, IndexSet};

use super::classes::{ClassSet, Classifier};
use super::{Term, Terms};

/// A term that is compared less often than this is not worth sorting the rows by.
const INDEXED_COMPARISONS_MIN: usize = 3;

#[derive(Debug, PartialEq, Eq, Hash)]
pub enum Condition {
    /// A boolean term has this value.
    Is(Term, bool),
    /// A classifier's term is in these classes.
    Among(usize, ClassSet),
    /// A `bigint` term, which is not NULL and comes in long runs, has one of these bits.
    HasBit(Term, i64),
    /// Of earlier conditions.
    All(Vec<usize>),
    Any(Vec<usize>),
}

pub struct Conditions<'a> {
    pub conditions: IndexSet<Condition>,
    pub classifiers: IndexMap<&'a Expr, Classifier>,
}

impl<'a> Conditions<'a> {
    /// Indexes the terms that these conjuncts compare with constants.
    pub fn new(conjuncts: impl Iterator<Item = &'a Expr>, terms: &mut Terms) -> Self {
        let mut tests: IndexMap<&Expr, IndexSet<Test>> = IndexMap::new();
        let mut unread: Vec<&Expr> = conjuncts.collect();
        while let Some(expr) = unread.pop() {
            if let ExprKind::Call(Function::And | Function::Or | Function::Not, args) = &expr.kind {
                unread.extend(args);
            } else if let Some((term, test)) = Test::of(expr) {
                tests.entry(term).or_default().insert(test);
            }
        }
        let classifiers = tests.into_iter().filter_map(|(term, tests)| {
            let constants: Vec<&Value> = tests.iter().flat_map(Test::constants).copied().collect();
            (constants.len() >= INDEXED_COMPARISONS_MIN)
                .then(|| (term, Classifier::new(terms.add(term), term.ty, &constants)))
        });
        Self { conditions: IndexSet::new(), classifiers: classifiers.collect() }
    }

    /// The conditions that all hold just where all the conjuncts are true.
    pub fn add(&mut self, conjuncts: &[Expr], terms: &mut Terms) -> Vec<usize> {
        let parts = conjuncts.iter().map(|conjunct| self.condition(conjunct, true, terms)).collect();
        self.merge(parts, ClassSet::intersection).into_iter().map(|part| self.conditions.insert_full(part).0).collect()
    }

    fn condition(&mut self, expr: &Expr, wanted: bool, terms: &mut Terms) -> Condition {
        match &expr.kind {
            ExprKind::Call(Function::Concerns(bits), args) if wanted => Condition::HasBit(terms.add(&args[0]), *bits),
            ExprKind::Call(Function::Not, args) => self.condition(&args[0], !wanted, terms),
            ExprKind::Call(function @ (Function::And | Function::Or), args) if !args.is_empty() => {
                let is_all = (*function == Function::And) == wanted;
                let parts = args.iter().map(|arg| self.condition(arg, wanted, terms)).collect();
                let mut parts = self.merge(parts, if is_all { ClassSet::intersection } else { ClassSet::union });
                if parts.len() == 1 {
                    return parts.remove(0);
                }
                let parts = parts.into_iter().map(|part| self.conditions.insert_full(part).0).collect();
                if is_all { Condition::All(parts) } else { Condition::Any(parts) }
            }
            _ => self.indexed(expr, wanted).unwrap_or_else(|| Condition::Is(terms.add(expr), wanted)),
        }
    }

    fn indexed(&self, expr: &Expr, wanted: bool) -> Option<Condition> {
        let (term, test) = Test::of(expr)?;
        let (index, _, classifier) = self.classifiers.get_full(term)?;
        let set = match test {
            Test::IsNull => classifier.is_null(wanted),
            Test::Compare(comparison, constants) => classifier.compare(comparison, &constants, wanted),
        };
        Some(Condition::Among(index, set))
    }

    /// Makes one condition of all those that are on one term.
    fn merge(&self, mut parts: Vec<Condition>, combine: fn(Vec<ClassSet>) -> ClassSet) -> Vec<Condition> {
        let mut sets: BTreeMap<usize, Vec<ClassSet>> = BTreeMap::new();
        parts.retain_mut(|part| {
            let Condition::Among(classifier, set) = part else { return true };
            sets.entry(*classifier).or_default().push(std::mem::take(set));
            false
        });
        sets.into_iter().map(|(classifier, sets)| Condition::Among(classifier, combine(sets))).chain(parts).collect()
    }
}

/// What an index can answer about a term.
#[derive(PartialEq, Eq, Hash)]
enum Test<'a> {
    IsNull,
    /// With any of these.
    Compare(Comparison, Vec<&'a Value>),
}

impl<'a> Test<'a> {
    fn of(expr: &'a Expr) -> Option<(&'a Expr, Self)> {
        let compare = |term: &'a Expr, comparison, others: &'a [Expr]| {
            let constant = |other: &'a Expr| match &other.kind {
                ExprKind::Literal(value) if *value != Value::Null => Some(value),
                _ => None,
            };
            Some((term, Self::Compare(comparison, others.iter().map(constant).collect::<Option<_>>()?)))
        };
        match &expr.kind {
            ExprKind::Call(Function::IsNull, args) => Some((&args[0], Self::IsNull)),
            ExprKind::Call(Function::In, args) if args.len() > 1 => compare(&args[0], Comparison::Eq, &args[1..]),
            ExprKind::Call(Function::Compare(comparison), args) => compare(&args[0], *comparison, &args[1..])
                .or_else(|| compare(&args[1], comparison.flipped(), &args[..1])),
            _ => None,
        }
    }

    fn constants(&self) -> &[&'a Value] {
        if let Self::Compare(_, constants) = self { constants } else { &[] }
    }
}

/// The expressions below AND, OR and NOT. One of them fails wherever the whole does.
pub fn leaves(expr: &Expr) -> Vec<&Expr> {
    match &expr.kind {
        ExprKind::Call(Function::And | Function::Or | Function::Not, args) => args.iter().flat_map(leaves).collect(),
        _ => vec![Test::of(expr).map_or(expr, |(term, _)| term)],
    }
}
