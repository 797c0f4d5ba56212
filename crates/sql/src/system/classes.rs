//! The tables, views and indexes that a session may know of, as `pg_class` sees them.

use freshet_plan::{Catalog, Column, Formula, Relation, Table, View};
use freshet_scalar::text::quote_identifier;

use crate::Environment;

/// PostgreSQL gives the first object that a user makes this number.
const FIRST_OID: u32 = 16384;
/// Each relation has four consecutive numbers: for itself, its primary key's index, its primary key's constraint, and
/// its rewrite rule.
const OIDS_PER_RELATION: u32 = 4;

/// Checks and defaults have no lasting numbers, and are counted from here whenever they are listed.
pub const FIRST_PASSING_OID: u32 = 2_000_000_000;

/// What a [`Class`] is.
#[derive(Clone, Copy)]
pub enum Kind<'a> {
    Table(&'a Table),
    View(&'a View),
    /// An index. `on` has the number and the name of the indexed relation.
    Index {
        on: (u32, &'a str),
        is_primary: bool,
    },
}

/// A table, a view or an index.
pub struct Class<'a> {
    pub oid: u32,
    /// With its schema, unless that is `public`.
    pub name: String,
    pub kind: Kind<'a>,
    pub columns: Vec<Attribute<'a>>,
    pub has_row_security: bool,
}

/// One column of a [`Class`].
#[derive(Clone, Copy)]
pub struct Attribute<'a> {
    pub column: &'a Column,
    /// The column's number, from 1. For an index, it is the column's number in the indexed relation.
    pub number: usize,
    pub is_required: bool,
    /// Its length, if it is a table's `char(n)`.
    pub padded_to: Option<u32>,
    pub default: Option<&'a Formula>,
    pub generated: Option<&'a Formula>,
    pub identity: Option<&'a freshet_plan::Identity>,
}

/// The number of a table or a view. It stays the same for as long as that exists.
pub fn oid_of(relation: Relation) -> u32 {
    oid_of_number(match relation {
        Relation::Table(id) => id.0,
        Relation::View(id) => id.0,
    })
}

/// The number of whatever has taken this one from [`Catalog::next_id`].
pub fn oid_of_number(id: u32) -> u32 {
    FIRST_OID.wrapping_add(id.wrapping_mul(OIDS_PER_RELATION))
}

/// All tables and views that the session may read or write, and their indexes.
pub fn classes<'a>(catalog: &'a Catalog, environment: &Environment) -> Vec<Class<'a>> {
    let is_visible =
        |relation, name| catalog.is_named(relation) && ((environment.may_read)(name) || (environment.may_write)(name));
    let mut classes = Vec::new();
    for (id, table) in catalog.tables.iter().filter(|(id, table)| is_visible(Relation::Table(**id), &table.name)) {
        let attribute = |((at, column), number)| {
            let padded_to =
                if let Some(freshet_plan::Declared::Char(length)) = table.declared.get(&at) { *length } else { None };
            let (default, generated) = (table.constraints.defaults.get(&at), table.constraints.generated.get(&at));
            let (is_required, identity) = (table.required.contains(&at), table.constraints.identities.get(&at));
            Attribute { column, number, is_required, padded_to, default, generated, identity }
        };
        let (oid, columns) = (oid_of(Relation::Table(*id)), table.live_columns().zip(1..).map(attribute).collect());
        let has_row_security = catalog.is_protected(Relation::Table(*id));
        let class = Class { oid, name: table.name.clone(), kind: Kind::Table(table), columns, has_row_security };
        let key = table.key.as_ref().map(|key| Class {
            oid: oid + 1,
            name: key_name(&table.name),
            kind: Kind::Index { on: (oid, &table.name), is_primary: true },
            columns: class.columns_named(key.iter().map(|at| &table.columns[*at].name)),
            has_row_security: false,
        });
        classes.push(class);
        classes.extend(key);
    }
    for (id, view) in catalog
        .views
        .iter()
        .filter(|(id, view)| catalog.is_named(Relation::View(**id)) && !view.definition.is_automatic)
    {
        let (oid, name) = (oid_of(Relation::View(*id)), view.name.clone());
        if let Some(key) = &view.index {
            let Some(on) = classes.iter().find(|class| class.oid == oid_of(view.reads[0])) else { continue };
            let on_name = match view.reads[0] {
                Relation::Table(id) => &catalog.tables[&id].name,
                Relation::View(id) => &catalog.views[&id].name,
            };
            let kind = Kind::Index { on: (on.oid, on_name), is_primary: false };
            classes.push(Class { oid, name, kind, columns: on.columns_named(key.iter()), has_row_security: false });
        } else if is_visible(Relation::View(*id), &view.name) {
            let attribute = |(column, number)| Attribute {
                column,
                number,
                is_required: false,
                padded_to: None,
                default: None,
                generated: None,
                identity: None,
            };
            let columns = freshet_plan::visible(&view.columns).iter().zip(1..).map(attribute).collect();
            let has_row_security = catalog.is_protected(Relation::View(*id));
            classes.push(Class { oid, name, kind: Kind::View(view), columns, has_row_security });
        }
    }
    classes
}

/// The checks of all these classes, each with its number, its class and its name. The numbers hold for one catalog.
pub fn checks<'c, 'a>(
    classes: &'c [Class<'a>],
) -> impl Iterator<Item = (u32, (&'c Class<'a>, (&'a String, &'a Formula)))> {
    (FIRST_PASSING_OID..).zip(classes.iter().flat_map(|class| class.checks().map(move |check| (class, check))))
}

impl<'a> Class<'a> {
    /// A table's checks, with their names.
    pub fn checks(&self) -> impl Iterator<Item = (&'a String, &'a Formula)> + use<'a> {
        let table = if let Kind::Table(table) = self.kind { Some(table) } else { None };
        table.into_iter().flat_map(|table| &table.constraints.checks)
    }

    fn columns_named<'n>(&self, names: impl Iterator<Item = &'n String>) -> Vec<Attribute<'a>> {
        names.filter_map(|name| self.columns.iter().find(|it| it.column.name == *name)).copied().collect()
    }

    /// The number of the primary key's constraint, if this is the index of a primary key.
    pub fn constraint_oid(&self) -> Option<u32> {
        matches!(self.kind, Kind::Index { is_primary: true, .. }).then_some(self.oid + 1)
    }

    /// The number of the defining rule, if this is a view.
    pub fn rule_oid(&self) -> Option<u32> {
        matches!(self.kind, Kind::View(_)).then_some(self.oid + 3)
    }

    /// The names of its columns, as SQL.
    pub fn column_list(&self) -> String {
        self.columns.iter().map(|it| quote_identifier(&it.column.name)).collect::<Vec<_>>().join(", ")
    }
}

/// The name that PostgreSQL makes up for an index. If it is too long, the longer of its first two parts is shortened.
pub fn derived_name(relation: &str, columns: &str, label: &str) -> String {
    let room = freshet_plan::NAME_BYTES_MAX - label.len() - if columns.is_empty() { 1 } else { 2 };
    let of_columns = columns.len().min(room.saturating_sub(relation.len()).max(room / 2));
    let relation = &relation[..relation.floor_char_boundary(room - of_columns)];
    match &columns[..columns.floor_char_boundary(of_columns)] {
        "" => format!("{relation}_{label}"),
        columns => format!("{relation}_{columns}_{label}"),
    }
}

/// The name of a table's primary key.
pub fn key_name(table: &str) -> String {
    derived_name(table, "", "pkey")
}
