//! Which columns identify a row. Subscribers replace rows by key, so a key that is claimed must hold for all data.
//!
//! NULLs count as equal here, as they do in a subscriber's table.

use freshet_plan::{Counting, Expr, ExprKind, Function, JoinKind, Op, Type, WindowCall};
use freshet_rows::lookup::is_plain_numeric;

use super::exprs::equalities;
use super::{Context, Ids, Rel, ids};

/// Functional dependencies among a relation's columns.
#[derive(Default)]
pub struct Dependencies {
    /// Rows that agree on a rule's first set of columns also agree on its second. To agree on a column is to have the same
    /// bytes in it. To agree on its [`value_of`] is only to be equal in it, as `1.0` and `1.00` are.
    rules: Vec<(Ids, Ids)>,
    /// A set of columns on which no two rows agree. `None` if there may be duplicate rows.
    identity: Option<Ids>,
}

/// An id that no column has, and that stands for a column's value apart from its spelling.
fn value_of(id: usize) -> usize {
    id | VALUE_BIT
}

const VALUE_BIT: usize = 1 << (usize::BITS - 1);

/// Whether rows agree on this if they agree on all that is known.
fn follows(id: usize, known: &Ids) -> bool {
    known.contains(&id) || known.contains(&(id & !VALUE_BIT))
}

/// What rows agree on if they are equal in a column.
fn equal_in(id: usize, ty: Type) -> usize {
    if is_plain_numeric(ty) { value_of(id) } else { id }
}

impl Dependencies {
    /// All columns that are functionally determined by the `known` ones.
    pub fn closure(&self, mut known: Ids) -> Ids {
        loop {
            // The search for a key among a thousand columns comes here for minutes.
            freshet_limits::interruption_point();
            let before = known.len();
            for (from, to) in &self.rules {
                if from.iter().all(|id| follows(*id, &known)) {
                    known.extend(to);
                }
            }
            if known.len() == before {
                return known;
            }
        }
    }

    pub fn is_key(&self, columns: Ids) -> bool {
        self.identity.as_ref().is_some_and(|identity| identity.is_subset(&self.closure(columns)))
    }

    /// The positions of a minimal key among `columns`.
    pub fn key_among(&self, columns: &[usize]) -> Option<Vec<usize>> {
        let identity = self.identity.as_ref()?;
        let is_key = |key: &[usize]| self.is_key(key.iter().map(|at| columns[*at]).collect());
        let mut key: Vec<usize> = (0..columns.len()).collect();
        if !is_key(&key) {
            return None;
        }
        let mut candidates = key.clone();
        candidates.sort_by_key(|at| (identity.contains(&columns[*at]), std::cmp::Reverse(*at)));
        for candidate in candidates {
            let smaller: Vec<usize> = key.iter().copied().filter(|at| *at != candidate).collect();
            if is_key(&smaller) {
                key = smaller;
            }
        }
        Some(key)
    }

    /// Adds the dependencies that follow if all rows satisfy these conjuncts.
    pub fn assume(mut self, conjuncts: &[Expr]) -> Self {
        for equality in conjuncts.iter().flat_map(equalities) {
            let bare = equality.right.as_column().map(|id| [equal_in(id, equality.right.ty)].into());
            self.equate(equality.left, bare.unwrap_or_else(|| equality.right.columns()));
        }
        self
    }

    /// Notes that the value of `expr` follows from these columns.
    fn equate(&mut self, expr: &Expr, from: Ids) {
        if let Some(id) = recoverable_column(expr) {
            self.rules.push((from, [id].into()));
        }
    }

    fn define(&mut self, id: usize, expr: &Expr) {
        self.rules.push((expr.columns(), [id].into()));
        self.equate(expr, [equal_in(id, expr.ty)].into());
    }

    /// No two rows may be equal in `key`, however they spell it.
    fn add_key(&mut self, key: Ids, rel: &Rel) {
        self.rules.push((key.iter().copied().map(value_of).collect(), rel.ids()));
        self.identity.get_or_insert(key);
    }
}

/// The column whose value can be recovered from the expression's: the column itself, or a lossless cast of it.
fn recoverable_column(expr: &Expr) -> Option<usize> {
    match &expr.kind {
        ExprKind::Column(id) => (expr.ty.has_one_form() || is_plain_numeric(expr.ty)).then(|| equal_in(*id, expr.ty)),
        ExprKind::Call(Function::Cast, args) => match (args[0].ty, expr.ty) {
            (Type::Text, Type::Text)
            | (Type::Numeric { .. }, Type::VarNumeric)
            | (
                Type::Int2 | Type::Int4 | Type::Int8,
                Type::Int4 | Type::Int8 | Type::Numeric { .. } | Type::VarNumeric | Type::Text,
            ) => recoverable_column(&args[0]),
            _ => None,
        },
        _ => None,
    }
}

