//! `RENAME COLUMN`. Rows and plans know a column by its position, so only texts change: those of the views, policies and
//! constraints that name it.
//!
//! Invariant: each such text is bound to the same plan or expression afterwards. That also decides which of its words mean
//! the column, and the statement is refused if no choice of them does it.

use std::collections::BTreeMap;

use freshet_plan::{Catalog, Commented, Expr, Formula, Policy, Relation, SearchPath};
use freshet_protocol::{TableId, ViewId};
use sqlparser::ast::Ident;
use sqlparser::tokenizer::{Span, Token};

use super::Definer;
use super::table::position;
use crate::bind::{bind_policy, expiry_time, row_formula};
use crate::error::refuse;
use crate::syntax::{Offsets, identifier, parse_expression, quoted, tokenize, whole_identifier, words};
use crate::{Condition, Error, Result};

/// The words that have one qualifier are renamed together, or not at all. Only so many such groups are tried apart.
const GROUPS_MAX: usize = 6;

impl Definer<'_> {
    pub(super) fn rename_column(&mut self, id: TableId, old: &str, written: &Ident) -> Result<()> {
        self.check_not_errors_table(id)?;
        refuse(self.catalog.sources.contains_key(&id), "renaming a column of a table with a source")?;
        let (table, new, relation) = (&self.catalog.tables[&id], identifier(written), Relation::Table(id));
        let at = position(&table.columns, old)?;
        let message = format_args!("column \"{new}\" of relation \"{}\" already exists", table.name);
        Condition::DUPLICATE_COLUMN.unless(position(&table.columns, &new).is_err(), message)?;
        let (before, names) = (self.catalog.clone(), (old, &new[..]));
        let (indexes, views): (Vec<_>, Vec<_>) =
            self.readers_of(relation).into_iter().partition(|reader| self.catalog.views[reader].index.is_some());
        let meanings = Vec::from_iter(views.iter().map(|view| self.meaning(*view).filter(|(_, plan)| plan.is_some())));

        let table = self.altered(id);
        table.columns[at].name.clone_from(&new);
        table.whole_names.remove(&at);
        table
            .whole_names
            .extend(Some(whole_identifier(written)).filter(|whole| *whole != new).map(|whole| (at, whole)));
        for index in indexes {
            let index = self.catalog.views.get_mut(&index).expect("it was just listed");
            index.columns.iter_mut().filter(|it| it.name == old).for_each(|it| it.name.clone_from(&new));
            index.index.iter_mut().flatten().filter(|it| *it == old).for_each(|it| it.clone_from(&new));
        }
        let comment = self.catalog.comments.remove(&Commented::Relation(relation, Some(old.into())));
        self.catalog.comments.extend(comment.map(|text| (Commented::Relation(relation, Some(new.clone())), text)));
        self.rename_in_constraints(&before, id, names)?;
        self.rename_column_in_policies(&before, relation, names)?;
        for (view, meaning) in views.into_iter().zip(meanings) {
            let name = self.catalog.views[&view].name.clone();
            let is_kept = meaning.is_some_and(|meaning| self.rename_in_view(view, names, meaning));
            is_kept.then_some(()).ok_or_else(|| not_rewritten("view", &name))?;
        }
        Ok(())
    }

    /// Tells whether it has found a text with the same meaning. The view's own columns keep their names.
    fn rename_in_view(
        &mut self,
        id: ViewId,
        names: (&str, &str),
        meaning: (Vec<freshet_plan::Column>, Option<freshet_plan::Plan>),
    ) -> bool {
        let (old, meaning) = (self.catalog.views[&id].clone(), Some(meaning));
        let all_names = Vec::from_iter(freshet_plan::visible(&old.columns).iter().map(|it| it.name.clone()));
        for sql in spellings(&old.sql, names) {
            for column_names in [&old.definition.column_names, &all_names] {
                let view = self.catalog.views.get_mut(&id).expect("it reads the table");
                (view.sql, view.definition.column_names) = (sql.clone(), column_names.clone());
                if self.meaning(id) == meaning
                    && let Ok(bound) = self.bind_again(id, false)
                {
                    self.catalog.views.get_mut(&id).expect("it was just bound").definition.outer_names =
                        bound.outer_names;
                    return true;
                }
            }
        }
        false
    }

    fn rename_in_constraints(&mut self, before: &Catalog, id: TableId, names: (&str, &str)) -> Result<()> {
        let mut table = self.catalog.tables[&id].clone();
        let rename = |column: Option<usize>, formula: &mut Formula| {
            let bind = |catalog: &Catalog, sql: &str| {
                Some(row_formula(catalog, id, column, &parse_expression(sql).ok()?).ok()?.expr)
            };
            let sql = same_as(&formula.sql, names, [before, self.catalog], bind);
            sql.map(|sql| formula.sql = sql).ok_or_else(|| not_rewritten("expression", &formula.sql))
        };
        table.constraints.generated.iter_mut().try_for_each(|(at, formula)| rename(Some(*at), formula))?;
        table.constraints.checks.values_mut().try_for_each(|check| rename(None, check))?;
        for sql in table.constraints.unenforced.values_mut() {
            let (own, other) = sql.split_at(sql.find(" REFERENCES ").unwrap_or(sql.len()));
            let renamed = spellings(own, names).next().unwrap_or_default() + other;
            *sql = renamed;
        }
        if let Some(sql) = table.expiry.as_mut().and_then(|expiry| expiry.sql.as_mut()) {
            let bind = |catalog: &Catalog, sql: &str| expiry_time(catalog, &catalog.tables[&id], sql).ok();
            *sql = same_as(sql, names, [before, self.catalog], bind).ok_or_else(|| not_rewritten("expiry", sql))?;
        }
        self.catalog.tables.insert(id, table);
        Ok(())
    }

    fn rename_column_in_policies(&mut self, before: &Catalog, table: Relation, names: (&str, &str)) -> Result<()> {
        for (&relation, policies) in &before.policies {
            for (name, policy) in policies.iter().filter(|(_, policy)| relation == table || policy.has_subquery) {
                let bind = |catalog: &Catalog, sql: &str| {
                    let policy = Policy { condition: sql.into(), ..policy.clone() };
                    bind_policy(catalog, (relation, &policy), &SearchPath::default(), None).ok()
                };
                let bound = bind(before, &policy.condition).ok_or_else(|| not_rewritten("policy", name))?;
                let sql = if !policy.has_subquery {
                    same_as(&policy.condition, names, [before, self.catalog], |it, sql| Some(bind(it, sql)?.condition))
                } else {
                    // The bound condition does not show what its subqueries read.
                    let reads_table = relation == table || bound.mentions.iter().any(|it| it.relation == table);
                    let may_change = !bound.other_names.is_empty()
                        || words(&policy.condition).iter().any(|word| word == names.0 || word == names.1);
                    (!(reads_table && may_change)).then(|| policy.condition.clone())
                };
                let policy = self.catalog.policies.get_mut(&relation).and_then(|all| all.get_mut(name));
                policy.expect("no policy has gone").condition = sql.ok_or_else(|| not_rewritten("policy", name))?;
            }
        }
        Ok(())
    }
}

