//! Plans the star join that serves all readers of one source's lookups. [`freshet_plan::star`] says how it runs.
//!
//! The plan says what each lookup stores, and which changes of its dimension concern which readers. A reader *watches*
//! the largest expressions that it computes from one dimension alone. If it only tests `surge > 1.2`, an edit of `surge`
//! from 1.3 to 1.4 replays nothing for it.

use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::star::{Readers, Watch};
use freshet_plan::{Comparison, Expr, ExprKind, Fingerprint, Function, Op, Task, Type, Value};
use freshet_scalar::{can_fail, despite_clock_changes};

use crate::demand::Read;
use crate::predicates::implied;
use crate::sources::{Columns, Conjuncts, Lookup, Name, Rows, Source, Sources, columns_of, fingerprint};

/// A column that is in more watched expressions than this is watched itself, which is cheaper and less exact.
const WATCHES_OF_A_COLUMN_MAX: usize = 12;

/// The expressions that a reader watches, each with its lookup's alias, and over the names in that lookup's dimension.
pub type Watched = BTreeSet<(Fingerprint, Expr)>;

pub struct Star {
    /// The facts that any reader may want.
    pub facts: Read,
    /// The fact columns, as expressions over the source.
    pub columns: Vec<Expr>,
    /// True of every row that it yields.
    pub holds: Conjuncts,
    /// Sliding windows come first, so that all other lookups replay their facts against the new bounds.
    pub arms: Vec<Arm>,
    /// As [`freshet_plan::Node::reason`].
    pub reason: String,
    /// Readers that watch the same expressions share a bit.
    bits: BTreeMap<Watched, usize>,
}

/// One lookup of a star.
pub struct Arm {
    pub alias: Fingerprint,
    /// The facts that it stores.
    pub facts: Read,
    /// The columns that it stores of them, as expressions over the source, each with those who need it.
    pub stored: BTreeMap<Expr, Readers>,
    /// The key, over the source.
    pub key: Vec<Expr>,
    /// What the facts of a key are ordered by, and as [`freshet_plan::star::FactIndex::expiry`].
    pub order: Option<Expr>,
    pub expiry: BTreeSet<Expr>,
    /// What it watches of the dimension.
    pub dimension: Read,
    /// Names the copy of the dimension that answers its requests.
    pub index: Fingerprint,
    /// The key, over the dimension.
    pub dimension_key: Vec<Expr>,
    /// The dimension's columns that readers need.
    pub values: Columns,
    /// Over the names in the dimension.
    pub watches: Vec<Watch>,
    pub readers: Readers,
}

struct Reader<'a> {
    read: &'a Read,
    watched: Watched,
    bit: Readers,
}

impl Reader<'_> {
    fn uses(&self, alias: Fingerprint) -> bool {
        self.watched.iter().any(|(watched, _)| *watched == alias)
    }
}

/// A stored copy of a dimension, and the stars that it serves.
pub struct SharedDimension {
    /// Of the key and the `values`.
    pub read: Read,
    pub values: Columns,
    /// Each star's source, and the number of its lookup.
    pub clients: Vec<(Fingerprint, usize)>,
}

impl Star {
    /// Each of the `reads` needs at least one lookup of the source.
    pub fn plan(sources: &Sources, source: Fingerprint, reads: &[Read]) -> Self {
        let watched: Vec<Watched> = reads.iter().map(|read| watched(sources, read)).collect();
        // Neighbours in this order watch similar things, and so lose little if there are so many that they share a bit.
        let distinct: BTreeSet<&Watched> = watched.iter().collect();
        let sharing = distinct.len().div_ceil(Readers::BITS);
        let bits: BTreeMap<Watched, usize> =
            distinct.into_iter().enumerate().map(|(number, watched)| (watched.clone(), number / sharing)).collect();
        let reader = |(read, watched)| Reader { read, bit: Readers::only(bits[&watched]), watched };
        let readers: Vec<Reader> = reads.iter().zip(watched).map(reader).collect();

        let filter = fact_filter(sources, source, readers.iter());
        let holds: Conjuncts = filter.iter().filter(|conjunct| !can_fail(conjunct)).cloned().collect();
        let aliases: BTreeSet<_> = readers.iter().flat_map(|reader| &reader.watched).map(|(alias, _)| *alias).collect();
        let mut arms: Vec<Arm> = aliases.into_iter().map(|alias| Arm::plan(sources, alias, &readers, &holds)).collect();
        arms.sort_by_key(|arm| !arm.key.is_empty());
        let columns: BTreeSet<&Expr> = arms.iter().flat_map(|arm| arm.stored.keys()).collect();
        let columns: Vec<Expr> = columns.into_iter().cloned().collect();
        let facts = Read { lenient: true, ..Read::new(&Rows { source, filter }, &columns) };
        let windows = arms.iter().filter(|arm| arm.key.is_empty()).count();
        let reason =
            format!("{} readers share {} lookups by key and {windows} by time", reads.len(), arms.len() - windows);
        Self { facts, columns, holds, arms, reason, bits }
    }

