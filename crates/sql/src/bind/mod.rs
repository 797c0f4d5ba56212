//! The binder: resolves names and types by PostgreSQL's rules, and turns a syntax tree into a [`Rel`].
//!
//! A bound expression can't contain a subquery or an aggregate. So binding one records them in the enclosing [`Level`],
//! and puts variables in their place. The query then builds the operators that define those variables, clause by
//! clause.

mod aggregate;
mod array;
mod bits;
pub mod enums;
mod event_time;
mod expr;
mod first_use;
mod formula;
mod from;
mod function;
mod grouping;
mod guards;
mod inline;
mod literal;
mod names;
mod padding;
mod parameter;
mod policy;
mod precision;
mod query;
mod recursion;
mod regression;
mod returning;
mod scope;
mod select;
mod set_operation;
mod subquery;
mod system;
mod system_function;
mod table_function;
mod window;
mod write;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::{AggregateCall, Column, Expr, Op, Relation, SearchPath, SortKey, Type};
use sqlparser::ast;
use sqlparser::tokenizer::Span;

pub use aggregate::is_aggregate;
use array::Unnesting;
pub use event_time::expiry_time;
pub use first_use::{Trial, has_several_readings};
pub use formula::{default_formula, row_formula};
pub use literal::{data_type, literal, named_type};
pub use padding::declared;
pub use parameter::{of_any_size, with_either_typing};
pub use policy::{any_policy, bind_policy, policy_condition, policy_for_any_reader, policy_subqueries};
use query::Cte;
pub use recursion::Recursions;
use scope::Scope;
use window::WindowUse;
pub use write::{Insertion, updates_on_conflict};

use crate::limits::check_depth;
use crate::rel::{Context, Rel, Var};
use crate::{Condition, Parameter, Result};

/// Looks up a table or view by its name.
pub type Find<'a> = dyn Fn(&str) -> Option<Relation> + 'a;

/// The state of binding one statement.
pub struct Binder<'a> {
    context: &'a Context<'a>,
    find: &'a Find<'a>,
    pub search_path: SearchPath,
    pub parameters: Parameters<'a>,
    /// The types that the first uses of given parameters have settled on, by the parameters' positions. On trial, each
    /// use has a type of its own, and so its place is part of the key.
    parameter_types: BTreeMap<(usize, Option<Span>), Type>,
    /// For each use of a parameter after the one that settles its type, the value in that type. See [`first_use`].
    later_uses: BTreeMap<Span, Expr>,
    /// Whether every parameter that can be is read as a quoted literal. See [`with_either_typing`].
    pub quotes_parameters: bool,
    /// How many calls of `set_config` have changed a setting.
    pub settings_changed: usize,
    /// The queries around the current position, outermost first.
    levels: Vec<Level>,
    ctes: Vec<Cte>,
    /// The whole names of the `WITH` queries whose names were cut.
    long_cte_names: BTreeSet<String>,
    reads: BTreeSet<Relation>,
    /// Where the SQL names each relation that it reads.
    pub mentions: Vec<Mention>,
    /// As [`freshet_plan::Definition::outer_names`].
    pub outer_names: RefCell<Vec<(String, usize)>>,
    /// The view's [`freshet_plan::Definition::next_id`]. Columns that were added to a table after that are not visible.
    pub written_at: u32,
    depth: usize,
    /// Whether the current position is inside a `TRY`.
    is_trying: bool,
    /// Whether a policy's condition is being bound.
    is_policy: bool,
    /// What stands for the reader's name and claims in a policy that is bound for no reader in particular.
    any_reader: Option<Var>,
    /// It binds a default, a generated column or a check.
    is_formula: bool,
    /// The bare names in a policy that have meant no column so far, but a whole row or a function.
    other_names: RefCell<Vec<String>>,
    /// The subqueries that a policy's condition has had so far.
    policy_subqueries: Vec<crate::LiveSelect>,
    /// The reader's values of those, by the variables that stand for them.
    policy_members: std::collections::BTreeMap<usize, Vec<Expr>>,
    /// In a default, what the first call of `gen_random_uuid()` stands for.
    random_uuid: Option<Var>,
    pub inlining: inline::Inlining<'a>,
}

/// A place where the SQL names a table or a view.
#[derive(Clone, Copy)]
pub struct Mention {
    pub relation: Relation,
    /// Whether the name refers to the table's late rows.
    pub is_late: bool,
    pub span: Span,
    /// No alias follows, so the query may refer to the relation by this name elsewhere too.
    pub is_own_alias: bool,
    /// The name is written as the system catalog shows it, and is not all of the relation's long name.
    pub is_cut: bool,
    /// The relation is outside `public`, and was found through the search path.
    pub is_searched: bool,
}

impl Mention {
    /// Whether the same words could come to mean another relation.
    pub fn is_abridged(&self) -> bool {
        self.is_cut || self.is_searched
    }
}

