//! Top-N pruning: holds back the groups that are far from the top, when only top-Ns read an aggregate.
//!
//! A top-N has to keep every row that it is given, and most changes of a large aggregate are of groups that will never
//! be among the first. So each thread *shows* only those of its groups that are ordered before a [`Bound`], and keeps at
//! least as many shown as the top-N wants. The rest cost nothing, since the aggregate has them anyway.
//!
//! - When too many would be shown, the bound is tightened first. That reads only the shown groups, whose keys are listed.
//! - When too few are, all groups are read for a looser bound, and the margin is doubled so that this stays rare.
//! - A vnode's rows were shown by the bounds that are stored in that vnode. After vnodes have moved, a thread adopts the
//!   tightest of their bounds.

use std::collections::BTreeMap;

use foldhash::fast::FixedState;
use freshet_protocol::{VNODES, Vnode};
use freshet_rows::varint;
use freshet_state::{Key, Map, PREFETCH_KEYS, Tables, Update, compare};
use hashbrown::HashSet;

use super::blocks::offsets;
use super::group::{Schema, Stored};
use super::ranking::Ranking;
use super::results::{Results, Unfinished};
use crate::sizes::Size;
use crate::{Emit, OverBudget};

/// The slots of the state maps that pruning keeps. The aggregate's groups are in slot 0.
const BOUNDS: u8 = 1;
const SHOWN: u8 = 2;

/// How many groups are ranked at a time. Every output reads all of them, so they should fit in the processor's cache.
pub const ROWS_AT_ONCE: Size = Size::new(1024);

/// A looser bound shows at most one in this many groups, unless the groups are few. Using up such a margin takes so many
/// changes that they pay for reading all groups again.
const SHOWN_ONE_IN: usize = 64;

/// A new bound shows at least one row for so many bytes of a thread's groups. The more it would cost to read them all, the
/// less likely it then is that too few are left, be it by chance or because vnodes have moved.
const BYTES_PER_SHOWN_ROW: u64 = 64 * 1024;

/// Where one output's shown rows end.
#[derive(Clone, PartialEq, Eq)]
pub struct Bound {
    /// The greatest sort key that is shown. All are if there is none.
    pub key: Option<Vec<u8>>,
    /// No group of a greater rank is shown.
    pub rank: i64,
    /// How many rows a new bound is to show, or 0 for the least that will do.
    target: usize,
}

impl Bound {
    const NONE: Self = Self { key: None, rank: i64::MAX, target: 0 };

    #[inline]
    pub fn shows(&self, key: &[u8]) -> bool {
        self.key.as_deref().is_none_or(|bound| compare(key, bound).is_le())
    }

    fn is_tighter_than(&self, other: &Bound) -> bool {
        other.key != self.key && self.key.as_ref().is_some_and(|key| other.shows(key))
    }

    fn take(bytes: &mut &[u8]) -> Option<Self> {
        let (rank, target, has_key) = (varint::take_signed(bytes)?, varint::take(bytes)?, varint::take(bytes)? != 0);
        let key = if has_key { Some(varint::take_bytes(bytes)?.to_vec()) } else { None };
        Some(Self { key, rank, target: target as usize })
    }

    fn write(&self, out: &mut Vec<u8>) {
        varint::put_signed(out, self.rank);
        varint::put(out, self.target as u64);
        varint::put(out, self.key.is_some().into());
        self.key.iter().for_each(|key| varint::put_bytes(out, key));
    }
}

/// What a thread remembers between epochs. All of it can be read from the state again.
#[derive(Default)]
pub struct Cache {
    /// One for each output. It is empty until the state has been read.
    outputs: Vec<Output>,
    /// The vnodes that have the bounds stored.
    vnodes: HashSet<Vnode, FixedState>,
}

struct Output {
    bound: Bound,
    shown: i64,
    /// How many rows the output showed when its bound was set. With ties, that may be many more than the target.
    shown_at_first: i64,
}

/// Which groups to read.
#[derive(Clone, Copy, PartialEq)]
enum Scope {
    Shown,
    All,
}

/// The pruning of one aggregate on one thread, open for one epoch.
pub struct Pruning<'a> {
    schema: &'a Schema,
    rankings: &'a [Ranking],
    cache: &'a mut Cache,
    bounds: Map<'a>,
    /// For each group that is shown, by how many outputs.
    shown: Map<'a>,
}

impl<'a> Pruning<'a> {
    pub fn new(schema: &'a Schema, rankings: &'a [Ranking], cache: &'a mut Cache, tables: Tables<'a>) -> Self {
        Self { schema, rankings, cache, bounds: tables.map(BOUNDS), shown: tables.map(SHOWN) }
    }

