//! The optimizer's representation of a query, between binding and its [`freshet_plan::Plan`]. It has the plan's
//! operators, but columns are *variables* and not positions.
//!
//! A variable is named by a number that is unique in its statement, so operators can move without anything being
//! renumbered. Beyond that:
//! - `Op::Project` adds columns and drops none. `Op::Union` yields variables that each of its inputs has.
//! - A join has only a condition. Its keys are found when it is lowered.
//! - A variable that an operator reads and its inputs lack is *free*: it belongs to the left side of a join further up.
//! - Two copies of a subtree define the same variables, so an aggregate, a union or a semi join must hide one.

pub mod exprs;
mod keys;
mod nulls;
mod scans;
mod ties;
mod visit;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::{Aggregate, AggregateCall, Counting, Expr, Join, JoinKind, Op, SortKey, Type, Window, WindowCall};

pub use nulls::{is_null_with, is_null_without_row, never_null, rejects_nulls};
pub use visit::{op_exprs, op_exprs_mut};

use crate::limits::{Budget, Room, check_depth};
use crate::{Condition, Result};

pub type Ids = BTreeSet<usize>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Var {
    pub id: usize,
    pub ty: Type,
}

impl Var {
    pub fn expr(self) -> Expr {
        Expr::column(self.id, self.ty)
    }
}

pub fn ids(vars: &[Var]) -> Ids {
    vars.iter().map(|var| var.id).collect()
}

/// How the errors of subqueries are deferred.
#[derive(Clone, Copy, PartialEq)]
pub enum Deferring {
    Fully,
    /// In the way that keeps deep plans small. A condition whose own subquery can fail does not guard the conditions before
    /// it, and all ties are settled, since copies are trimmed before they could be recognized.
    Frugally,
    /// As [`Self::Frugally`], but rows carry their errors through most operators, and so need few witnesses.
    InRows,
}

/// What all stages of planning one statement share.
pub struct Context<'a> {
    pub catalog: &'a freshet_plan::Catalog,
    /// The session, or `None` while a view is being defined.
    pub environment: Option<&'a crate::Environment<'a>>,
    /// The reader's identity, or `None` while a view is being defined, since a view is the same for everybody.
    pub reader: Option<freshet_plan::Reader<'a>>,
    pub budget: Budget,
    /// The variables whose type is `char(n)` or `varchar`.
    pub declared: RefCell<BTreeMap<usize, freshet_plan::Declared>>,
    /// For a `char(n)` whose values have several lengths, the variable beside it that has them with their spaces.
    pub spellings: RefCell<BTreeMap<usize, Var>>,
    pub deferring: Deferring,
    /// Whether a subquery has had an error deferred.
    pub has_deferred: Cell<bool>,
    /// Whether the statement has been found to ask for a type's name, so that every cast between kinds of text counts.
    pub asks_for_types: Cell<bool>,
    /// Whether anything that has been bound asks for the reader's claims.
    pub reads_claims: Cell<bool>,
    /// The uses of parameters, if the statement is only bound to find those.
    pub trial: Option<std::rc::Rc<RefCell<crate::bind::Trial>>>,
    next_id: Cell<usize>,
}

impl<'a> Context<'a> {
    pub fn new(catalog: &'a freshet_plan::Catalog) -> Self {
        Self {
            catalog,
            environment: None,
            reader: None,
            budget: Budget::new(),
            declared: RefCell::default(),
            spellings: RefCell::default(),
            deferring: Deferring::Fully,
            has_deferred: Cell::new(false),
            asks_for_types: Cell::new(false),
            reads_claims: Cell::new(false),
            trial: None,
            next_id: Cell::new(0),
        }
    }

