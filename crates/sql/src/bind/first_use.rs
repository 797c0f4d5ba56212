//! Finds the use that settles the type of a parameter that came without one.
//!
//! In PostgreSQL that is the first use in its order of analysis, and the later ones cast from that type. The binder has
//! another order, and learns which kind of text a constant becomes only when it is done with the expression around it.
//! So a statement for which that can matter is first bound on trial. Each use then has a constant of its own, by which it
//! is recognized where it takes a type.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::{Declared, Expr, Function, NAME_BYTES_MAX, Type, Value};
use freshet_scalar as scalar;
use sqlparser::ast::{self, Spanned};
use sqlparser::tokenizer::Span;

use super::parameter::{of_any_size, parameter_index};
use super::{Binder, Parameters, Query, padding};
use crate::rel::Context;
use crate::rel::exprs::{as_literal, null, text};
use crate::syntax::Syntax;
use crate::{Environment, Parameter, Result};

/// The length of the white space that a trial appends to a value, in order to tell its uses apart.
const MARK_BYTES: usize = 32;

/// The value that a trial gives to a parameter of a statement that is only described.
pub const STAND_IN: &str = "0";

/// What a use makes of a parameter.
#[derive(Clone, Copy, PartialEq)]
pub enum Taken {
    /// This kind of text.
    As(Option<Declared>),
    /// It is the value for a column of this kind, or a column of the result. The rest of its part comes first.
    Last(Option<Declared>),
    /// Nothing, as in `$1 IS NULL`.
    Not,
}

struct Use {
    index: usize,
    span: Span,
    part: usize,
    ty: Option<Type>,
    taken: Option<Taken>,
    /// Whether it is the operand of a cast.
    is_cast: bool,
}

/// The uses that a trial has met.
#[derive(Default)]
pub struct Trial {
    /// The parameters that are on trial.
    indexes: BTreeSet<usize>,
    uses: Vec<Use>,
    by_span: BTreeMap<Span, usize>,
    by_mark: BTreeMap<String, usize>,
    /// The positions in `uses`, in PostgreSQL's order.
    order: Vec<usize>,
    /// Counts the parts of an `INSERT` that PostgreSQL finishes one by one: its rows, and `ON CONFLICT`.
    part: usize,
}

