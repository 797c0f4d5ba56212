//! Estimates from the catalog's statistics: how many groups an aggregate has, and what edits of a dimension cost it.
//!
//! Costs are in microseconds of CPU time for each fact that arrives. They were measured once, and only their ratios matter.

use std::collections::BTreeMap;

use freshet_plan::{Aggregate, Catalog, Expr, ExprKind, Fingerprint, Function, Op, Ranking, Task, Type};
use freshet_protocol::TableId;

use crate::sources::{Columns, Name, Source, Sources};

/// The aliases of the lookups that lead from a source to a dimension, the first one first.
pub type Path = Vec<Fingerprint>;

/// Of replaying one fact for one aggregate, with its share of the star join's work.
const REPLAY_MICROS: f64 = 0.1;
/// Of a cell that changes: its record, its update, and its retraction and addition through a join.
const CHANGED_CELL_MICROS: f64 = 2.5;
/// Of a fact for cells without calls. Such a cell changes only when it appears or disappears, but there are many.
const DISTINCT_CELL_MICROS: f64 = 0.5;
/// About how many facts of one table an epoch has when the cluster keeps up. They change at most one cell each.
const EPOCH_FACTS: f64 = 16_384.0;
/// The estimate of an aggregate's cells is a product, and far too high where columns depend on each other. It is taken to
/// mean one cell for each fact only if it is over [`FEW_CELLS`], and over so many times the facts.
const CELLS_A_FACT_MAX: f64 = 16.0;
const FEW_CELLS: f64 = 131_072.0;
/// A dimension with more rows has few facts for each, so its edits are replayed.
const DEFERRED_ROWS_MAX: u64 = 8192;
/// See [`share_of_an_edit`].
const SKEWED_ROWS_MAX: f64 = 512.0;
/// A time that is truncated has few values in any one epoch, whatever its history has.
const TIME_BUCKETS: f64 = 4.0;

pub struct Estimator<'a> {
    sources: &'a Sources,
    catalog: &'a Catalog,
}

/// A column of a table, and the lookups through which it is read.
struct Origin {
    path: Path,
    table: TableId,
    column: usize,
}

impl<'a> Estimator<'a> {
    pub fn new(sources: &'a Sources, catalog: &'a Catalog) -> Self {
        Self { sources, catalog }
    }

    /// The small dimensions in which any of these columns is edited, the costliest first. Each comes with how often a fact
    /// that arrives now is going to be replayed for it, if as many edits are still to come as there have been.
    pub fn edited_dimensions(&self, source: Fingerprint, columns: &Columns) -> Vec<(Path, f64)> {
        let (statistics, mut replays) = (&self.catalog.statistics, BTreeMap::<Path, f64>::new());
        for Origin { path, table, column } in columns.keys().filter_map(|name| self.origin(source, *name)) {
            let rows = statistics.rows(table).filter(|rows| *rows <= DEFERRED_ROWS_MAX && !path.is_empty());
            let edits = statistics.column(table, column).map(|column| column.edits).filter(|edits| *edits > 0);
            if let Some((rows, edits)) = rows.zip(edits) {
                let replays = replays.entry(path).or_default();
                *replays = replays.max(edits as f64 * share_of_an_edit(rows as f64));
            }
        }
        let mut dimensions = Vec::from_iter(replays);
        dimensions.sort_by(|a, b| b.1.total_cmp(&a.1));
        dimensions
    }

    /// The table that a path leads to and its statistics, for people.
    pub fn describe(&self, path: &Path) -> String {
        let dimension = path.last().map(|alias| &self.sources.sources[&self.sources.lookups[alias].dimension]);
        let Some(Source::Dimension { table, .. }) = dimension else { unreachable!("a path leads to a dimension") };
        let known = self.catalog.statistics.0.get(table).cloned().unwrap_or_default();
        let edits = known.columns.iter().map(|column| column.edits).max().unwrap_or(0);
        format!("{} (at least {} rows and {edits} edits)", self.catalog.tables[table].name, known.rows)
    }

