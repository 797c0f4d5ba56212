//! Lets the views over a table with a retention share one store of facts, whenever each was created.
//!
//! Such a store can't be built again once rows have expired. So it is *complete*: it has all rows and all columns, after the
//! epoch in which each row arrived. A later view is backfilled on a store of its own, since only its backfill tells which epochs
//! it covers. Once that is known, [`merge`] has it read the older store, with a filter on the epoch. Both stores give it the
//! same rows, so its other operators keep their state.
//!
//! No later view covers a row that has expired. So [`keep_what_is_read`] has such a row lose the columns that no view reads,
//! and go with the last view that covers it.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::kernel::{Expiry, Facts, Retained};
use freshet_plan::{Catalog, Comparison, Coverage, Expr, ExprKind, Function, NodeId, Op, Task, Type, Value};
use freshet_protocol::{CatalogVersion, Epoch, TableId};
use freshet_scalar::can_run_away;

use super::wiring::lookup_and_position;
use crate::circuit::{Circuit, Edge, Part, Via};

/// The position of the epoch in a complete store. The table's columns follow it.
const EPOCH: usize = 0;

/// A store of the facts of a table with a retention.
pub struct Store<'a> {
    id: NodeId,
    pub table: TableId,
    /// As in [`Retained`].
    as_of: CatalogVersion,
    kept_since: &'a BTreeMap<usize, CatalogVersion>,
    first_epoch: Option<Epoch>,
    is_complete: bool,
    /// The position that each of its columns has in a complete store.
    positions: Vec<usize>,
    expiry: Option<&'a Expiry>,
}

impl<'a> Store<'a> {
    pub fn of(circuit: &'a Circuit, id: NodeId) -> Option<Self> {
        let part = circuit.get(&id)?;
        let Task::Facts(Facts {
            retained: Some(Retained { as_of: Some(as_of), kept_since, first_epoch, .. }),
            expiry,
            ..
        }) = &part.task
        else {
            return None;
        };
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
        Some(Self {
            id,
            table,
            as_of: *as_of,
            kept_since,
            first_epoch: *first_epoch,
            is_complete,
            positions,
            expiry: expiry.as_ref(),
        })
    }