    /// Plans in a new context. Deferring errors makes a plan larger, so a statement that is too complex with it is planned
    /// again in a way that takes less room, and is allowed more.
    pub fn planning<T>(catalog: &'a freshet_plan::Catalog, plan: impl Fn(&mut Self) -> Result<T>) -> Result<T> {
        let mut context = Self::new(catalog);
        let with_room = |deferring| Self { deferring, budget: Budget::with_room_for_errors(), ..Self::new(catalog) };
        loop {
            let mut planned = plan(&mut context);
            if context.asks_for_types.get() {
                // Casts that came before the question may have been left out.
                let Self { deferring, budget, asks_for_types, .. } = context;
                context = Self { deferring, budget, asks_for_types, ..Self::new(catalog) };
                planned = plan(&mut context);
            }
            if !planned.as_ref().is_err_and(|it| it.condition == Condition::TOO_COMPLEX && context.has_deferred.get()) {
                return planned;
            }
            context = match context.deferring {
                Deferring::Fully => with_room(Deferring::Frugally),
                Deferring::Frugally => with_room(Deferring::InRows),
                Deferring::InRows => return planned,
            };
        }
    }

    pub fn is_frugal(&self) -> bool {
        matches!(self.deferring, Deferring::InRows | Deferring::Frugally)
    }

    /// Refuses a relation or a plan with so many operators on top of each other.
    pub fn check_depth(&self, depth: usize) -> Result<()> {
        check_depth(depth.div_ceil(self.room().depth))
    }

    pub fn check_expr_depth(&self, expr: &Expr) -> Result<()> {
        check_depth(exprs::depth(expr).div_ceil(self.room().expr_depth))
    }

    pub fn room(&self) -> Room {
        match self.deferring {
            Deferring::Fully => Room::NONE,
            Deferring::Frugally => Room::FOR_WITNESSES,
            Deferring::InRows => Room::FOR_CARRIED_ERRORS,
        }
    }

    pub fn var(&self, ty: Type) -> Var {
        Var { id: self.reserve(1), ty }
    }

    /// Reserves `count` consecutive variable numbers, and returns the first.
    pub fn reserve(&self, count: usize) -> usize {
        self.next_id.replace(self.next_id.get() + count)
    }

    /// A function that gives each of these variables an unused number, and leaves all others as they are.
    pub fn renumbering(&self, ids: &Ids) -> impl Fn(usize) -> usize + use<> {
        let (ids, first) = (Vec::from_iter(ids.iter().copied()), self.reserve(ids.len()));
        move |id| ids.binary_search(&id).map_or(id, |position| first + position)
    }

    pub fn copy(&self, rel: &Rel) -> Result<Rel> {
        self.budget
            .spend(rel.sum(&|rel| 8 + rel.defines.len() + rel.exprs().into_iter().map(exprs::size).sum::<usize>()))?;
        Ok(rel.clone())
    }