/// The statement's `$n` parameters: either their values, or their types while it is only being described.
#[derive(Clone)]
pub enum Parameters<'a> {
    Given(&'a [Parameter]),
    /// The parameters' types, as far as they are known yet. Each parameter is bound as a NULL.
    Inferred(Vec<Option<Type>>),
}

/// A bound query.
#[derive(Clone)]
pub struct Query {
    pub rel: Rel,
    pub names: Vec<String>,
    /// The select list. It is not yet projected in `rel`, so that a quoted literal can still take its type from a
    /// `UNION` or an `INSERT`.
    pub outputs: Vec<Expr>,
    pub order: Vec<SortKey>,
}

impl Query {
    pub fn columns(&self) -> Vec<Column> {
        self.names.iter().zip(&self.outputs).map(|(name, expr)| Column { name: name.clone(), ty: expr.ty }).collect()
    }

    /// Gives the first columns other names.
    pub fn rename(&mut self, names: &[String]) -> Result<()> {
        let (available, specified) = (self.names.len(), names.len());
        Condition::INVALID_COLUMN_REFERENCE.unless(
            specified <= available,
            format_args!("{specified} column names are given for {available} columns"),
        )?;
        self.names[..specified].clone_from_slice(names);
        Ok(())
    }
}

/// One level of query nesting: a `SELECT`, or another construct in which expressions are bound.
#[derive(Default)]
struct Level {
    scope: Scope,
    clause: Clause,
    /// The relations that stand for subqueries and for `now()`. Each has at most one row for each row of this level,
    /// and is left-joined where an expression needs it.
    attachments: Vec<Rel>,
    /// Each subquery's syntax with its bound value, so that a `GROUP BY` which repeats the subquery is recognized.
    subqueries: Vec<(ast::Expr, Expr)>,
    /// Expressions that have been bound, and will read attachments that are joined for an earlier clause.
    later_readers: Vec<Expr>,
    /// The name of each scalar subquery's column.
    subquery_names: Vec<(ast::Query, String)>,
    now: Option<Var>,
    aggregates: Vec<(Var, AggregateCall)>,
    /// The calls of `grouping()`, with their arguments.
    groupings: Vec<(Var, Vec<Expr>)>,
    windows: Vec<WindowUse>,
    /// The uses of parameters that a trial has met in windows' definitions. PostgreSQL comes to those last.
    uses_in_windows: Vec<usize>,
    named_windows: Vec<(String, ast::WindowSpec)>,
    /// A `generate_series` in the select list.
    series: Option<(Var, Op)>,
    /// The other set-returning functions in the select list.
    unnesting: Option<Unnesting>,
}

/// Where an expression stands, which decides what it may contain.
#[derive(Clone, Copy, Default, PartialEq)]
enum Clause {
    /// The select list, `DISTINCT ON` and `ORDER BY`.
    Output,
    Having,
    #[default]
    Other,
}

impl<'a> Binder<'a> {
    pub fn new(context: &'a Context<'a>, find: &'a Find<'a>, parameters: Parameters<'a>) -> Self {
        Self {
            context,
            find,
            search_path: SearchPath::default(),
            parameters,
            parameter_types: BTreeMap::new(),
            later_uses: BTreeMap::new(),
            quotes_parameters: false,
            settings_changed: 0,
            levels: Vec::new(),
            ctes: Vec::new(),
            long_cte_names: BTreeSet::new(),
            reads: BTreeSet::new(),
            mentions: Vec::new(),
            outer_names: RefCell::default(),
            written_at: u32::MAX,
            depth: 0,
            is_trying: false,
            is_policy: false,
            any_reader: None,
            is_formula: false,
            other_names: RefCell::default(),
            policy_subqueries: Vec::new(),
            policy_members: Default::default(),
            random_uuid: None,
            inlining: Default::default(),
        }
    }

    /// The name in the catalog that a [written one](crate::syntax::relation_name) stands for. It may be cut.
    pub fn resolve_name(&self, written: &str) -> Result<String> {
        crate::syntax::Names { catalog: self.context.catalog, path: &self.search_path, find: self.find }
            .existing(written)
    }

    /// The tables and views that the SQL named.
    pub fn into_reads(self) -> Vec<Relation> {
        self.reads.into_iter().collect()
    }

    fn level(&mut self) -> &mut Level {
        self.levels.last_mut().expect("expressions are bound inside a level")
    }

    /// Binds something in a new level with these columns.
    fn within<T>(&mut self, scope: Scope, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.levels.push(Level { scope, ..Level::default() });
        let bound = bind(self);
        self.levels.pop();
        bound
    }

    /// Runs `bind` one level deeper, within the limit on depth. Every recursion that the SQL text can drive must go
    /// through here.
    fn nested<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        check_depth(self.depth)?;
        self.depth += 1;
        let bound = bind(self);
        self.depth -= 1;
        bound
    }
}
