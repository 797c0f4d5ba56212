//! Creates, drops, renames and swaps schemas, and stores comments.

use freshet_plan::{Catalog, Commented, PUBLIC, Relation, RowSecurity};

use super::Definer;
use super::table::position;
use crate::error::refuse;
use crate::syntax::{CommentTarget, RelationKind, SchemaStatement, name_in_schema, no_such_schema};
use crate::{Condition, Result};

impl Definer<'_> {
    pub(super) fn schema(&mut self, statement: &SchemaStatement) -> Result<bool> {
        match statement {
            SchemaStatement::Create { name, if_not_exists: true } if self.catalog.has_schema(name) => return Ok(false),
            SchemaStatement::Create { name, .. } => self.create_schema(name)?,
            SchemaStatement::Drop { names, if_exists, cascade } => {
                let names = Vec::from_iter(names.iter().filter(|name| !if_exists || self.catalog.has_schema(name)));
                names.iter().try_for_each(|name| self.drop_schema(name, *cascade))?;
                return Ok(!names.is_empty());
            }
            SchemaStatement::Rename(old, new) => {
                self.check_schema(old)?;
                self.check_has_no_functions(old)?;
                self.create_schema(new)?;
                self.rename_all(&self.moved_to(self.members(old)?, new)?)?;
                let comment = self.catalog.comments.remove(&Commented::Schema(old.clone()));
                self.catalog.comments.extend(comment.map(|text| (Commented::Schema(new.clone()), text)));
                self.drop_schema(old, false)?;
            }
            SchemaStatement::Swap(one, other) => self.swap_schemas(one, other)?,
            SchemaStatement::SetOwner(name) => return self.check_schema(name).map(|()| false),
        }
        Ok(true)
    }

    pub(super) fn check_schema(&self, schema: &str) -> Result<()> {
        if self.catalog.has_schema(schema) { Ok(()) } else { Err(no_such_schema(schema)) }
    }

    /// The tables, views and indexes of a schema, in the order of their ids.
    pub(super) fn members(&self, schema: &str) -> Result<Vec<Relation>> {
        self.check_schema(schema)?;
        let within = self.names.iter().filter(|(name, _)| self.catalog.split_name(name).0 == schema);
        let mut members = Vec::from_iter(within.map(|(_, relation)| *relation));
        members.sort_unstable();
        Ok(members)
    }

    fn create_schema(&mut self, name: &str) -> Result<()> {
        let is_taken = self.catalog.has_schema(name) || name == "information_schema";
        Condition::DUPLICATE_SCHEMA.unless(!is_taken, format_args!("schema \"{name}\" already exists"))?;
        Condition::RESERVED_NAME
            .unless(!name.starts_with("pg_"), "the prefix \"pg_\" is reserved for system schemas")?;
        Condition::INVALID_NAME
            .unless(!name.contains(['.', ',', '*']), "a schema's name can't have a dot, a comma or a star")?;
        if let Some(relation) = self.names.keys().filter(|relation| is_within(relation, name)).min() {
            return Err(Condition::INVALID_NAME
                .error(format!("outside SQL, \"{relation}\" would come to mean a relation of the schema \"{name}\""))
                .hint("Rename that relation first, or choose another name for the schema."));
        }
        self.forget_names_within(name);
        let number = self.next_id();
        self.catalog.schemas.insert(name.to_owned(), number);
        Ok(())
    }

    fn drop_schema(&mut self, name: &str, cascade: bool) -> Result<()> {
        refuse(name == PUBLIC, "dropping or renaming the schema public")?;
        let members = self.members(name)?;
        if let Some(member) = members.first().filter(|_| !cascade) {
            let (member, kind) = self.describe(*member);
            return Err(Condition::DEPENDENT_OBJECTS
                .error(format!("cannot drop schema \"{name}\" because {} \"{member}\" is in it", kind.name()))
                .hint("Use DROP ... CASCADE to drop the dependent objects too."));
        }
        let functions = self.functions_in(name);
        let message = format_args!("cannot drop schema \"{name}\" because a function is in it");
        Condition::DEPENDENT_OBJECTS.unless(cascade || functions.is_empty(), message)?;
        self.drop_all(members.into_iter().collect(), true)?;
        self.drop_functions(&functions, true)?;
        self.forget_names_within(name);
        self.catalog.schemas.remove(name);
        self.catalog.comments.remove(&Commented::Schema(name.to_owned()));
        Ok(())
    }

    /// When a schema comes or goes, the names that begin with it change their schema, and so the rights that cover them.
    /// Nobody may go on following a renamed relation under such a name.
    fn forget_names_within(&mut self, schema: &str) {
        self.catalog.former_names.retain(|name, _| !is_within(name, schema));
        let vacated = Vec::from_iter(self.catalog.vacated_names.extract_if(.., |name, _| is_within(name, schema)));
        let lapsed =
            vacated.into_iter().map(|(name, meaning)| (format!("{}{name}", freshet_plan::Catalog::LAPSED), meaning));
        self.catalog.vacated_names.extend(lapsed);
    }

    /// Each of these relations with the name that it would have in the schema.
    fn moved_to(&self, relations: Vec<Relation>, schema: &str) -> Result<Vec<(Relation, String)>> {
        let catalog = &*self.catalog;
        let own = |relation| catalog.split_name(catalog.describe(relation).0).1;
        relations.into_iter().map(|it| Ok((it, name_in_schema(catalog, schema, own(it))?))).collect()
    }

    /// `SET SCHEMA`. A relation takes its indexes and its table of bad records along.
    pub(super) fn set_schema(&mut self, relation: Relation, schema: &str) -> Result<bool> {
        let (name, kind) = self.describe(relation);
        Condition::WRONG_OBJECT_TYPE
            .unless(kind != RelationKind::Index, "an index is in the schema of what it indexes")?;
        if self.catalog.split_name(&name).0 == schema {
            return Ok(false);
        }
        let mut moved = Vec::from_iter(self.catalog.errors_table(relation).into_iter().chain([relation]));
        let indexes = moved.iter().flat_map(|it| self.catalog.indexes(*it)).map(|(index, _)| Relation::View(index));
        moved.append(&mut indexes.collect());
        self.rename_all(&self.moved_to(moved, schema)?).map(|()| true)
    }

    fn swap_schemas(&mut self, one: &str, other: &str) -> Result<()> {
        Condition::INVALID_PARAMETER.unless(one != other, "a schema can't be swapped with itself")?;
        [one, other].into_iter().try_for_each(|schema| self.check_has_no_functions(schema))?;
        let names = [self.moved_to(self.members(one)?, other)?, self.moved_to(self.members(other)?, one)?].concat();
        for (relation, name) in &names {
            self.check_can_take_over(*relation, name)?;
            // Subscribers go on with the old view until a new one of this request has been backfilled.
            if let (Relation::View(new), Some(Relation::View(old))) = (relation, self.names.get(name))
                && self.is_from_before(*old)
                && new.0 >= self.first_id
                && self.catalog.views[new].materialized.is_some()
            {
                self.successors.insert(*new);
            }
        }
        self.rename_all(&names)
    }

    /// Fails if those who follow a name would be left without rows once this relation had it.
    fn check_can_take_over(&self, relation: Relation, name: &str) -> Result<()> {
        let refusal = |why: &str| {
            let message = format!("\"{}\" can't take the name \"{name}\", {why}", self.describe(relation).0);
            Condition::NOT_IN_PREREQUISITE_STATE.error(message)
        };
        let would_be_shut = match (self.catalog.row_security.get(name), self.describe(relation).1) {
            (None, _) | (_, RelationKind::Index) | (Some(RowSecurity::OfSources), RelationKind::View) => false,
            _ => !self.catalog.policies.contains_key(&relation),
        };
        let is_shut = |it: &Relation| self.catalog.is_protected(*it) && !self.catalog.policies.contains_key(it);
        if would_be_shut && !self.names.get(name).map_or(is_shut(&relation), is_shut) {
            return Err(refusal("which has row security, because it has no policy")
                .hint("Give it a policy first, or DISABLE ROW LEVEL SECURITY for that name."));
        }
        let is_open =
            self.names.get(name).is_some_and(|it| !self.catalog.is_withheld(*it) && !self.catalog.is_protected(*it));
        if is_open && self.catalog.is_withheld(relation) && self.catalog.is_read_by_pattern(name) {
            return Err(refusal(
                "which tokens read by a pattern, because it reads a protected relation and has no policy",
            )
            .hint("Give it a policy first, or DISABLE ROW LEVEL SECURITY for it."));
        }
        let is_stopped = |it: &Relation| matches!(it, Relation::View(id) if self.is_stopped(*id));
        if is_stopped(&relation) && self.is_newer(relation, name) && !self.names.get(name).is_none_or(is_stopped) {
            return Err(refusal("because it is stopped").hint("Resume it or replace it first."));
        }
        Ok(())
    }

    /// Whether the relation was created after the one that has this name. A swap may retire a stopped view.
    fn is_newer(&self, relation: Relation, name: &str) -> bool {
        self.names.get(name).is_some_and(|bearer| relation > *bearer)
    }

    /// An empty text removes the comment.
    pub(super) fn comment(&mut self, target: &CommentTarget, text: &str) -> Result<bool> {
        let commented = match target {
            CommentTarget::Schema(name) => self.check_schema(name).map(|()| Commented::Schema(name.clone()))?,
            CommentTarget::Relation(kind, name) => {
                let relation = self.existing(name, *kind)?;
                self.check_kind(relation, *kind).map(|()| Commented::Relation(relation, None))?
            }
            CommentTarget::Column(name, column) => {
                let relation = self.existing(name, RelationKind::Table)?;
                position(self.catalog.describe(relation).1, column)?;
                Commented::Relation(relation, Some(column.clone()))
            }
        };
        let before = match text {
            "" => self.catalog.comments.remove(&commented),
            _ => self.catalog.comments.insert(commented, text.to_owned()),
        };
        Ok(before.unwrap_or_default() != text)
    }

    /// Moves the comments on a relation and its columns to the relation that replaces it.
    pub(super) fn pass_comments(&mut self, old: Relation, new: Relation) {
        while let Some((Commented::Relation(relation, column), _)) =
            self.catalog.comments.range(Commented::Relation(old, None)..).next()
            && *relation == old
        {
            let column = column.clone();
            let text = self.catalog.comments.remove(&Commented::Relation(old, column.clone()));
            self.catalog.comments.extend(text.map(|text| (Commented::Relation(new, column), text)));
        }
    }
}

fn is_within(name: &str, schema: &str) -> bool {
    name.split_once('.').is_some_and(|(first, _)| first == schema)
}

/// Removes the comments on relations and columns that no longer exist.
pub fn forget_comments(catalog: &mut Catalog) {
    let mut comments = std::mem::take(&mut catalog.comments);
    comments.retain(|commented, _| match commented {
        Commented::Schema(_) => true,
        Commented::Relation(relation, column) => {
            catalog.defined_in(*relation).is_some()
                && column.as_ref().is_none_or(|name| position(catalog.describe(*relation).1, name).is_ok())
        }
    });
    catalog.comments = comments;
}
