//! Schemas, and the names of the relations in them.
//!
//! A relation has one name everywhere outside SQL: `board` in the schema `public`, and `prod.board` in the schema `prod`.
//! A schema's name has no dot, but a relation's own name may have one. So `a.b` is in the schema `a` exactly if there is
//! such a schema, and DDL refuses whatever would change that for a relation that exists.

use serde::{Deserialize, Serialize};

use crate::{Catalog, Relation, cut_name};

/// The schema that always exists, and that is left out of its relations' names.
pub const PUBLIC: &str = "public";

/// The schemas in which a name without one is looked for, in order. They need not exist.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SearchPath(pub Vec<String>);

/// What `COMMENT ON` can describe.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Commented {
    Schema(String),
    /// A table, a view or an index, or else its column of this name.
    Relation(Relation, Option<String>),
}

/// The name that a relation has outside SQL, given its schema and its own name.
pub fn qualified_name(schema: &str, name: &str) -> String {
    if schema == PUBLIC { name.to_owned() } else { format!("{schema}.{name}") }
}

impl Catalog {
    pub fn has_schema(&self, schema: &str) -> bool {
        schema == PUBLIC || self.schemas.contains_key(schema)
    }

    /// The inverse of [`qualified_name`].
    pub fn split_name<'a>(&self, name: &'a str) -> (&'a str, &'a str) {
        name.split_once('.').filter(|(schema, _)| self.schemas.contains_key(*schema)).unwrap_or((PUBLIC, name))
    }

    /// A relation's name with only as much of its own part as PostgreSQL keeps.
    pub fn cut_qualified_name<'a>(&self, name: &'a str) -> &'a str {
        let (_, own) = self.split_name(name);
        &name[..name.len() - own.len() + cut_name(own).len()]
    }

    /// Those of the path's schemas that exist, or else `public`. New relations go into the first.
    pub fn searched<'a>(&self, path: &'a SearchPath) -> Vec<&'a str> {
        let existing = Vec::from_iter(path.0.iter().map(String::as_str).filter(|schema| self.has_schema(schema)));
        if existing.is_empty() { vec![PUBLIC] } else { existing }
    }

    /// The name that an unqualified one stands for: the first on the path that `is_taken`, or else the first of all.
    pub fn search(&self, path: &SearchPath, name: &str, is_taken: impl Fn(&str) -> bool) -> String {
        let schemas = self.searched(path);
        let mut candidates = schemas.iter().map(|schema| qualified_name(schema, name));
        let taken = candidates.find(|it| schemas.len() == 1 || is_taken(self.whole_name(it)));
        taken.unwrap_or_else(|| qualified_name(schemas[0], name))
    }
}
