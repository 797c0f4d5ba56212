//! Joins dimensions to each other before they meet the facts, where the tables have no declared keys.
//!
//! In `sales JOIN shops ON shops.id = sales.shop JOIN regions ON regions.id = shops.region`, both joins store every sale.
//! Only one does if the shops are joined to the regions first. But that join could be many-to-many, of rows that the written
//! order never pairs. So a table moves only if it is joined on its *identifier*: a first column that is named like the key of
//! that table. A wrong guess changes no answer. Tables with keys are the matter of [`super::snowflakes`].

use freshet_plan::{Expr, JoinKind, Op};

use super::push_down::push_down;
use super::reducers::{chain, has_time};
use super::snowflakes::{equates, is_filtered};
use crate::rel::{Context, Ids, Rel, rejects_nulls};

/// What the names of identifiers end in.
const SUFFIXES: [&str; 5] = ["uuid", "id", "key", "sk", "code"];
/// A shorter beginning of a table's name is not taken for an abbreviation of it.
const ABBREVIATION_LEN_MIN: usize = 4;

pub fn join_dimensions_first(context: &Context, mut rel: Rel) -> Rel {
    if rel.join_kind() != Some(JoinKind::Inner) {
        let rel = rel.map_inputs(|input| join_dimensions_first(context, input));
        return if rel.join_kind() == Some(JoinKind::Left) { sink_left_join(context, rel) } else { rel };
    }
    let may_move = may_reorder(context, &rel);
    let mut conjuncts = Vec::new();
    let mut written = chain(&mut rel, &mut conjuncts, &|_| false);
    written.iter_mut().for_each(|input| input.update(|input| join_dimensions_first(context, input)));
    if !may_move || written.len() < 3 || written[2..].iter().all(|input| identifier(context, input).is_none()) {
        return rel;
    }
    let branch =
        |rel: &&mut Rel| Branch { rel: Rel::clone(rel), identifier: identifier(context, rel), has_time: has_time(rel) };
    let mut branches: Vec<Branch> = written.iter().map(branch).collect();
    if !(attach(&mut branches, &conjuncts) | advance_filters(&mut branches, &conjuncts)) {
        return rel;
    }
    let inputs = branches.into_iter().map(|branch| branch.rel);
    let joined = inputs.reduce(|left, right| left.join(JoinKind::Inner, right, Vec::new()));
    push_down(joined.expect("there are inputs").filter(conjuncts))
}

/// In another order, other rows would reach an expression that can fail, or be forgotten by a join.
fn may_reorder(context: &Context, rel: &Rel) -> bool {
    !rel.can_fail() && !rel.has_watermark(context) && !rel.reads_now()
}

/// Moves a left join with a dimension down to the dimension that refers to it.
fn sink_left_join(context: &Context, rel: Rel) -> Rel {
    let is_found = |id| equates(&rel.conjuncts(), &rel.inputs[0].ids(), id);
    if !identifier(context, &rel.inputs[1]).is_some_and(is_found) || !may_reorder(context, &rel) {
        return rel;
    }
    let (mut left, right, on) = rel.into_sides();
    let read = &Ids::from_iter(on.iter().flat_map(Expr::columns)) - &right.ids();
    // A row that an earlier join has padded with NULLs must find nothing.
    let is_strict = on.iter().any(|conjunct| rejects_nulls(conjunct, &read));
    match dimension_with(context, &mut left, &read).filter(|_| is_strict) {
        Some(parent) => parent.update(|parent| parent.join(JoinKind::Left, right, on)),
        None => return left.join(JoinKind::Left, right, on),
    }
    left
}

/// The input of the inner and left joins at the top of `rel` that has these columns, if it is joined on its identifier.
fn dimension_with<'a>(context: &Context, rel: &'a mut Rel, columns: &Ids) -> Option<&'a mut Rel> {
    rel.join_kind().filter(|kind| matches!(kind, JoinKind::Inner | JoinKind::Left))?;
    let side = rel.inputs.iter().position(|input| columns.is_subset(&input.ids()))?;
    let (input, others) = (&rel.inputs[side], &rel.inputs[1 - side]);
    let first = std::iter::successors(Some(input), |rel| rel.join_kind().map(|_| &rel.inputs[0])).last()?;
    let is_dimension = identifier(context, first).is_some_and(|id| equates(&rel.conjuncts(), &others.ids(), id));
    if is_dimension && !(has_time(first) && is_filtered(others)) {
        Some(&mut rel.inputs[side])
    } else {
        dimension_with(context, &mut rel.inputs[side], columns)
    }
}

/// An input of the joins, with the dimensions that have been attached to it.
struct Branch {
    rel: Rel,
    /// The variable of that input's identifier.
    identifier: Option<usize>,
    has_time: bool,
}

