//! `GRANT` and `REVOKE`. A role is a token, so they edit the names in that token's rights.

use std::collections::BTreeSet;

use freshet_plan::{Catalog, Relation};

use super::Definer;
use crate::syntax::{GrantStatement, GrantTarget, RelationKind};
use crate::{Condition, Error, Result};

/// A token has these privileges on a table all together, or not at all.
const WRITES: [&str; 3] = ["insert", "update", "delete"];

impl Definer<'_> {
    pub(super) fn grant(&mut self, statement: &GrantStatement) -> Result<bool> {
        let GrantStatement { grants, privileges, target, roles } = statement;
        let has = |wanted: &str| privileges.iter().any(|it| it == wanted || it == "all");
        let (reads, writes) = (has("select"), WRITES.into_iter().any(has));
        check_privileges(statement)?;
        let vacant = self.vacant_names_to_revoke(statement);
        let relations = self.relations_to_grant(target, &vacant)?;
        let tables = Vec::from_iter(relations.iter().copied().filter(|it| matches!(it, Relation::Table(_))));
        let is_keyed = |it: &Relation| matches!(it, Relation::Table(id) if self.catalog.tables[id].key.is_some());
        if *grants && writes && !WRITES.into_iter().all(has) && (!has("insert") || tables.iter().any(is_keyed)) {
            return Err(Error::unsupported("granting only some of INSERT, UPDATE and DELETE")
                .hint("A token that may write to a keyed table may replace and delete its rows. Grant all three."));
        }

        let mut has_changed = false;
        for role in roles {
            let before = match self.catalog.tokens.get(role) {
                Some(token) => token.rights.clone(),
                // No privilege is ever granted to all.
                None if role == "public" && !grants => continue,
                None if role == "public" => {
                    return Err(Error::unsupported("granting to PUBLIC").hint("Name each token."));
                }
                None => {
                    return Err(Condition::UNDEFINED_OBJECT
                        .error(format!("role \"{role}\" does not exist"))
                        .hint("A role is a token's name. Make one with `freshet token create`."));
                }
            };
            let message = format_args!("\"{role}\" is an administrator, who may do everything");
            Condition::INVALID_GRANT.unless(*grants || !before.admin, message)?;
            let mut rights = before.clone();
            for (is_meant, names, relations) in
                [(reads, &mut rights.subscribe, &relations), (writes, &mut rights.ingest, &tables)]
            {
                match (is_meant, grants) {
                    (false, _) => {}
                    (true, true) => self.add_rights(names, relations)?,
                    (true, false) => {
                        names.retain(|name| !vacant.contains(&name));
                        self.remove_rights(role, names, relations, target)?;
                    }
                }
            }
            self.note_lost_rights(&before.subscribe, &rights.subscribe);
            has_changed |= rights != before;
            self.catalog.tokens.get_mut(role).expect("it was just found").rights = rights;
        }
        Ok(has_changed)
    }

    /// A right outlasts its relation, and must be revocable before another one takes the name.
    fn vacant_names_to_revoke<'s>(&self, statement: &'s GrantStatement) -> Vec<&'s String> {
        let GrantStatement { grants: false, target: GrantTarget::Relations(names), roles, .. } = statement else {
            return Vec::new();
        };
        let tokens = roles.iter().filter_map(|role| self.catalog.tokens.get(role));
        let rights = Vec::from_iter(tokens.flat_map(|token| token.rights.subscribe.iter().chain(&token.rights.ingest)));
        names.iter().filter(|name| !self.is_taken(name) && rights.contains(name)).collect()
    }

    fn relations_to_grant(&self, target: &GrantTarget, vacant: &[&String]) -> Result<Vec<Relation>> {
        let mut relations = Vec::new();
        match target {
            GrantTarget::Relations(names) => {
                let taken = names.iter().filter(|name| !vacant.contains(name));
                relations = taken.map(|name| self.existing(name, RelationKind::Table)).collect::<Result<_>>()?;
            }
            GrantTarget::AllInSchemas(schemas) => {
                for schema in schemas {
                    relations.extend(self.members(schema)?.into_iter().filter(|it| !self.catalog.is_staged(*it)));
                }
            }
            // Every token may use every schema.
            GrantTarget::Schemas(schemas) => schemas.iter().try_for_each(|schema| self.check_schema(schema))?,
        }
        relations.retain(|relation| self.describe(*relation).1 != RelationKind::Index);
        Ok(relations)
    }

    fn add_rights(&self, rights: &mut Vec<String>, relations: &[Relation]) -> Result<()> {
        for (name, _) in relations.iter().map(|relation| self.describe(*relation)) {
            // Such a right would be a prefix, and would reach other relations too.
            crate::error::refuse(name.ends_with('*'), "granting on a name that ends in a star")?;
            if !rights.contains(&name) {
                rights.push(name);
            }
        }
        Ok(())
    }

    fn remove_rights(
        &self,
        role: &str,
        rights: &mut Vec<String>,
        relations: &[Relation],
        target: &GrantTarget,
    ) -> Result<()> {
        if let GrantTarget::AllInSchemas(schemas) = target {
            let is_within = |right: &str| schemas.iter().any(|it| it == self.catalog.split_name(right).0);
            rights.retain(|right| right == freshet_plan::ALL_SCHEMAS || !is_within(right));
        }
        // The right to a view's former name serves only for following that view.
        let is_former_name = |right: &String| {
            let former = self.catalog.former_names.get(right).filter(|_| !self.is_taken(right));
            former.is_some_and(|former| relations.contains(&Relation::View(former.view)))
        };
        rights.retain(|right| !is_former_name(right));
        for &relation in relations {
            let (name, _) = self.describe(relation);
            rights.retain(|right| *right != name);
            let wider = rights.iter().find(|it| self.catalog.covers(std::slice::from_ref(it), &name));
            if let Some(wider) = wider.filter(|_| !self.catalog.is_withheld(relation)) {
                return Err(Condition::INVALID_GRANT
                    .error(format!("\"{role}\" would keep its right to \"{name}\" through the pattern {wider}"))
                    .hint("REVOKE .. ON ALL TABLES IN SCHEMA also removes the patterns within that schema."));
            }
        }
        Ok(())
    }

    /// Has the subscribers of each view checked again that is about to be renamed out of a token's rights.
    pub(super) fn note_rights_lost_by_renames(&mut self, names: &[(Relation, String)]) {
        let catalog = &*self.catalog;
        let is_materialized = |it: &Relation| self.describe(*it).1 == RelationKind::MaterializedView;
        let taken = BTreeSet::from_iter(names.iter().filter(|(it, _)| is_materialized(it)).map(|(_, name)| &name[..]));
        let former = catalog.former_names.values().map(|former| Relation::View(former.view));
        let with_other_names = BTreeSet::from_iter(former.chain(catalog.vacated_names.values().map(|(it, _)| *it)));
        let is_lost = |(relation, new): &&(Relation, String)| {
            let (old, mut rights) =
                (catalog.describe(*relation).0, catalog.tokens.values().map(|it| &it.rights.subscribe));
            // Otherwise all its subscribers move on to the view that takes its name.
            let keeps_subscribers = !taken.contains(old) || with_other_names.contains(relation);
            is_materialized(relation)
                && keeps_subscribers
                && rights.any(|it| may_lose(catalog, *relation, (it, old), (it, new)))
        };
        let lost = Vec::from_iter(names.iter().filter(is_lost).map(|(relation, _)| (*relation, catalog.version)));
        self.catalog.redefined.extend(lost);
    }

    /// Has the subscribers of each relation that a token can no longer read checked again.
    fn note_lost_rights(&mut self, before: &[String], after: &[String]) {
        if before.iter().all(|right| after.contains(right)) {
            return;
        }
        let catalog = &*self.catalog;
        let former = catalog.former_names.iter().map(|(name, former)| (name, Relation::View(former.view)));
        let named = self.names.iter().map(|(name, relation)| (name, *relation)).chain(former);
        let lost = named.filter(|(name, relation)| may_lose(catalog, *relation, (before, name), (after, name)));
        let lost = Vec::from_iter(lost.map(|(_, relation)| (relation, catalog.version)));
        self.catalog.redefined.extend(lost);
    }
}

