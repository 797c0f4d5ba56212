//! The indexes that policies need. A reader's lookup may use only a key or an index that begins with her policy's columns
//! (see [`freshet_rows::lookup::Visible`]), so each other one gets an automatic twin that does.

use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::{Catalog, Comparison, Expr, ExprKind, Function, Relation, assigned_pools};
use freshet_protocol::ViewId;
use freshet_protocol::results::Source;
use freshet_rows::lookup::{IndexLayout, column_of};
use freshet_scalar::nested::equals_any_of;

use super::Definer;
use crate::Result;
use crate::bind::policy_for_any_reader;
use crate::limits::on_large_stack;

/// No more are made for one relation, since each is a copy of its rows.
const AUTOMATIC_INDEXES_MAX: usize = 16;

/// How a catalog's automatic indexes differ from those that its policies need.
#[derive(Debug, Default)]
pub struct PolicyIndexes {
    missing: BTreeSet<(Relation, Vec<String>)>,
    unneeded: Vec<ViewId>,
}

impl PolicyIndexes {
    pub fn of(catalog: &Catalog) -> PolicyIndexes {
        let protected = catalog.policies.keys().filter(|relation| catalog.is_protected(**relation));
        let mut missing: BTreeSet<_> = on_large_stack(|| protected.flat_map(|it| needed(catalog, *it)).collect());
        let (mut unneeded, mut counts) = (Vec::new(), BTreeMap::<Relation, usize>::new());
        for (id, view) in catalog.views.iter().filter(|(_, view)| view.definition.is_automatic) {
            if missing.remove(&(view.reads[0], view.index.clone().expect("it is an index"))) {
                *counts.entry(view.reads[0]).or_default() += 1;
            } else {
                unneeded.push(*id);
            }
        }
        missing.retain(|(relation, _)| {
            let count = counts.entry(*relation).or_default();
            *count += 1;
            *count <= AUTOMATIC_INDEXES_MAX
        });
        PolicyIndexes { missing, unneeded }
    }

    pub fn are_in_place(&self) -> bool {
        self.missing.is_empty() && self.unneeded.is_empty()
    }

    /// Leaves out the missing ones that a pool would have to make which can't now. Tells whether there were any.
    pub fn postpone(&mut self, catalog: &Catalog, is_ready: impl Fn(&str) -> bool) -> bool {
        let count = self.missing.len();
        self.missing.retain(|(relation, _)| {
            let view = if let Relation::View(id) = relation { catalog.views[id].materialized.as_ref() } else { None };
            assigned_pools(view.map_or(&[], |view| &view.pools)).iter().all(|pool| is_ready(pool))
        });
        self.missing.len() < count
    }

    /// Makes and drops them, in the catalog that they were found for.
    pub fn apply(self, catalog: &mut Catalog) -> Result<()> {
        let mut definer = Definer::new(catalog);
        self.unneeded.into_iter().for_each(|index| definer.remove(Relation::View(index)));
        for (relation, columns) in self.missing {
            let (on, _) = definer.describe(relation);
            let mut index = definer.index(definer.unused_index_name(&on, &columns, "policy"), &on, &columns)?;
            index.definition.is_automatic = true;
            definer.add_view(index);
        }
        Ok(())
    }
}

/// The automatic indexes that one relation needs, each by its columns.
fn needed(catalog: &Catalog, relation: Relation) -> Vec<(Relation, Vec<String>)> {
    let own = match relation {
        Relation::Table(id) => Source::Table(id),
        Relation::View(id) => Source::View(id),
    };
    let declared = catalog.indexes(relation).filter(|(_, it)| !it.definition.is_automatic).map(|it| Source::View(it.0));
    let layouts: Vec<_> = declared.chain([own]).filter_map(|source| IndexLayout::of(catalog, source)).collect();
    let (columns, mut needed) = (catalog.describe(relation).1, BTreeSet::<Vec<usize>>::new());
    for policy in catalog.policies[&relation].values() {
        let Ok(condition) = policy_for_any_reader(catalog, relation, policy) else { continue };
        let (leading, is_whole) = policy_columns(&condition, columns.len());
        let Some(&first) = leading.first() else { continue };
        if !is_whole {
            // The reader's own conditions wait for the rest of the policy, so no further column is of use.
            if !layouts.is_empty() && layouts.iter().all(|layout| layout.key != [first]) {
                needed.insert(leading);
            }
            continue;
        }
        for IndexLayout { key, sorted, .. } in &layouts {
            let all = [&key[..], sorted].concat();
            let front = &all[..key.len().max(leading.len()).min(all.len())];
            if !leading.iter().all(|column| front.contains(column)) {
                needed.insert(leading.iter().chain(all.iter().filter(|it| !leading.contains(it))).copied().collect());
            }
        }
    }
    let declared = layouts.iter().filter(|it| it.key.len() == 1).map(|it| [&it.key[..], &it.sorted].concat());
    let declared: Vec<_> = declared.collect();
    let is_covered = |index: &Vec<usize>| {
        declared.iter().any(|it| it.starts_with(index)) || needed.iter().any(|it| it != index && it.starts_with(index))
    };
    let with_names = |index: &Vec<usize>| (relation, index.iter().map(|at| columns[*at].name.clone()).collect());
    needed.iter().filter(|index| !is_covered(index)).map(with_names).collect()
}

/// The columns that a policy compares for equality, and whether an index that begins with them holds each reader's rows
/// apart from all others. Those that depend on the reader come first, since an index is partitioned by its first column.
fn policy_columns(condition: &Expr, width: usize) -> (Vec<usize>, bool) {
    let mut conjuncts = condition.conjuncts();
    conjuncts.retain(|conjunct| reads_row(conjunct, width));
    conjuncts.sort_by_key(|conjunct| !conjunct.columns().contains(&width));
    let (mut columns, mut is_whole) = (Vec::new(), true);
    for conjunct in conjuncts {
        match equated(conjunct, width) {
            Some((column, is_list)) if !columns.contains(&column) => {
                is_whole &= !is_list || columns.is_empty();
                columns.push(column);
            }
            _ => is_whole = false,
        }
    }
    (columns, is_whole)
}

fn reads_row(expr: &Expr, width: usize) -> bool {
    expr.columns().first().is_some_and(|column| *column < width)
}

/// The column whose values a condition lists once the reader is known, and whether those may be several.
fn equated(condition: &Expr, width: usize) -> Option<(usize, bool)> {
    let column = |expr: &Expr| column_of(expr).filter(|column| *column < width);
    let among = |left: &Expr, values: &[Expr]| {
        Some((column(left).filter(|_| !values.iter().any(|value| reads_row(value, width)))?, values.len() > 1))
    };
    if let Some((value, list)) = equals_any_of(condition) {
        return among(value, std::slice::from_ref(list)).map(|(column, _)| (column, true));
    }
    let ExprKind::Call(function, args) = &condition.kind else { return among(condition, &[]) };
    match (function, &args[..]) {
        (Function::Compare(Comparison::Eq), [left, right]) => among(left, &args[1..]).or(among(right, &args[..1])),
        (Function::In, [left, list @ ..]) => among(left, list),
        (Function::IsNull | Function::Not, [arg]) => among(arg, &[]),
        (Function::Or, _) => {
            let mut alternatives = args.iter().filter(|it| reads_row(it, width)).map(|it| equated(it, width));
            let first = alternatives.next()??;
            alternatives.try_fold(first, |(column, _), other| (other?.0 == column).then_some((column, true)))
        }
        _ => None,
    }
}
