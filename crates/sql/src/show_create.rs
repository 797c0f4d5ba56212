//! `SHOW CREATE`: the statement that would make a table, a view or an index as it is now.

use std::time::Duration;

use freshet_plan::{Catalog, Declared, Relation, Returns, Table, TableSource, Type, View, Watermark, ZoneName};
use freshet_scalar::text::quote_literal;
use freshet_scalar::type_name;

use crate::syntax::{name_as_sql, quoted};

/// A source's options name hosts and users, so they are left out unless `shows_source` is set.
pub fn create_statement(catalog: &Catalog, relation: Relation, shows_source: bool) -> String {
    match relation {
        Relation::Table(id) => {
            let (table, source) = (&catalog.tables[&id], catalog.sources.get(&id).filter(|_| shows_source));
            let mut options = Vec::from_iter(table.retention.map(|time| ("retention", interval(time))));
            let idle = table.watermark.and_then(|it| it.idle).filter(|idle| *idle != Watermark::NO_LONGER_IDLE);
            options.extend(idle.map(|time| ("idle", interval(time))));
            options.extend(table.history.map(|time| ("history", interval(time))));
            options.extend(table.expiry.as_ref().and_then(|it| Some(("ttl_expiration_expression", it.sql.clone()?))));
            options.extend(table.timestamp_unit.map(|unit| ("timestamp_unit", unit.name().to_owned())));
            options.extend(table.replaces_rows.then(|| ("on_conflict", "replace".to_owned())));
            options.extend(table.version_column.map(|at| ("version_column", table.columns[at].name.clone())));
            options.extend(source.into_iter().flat_map(crate::define::options_of_source));
            let from = source.and_then(TableSource::named);
            options.retain(|(name, _)| from.is_none() || !crate::define::is_shared(name));
            let mut clauses = from.map(|name| format!(" FROM {}", quoted(name))).unwrap_or_default();
            if let Some(TableSource::Kafka(kafka)) = source {
                for (column, part) in table.live_columns().filter_map(|(at, it)| Some((it, kafka.included.get(&at)?))) {
                    clauses += &format!(" INCLUDE {} AS {}", part.name(), quoted(&column.name));
                }
            }
            let elements = table_elements(catalog, table).join(",\n    ");
            format!(
                "CREATE TABLE {} (\n    {elements}\n){clauses}{}",
                name_as_sql(catalog, &table.name),
                with(&options)
            )
        }
        Relation::View(id) => view(catalog, &catalog.views[&id]),
    }
}

fn view(catalog: &Catalog, view: &View) -> String {
    if let Some(columns) = &view.index {
        let (name, on) =
            (quoted(catalog.split_name(&view.name).1), name_as_sql(catalog, catalog.describe(view.reads[0]).0));
        return format!("CREATE INDEX {name} ON {on} ({})", list(columns));
    }
    let (definition, pools) = (&view.definition, view.materialized.as_ref().map(|it| it.pools.join(",")));
    let mut options = Vec::from_iter(pools.filter(|pools| !pools.is_empty()).map(|pools| ("pool", pools)));
    options.extend((definition.time_zone != ZoneName::default()).then(|| ("timezone", definition.time_zone.0.clone())));
    let kind = if view.materialized.is_some() { "MATERIALIZED VIEW" } else { "VIEW" };
    let columns = if definition.column_names.is_empty() {
        String::new()
    } else {
        format!(" ({})", list(&definition.column_names))
    };
    format!("CREATE {kind} {}{columns}{} AS {}", name_as_sql(catalog, &view.name), with(&options), view.sql)
}

/// The query that `SHOW FUNCTIONS` stands for. A body may name what the reader has no right to, so only administrators see it.
pub fn functions(context: &crate::rel::Context) -> String {
    let (catalog, mut rows) = (context.catalog, String::new());
    let typed = |name: &str, ty| match name {
        "" => type_name(ty),
        _ => format!("{} {}", quoted(name), type_name(ty)),
    };
    for function in catalog.functions.all.values() {
        let parameters = function.parameters.iter().map(|it| {
            typed(&it.name, it.ty) + &it.default.as_ref().map(|sql| format!(" DEFAULT {sql}")).unwrap_or_default()
        });
        let parameters = Vec::from_iter(parameters).join(", ");
        let returns = match &function.returns {
            Returns::Value(ty) => type_name(*ty),
            Returns::Rows(only) if only[0].name.is_empty() => format!("SETOF {}", type_name(only[0].ty)),
            Returns::Rows(all) => {
                format!("TABLE ({})", Vec::from_iter(all.iter().map(|it| typed(&it.name, it.ty))).join(", "))
            }
        };
        let (name, strict) = (name_as_sql(catalog, &function.name), if function.is_strict { " STRICT" } else { "" });
        let body = quote_literal(&function.body);
        let create = format!("CREATE FUNCTION {name}({parameters}) RETURNS {returns} LANGUAGE sql{strict} AS {body}");
        let is_hidden = context.reader.is_some_and(|reader| reader.obeys_policies());
        let create = if is_hidden { "NULL".to_owned() } else { quote_literal(&create) };
        rows += &format!(
            ", ({}, {create})",
            [&function.name, &parameters, &returns].map(|it| quote_literal(it)).join(", ")
        );
    }
    format!("SELECT * FROM (VALUES ('', '', '', ''){rows}) f (name, parameters, result, create_sql) WHERE name <> ''")
}

