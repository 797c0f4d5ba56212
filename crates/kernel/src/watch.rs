//! Finds the readers that an edit concerns.
//!
//! A reader *watches* the largest cheap expressions that it computes from one dimension alone, and the keys of the lookups
//! that it follows. If it only tests `surge > 1.2`, an edit of `surge` from 1.3 to 1.4 replays nothing for it. Nor are
//! facts joined to a version of a row that fails the reader's conditions.

use std::collections::BTreeMap;

use arrow::array::{Array, ArrayRef, AsArray, make_comparator};
use arrow::compute::SortOptions;
use freshet_plan::{Expr, ExprKind, Function, Stream, Type};
use freshet_rows::Codec;
use freshet_rowstore::{decode, split, unread};
use freshet_scalar::{Program, can_fail};

use crate::readers::{Member, ReaderSets, Readers};
use crate::shape::Shape;
use crate::window::Window;

/// What all readers of a kernel take from its facts and from each path.
pub struct Interests {
    /// How many readers there are, those of stopped views included, and the set of all others.
    pub readers: usize,
    pub running: Readers,
    pub facts: Interest,
    pub paths: Vec<Interest>,
    /// For each column that a join may have to read, and each path that it may have to follow, the readers that need that.
    pub needs: Vec<Readers>,
}

/// What they take from the facts, or from the copies of one path.
pub struct Interest {
    /// The readers of any of its columns, and those of each.
    pub readers: Readers,
    pub columns: Vec<Readers>,
    /// The readers of its columns, and of those of the paths that go on from it.
    pub followers: Readers,
    /// For each column, whether any reader wants more of it than whether it is NULL. An inner join asks only that of a key.
    pub is_valued: Vec<bool>,
    /// For each column, the readers that watch it as it is.
    watched_columns: Vec<Readers>,
    /// For each column, the readers that follow a lookup whose key is computed from it.
    followed_columns: Vec<Readers>,
    watches: Vec<Watch>,
    /// The readers that want only some of the rows that there are.
    pub choosy: Readers,
    pub window: Window,
}

