//! Lets the views over a table with a retention share one store of facts, whenever each was created.
//!
//! Such a store can't be built again once rows have expired. So it is *complete*: it has all rows and all columns, after the
//! epoch in which each row arrived. A later view is backfilled on a store of its own, since only its backfill tells which epochs
//! it covers. Once that is known, [`merge`] has it read the older store, with a filter on the epoch. Both stores give it the
//! same rows, so its other operators keep their state.

use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::kernel::{Expiry, Facts};
use freshet_plan::{
    Catalog, Comparison, Coverage, Expr, ExprKind, Function, NodeId, Op, Task, Type, Value, held_as_bytes,
};
use freshet_protocol::{CatalogVersion, TableId};

use super::wiring::lookup_and_position;
use crate::circuit::{Circuit, Edge, Part, Via};

/// The position of the epoch in a complete store. The table's columns follow it.
const EPOCH: usize = 0;

/// A store of the facts of a table with a retention.
pub struct Store<'a> {
    id: NodeId,
    pub table: TableId,
    /// As [`Facts::covers_as_of`].
    as_of: CatalogVersion,
    is_complete: bool,
    /// The position that each of its columns has in a complete store.
    positions: Vec<usize>,
    expiry: Option<&'a Expiry>,
}

impl<'a> Store<'a> {
    pub fn of(circuit: &'a Circuit, id: NodeId) -> Option<Self> {
        let part = circuit.get(&id)?;
        let Task::Facts(Facts { covers_as_of: Some(as_of), expiry, .. }) = &part.task else { return None };
        let input = &circuit[&part.inputs[0].from];
        let is_complete = input.task == Task::Stamp;
        let relation = if is_complete { &circuit[&input.inputs[0].from] } else { input };
        let Task::Op(Op::Table(table)) = relation.task else { return None };
        let positions = match &part.inputs[0].via {
            Via::Select(selection) => {
                selection.columns.iter().map(|it| Some(it.as_column()? + 1)).collect::<Option<_>>()?
            }
            _ => (usize::from(!is_complete)..).take(part.outputs[0].len()).collect(),
        };
        Some(Self { id, table, as_of: *as_of, is_complete, positions, expiry: expiry.as_ref() })
    }

    /// Whether it could take any view of its table that is yet to be created.
    pub fn takes_any_view(&self, catalog: &Catalog) -> bool {
        let has_all_columns = catalog.tables.get(&self.table).is_some_and(|it| self.positions.len() > it.columns.len());
        self.is_complete && self.expiry.is_none() && has_all_columns
    }

    /// Whether it has all facts that the readers of the other may want.
    fn includes(&self, other: &Store) -> bool {
        let expires_later = |own: &Expiry| {
            other.expiry.is_some_and(|Expiry { term, bounds, newest_of }| {
                *newest_of == own.newest_of
                    && term.remap(&|column| other.positions[column]) == own.term
                    && bounds.iter().all(|it| own.bounds.contains(it))
            })
        };
        self.is_complete
            && self.table == other.table
            && self.as_of <= other.as_of
            && other.positions.iter().all(|position| *position < self.positions.len())
            && self.expiry.is_none_or(expires_later)
    }
}

/// How the readers of one store come to read another.
struct Move {
    to: NodeId,
    positions: Vec<usize>,
    /// It passes the epochs that they cover, unless they cover all.
    filter: Option<Expr>,
}

impl Move {
    fn apply(&self, edge: &mut Edge<NodeId>) {
        edge.from = self.to;
        edge.via.renumber(&|column| match lookup_and_position(column) {
            (None, position) => self.positions[position],
            _ => column,
        });
        for (lookup, _) in edge.lookups.iter_mut().filter(|(lookup, _)| lookup.parent.is_none()) {
            for expr in lookup.key.iter_mut().chain(&mut lookup.window) {
                expr.renumber(&|column| self.positions[column]);
            }
        }
        edge.via.filter_mut().expect("a kernel is never read whole").extend(self.filter.clone());
    }
}

