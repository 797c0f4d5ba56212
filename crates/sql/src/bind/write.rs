//! `INSERT`, `UPDATE` and `DELETE`, each as the query for the batch that it ingests.

use freshet_plan::{
    Comparison, Declared, Expr, Formula, JoinKind, KafkaSource, Op, Relation, SortKey, Table, TableSource, TopN, Type,
    Value,
};
use freshet_protocol::TableId;
use freshet_scalar as scalar;
use sqlparser::ast::{
    self, AssignmentTarget, ConflictTarget, FromTable, OnConflictAction, OnInsert, SetExpr, TableFactor, TableObject,
    UpdateTableFromKind,
};

use super::first_use::Taken;
use super::scope::Scope;
use super::{Binder, Query};
use crate::error::refuse;
use crate::rel::exprs::{
    as_literal, ascending, bigint, boolean, compare, if_else, is_null, not, null, or, reads_any, same,
};
use crate::rel::{Ids, Rel};
use crate::syntax::{identifier, name_parts, relation_name, whole_identifier};
use crate::{Condition, Error, Result};

/// The table to write to, a relation, and an expression over it for each of the table's columns.
pub type Batch = (TableId, Rel, Vec<Expr>);

/// What an `INSERT` needs beside its [`Batch`].
#[derive(Default)]
pub struct Insertion {
    /// As [`crate::Write::is_plain_insert`].
    pub is_plain_insert: bool,
    /// The order in which its rows replace each other, unless they are constants that stay as they were listed.
    pub order: Option<Vec<SortKey>>,
    /// As [`crate::Write::omitted`].
    pub omitted: Vec<usize>,
    /// As [`crate::Write::random`].
    pub random: Vec<usize>,
    /// As [`crate::Write::stamped`].
    pub stamped: Vec<usize>,
    /// As [`crate::Write::partly_stamped`].
    pub partly_stamped: Vec<usize>,
    /// As [`crate::Write::numbered`].
    pub numbered: Vec<usize>,
    /// As [`crate::Write::order`].
    pub shown_order: Vec<SortKey>,
}

/// Whether the statement says `ON CONFLICT DO UPDATE`.
pub fn updates_on_conflict(insert: &ast::Insert) -> bool {
    matches!(&insert.on, Some(OnInsert::OnConflict(ast::OnConflict { action: OnConflictAction::DoUpdate(_), .. })))
}

