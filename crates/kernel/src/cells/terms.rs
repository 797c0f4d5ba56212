//! Evaluates the terms of all readers' cells, each once for a chunk, and stands a number in for each value.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::take;
use arrow::datatypes::UInt32Type;
use freshet_plan::{Expr, ExprKind, Type};
use freshet_rows::Codec;
use freshet_rowstore::numbers;
use freshet_scalar::Program;
use indexmap::IndexMap;

use super::cut::Term;
use crate::interner::Interner;
use crate::shape::Shape;

/// A value of a term. That of a boolean is 0 for NULL, 1 for false or [`TRUE`]. A measure that is a number or a time has its
/// bits, or [`NULL`]. All other values are numbered as they come, with 0 for NULL.
pub type Code = i64;

pub const TRUE: Code = 2;
pub const NULL: Code = i64::MIN + 1;
/// The term has failed, or its value has no code. Cells can't hold such a fact.
pub const UNFIT: Code = i64::MIN + 2;

/// A longer value has no code. That bounds the size of the rows that cells yield.
const VALUE_BYTES_MAX: usize = 512;

/// The position of a term in [`Terms`].
pub type TermId = usize;

#[derive(Default)]
pub struct Terms(IndexMap<(Expr, bool), Coder>);

struct Coder {
    formula: Formula,
    /// If its values are numbered.
    values: Option<Interner>,
    /// The dictionary that it was last evaluated for, and the codes of that.
    known: Option<(ArrayRef, Vec<Code>)>,
}

/// An expression over some of the kernel's columns, and then over the bounds of windows.
struct Formula {
    program: Program,
    columns: Vec<usize>,
    bounds: Vec<Formula>,
}

/// The values of a formula.
struct Evaluated {
    values: ArrayRef,
    failed: Vec<usize>,
    /// For each row, the position of its value, unless that is the row's own.
    positions: Option<UInt32Array>,
}

/// Replaces what is computed from windows alone, and so is the same for most rows, by columns after the kernel's.
fn take_bounds(expr: &mut Expr, shape: &Shape, bounds: &mut Vec<Formula>) {
    let is_window = |column: &usize| shape.origin(*column).0.is_some_and(|path| shape.paths[path].window.is_some());
    let columns = expr.columns();
    if !columns.is_empty() && columns.iter().all(is_window) {
        bounds.push(Formula::new(expr, Vec::new()));
        expr.kind = ExprKind::Column(shape.width + bounds.len());
    } else if let ExprKind::Call(_, args) = &mut expr.kind {
        args.iter_mut().for_each(|arg| take_bounds(arg, shape, bounds));
    }
}

fn taken(values: &ArrayRef, positions: Option<&UInt32Array>) -> ArrayRef {
    positions.map_or_else(|| values.clone(), |positions| take(values, positions, None).expect("a bounded chunk"))
}

impl Formula {
    fn new(expr: &Expr, bounds: Vec<Formula>) -> Self {
        let mut columns = Vec::from_iter(expr.columns());
        let program = Program::compile(&expr.remap(&|column| columns.partition_point(|it| *it < column)));
        columns.truncate(columns.len() - bounds.len());
        Self { program, columns, bounds }
    }

    fn run(&self, inputs: &[ArrayRef], positions: Option<UInt32Array>) -> Evaluated {
        let (values, failures) = self.program.evaluate(inputs, inputs[0].len());
        Evaluated { values, failed: failures.iter().map(|failure| failure.row).collect(), positions }
    }