/// Whether one fact can make it take far more time than that fact's size accounts for.
fn can_run_away(expr: &Expr) -> bool {
    let ExprKind::Call(function, args) = &expr.kind else { return false };
    if let Function::Named(name) = function {
        let is_long = |arg: &&Expr| matches!(arg.ty, Type::Text | held_as_bytes!()) && !arg.columns().is_empty();
        // A function of two long values may compare all their parts, unless it only concatenates them.
        let is_unbounded = ["regexp", "~", "repeat", "lpad", "rpad"].iter().any(|it| name.starts_with(it))
            || args.iter().filter(is_long).count() > 1 && !name.ends_with("cat");
        if is_unbounded && expr.columns().into_iter().any(|column| lookup_and_position(column).0.is_none()) {
            return true;
        }
    }
    args.iter().any(can_run_away)
}

/// The stores whose readers must not move. A reader's expressions are also evaluated for facts that its filter excludes, so it
/// could be stopped by one that it does not cover, and that nobody can take back.
fn private_stores(circuit: &Circuit, stores: &BTreeMap<NodeId, Move>) -> BTreeSet<NodeId> {
    let is_at_risk = |edge: &&Edge<NodeId>| {
        let roots = edge.lookups.iter().map(|(lookup, _)| lookup).filter(|lookup| lookup.parent.is_none());
        roots.flat_map(|lookup| lookup.key.iter().chain(&lookup.window)).chain(edge.via.exprs()).any(can_run_away)
    };
    let readers = circuit.values().flat_map(|part| &part.inputs).filter(|edge| stores.contains_key(&edge.from));
    readers.filter(is_at_risk).map(|edge| edge.from).collect()
}

/// Moves the readers of each store to the oldest one that includes it, and says whether there were any.
///
/// Only the stores that are `running` have state.
pub fn merge(circuit: &mut Circuit, coverage: &Coverage, running: impl IntoIterator<Item = NodeId>) -> bool {
    let mut stores: Vec<Store> = running.into_iter().filter_map(|id| Store::of(circuit, id)).collect();
    stores.sort_by_key(|store| (store.as_of, !store.is_complete, store.expiry.is_some(), store.id));
    let move_of = |(at, store): (usize, &Store)| {
        let older = stores[..at].iter().find(|older| older.includes(store))?;
        let mut filter = None;
        if older.as_of != store.as_of {
            let first = coverage.first_epochs.get(&(store.as_of, store.table))?;
            let sides = vec![Expr::column(EPOCH, Type::Int8), Expr::literal(Value::Int(first.0 as i64), Type::Int8)];
            filter = Some(Expr::call(Function::Compare(Comparison::GtEq), sides, Type::Bool));
        }
        Some((store.id, Move { to: older.id, positions: store.positions.clone(), filter }))
    };
    let mut moves: BTreeMap<NodeId, Move> = stores.iter().enumerate().filter_map(move_of).collect();
    let private = private_stores(circuit, &moves);
    moves.retain(|store, _| !private.contains(store));
    for edge in circuit.values_mut().flat_map(|part| &mut part.inputs) {
        if let Some(found) = moves.get(&edge.from) {
            found.apply(edge);
        }
    }
    !moves.is_empty()
}

/// Gives complete stores the columns that their tables get with the `new` catalog.
///
/// A store that already lacks a column has missed values of it, and so stays as it is.
pub fn widen(circuit: &mut Circuit, old: &Catalog, new: &Catalog, next: &mut NodeId) {
    let stamps = Vec::from_iter(circuit.iter().filter(|(_, part)| part.task == Task::Stamp).map(|(id, _)| *id));
    for stamp in stamps {
        let input = &circuit[&circuit[&stamp].inputs[0].from];
        let Task::Op(Op::Table(table)) = input.task else { continue };
        let (Some(before), Some(after)) = (old.tables.get(&table), new.tables.get(&table)) else { continue };
        if input.outputs[0].len() != before.columns.len() || after.columns.len() <= before.columns.len() {
            continue;
        }
        let (wider, types) = (next.take(), Vec::from_iter(after.columns.iter().map(|column| column.ty)));
        for (id, part) in circuit.iter_mut() {
            if *id == stamp || part.inputs.iter().any(|edge| edge.from == stamp) {
                part.outputs = vec![[&[Type::Int8], &types[..]].concat()];
            }
        }
        circuit.entry(stamp).and_modify(|part| part.inputs[0].from = wider);
        circuit.insert(wider, Part::new(Task::Op(Op::Table(table)), Vec::new(), vec![types]));
    }
}