    /// Fills the cache if it is empty, and brings all vnodes to the same bounds. It must come before any group changes.
    pub fn load(&mut self, groups: &Map, out: &mut dyn Emit) -> Result<(), OverBudget> {
        if !self.cache.outputs.is_empty() {
            return Ok(());
        }
        let mut by_bounds: BTreeMap<Vec<u8>, Vec<Vnode>> = BTreeMap::new();
        for vnode in self.bounds.vnodes() {
            if let Some(stored) = self.bounds.get(Key::new(vnode, &[])) {
                by_bounds.entry(stored.to_vec()).or_default().push(vnode);
                self.cache.vnodes.insert(vnode);
            }
        }
        let read = |mut stored: &[u8]| Vec::from_iter(std::iter::from_fn(|| Bound::take(&mut stored)));
        let stored: Vec<_> = by_bounds.into_iter().map(|(bounds, vnodes)| (read(&bounds), vnodes)).collect();
        let tightest = |output: usize| {
            let bounds = stored.iter().map(|(bounds, _)| &bounds[output]);
            let bound = bounds.reduce(|best, next| if next.is_tighter_than(best) { next } else { best });
            Output { bound: bound.cloned().unwrap_or(Bound::NONE), shown: 0, shown_at_first: 0 }
        };
        self.cache.outputs = (0..self.rankings.len()).map(tightest).collect();
        for (bounds, vnodes) in &stored {
            self.move_bounds(groups, vnodes, Scope::Shown, &Vec::from_iter(bounds.iter().cloned().enumerate()), out)?;
        }
        if stored.len() > 1 {
            self.store_bounds(self.cache.vnodes.clone());
        }
        Ok(())
    }

    /// That of each output. Only [`Pruning::admit`] and [`Pruning::close`] change them.
    pub fn bounds(&self) -> impl Iterator<Item = &Bound> {
        self.cache.outputs.iter().map(|output| &output.bound)
    }

    /// Passes on those of these changes that are shown.
    pub fn admit(&mut self, changes: &Results, groups: &Map, out: &mut dyn Emit) -> Result<(), OverBudget> {
        self.rankings.iter().for_each(|ranking| ranking.check(changes, out));
        let shown = self.shown_rows(changes);
        let outputs = || self.rankings.iter().zip(&self.cache.outputs).zip(&shown);
        let exceeds = |thirds, ((ranking, output), rows): ((&Ranking, &Output), &Vec<u32>)| {
            output.exceeds(thirds, ranking, rows.iter().map(|row| changes.count(*row as usize)).sum())
        };
        if !outputs().any(|output| exceeds(2, output)) {
            return self.pass_on(changes, shown, |_| true, out);
        }
        // Each pass reads the groups of all outputs, so those that would soon be due go with it.
        let is_due = Vec::from_iter(outputs().map(|output| exceeds(1, output)));
        // The bounds move while no output shows the changed groups. In a ranking by the latest time, most would enter only to leave.
        self.pass_on(changes, shown, |count| count < 0, out)?;
        let entering = Vec::from_iter((0..changes.len() as u32).filter(|row| changes.count(*row as usize) > 0));
        let entering = changes.select(&entering);
        self.revise(groups, Scope::Shown, &is_due, Some(&entering), out)?;
        self.pass_on(&entering, self.shown_rows(&entering), |_| true, out)?;
        let revised = self.cache.outputs.iter_mut().zip(is_due).filter(|(_, is_due)| *is_due);
        revised.for_each(|(output, _)| output.shown_at_first = output.shown);
        Ok(())
    }

    /// For each output, the rows that its bound shows.
    fn shown_rows(&self, rows: &Results) -> Vec<Vec<u32>> {
        self.rankings.iter().zip(self.bounds()).map(|(ranking, bound)| ranking.shown(rows, bound)).collect()
    }

    /// Emits each output's `shown` rows, as far as their counts are wanted.
    fn pass_on(
        &mut self,
        changes: &Results,
        shown: Vec<Vec<u32>>,
        is_wanted: impl Fn(i64) -> bool,
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        let mut gains = vec![0; changes.len()];
        for ((ranking, output), mut rows) in self.rankings.iter().zip(&mut self.cache.outputs).zip(shown) {
            rows.retain(|row| is_wanted(changes.count(*row as usize)));
            let counts: Vec<i64> = rows.iter().map(|row| changes.count(*row as usize)).collect();
            output.shown += counts.iter().sum::<i64>();
            rows.iter().zip(&counts).for_each(|(row, count)| gains[*row as usize] += count);
            ranking.emit(changes, &rows, counts, out)?;
        }
        self.list_shown(changes, &gains);
        Ok(())
    }