    /// If it reads only dictionaries: some rows that have all their combinations, and for each row the position of its own.
    ///
    /// The largest dictionary mostly tells the dimension's rows apart. So a row is compared only with the last of its value there.
    fn examples(&self, columns: &[ArrayRef], len: usize) -> Option<(UInt32Array, UInt32Array)> {
        let dictionaries = self.columns.iter().map(|column| columns[*column].as_dictionary_opt::<UInt32Type>());
        let mut dictionaries: Vec<_> = dictionaries.collect::<Option<_>>()?;
        dictionaries.sort_by_key(|dictionary| dictionary.values().len());
        let largest = dictionaries.pop()?;
        let others = Vec::from_iter(dictionaries.iter().map(|dictionary| &dictionary.keys().values()[..]));
        let (mut of_value, mut examples) = (vec![u32::MAX; largest.values().len()], Vec::<u32>::new());
        let mut positions = Vec::with_capacity(len);
        for (row, value) in largest.keys().values().iter().enumerate() {
            let position = &mut of_value[*value as usize];
            let is_alike = |example: &u32| others.iter().all(|keys| keys[*example as usize] == keys[row]);
            if !examples.get(*position as usize).is_some_and(is_alike) {
                *position = examples.len() as u32;
                examples.push(row as u32);
            }
            positions.push(*position);
        }
        Some((examples.into(), positions.into()))
    }

    fn evaluate(&self, columns: &[ArrayRef], len: usize) -> Evaluated {
        let (examples, positions) = self.bounds.is_empty().then(|| self.examples(columns, len)).flatten().unzip();
        let plain = |column: &usize| match columns[*column].as_dictionary_opt::<UInt32Type>() {
            Some(dictionary) => {
                let keys = taken(&(Arc::new(dictionary.keys().clone()) as _), examples.as_ref());
                taken(dictionary.values(), Some(keys.as_primitive()))
            }
            None => columns[*column].clone(),
        };
        let bounds = Vec::from_iter(self.bounds.iter().map(|bound| bound.evaluate(columns, len)));
        let inputs =
            self.columns.iter().map(plain).chain(bounds.iter().map(|it| taken(&it.values, it.positions.as_ref())));
        let evaluated = self.run(&Vec::from_iter(inputs), positions);
        if bounds.iter().all(|bound| bound.failed.is_empty()) {
            return evaluated;
        }
        Evaluated { failed: (0..len).collect(), ..evaluated }
    }
}

impl Coder {
    fn code(&mut self, (expr, is_measure): &(Expr, bool), Evaluated { values, failed, .. }: &Evaluated) -> Vec<Code> {
        let mut codes = if let Some(truths) = values.as_boolean_opt() {
            let mut codes = Vec::from_iter(truths.values().iter().map(|truth| 1 + Code::from(truth)));
            truths.nulls().inspect(|nulls| (!nulls.inner()).set_indices().for_each(|row| codes[row] = 0));
            codes
        } else if *is_measure && let Some(mut codes) = numbers::of(expr.ty, values) {
            codes.iter_mut().for_each(|code| *code = if *code == NULL { UNFIT } else { *code });
            values.nulls().inspect(|nulls| (!nulls.inner()).set_indices().for_each(|row| codes[row] = NULL));
            codes
        } else if *is_measure && numbers::are_of(expr.ty) {
            vec![UNFIT; values.len()]
        } else {
            let fields = Codec::rows(&[expr.ty]).encode(std::slice::from_ref(values), values.len());
            let (fits, mut codes) = (|field: &[u8]| field.len() <= VALUE_BYTES_MAX, Vec::new());
            let fitting = fields.iter().map(|field| if fits(field) { field } else { Interner::NULL });
            self.values.get_or_insert_default().add_codes(&Vec::from_iter(fitting), &mut codes);
            codes
                .into_iter()
                .zip(fields.iter())
                .map(|(code, field)| if fits(field) { code.into() } else { UNFIT })
                .collect()
        };
        failed.iter().for_each(|row| codes[*row] = UNFIT);
        codes
    }
}

fn gather(codes: &[Code], positions: &UInt32Array) -> Vec<Code> {
    positions.values().iter().map(|position| codes[*position as usize]).collect()
}