/// A text that is bound in the second catalog as this one is in the first.
fn same_as(
    sql: &str,
    names: (&str, &str),
    [before, after]: [&Catalog; 2],
    bind: impl Fn(&Catalog, &str) -> Option<Expr>,
) -> Option<String> {
    let meaning = Some(bind(before, sql)?);
    spellings(sql, names).find(|sql| bind(after, sql) == meaning)
}

/// The text with the new name in place of all words that may be the old one, then of fewer, and at last of none.
fn spellings(sql: &str, (old, new): (&str, &str)) -> impl Iterator<Item = String> {
    let (tokens, mut groups, mut places) =
        (tokenize(sql).unwrap_or_default(), BTreeMap::new(), Vec::<(Span, usize)>::new());
    for (at, token) in tokens.iter().enumerate() {
        let is_old = matches!(&token.token, Token::Word(word) if identifier(&word.to_ident(token.span)) == old);
        if !is_old || tokens.get(at + 1).is_some_and(|next| next.token == Token::Period) {
            continue;
        }
        let qualifier = match &tokens[..at] {
            [.., table, dot] if dot.token == Token::Period => table.to_string(),
            [.., word] if ["as", "from", "join"].iter().any(|it| word.to_string().eq_ignore_ascii_case(it)) => {
                word.to_string()
            }
            _ if tokens.get(at + 1).is_some_and(|next| next.token == Token::LParen) => "(".to_owned(),
            _ => String::new(),
        };
        let next = groups.len().min(GROUPS_MAX - 1);
        places.push((token.span, *groups.entry(qualifier).or_insert(next)));
    }
    (0..1 << groups.len().min(GROUPS_MAX)).rev().map(move |chosen: usize| {
        let (mut offsets, mut text, mut copied) = (Offsets::new(sql), String::new(), 0);
        for (span, _) in places.iter().filter(|(_, group)| chosen >> group & 1 == 1) {
            text += &sql[copied..offsets.of(span.start)];
            text += &quoted(new);
            copied = offsets.of(span.end);
        }
        text + &sql[copied..]
    })
}

fn not_rewritten(kind: &str, name: &str) -> Error {
    Error::unsupported(format_args!("rewriting the {kind} \"{name}\" for the column's new name"))
        .hint("Drop that, and create it again after the RENAME, in the same request.")
}