fn table_elements(catalog: &Catalog, table: &Table) -> Vec<String> {
    let (constraints, mut elements) = (&table.constraints, Vec::new());
    for (at, column) in table.live_columns() {
        let mut text =
            format!("{} {}", quoted(&column.name), declared_type(catalog, column.ty, table.declared.get(&at)));
        text.extend(constraints.defaults.get(&at).map(|it| format!(" DEFAULT {}", it.sql)));
        text.extend(constraints.generated.get(&at).map(|it| format!(" GENERATED ALWAYS AS ({}) STORED", it.sql)));
        text.extend(constraints.identities.get(&at).map(|it| {
            let (when, max) =
                (if it.is_always { "ALWAYS" } else { "BY DEFAULT" }, it.max.map(|max| format!(" MAXVALUE {max}")));
            format!(
                " GENERATED {when} AS IDENTITY (INCREMENT BY {}{} START WITH {})",
                it.step,
                max.unwrap_or_default(),
                it.start
            )
        }));
        text.extend(table.required.contains(&at).then_some(" NOT NULL"));
        elements.push(text);
    }
    let key = table.key.as_ref().map(|key| list(key.iter().map(|at| &table.columns[*at].name)));
    elements.extend(key.map(|key| format!("PRIMARY KEY ({key})")));
    elements
        .extend(constraints.checks.iter().map(|(name, it)| format!("CONSTRAINT {} CHECK ({})", quoted(name), it.sql)));
    elements.extend(constraints.unenforced.iter().map(|(name, sql)| format!("CONSTRAINT {} {sql}", quoted(name))));
    elements.extend(table.watermark.map(|watermark| {
        let column = quoted(&table.columns[watermark.column].name);
        format!("WATERMARK FOR {column} AS {column} - INTERVAL '{}'", interval(watermark.delay))
    }));
    elements
}

fn declared_type(catalog: &Catalog, ty: Type, declared: Option<&Declared>) -> String {
    let (item, brackets) = if let Type::Array(element) = ty { (element.ty(), "[]") } else { (ty, "") };
    let name = match (declared, item) {
        (Some(Declared::Char(Some(length))), _) => format!("char({length})"),
        (Some(Declared::Char(None)), _) => "bpchar".to_owned(),
        (Some(Declared::Varchar(Some(length))), _) => format!("varchar({length})"),
        (Some(Declared::Varchar(None)), _) => "varchar".to_owned(),
        (Some(Declared::Enum(hash)), _) if let Some(labels) = catalog.enums.get(hash) => enum_type(labels),
        (Some(Declared::Name), _) => "name".to_owned(),
        (Some(Declared::Places(places)), _) => format!("{}({places})", freshet_scalar::oid::known_type(item).name),
        (_, Type::Numeric { precision, scale }) => format!("numeric({precision},{scale})"),
        _ => type_name(item),
    };
    name + brackets
}

fn list<'a>(names: impl IntoIterator<Item = &'a String>) -> String {
    Vec::from_iter(names.into_iter().map(|name| quoted(name))).join(", ")
}

/// The type of a column with these labels, as SQL.
pub fn enum_type(labels: &[String]) -> String {
    format!("enum({})", Vec::from_iter(labels.iter().map(|label| quote_literal(label))).join(", "))
}

fn with(options: &[(&str, String)]) -> String {
    let pairs = Vec::from_iter(options.iter().map(|(name, value)| format!("{name} = {}", quote_literal(value))));
    if pairs.is_empty() { String::new() } else { format!(" WITH ({})", pairs.join(", ")) }
}

/// A duration in the largest unit that counts it whole.
fn interval(time: Duration) -> String {
    let units = [("day", 86_400_000_000), ("hour", 3_600_000_000), ("minute", 60_000_000), ("second", 1_000_000)];
    let (unit, size) =
        units.into_iter().find(|(_, size)| time.as_micros().is_multiple_of(*size)).unwrap_or(("microsecond", 1));
    let count = time.as_micros() / size;
    format!("{count} {unit}{}", if count == 1 { "" } else { "s" })
}
