//! Sums the facts of busy keys into *cells*, so that an edit of such a key moves cells between groups and replays no facts.
//!
//! A key becomes *heavy* for some readers during a replay that was due anyway. A reader's cells hold the very rows that the
//! kernel has given it for heavy keys, netted. They are fed from the chunks that it is given, so they stay right through
//! windows, retractions and the edits of other keys, and know nothing of those.
//!
//! Cells are a cache of one thread, and no owner of a group knows of them. They roll back with the state, but are never saved.
//! Any reader's may be dropped between any two chunks.

mod cut;
mod heavy;
mod kept;
mod moves;
mod promotion;
mod rollup;
mod summary;
mod table;
mod terms;

use std::borrow::Cow;
use std::cell::OnceCell;
use std::sync::Arc;

use arrow::array::AsArray;
use freshet_plan::kernel::Strategy;
use freshet_plan::{Node, Partial, Task};
use freshet_protocol::Vnode;
use freshet_protocol::step::Step;
use freshet_rows::{Batch, key_hash};

use self::cut::Cut;
pub use self::heavy::ShareId;
use self::heavy::{HeavyKeys, KeyId};
pub use self::kept::{KeptCells, Shelf};
use self::promotion::REPLAY_COST;
pub use self::rollup::WithRollups;
use self::summary::Scratch;
use self::table::Table;
use self::terms::Terms;
use crate::cache::Cache;
use crate::join::Chunk;
use crate::readers::Readers;
use crate::registry::PathId;
use crate::shape::Shape;

pub struct Cells {
    readers: Vec<Reader>,
    /// The rest of the plan that they depend on: the readers that run, and each path with its first column.
    plan: (Readers, Vec<(PathId, usize)>),
    /// By path.
    pub heavy: Vec<HeavyKeys>,
    terms: Terms,
    scratch: Scratch,
    /// For tests: nearly every key becomes heavy, and cells are dropped at random.
    is_fickle: bool,
    /// The plan's first step here, the running one, and the earliest that they can go back to.
    first: Option<Step>,
    step: Step,
    oldest: Step,
    /// The facts that have come and that the readers have not paid for yet, and those that they have.
    new_facts: i64,
    charged_facts: i64,
    /// The most that the facts of any one chunk have taken on average.
    pub fact_bytes: usize,
    /// How much memory they may take.
    pub bytes_max: usize,
}

struct Reader {
    node: Arc<Node>,
    output: usize,
    cut: OnceCell<Option<Cut>>,
    table: Option<Box<Table>>,
    /// The last step in which it has lost its cells.
    evicted: Step,
    /// For each path, as [`promotion`] describes.
    credit: Vec<i64>,
}

/// The heavy keys that a chunk's rows reach on one path.
struct Reached {
    /// For each row, its key and its position among the [holders](HeavyKeys::holders).
    keys: Vec<KeyId>,
    sets: Vec<u32>,
    /// The readers whose cells hold any of those keys' rows, and those whose cells hold all.
    any: Readers,
    all: Readers,
}

impl Reader {
    fn partial(&self) -> Option<&Partial> {
        if let Task::Partials(partials) = &self.node.task { partials.get(self.output) } else { None }
    }

    fn cut(&self, shape: &Shape) -> Option<&Cut> {
        self.cut.get_or_init(|| Cut::of(self.partial()?, shape)).as_ref()
    }
}

impl Cells {
    /// Each reader is an output of a node.
    pub fn new(
        readers: impl Iterator<Item = (Arc<Node>, usize)>,
        running: &Readers,
        shape: &Shape,
        strategy: Strategy,
    ) -> Self {
        let (credit, step) = (vec![0; shape.paths.len()], Step::default());
        let reader = |(node, output)| Reader {
            node,
            output,
            cut: OnceCell::new(),
            table: None,
            evicted: step,
            credit: credit.clone(),
        };
        Self {
            readers: readers.map(reader).collect(),
            plan: (running.clone(), shape.paths.iter().map(|path| (path.id, path.first_column)).collect()),
            heavy: shape.paths.iter().map(|_| HeavyKeys::new(running.cleared())).collect(),
            terms: Terms::default(),
            scratch: Scratch::default(),
            is_fickle: strategy == Strategy::AlwaysKernel,
            first: None,
            step,
            oldest: step,
            new_facts: 0,
            charged_facts: 0,
            fact_bytes: 0,
            bytes_max: 0,
        }
    }