impl<'a> Binder<'a> {
    pub fn insert(&mut self, insert: &ast::Insert) -> Result<(Batch, Insertion)> {
        refuse(insert.output.is_some(), "OUTPUT")?;
        if insert.or.is_some() || insert.ignore || insert.replace_into || insert.overwrite {
            return Err(Error::unsupported("INSERT with OR, IGNORE, REPLACE or OVERWRITE").hint("Use ON CONFLICT."));
        }
        refuse(insert.partitioned.is_some() || !insert.after_columns.is_empty(), "INSERT with PARTITION")?;
        let keeps_first = insert.on.is_some() && !updates_on_conflict(insert);
        let TableObject::TableName(name) = &insert.table else { return Err(Error::unsupported(&insert.table)) };
        let source = match &insert.source {
            Some(source) => source,
            // It is `DEFAULT VALUES`.
            None => &crate::syntax::parse_query("VALUES (DEFAULT)")?,
        };
        let (id, table) = self.target(name)?;
        let mut targets = positions(table, insert.columns.iter())?;
        if targets.is_empty() {
            targets.extend(table.live_columns().map(|(at, _)| at));
        }
        let check = |width: usize| {
            let fits = width == targets.len() || insert.columns.is_empty() && width < targets.len();
            Condition::SYNTAX.unless(fits, format_args!("INSERT has {width} expressions for {} columns", targets.len()))
        };
        let is_plain_insert = insert.on.is_none() && table.key.is_some();
        let (replaces, mut is_listed) = (is_plain_insert && table.replaces_rows, false);
        let may_be_ignored = replaces && table.version_column.is_some();
        refuse(
            may_be_ignored && insert.returning.is_some(),
            "RETURNING without ON CONFLICT in a table with a version_column",
        )?;
        let shows_order = insert.returning.is_some() || !table.constraints.identities.is_empty();
        let is_written_out = matches!(*source.body, SetExpr::Values(_))
            && source.with.is_none()
            && source.limit_clause.is_none()
            && source.fetch.is_none();
        // A random default is drawn for each row of a `VALUES`, and follows the values that were written.
        let is_random = |at: &usize| table.constraints.defaults[at].reads(Formula::RANDOM_UUID);
        let (all_random, mut drawn) = (table.constraints.defaults.keys().copied().filter(is_random), Vec::new());
        let Query { rel, outputs, order, .. } = match &*source.body {
            SetExpr::Values(values) if is_written_out => {
                let rows = values.rows.iter().map(|row| {
                    check(row.len())?;
                    self.context.next_part();
                    drawn = all_random.clone().filter(|at| !targets[..row.len()].contains(at)).collect();
                    let mut row = self.values_row(row, |binder, at, value| binder.stored(value, table, targets[at]))?;
                    row.outputs.extend(drawn.iter().map(|at| self.default(table, *at)));
                    Ok(row)
                });
                let mut rows = rows.collect::<Result<Vec<_>>>()?;
                let is_constant =
                    |it: &Expr| as_literal(it).is_some() || as_literal(&scalar::fold(it.clone())).is_some();
                let needs_order = replaces || shows_order;
                is_listed = needs_order
                    && (rows.len() == 1
                        || insert.on.is_none() && rows.iter().flat_map(|row| &row.outputs).all(is_constant));
                let is_numbered = keeps_first || needs_order && !is_listed;
                for (row, position) in rows.iter_mut().zip(0..).filter(|_| is_numbered) {
                    row.outputs.push(bigint(position));
                }
                let mut query = self.values(rows)?;
                query.order.extend(query.outputs.pop_if(|_| is_numbered).map(ascending));
                query
            }
            _ => self.query(source)?,
        };
        let shown_order = if shows_order && !is_listed { order.clone() } else { Vec::new() };
        // A series or an array gives its rows an order that SQL does not promise.
        let mut order = if replaces && !is_written_out && source.order_by.is_none() { Vec::new() } else { order };
        check(outputs.len() - drawn.len())?;
        targets.truncate(outputs.len() - drawn.len());
        if !is_written_out {
            targets.iter().try_for_each(|at| check_not_generated(table, *at))?;
        }
        let is_omitted = |at: &usize| !targets.contains(at) && !table.is_generated(*at);
        let omitted = table.live_columns().map(|(at, _)| at).filter(is_omitted).collect();
        // The columns that all rows leave to their defaults, and those that only some do.
        let by_defaults = |columns: &mut dyn Iterator<Item = usize>| {
            let (mut in_all, mut in_some) = (Vec::new(), Vec::new());
            for at in columns {
                match (targets.iter().position(|it| *it == at), &*source.body) {
                    (None, _) => in_all.push(at),
                    (Some(position), SetExpr::Values(values)) => {
                        match values.rows.iter().filter(|row| is_default(&row[position])).count() {
                            0 => {}
                            count if count == values.rows.len() => in_all.push(at),
                            _ => in_some.push(at),
                        }
                    }
                    _ => {}
                }
            }
            (in_all, in_some)
        };
        let (stamped, partly_stamped) = by_defaults(&mut table.stamped_key_columns());
        let (all_numbered, partly_numbered) = by_defaults(&mut table.constraints.identities.keys().copied());
        let is_in_key = |at: &usize| table.key.iter().flatten().any(|it| it == at);
        let mixes_keys = insert.on.is_some() && partly_numbered.iter().any(is_in_key);
        refuse(mixes_keys, "ON CONFLICT where only some of the rows get a generated key")?;
        let (has_new_keys, numbered) = (all_numbered.iter().any(is_in_key), [all_numbered, partly_numbered].concat());
        let insertion = Insertion { is_plain_insert, numbered, shown_order, ..Insertion::default() };
        targets.extend(drawn);
        let random = Vec::from_iter(all_random.filter(|at| !targets.contains(at)));
        refuse(insert.on.is_some() && !random.is_empty(), "ON CONFLICT after a query whose rows get a random default")?;
        let mut row: Vec<Expr> = (0..table.columns.len()).map(|at| self.default(table, at)).collect();
        for (output, at) in outputs.into_iter().zip(targets) {
            self.note_stored(&output, table, at);
            row[at] = assign(output, table, at)?;
        }
        self.context.next_part();
        self.context.spell_row(table, &mut row);
        if let Some(at) = table.version_column.filter(|_| replaces) {
            order.insert(0, ascending(row[at].clone()));
        }
        match &insert.on {
            None if replaces => {
                let order = Some(order).filter(|_| !is_listed);
                Ok(((id, rel, row), Insertion { order, omitted, random, stamped, partly_stamped, ..insertion }))
            }
            None => Ok(((id, rel, row), Insertion { random, stamped, ..insertion })),
            Some(OnInsert::OnConflict(conflict)) => {
                // The clause may read them through `excluded`.
                for (at, formula) in &table.constraints.generated {
                    row[*at] = formula.expr.substitute(&|column, _| row[column].clone());
                }
                let alias = insert
                    .table_alias
                    .as_ref()
                    .map_or(self.context.catalog.split_name(&table.name).1.to_owned(), |alias| {
                        whole_identifier(&alias.alias)
                    });
                let plain = has_new_keys.then(|| (id, rel.clone(), row.clone()));
                let awaited = if has_new_keys { Vec::new() } else { awaiting_numbers(table, &insertion.numbered) };
                let batch = self.on_conflict((id, rel, row), order, (&alias, &awaited), conflict)?;
                // A generated key is meant to be new, so there is nothing for the clause to do.
                Ok((plain.unwrap_or(batch), Insertion { is_plain_insert: has_new_keys, ..insertion }))
            }
            Some(other) => Err(Error::unsupported(other)),
        }
    }

