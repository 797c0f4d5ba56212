//! Takes a thread's shards through an epoch, in the order of the messages' [`tag`]s.

use std::cell::RefCell;

use arrow::array::ArrayRef;
use freshet_operators::sizes::{BATCH_ROWS, Size};
use freshet_operators::{Context, Division, Emit, Operator, Outbox, OverBudget, Record, StoredInput, Wake, counts};
use freshet_protocol::{Deadline, Vnode};
use freshet_rows::{BATCH_BYTES_MAX, BATCH_ROWS_MAX, Batch, varint};
use freshet_rowstore::{Block, RowId, Rows, StoredRow};
use freshet_state::Tables;

use crate::batches::take_batch;
use crate::cache::Cache;
use crate::erasure::Erasure;
use crate::join::Chunk;
use crate::keys::KeyProgram;
use crate::message::{Audience, FactChange, Update, tag};
use crate::readers::ReaderSets;
use crate::registry::{PlanChange, adapt, register, union};
use crate::shape::Shape;
use crate::shards::{IndexedFacts, Shards, slot};
use crate::watch::Interests;

/// The edits of several shards are replayed together while their facts take less than this. That bounds the list of facts.
const REPLAYED_BYTES_MAX: Size = Size::new(32 << 20);
/// So many edits of one path are compared and replayed together.
const EDITS_MAX: Size = Size::new(4 * BATCH_ROWS_MAX);
/// Changes of retractable facts are joined together up to about this size.
const CHANGED_BYTES_MAX: Size = Size::new(1 << 20);

pub struct Kernel {
    plan: Plan,
    /// For each path, its number in the state. It is known from the first call on.
    numbers: Option<Vec<u64>>,
    cache: RefCell<Cache>,
    erasure: Option<Erasure>,
}

/// All that a kernel knows without its state.
pub struct Plan {
    pub shape: Shape,
    pub interests: Interests,
    /// For each path its key, and its term if it is a window.
    pub keys: Vec<KeyProgram>,
    pub terms: Vec<Option<KeyProgram>>,
    pub append_only: bool,
}

impl Plan {
    /// Decodes what the indexes of these paths need of some facts.
    pub fn decode(&self, rows: &Rows, paths: &[usize]) -> Vec<ArrayRef> {
        let indexed = paths.iter().map(|path| self.terms[*path].as_ref().unwrap_or(&self.keys[*path]));
        let is_wanted = |column: usize| indexed.clone().any(|key| key.columns.contains(&column));
        rows.columns(&self.shape.fact_types, is_wanted)
    }
}

impl Kernel {
    pub fn new(shape: Shape, interests: Interests, erasure: Option<Erasure>, append_only: bool) -> Self {
        let term = |term| KeyProgram::new(std::slice::from_ref(term));
        let terms = shape.paths.iter().map(|path| path.window.as_ref().map(term)).collect();
        let plan = Plan { keys: shape.key_programs(), shape, interests, terms, append_only };
        Self { cache: Cache::new(&plan).into(), erasure, plan, numbers: None }
    }
}

/// Messages are worked on in this order, and those that agree in it together.
fn phase(record: &Record) -> (u8, usize) {
    match record.bytes[0] {
        tag @ (tag::LOAD | tag::CURSOR | tag::EDIT | tag::DROP) => (tag, Update::path(record.bytes)),
        tag => (tag, 0),
    }
}

fn updates<'a>(records: &[Record<'a>]) -> Vec<Update<'a>> {
    records.iter().map(|record| Update::read(record.vnode, record.bytes)).collect()
}