    /// Makes each expression a column of `rel`, unless it is one.
    pub fn name(&self, rel: &mut Rel, exprs: impl IntoIterator<Item = Expr>) -> Vec<Var> {
        let (mut unnamed, mut added) = (rel.ids(), Vec::new());
        // A column that is listed twice becomes two, since a grouping set may have one and not the other.
        let name = |expr: Expr| match expr.as_column().filter(|id| unnamed.remove(id)) {
            Some(id) => Var { id, ty: expr.ty },
            None => {
                let var = self.var_from(expr.ty, [&expr]);
                added.push((var, expr));
                var
            }
        };
        let vars = exprs.into_iter().map(name).collect();
        rel.update(|rel| rel.map(added));
        vars
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Rel {
    pub op: Op,
    pub inputs: Vec<Rel>,
    /// The columns that the operator itself makes, in the order in which it lists them.
    pub defines: Vec<Var>,
}

impl Rel {
    pub fn source(op: Op, defines: Vec<Var>) -> Rel {
        Rel { op, inputs: Vec::new(), defines }
    }

    /// One row of no columns.
    pub fn unit() -> Rel {
        Rel::source(Op::Values(vec![Vec::new()]), Vec::new())
    }

    pub fn is_unit(&self) -> bool {
        matches!(&self.op, Op::Values(rows) if rows.len() == 1) && self.defines.is_empty()
    }

    /// Each branch has an expression for each of `defines`.
    pub fn union(defines: Vec<Var>, branches: Vec<(Rel, Vec<Expr>)>) -> Rel {
        let inputs = branches.into_iter().map(|(rel, row)| rel.map(defines.iter().copied().zip(row).collect()));
        Rel { op: Op::Union, inputs: inputs.collect(), defines }
    }

    pub fn then(self, op: Op, defines: Vec<Var>) -> Rel {
        Rel { op, inputs: vec![self], defines }
    }

    pub fn filter(self, conjuncts: Vec<Expr>) -> Rel {
        match Expr::all(conjuncts) {
            Some(predicate) => self.then(Op::Filter(predicate), Vec::new()),
            None => self,
        }
    }

    pub fn map(self, columns: Vec<(Var, Expr)>) -> Rel {
        let (defines, exprs): (Vec<_>, Vec<_>) = columns.into_iter().unzip();
        if defines.is_empty() { self } else { self.then(Op::Project(exprs), defines) }
    }

    pub fn join(self, kind: JoinKind, right: Rel, conjuncts: Vec<Expr>) -> Rel {
        let op = Op::Join(Join { kind, keys: Vec::new(), condition: Expr::all(conjuncts) });
        Rel { op, inputs: vec![self, right], defines: Vec::new() }
    }

    pub fn aggregate(self, group: Vec<(Var, Expr)>, calls: Vec<(Var, AggregateCall)>) -> Rel {
        let (mut defines, group): (Vec<_>, Vec<_>) = group.into_iter().unzip();
        defines.extend(calls.iter().map(|(var, _)| *var));
        self.then(Op::Aggregate(Aggregate { group, calls: calls.into_iter().map(|(_, call)| call).collect() }), defines)
    }

    pub fn window(self, partition: Vec<Expr>, order: Vec<SortKey>, calls: Vec<(Var, WindowCall)>) -> Rel {
        let (defines, calls) = calls.into_iter().unzip();
        self.then(Op::Window(Window { partition, order, ties: Vec::new(), calls }), defines)
    }

    pub fn update(&mut self, change: impl FnOnce(Rel) -> Rel) {
        *self = change(std::mem::replace(self, Rel::source(Op::Union, Vec::new())));
    }

    pub fn map_inputs(self, change: impl FnMut(Rel) -> Rel) -> Rel {
        freshet_limits::interruption_point();
        Rel { inputs: self.inputs.into_iter().map(change).collect(), ..self }
    }

    pub fn join_kind(&self) -> Option<JoinKind> {
        if let Op::Join(join) = &self.op { Some(join.kind) } else { None }
    }

    /// Whether this is an inner join without any condition, not even a constant one.
    pub fn is_product(&self) -> bool {
        matches!(self.op, Op::Join(Join { kind: JoinKind::Inner, condition: None, .. }))
    }

    /// The conjuncts of a filter's or a join's condition. Other operators have none.
    pub fn conjuncts(&self) -> Vec<Expr> {
        match &self.op {
            Op::Filter(all) | Op::Join(Join { condition: Some(all), .. }) => {
                all.conjuncts().into_iter().cloned().collect()
            }
            _ => Vec::new(),
        }
    }

    pub fn into_input(mut self) -> Rel {
        self.inputs.swap_remove(0)
    }

    /// A join's left side, right side and conjuncts.
    pub fn into_sides(self) -> (Rel, Rel, Vec<Expr>) {
        let conjuncts = self.conjuncts();
        let [left, right] = self.inputs.try_into().expect("a join has two inputs");
        (left, right, conjuncts)
    }

    /// The inputs whose columns the operator passes on.
    pub fn visible_inputs(&self) -> &[Rel] {
        match &self.op {
            Op::Aggregate(_) | Op::Union => &[],
            Op::Join(Join { kind: JoinKind::Semi | JoinKind::Anti, .. }) => &self.inputs[..1],
            _ => &self.inputs,
        }
    }

    pub fn columns(&self) -> Vec<Var> {
        fn collect(rel: &Rel, columns: &mut Vec<Var>) {
            rel.visible_inputs().iter().for_each(|input| collect(input, columns));
            columns.extend(&rel.defines);
        }
        let mut columns = Vec::new();
        collect(self, &mut columns);
        columns
    }

    pub fn ids(&self) -> Ids {
        freshet_limits::interruption_point();
        ids(&self.columns())
    }

    /// The variables that the operator itself reads.
    pub fn reads(&self) -> Ids {
        self.exprs().into_iter().flat_map(Expr::columns).collect()
    }

    pub fn free(&self) -> Ids {
        let mut free = Ids::new();
        self.find_free(&mut free, &mut Vec::new());
        free
    }

    /// Adds the free variables to `free`, and the columns to `visible`, in one walk.
    fn find_free(&self, free: &mut Ids, visible: &mut Vec<Var>) {
        fn find_reads(expr: &Expr, reads: &mut Ids) {
            reads.extend(expr.as_column());
            exprs::args(expr).iter().for_each(|arg| find_reads(arg, reads));
        }
        let (mut own, mut ends) = (Ids::new(), vec![visible.len()]);
        self.exprs().into_iter().for_each(|expr| find_reads(expr, &mut own));
        for input in &self.inputs {
            input.find_free(&mut own, visible);
            ends.push(visible.len());
        }
        for var in &visible[ends[0]..] {
            own.remove(&var.id);
        }
        free.extend(own);
        visible.truncate(ends[self.visible_inputs().len()]);
        visible.extend(&self.defines);
    }

    /// Whether the relation's rows come from an aggregate or a view, and so may change all the time.
    pub fn is_computed(&self) -> bool {
        matches!(self.op, Op::Aggregate(_) | Op::View(_)) || self.inputs.iter().any(Rel::is_computed)
    }

    /// Whether two copies of the relation are certain to have the same rows. A top-N or a window breaks ties on the
    /// columns that are read above it, and those may differ between copies.
    pub fn is_repeatable(&self) -> bool {
        let breaks_ties = match &self.op {
            Op::TopN(top) => top.counting == Counting::Rows,
            Op::Window(window) => {
                !window.is_sessions()
                    && window.calls.iter().any(|call| !matches!(call, WindowCall::Rank | WindowCall::DenseRank))
            }
            _ => false,
        };
        !breaks_ties && self.inputs.iter().all(Rel::is_repeatable)
    }

    pub fn depth(&self) -> usize {
        1 + self.inputs.iter().map(Rel::depth).max().unwrap_or(0)
    }

    pub fn sum(&self, measure: &impl Fn(&Rel) -> usize) -> usize {
        measure(self) + self.inputs.iter().map(|input| input.sum(measure)).sum::<usize>()
    }

    /// Renumbers variables throughout, where they are defined as well as where they are read.
    pub fn rename(&mut self, new_id: &impl Fn(usize) -> usize) {
        for expr in self.exprs_mut() {
            *expr = expr.remap(new_id);
        }
        for var in &mut self.defines {
            var.id = new_id(var.id);
        }
        for input in &mut self.inputs {
            input.rename(new_id);
        }
    }

    pub fn exprs(&self) -> Vec<&Expr> {
        op_exprs(&self.op)
    }

    pub fn exprs_mut(&mut self) -> Vec<&mut Expr> {
        op_exprs_mut(&mut self.op)
    }

    /// The expressions of this operator and of all operators below it.
    pub fn all_exprs_mut(&mut self) -> Vec<&mut Expr> {
        let mut all = op_exprs_mut(&mut self.op);
        all.extend(self.inputs.iter_mut().flat_map(Rel::all_exprs_mut));
        all
    }
}
