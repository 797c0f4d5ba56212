//! The rows of the system relations that describe Freshet's own tables, views, types and settings.

use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::{Catalog, Commented, Type};
use freshet_scalar::oid::{BPCHAR, BPCHAR_ARRAY, KNOWN_TYPES, KnownType, known_type, modifier_of, oid_of};

use super::{Class, Kind, PUBLIC_OID, classes, schemas};
use crate::{Control, Environment};

/// One row, as the names and text values of the columns that it sets. All rows of a relation set the same columns.
pub type Row = Vec<(&'static str, String)>;

macro_rules! row {
    ($($column:ident: $value:expr),* $(,)?) => { vec![$((stringify!($column), $value.to_string())),*] };
}

const PG_CLASS: u32 = 1259;
const PG_CONSTRAINT: u32 = 2606;
const PG_NAMESPACE: u32 = 2615;
const PG_REWRITE: u32 = 2618;
const HEAP: u32 = 2;
const BTREE: u32 = 403;
const DEFAULT_COLLATION: u32 = 100;
/// The types' functions are numbered from here. Tools know them only by name.
const FIRST_PROCEDURE: u32 = 8000;

/// The rows of the relation of this name in `pg_catalog`.
pub fn rows(relation: &str, catalog: &Catalog, environment: &Environment) -> Vec<Row> {
    let (classes, settings) = (&classes(catalog, environment), environment.settings.borrow());
    match relation {
        "pg_description" => {
            let row = |it: Comment| row![objoid: it.oid, classoid: it.class, objsubid: it.column, description: it.text];
            comments(catalog, classes).into_iter().map(row).collect()
        }
        // A policy's condition may name other readers.
        "pg_policies" if !environment.reader.obeys_policies() => policies(catalog),
        "role_table_grants" | "table_privileges" => grants(catalog, classes, environment),
        "pg_attribute" => classes.iter().flat_map(attributes).collect(),
        "pg_class" => {
            let on = |class: &Class| if let Kind::Index { on, .. } = class.kind { Some(on.0) } else { None };
            let indexed: BTreeSet<u32> = classes.iter().filter_map(on).collect();
            classes.iter().map(|it| class(catalog, it, indexed.contains(&it.oid))).collect()
        }
        "pg_constraint" => {
            classes.iter().filter_map(|it| constraint(catalog, it)).chain(checks(catalog, classes)).collect()
        }
        "pg_attrdef" => {
            let columns = classes.iter().filter(|it| matches!(it.kind, Kind::Table(_)));
            let columns = columns.flat_map(|class| class.columns.iter().map(|column| (class.oid, column)));
            let row = |(oid, (class, column)): (u32, (u32, &classes::Attribute))| {
                Some(
                    row![oid: oid, adrelid: class, adnum: column.number, adbin: column.default.or(column.generated)?.sql],
                )
            };
            (classes::FIRST_PASSING_OID..).zip(columns).filter_map(row).collect()
        }
        "pg_depend" => {
            let visible = classes.iter().map(|class| class.oid).collect();
            classes.iter().flat_map(|class| dependencies(class, &visible)).collect()
        }
        "pg_index" => classes.iter().filter_map(index).collect(),
        "pg_namespace" => schemas(catalog).map(|(oid, name)| row![oid: oid, nspname: name]).collect(),
        "pg_proc" => procedures().into_iter().map(|(oid, name)| row![oid: oid, proname: name, prosrc: name]).collect(),
        "pg_rewrite" => classes.iter().filter_map(|it| Some(row![oid: it.rule_oid()?, ev_class: it.oid])).collect(),
        "pg_settings" => {
            let mut initial = settings.clone();
            initial.apply(&Control::ResetAll).expect("any session can be reset");
            let setting = |((name, value), (_, initial)): ((&str, &str), (&str, &str))| row![name: name, setting: value, reset_val: initial];
            settings.all().zip(initial.all()).map(setting).collect()
        }
        "pg_type" => KNOWN_TYPES.iter().flat_map(|known| [false, true].map(|is_array| ty(known, is_array))).collect(),
        _ => Vec::new(),
    }
}

/// The number of the schema that a class is in.
fn namespace(catalog: &Catalog, class: &Class) -> u32 {
    catalog.schemas.get(catalog.split_name(&class.name).0).map_or(PUBLIC_OID, |number| classes::oid_of_number(*number))
}

/// An array of these texts, as it is written in a constant.
pub fn array_text<'a>(items: impl IntoIterator<Item = &'a str>) -> String {
    let quoted = items.into_iter().map(|item| format!("\"{}\"", item.replace('\\', "\\\\").replace('"', "\\\"")));
    format!("{{{}}}", Vec::from_iter(quoted).join(","))
}