    /// Applies `ON CONFLICT`. `order` is that of the inserted rows, of which `DO NOTHING` keeps the first for each key.
    /// The `awaited` columns get their values only afterwards, so nothing here may depend on them.
    fn on_conflict(
        &mut self,
        (id, mut rel, row): Batch,
        mut order: Vec<SortKey>,
        (alias, awaited): (&str, &[usize]),
        conflict: &ast::OnConflict,
    ) -> Result<Batch> {
        let table = &self.context.catalog.tables[&id];
        let key = table.key.as_deref().unwrap_or_default();
        if let Some(ConflictTarget::Columns(columns)) = &conflict.conflict_target {
            let is_named = |at: &usize| columns.iter().any(|column| identifier(column) == table.columns[*at].name);
            let is_key = columns.len() == key.len() && key.iter().all(is_named);
            Condition::INVALID_COLUMN_REFERENCE.unless(is_key, "ON CONFLICT must name the table's primary key")?;
        }
        // A primary key's own name is not stored.
        if let Some(ConflictTarget::OnConstraint(name)) = &conflict.conflict_target
            && let Some(name) = name.0.last().and_then(|part| part.as_ident()).map(identifier)
        {
            let is_other =
                table.constraints.checks.contains_key(&name) || table.constraints.unenforced.contains_key(&name);
            Condition::INVALID_COLUMN_REFERENCE.unless(!is_other, "ON CONFLICT must name the table's primary key")?;
        }
        let does_nothing = matches!(conflict.action, OnConflictAction::DoNothing);
        if key.is_empty() {
            let message = format_args!("\"{}\" has no primary key for ON CONFLICT to go by", table.name);
            Condition::INVALID_COLUMN_REFERENCE.unless(does_nothing && conflict.conflict_target.is_none(), message)?;
            return Ok((id, rel, row));
        }
        if does_nothing {
            order.insert(0, ascending(not(is_invalid(table, &row, awaited))));
            let first = TopN::first(key.iter().map(|at| row[*at].clone()).collect(), order);
            rel = rel.then(Op::TopN(first), Vec::new());
        }
        let (mut new, existing) =
            (self.context.name_spelled(&mut rel, row), self.source(Op::Table(id), &table.columns)?);
        // Equal values may share a variable, and each of these needs its own.
        let own = Vec::from_iter(awaited.iter().map(|at| (self.context.var(new[*at].ty), new[*at].expr())));
        awaited.iter().zip(&own).for_each(|(at, (var, _))| new[*at] = *var);
        let unknown = Ids::from_iter(own.iter().map(|(var, _)| var.id));
        let rel = rel.map(own);
        let (old, mut changed) = (existing.rel.columns(), existing.outputs);
        let on = key.iter().map(|at| compare(new[*at].expr(), Comparison::Eq, old[*at].expr())).collect();
        // As in PostgreSQL, an invalid row fails the statement even if it meets another. So it is passed on as it is.
        let is_invalid = is_invalid(table, &Vec::from_iter(new.iter().map(|it| it.expr())), awaited);
        let (mut rel, is_new) =
            (rel.join(JoinKind::Left, existing.rel, on), or(vec![is_null(old[key[0]].expr()), is_invalid]));
        let scope = Scope::new(Some("excluded"), existing.names.clone(), &new).beside(Scope::new(
            Some(alias),
            existing.names,
            &old,
        ))?;
        self.within(scope.without_dropped(), |binder| {
            let mut is_changed = boolean(false);
            if let OnConflictAction::DoUpdate(update) = &conflict.action {
                let before = binder.context.uses_met();
                is_changed =
                    update.selection.as_ref().map_or(Ok(boolean(true)), |condition| binder.condition(condition))?;
                let after = binder.context.uses_met();
                binder.assign_all(&update.assignments, table, &mut changed, &new)?;
                binder.context.met_sooner(before, after);
            }
            // A column that is set to its own new number gets that as a new row's does.
            let computed = changed.iter().zip(&new).filter(|(value, new)| **value != new.expr()).map(|it| it.0);
            let reads_unknown = computed.chain([&is_changed]).any(|value| reads_any(value, &unknown))
                || binder.level().attachments.iter().any(|subquery| !subquery.free().is_disjoint(&unknown));
            refuse(reads_unknown, "computing anything from a generated id through excluded")?;
            binder.context.spell_row(table, &mut changed);
            if let Some(at) = table.version_column {
                is_changed = if_else(is_changed, is_not_older(&changed[at], old[at].expr()), boolean(false));
            }
            binder.attach(&mut rel, changed.iter().chain([&is_changed]))?;
            let row =
                new.iter().zip(changed).map(|(new, changed)| if_else(is_new.clone(), new.expr(), changed)).collect();
            Ok((id, rel.filter(vec![or(vec![is_new, is_changed])]), row))
        })
    }