    /// Whether it has any lookup but sliding windows.
    pub fn looks_up_by_key(&self) -> bool {
        self.arms.iter().any(|arm| !arm.key.is_empty())
    }

    /// The bit of one of the reads that it was planned for.
    pub fn bit(&self, sources: &Sources, read: &Read) -> Readers {
        Readers::only(self.bits[&watched(sources, read)])
    }
}

impl Arm {
    fn plan(sources: &Sources, alias: Fingerprint, all: &[Reader], holds: &Conjuncts) -> Self {
        let lookup = &sources.lookups[&alias];
        let readers: Vec<&Reader> = all.iter().filter(|reader| reader.uses(alias)).collect();
        let (mut stored, mut watches) = (BTreeMap::<Expr, Readers>::new(), BTreeMap::<Expr, Readers>::new());
        for reader in &readers {
            let mut columns = columns_of(reader.read.rows.filter.difference(holds));
            columns.extend(&reader.read.columns);
            columns.retain(|name, _| sources.looked_up(lookup.source, *name).is_none());
            let keys = reader.watched.iter().flat_map(|(alias, _)| sources.lookups[alias].fact_side());
            for expr in columns.into_iter().map(|(name, ty)| Expr::column(name, ty)).chain(keys.cloned()) {
                *stored.entry(expr).or_default() |= reader.bit;
            }
            for (_, expr) in reader.watched.iter().filter(|(watched, _)| *watched == alias) {
                *watches.entry(expr.clone()).or_default() |= reader.bit;
            }
        }

        let (order, expiry) = match &lookup.window {
            Some(window) if window.is_clock && watches.keys().all(never_falls) => {
                (Some(window.term.clone()), watches.keys().map(despite_clock_changes).collect())
            }
            Some(window) => (Some(window.term.clone()), BTreeSet::new()),
            None => match common_lower_bounds(sources, &readers) {
                Some((time, bounds)) => (Some(time), bounds),
                None => (None, BTreeSet::new()),
            },
        };
        let values = columns_of(watches.keys());
        let dimension_key: Vec<Expr> = lookup.keys.iter().map(|key| key.right.clone()).collect();
        let mut dimension = Read::new(&Rows { source: lookup.dimension, filter: Conjuncts::new() }, &dimension_key);
        dimension.add_columns(values.clone());
        let mut filter = fact_filter(sources, lookup.source, readers.iter().copied());
        // A reader leaves these conditions to the star, so they must be true of replayed facts too. The filter so far does not
        // ensure that, since it lets a fact through if a condition fails for it.
        filter.extend(readers.iter().flat_map(|reader| reader.read.rows.filter.intersection(holds)).cloned());
        Self {
            alias,
            facts: Read { lenient: true, ..Read::new(&Rows { source: lookup.source, filter }, stored.keys()) },
            stored,
            key: lookup.keys.iter().map(|key| key.left.clone()).collect(),
            order,
            expiry,
            dimension,
            index: fingerprint(&(lookup.dimension, &dimension_key, sharers(sources, alias))),
            dimension_key,
            values,
            watches: listed(if lookup.window.is_some() { watches } else { coarsened(watches) }),
            readers: Readers(readers.iter().fold(0, |all, reader| all | reader.bit.0)),
        }
    }
}

/// What lookups in one dimension must have in common to share a copy of it.
///
/// A shared copy answers only once the last of its stars has replayed its facts. So they share only if their lookups are
/// nested equally deep, and if their facts are tables. Other facts might be computed from one of the stars.
fn sharers(sources: &Sources, alias: Fingerprint) -> Result<usize, Fingerprint> {
    let source = sources.lookups[&alias].source;
    match sources.sources[&source] {
        Source::Step { task: Task::Op(Op::Table(_)), .. } if sources.lookups[&alias].window.is_none() => {
            Ok(sources.nesting(source))
        }
        _ => Err(alias),
    }
}

/// What every fact satisfies that any of these readers wants, as far as the facts' own columns tell.
fn fact_filter<'a>(sources: &Sources, source: Fingerprint, readers: impl Iterator<Item = &'a Reader<'a>>) -> Conjuncts {
    let is_own =
        |conjunct: &&Expr| conjunct.columns().into_iter().all(|name| sources.looked_up(source, name).is_none());
    implied(&readers.map(|reader| reader.read.rows.filter.iter().filter(is_own).cloned().collect()).collect())
}