/// A row of `pg_description`.
pub struct Comment<'a> {
    class: u32,
    pub oid: u32,
    /// Counted from 1. It is 0 for the whole object.
    pub column: usize,
    pub text: &'a str,
}

/// The comments on schemas, and on these classes and their columns.
pub fn comments<'a>(catalog: &'a Catalog, classes: &[Class]) -> Vec<Comment<'a>> {
    let by_oid = BTreeMap::from_iter(classes.iter().map(|class| (class.oid, class)));
    let comment = |(commented, text): (&Commented, &'a String)| match commented {
        Commented::Schema(name) => {
            let (oid, _) = schemas(catalog).find(|(_, schema)| schema == name)?;
            Some(Comment { class: PG_NAMESPACE, oid, column: 0, text })
        }
        Commented::Relation(relation, column) => {
            let Class { oid, columns, .. } = by_oid.get(&classes::oid_of(*relation))?;
            let number = |name| columns.iter().find(|it| it.column.name == name).map(|it| it.number);
            Some(Comment { class: PG_CLASS, oid: *oid, column: column.as_deref().map_or(Some(0), number)?, text })
        }
    };
    catalog.comments.iter().filter_map(comment).collect()
}

fn policies(catalog: &Catalog) -> Vec<Row> {
    let mut rows = Vec::new();
    for (relation, policies) in &catalog.policies {
        let (schema, own) = catalog.split_name(catalog.describe(*relation).0);
        for (name, policy) in policies {
            let roles =
                array_text(policy.roles.iter().map(String::as_str).chain(policy.roles.is_empty().then_some("public")));
            rows.push(row![
                schemaname: schema,
                tablename: own,
                policyname: name,
                permissive: "PERMISSIVE",
                roles: roles,
                cmd: "SELECT",
                qual: policy.condition,
            ]);
        }
    }
    rows
}

/// The rights that tokens have to whole names, which `REVOKE` can take away. A token sees only its own.
fn grants(catalog: &Catalog, classes: &[Class], environment: &Environment) -> Vec<Row> {
    let (mut rows, reader) = (Vec::new(), environment.reader);
    let existing = BTreeSet::from_iter(classes.iter().map(|class| &class.name));
    for (role, token) in catalog.tokens.iter().filter(|(role, _)| !reader.obeys_policies() || *role == reader.role) {
        let reads = token.rights.subscribe.iter().map(|name| (name, "SELECT"));
        let writes = token.rights.ingest.iter().flat_map(|name| ["INSERT", "UPDATE", "DELETE"].map(|it| (name, it)));
        for (name, privilege) in reads.chain(writes).filter(|(name, _)| existing.contains(name)) {
            let (schema, own) = catalog.split_name(name);
            rows.push(row![grantee: role, table_schema: schema, table_name: own, privilege_type: privilege]);
        }
    }
    rows
}

