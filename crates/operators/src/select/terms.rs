//! The distinct expressions of a node, and what it remembers of them from one chunk to the next.

use crate::sizes::Size;
use std::cell::{Cell, RefCell};
use std::sync::{Arc, Weak};

use arrow::array::{Array, ArrayRef};
use freshet_plan::{Comparison, Expr, ExprKind, Function, Type, Value};
use freshet_rows::array_of;
use freshet_scalar::Program;
use indexmap::IndexSet;
use smallvec::SmallVec;

use super::{Coding, Dictionary, Evaluated, Memo};

/// A kernel keeps a column's dictionary from one epoch to the next if it has no more values than this.
pub(super) const LASTING_VALUES_MAX: Size = Size::new(1024);
/// Starting an evaluation costs about as much as this many rows do.
const EVALUATION_ROWS: usize = 48;
/// No budget counts what a term keeps between stages, so that is at most this large, with its inputs.
const LASTING_BYTES_MAX: usize = 128 * 1024;
/// So few combinations of values are compared with those of the last chunk.
const REMEMBERED_COMBINATIONS_MAX: usize = 4;

/// No label of [`Labels`] is longer, so a chunk has room for one in each row.
const LABEL_BYTES_MAX: usize = 64;

/// The positions of a term's inputs among the columns that the node reads.
pub(super) type Inputs = SmallVec<[u32; 4]>;
/// An array for each of them.
pub(super) type Arrays = SmallVec<[ArrayRef; 2]>;

/// One of the distinct expressions that a node evaluates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Term(pub(super) usize);

#[derive(Default)]
pub struct Terms(IndexSet<Expr>);

impl Terms {
    pub fn add(&mut self, expr: &Expr) -> Term {
        Term(self.0.get_index_of(expr).unwrap_or_else(|| self.0.insert_full(expr.clone()).0))
    }

    /// The input columns that any of them reads, and each term compiled over just those.
    pub(super) fn compile(&mut self) -> (Vec<usize>, CompiledTerms) {
        let mut splits = Vec::from_iter(self.0.clone().iter().map(|expr| self.split(expr))).into_iter();
        let mut labels = Vec::from_iter(self.0.clone().iter().map(|expr| self.labels(expr))).into_iter();
        let read: IndexSet<usize> = self.0.iter().flat_map(Expr::columns).collect();
        let compile = |expr: &Expr| {
            let columns = expr.columns();
            let program = || Program::compile_remapped(expr, &|column| columns.range(..column).count());
            Compiled {
                program: expr.as_column().is_none().then(program),
                inputs: columns.iter().filter_map(|column| Some(read.get_index_of(column)? as u32)).collect(),
                split: splits.next().flatten(),
                labels: labels.next().flatten(),
                last: RefCell::default(),
                spent: Cell::default(),
                dictionaries: Memo::default(),
                codes_max: Cell::default(),
            }
        };
        let (terms, (grown, combinations)) = (self.0.iter().map(compile).collect(), Default::default());
        (read.into_iter().collect(), CompiledTerms { terms, grown, combinations })
    }

    /// Makes a term of the number of the branch that a `CASE` takes, if all its results are constant texts.
    fn labels(&mut self, expr: &Expr) -> Option<Box<Labels>> {
        let (ExprKind::Call(Function::Case, args), Type::Text) = (&expr.kind, expr.ty) else { return None };
        let (mut numbered, mut values) = (args.clone(), Vec::new());
        for at in (1..args.len()).step_by(2).chain([args.len() - 1]) {
            numbered[at] = Expr::literal(Value::Int(values.len() as i64), Type::Int4);
            values.push(match &args[at].kind {
                ExprKind::Literal(Value::Text(text)) if text.len() > LABEL_BYTES_MAX => return None,
                ExprKind::Literal(value) => value,
                _ => return None,
            });
        }
        let branch = self.add(&Expr::call(Function::Case, numbered, Type::Int4));
        Some(Box::new(Labels { branch, values: array_of(Type::Text, values) }))
    }

    /// Makes terms of the sides of a comparison between columns, such as a time and a sliding window's bound.
    fn split(&mut self, expr: &Expr) -> Option<Box<Split>> {
        let ExprKind::Call(function @ Function::Compare(comparison), sides) = &expr.kind else { return None };
        if sides.iter().any(|side| side.columns().is_empty()) || sides.iter().all(|side| side.as_column().is_some()) {
            return None;
        }
        let columns = sides.iter().enumerate().map(|(position, side)| Expr::column(position, side.ty)).collect();
        let program = Program::compile(&Expr::call(function.clone(), columns, expr.ty));
        let holds = match comparison {
            Comparison::Lt => [true, false, false],
            Comparison::LtEq => [true, true, false],
            Comparison::Eq => [false, true, false],
            Comparison::NotEq => [true, false, true],
            Comparison::GtEq => [false, true, true],
            Comparison::Gt => [false, false, true],
        };
        let is_by_ordinals = sides[0].ty == sides[1].ty && !matches!(sides[0].ty, Type::Float4 | Type::Float8);
        let sides = [self.add(&sides[0]), self.add(&sides[1])];
        Some(Box::new(Split { sides, program, holds: is_by_ordinals.then_some(holds) }))
    }
}