impl Rel {
    pub fn dependencies(&self, context: &Context) -> Dependencies {
        let of = |input: usize| self.inputs[input].dependencies(context);
        let keyed = |key: Option<&[usize]>| {
            let mut dependencies = Dependencies::default();
            if let Some(key) = key {
                dependencies.add_key(key.iter().map(|at| self.defines[*at].id).collect(), self);
            }
            dependencies
        };
        let bare = |exprs: &[Expr]| exprs.iter().map(Expr::as_column).collect::<Option<Ids>>();
        match &self.op {
            Op::Table(id) => keyed(context.catalog.tables[id].key.as_deref()),
            Op::View(id) => keyed(context.catalog.views[id].materialized.as_ref().and_then(|view| view.key.as_deref())),
            Op::Values(rows) => keyed((rows.len() <= 1).then_some(&[])),
            Op::Now => keyed(Some(&[])),
            Op::Late(_) | Op::Union | Op::AsOf(_) | Op::Closed(_) | Op::Nearest(_) => keyed(None),
            Op::Filter(_) => of(0).assume(&self.conjuncts()),
            Op::Project(exprs) => {
                let mut dependencies = of(0);
                for (var, expr) in self.defines.iter().zip(exprs) {
                    dependencies.define(var.id, expr);
                }
                dependencies
            }
            Op::Series { .. } | Op::Unnest(_) => {
                // The last column tells a row's copies apart.
                let (input, position) = (of(0), ids(&self.defines[self.defines.len() - 1..]));
                Dependencies { identity: input.identity.map(|identity| &identity | &position), ..input }
            }
            Op::Join(join) => match join.kind {
                JoinKind::Inner => {
                    let (mut left, right) = (of(0), of(1));
                    // A lateral side's rules hold only among the rows for one value of what it reads.
                    let lateral = self.inputs[1].free();
                    left.rules.extend(right.rules.into_iter().map(|(from, to)| (&from | &lateral, to)));
                    left.identity = left.identity.zip(right.identity).map(|(left, right)| &left | &right);
                    left.assume(&self.conjuncts())
                }
                // The right side's rules need not hold for the rows that are padded with NULLs.
                JoinKind::Left => {
                    let (mut left, right) = (of(0), of(1).assume(&self.conjuncts()));
                    let own = if right.is_key(self.inputs[0].ids()) { Some(Ids::new()) } else { right.identity };
                    if let Some((left_key, right_key)) = left.identity.take().zip(own) {
                        left.add_key(&left_key | &right_key, self);
                    }
                    left
                }
                JoinKind::Semi | JoinKind::Anti => of(0),
                JoinKind::Full => keyed(None),
            },
            Op::Aggregate(aggregate) => {
                let group = &self.defines[..aggregate.group.len()];
                let mut input = of(0);
                for (var, expr) in group.iter().zip(&aggregate.group) {
                    input.define(var.id, expr);
                }
                let mut dependencies = Dependencies::default();
                dependencies.add_key(ids(group), self);
                // The input's variables stay out of the rules: a copy of the input may show them elsewhere.
                let values: Ids = group.iter().map(|var| equal_in(var.id, var.ty)).collect();
                for &value in &values {
                    let others = &values - &[value].into();
                    if follows(value, &input.closure(others.clone())) {
                        dependencies.rules.push((others, [value].into()));
                    }
                    let known = input.closure([value].into());
                    let determined = values.iter().copied().filter(|id| follows(*id, &known));
                    dependencies.rules.push(([value].into(), determined.collect()));
                }
                dependencies
            }
            Op::TopN(top) => {
                let mut dependencies = of(0);
                let is_single = top.counting == Counting::Rows && top.limit.is_some_and(|limit| limit <= 1);
                if let Some(partition) = bare(&top.partition).filter(|_| is_single) {
                    dependencies.add_key(partition, self);
                }
                dependencies
            }
            Op::Window(window) => {
                let mut dependencies = of(0);
                if let Some(identity) = dependencies.identity.clone() {
                    dependencies.add_key(identity, self);
                }
                let number = window.calls.iter().position(|call| *call == WindowCall::RowNumber);
                if let Some((mut key, at)) = bare(&window.partition).zip(number) {
                    key.insert(self.defines[at].id);
                    dependencies.add_key(key, self);
                }
                dependencies
            }
        }
    }

    /// Whether the relation has at most one row for any one value of its free variables.
    pub fn has_at_most_one_row(&self, context: &Context) -> bool {
        self.dependencies(context).is_key(self.free())
    }

    pub fn has_exactly_one_row(&self) -> bool {
        match &self.op {
            Op::Now => true,
            Op::Values(rows) => rows.len() == 1,
            Op::Aggregate(aggregate) => aggregate.group.is_empty(),
            Op::Project(_) | Op::Window(_) => self.inputs[0].has_exactly_one_row(),
            Op::Join(join) => {
                matches!(join.kind, JoinKind::Inner | JoinKind::Left)
                    && join.condition.is_none()
                    && self.inputs.iter().all(Rel::has_exactly_one_row)
            }
            _ => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_equal_columns_outlive_limit() {
        assert!(freshet_limits::supervise(|_| Err(()), || Dependencies::default().closure(Ids::new())).is_err());
    }
}