fn class(catalog: &Catalog, class: &Class, has_index: bool) -> Row {
    let (kind, access_method) = match class.kind {
        Kind::Table(_) => ('r', HEAP),
        Kind::View(view) if view.materialized.is_some() => ('m', HEAP),
        Kind::View(_) => ('v', 0),
        Kind::Index { .. } => ('i', BTREE),
    };
    // `pg_dump` writes these options into the statement, so a view keeps its zone in a dump.
    let options = match class.kind {
        Kind::View(view) if view.definition.time_zone != Default::default() => {
            format!("{{\"timezone={}\"}}", view.definition.time_zone.0)
        }
        _ => String::new(),
    };
    row![
        oid: class.oid,
        reloptions: options,
        relname: catalog.split_name(&class.name).1,
        relnamespace: namespace(catalog, class),
        relkind: kind,
        relam: access_method,
        relnatts: class.columns.len(),
        relchecks: class.checks().count(),
        relhasindex: has_index,
        relrowsecurity: class.has_row_security,
        relhasrules: class.rule_oid().is_some(),
    ]
}

fn attributes<'a>(class: &'a Class) -> impl Iterator<Item = Row> + 'a {
    class.columns.iter().zip(1..).map(|(attribute, number)| {
        let (ty, is_array) = (attribute.column.ty, matches!(attribute.column.ty, Type::Array(_)));
        let size = if is_array { -1 } else { known_type(ty).size };
        let (oid, modifier) = match attribute.padded_to {
            Some(length) => (if is_array { BPCHAR_ARRAY } else { BPCHAR }, length.saturating_add(4).cast_signed()),
            None => (oid_of(ty), modifier_of(ty)),
        };
        row![
            attrelid: class.oid,
            attname: attribute.column.name,
            attnum: number,
            atttypid: oid,
            atttypmod: modifier,
            attlen: size,
            attndims: u8::from(is_array),
            attstorage: storage(size),
            attnotnull: attribute.is_required && !matches!(class.kind, Kind::Index { .. }),
            atthasdef: attribute.default.or(attribute.generated).is_some() && matches!(class.kind, Kind::Table(_)),
            attgenerated: if attribute.generated.is_some() { "s" } else { "" },
            attidentity: match attribute.identity.filter(|_| matches!(class.kind, Kind::Table(_))) {
                Some(identity) => if identity.is_always { "a" } else { "d" },
                None => "",
            },
            attcollation: collation(known_type(ty)),
        ]
    })
}

fn storage(size: i16) -> char {
    if size < 0 { 'x' } else { 'p' }
}

fn collation(known: &KnownType) -> u32 {
    if known.ty == Type::Text { DEFAULT_COLLATION } else { 0 }
}

fn column_numbers(index: &Class, separator: &str) -> String {
    index.columns.iter().map(|column| column.number.to_string()).collect::<Vec<_>>().join(separator)
}

fn index(class: &Class) -> Option<Row> {
    let Kind::Index { on, is_primary } = class.kind else { return None };
    let zeros = "0 ".repeat(class.columns.len());
    Some(row![
        indexrelid: class.oid,
        indrelid: on.0,
        indnatts: class.columns.len(),
        indnkeyatts: class.columns.len(),
        indisunique: is_primary,
        indisprimary: is_primary,
        indkey: column_numbers(class, " "),
        indcollation: zeros,
        indclass: zeros,
        indoption: zeros,
    ])
}

fn constraint(catalog: &Catalog, class: &Class) -> Option<Row> {
    let Kind::Index { on, .. } = class.kind else { return None };
    let key = format!("{{{}}}", column_numbers(class, ","));
    Some(row![
        oid: class.constraint_oid()?,
        conname: catalog.split_name(&class.name).1,
        connamespace: namespace(catalog, class),
        conrelid: on.0,
        conindid: class.oid,
        conkey: key,
        contype: 'p',
        connoinherit: true,
    ])
}

