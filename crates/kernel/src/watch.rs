//! Finds the readers that an edit concerns.
//!
//! A reader *watches* the largest cheap expressions that it computes from one dimension alone, and the keys of the lookups
//! that it follows. If it only tests `surge > 1.2`, an edit of `surge` from 1.3 to 1.4 replays nothing for it. Nor does an
//! edit of a row that fails the reader's conditions both before and after.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use arrow::array::{Array, ArrayRef, AsArray, make_comparator};
use arrow::compute::SortOptions;
use freshet_plan::{Expr, ExprKind, Function, Graph, NodeId, Stream};
use freshet_scalar::{Program, can_fail};

use crate::keys::KeyProgram;
use crate::readers::{ReaderSets, Readers, members};
use crate::shape::Shape;

/// What all readers of a kernel take from its facts and from each path.
pub struct Interests {
    /// How many readers there are, those of stopped views included, and the set of all others.
    pub readers: usize,
    pub running: Readers,
    pub facts: Interest,
    pub paths: Vec<Interest>,
}

/// What they take from the facts, or from the copies of one path.
pub struct Interest {
    /// The readers that need anything of it, and those that need each column.
    pub users: Readers,
    pub columns: Vec<Readers>,
    /// For each column, the readers that watch it as it is.
    watched_columns: Vec<Readers>,
    watches: Vec<Watch>,
    /// Of a window.
    bounds: Vec<(KeyProgram, Readers)>,
}

struct Watch {
    program: Program,
    columns: Vec<usize>,
    readers: Readers,
    /// Those of the readers that want only the rows for which it is true.
    requiring: Readers,
}

/// Whether it takes time only in proportion to its input. Others are left to their readers, who are blamed for that time.
fn is_cheap(expr: &Expr) -> bool {
    let ExprKind::Call(function, args) = &expr.kind else { return true };
    let is_quick = match function {
        Function::Named(name) => ["date_trunc", "date_part", "extract"].iter().any(|it| name.starts_with(it)),
        _ => true,
    };
    is_quick && args.iter().all(is_cheap)
}

impl Interests {
    pub fn new(graph: &Graph, kernel: NodeId, shape: &Shape, is_read: &dyn Fn(Stream) -> bool) -> Self {
        let members = members(graph, kernel);
        let (none, mut running) = (Readers::none(members.len()), Readers::none(members.len()));
        // By path and by expression over its copies: who watches it, and who requires it.
        let mut watched: BTreeMap<Option<usize>, BTreeMap<Expr, [Readers; 2]>> = BTreeMap::new();
        for (reader, member) in members.iter().enumerate().filter(|(_, member)| is_read(member.stream)) {
            running.insert(reader);
            let mut unread: Vec<(&Expr, bool)> =
                member.exprs().enumerate().map(|(at, expr)| (expr, at < member.filter.len())).collect();
            while let Some((expr, is_required)) = unread.pop() {
                let mut origins = expr.columns().into_iter().map(|column| shape.origin(column).0);
                let Some(origin) = origins.next() else { continue };
                let is_whole = origins.all(|other| other == origin)
                    && origin
                        .is_some_and(|path| shape.paths[path].window.is_some() || is_cheap(expr) && !can_fail(expr));
                if let (ExprKind::Call(_, args), false) = (&expr.kind, is_whole) {
                    unread.extend(args.iter().map(|arg| (arg, false)));
                    continue;
                }
                let entry = watched.entry(origin).or_default().entry(expr.remap(&|column| shape.origin(column).1));
                let sets = entry.or_insert_with(|| [none.clone(), none.clone()]);
                sets[..=usize::from(is_required)].iter_mut().for_each(|set| set.insert(reader));
            }
        }

        let mut interest = |origin: Option<usize>, width: usize| {
            let is_window = origin.is_some_and(|path| shape.paths[path].window.is_some());
            Interest::new(watched.remove(&origin).unwrap_or_default(), width, is_window, &none)
        };
        let mut facts = interest(None, shape.fact_types.len());
        let mut paths: Vec<Interest> =
            shape.paths.iter().enumerate().map(|(at, path)| interest(Some(at), path.types.len())).collect();
        for (at, path) in shape.paths.iter().enumerate().rev() {
            let followers = paths[at].users.clone();
            let parent = path.parent.map_or(&mut facts, |parent| &mut paths[parent]);
            followers.add_to(&mut parent.users.0);
            for column in path.key.iter().flat_map(Expr::columns) {
                followers.add_to(&mut parent.columns[column].0);
                followers.add_to(&mut parent.watched_columns[column].0);
            }
        }
        Self { readers: members.len(), running, facts, paths }
    }
}