struct Watch {
    program: Program,
    columns: Vec<usize>,
    readers: Readers,
    /// Those of the readers that want only the rows for which it is true.
    requiring: Readers,
    /// Whether it depends on more than which columns are NULL.
    is_valued: bool,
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

/// Marks the columns on whose values an expression depends.
fn mark_valued(expr: &Expr, is_valued: &mut [bool]) {
    match &expr.kind {
        ExprKind::Column(column) => is_valued[*column] = true,
        ExprKind::Call(Function::IsNull, args) if args[0].as_column().is_some() => {}
        ExprKind::Call(_, args) => args.iter().for_each(|arg| mark_valued(arg, is_valued)),
        ExprKind::Literal(_) => {}
    }
}

/// The path that all columns of an expression come from, or `Some(None)` for the facts.
fn only_origin(shape: &Shape, expr: &Expr) -> Option<Option<usize>> {
    let mut origins = expr.columns().into_iter().map(|column| shape.origin(column).0);
    origins.next().filter(|first| origins.all(|other| other == *first))
}

impl Interests {
    pub fn new(members: &[Member], shape: &Shape, is_read: &dyn Fn(Stream) -> bool) -> Self {
        let (none, mut running) = (Readers::none(members.len()), Readers::none(members.len()));
        // By path and by expression over its copies: who watches it, and who requires it.
        let mut watched: BTreeMap<Option<usize>, BTreeMap<Expr, [Readers; 2]>> = BTreeMap::new();
        for (reader, member) in members.iter().enumerate().filter(|(_, member)| is_read(member.stream)) {
            running.insert(reader);
            let mut unread: Vec<(&Expr, bool)> =
                member.exprs().enumerate().map(|(at, expr)| (expr, at < member.filter.len())).collect();
            while let Some((expr, is_required)) = unread.pop() {
                let origin = only_origin(shape, expr);
                let is_whole = (origin.flatten())
                    .is_some_and(|path| shape.paths[path].window.is_some() || is_cheap(expr) && !can_fail(expr));
                if let (ExprKind::Call(_, args), false) = (&expr.kind, is_whole) {
                    unread.extend(args.iter().map(|arg| (arg, false)));
                    continue;
                }
                let Some(origin) = origin else { continue };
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
        let mut followers: Vec<Readers> = paths.iter().map(|path| path.readers.clone()).collect();
        let mut needs = Vec::from_iter(paths.iter().chain([&facts]).flat_map(|it| &it.columns).cloned());
        for (at, path) in shape.paths.iter().enumerate().rev() {
            let own = followers.pop().expect("each path has followers");
            needs.push(own.clone());
            paths[at].followers = own.clone();
            path.parent.inspect(|parent| own.add_to(&mut followers[*parent].0));
            let parent = path.parent.map_or(&mut facts, |parent| &mut paths[parent]);
            path.key.iter().flat_map(Expr::columns).for_each(|at| own.add_to(&mut parent.followed_columns[at].0));
        }
        for (reader, member) in members.iter().enumerate().filter(|(_, member)| is_read(member.stream)) {
            for conjunct in member.filter {
                if let ExprKind::Call(Function::Compare(comparison), sides) = &conjunct.kind
                    && let Some(Some(path)) = only_origin(shape, &sides[1])
                    && shape.paths[path].window.as_ref() == Some(&sides[0])
                {
                    paths[path].window.require(reader, *comparison, &sides[1].remap(&|column| shape.origin(column).1));
                }
            }
        }
        needs.retain(|readers| !readers.is_empty());
        Self { readers: members.len(), running, facts, paths, needs }
    }
}

impl Interest {
    fn new(watched: BTreeMap<Expr, [Readers; 2]>, width: usize, is_window: bool, none: &Readers) -> Self {
        let (columns, watched_columns) = (vec![none.clone(); width], vec![none.clone(); width]);
        let mut this = Self {
            readers: none.clone(),
            followers: none.clone(),
            is_valued: vec![false; width],
            columns,
            followed_columns: watched_columns.clone(),
            watched_columns,
            watches: Vec::new(),
            choosy: none.clone(),
            window: Window::default(),
        };
        for (expr, [readers, requiring]) in watched {
            let columns: Vec<usize> = expr.columns().into_iter().collect();
            readers.add_to(&mut this.readers.0);
            columns.iter().for_each(|column| readers.add_to(&mut this.columns[*column].0));
            let mut is_valued = vec![false; width];
            mark_valued(&expr, &mut is_valued);
            this.is_valued.iter_mut().zip(&is_valued).for_each(|(any, own)| *any |= own);
            let is_valued = is_valued.contains(&true);
            match expr.as_column() {
                _ if is_window => this.window.watch(expr, readers),
                Some(column) if requiring.is_empty() => this.watched_columns[column] = readers,
                _ => {
                    if is_valued {
                        requiring.add_to(&mut this.choosy.0);
                    }
                    this.watches.push(Watch { program: Program::compile(&expr), columns, readers, requiring, is_valued })
                }
            }
        }
        this
    }

    /// For each edit, the readers that want its facts joined to the old version, and then those that want them joined to the new
    /// one. `versions` has those two of each.
    pub fn concerned(&self, types: &[Type], versions: &[&[u8]]) -> ReaderSets {
        let (len, fields) = (versions.len(), split(types, versions.to_vec(), |_| true));
        let (mut concerned, mut has_changed) =
            (ReaderSets::repeat(&self.readers.cleared(), len), vec![false; types.len()]);
        let mut add =
            |readers: &Readers, old: usize| (old..old + 2).for_each(|at| readers.add_to(concerned.get_mut(at)));
        for (at, fields) in fields.iter().enumerate() {
            for old in (0..len).step_by(2).filter(|old| fields[*old] != fields[old + 1]) {
                has_changed[at] = true;
                add(&self.watched_columns[at], old);
                add(&self.followed_columns[at], old);
            }
        }

        let (mut columns, mut is_decoded) = (vec![unread(len); types.len()], vec![false; types.len()]);
        let mut evaluate = |watch: &Watch| {
            for &at in watch.columns.iter().filter(|at| !std::mem::replace(&mut is_decoded[**at], true)) {
                columns[at] = Codec::rows(&[types[at]]).decode(fields[at].iter().copied()).remove(0);
            }
            let (values, failures) = watch.program.evaluate(&columns, len);
            failures.is_empty().then_some(values)
        };
        let mut results = vec![None; self.watches.len()];
        for (watch, result) in self.watches.iter().zip(&mut results) {
            if watch.columns.iter().any(|column| has_changed[*column]) {
                // The comparison tells `-0` from `0`, and a day from 24 hours.
                let comparator =
                    |it: &ArrayRef| make_comparator(it, it, SortOptions::default()).expect("all types sort");
                let compare = result.insert(evaluate(watch)).as_ref().map(comparator);
                let differs = |old: &usize| compare.as_ref().is_none_or(|compare| compare(*old, old + 1).is_ne());
                (0..len).step_by(2).filter(differs).for_each(|old| add(&watch.readers, old));
            }
        }

        let any = concerned.union(0..len);
        for (watch, result) in self.watches.iter().zip(results).filter(|(watch, _)| watch.requiring.overlaps(&any)) {
            let Some(values) = result.unwrap_or_else(|| evaluate(watch)) else { continue };
            watch.reject(&values, &mut concerned);
        }
        concerned
    }

    /// Removes from each row's set the readers whose conditions the row fails.
    pub fn sift(&self, types: &[Type], rows: Vec<&[u8]>, sets: &mut ReaderSets) {
        let (len, any) = (rows.len(), sets.union(0..rows.len()));
        let watches = Vec::from_iter(self.watches.iter().filter(|it| it.is_valued && it.requiring.overlaps(&any)));
        let columns = decode(types, rows, |column| watches.iter().any(|watch| watch.columns.contains(&column)));
        for watch in watches {
            let (values, failures) = watch.program.evaluate(&columns, len);
            if failures.is_empty() {
                watch.reject(&values, sets);
            }
        }
    }
}

impl Watch {
    /// Removes those who require it from the set of each row for which it is not true.
    fn reject(&self, values: &ArrayRef, sets: &mut ReaderSets) {
        let truths = values.as_boolean().values();
        let passing = values.nulls().map_or_else(|| truths.clone(), |valid| truths & valid.inner());
        (!&passing).set_indices().for_each(|row| self.requiring.remove_from(sets.get_mut(row)));
    }
}
