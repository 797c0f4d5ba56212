//! A write to the row of one key, as expressions over that row.
//!
//! It is bound as any statement is, but not planned. So a caller who has the rows of many such statements can apply them in
//! order, at a small part of the cost of a dataflow for each.

use std::collections::BTreeMap;

use freshet_plan::{Catalog, Expr, JoinKind, Op, Table, TopN, Type, Value};
use freshet_protocol::work::Operation;
use freshet_protocol::{TableId, Timestamp};
use freshet_scalar::{self as scalar, fold};

use crate::bind::{Binder, Insertion, Parameters};
use crate::limits::on_large_stack;
use crate::rel::exprs::{and, args, as_literal, equalities, size};
use crate::rel::{Context, Rel};
use crate::syntax::{Syntax, parse_statement};
use crate::{Environment, Parameter, Statement};

/// The most nodes in one expression, and in those of all statements that are bound together.
const EXPR_NODES_MAX: usize = 500;
const NODES_MAX: usize = 250_000;

/// What all writes of one run have in common.
#[derive(Clone, PartialEq)]
pub struct RunKind {
    pub table: TableId,
    pub operation: Operation,
    /// Whether they depend on the rows of their keys, as all but a plain `INSERT` do.
    pub reads_rows: bool,
    /// As [`crate::Write::numbered`].
    pub numbered: Vec<usize>,
}

/// An `INSERT` of one row, or an `UPDATE` or a `DELETE` whose condition gives the whole key.
pub struct RowWrite {
    pub kind: RunKind,
    /// It is empty unless it reads the key's row.
    pub key: Vec<Value>,
    /// Whether it also applies if the key has no row, whose columns are then NULL.
    is_insert: bool,
    /// These read the table's columns, and `now()` as one more.
    condition: Expr,
    pub row: Vec<Expr>,
}

impl RowWrite {
    /// The row that it writes or deletes, if any, where its key has the `old` one.
    pub fn apply(&self, old: Option<&[Value]>, now: Timestamp) -> scalar::Result<Option<Vec<Value>>> {
        let input = |at: usize, ty| match old {
            _ if at == self.row.len() => Expr::literal(Value::Int(now.0), ty),
            old => Expr::literal(old.map_or(Value::Null, |row| row[at].clone()), ty),
        };
        let value = |expr: &Expr| value_of(&fold(expr.substitute(&input)));
        if old.is_none() && !self.is_insert || value(&self.condition)? != Value::Bool(true) {
            return Ok(None);
        }
        self.row.iter().map(value).collect::<scalar::Result<_>>().map(Some)
    }
}

fn value_of(constant: &Expr) -> scalar::Result<Value> {
    as_literal(constant).cloned().map_or_else(|| scalar::constant(constant), Ok)
}

impl Environment<'_> {
    /// Binds the first statements, for as long as they are such writes, all of one kind.
    pub fn bind_row_writes(&self, catalog: &Catalog, statements: &[(Statement, Vec<Parameter>)]) -> Vec<RowWrite> {
        let zone = self.settings.borrow().time_zone();
        let bind_all = || {
            let (mut writes, mut nodes) = (Vec::<RowWrite>::new(), 0);
            for same in statements.chunk_by(|first, second| first.0.sql() == second.0.sql()) {
                let Ok(syntax) = parse_statement(same[0].0.sql()) else { break };
                for (statement, parameters) in same {
                    let Some(write) = self.bind_row_write(catalog, (statement, &syntax), parameters) else {
                        return writes;
                    };
                    nodes += write.row.iter().chain([&write.condition]).map(size).sum::<usize>();
                    if nodes > NODES_MAX || writes.first().is_some_and(|first| first.kind != write.kind) {
                        return writes;
                    }
                    writes.push(write);
                }
            }
            writes
        };
        on_large_stack(|| scalar::in_time_zone(&zone, bind_all))
    }

    fn bind_row_write(
        &self,
        catalog: &Catalog,
        (statement, syntax): (&Statement, &Syntax),
        parameters: &[Parameter],
    ) -> Option<RowWrite> {
        freshet_limits::interruption_point();
        let (mut context, find) = (Context::new(catalog), |name: &str| catalog.find(name));
        (context.environment, context.reader) = (Some(self), Some(self.reader));
        let mut binder = Binder::new(&context, &find, Parameters::Given(parameters));
        binder.search_path = self.settings.borrow().search_path();
        let bind = |binder: &mut Binder| {
            Ok(match syntax {
                Syntax::Insert(insert) => Some((binder.insert(insert)?, Operation::Insert)),
                Syntax::Update(update) => Some(((binder.update(update)?, Insertion::default()), Operation::Insert)),
                Syntax::Delete(delete) => Some(((binder.delete(delete)?, Insertion::default()), Operation::Delete)),
                _ => None,
            })
        };
        let (((id, rel, row), insertion), operation) =
            binder.with_settled_parameters(statement.sql(), syntax, bind).ok()??;
        let is_unusual = binder.settings_changed > 0 || context.asks_for_types.get() || self.reads_statement_time.get();
        // A plain view leaves no trace in `rel`.
        let names_others = binder.into_reads().iter().any(|it| *it != freshet_plan::Relation::Table(id));
        let Insertion { omitted, random, stamped, partly_stamped, numbered, .. } = insertion;
        let needs_checks = [omitted, random, stamped, partly_stamped].iter().any(|columns| !columns.is_empty());
        if is_unusual || names_others || needs_checks || statement.has_returning() {
            return None;
        }
        let (table, values, conditions) = (&catalog.tables[&id], BTreeMap::new(), Vec::new());
        let mut flat = Flat { id, table, now: self.now, values, conditions, has_table: false, upsert_on: None };
        flat.add(&rel)?;
        let row: Vec<Expr> = row.iter().map(|it| flat.inline(it)).collect::<Option<_>>()?;
        let (is_insert, reads_rows) = (matches!(syntax, Syntax::Insert(_)), flat.has_table);
        let key_columns = || table.key.iter().flatten().copied();
        let key = match (syntax, &flat.upsert_on) {
            (Syntax::Insert(insert), None) => {
                // A key from `now()` has rules of its own.
                let is_plain =
                    insert.on.is_none() && !reads_rows && key_columns().all(|at| row[at].columns().is_empty());
                is_plain.then(Vec::new)?
            }
            (Syntax::Insert(insert), Some(on)) if insert.on.is_some() && numbered.is_empty() => {
                key_columns().map(|at| key_value(on, at, table)).collect::<Option<_>>()?
            }
            (_, None) => key_columns().map(|at| key_value(&flat.conditions, at, table)).collect::<Option<_>>()?,
            (_, Some(_)) => return None,
        };
        let kind = RunKind { table: id, operation, reads_rows, numbered };
        Some(RowWrite { kind, key, is_insert, row, condition: fold(and(flat.conditions)) })
    }
}

