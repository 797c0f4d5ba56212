//! Finds the tables, columns and keys that `IMPORT FOREIGN SCHEMA` and `CREATE TABLE (*)` stand for.

use std::time::Duration;

use freshet_plan::{PostgresSource, Type};
use freshet_sql::ForeignTable;
use tokio::time::timeout;

use super::admit::refused_by;
use super::connection::{Connection, literal, name};
use super::given;
use super::inspect::{Refusal, Relation, check_column, check_table, trees};
use super::slot::Slot;
use crate::{Context, UNREACHABLE, refusal};

const ANSWER_WAIT_MAX: Duration = Duration::from_secs(30);

type Described = (Vec<ForeignTable>, Vec<String>);

/// Describes the tables that are listed in `only`, and fails if one can't be followed. Without a list, it describes those
/// of the schema that can, and has a notice for each of the others.
pub(crate) async fn describe(
    context: &Context,
    source: &PostgresSource,
    only: Option<Vec<String>>,
    except: &[String],
) -> freshet_gateway::Result<Described> {
    let answer = timeout(ANSWER_WAIT_MAX, ask(context, source, only, except)).await;
    let answer = answer.unwrap_or_else(|_| Err("it does not answer".to_owned()));
    let described = answer.unwrap_or_else(|why| Err(Refusal::new(refused_by(&why).unwrap_or(UNREACHABLE), why)));
    described.map_err(|Refusal { sqlstate, why }| {
        refusal(sqlstate, format!("the schema \"{}\" of PostgreSQL can't be imported: {why}", source.schema))
    })
}

/// The outer error is the connection's.
async fn ask(
    context: &Context,
    PostgresSource { database, schema, publication, .. }: &PostgresSource,
    only: Option<Vec<String>>,
    except: &[String],
) -> Result<Result<Described, Refusal>, String> {
    let (mut connection, is_listed) = (Connection::open_for_sql(context, database).await?, only.is_some());
    if let Some(publication) = publication
        && !given::exists(&mut connection, publication).await?
    {
        return Ok(Err(given::missing(publication)));
    }
    let query = format!(
        "SELECT relname FROM pg_namespace n
         LEFT JOIN pg_class ON relnamespace = n.oid AND relkind IN ('r', 'p') AND NOT relispartition
         WHERE nspname = {} ORDER BY 1",
        literal(schema)
    );
    let all = connection.rows::<1>(&query).await?.into_flattened();
    if all.is_empty() {
        return Ok(Err(Refusal::new("3F000", "there is no such schema")));
    }
    let mut names = only.unwrap_or(all);
    names.retain(|table| !table.is_empty() && !except.contains(table));
    let quoted = Vec::from_iter(names.iter().map(|table| format!("{}.{}", name(schema), name(table))));
    let trees = trees(&mut connection, &quoted, publication.as_deref(), &Slot::of(context, database)).await?;
    let (mut tables, mut notices) = Described::default();
    for (name, tree) in names.iter().zip(trees) {
        match table(name, &tree, connection.sends_generated_columns()) {
            Ok((table, of_columns)) => {
                tables.push(table);
                notices.extend(of_columns);
            }
            Err(Refusal { sqlstate, why }) if is_listed => {
                return Ok(Err(Refusal::new(sqlstate, format!("table \"{name}\": {why}"))));
            }
            Err(Refusal { why, .. }) => notices.push(format!("table \"{name}\" is left out: {why}")),
        }
    }
    Ok(Ok((tables, notices)))
}

fn table(name: &str, tree: &[Relation], sends_generated_columns: bool) -> Result<(ForeignTable, Vec<String>), Refusal> {
    let root = check_table(tree)?;
    if root.key.is_empty() {
        return Err("it has no primary key".to_owned().into());
    }
    let (mut table, mut notices) = (ForeignTable { name: name.to_owned(), ..ForeignTable::default() }, Vec::new());
    for column in &root.columns {
        let (is_key, there) = (root.key.contains(&column.name), &column.source_type);
        match check_column(tree, column, sends_generated_columns) {
            Err(refusal) if is_key => return Err(refusal),
            Err(Refusal { why, .. }) => notices.push(format!("a column of table \"{name}\" is left out: {why}")),
            Ok(()) => {
                let ty = there.inferred();
                // The types that have a notice of their own get it when the table is admitted.
                if ty.starts_with("text") && there.base != "text" && there.notice(Type::Text, None).is_none() {
                    notices.push(format!(
                        "column \"{}\" of table \"{name}\" is of type {} in PostgreSQL. Here it is text, and compares as text",
                        column.name, there.base
                    ));
                }
                table.key.extend(is_key.then(|| column.name.clone()));
                table.columns.push((column.name.clone(), ty));
            }
        }
    }
    Ok((table, notices))
}