    /// Stores the bounds in those of these vnodes that lack them. It must be called before a vnode gets its first group.
    pub fn enter(&mut self, vnodes: impl Iterator<Item = Vnode>) {
        let mut is_met = [0u64; VNODES / 64 + 1];
        vnodes.for_each(|vnode| is_met[vnode.index() / 64] |= 1 << (vnode.index() % 64));
        let vnodes =
            (0..).zip(is_met).flat_map(|(word, bits)| offsets(bits).map(move |bit| 64 * word + u16::from(bit)));
        let fresh: Vec<Vnode> = vnodes.map(Vnode).filter(|vnode| self.cache.vnodes.insert(*vnode)).collect();
        if !fresh.is_empty() {
            self.store_bounds(fresh);
        }
    }

    /// Ends the epoch, with every output showing at least the rows that it wants.
    pub fn close(&mut self, groups: &Map, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let shows_under = |output: &Output, rows: usize| output.bound.key.is_some() && output.shown < rows as i64;
        if !self.rankings.iter().zip(&self.cache.outputs).any(|(ranking, output)| shows_under(output, ranking.wanted)) {
            return Ok(());
        }
        let is_low = |(ranking, output): (&Ranking, &Output)| {
            shows_under(output, ranking.wanted.midpoint(output.target(ranking)))
        };
        let is_low = Vec::from_iter(self.rankings.iter().zip(&self.cache.outputs).map(is_low));
        self.revise(groups, Scope::All, &is_low, None, out)
    }

    /// Gives the outputs that are due new bounds: tighter ones from the shown groups, or looser ones from all.
    ///
    /// The `entering` rows count for the bounds too. No output shows their groups yet, and the caller is to pass them on.
    fn revise(
        &mut self,
        groups: &Map,
        scope: Scope,
        is_due: &[bool],
        entering: Option<&Results>,
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        let (rankings, vnodes) = (self.rankings, Vec::from_iter(self.cache.vnodes.iter().copied()));
        let due = self.cache.outputs.iter().enumerate().filter(|(index, _)| is_due[*index]);
        let least = vnodes.iter().map(|vnode| groups.size(*vnode)).sum::<u64>() / BYTES_PER_SHOWN_ROW;
        let search = |(index, output): (usize, &Output)| {
            let target = output.target(&rankings[index]).max(least as usize);
            let bound = match scope {
                Scope::Shown => Bound { target, ..output.bound.clone() },
                Scope::All => Bound { target: 2 * target, ..Bound::NONE },
            };
            (index, Search { bound, best: Vec::new() })
        };
        let (mut searches, mut groups_read) = (due.map(search).collect::<Vec<_>>(), 0);
        if let Some(rows) = entering {
            searches.iter_mut().for_each(|(index, search)| search.offer(&rankings[*index], rows));
        }
        self.scan(groups, &vnodes, scope, |_, rows| {
            freshet_limits::note_stored_rows(rows.len());
            groups_read += rows.len();
            searches.iter_mut().for_each(|(index, search)| search.offer(&rankings[*index], rows));
            out.work(&[])
        })?;

        let mut old = Vec::new();
        for (index, mut search) in searches {
            if scope == Scope::All {
                let target_max = (groups_read / SHOWN_ONE_IN).max(4 * rankings[index].least_target());
                search.bound.target = search.bound.target.min(target_max);
            }
            search.tighten();
            let output = Output { bound: search.bound, shown: 0, shown_at_first: 0 };
            old.push((index, std::mem::replace(&mut self.cache.outputs[index], output).bound));
        }
        self.move_bounds(groups, &vnodes, scope, &old, out)?;
        self.store_bounds(vnodes);
        Ok(())
    }

    /// Emits the rows that lie between these old bounds of some outputs and their new ones, and counts those that are shown.
    fn move_bounds(
        &mut self,
        groups: &Map,
        vnodes: &[Vnode],
        scope: Scope,
        old: &[(usize, Bound)],
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        self.scan(groups, vnodes, scope, |this, results| {
            freshet_limits::note_stored_rows(results.len());
            let mut gains = vec![0; results.len()];
            for (index, old) in old {
                let (ranking, output) = (&this.rankings[*index], &mut this.cache.outputs[*index]);
                let new = &output.bound;
                let near = ranking.within(results, if new.is_tighter_than(old) { old } else { new });
                let (mut rows, mut counts) = (Vec::new(), Vec::new());
                for (row, key) in near.keyed() {
                    output.shown += i64::from(new.shows(key));
                    let count = i64::from(new.shows(key)) - i64::from(old.shows(key));
                    if count != 0 {
                        gains[row as usize] += count;
                        rows.push(row);
                        counts.push(count);
                    }
                }
                output.shown_at_first = output.shown;
                ranking.emit(results, &rows, counts, out)?;
            }
            this.list_shown(results, &gains);
            out.work(&[])
        })
    }