impl Shards<'_> {
    /// Brings a shard into line with the plan. The copies of new paths come as messages.
    fn adapt(&mut self, shard: Vnode, change: &PlanChange, out: &mut dyn Emit) -> Result<(), OverBudget> {
        if !change.retired.is_empty() {
            self.retire(shard, change, out);
        }
        let new: Vec<usize> = self.plan.shape.roots().filter(|path| change.is_new[*path]).collect();
        if !new.is_empty() {
            for part in self.stored.facts.parts(shard) {
                self.index_stored(&new, shard, &part, 1, out)?;
            }
        }
        for (child, path) in self.plan.shape.paths.iter().enumerate().filter(|(at, _)| change.is_new[*at]) {
            if let Some(parent) = path.parent.filter(|parent| !change.is_new[*parent]) {
                self.link_stored(parent, child, shard, out)?;
            }
        }
        Ok(())
    }

    /// Notes what a shard's copies of an older path refer to on a new child of it.
    fn link_stored(&mut self, parent: usize, child: usize, shard: Vnode, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let mut bytes = Vec::new();
        self.copies.for_each(shard, |mut key, row| {
            if varint::take(&mut key) == Some(self.numbers[parent]) {
                [key, row].into_iter().for_each(|part| varint::put_bytes(&mut bytes, part));
            }
        });
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            let next =
                || Some(Update { shard, key: varint::take_bytes(&mut rest)?, row: varint::take_bytes(&mut rest)? });
            let copies: Vec<Update> = std::iter::from_fn(next).take(BATCH_ROWS.get()).collect();
            out.has_read(copies.len(), 0);
            self.referrers.link(parent, &[child], &copies, copies.iter().map(|copy| copy.row).collect(), &[1]);
        }
        out.has_read(0, self.copies.size(shard) as usize);
        out.work(&[])
    }

    /// As [`IndexedFacts::index_part`], as work of the step.
    fn index_stored(
        &mut self,
        paths: &[usize],
        shard: Vnode,
        part: &[u64],
        sign: i64,
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        let (facts, bytes) = self.stored.index_part(paths, shard, part, sign);
        out.has_read(facts, bytes);
        out.work(&[])
    }

    fn append(&mut self, shard: Vnode, block: Block, out: &mut dyn Emit) -> Result<(), OverBudget> {
        self.stored.facts.blocks().append(shard, block);
        self.stored.index_part(&Vec::from_iter(self.plan.shape.roots()), shard, &[block.number], 1);
        let (_, rows) = block.rows();
        let (shards, concerns) = (&vec![shard; rows.len()], &vec![0; rows.len()]);
        let sets = &ReaderSets::repeat(&self.plan.interests.running, 1);
        self.join(&Chunk { facts: &rows, shards, concerns, sets, edited: None }, out)
    }

    fn change(&mut self, changes: &[FactChange], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let (shards, rows): (Vec<Vnode>, Vec<StoredRow>) = changes.iter().map(|it| (it.shard, it.row)).unzip();
        let (roots, interests) = (Vec::from_iter(self.plan.shape.roots()), &self.plan.interests);
        let rows = Rows::Plain(rows);
        let (columns, mut stored) = (self.plan.decode(&rows, &roots), Vec::with_capacity(changes.len()));
        let pages = self.stored.facts.pages();
        for changes in changes.chunks(pages.0.prefetch_keys()) {
            pages.prefetch(changes.iter().map(|change| (change.shard, change.hash)));
            for &FactChange { shard, hash, row } in changes {
                let (id, presence) = pages.add(shard, hash, row).unwrap_or_else(|| counts::overflow());
                stored.push((shard, id, presence));
            }
        }
        roots.iter().for_each(|path| self.stored.index_changes(*path, &stored, &columns));

        // A retraction and an addition that make an update concern only the readers that can tell them apart.
        let is_update = |old: &usize| {
            let [old, new] = [changes[*old], changes[old + 1]];
            (old.shard, old.hash) == (new.shard, new.hash) && new.row.count > 0 && old.row.count == -new.row.count
        };
        let updated: Vec<usize> = (0..changes.len() - 1).filter(is_update).flat_map(|old| [old, old + 1]).collect();
        let versions: Vec<&[u8]> = updated.iter().map(|at| changes[*at].row.bytes).collect();
        let mut sets = interests.facts.concerned(&self.plan.shape.fact_types, &versions);
        let mut of_fact = vec![sets.len() as u32; rows.len()];
        sets.push(&interests.running);
        updated.iter().zip(0..).for_each(|(at, set)| of_fact[*at] = set);
        self.join(&Chunk { facts: &rows, shards: &shards, concerns: &of_fact, sets: &sets, edited: None }, out)
    }

    /// No reader wants the block's facts any more, so they go without a word.
    fn forget(&mut self, shard: Vnode, block: u64, out: &mut dyn Emit) -> Result<(), OverBudget> {
        self.index_stored(&Vec::from_iter(self.plan.shape.roots()), shard, &[block], -1, out)?;
        self.stored.facts.blocks().remove(shard, block);
        Ok(())
    }

    /// Applies some of these edits of one path, and returns how many are done or deferred.
    ///
    /// If the fuel runs out within a shard, its edits that were begun become one message, with the cursor.
    fn edit_some(
        &mut self,
        path: usize,
        records: &[Record],
        from: RowId,
        out: &mut dyn Emit,
    ) -> Result<usize, OverBudget> {
        let Some((shard, next)) = self.edit(path, &updates(records), from, out)? else {
            return Ok(records.len());
        };
        let mut begun = Vec::new();
        varint::put(&mut begun, next.0);
        records.iter().filter(|it| it.vnode == shard).for_each(|record| varint::put_bytes(&mut begun, record.bytes));
        out.defer(shard, &[&Update::head(tag::CURSOR, path), &begun]);
        Ok(records.partition_point(|record| record.vnode <= shard))
    }

    /// Works on some of the first of these messages, which are all of one phase. Returns how many.
    fn work(&mut self, mut records: &[Record], out: &mut dyn Emit) -> Result<usize, OverBudget> {
        let (Record { vnode: shard, bytes }, size) = (records[0], |record: &Record| record.bytes.len());
        match phase(&records[0]) {
            (tag @ (tag::LOAD | tag::DROP), path) => {
                let records = take_batch(&mut records, BATCH_ROWS.get(), BATCH_BYTES_MAX, size);
                // No fact reaches these copies at the moment.
                let copies = updates(records);
                let (rows, children) =
                    (copies.iter().map(|copy| copy.row).collect(), &self.plan.shape.paths[path].children);
                self.referrers.link(path, children, &copies, rows, &[if tag == tag::LOAD { 1 } else { -1 }]);
                self.set_copies(path, &copies, tag);
                Ok(records.len())
            }
            (tag::CURSOR, path) => {
                let mut rest = &bytes[Update::HEAD_BYTES..];
                let from = RowId(varint::take(&mut rest).expect("a cursor has an id"));
                let begun = std::iter::from_fn(|| Some(Record { vnode: shard, bytes: varint::take_bytes(&mut rest)? }));
                self.edit_some(path, &begun.collect::<Vec<_>>(), from, out).map(|_| 1)
            }
            (tag::EDIT, path) => {
                let records = take_batch(&mut records, EDITS_MAX.get(), BATCH_BYTES_MAX, size);
                let (mut len, mut fact_bytes) = (0, 0);
                for of_shard in records.chunk_by(|a, b| a.vnode == b.vnode) {
                    if fact_bytes < REPLAYED_BYTES_MAX.get() as u64 {
                        fact_bytes += self.stored.facts.size(of_shard[0].vnode);
                        len += of_shard.len();
                    }
                }
                self.edit_some(path, &records[..len], RowId(0), out)
            }
            (tag::BLOCK, _) => self.append(shard, Block::read(&bytes[1..]), out).map(|()| 1),
            (tag::CHANGES, _) => {
                let records = take_batch(&mut records, usize::MAX, CHANGED_BYTES_MAX.get(), size);
                let changes = records.iter().flat_map(|record| FactChange::read(record.vnode, &record.bytes[1..]));
                self.change(&changes.collect::<Vec<_>>(), out).map(|()| records.len())
            }
            (tag::FORGET, _) => {
                self.forget(shard, varint::take(&mut &bytes[1..]).expect("it names a block"), out).map(|()| 1)
            }
            (other, _) => unreachable!("no message has the tag {other}"),
        }
    }
}

