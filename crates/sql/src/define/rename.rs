//! Renames relations, and keeps the SQL of the views and policies that read them in step.
//!
//! Invariant: a view's stored SQL has the whole name of each relation that it reads, with its schema unless that is
//! `public`. So it means the same whatever the `search_path` is, and whatever is created later.

use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::{Catalog, FormerName, LATE_SUFFIX, PUBLIC, Relation, cut_name};

use super::Definer;
use crate::bind::{Mention, bind_policy};
use crate::syntax::{Offsets, name_as_sql, parse_name};
use crate::{Error, Result};

impl Definer<'_> {
    /// Gives each relation its new name, all at once, so one may take the name that another gives up.
    pub(super) fn rename_all(&mut self, names: &[(Relation, String)]) -> Result<()> {
        let new_names = BTreeMap::from_iter(names.iter().map(|(relation, name)| (*relation, name.as_str())));
        let readers = BTreeSet::from_iter(names.iter().flat_map(|(relation, _)| self.readers_of(*relation)));
        let rewrite = |reader| {
            let mentions = self.bind_again(reader, false)?.mentions;
            let new_name = |mention: &Mention| new_names.get(&mention.relation).copied();
            Ok((reader, with_names(self.catalog, &self.catalog.views[&reader].sql, mentions, new_name)))
        };
        for (reader, sql) in readers.iter().copied().map(rewrite).collect::<Result<Vec<_>>>()? {
            self.catalog.views.get_mut(&reader).expect("it was just listed").sql = sql;
        }

        self.rename_in_policies(&new_names)?;
        self.pass_row_security(names);
        self.note_rights_lost_by_renames(names);
        for (relation, _) in names {
            self.names.remove(self.catalog.describe(*relation).0);
        }
        for (relation, name) in names {
            self.claim(name)?;
            if matches!(relation, Relation::Table(id) if self.catalog.tables[id].watermark.is_some()) {
                self.claim(&format!("{name}{LATE_SUFFIX}"))?;
            }
            self.give_name(*relation, name);
        }

        for reader in readers {
            let view = &self.catalog.views[&reader];
            if !self.bind_again(reader, false).is_ok_and(|bound| bound.reads == view.named_reads()) {
                let message = format!("the query of view \"{}\" can't be rewritten for the new name", view.name);
                return Err(Error::unsupported(message).hint("Replace that view first."));
            }
        }
        Ok(())
    }

    fn rename_in_policies(&mut self, new_names: &BTreeMap<Relation, &str>) -> Result<()> {
        let mut all = std::mem::take(&mut self.catalog.policies);
        for (relation, policies) in &mut all {
            for policy in policies.values_mut().filter(|policy| policy.has_subquery) {
                let mentions = bind_policy(self.catalog, (*relation, policy), &Default::default(), None)?.mentions;
                let new_name = |mention: &Mention| new_names.get(&mention.relation).copied();
                policy.condition = with_names(self.catalog, &policy.condition, mentions, new_name);
            }
        }
        self.catalog.policies = all;
        Ok(())
    }

    fn give_name(&mut self, relation: Relation, name: &str) {
        let (old_name, _) = self.describe(relation);
        self.names.insert(name.to_owned(), relation);
        match relation {
            Relation::Table(id) => {
                self.altered(id).name = name.to_owned();
                self.catalog.vacated_names.insert(old_name, (relation, self.catalog.version));
            }
            Relation::View(id) => {
                let view = self.catalog.views.get_mut(&id).expect("it has a name");
                self.catalog.vacated_names.insert(old_name.clone(), (relation, view.definition.named));
                if view.materialized.is_some() {
                    let former = FormerName { view: id, named: view.definition.named };
                    self.catalog.former_names.insert(old_name, former);
                }
                view.name = name.to_owned();
                view.definition.named = self.catalog.version;
            }
        }
    }

    /// A new view's query as it is stored.
    pub(super) fn with_whole_names(&self, sql: &str, mentions: Vec<Mention>) -> String {
        with_names(self.catalog, sql, mentions, |it| it.is_abridged().then(|| self.catalog.describe(it.relation).0))
    }
}

/// The SQL with other names in place of some mentions. Where the old name also served as an alias, it stays as one.
fn with_names<'a>(
    catalog: &Catalog,
    sql: &str,
    mut mentions: Vec<Mention>,
    new_name: impl Fn(&Mention) -> Option<&'a str>,
) -> String {
    // A common table expression is bound once for each use, and so may be mentioned several times.
    mentions.sort_by_key(|mention| mention.span);
    mentions.dedup_by_key(|mention| mention.span);
    let (mut offsets, mut text, mut copied) = (Offsets::new(sql), String::new(), 0);
    let lower_case = sql.to_ascii_lowercase();
    for mention @ Mention { is_late, span, is_own_alias, .. } in mentions {
        let Some(name) = new_name(&mention) else { continue };
        let name = format!("{name}{}", if is_late { LATE_SUFFIX } else { "" });
        let ((start, end), (schema, own)) = ((offsets.of(span.start), offsets.of(span.end)), catalog.split_name(&name));
        text += &sql[copied..start];
        // A common table expression of the new name would hide the relation, unless that is qualified with its schema.
        let written = cut_name(own).to_ascii_lowercase().replace('"', "\"\"");
        if schema == PUBLIC && lower_case.contains("with") && lower_case.contains(&written) {
            text += "public.";
        }
        text += &name_as_sql(catalog, &name);
        let alias = last_part(&sql[start..end]);
        if is_own_alias && !parse_name(alias).is_ok_and(|alias| alias == [own]) {
            text += " AS ";
            text += alias;
        }
        copied = end;
    }
    text + &sql[copied..]
}

/// The last part of a name that may begin with a schema.
fn last_part(name: &str) -> &str {
    let is_outside_quotes = |dot: &usize| name[..*dot].matches('"').count().is_multiple_of(2);
    let last_dot = name.rmatch_indices('.').map(|(dot, _)| dot).find(is_outside_quotes);
    &name[last_dot.map_or(0, |dot| dot + 1)..]
}