    /// `None` unless the others are for an equal plan.
    fn reused_for(mut self, others: &Self) -> Option<Self> {
        let is_equal = self.tables().next().is_some()
            && (&self.plan, self.is_fickle) == (&others.plan, others.is_fickle)
            && self.readers.iter().map(Reader::partial).eq(others.readers.iter().map(Reader::partial));
        for (own, other) in self.readers.iter_mut().zip(&others.readers) {
            (own.node, own.output) = (other.node.clone(), other.output);
        }
        is_equal.then_some(self)
    }

    /// As they were after a step, unless that is too long ago, or they held facts of a shard that is not kept.
    fn undone(mut self, step: Step, is_kept: &dyn Fn(Vnode) -> bool) -> Option<Self> {
        if step < self.oldest || self.first.is_none_or(|first| step < first) {
            return None;
        }
        self.step = step;
        self.heavy.iter_mut().for_each(|heavy| heavy.undo(step));
        for reader in 0..self.readers.len() {
            if self.readers[reader].evicted > step {
                self.remove(reader);
            }
            self.readers[reader].table.iter_mut().for_each(|table| table.undo(step, &mut self.scratch));
        }
        let has_all_shards = self.heavy.iter().flat_map(HeavyKeys::shards).all(is_kept);
        has_all_shards.then_some(self)
    }

    fn tables(&self) -> impl Iterator<Item = (usize, &Table)> {
        self.readers.iter().enumerate().filter_map(|(at, reader)| Some((at, reader.table.as_deref()?)))
    }

    pub fn footprint(&self) -> usize {
        let parts =
            self.tables().map(|(_, table)| table.footprint()).chain(self.heavy.iter().map(HeavyKeys::footprint));
        parts.sum::<usize>() + self.terms.footprint()
    }

    /// No step up to `oldest` will be undone.
    pub fn begin_step(&mut self, step: Step, oldest: Step) {
        self.first.get_or_insert(step);
        self.step = step;
        self.heavy.iter_mut().for_each(|heavy| heavy.step = step);
        self.forget(oldest);
    }

    fn forget(&mut self, step: Step) {
        self.oldest = self.oldest.max(step);
        self.heavy.iter_mut().for_each(|heavy| heavy.forget(step));
        self.readers.iter_mut().flat_map(|reader| &mut reader.table).for_each(|table| table.forget(step));
    }

    /// In a plan's first epoch, the copies of new paths are loaded for facts that are stored already.
    pub fn is_first_epoch(&self) -> bool {
        self.first.is_none_or(|first| first.epoch == self.step.epoch)
    }

    fn reached(&mut self, path: usize, chunk: &Chunk, counts: &[i64], cache: &mut Cache, slots: &[u32]) -> Reached {
        let heavy = &mut self.heavy[path];
        let (mut keys, mut sets): (Vec<KeyId>, Vec<u32>);
        if let Some(edited) = chunk.edited.filter(|edited| edited.path == path) {
            sets = chunk.concerns.iter().map(|set| 2 * edited.shares[*set as usize / 2] + set % 2).collect();
            keys = sets.iter().map(|set| heavy.key_of(set / 2)).collect();
        } else {
            (keys, sets) = (cache.paths[path].heavy_keys(slots, |key| heavy.key(key)), Vec::with_capacity(slots.len()));
            for facts in chunk.picks.chunk_by(|a, b| chunk.shards[*a as usize].0 == chunk.shards[*b as usize].0) {
                let share = heavy.shares_in(chunk.shards[facts[0] as usize]);
                sets.extend(keys[sets.len()..][..facts.len()].iter().map(|key| 2 * share(*key)));
            }
            keys.iter_mut().zip(&sets).for_each(|(key, set)| *key *= u32::from(*set != 0));
        }
        if chunk.edited.is_none() {
            (0..keys.len()).for_each(|row| heavy.keys[keys[row] as usize].facts += counts[row].signum());
        }
        let mut used = heavy.holders.used(&sets);
        used.retain(|set| *set >= 2);
        let any = heavy.holders.union(used.iter().copied());
        Reached { all: heavy.holders.intersection(&used, any.clone()), any, keys, sets }
    }