    /// In a trial, notes that a value is for this column.
    fn note_stored(&self, value: &Expr, table: &Table, at: usize) {
        self.context.note_taken(value, Taken::Last);
        if table.columns[at].ty == Type::Text {
            self.context.note_taken(value, Taken::As(table.declared.get(&at).copied()));
        }
    }

    /// A column of the key may only be set to itself, or to its equal in the `excluded` row of an upsert.
    fn assign_all(
        &mut self,
        assignments: &[ast::Assignment],
        table: &Table,
        row: &mut [Expr],
        excluded: &[crate::rel::Var],
    ) -> Result<()> {
        let mut assigned = std::collections::BTreeSet::new();
        for ast::Assignment { target, value } in assignments {
            let AssignmentTarget::ColumnName(name) = target else { return Err(Error::unsupported("assigning a row")) };
            let at = positions(table, [name].into_iter())?[0];
            let message = format_args!("multiple assignments to same column \"{}\"", table.columns[at].name);
            Condition::SYNTAX.unless(assigned.insert(at), message)?;
            if table.key.iter().flatten().any(|key| *key == at) {
                let is_same = |value: Expr| value == row[at] || excluded.get(at).is_some_and(|it| it.expr() == value);
                if !is_default(value) && is_same(self.expr(value)?) {
                    continue;
                }
                return Err(
                    Error::unsupported("updating a primary key").hint("INSERT the new row and DELETE the old one.")
                );
            }
            let is_random = table.constraints.defaults.get(&at).is_some_and(|it| it.reads(Formula::RANDOM_UUID));
            refuse(is_random && is_default(value), "setting a column to its random DEFAULT")?;
            refuse(
                table.constraints.identities.contains_key(&at) && is_default(value),
                "setting an identity to DEFAULT",
            )?;
            row[at] = self.stored(value, table, at)?;
        }
        Ok(())
    }

    pub fn update(&mut self, update: &ast::Update) -> Result<Batch> {
        refuse(update.output.is_some() || update.limit.is_some(), "OUTPUT or LIMIT")?;
        refuse(update.or.is_some(), "UPDATE OR")?;
        let others = match &update.from {
            Some(UpdateTableFromKind::BeforeSet(others) | UpdateTableFromKind::AfterSet(others)) => &others[..],
            None => &[],
        };
        self.existing_rows(&update.table, others, update.selection.as_ref(), &update.assignments)
    }