impl Branch {
    /// Whether the conjuncts equate its identifier to something of these others.
    fn is_found_from<'a>(&self, others: impl IntoIterator<Item = &'a Branch>, conjuncts: &[Expr]) -> bool {
        let columns = || others.into_iter().flat_map(|other| other.rel.ids()).collect::<Ids>();
        self.identifier.is_some_and(|identifier| equates(conjuncts, &columns(), identifier))
    }
}

/// Attaches each dimension to the one that refers to it. Returns whether any has moved.
fn attach(branches: &mut Vec<Branch>, conjuncts: &[Expr]) -> bool {
    let len = branches.len();
    for child in (2..len).rev() {
        let earlier = &branches[..child];
        // A table that others refer to is taken to have fewer rows than they, unless it may hold events and they are filtered.
        let is_smaller = |parent: usize| {
            let others = || earlier[..parent].iter().chain(&earlier[parent + 1..]);
            let may_be_larger = earlier[parent].has_time && others().any(|other| is_filtered(&other.rel));
            earlier[parent].is_found_from(others(), conjuncts) && (!may_be_larger || is_filtered(&branches[child].rel))
        };
        let refers_to_it = |parent: usize| branches[child].is_found_from([&earlier[parent]], conjuncts);
        if let Some(parent) = (0..child).rfind(|parent| refers_to_it(*parent) && is_smaller(*parent)) {
            let dimension = branches.remove(child).rel;
            branches[parent].rel.update(|rel| rel.join(JoinKind::Inner, dimension, Vec::new()));
        }
    }
    branches.len() < len
}

/// Moves dimensions that drop rows ahead of those that do not. Returns whether any has moved.
fn advance_filters(branches: &mut [Branch], conjuncts: &[Expr]) -> bool {
    let mut has_moved = false;
    for last in 2..branches.len() {
        for at in (2..=last).rev() {
            let [earlier @ .., ahead, this] = &branches[..=at] else { unreachable!("there are three") };
            let are_dimensions = || ahead.is_found_from(earlier, conjuncts) && this.is_found_from(earlier, conjuncts);
            if !is_filtered(&this.rel) || is_filtered(&ahead.rel) || !are_dimensions() {
                break;
            }
            branches.swap(at - 1, at);
            has_moved = true;
        }
    }
    has_moved
}

/// The variable of the identifier, if `rel` is a scan of a table that has one and no key.
fn identifier(context: &Context, rel: &Rel) -> Option<usize> {
    let Op::Table(id) = &rel.scanned().op else { return None };
    let table = &context.catalog.tables[id];
    (table.key.is_none() && names_key_of(&table.columns.first()?.name, &table.name))
        .then(|| rel.scanned().defines[0].id)
}

/// Whether a column is named like the key of a table: as `id`, `city`, `city_id` and `c_citykey` are for `cities`.
fn names_key_of(column: &str, table: &str) -> bool {
    let (column, table) = (column.to_lowercase(), table.rsplit('.').next().unwrap_or(table).to_lowercase());
    let table = String::from_iter(table.split('_').filter(|word| *word != "dim"));
    let stem = SUFFIXES.iter().find_map(|suffix| column.strip_suffix(suffix)).unwrap_or(&column);
    let without_initials = stem.split_once('_').filter(|(initials, _)| initials.len() <= 2).map(|(_, rest)| rest);
    let is_singular = |stem: &str| match table.strip_prefix(stem) {
        Some(ending) => ["", "s", "es"].contains(&ending),
        None => stem.strip_suffix('y').is_some_and(|stem| table.strip_suffix("ies") == Some(stem)),
    };
    // A table with one initial has a name of one word, so its beginning does not stand for another table.
    let is_abbreviation = |rest: &str| {
        stem.len() == rest.len() + 2
            && rest.len() >= ABBREVIATION_LEN_MIN
            && table.starts_with(rest.trim_end_matches('_'))
    };
    ["id", "uuid"].contains(&&*column)
        || std::iter::once(stem).chain(without_initials).any(|stem| is_singular(&stem.replace('_', "")))
        || without_initials.is_some_and(is_abbreviation)
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_key_is_told_from_a_reference_to_another_table() {
        let keys = "x.id cities.city cities.City_Code dim_date.date_key order_items.order_item_id addresses.addressid \
                    customer.c_custkey date_dim.d_date_sk shop.orders.o_orderkey";
        let others =
            "order_items.order_id orderlines.order_id partsupp.ps_partkey tags.key errors.code follows.person é.é_é_x";
        for (names, expected) in [(keys, true), (others, false)] {
            for (table, column) in names.split_whitespace().map(|name| name.rsplit_once('.').unwrap()) {
                assert_eq!(super::names_key_of(column, table), expected, "{table}.{column}");
            }
        }
    }
}