impl Terms {
    pub fn add(&mut self, term: &Term, is_measure: bool, shape: &Shape) -> TermId {
        let entry = self.0.entry((term.expr.clone(), is_measure));
        let id = entry.index();
        entry.or_insert_with(|| {
            let (mut expr, mut bounds) = (term.expr.clone(), Vec::new());
            take_bounds(&mut expr, shape, &mut bounds);
            Coder { formula: Formula::new(&expr, bounds), values: None, known: None }
        });
        id
    }

    pub fn ty(&self, term: TermId) -> Type {
        self.0.keys()[term].0.ty
    }

    /// Forgets the values of the terms that no cell holds any more.
    pub fn retain(&mut self, used: impl Iterator<Item = TermId>) {
        let mut is_used = vec![false; self.0.len()];
        used.for_each(|term| is_used[term] = true);
        for (coder, _) in self.0.values_mut().zip(is_used).filter(|(_, is_used)| !is_used) {
            (coder.values, coder.known) = (None, None);
        }
    }

    fn evaluate(&mut self, term: TermId, columns: &[ArrayRef], len: usize) -> Vec<Code> {
        let (name, coder) = self.0.get_index_mut(term).expect("the term was added");
        if let ([only], []) = (&coder.formula.columns[..], &coder.formula.bounds[..])
            && let Some(dictionary) = columns[*only].as_dictionary_opt::<UInt32Type>()
        {
            let values = dictionary.values();
            let known = coder.known.take().filter(|(known, _)| Arc::ptr_eq(known, values)).unwrap_or_else(|| {
                (values.clone(), coder.code(name, &coder.formula.run(std::slice::from_ref(values), None)))
            });
            return gather(&coder.known.insert(known).1, dictionary.keys());
        }
        let evaluated = coder.formula.evaluate(columns, len);
        let codes = coder.code(name, &evaluated);
        evaluated.positions.map(|positions| gather(&codes, &positions)).unwrap_or(codes)
    }

    /// The values that have these codes. [`NULL`] stands for NULL in any term.
    pub fn decode(&self, term: TermId, codes: &[Code]) -> ArrayRef {
        let ty = self.ty(term);
        if ty == Type::Bool {
            let truths = |least| BooleanBuffer::collect_bool(codes.len(), |at| codes[at] >= least);
            return Arc::new(BooleanArray::new(truths(TRUE), Some(truths(1).into())));
        }
        let Some(values) = &self.0[term].values else {
            let valid = BooleanBuffer::collect_bool(codes.len(), |at| codes[at] != NULL);
            let values = codes.iter().map(|code| if *code == NULL { 0 } else { *code });
            return numbers::column(ty, values.collect(), Some(valid.into()));
        };
        Codec::rows(&[ty]).decode(codes.iter().map(|code| values.get((*code).max(0) as u32))).remove(0)
    }

    /// The size of the values that a term has numbered.
    pub fn footprint_of(&self, term: TermId) -> usize {
        self.0[term].values.as_ref().map_or(0, Interner::footprint)
    }

    pub fn footprint(&self) -> usize {
        (0..self.0.len()).map(|term| self.footprint_of(term)).sum()
    }

    /// Rows with the kernel's columns. There must be some.
    pub fn over<'a>(&'a mut self, columns: &'a [ArrayRef], len: usize) -> CodedRows<'a> {
        CodedRows { codes: vec![Vec::new(); self.0.len()], terms: self, columns, len }
    }
}

/// The codes of some rows, for each term that has been asked for.
pub struct CodedRows<'a> {
    pub terms: &'a mut Terms,
    columns: &'a [ArrayRef],
    len: usize,
    codes: Vec<Vec<Code>>,
}

impl CodedRows<'_> {
    #[inline]
    pub fn of(&mut self, term: TermId) -> &[Code] {
        if self.codes[term].is_empty() {
            self.codes[term] = self.terms.evaluate(term, self.columns, self.len);
        }
        &self.codes[term]
    }
}