    pub fn delete(&mut self, delete: &ast::Delete) -> Result<Batch> {
        refuse(delete.output.is_some() || delete.limit.is_some(), "OUTPUT or LIMIT")?;
        refuse(!delete.tables.is_empty(), "naming a table before FROM in DELETE")?;
        let (FromTable::WithFromKeyword(tables) | FromTable::WithoutKeyword(tables)) = &delete.from;
        let [table] = &tables[..] else { return Err(Error::unsupported("deleting from several tables")) };
        self.existing_rows(table, delete.using.as_deref().unwrap_or_default(), delete.selection.as_ref(), &[])
    }

    /// The rows of a keyed table that meet a condition, with the assignments made.
    fn existing_rows(
        &mut self,
        target: &ast::TableWithJoins,
        others: &[ast::TableWithJoins],
        condition: Option<&ast::Expr>,
        assignments: &[ast::Assignment],
    ) -> Result<Batch> {
        let (TableFactor::Table { name, args: None, .. }, []) = (&target.relation, &target.joins[..]) else {
            return Err(Error::unsupported("changing anything but a table"));
        };
        let (id, table) = self.target(name)?;
        let Some(key) = &table.key else {
            return Err(Error::unsupported(format_args!("changing rows of the append-only table \"{}\"", table.name))
                .hint("Only a table with a primary key has rows that can be updated or deleted."));
        };
        let (rel, scope) = self.tables(&[std::slice::from_ref(target), others].concat())?;
        let mut row: Vec<Expr> = table.columns.iter().map(|column| null(column.ty)).collect();
        for ((at, _), column) in table.live_columns().zip(&scope.columns) {
            row[at] = column.var.expr();
        }
        if let Some(TableSource::Kafka(KafkaSource { spelling: Some(at), .. })) = self.context.catalog.sources.get(&id)
        {
            row[*at] = rel.columns()[*at].expr();
        }
        self.within(scope, |binder| {
            let mut rel = binder.filter(rel, condition)?;
            if !others.is_empty() {
                // A row that joins with several is changed once.
                let partition = key.iter().map(|at| row[*at].clone()).collect();
                let first = TopN::first(partition, Vec::new());
                rel = rel.then(Op::TopN(first), Vec::new());
            }
            let version = table.version_column.map(|at| (at, row[at].clone()));
            binder.assign_all(assignments, table, &mut row, &[])?;
            binder.context.spell_row(table, &mut row);
            binder.attach(&mut rel, &row)?;
            if let Some((at, old)) = version.filter(|(at, old)| row[*at] != *old) {
                rel = rel.filter(vec![is_not_older(&row[at], old)]);
            }
            Ok((id, rel, row))
        })
    }

    pub(super) fn target(&self, name: &ast::ObjectName) -> Result<(TableId, &'a Table)> {
        let name = self.resolve_name(&relation_name(name)?)?;
        match (self.find)(self.context.catalog.whole_name(&name)) {
            Some(Relation::Table(id)) => Ok((id, &self.context.catalog.tables[&id])),
            Some(Relation::View(_)) => {
                Err(Condition::WRONG_OBJECT_TYPE.error(format!("cannot change view \"{name}\"")))
            }
            None => Err(Condition::UNDEFINED_TABLE.error(format!("relation \"{name}\" does not exist"))),
        }
    }

    /// A value of a column's default. It is NULL if the column has none.
    fn default(&self, table: &Table, at: usize) -> Expr {
        let Some(default) = table.constraints.defaults.get(&at) else { return null(table.columns[at].ty) };
        let input = |input, ty| match self.context.environment {
            Some(session) if input == Formula::NOW => {
                let time = session.statement_time.filter(|_| default.reads_statement_time()).unwrap_or(session.now);
                Expr::literal(Value::Int(time.0), ty)
            }
            Some(session) => Expr::literal((session.random_uuid)(), ty),
            None => null(ty),
        };
        let inputs = [input(Formula::NOW, Type::TimestampTz), input(Formula::RANDOM_UUID, Type::Uuid)];
        scalar::fold(default.expr.substitute(&|input, _| inputs[input].clone()))
    }