impl Operator for Kernel {
    fn push(&mut self, _input: usize, messages: &Batch, outbox: &mut Outbox) {
        Audience::Kernel.forward(messages, &[], outbox);
    }

    fn receive(&mut self, context: &Context, records: &mut [Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let mut due = None;
        if self.numbers.is_none() {
            let (numbers, change) = register(context.tables.map(slot::REGISTRY), &self.plan.shape.ids());
            let shards = union(context.tables.map(slot::PAGES).vnodes(), context.tables.map(slot::COPIES).vnodes());
            (self.numbers, due) = (Some(numbers), Some((change, shards)));
        }
        let numbers = self.numbers.as_deref().unwrap_or_default();
        let mut shards = Shards::open(&self.plan, numbers, &self.cache, context.tables);
        let records = adapt(due, records, out, |shard, change, out| shards.adapt(shard, change, out))?;
        records.sort_by_cached_key(|record| {
            let (tag, path) = phase(record);
            // A replay that was cut short goes on where its path has its turn.
            let rank = if tag == tag::CURSOR { tag::EDIT } else { tag };
            u64::from(rank) << 48 | (path as u64) << 32 | u64::from(tag) << 16 | u64::from(record.vnode.0)
        });
        let mut has_fuel = true;
        for mut rest in records.chunk_by(|a, b| phase(a) == phase(b)) {
            while has_fuel && !rest.is_empty() {
                if let Some(erasure) = self.erasure.as_mut().filter(|_| rest[0].bytes[0] == tag::BLOCK) {
                    erasure.note_appended(context, rest[0].vnode, Block::read(&rest[0].bytes[1..]));
                }
                rest = &rest[shards.work(rest, out)?..];
                out.work(&[])?;
                has_fuel = out.has_fuel();
            }
            rest.iter().for_each(|record| out.defer(record.vnode, &[record.bytes]));
        }
        if let Some(erasure) = self.erasure.as_mut().filter(|_| !out.has_backlog()) {
            erasure.advance(
                context,
                (shards.stored.facts.blocks(), &self.plan.shape.fact_types),
                !records.is_empty(),
                out,
            )?;
        }
        let cache_room = shards.cache_room;
        drop(shards);
        let cache = self.cache.get_mut();
        if !out.has_backlog() {
            cache.settle();
        } else if !records.is_empty() {
            let edits = records.iter().filter(|record| record.bytes[0] == tag::EDIT);
            cache.unsettle(&self.plan, edits.map(|it| (Update::path(it.bytes), Update::read(it.vnode, it.bytes).key)));
        }
        cache.trim(&self.plan, cache_room);
        context.tables.hold_cache(cache.footprint());
        Ok(())
    }

    fn division(&self) -> Division {
        Division::ByVnode
    }

    fn stored_input<'a>(&'a self, input: usize, tables: Tables<'a>) -> Option<Box<dyn StoredInput + 'a>> {
        let numbers = self.numbers.as_deref().filter(|_| input == 0)?;
        Some(Box::new(IndexedFacts::open(&self.plan, numbers, tables)))
    }

    fn next_erasure(&self) -> Option<Deadline> {
        self.erasure.as_ref()?.next()
    }

    fn wake(&self) -> Wake {
        if self.erasure.as_ref().is_some_and(Erasure::has_work) { Wake::EveryMinute } else { Wake::OnInput }
    }
}
