//! Plans the statements that leave the catalog as it is.

use freshet_plan::{Expr, Relation, SortKey};
use freshet_protocol::work::Operation;
use freshet_scalar::text::{quote_identifier, quote_literal};
use sqlparser::ast;

use crate::bind::{Binder, Insertion, Query, updates_on_conflict};
use crate::error::refuse;
use crate::explain::explain;
use crate::optimize::{optimize, optimize_query};
use crate::rel::Context;
use crate::rel::exprs::intern;
use crate::syntax::{Syntax, name_parts, parse_query};
use crate::{Command, Condition, Error, Explain, RepeatedKeys, Result, Returning, Select, Write};

pub fn plan(context: &Context, binder: &mut Binder, syntax: &Syntax) -> Result<Command> {
    let command = command(context, binder, syntax)?;
    // `set_config` acts while it is bound, so each call must be one that is certain to run.
    let is_uncertain = binder.settings_changed > 0 && binder.settings_changed != certain_set_configs(syntax);
    refuse(is_uncertain, "a set_config that may not be called")?;
    Ok(command)
}

/// How many calls of `set_config` are in the select list of a query that has exactly one row, and under no condition.
fn certain_set_configs(syntax: &Syntax) -> usize {
    fn within(expr: &ast::Expr) -> usize {
        use ast::Expr as E;
        match expr {
            E::Function(call) => usize::from(name_parts(&call.name).last().is_some_and(|name| name == "set_config")),
            E::Nested(expr) | E::Cast { expr, .. } | E::IsNull(expr) | E::IsNotNull(expr) => within(expr),
            E::BinaryOp { op: ast::BinaryOperator::And | ast::BinaryOperator::Or, .. } => 0,
            E::BinaryOp { left, right, .. } => within(left) + within(right),
            _ => 0,
        }
    }
    let Syntax::Query(query) = syntax else { return 0 };
    let ast::SetExpr::Select(select) = &*query.body else { return 0 };
    let is_limited = query.limit_clause.is_some() || query.fetch.is_some();
    if is_limited || !select.from.is_empty() || select.selection.is_some() || select.having.is_some() {
        return 0;
    }
    let calls = |item: &ast::SelectItem| match item {
        ast::SelectItem::UnnamedExpr(expr) | ast::SelectItem::ExprWithAlias { expr, .. } => within(expr),
        _ => 0,
    };
    select.projection.iter().map(calls).sum()
}

fn command(context: &Context, binder: &mut Binder, syntax: &Syntax) -> Result<Command> {
    let catalog = context.catalog;
    let write = |binder: &mut Binder, ((table, rel, mut row), insertion), operation| {
        let Insertion { is_plain_insert, order, omitted, random, stamped, partly_stamped, numbered, shown_order } =
            insertion;
        let repeated_keys = match (syntax, order) {
            (Syntax::Insert(insert), _) if updates_on_conflict(insert) => RepeatedKeys::Refused,
            (_, Some(order)) => RepeatedKeys::ByOrder(by_columns(order, &mut row)),
            (_, None) => RepeatedKeys::LastWins,
        };
        let (order, returning) = (by_columns(shown_order, &mut row), binder.returning(syntax, table)?);
        let plan = optimize(context, rel, row)?.plan;
        let now = context.environment.map(|session| session.now).unwrap_or_default();
        Ok(Command::Write(Write {
            table,
            operation,
            plan,
            repeated_keys,
            is_plain_insert,
            omitted,
            random,
            stamped,
            partly_stamped,
            now,
            numbered,
            order,
            returning,
            is_lock: false,
        }))
    };
    let explained = |query: Query| {
        let shown = query.outputs.len();
        let plan = optimize_query(context, query.rel, query.outputs, shown)?.plan;
        Ok(Command::Explain(Explain::Text(explain(catalog, &plan))))
    };
    match syntax {
        Syntax::CreateTable(_) | Syntax::CreateView(_) | Syntax::CreateIndex(_) | Syntax::Drop(_) => {
            Ok(Command::Define)
        }
        Syntax::SetViewOptions(_) | Syntax::AlterPool(_) | Syntax::Resume(..) => Ok(Command::Define),
        Syntax::Alter(_) | Syntax::Truncate(..) => Ok(Command::Define),
        Syntax::Policy(_)
        | Syntax::Function(_)
        | Syntax::Sink(_)
        | Syntax::Source(_)
        | Syntax::Import(_)
        | Syntax::Schema(_)
        | Syntax::Comment(..)
        | Syntax::Grant(_) => Ok(Command::Define),
        Syntax::Query(query) if let Some((table, mut row, shown)) = binder.locking(query)? => {
            let columns = shown.columns();
            let values = shown.outputs.into_iter().map(|it| (it.ty, intern(&mut row, it)));
            let values = values.map(|(ty, at)| Expr::column(at, ty)).collect();
            let (order, returning) = (by_columns(shown.order, &mut row), Some(Returning { columns, values }));
            let plan = optimize(context, shown.rel, row)?.plan;
            Ok(Command::Write(Write {
                plan,
                order,
                returning,
                is_lock: true,
                ..Write::of_given_rows(table, Vec::new())
            }))
        }
        Syntax::Query(query) => {
            let query = binder.query(query)?;
            select(context, binder.in_listed_order(query)).map(Command::Select)
        }
        Syntax::Insert(insert) => binder.insert(insert).and_then(|bound| write(binder, bound, Operation::Insert)),
        Syntax::Update(update) => {
            binder.update(update).and_then(|batch| write(binder, (batch, Insertion::default()), Operation::Insert))
        }
        Syntax::Delete(delete) => {
            binder.delete(delete).and_then(|batch| write(binder, (batch, Insertion::default()), Operation::Delete))
        }
        Syntax::ExplainQuery(query) => explained(binder.query(query)?),
        Syntax::ExplainView { name, analyze } => match catalog.find(catalog.whole_name(&binder.resolve_name(name)?)) {
            Some(Relation::View(id)) if catalog.views[&id].materialized.is_some() => {
                Ok(Command::Explain(if *analyze { Explain::Analysis(id) } else { Explain::View(id) }))
            }
            Some(Relation::View(_)) if *analyze => {
                Err(Error::unsupported("EXPLAIN ANALYZE of anything but a materialized view"))
            }
            Some(Relation::View(id)) => explained(binder.view_query(&catalog.views[&id])?),
            _ => {
                Err(Condition::UNDEFINED_TABLE.error(format!("view \"{}\" does not exist", binder.resolve_name(name)?)))
            }
        },
        Syntax::Show(name) if name == "sinks" => Ok(Command::ShowSinks),
        Syntax::Show(name) => {
            select(context, binder.query(&*parse_query(&show(context, name)?)?)?).map(Command::Select)
        }
        Syntax::ShowCreate(name) => {
            let query = show_create(context, catalog.whole_name(&binder.resolve_name(name)?))?;
            select(context, binder.query(&*parse_query(&query)?)?).map(Command::Select)
        }
        Syntax::Control(..) => Ok(Command::Nothing),
    }
}