    /// A value for a table's column.
    fn stored(&mut self, value: &ast::Expr, table: &Table, at: usize) -> Result<Expr> {
        match value {
            _ if is_default(value) => Ok(self.default(table, at)),
            _ => {
                check_not_generated(table, at)?;
                let typed = self.expr_near(value, table.columns[at].ty)?;
                self.note_stored(&typed, table, at);
                if self.later_use(value).is_some() {
                    return assign(typed, table, at);
                }
                // The type that a parameter has elsewhere in the statement may hold less of it than this column.
                let exact = self.quoted(value).and_then(|quoted| assign(quoted, table, at).ok());
                exact.map_or_else(|| assign(typed, table, at), Ok)
            }
        }
    }
}

/// Whether a row with the `new` version may replace one with the `old`. A NULL passes, so that it is refused as such.
fn is_not_older(new: &Expr, old: Expr) -> Expr {
    crate::rel::exprs::coalesce(compare(new.clone(), Comparison::GtEq, old), boolean(true))
}

/// The `numbered` columns, and those that are generated from them.
fn awaiting_numbers(table: &Table, numbered: &[usize]) -> Vec<usize> {
    let generated = table.constraints.generated.iter().filter(|(_, it)| numbered.iter().any(|at| it.reads(*at)));
    numbered.iter().chain(generated.map(|(at, _)| at)).copied().collect()
}

/// Whether a row is sure to break a `NOT NULL` or a check of its table. Its `awaited` columns have no values yet.
fn is_invalid(table: &Table, row: &[Expr], awaited: &[usize]) -> Expr {
    let breaks = |check: &Formula| same(check.expr.substitute(&|column, _| row[column].clone()), boolean(false));
    let missing = table.required.iter().filter(|at| !awaited.contains(at)).map(|at| is_null(row[*at].clone()));
    let checks = table.constraints.checks.values().filter(|check| !awaited.iter().any(|at| check.reads(*at)));
    or(missing.chain(checks.map(breaks)).collect())
}

fn is_default(value: &ast::Expr) -> bool {
    matches!(value, ast::Expr::Identifier(word) if word.quote_style.is_none() && identifier(word) == "default")
}

fn check_not_generated(table: &Table, at: usize) -> Result<()> {
    let message = format_args!("column \"{}\" is generated, so it can only be set to DEFAULT", table.columns[at].name);
    let is_always = table.constraints.identities.get(&at).is_some_and(|identity| identity.is_always);
    Condition::GENERATED_ALWAYS.unless(!table.is_generated(at) && !is_always, message)
}

pub(super) fn assign(value: Expr, table: &Table, at: usize) -> Result<Expr> {
    let column = &table.columns[at];
    let assigned = scalar::assign(value, column.ty).map_err(Error::from);
    let named = |error: Error| Error { message: format!("column \"{}\": {}", column.name, error.message), ..error };
    let assigned = assigned.map_err(named)?;
    match table.declared.get(&at) {
        Some(Declared::Char(_)) => Ok(super::padding::trimmed(super::padding::without_length(assigned))),
        Some(Declared::Varchar(Some(length))) => Ok(super::padding::sized("fitted", assigned, *length)),
        Some(Declared::Places(places)) if matches!(column.ty, Type::Array(_)) => {
            Ok(super::padding::sized("items with places", assigned, (*places).into()))
        }
        Some(Declared::Places(places)) => super::literal::round_seconds(assigned, (*places).into()),
        Some(Declared::Name) => Ok(super::padding::as_name(assigned)),
        _ => Ok(assigned),
    }
}

fn positions<'a>(table: &Table, names: impl Iterator<Item = &'a ast::ObjectName>) -> Result<Vec<usize>> {
    let mut positions = Vec::new();
    for name in names.map(|name| name_parts(name).join(".")) {
        let Some(at) = table.columns.iter().position(|column| column.name == name) else {
            return Err(Condition::UNDEFINED_COLUMN
                .error(format!("column \"{name}\" of relation \"{}\" does not exist", table.name)));
        };
        Condition::DUPLICATE_COLUMN
            .unless(!positions.contains(&at), format_args!("column \"{name}\" specified more than once"))?;
        positions.push(at);
    }
    Ok(positions)
}
