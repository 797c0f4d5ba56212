//! PostgreSQL's system catalog, through which tools discover tables, views and types.
//!
//! `pg_catalog` and `information_schema` are ordinary relations to the planner. Their rows are made when a query names
//! them, from the [`freshet_plan::Catalog`] that it is planned against, and are embedded in its plan as constants. So
//! they are a consistent snapshot, any SQL works on them, and no view can read them.
//!
//! `relations.txt` lists the relations and their columns. `rows` fills some, `views.sql` others, and the rest are empty,
//! since they describe what Freshet does not have.

mod classes;
mod rows;

use std::sync::LazyLock;

use freshet_plan::Type;

pub use classes::{Class, Kind, checks, classes, derived_name, key_name};
pub use rows::{Row, array_text, comments, procedures, rows, types};

use crate::bind::named_type;

/// The number and the name of each schema.
pub fn schemas(catalog: &freshet_plan::Catalog) -> impl Iterator<Item = (u32, &str)> {
    let own = catalog.schemas.iter().map(|(name, number)| (classes::oid_of_number(*number), name.as_str()));
    [(11, "pg_catalog"), (PUBLIC_OID, "public"), (13000, "information_schema")].into_iter().chain(own)
}

const PUBLIC_OID: u32 = 2200;

/// The number of the one user, who owns everything.
pub const USER_OID: u32 = 10;

/// The name of that user, and of the one database.
pub const NAME: &str = "freshet";

/// A table or view of the system catalog.
pub struct SystemRelation {
    pub schema: &'static str,
    pub name: &'static str,
    pub oid: u32,
    pub columns: Vec<SystemColumn>,
}

/// One column of a [`SystemRelation`].
pub struct SystemColumn {
    pub name: &'static str,
    pub ty: Type,
    /// The column's value, as text, in the rows that do not set it. `None` is NULL.
    pub default: Option<&'static str>,
}

fn without_comments(text: &'static str, mark: &'static str) -> impl Iterator<Item = &'static str> {
    text.lines().filter(move |line| !line.starts_with(mark))
}

/// All system relations.
pub fn relations() -> &'static [SystemRelation] {
    static RELATIONS: LazyLock<Vec<SystemRelation>> =
        LazyLock::new(|| without_comments(include_str!("relations.txt"), "#").map(SystemRelation::parse).collect());
    &RELATIONS
}

/// The relation that a name of these parts stands for. Only those of `pg_catalog` need no schema.
pub fn find(name: &[String]) -> Option<&'static SystemRelation> {
    let (name, before) = name.split_last()?;
    let schema = before.last().map_or("pg_catalog", String::as_str);
    relations().iter().find(|relation| relation.name == name && relation.schema == schema)
}

impl SystemRelation {
    fn parse(line: &'static str) -> Self {
        let [schema, name, oid, columns @ ..] = &line.split(' ').collect::<Vec<_>>()[..] else {
            unreachable!("{line} is not a relation");
        };
        let column = |column: &&'static str| {
            let (column, default) = column.split_once('=').map_or((*column, None), |(column, it)| (column, Some(it)));
            let (name, ty) = column.split_once(':').unwrap_or((column, "text"));
            SystemColumn { name, ty: named_type(ty).expect("the type is known"), default }
        };
        Self { schema, name, oid: oid.parse().expect("it is a number"), columns: columns.iter().map(column).collect() }
    }

    /// The query for its rows, if `views.sql` has one.
    pub fn query(&self) -> Option<&'static str> {
        static VIEWS: LazyLock<String> =
            LazyLock::new(|| without_comments(include_str!("views.sql"), "--").collect::<Vec<_>>().join("\n"));
        VIEWS.split(';').find_map(|view| view.trim().strip_prefix(self.name)?.strip_prefix(':'))
    }
}

#[cfg(test)]
mod tests {
    use freshet_plan::Catalog;

    #[test]
    fn every_relation_can_be_read_with_the_columns_that_it_lists() {
        for relation in super::relations() {
            let query = crate::parse(&format!("SELECT * FROM {}.{}", relation.schema, relation.name)).unwrap();
            let described = crate::describe(&Catalog::default(), &query[0], &[]).expect(relation.name);
            assert!(described.columns.iter().map(|it| it.ty).eq(relation.columns.iter().map(|it| it.ty)));
        }
    }
}