    /// Adds a chunk to the cells of the readers that it concerns. `slots` has each row's on each path that they read.
    pub fn add(&mut self, chunk: &Chunk, joined: &Batch, cache: &mut Cache, slots: &[Vec<u32>]) {
        let (len, mut unfit) = (joined.len(), Vec::new());
        let (columns, concerns) = joined.columns.split_at(joined.columns.len() - self.readers.len());
        self.new_facts += if chunk.edited.is_none() { len as i64 } else { 0 };
        let mut is_read = vec![false; slots.len()];
        for (_, table) in self.tables().filter(|(reader, _)| concerns[*reader].as_boolean_opt().is_some()) {
            table.paths.iter().for_each(|path| is_read[*path] = self.heavy[*path].has_any());
        }
        if !is_read.contains(&true) {
            return;
        }
        // Few readers copy out the values of dimensions.
        let copies = cache.paths.iter().map(|path| path.widest).sum::<usize>() / 16;
        self.fact_bytes = self.fact_bytes.max(chunk.facts.bytes() / chunk.facts.len() + copies);

        let reached =
            |path: usize| is_read[path].then(|| self.reached(path, chunk, &joined.counts, cache, &slots[path]));
        let reached = Vec::from_iter((0..slots.len()).map(reached));
        let mut coded = self.terms.over(columns, len);
        for (number, reader) in self.readers.iter_mut().enumerate() {
            let Some((table, rows)) = reader.table.as_mut().zip(concerns[number].as_boolean_opt()) else { continue };
            let held = |path: &usize| {
                let Reached { keys, sets, all, .. } = reached[*path].as_ref().filter(|it| it.any.contains(number))?;
                let own =
                    |row: usize| keys[row] * u32::from(self.heavy[*path].holders.contains(sets[row] as usize, number));
                Some(if all.contains(number) { Cow::Borrowed(&keys[..]) } else { (0..len).map(own).collect() })
            };
            let heavy = Vec::from_iter(table.paths.iter().map(held));
            let added = table.add((rows.values(), &joined.counts), &heavy, &mut coded, self.step, &mut self.scratch);
            unfit.extend(added.is_err().then_some(number));
        }
        unfit.into_iter().for_each(|reader| self.evict(reader));
        self.shrink();
    }

    fn remove(&mut self, reader: usize) {
        let mut only = Readers::none(self.readers.len());
        only.insert(reader);
        self.heavy.iter_mut().for_each(|heavy| heavy.remove_readers(&only));
        (self.readers[reader].table, self.readers[reader].evicted) = (None, self.step);
        self.terms.retain(self.readers.iter().flat_map(|reader| &reader.table).flat_map(|table| table.terms()));
    }

    /// Drops a reader's cells. It gets new ones only after replays have cost more than making them would.
    fn evict(&mut self, reader: usize) {
        self.remove(reader);
        for (credit, heavy) in self.readers[reader].credit.iter_mut().zip(&self.heavy).filter(|_| !self.is_fickle) {
            *credit = -REPLAY_COST * heavy.keys[1..].iter().map(|key| key.facts.max(0)).sum::<i64>();
        }
    }

    /// Drops the journals, and then the cells that spare the least for their size, until the rest fit.
    fn shrink(&mut self) {
        if self.footprint() > self.bytes_max {
            self.forget(self.step);
        }
        while self.footprint() > self.bytes_max {
            let worth = |(reader, table): &(usize, &Table)| {
                let bytes = table.footprint() + table.terms().map(|term| self.terms.footprint_of(term)).sum::<usize>();
                let credit: i64 = self.readers[*reader].credit.iter().map(|it| it.max(&0)).sum();
                (i128::from(credit + 1) << 40) / bytes as i128
            };
            let Some((reader, _)) = self.tables().min_by_key(worth) else { return };
            self.evict(reader);
        }
    }

    /// Ends a step. Returns whether the heavy keys have lost their numbers.
    pub fn end_step(&mut self) -> bool {
        self.charge();
        if self.is_fickle {
            let draw =
                |reader: &usize| [self.step.epoch.0, self.step.round.into(), *reader as u64].map(u64::to_le_bytes);
            let unlucky = self
                .tables()
                .map(|(reader, _)| reader)
                .filter(|it| key_hash(draw(it).as_flattened()).is_multiple_of(24));
            Vec::from_iter(unlucky).into_iter().for_each(|reader| self.remove(reader));
        }
        self.shrink();
        let is_idle = self.tables().next().is_none() && self.heavy.iter().any(|heavy| heavy.keys.len() > 1);
        if is_idle {
            self.heavy.fill_with(|| HeavyKeys::new(self.plan.0.cleared()));
            self.forget(self.step);
        }
        is_idle
    }
}