fn checks(catalog: &Catalog, classes: &[Class]) -> Vec<Row> {
    let mut rows = Vec::new();
    for (oid, (class, (name, check))) in classes::checks(classes) {
        let Kind::Table(table) = class.kind else { unreachable!("only a table has checks") };
        let read = table.live_columns().zip(1..).filter(|((at, _), _)| check.reads(*at));
        let numbers = Vec::from_iter(read.map(|(_, number): (_, usize)| number.to_string()));
        rows.push(row![
            oid: oid,
            conname: name,
            connamespace: namespace(catalog, class),
            conrelid: class.oid,
            conindid: 0,
            conkey: array_text(numbers.iter().map(String::as_str)),
            contype: 'c',
            connoinherit: false,
        ]);
    }
    rows
}

/// As in PostgreSQL, it is a view's rule that depends on what the view reads.
fn dependencies(class: &Class, visible: &BTreeSet<u32>) -> Vec<Row> {
    let depends = |object: (u32, u32), kind: char, on: (u32, u32)| row![classid: object.0, objid: object.1, deptype: kind, refclassid: on.0, refobjid: on.1];
    let own = (PG_CLASS, class.oid);
    match (class.kind, class.rule_oid(), class.constraint_oid()) {
        (Kind::View(view), Some(rule), _) => {
            let reads =
                view.named_reads().iter().map(|read| classes::oid_of(*read)).filter(|read| visible.contains(read));
            let reads = reads.map(|read| depends((PG_REWRITE, rule), 'n', (PG_CLASS, read)));
            reads.chain([depends((PG_REWRITE, rule), 'i', own)]).collect()
        }
        (Kind::Index { on, .. }, _, Some(key)) => {
            vec![depends(own, 'i', (PG_CONSTRAINT, key)), depends((PG_CONSTRAINT, key), 'a', (PG_CLASS, on.0))]
        }
        (Kind::Index { on, .. }, ..) => vec![depends(own, 'a', (PG_CLASS, on.0))],
        _ => Vec::new(),
    }
}

/// The names of the functions that read and write a type, as text and in binary. Drivers choose their codecs by them.
fn conversions(known: &KnownType, is_array: bool) -> [String; 4] {
    let name = if is_array { "array" } else { known.name };
    let has_underscore = ["array", "date", "interval", "numeric", "uuid", "json", "time", "geo"];
    let separator = if has_underscore.iter().any(|start| name.starts_with(start)) { "_" } else { "" };
    ["in", "out", "recv", "send"].map(|direction| format!("{name}{separator}{direction}"))
}

/// The number and the name of each function in `pg_proc`.
pub fn procedures() -> Vec<(u32, String)> {
    let of_types = KNOWN_TYPES.iter().flat_map(|known| conversions(known, false));
    (FIRST_PROCEDURE..).zip(of_types.chain(conversions(&KNOWN_TYPES[0], true))).collect()
}

/// The number of each type in `pg_type`.
pub fn types() -> impl Iterator<Item = u32> {
    KNOWN_TYPES.iter().flat_map(|known| [known.oid, known.array_oid])
}

fn ty(known: &KnownType, is_array: bool) -> Row {
    let [input, output, receive, send] = conversions(known, is_array);
    let size = if is_array { -1 } else { known.size };
    let category = match known.ty {
        _ if is_array => 'A',
        Type::Vector(_) => 'A',
        Type::Bool => 'B',
        Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz => 'D',
        Type::Text => 'S',
        Type::Interval => 'T',
        Type::Bytea | Type::Uuid | Type::Json | Type::Jsonb | Type::Geometry { .. } | Type::Geography { .. } => 'U',
        _ => 'N',
    };
    row![
        oid: if is_array { known.array_oid } else { known.oid },
        typname: format!("{}{}", if is_array { "_" } else { "" }, known.name),
        typlen: size,
        typbyval: (1..=8).contains(&size),
        typcategory: category,
        typelem: if is_array { known.oid } else { 0 },
        typarray: if is_array { 0 } else { known.array_oid },
        typinput: input,
        typoutput: output,
        typreceive: receive,
        typsend: send,
        typstorage: storage(size),
        typcollation: collation(known),
    ]
}