    /// Visits the groups of these vnodes. Each visit gets whole vnodes, and as many as make [`ROWS_AT_ONCE`] groups.
    fn scan(
        &mut self,
        groups: &Map,
        vnodes: &[Vnode],
        scope: Scope,
        mut visit: impl FnMut(&mut Self, &Results) -> Result<(), OverBudget>,
    ) -> Result<(), OverBudget> {
        let mut rows = Unfinished::default();
        for (position, &vnode) in vnodes.iter().enumerate() {
            if scope == Scope::All {
                groups.for_each(vnode, |key, state| rows.push(vnode, key, Stored::read(state).shown, 1));
            } else {
                let keys: Vec<Key> = self.shown.scan(vnode).map(|(key, _)| Key::new(vnode, key)).collect();
                for keys in keys.chunks(PREFETCH_KEYS) {
                    groups.prefetch(keys);
                    for key in keys {
                        let state = groups.get(*key).expect("a group that is shown has rows");
                        rows.push(vnode, key.bytes(), Stored::read(state).shown, 1);
                    }
                }
            }
            if rows.len() >= ROWS_AT_ONCE.get() || (position + 1 == vnodes.len() && rows.len() > 0) {
                visit(self, &Results::new(self.schema, &mut rows))?;
                rows.clear();
            }
        }
        Ok(())
    }

    /// `gains` says for each row how many more outputs show it. A group's old and new rows are next to each other.
    fn list_shown(&mut self, rows: &Results, gains: &[i64]) {
        let mut changes: Vec<(Key, i64)> = Vec::new();
        for (row, gain) in gains.iter().enumerate().filter(|(_, gain)| **gain != 0) {
            match (changes.last_mut(), rows.key(row)) {
                (Some((last, sum)), key) if *last == key => *sum += gain,
                (_, key) => changes.push((key, *gain)),
            }
        }
        changes.retain(|(_, gain)| *gain != 0);
        for changes in changes.chunks(PREFETCH_KEYS) {
            self.shown.prefetch(&changes.iter().map(|(key, _)| *key).collect::<Vec<_>>());
            for (key, gain) in changes {
                self.shown.update(*key, |old, new| {
                    let outputs = old.and_then(|mut old| varint::take_signed(&mut old)).unwrap_or(0) + gain;
                    varint::put_signed(new, outputs);
                    if outputs == 0 { Update::Remove } else { Update::Put }
                });
            }
        }
    }

    fn store_bounds(&mut self, vnodes: impl IntoIterator<Item = Vnode>) {
        let mut bytes = Vec::new();
        self.cache.outputs.iter().for_each(|output| output.bound.write(&mut bytes));
        vnodes.into_iter().for_each(|vnode| self.bounds.put(Key::new(vnode, &[]), &bytes));
    }
}

impl Output {
    fn target(&self, ranking: &Ranking) -> usize {
        self.bound.target.max(ranking.least_target())
    }

    /// Whether the number of shown rows, with this gain, has grown by more than `thirds` thirds since the bound was set.
    fn exceeds(&self, thirds: i64, ranking: &Ranking, gain: i64) -> bool {
        3 * (self.shown + gain) > (3 + thirds) * self.shown_at_first.max(self.target(ranking) as i64)
    }
}

/// Looks for the tightest bound that shows its target.
struct Search {
    /// The best so far.
    bound: Bound,
    /// The sort keys and ranks of the rows within `bound`. Some of the rows that tie with the bound may be left out.
    best: Vec<(Vec<u8>, i64)>,
}

impl Search {
    fn offer(&mut self, ranking: &Ranking, rows: &Results) {
        let near = ranking.within(rows, &self.bound);
        for (row, key) in near.keyed() {
            if self.bound.shows(key) {
                self.best.push((key.to_vec(), near.rank(row)));
            }
            if self.best.len() >= 2 * self.bound.target {
                self.tighten();
            }
        }
    }

    fn tighten(&mut self) {
        if self.best.len() >= self.bound.target {
            let (_, (key, rank), _) = self.best.select_nth_unstable(self.bound.target - 1);
            (self.bound.key, self.bound.rank) = (Some(key.clone()), *rank);
            self.best.truncate(self.bound.target);
        }
    }
}