impl Interest {
    fn new(watched: BTreeMap<Expr, [Readers; 2]>, width: usize, is_window: bool, none: &Readers) -> Self {
        let by_column = vec![none.clone(); width];
        let (users, columns) = (none.clone(), by_column.clone());
        let mut this = Self { users, columns, watched_columns: by_column, watches: Vec::new(), bounds: Vec::new() };
        for (expr, [readers, requiring]) in watched {
            let columns: Vec<usize> = expr.columns().into_iter().collect();
            readers.add_to(&mut this.users.0);
            columns.iter().for_each(|column| readers.add_to(&mut this.columns[*column].0));
            match expr.as_column() {
                _ if is_window => this.bounds.push((KeyProgram::new(&[expr]), readers)),
                Some(column) if requiring == *none => this.watched_columns[column] = readers,
                _ => this.watches.push(Watch { program: Program::compile(&expr), columns, readers, requiring }),
            }
        }
        this
    }

    fn nobody(&self) -> Readers {
        Readers(vec![0; self.users.0.len()])
    }

    /// The readers that each of `len` edits concerns. The columns have all old versions, and then all new ones.
    pub fn concerned(&self, columns: &[ArrayRef], len: usize) -> ReaderSets {
        let empty = || ReaderSets::repeat(&self.nobody(), len);
        let (mut concerned, mut has_changed) = (empty(), vec![false; columns.len()]);
        for (at, column) in columns.iter().enumerate().filter(|(at, _)| self.columns[*at].overlaps(&self.users)) {
            for edit in differing(column, len) {
                has_changed[at] = true;
                self.watched_columns[at].add_to(concerned.get_mut(edit));
            }
        }
        let mut results = vec![None; self.watches.len()];
        for (watch, result) in self.watches.iter().zip(&mut results) {
            if watch.columns.iter().any(|column| has_changed[*column]) {
                let (values, failures) = watch.program.evaluate(columns, 2 * len);
                let changed: Vec<usize> =
                    if failures.is_empty() { differing(&values, len).collect() } else { (0..len).collect() };
                changed.into_iter().for_each(|edit| watch.readers.add_to(concerned.get_mut(edit)));
                *result = Some((values, failures.is_empty()));
            }
        }

        let (any, mut rejecting) = (concerned.union(0..len), [empty(), empty()]);
        for (watch, result) in self.watches.iter().zip(results).filter(|(watch, _)| watch.requiring.overlaps(&any)) {
            let evaluate = || {
                let (values, failures) = watch.program.evaluate(columns, 2 * len);
                (values, failures.is_empty())
            };
            let (values, true) = result.unwrap_or_else(evaluate) else { continue };
            let truths = values.as_boolean().values();
            let passing = values.nulls().map_or_else(|| truths.clone(), |valid| truths & valid.inner());
            for row in (!&passing).set_indices() {
                let is_new = usize::from(row >= len);
                watch.requiring.add_to(rejecting[is_new].get_mut(row - is_new * len));
            }
        }
        concerned.remove_common(&rejecting[0], &rejecting[1]);
        concerned
    }

    /// The ordinals that a window's bounds pass as its row goes from the first of these two to the second. The ranges don't
    /// overlap, and each comes with the readers that it concerns.
    pub fn passed(&self, versions: &[ArrayRef]) -> Vec<(RangeInclusive<u64>, Readers)> {
        let mut spans = Vec::new();
        for (bound, readers) in &self.bounds {
            let bounds = bound.each(versions, 2);
            if bounds.get(0) != bounds.get(1) {
                // A bound that is NULL says nothing of which facts are affected.
                let (old, new) = bounds.ordinal(0).zip(bounds.ordinal(1)).unwrap_or((0, u64::MAX));
                spans.push((old.min(new)..=old.max(new), readers));
            }
        }
        let ends = spans.iter().flat_map(|(span, _)| [Some(*span.start()), span.end().checked_add(1)]);
        let mut cuts: Vec<u64> = ends.flatten().collect();
        cuts.sort_unstable();
        cuts.dedup();
        let piece = |(at, start): (usize, &u64)| {
            let mut all = self.nobody();
            spans.iter().filter(|(span, _)| span.contains(start)).for_each(|(_, readers)| readers.add_to(&mut all.0));
            all.overlaps(&self.users).then(|| (*start..=cuts.get(at + 1).map_or(u64::MAX, |next| next - 1), all))
        };
        cuts.iter().enumerate().filter_map(piece).collect()
    }
}

/// The edits whose two values in this column are not identical. The comparison tells `-0` from `0`, and a day from 24 hours.
fn differing(column: &ArrayRef, len: usize) -> impl Iterator<Item = usize> + use<> {
    let compare = make_comparator(column, column, SortOptions::default()).expect("every type has an order");
    (0..len).filter(move |edit| compare(*edit, len + edit).is_ne())
}