    /// What is saved for each fact by keeping these cells in place of replaying it so many times. It may be negative.
    pub fn saving(&self, source: Fingerprint, cells: &Aggregate, replays: f64) -> f64 {
        let facts = self.origin(source, 0).and_then(|origin| self.catalog.statistics.rows(origin.table)).unwrap_or(0);
        let cells_max = FEW_CELLS.max(CELLS_A_FACT_MAX * facts as f64);
        let cost = match self.groups(source, &cells.group) {
            _ if cells.calls.is_empty() => DISTINCT_CELL_MICROS,
            Some(count) if count <= cells_max => CHANGED_CELL_MICROS * count / (count + EPOCH_FACTS),
            _ => f64::INFINITY,
        };
        replays * REPLAY_MICROS - cost
    }

    /// Over how many vnodes to spread a ranking of these groups. The steps are wide, since each means a backfill.
    pub fn salts(&self, source: Fingerprint, group: &[Expr]) -> u16 {
        let is_time = |expr: &Expr| matches!(expr.ty, Type::Timestamp | Type::TimestampTz | Type::Date);
        let history = if group.iter().any(is_time) { 16.0 } else { 1.0 };
        match self.groups(source, group).map(|groups| groups * history) {
            Some(..=2048.0) => 1,
            Some(..=32_768.0) => 8,
            // Each worker that has a salt passes its own first rows to the one top-N. So the most salts, which in a large
            // cluster reach hundreds of workers, are only for rankings that are known to need them.
            Some(..=2_000_000.0) | None => 48,
            Some(_) => Ranking::SALTS_MAX,
        }
    }

    /// How many groups these expressions make, if that is known.
    fn groups(&self, source: Fingerprint, group: &[Expr]) -> Option<f64> {
        group.iter().map(|expr| self.distinct(source, expr)).product()
    }

    fn distinct(&self, source: Fingerprint, expr: &Expr) -> Option<f64> {
        match &expr.kind {
            ExprKind::Literal(_) => Some(1.0),
            _ if expr.ty == Type::Bool => Some(2.0),
            ExprKind::Column(name) => match (self.origin(source, *name), &self.sources.sources[&source]) {
                (Some(Origin { table, column, .. }), _) => {
                    Some(self.catalog.statistics.column(table, column)?.distinct.max(1) as f64)
                }
                (None, Source::Aggregate { parts, .. }) => {
                    self.distinct(parts[0].0.source, parts[0].1.group.get(*name)?)
                }
                _ => None,
            },
            ExprKind::Call(Function::Case, branches) => {
                branches.chunks(2).filter_map(<[Expr]>::last).map(|result| self.distinct(source, result)).sum()
            }
            ExprKind::Call(Function::Named(name), _) if name.starts_with("date_trunc") => Some(TIME_BUCKETS),
            ExprKind::Call(Function::Named(name), _) if name == "cast in zone" && expr.ty == Type::Date => {
                Some(TIME_BUCKETS)
            }
            ExprKind::Call(Function::Cast, args) if expr.ty == Type::Date && args[0].ty != Type::Text => {
                Some(TIME_BUCKETS)
            }
            ExprKind::Call(_, args) => self.groups(source, args),
        }
    }

    /// `None` unless it is a column of a table, be that the source or one that it looks up.
    fn origin(&self, mut source: Fingerprint, mut name: Name) -> Option<Origin> {
        let mut path = Path::new();
        while let Some((alias, inner)) = self.sources.looked_up(source, name) {
            path.push(alias);
            (source, name) = (self.sources.lookups[&alias].dimension, inner);
        }
        match self.sources.sources[&source] {
            Source::Dimension { table, .. } | Source::Step { task: Task::Op(Op::Table(table)), .. } => {
                Some(Origin { path, table, column: name })
            }
            _ => None,
        }
    }
}

/// The share of the facts that one edit of a dimension with so many rows concerns.
///
/// Busy rows are edited most, and in a small dimension a few rows have most facts. So it is taken to be one in the square
/// root of the rows at first, and approaches one in the rows for larger dimensions.
fn share_of_an_edit(rows: f64) -> f64 {
    (1.0 / rows.sqrt() * (SKEWED_ROWS_MAX / rows).min(1.0).powi(2)).max(1.0 / rows)
}