/// A quicker way to a comparison's result if neither side fails: each side by itself, and then their comparison.
pub(super) struct Split {
    pub sides: [Term; 2],
    pub program: Program,
    /// If the sides' ordinals can be compared in their place: whether it holds where the first is less, equal and greater.
    pub holds: Option<[bool; 3]>,
}

/// A quicker way to the result of a `CASE` that only picks a label. No text is then copied or hashed for any row.
pub(super) struct Labels {
    /// The position of each row's label among the values.
    pub branch: Term,
    pub values: ArrayRef,
}

pub(super) struct Compiled {
    /// A plain column has none.
    program: Option<Program>,
    pub inputs: Inputs,
    pub split: Option<Box<Split>>,
    pub labels: Option<Box<Labels>>,
    /// The last small dictionaries that it was evaluated for, and the results.
    last: RefCell<Option<(Arrays, Arc<Evaluated>)>>,
    /// The last dictionary that it has met, and what the rows with that one have cost. A bare address could be reused.
    spent: Cell<Option<(Weak<dyn Array>, usize)>>,
    dictionaries: Memo<Coding, RefCell<Dictionary>>,
    /// The [size](Dictionary::size) of the largest of those.
    codes_max: Cell<usize>,
}

impl Compiled {
    pub fn evaluate(&self, inputs: &[ArrayRef], len: usize) -> Arc<Evaluated> {
        Evaluated::new(
            self.program.as_ref().map_or_else(|| (inputs[0].clone(), Vec::new()), |it| it.evaluate(inputs, len)),
        )
    }

    /// The results for the values of some dictionaries, unless they fail or are not worth computing for so few rows.
    pub fn for_dictionaries<'a>(
        &self,
        inputs: impl Iterator<Item = &'a ArrayRef> + Clone,
        rows: usize,
    ) -> Option<Arc<Evaluated>> {
        let mut last = self.last.borrow_mut();
        if let Some((known, values)) = &*last
            && known.iter().zip(inputs.clone()).all(|(known, input)| Arc::ptr_eq(known, input))
        {
            return Some(values.clone());
        }
        // A dictionary may gain a value at any time. So it is evaluated only once its rows have cost as much as that would.
        let inputs: Arrays = inputs.cloned().collect();
        let (len, dictionary) = (inputs[0].len(), Arc::downgrade(&inputs[0]));
        let earlier = self.spent.take().filter(|(former, _)| former.ptr_eq(&dictionary));
        let spent = rows + EVALUATION_ROWS + earlier.map_or(0, |(_, spent)| spent);
        self.spent.set(Some((dictionary, spent)));
        if len > rows.max(spent.min(LASTING_VALUES_MAX.get())) {
            return None;
        }
        let values = Some(self.evaluate(&inputs, len)).filter(|values| !values.fails())?;
        if len <= LASTING_VALUES_MAX.get() && can_last(inputs.iter().chain([&values.array])) {
            *last = Some((inputs, values.clone()));
        }
        Some(values)
    }

    #[inline]
    pub fn dictionary(&self, coding: Coding) -> &RefCell<Dictionary> {
        self.dictionaries.get(coding, || Dictionary::new(coding).into())
    }
}

fn can_last<'a>(arrays: impl Iterator<Item = &'a ArrayRef>) -> bool {
    arrays.map(|array| array.get_buffer_memory_size()).sum::<usize>() <= LASTING_BYTES_MAX
}

/// A node's terms, ready to be evaluated.
pub(super) struct CompiledTerms {
    pub terms: Vec<Compiled>,
    /// Those whose dictionaries have grown since they were last released.
    grown: RefCell<Vec<Term>>,
    /// For some inputs, the few combinations of values that they last had.
    combinations: RefCell<Vec<(Inputs, Arrays)>>,
}

impl CompiledTerms {
    /// The code of each of a term's values in its dictionary.
    pub fn encode(&self, term: Term, values: &Evaluated, coding: Coding) -> Vec<u32> {
        let compiled = &self.terms[term.0];
        let mut dictionary = compiled.dictionary(coding).borrow_mut();
        let codes = dictionary.encode(values);
        compiled.codes_max.update(|most| most.max(dictionary.size()));
        self.grown.borrow_mut().push(term);
        codes
    }

    /// Frees the dictionaries, but for those that have little more than the values that the next chunk will probably have too.
    pub fn release(&mut self) {
        for term in self.grown.get_mut().drain(..) {
            let Compiled { last, dictionaries, codes_max, .. } = &mut self.terms[term.0];
            if codes_max.get() > last.get_mut().as_ref().map_or(0, |(_, values)| 2 * values.len) {
                (*last, *dictionaries, *codes_max) = Default::default();
            }
        }
    }

    /// The very arrays that these inputs last had, if those are equal to `values`. Terms then know them again.
    pub fn recall(&self, inputs: &Inputs, values: Arrays) -> Arrays {
        if values[0].len() > REMEMBERED_COMBINATIONS_MAX || !can_last(values.iter()) {
            return values;
        }
        let mut combinations = self.combinations.borrow_mut();
        match combinations.iter_mut().find(|(known, _)| known == inputs) {
            Some((_, known)) if *known == values => return known.clone(),
            Some((_, known)) => known.clone_from(&values),
            None => combinations.push((inputs.clone(), values.clone())),
        }
        values
    }
}