/// The query that `SHOW CREATE` stands for. Like the system catalog, it knows only what the session may read or write.
fn show_create(context: &Context, name: &str) -> Result<String> {
    let session = context.environment.expect("a statement has a session");
    let Some(relation) = context.catalog.find(name).filter(|_| (session.may_read)(name) || (session.may_write)(name))
    else {
        return Err(Condition::UNDEFINED_TABLE.error(format!("relation \"{name}\" does not exist")));
    };
    let sql = crate::show_create::create_statement(context.catalog, relation, !session.reader.obeys_policies());
    Ok(format!("SELECT {} AS name, {} AS create_sql", quote_literal(name), quote_literal(&sql)))
}

/// The query that `SHOW name` stands for.
fn show(context: &Context, name: &str) -> Result<String> {
    let relations = |kinds: &str| {
        format!(
            "SELECT concat(nullif(relnamespace::regnamespace::text, 'public') || '.', relname) AS name,
                 CASE relkind WHEN 'r' THEN 'table' WHEN 'v' THEN 'view' ELSE 'materialized view' END AS kind
             FROM pg_catalog.pg_class WHERE relkind IN ({kinds}) ORDER BY name"
        )
    };
    Ok(match name {
        "all" => "SELECT name, setting, short_desc AS description FROM pg_catalog.pg_settings ORDER BY lower(name)"
            .to_owned(),
        "tables" => relations("'r', 'v', 'm'"),
        // Their options name hosts and users, so only administrators see them.
        "sources" => {
            let is_hidden = context.environment.expect("a statement has a session").reader.obeys_policies();
            let sources = context.catalog.named_sources.iter().filter(|_| !is_hidden);
            let options =
                sources.flat_map(|(name, options)| options.iter().map(move |(option, value)| [name, option, value]));
            let rows = options.map(|row| format!(", ({})", row.map(|text| quote_literal(text)).join(", ")));
            format!(
                "SELECT * FROM (VALUES ('', '', ''){}) s (name, option, value) WHERE option <> '' ORDER BY 1, 2",
                Vec::from_iter(rows).concat()
            )
        }
        "functions" => crate::show_create::functions(context),
        "views" => relations("'v', 'm'"),
        _ => {
            let settings = context.environment.expect("a statement has a session").settings.borrow();
            let (name, value) = settings.get(name)?;
            format!("SELECT {} AS {}", quote_literal(value), quote_identifier(name))
        }
    })
}

fn select(context: &Context, query: Query) -> Result<Select> {
    let columns = query.columns();
    let Query { rel, mut outputs, order, .. } = query;
    let order = by_columns(order, &mut outputs);
    let plan = optimize_query(context, rel, outputs, columns.len())?.plan;
    Ok(Select { plan, columns, order })
}

/// The same order by columns of `outputs`, to which it adds those that are missing.
fn by_columns(order: Vec<SortKey>, outputs: &mut Vec<Expr>) -> Vec<SortKey> {
    let as_column = |key: SortKey| {
        let ty = key.expr.ty;
        SortKey { expr: Expr::column(intern(outputs, key.expr), ty), ..key }
    };
    order.into_iter().map(as_column).collect()
}
