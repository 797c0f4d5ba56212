//! `CREATE POLICY`, `ALTER POLICY` and `DROP POLICY`.

use std::collections::BTreeSet;

use freshet_plan::{Catalog, Policy, Reader, Relation, SearchPath};

use super::Definer;
use crate::bind::{bind_policy, policy_condition};
use crate::syntax::{PolicyAction, PolicyStatement};
use crate::{Condition, Error, Result, Statement};

impl Definer<'_> {
    pub(super) fn policy(&mut self, statement: &PolicyStatement, sent: &Statement) -> Result<bool> {
        let PolicyStatement { action, name, relation: on, roles, .. } = statement;
        let is_optional = *action == PolicyAction::Drop { if_exists: true };
        let Some(&relation) = self.names.get(on) else {
            let missing = format_args!("relation \"{on}\" does not exist");
            return Condition::UNDEFINED_TABLE.unless(is_optional, missing).map(|()| false);
        };
        let old = self.catalog.policies.get(&relation).and_then(|policies| policies.get(name));
        let condition = statement.condition(sent.sql()).map(str::to_owned);
        let time_zone = sent.time_zone().clone();
        let own_name = self.catalog.split_name(on).1.to_owned();
        let mut new = match (action, old) {
            (PolicyAction::Create, None) => {
                self.check_protectable(relation, on)?;
                self.set_row_security(relation, true)?;
                let condition = condition.expect("the grammar requires it");
                Some(Policy {
                    roles: roles.clone().unwrap_or_default(),
                    condition,
                    written_on: own_name,
                    time_zone,
                    has_subquery: false,
                })
            }
            (PolicyAction::Create, Some(_)) => {
                return Err(Condition::DUPLICATE_OBJECT.error(format!("policy \"{name}\" for \"{on}\" already exists")));
            }
            (PolicyAction::Alter, Some(old)) => Some(Policy {
                roles: roles.as_ref().unwrap_or(&old.roles).clone(),
                written_on: if condition.is_some() { own_name } else { old.written_on.clone() },
                time_zone: if condition.is_some() { time_zone } else { old.time_zone.clone() },
                has_subquery: old.has_subquery,
                condition: condition.unwrap_or_else(|| old.condition.clone()),
            }),
            (PolicyAction::Drop { .. }, Some(_)) => None,
            (_, None) => {
                let missing = format_args!("policy \"{name}\" for \"{on}\" does not exist");
                return Condition::UNDEFINED_OBJECT.unless(is_optional, missing).map(|()| false);
            }
        };
        // A condition without a subquery is bound only at the request's end, so later statements may add its columns.
        if let Some(policy) = new.as_mut().filter(|_| statement.condition(sent.sql()).is_some())
            && crate::syntax::words(&policy.condition).iter().any(|word| word == "select" || word == "table")
                | policy.has_subquery
        {
            let bound = bind_policy(self.catalog, (relation, policy), &sent.search_path, Some(Reader::default()))?;
            policy.has_subquery = !bound.subqueries.is_empty();
            policy.condition = self.with_whole_names(&policy.condition, bound.mentions);
        }
        if let Some(policy) = new.as_mut().filter(|_| statement.condition(sent.sql()).is_some())
            && self
                .catalog
                .searched(&sent.search_path)
                .iter()
                .any(|it| !self.functions_in(it).is_empty() && *it != "public")
        {
            let bound = bind_policy(self.catalog, (relation, policy), &sent.search_path, Some(Reader::default()))?;
            policy.condition = super::function::with_schemas(&policy.condition, bound.searched);
        }
        if statement.condition(sent.sql()).is_some() || new.is_none() {
            self.bereft_policies.entry(relation).or_default().remove(name);
        }
        if new.as_ref() == self.catalog.policies.get(&relation).and_then(|policies| policies.get(name)) {
            return Ok(false);
        }
        let policies = self.catalog.policies.entry(relation).or_default();
        match new {
            Some(policy) => policies.insert(name.clone(), policy),
            None => policies.remove(name),
        };
        self.catalog.policies.retain(|_, policies| !policies.is_empty());
        self.catalog.redefined.insert(relation, self.catalog.version);
        Ok(true)
    }

    /// Moves the policies and the comments of a relation to the relation that replaces it.
    pub(super) fn pass_policies(&mut self, old: Relation, new: Relation) {
        self.pass_comments(old, new);
        if let Some(names) = self.bereft_policies.remove(&old) {
            self.bereft_policies.insert(new, names);
        }
        if let Some(policies) = self.catalog.policies.remove(&old) {
            self.catalog.policies.insert(new, policies);
        }
    }

    /// Drops these relations or changes their columns, and notes the policies in which a name loses its meaning by that.
    pub(super) fn altering<T>(
        &mut self,
        relations: &BTreeSet<Relation>,
        alter: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let meaning = |catalog: &Catalog, relation: Relation, policy: &Policy| {
            let bound = bind_policy(catalog, (relation, policy), &SearchPath::default(), Some(Reader::default()));
            bound.ok().map(|bound| bound.other_names)
        };
        let mut sound = Vec::new();
        if relations.iter().any(|relation| matches!(relation, Relation::Table(_))) {
            for (&relation, policies) in &self.catalog.policies {
                for (name, policy) in policies.iter().filter(|(_, it)| it.has_subquery || relations.contains(&relation))
                {
                    sound
                        .extend(meaning(self.catalog, relation, policy).map(|before| (relation, name.clone(), before)));
                }
            }
        }
        let outcome = alter(self)?;
        for (relation, name, before) in sound {
            let policy = self.catalog.policies.get(&relation).and_then(|policies| policies.get(&name));
            if policy.is_some_and(|policy| meaning(self.catalog, relation, policy) != Some(before)) {
                self.bereft_policies.entry(relation).or_default().insert(name);
            }
        }
        Ok(outcome)
    }

    /// Fails unless every policy still reads what it was written for. This runs after all DDL, so a request may drop or
    /// rewrite a policy after what it reads.
    pub(super) fn check_policies(&self) -> Result<()> {
        for (relation, policies) in &self.catalog.policies {
            let exists = self.catalog.defined_in(*relation).is_some();
            assert!(exists, "what takes the place of {relation:?} must get its policies");
            for (name, policy) in policies {
                policy_condition(self.catalog, *relation, policy, Reader::default())
                    .map_err(|error| Error { message: format!("{} (in policy \"{name}\")", error.message), ..error })?;
                // It would read something else of that name.
                if self.bereft_policies.get(relation).is_some_and(|names| names.contains(name)) {
                    return Err(Condition::DEPENDENT_OBJECTS
                        .error(format!("a name in policy \"{name}\" would come to mean another table or column"))
                        .hint(
                            "Drop the policy, or give it its condition again with ALTER POLICY, in this request and before any write.",
                        ));
                }
            }
        }
        Ok(())
    }

    fn check_protectable(&self, relation: Relation, name: &str) -> Result<()> {
        let is_protectable = match relation {
            Relation::Table(id) => self.catalog.tables[&id].key.is_some(),
            Relation::View(id) => {
                self.catalog.views[&id].materialized.is_some() && self.catalog.views[&id].index.is_none()
            }
        };
        if is_protectable {
            return Ok(());
        }
        Err(Condition::WRONG_OBJECT_TYPE
            .error(format!("\"{name}\" is neither a materialized view nor a keyed table"))
            .hint("Put the policy on what it reads, or on a materialized view of it."))
    }
}