fn watched(sources: &Sources, read: &Read) -> Watched {
    let mut watched = Watched::new();
    let mut unread: Vec<&Expr> = read.rows.filter.iter().chain(&read.terms).collect();
    while let Some(expr) = unread.pop() {
        let origins: Vec<_> =
            expr.columns().into_iter().map(|name| sources.looked_up(read.rows.source, name)).collect();
        let first = origins.first().copied().flatten().map(|(alias, _)| alias);
        let only = first.filter(|first| origins.iter().all(|origin| origin.is_some_and(|(alias, _)| alias == *first)));
        match (only, &expr.kind) {
            // Two errors may differ although both results are NULL, so what can fail is watched by its parts.
            (Some(alias), _) if sources.lookups[&alias].window.is_some() || !can_fail(expr) => {
                let inner = |name: Name| sources.on_the_right(alias, name).expect("a column of this lookup");
                watched.insert((alias, expr.remap(&inner)));
            }
            (_, ExprKind::Call(_, args)) => unread.extend(args),
            _ => {}
        }
    }
    watched
}

/// Replaces the expressions over each much-watched column by their columns.
fn coarsened(watches: BTreeMap<Expr, Readers>) -> BTreeMap<Expr, Readers> {
    let mut uses: BTreeMap<Name, usize> = BTreeMap::new();
    for name in watches.keys().flat_map(Expr::columns) {
        *uses.entry(name).or_default() += 1;
    }
    let mut coarse: BTreeMap<Expr, Readers> = BTreeMap::new();
    for (expr, readers) in watches {
        let columns = columns_of([&expr]);
        if columns.keys().all(|name| uses[name] <= WATCHES_OF_A_COLUMN_MAX) {
            *coarse.entry(expr).or_default() |= readers;
            continue;
        }
        for (name, ty) in columns {
            *coarse.entry(Expr::column(name, ty)).or_default() |= readers;
        }
    }
    coarse
}

fn listed(watches: BTreeMap<Expr, Readers>) -> Vec<Watch> {
    watches.into_iter().map(|(expr, readers)| Watch { expr, readers }).collect()
}

/// If all of these readers want only the facts that are newer than some function of `now()`: the facts' time, and those
/// functions. Older facts need not be stored for them.
fn common_lower_bounds(sources: &Sources, readers: &[&Reader]) -> Option<(Expr, BTreeSet<Expr>)> {
    let lower_bound = |reader: &Reader, alias: Fingerprint| {
        reader.read.rows.filter.iter().find_map(|conjunct| {
            let ExprKind::Call(Function::Compare(Comparison::Gt | Comparison::GtEq), sides) = &conjunct.kind else {
                return None;
            };
            let inner: Option<BTreeMap<Name, Name>> =
                sides[1].columns().into_iter().map(|name| Some((name, sources.on_the_right(alias, name)?))).collect();
            let inner = inner.filter(|inner| !inner.is_empty())?;
            Some(sides[1].remap(&|name| inner[&name])).filter(never_falls).as_ref().map(despite_clock_changes)
        })
    };
    readers[0].watched.iter().find_map(|(alias, _)| {
        let Lookup { window: Some(window), .. } = &sources.lookups[alias] else { return None };
        let bounds = readers.iter().map(|reader| lower_bound(reader, *alias)).collect::<Option<_>>()?;
        window.is_clock.then(|| (window.term.clone(), bounds))
    })
}

/// Whether this function of `now()` is known never to decrease, except when the clocks of a time zone are changed.
fn never_falls(expr: &Expr) -> bool {
    let is_time = matches!(expr.ty, Type::Timestamp | Type::TimestampTz | Type::Date);
    let is_fixed_span =
        |span: &Expr| matches!(span.kind, ExprKind::Literal(Value::Interval { months: 0, .. } | Value::Int(_)));
    let is_literal = |expr: &Expr| matches!(expr.kind, ExprKind::Literal(_));
    is_time
        && match &expr.kind {
            ExprKind::Column(_) => true,
            ExprKind::Literal(_) => false,
            ExprKind::Call(function, args) => match (function, &args[..]) {
                (Function::Cast | Function::OrNull, [time]) => never_falls(time),
                (Function::Add | Function::Subtract, [time, span]) => is_fixed_span(span) && never_falls(time),
                (Function::Named(name), [time, _]) if name == "cast in zone" => never_falls(time),
                (Function::Named(name), [field, time]) => {
                    name == "date_trunc" && is_literal(field) && never_falls(time)
                }
                (Function::Named(name), [field, time, _]) if name == "date_trunc in zone" => {
                    is_literal(field) && never_falls(time)
                }
                (Function::Named(name), [time, span, _]) => {
                    name == "add in zone" && is_fixed_span(span) && never_falls(time)
                }
                _ => false,
            },
        }
}
