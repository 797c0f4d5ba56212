//! The statements that both write rows and give some: a write with `RETURNING`, and `SELECT .. FOR UPDATE`.

use freshet_plan::{Column, Expr, KafkaSource, Relation, TableSource, Type};
use freshet_protocol::TableId;
use freshet_scalar as scalar;
use sqlparser::ast::{self, FromTable, Ident, SelectItem, SetExpr, TableFactor, UpdateTableFromKind};

use super::scope::Scope;
use super::{Binder, Query};
use crate::error::refuse;
use crate::rel::exprs::null;
use crate::syntax::event_time::is_emit_clause;
use crate::syntax::{Syntax, own_name, whole_identifier};
use crate::{Condition, Error, Result, Returning};

impl Binder<'_> {
    /// Binds the `RETURNING` of a write to this table, if it has one.
    pub fn returning(&mut self, syntax: &Syntax, id: TableId) -> Result<Option<Returning>> {
        let Some(items) = syntax.returning() else { return Ok(None) };
        let (table, mut reads_others) = (&self.context.catalog.tables[&id], false);
        let alias = match syntax {
            Syntax::Insert(insert) => insert.table_alias.as_ref().map(|it| whole_identifier(&it.alias)),
            Syntax::Update(update) => {
                reads_others =
                    matches!(&update.from, Some(UpdateTableFromKind::BeforeSet(_) | UpdateTableFromKind::AfterSet(_)));
                name_in_query(&update.table.relation)
            }
            Syntax::Delete(delete) => {
                let (FromTable::WithFromKeyword(tables) | FromTable::WithoutKeyword(tables)) = &delete.from;
                reads_others = delete.using.is_some();
                name_in_query(&tables[0].relation)
            }
            _ => unreachable!("only a write has RETURNING"),
        };
        let of_others = || Error::unsupported("RETURNING anything of the other tables in FROM or USING");
        if reads_others && items.iter().any(|item| matches!(item, SelectItem::Wildcard(_))) {
            return Err(of_others().hint("Put the table's name before the *."));
        }
        let vars = Vec::from_iter(table.columns.iter().map(|column| self.context.var(column.ty)));
        self.context.declare(Relation::Table(id), &vars);
        let alias = alias.unwrap_or_else(|| self.context.catalog.split_name(&table.name).1.to_owned());
        let scope = Scope::new(Some(&alias), table.columns.iter().map(|column| column.name.clone()), &vars);
        self.context.next_part();
        let bound = self.within(scope.without_dropped(), |binder| {
            let bound = binder.select_list(items)?;
            refuse(!binder.level().attachments.is_empty(), "a subquery or the time in RETURNING")?;
            Ok(bound)
        });
        let is_unknown =
            |error: &Error| [Condition::UNDEFINED_COLUMN, Condition::UNDEFINED_TABLE].contains(&error.condition);
        let (names, values) =
            bound.map_err(|error| if reads_others && is_unknown(&error) { of_others() } else { error })?;
        refuse(values.iter().any(|value| value.ty == Type::NamedOid), "the name of an object in RETURNING")?;
        let columns = names.into_iter().zip(&values).map(|(name, value)| Column { name, ty: value.ty }).collect();
        let position = |id| vars.iter().position(|var| var.id == id).expect("only the table is in scope");
        let values = Vec::from_iter(values.into_iter().map(|value| scalar::fold(value.remap(&position))));
        values.iter().try_for_each(scalar::check_constants)?;
        Ok(Some(Returning { columns, values }))
    }

    /// For a query with `FOR UPDATE` or `FOR SHARE`: the table whose rows it locks, those rows, and what it shows of them.
    pub fn locking(&mut self, query: &ast::Query) -> Result<Option<(TableId, Vec<Expr>, Query)>> {
        let Some(lock) = query.locks.first().filter(|_| !query.locks.iter().any(is_emit_clause)) else {
            return Ok(None);
        };
        if lock.nonblock == Some(ast::NonBlock::SkipLocked) {
            return Err(
                Error::unsupported("SKIP LOCKED").hint("Claim the rows with an UPDATE .. RETURNING of their state.")
            );
        }
        let mut plain = ast::Query { locks: Vec::new(), ..query.clone() };
        let select = match &mut *plain.body {
            SetExpr::Select(select) if query.with.is_none() && query.locks.len() == 1 => select,
            _ => return Err(Error::unsupported("locking rows with WITH, a set operation or several locking clauses")),
        };
        let is_grouped = select.having.is_some()
            || !matches!(&select.group_by, ast::GroupByExpr::Expressions(keys, _) if keys.is_empty());
        refuse(is_grouped || select.distinct.is_some(), "locking rows with DISTINCT, GROUP BY or HAVING")?;
        let factors =
            select.from.iter().flat_map(|it| [&it.relation].into_iter().chain(it.joins.iter().map(|it| &it.relation)));
        let chosen = factors.filter(|it| lock.of.as_ref().is_none_or(|name| name_in_query(it) == Some(own_name(name))));
        let (name, factor) = match Vec::from_iter(chosen)[..] {
            [factor @ TableFactor::Table { name, alias, args: None, version: None, .. }]
                if alias.as_ref().is_none_or(|alias| alias.columns.is_empty()) =>
            {
                (name, factor)
            }
            _ => {
                return Err(Error::unsupported("locking the rows of anything but one table")
                    .hint("Name it after FOR UPDATE OF."));
            }
        };
        let (id, table) = self.target(name)?;
        let is_spelled = matches!(
            self.context.catalog.sources.get(&id),
            Some(TableSource::Kafka(KafkaSource { spelling: Some(_), .. }))
        );
        refuse(
            table.key.is_none() || is_spelled,
            "locking rows of an append-only table, or of one that Kafka's keys name",
        )?;
        let qualifier = Ident::with_quote('"', name_in_query(factor).expect("it is a table"));
        for (_, column) in table.live_columns() {
            let expr = ast::Expr::CompoundIdentifier(vec![qualifier.clone(), Ident::with_quote('"', &column.name)]);
            // No name can be written that means these.
            select.projection.push(SelectItem::ExprWithAlias { expr, alias: Ident::with_quote('"', "") });
        }
        let mut shown = self.query(&plain)?;
        let width = shown.outputs.len() - table.live_columns().count();
        let mut row = Vec::from_iter(table.columns.iter().map(|column| null(column.ty)));
        table.live_columns().zip(shown.outputs.drain(width..)).for_each(|((at, _), value)| row[at] = value);
        self.context.spell_row(table, &mut row);
        shown.names.truncate(width);
        Ok(Some((id, row, shown)))
    }
}

/// The name by which a statement knows a table that it lists.
fn name_in_query(factor: &TableFactor) -> Option<String> {
    let TableFactor::Table { name, alias, .. } = factor else { return None };
    Some(alias.as_ref().map_or_else(|| own_name(name), |alias| whole_identifier(&alias.name)))
}