    fn readers<'c>(&self, circuit: &'c Circuit) -> impl Iterator<Item = &'c Edge<NodeId>> {
        circuit.values().flat_map(|part| &part.inputs).filter(|edge| edge.from == self.id)
    }

    /// The columns that its readers use, by their positions in a complete store.
    fn read(&self, circuit: &Circuit) -> BTreeSet<usize> {
        let mut read = BTreeSet::new();
        for edge in self.readers(circuit) {
            let mut note = |column, _| read.extend(self.positions.get(column));
            over_facts(edge).for_each(|expr| expr.for_each_column(&mut note));
        }
        read
    }

    /// Whether it could take any view of its table that is yet to be created.
    pub fn takes_any_view(&self, catalog: &Catalog) -> bool {
        let has_all_columns = catalog.tables.get(&self.table).is_some_and(|it| self.positions.len() > it.columns.len());
        self.is_complete && self.expiry.is_none() && has_all_columns
    }

    /// Whether it has all facts that the readers of the other may want, with the columns that they `read`.
    fn includes(&self, other: &Store, read: &BTreeSet<usize>) -> bool {
        let expires_later = |own: &Expiry| {
            other.expiry.is_some_and(|Expiry { term, bounds, newest_of }| {
                *newest_of == own.newest_of
                    && term.remap(&|column| other.positions[column]) == own.term
                    && bounds.iter().all(|it| own.bounds.contains(it))
            })
        };
        // Readers that have moved to the other store need a column only in the rows in which that has kept it.
        let needed_since =
            |position| other.kept_since.get(position).filter(|_| other.is_complete).max(Some(&other.as_of));
        self.is_complete
            && self.as_of <= other.as_of
            && other.positions.iter().all(|position| *position < self.positions.len())
            && read.iter().all(|position| {
                self.kept_since.get(position).is_some_and(|since| Some(since) <= needed_since(position))
            })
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

/// The filter by which a reader of a complete store leaves out the facts before an epoch.
fn arrived_since(first: Epoch) -> Expr {
    let sides = vec![Expr::column(EPOCH, Type::Int8), Expr::literal(Value::Int(first.0 as i64), Type::Int8)];
    Expr::call(Function::Compare(Comparison::GtEq), sides, Type::Bool)
}

/// The first epoch that a reader of a complete store covers, going by its [`arrived_since`].
fn first_covered(edge: &Edge<NodeId>) -> Epoch {
    let bound = |conjunct: &Expr| {
        let ExprKind::Call(_, sides) = &conjunct.kind else { return None };
        let ExprKind::Literal(Value::Int(first)) = sides.last()?.kind else { return None };
        Some(Epoch(first as u64)).filter(|first| *conjunct == arrived_since(*first))
    };
    edge.via.exprs().into_iter().filter_map(bound).max().unwrap_or_default()
}

/// All expressions in which a kernel's reader may use the facts' columns.
fn over_facts(edge: &Edge<NodeId>) -> impl Iterator<Item = &Expr> {
    let roots = edge.lookups.iter().map(|(lookup, _)| lookup).filter(|lookup| lookup.parent.is_none());
    roots.flat_map(|lookup| lookup.key.iter().chain(&lookup.window)).chain(edge.via.exprs())
}

/// The stores whose readers must not move. A reader's expressions are also evaluated for facts that its filter excludes, so it
/// could be stopped by one that it does not cover, and that nobody can take back.
fn private_stores(circuit: &Circuit, stores: &BTreeMap<NodeId, Move>) -> BTreeSet<NodeId> {
    let is_own = |column| lookup_and_position(column).0.is_none();
    let is_at_risk = |edge: &&Edge<NodeId>| over_facts(edge).any(|expr| can_run_away(expr, &is_own));
    let readers = circuit.values().flat_map(|part| &part.inputs).filter(|edge| stores.contains_key(&edge.from));
    readers.filter(is_at_risk).map(|edge| edge.from).collect()
}

/// Moves the readers of each store to the oldest one that includes it, and says whether there were any.
///
/// Only the stores that are `running` have state.
pub fn merge(circuit: &mut Circuit, coverage: &Coverage, running: impl IntoIterator<Item = NodeId>) -> bool {
    let mut stores: Vec<Store> = running.into_iter().filter_map(|id| Store::of(circuit, id)).collect();
    stores.sort_by_key(|store| (store.as_of, !store.is_complete, store.expiry.is_some(), store.first_epoch, store.id));
    let move_of = |(at, store): (usize, &Store)| {
        let read = LazyCell::new(|| store.read(circuit));
        let first = coverage.first_epochs.get(&(store.as_of, store.table)).copied();
        let goes_back = |older: &&Store| older.first_epoch <= first.max(store.first_epoch).or(Some(Epoch(0)));
        let mut candidates = stores[..at].iter().filter(goes_back);
        let older = candidates.find(|older| older.table == store.table && older.includes(store, &read))?;
        let filter = if older.as_of == store.as_of { None } else { Some(arrived_since(first?)) };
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

/// Has each store keep the columns that any store of its table is read for, since those readers may move to it, and
/// the epochs that its own readers cover.
pub fn keep_what_is_read(circuit: &mut Circuit, scaffolding: Option<&mut Circuit>, catalog: &Catalog) {
    let stores = Vec::from_iter(circuit.keys().filter_map(|id| Store::of(circuit, *id)));
    let mut read = BTreeMap::<TableId, BTreeSet<usize>>::new();
    // The scaffolding's readers stay if the build is cancelled.
    let circuits = || [&*circuit].into_iter().chain(scaffolding.as_deref());
    for store in &stores {
        read.entry(store.table).or_insert([EPOCH].into()).extend(circuits().flat_map(|it| store.read(it)));
    }
    let kept_by = |store: &Store| {
        let now =
            if catalog.coverage.whole.contains(&store.table) { CatalogVersion::default() } else { catalog.version };
        let own = (0..store.positions.len()).filter(|column| read[&store.table].contains(&store.positions[*column]));
        BTreeMap::from_iter(own.map(|column| (column, store.kept_since.get(&column).copied().unwrap_or(now))))
    };
    let first_epoch = |store: &Store| {
        let readers = circuits().flat_map(|it| store.readers(it));
        Some(store.first_epoch?.max(readers.map(first_covered).min().unwrap_or_default()))
    };
    let kept = Vec::from_iter(stores.iter().map(|store| (store.id, kept_by(store), first_epoch(store))));
    for circuit in [circuit].into_iter().chain(scaffolding) {
        for (id, kept, first_epoch) in &kept {
            if let Some(Task::Facts(Facts { retained: Some(retained), .. })) =
                circuit.get_mut(id).map(|it| &mut it.task)
            {
                retained.kept_since.clone_from(kept);
                retained.first_epoch = *first_epoch;
            }
        }
    }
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
