//! Answers for `psql`'s `\d`, `\dt`, `\dv` and `\dm`.
//!
//! Those query PostgreSQL's own catalog, with types and functions that Freshet has no other use for. So they are not run
//! but recognized: the first table says which rows there are, and each item of the select list what to say of them. An
//! item that is not known is NULL, and a table that is not known (of triggers, say) is empty.

use freshet_plan::{Catalog, Column, Expr, Type, Value};
use freshet_scalar::{binary, constant, type_name};

use super::cursor::Cursor;

/// The values of a row, each under the text by which its item is recognized.
type Facts = Vec<(&'static str, String)>;

struct Relation<'a> {
    oid: u32,
    name: &'a str,
    /// PostgreSQL's letter, and its word.
    kind: (&'static str, &'static str),
    columns: &'a [Column],
    required: &'a [usize],
    key: &'a [usize],
    sql: &'a str,
}

pub fn is_about_catalog(sql: &str) -> bool {
    sql.starts_with("SELECT") && (sql.contains("FROM pg_catalog.pg_") || sql.contains("pg_catalog.pg_get_viewdef("))
}

/// Tells only of the relations whose names are `visible`.
pub fn answer(catalog: &Catalog, sql: &str, visible: impl Fn(&str) -> bool) -> Cursor {
    let (items, rest) = select_list(&sql["SELECT".len()..]);
    let between = |before: &str, after: char| sql.split_once(before).and_then(|(_, rest)| rest.split(after).next());
    let oid = ["c.oid = '", "attrelid = '", "viewdef('"].iter().find_map(|before| between(before, '\'')?.parse().ok());
    let (kinds, pattern) = (between("c.relkind IN (", ')'), between("c.relname OPERATOR(pg_catalog.~) '", '\''));
    let mut relations = relations(catalog);
    relations.retain(|relation| {
        oid.is_none_or(|oid: u32| oid == relation.oid)
            && kinds.is_none_or(|kinds| kinds.contains(relation.kind.0))
            && pattern.is_none_or(|pattern| matches(relation.name, pattern))
            && visible(relation.name)
    });
    relations.sort_by_key(|relation| relation.name);

    let table = rest.strip_prefix("FROM pg_catalog.").and_then(|rest| rest.split_whitespace().next());
    let facts = relations.iter().flat_map(|relation| match table {
        Some("pg_attribute") => relation.column_facts(),
        Some("pg_class") if rest.contains("pg_index i") => relation.key_facts().into_iter().collect(),
        Some("pg_class") if rest.contains("pg_inherits") => Vec::new(),
        Some("pg_class") | None => vec![relation.facts()],
        Some(_) => Vec::new(),
    });
    let value = |facts: &Facts, item: &str| {
        facts
            .iter()
            .find(|(start, _)| item.starts_with(start))
            .map_or(Value::Null, |(_, text)| Value::Text(text.clone()))
    };
    let rows = facts.map(|facts| items.iter().map(|item| value(&facts, item)).collect()).collect();
    let column = |item: &&str| Column { name: item.rsplit('"').nth(1).unwrap_or("?column?").into(), ty: Type::Text };
    Cursor::of_rows(items.iter().map(column).collect(), rows)
}

/// The items, and the rest from `FROM` on.
fn select_list(sql: &str) -> (Vec<&str>, &str) {
    let (mut items, mut start, mut depth, mut end) = (Vec::new(), 0, 0, sql.len());
    for (at, char) in sql.char_indices() {
        match char {
            '(' | '[' => depth += 1,
            ')' | ']' => depth -= 1,
            ',' if depth == 0 => items.push(sql[std::mem::replace(&mut start, at + 1)..at].trim()),
            'F' if depth == 0 && sql[at..].starts_with("FROM ") => {
                end = at;
                break;
            }
            _ => {}
        }
    }
    items.push(sql[start..end].trim());
    items.truncate(100);
    (items, &sql[end..])
}

fn matches(name: &str, pattern: &str) -> bool {
    let text = |text: &str| Expr::literal(Value::Text(text.into()), Type::Text);
    binary("~", text(name), text(pattern)).and_then(|test| constant(&test)) == Ok(Value::Bool(true))
}

fn relations(catalog: &Catalog) -> Vec<Relation<'_>> {
    let tables = catalog.tables.iter().map(|(id, table)| Relation {
        oid: id.0,
        name: &table.name,
        kind: ("r", "table"),
        columns: &table.columns,
        required: &table.required,
        key: table.key.as_deref().unwrap_or_default(),
        sql: "",
    });
    let views = catalog.views.iter().filter(|(_, view)| view.index.is_none()).map(|(id, view)| Relation {
        oid: id.0,
        name: &view.name,
        kind: if view.materialized.is_some() { ("m", "materialized view") } else { ("v", "view") },
        columns: &view.columns,
        required: &[],
        key: view.materialized.as_ref().and_then(|view| view.key.as_deref()).unwrap_or_default(),
        sql: &view.sql,
    });
    tables.chain(views).collect()
}

fn flag(holds: bool) -> String {
    if holds { "t" } else { "f" }.into()
}

impl Relation<'_> {
    fn facts(&self) -> Facts {
        vec![
            ("c.oid", self.oid.to_string()),
            ("n.nspname", "public".into()),
            ("c.relname", self.name.into()),
            ("c.relkind", self.kind.0.into()),
            ("CASE c.relkind", self.kind.1.into()),
            ("c.relhasindex", flag(!self.key.is_empty())),
            ("c.relreplident", "d".into()),
            ("pg_catalog.pg_get_userbyid", "freshet".into()),
            ("pg_catalog.pg_get_viewdef", self.sql.into()),
        ]
    }

    fn column_facts(&self) -> Vec<Facts> {
        let facts = |(at, column): (usize, &Column)| {
            let required = flag(self.required.contains(&at));
            vec![
                ("a.attname", column.name.clone()),
                ("pg_catalog.format_type", type_name(column.ty)),
                ("a.attnotnull", required),
                ("a.attstorage", "p".into()),
            ]
        };
        self.columns.iter().enumerate().map(facts).collect()
    }

    /// A table's primary key, or the key that was inferred for a view.
    fn key_facts(&self) -> Option<Facts> {
        let names: Vec<&str> = self.key.iter().map(|at| self.columns[*at].name.as_str()).collect();
        (!names.is_empty()).then(|| {
            vec![
                ("c2.relname", format!("{}_key", self.name)),
                ("i.indisprimary", flag(self.kind.0 == "r")),
                ("i.indisunique", flag(true)),
                ("i.indisvalid", flag(true)),
                ("pg_catalog.pg_get_indexdef", format!(" USING hash ({})", names.join(", "))),
            ]
        })
    }
}