/// Whether a token may lose a relation when its rights, or the name that they must be for, change like this.
fn may_lose(catalog: &Catalog, relation: Relation, before: (&[String], &str), after: (&[String], &str)) -> bool {
    let covers = |(rights, name): (&[String], &str)| catalog.covers(rights, name);
    let spells = |(rights, name): (&[String], &str)| rights.iter().any(|right| right == name);
    let is_withheld = matches!(relation, Relation::View(id) if catalog.views[&id].definition.is_withheld);
    covers(before) && !covers(after) || is_withheld && spells(before) && !spells(after)
}

/// A privilege that only administrators have can be revoked, which changes nothing, but not granted.
fn check_privileges(GrantStatement { grants, privileges, target, roles }: &GrantStatement) -> Result<()> {
    for privilege in privileges {
        let is_possible = match (target, privilege.as_str()) {
            (GrantTarget::Schemas(_), "usage" | "all") => *grants || roles.iter().all(|role| role == "public"),
            (GrantTarget::Schemas(_), "create") => !grants,
            (GrantTarget::Schemas(_), _) => false,
            (_, "all" | "select" | "insert" | "update" | "delete") => true,
            (_, other) => !grants && ["truncate", "references", "trigger", "maintain"].contains(&other),
        };
        if !is_possible {
            let verb = if *grants { "granting" } else { "revoking" };
            return Err(Error::unsupported(format_args!("{verb} {} here", privilege.to_uppercase())).hint(
                "A token can have SELECT, INSERT, UPDATE and DELETE on tables and views, and may use every schema.",
            ));
        }
    }
    Ok(())
}