impl Context<'_> {
    /// In a trial, the constant for this use of a parameter.
    pub(super) fn marked(&self, index: usize, span: Span, value: &str) -> Option<String> {
        let mut trial = self.trial.as_ref()?.borrow_mut();
        let Trial { indexes, uses, by_span, by_mark, order, part } = &mut *trial;
        indexes.get(&index)?;
        let at = *by_span.entry(span).or_insert_with(|| {
            uses.push(Use { index, span, part: *part, ty: None, taken: None, is_cast: false });
            *order.push_mut(uses.len() - 1)
        });
        let mark: String = (0..MARK_BYTES).map(|bit| if (at + 1) >> bit & 1 == 1 { '\t' } else { ' ' }).collect();
        by_mark.insert(mark.clone(), at);
        Some(value.to_owned() + &mark)
    }

    /// In a trial, notes what becomes of a value, if it is a parameter.
    pub(super) fn note_taken(&self, value: &Expr, taken: Taken) {
        let (Some(trial), Some(Value::Text(text))) = (&self.trial, as_literal(value)) else { return };
        let trial = &mut *trial.borrow_mut();
        if let Some(at) = text.get(text.len().saturating_sub(MARK_BYTES)..).and_then(|mark| trial.by_mark.get(mark)) {
            trial.uses[*at].taken.get_or_insert(taken);
        }
    }

    pub(super) fn note_type(&self, written: &ast::Expr, ty: Type) {
        let Some(trial) = &self.trial else { return };
        let trial = &mut *trial.borrow_mut();
        if let Some(at) = trial.by_span.get(&written.span()) {
            trial.uses[*at].ty.get_or_insert(ty);
        }
    }

    /// In a trial, notes the type of the parameters among a `CASE`'s results or an array's items.
    pub(super) fn note_common_type(&self, written: &ast::Expr, ty: Type) {
        let (items, ty): (Vec<_>, _) = match (written, ty) {
            _ if self.trial.is_none() => return,
            (ast::Expr::Case { conditions, else_result, .. }, _) => {
                (conditions.iter().map(|when| &when.result).chain(else_result.as_deref()).collect(), ty)
            }
            (ast::Expr::Array(array), Type::Array(element)) => (array.elem.iter().collect(), element.ty()),
            _ => return,
        };
        if ty != Type::Text {
            let parameters = items.into_iter().filter(|item| parameter_index(item).is_some());
            parameters.for_each(|item| self.note_type(item, of_any_size(ty)));
        }
    }

    /// In a trial, notes that a parameter takes the type that these values have in common, unless that is a text.
    /// It becomes a NULL, since its value in the trial need not be one of that type.
    pub(super) fn note_type_among(&self, written: &ast::Expr, bound: &mut Expr, values: &[Expr]) {
        if self.trial.is_some()
            && parameter_index(written).is_some()
            && let Ok(ty) = scalar::common_type(values)
            && !matches!(ty, Type::Text | Type::Array(_))
        {
            self.note_type(written, of_any_size(ty));
            *bound = null(ty);
        }
    }

    /// In a trial, notes the types of the parameters that are columns of a set operation. Its branches are matched from
    /// the left, so those after a parameter's own do not count, except for the second.
    pub(super) fn note_branches(&self, written: &[&ast::SetExpr], branches: &mut [Query]) {
        for (position, mut branch) in written.iter().copied().enumerate().filter(|_| self.trial.is_some()) {
            while let ast::SetExpr::Query(query) = branch {
                branch = &query.body;
            }
            let ast::SetExpr::Select(select) = branch else { continue };
            let items = select.projection.iter().map_while(|item| match item {
                ast::SelectItem::UnnamedExpr(expr) | ast::SelectItem::ExprWithAlias { expr, .. } => Some(expr),
                _ => None,
            });
            for (at, item) in items.enumerate().filter(|(_, item)| parameter_index(item).is_some()) {
                let column = branches[..=position.max(1)].iter().filter_map(|it| it.outputs.get(at).cloned());
                let column = Vec::from_iter(column);
                if let Some(bound) = branches[position].outputs.get_mut(at) {
                    self.note_type_among(item, bound, &column);
                }
            }
        }
    }

    pub(super) fn note_cast(&self, operand: &ast::Expr) {
        let (Some(trial), Some(_)) = (&self.trial, parameter_index(operand)) else { return };
        let trial = &mut *trial.borrow_mut();
        if let Some(at) = trial.by_span.get(&operand.span()) {
            trial.uses[*at].is_cast = true;
        }
    }

    pub(super) fn next_part(&self) {
        self.trial.iter().for_each(|trial| trial.borrow_mut().part += 1);
    }

    /// How many uses a trial has met.
    pub(super) fn uses_met(&self) -> usize {
        self.trial.as_ref().map_or(0, |trial| trial.borrow().order.len())
    }

    /// Takes out the uses from this one on. They count from when they are given to [`Self::meet`].
    pub(super) fn put_off(&self, from: usize) -> Vec<usize> {
        self.trial.as_ref().map_or(Vec::new(), |trial| trial.borrow_mut().order.split_off(from))
    }

    pub(super) fn meet(&self, uses: &[usize]) {
        self.trial.iter().for_each(|trial| trial.borrow_mut().order.extend(uses));
    }

    /// Notes that PostgreSQL meets the latest uses, from `latest` on, before those from `earlier` on.
    pub(super) fn met_sooner(&self, earlier: usize, latest: usize) {
        self.trial.iter().for_each(|trial| trial.borrow_mut().order[earlier..].rotate_left(latest - earlier));
    }
}

impl Binder<'_> {
    /// Binds a subquery in an expression. A parameter that is one of its columns becomes a `text`.
    pub(super) fn inner_query(&mut self, query: &ast::Query) -> Result<Query> {
        let query = self.query(query)?;
        query.outputs.iter().for_each(|output| self.context.note_taken(output, Taken::As(None)));
        Ok(query)
    }

    /// Binds a clause that PostgreSQL comes to later. A trial forgets the types that it gives to parameters, and returns
    /// them for [`Self::recall`].
    pub(super) fn ahead<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<(T, BTreeMap<usize, Type>)> {
        let known = self.context.trial.as_ref().map(|_| self.parameter_types.clone());
        let bound = bind(self)?;
        Ok((bound, known.map(|known| std::mem::replace(&mut self.parameter_types, known)).unwrap_or_default()))
    }

    pub(super) fn recall(&mut self, mut types: BTreeMap<usize, Type>) {
        if !types.is_empty() {
            types.append(&mut self.parameter_types);
            self.parameter_types = types;
        }
    }

    /// Fills in [`Binder::later_uses`], and the type of each parameter that is used both as a text and otherwise. If the trial fails, each use is left to read the value for itself.
    pub fn settle_parameters(&mut self, sql: &str, syntax: &Syntax) {
        if self.quotes_parameters || matches!(self.parameters, Parameters::Given([])) {
            return;
        }
        let indexes = doubtful(sql, &self.parameters);
        if indexes.is_empty() {
            return;
        }
        // The trial must neither change a setting nor run a recursion.
        let environment = self.context.environment.map(|it| Environment {
            settings: it.settings.clone(),
            evaluate: &|_| Ok(Vec::new()),
            ..*it
        });
        let mut context = Context::new(self.context.catalog);
        (context.environment, context.reader) = (environment.as_ref(), self.context.reader);
        context.trial = Some(RefCell::new(Trial { indexes, ..Trial::default() }));
        context.asks_for_types.set(true);
        let mut binder = Binder::new(&context, self.find, self.parameters.clone());
        let is_bound = match syntax {
            Syntax::Query(query) | Syntax::ExplainQuery(query) => binder
                .query(query)
                .map(|query| query.outputs.iter().for_each(|output| context.note_taken(output, Taken::Last(None))))
                .is_ok(),
            Syntax::Insert(insert) => binder.insert(insert).is_ok(),
            Syntax::Update(update) => binder.update(update).is_ok(),
            Syntax::Delete(delete) => binder.delete(delete).is_ok(),
            _ => false,
        };
        let Some(trial) = context.trial.as_ref().filter(|_| is_bound).map(RefCell::take) else { return };
        let mut uses = BTreeMap::<usize, Vec<&Use>>::new();
        for it in trial.order.iter().map(|at| &trial.uses[*at]) {
            uses.entry(it.index).or_default().push(it);
        }
        for (index, mut uses) in uses {
            if let Some(ty) = contested_type(&uses) {
                self.settle(index, ty);
            }
            uses.retain(|it| it.taken != Some(Taken::Not));
            let (Parameters::Given(given), false) = (&self.parameters, uses.is_empty()) else { continue };
            let Parameter::Unknown(Some(value)) = &given[index] else { continue };
            let first_part = uses.partition_point(|it| it.part == uses[0].part);
            let first = uses[..first_part].iter().position(|it| !matches!(it.taken, Some(Taken::Last(_))));
            let (settling, later) = (uses[first.unwrap_or(0)], &uses[first.map_or(first_part, |first| first + 1)..]);
            if settling.given_type() == Some(Type::Text) {
                // Beside a `jsonb`, a text literal would be read as one, and the result of a cast is not.
                let as_text = Expr::call(Function::Cast, vec![text(value)], Type::Text);
                let misread = later.iter().filter(|it| it.ty == Some(Type::Jsonb) && !it.is_cast);
                self.later_uses.extend(misread.map(|it| (it.span, as_text.clone())));
            }
            if let Some(typed) = settling.typed(value) {
                self.later_uses.extend(later.iter().map(|it| (it.span, typed.clone())));
            }
        }
    }
}