/// A relation that has at most one row for each of the table's.
struct Flat<'a> {
    id: TableId,
    table: &'a Table,
    now: Timestamp,
    /// By variable.
    values: BTreeMap<usize, Expr>,
    conditions: Vec<Expr>,
    has_table: bool,
    /// By which an inserted row meets the stored one.
    upsert_on: Option<Vec<Expr>>,
}

impl Flat<'_> {
    fn add(&mut self, rel: &Rel) -> Option<()> {
        rel.inputs.first().map_or(Some(()), |input| self.add(input))?;
        let vars = rel.defines.iter();
        let values: Vec<Expr> = match (&rel.op, &rel.inputs[..]) {
            (Op::Values(rows), _) if let [row] = &rows[..] => {
                vars.zip(row).map(|(var, value)| Expr::literal(value.clone(), var.ty)).collect()
            }
            (Op::Table(id), _) if *id == self.id && !self.has_table => {
                self.has_table = true;
                vars.enumerate().map(|(at, var)| Expr::column(at, var.ty)).collect()
            }
            (Op::Now, _) => vec![Expr::column(self.table.columns.len(), Type::TimestampTz)],
            (Op::Project(exprs), _) => exprs.iter().map(|it| self.inline(it)).collect::<Option<_>>()?,
            (Op::Filter(_), _) => return self.conjuncts(rel).map(|all| self.conditions.extend(all)),
            (Op::TopN(top), _) if *top == TopN::first(top.partition.clone(), top.order.clone()) => {
                return (!self.has_table).then_some(());
            }
            (Op::Join(join), [_, right])
                if right.op == Op::Now
                    && join.condition.is_none()
                    && matches!(join.kind, JoinKind::Inner | JoinKind::Left) =>
            {
                return self.add(right);
            }
            (Op::Join(join), [_, right]) if join.kind == JoinKind::Left && matches!(right.op, Op::Table(_)) => {
                self.add(right)?;
                return self.conjuncts(rel).map(|all| self.upsert_on = Some(all));
            }
            _ => return None,
        };
        self.values.extend(rel.defines.iter().map(|var| var.id).zip(values));
        Some(())
    }

    fn conjuncts(&self, rel: &Rel) -> Option<Vec<Expr>> {
        rel.conjuncts().iter().map(|it| self.inline(it)).collect()
    }

    /// The expression over the table's columns. It is `None` if it fails for every row, since it would then no longer
    /// fail where it is not used.
    fn inline(&self, expr: &Expr) -> Option<Expr> {
        let mut nodes = Some(size(expr));
        expr.for_each_column(&mut |id, _| nodes = nodes.zip(self.values.get(&id)).map(|(sum, it)| sum + size(it) - 1));
        nodes.filter(|nodes| *nodes <= EXPR_NODES_MAX)?;
        let inlined = fold(expr.substitute(&|id, _| self.values[&id].clone()));
        if inlined.columns().iter().all(|at| *at == self.table.columns.len()) {
            value_of(&inlined.substitute(&|_, ty| Expr::literal(Value::Int(self.now.0), ty))).ok()?;
        }
        Some(inlined)
    }
}

/// The only value of a column for which these conditions can be true.
fn key_value(conditions: &[Expr], at: usize, table: &Table) -> Option<Value> {
    let ty = table.columns[at].ty;
    let is_column = |side: &Expr| match freshet_rows::lookup::column_of(side) {
        Some(column) => {
            column == at && ty.has_one_form() && (args(side).is_empty() || matches!(ty, Type::Int2 | Type::Int4))
        }
        None => false,
    };
    let equality =
        conditions.iter().flat_map(equalities).find(|it| is_column(it.left) && as_literal(it.right).is_some())?;
    value_of(&scalar::assign(equality.right.clone(), ty).ok()?).ok().filter(|value| *value != Value::Null)
}
