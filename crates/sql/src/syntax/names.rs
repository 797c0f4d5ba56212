//! From the names of relations in SQL to their names in the catalog, and back.
//!
//! The parser does not know the catalog, so it gives a *written name*: the relation's own name, after its schema and a
//! NUL if it has one. [`Names`] resolves that.

use freshet_plan::{Catalog, PUBLIC, Relation, SearchPath, qualified_name};
use sqlparser::ast::ObjectName;
use sqlparser::keywords::ALL_KEYWORDS;

use super::{
    Action, Alter, CommentTarget, DropRelations, GrantStatement, GrantTarget, SetOptions, SinkAction, SinkStatement,
    Syntax, parts, whole_identifier,
};
use crate::{Condition, Error, Result};

const SEPARATOR: char = '\0';

/// The written name of a table or a view. There is one database, so its name is ignored.
pub fn relation_name(name: &ObjectName) -> Result<String> {
    match &parts(name, whole_identifier)[..] {
        [name] => Ok(name.clone()),
        [schema, name] | [_, schema, name] => Ok(format!("{schema}{SEPARATOR}{name}")),
        _ => Err(Condition::SYNTAX.error(format!("improper qualified name (too many dotted names): {name}"))),
    }
}

/// The last part of a relation's name, by which a query's columns can refer to it.
pub fn own_name(name: &ObjectName) -> String {
    parts(name, whole_identifier).pop().expect("a name has a part")
}

/// A written name as SQL again.
pub fn written_name_as_sql(written: &str) -> String {
    Vec::from_iter(written.split(SEPARATOR).map(quoted)).join(".")
}

/// A name of the catalog as SQL, with its schema unless that is `public`.
pub fn name_as_sql(catalog: &Catalog, name: &str) -> String {
    match catalog.split_name(name) {
        (PUBLIC, own) => quoted(own),
        (schema, own) => format!("{}.{}", quoted(schema), quoted(own)),
    }
}

/// The name as an identifier, with quotes unless it is certain to need none.
pub fn quoted(name: &str) -> String {
    let is_plain = name.starts_with(|first: char| first.is_ascii_lowercase())
        && name.chars().all(|letter| matches!(letter, 'a'..='z' | '0'..='9' | '_'))
        && ALL_KEYWORDS.binary_search(&name.to_uppercase().as_str()).is_err();
    if is_plain { name.to_owned() } else { format!("\"{}\"", name.replace('"', "\"\"")) }
}

pub fn no_such_schema(schema: &str) -> Error {
    Condition::INVALID_SCHEMA_NAME.error(format!("schema \"{schema}\" does not exist")).hint("CREATE SCHEMA makes one.")
}

/// The name for a relation that is made in this schema, or moved there.
pub fn name_in_schema(catalog: &Catalog, schema: &str, own: &str) -> Result<String> {
    if !catalog.has_schema(schema) {
        return Err(no_such_schema(schema));
    }
    let name = qualified_name(schema, own);
    match catalog.split_name(&name) {
        (other, _) if other != schema => Err(Condition::INVALID_NAME
            .error(format!("outside SQL, \"{name}\" would mean a relation of the schema \"{other}\""))
            .hint("Choose a name that does not begin with a schema's name and a dot.")),
        _ => Ok(name),
    }
}

/// What written names are resolved in.
pub struct Names<'a> {
    pub catalog: &'a Catalog,
    pub path: &'a SearchPath,
    pub find: &'a dyn Fn(&str) -> Option<Relation>,
}

impl Names<'_> {
    /// The name of the relation that is meant, which need not exist. It may be [cut](Catalog::whole_name).
    pub fn existing(&self, written: &str) -> Result<String> {
        let Names { catalog, path, find } = self;
        let is_taken = |name: &str| find(name).is_some() || catalog.find_late_rows(find, name).is_some();
        let Some((schema, own)) = written.split_once(SEPARATOR) else {
            return Ok(catalog.search(path, written, is_taken));
        };
        let name = qualified_name(schema, own);
        // `a.b` must not find the relation "a.b" of `public`.
        if !catalog.has_schema(schema) && is_taken(catalog.whole_name(&name)) {
            Err(no_such_schema(schema))
        } else {
            Ok(name)
        }
    }

    fn created(&self, written: &str) -> Result<String> {
        let (schema, own) = written.split_once(SEPARATOR).unwrap_or((self.catalog.searched(self.path)[0], written));
        self.whole(name_in_schema(self.catalog, schema, own))
    }

    /// The name for a relation in the schema of another.
    fn beside(&self, other: &str, own: &str) -> Result<String> {
        self.whole(name_in_schema(self.catalog, self.catalog.split_name(other).0, own))
    }

    fn whole(&self, name: Result<String>) -> Result<String> {
        Ok(self.catalog.whole_name(&name?).to_owned())
    }

    /// Replaces each written name in DDL by the whole name in the catalog.
    pub fn resolve(&self, mut syntax: Syntax) -> Result<Syntax> {
        let resolve = |name: &mut String| self.whole(self.existing(name)).map(|whole| *name = whole);
        match &mut syntax {
            Syntax::CreateTable(create) => create.name = self.created(&create.name)?,
            Syntax::CreateView(create) => create.name = self.created(&create.name)?,
            Syntax::CreateIndex(create) => {
                resolve(&mut create.relation)?;
                create.name = create.name.as_ref().map(|name| self.beside(&create.relation, name)).transpose()?;
            }
            Syntax::Drop(DropRelations { names, .. })
            | Syntax::Truncate(names, _)
            | Syntax::Grant(GrantStatement { target: GrantTarget::Relations(names), .. })
            | Syntax::Sink(SinkStatement { action: SinkAction::Create { views: names, .. }, .. }) => {
                names.iter_mut().try_for_each(resolve)?;
            }
            Syntax::SetViewOptions(SetOptions { name, .. })
            | Syntax::Resume(_, name, _)
            | Syntax::Comment(CommentTarget::Relation(_, name) | CommentTarget::Column(name, _), _) => resolve(name)?,
            Syntax::Alter(Alter { name, actions, .. }) => {
                resolve(name)?;
                if let [Action::Rename(new)] = &mut actions[..] {
                    *new = self.beside(name, new)?;
                }
            }
            Syntax::Policy(statement) => resolve(&mut statement.relation)?,
            _ => {}
        }
        Ok(syntax)
    }
}