impl Use {
    /// The type that this use would give, if that is known.
    fn given_type(&self) -> Option<Type> {
        self.ty.or(self.taken.map(|_| Type::Text))
    }

    /// The value in the type that this use gives it, unless that can make no difference.
    fn typed(&self, value: &str) -> Option<Expr> {
        match (self.ty.unwrap_or(Type::Text), self.taken) {
            (Type::Text, _) if !has_several_readings(value) => None,
            (Type::Text, Some(Taken::As(kind) | Taken::Last(kind))) => Some(padding::constant(text(value), kind)),
            (Type::Text, _) => self.ty.map(|_| padding::constant(text(value), None)),
            (ty, _) if ty.is_numeric() => scalar::cast_to_numeric(text(value)).ok(),
            (ty, _) => scalar::cast(text(value), ty).ok(),
        }
    }
}

/// The type that the first of a parameter's uses gives it, if one of them wants a text and another does not.
fn contested_type(uses: &[&Use]) -> Option<Type> {
    let at = uses.iter().position(|it| it.taken != Some(Taken::Not))?;
    let ty = uses[at].given_type().filter(|_| !matches!(uses[at].taken, Some(Taken::Last(_))))?;
    let is_rival = |it: &&&Use| it.given_type().is_some_and(|other| (other == Type::Text) != (ty == Type::Text));
    let mut rivals = uses[at..].iter().filter(is_rival).peekable();
    // Only a cast makes something else of a text. Without one PostgreSQL refuses the statement, and has no type for it.
    (rivals.peek().is_some() && (ty != Type::Text || rivals.all(|it| it.is_cast))).then_some(ty)
}

/// Whether a `text`, a `char(n)` and a `name` would not all hold this value alike.
pub fn has_several_readings(value: &str) -> bool {
    value.ends_with(' ') || value.len() > NAME_BYTES_MAX
}

/// The parameters without a type that the SQL seems to use several times, and whose uses may read them differently.
fn doubtful(sql: &str, parameters: &Parameters) -> BTreeSet<usize> {
    let sql = sql.to_ascii_lowercase();
    let converts = ["::", "cast", "||", "concat", "format", "insert", "update"].iter().any(|word| sql.contains(word));
    let has_between = sql.contains("between");
    let mut seen = BTreeSet::new();
    let is_doubtful = |index: &usize| {
        let value = match parameters {
            Parameters::Given(given) if let Some(Parameter::Unknown(Some(value))) = given.get(*index) => value,
            Parameters::Inferred(types) if types.get(*index).is_none_or(Option::is_none) => STAND_IN,
            _ => return false,
        };
        let is_repeated = !seen.insert(*index);
        is_repeated && converts || (is_repeated || has_between) && has_several_readings(value)
    };
    let index = |rest: &str| rest.split(|it: char| !it.is_ascii_digit()).next()?.parse::<usize>().ok()?.checked_sub(1);
    sql.split('$').skip(1).filter_map(index).filter(is_doubtful).collect()
}
