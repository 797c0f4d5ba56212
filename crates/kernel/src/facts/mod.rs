//! Puts each fact into a shard, and requests the dimension rows that it refers to.
//!
//! A fact that may be retracted goes to a thread by its identity, where the [`directory`] knows its shard. One that is only
//! appended may be anywhere. Those go to a thread by the lookup that has the most keys, so that few shards copy each row of
//! the largest dimension. A thread fills one shard after another.

mod directory;
mod fills;
mod leases;
mod uncovered;

use arrow::array::ArrayRef;
use freshet_operators::sizes::Size;
use freshet_operators::{Context, Division, Emit, Operator, Outbox, OverBudget, Record, Wake, counts};
use freshet_plan::{Expr, Lanes, Type, Value};
use freshet_protocol::{Epoch, VNODES, Vnode};
use freshet_rows::{BATCH_BYTES_MAX, Batch, Codec, array_of, key_hash, varint, vnode_of};
use freshet_rowstore::{BLOCK_ROWS_MAX, Block, Blocks, Rows, StoredRow, decode};
use freshet_state::{Key, Tables};

use self::fills::{Fill, Filler};
use self::leases::{Expiring, Lease};
use crate::batches::take_batch;
use crate::keys::KeyProgram;
use crate::message::{Audience, FactChange, Messages, Request, tag};
use crate::registry::{PlanChange, adapt, register, register_first_epoch};
use crate::shape::Shape;
use crate::shards::slot;
use crate::store::Store;

/// About what a fact's entries in the indexes take.
const INDEXED_FACT_BYTES: usize = 16;
/// About what a copy of a dimension row takes. Facts that seldom share a key bring many times their own size in copies.
const COPY_BYTES: u64 = 64;
/// Appended facts that no key places are dealt to the workers in runs of so many.
const DEALT_ROWS: Size = Size::new(1024);
/// So many facts are placed at once, and those that are appended become one block at most.
const BLOCK_ROWS: Size = Size::new(BLOCK_ROWS_MAX);

/// So many facts of a block show which key to order it by. A smaller block is one page anyway.
const SAMPLED_ROWS: Size = Size::new(256);

/// A lane that gets any facts in an epoch runs all readers of the kernel, which costs as much as this many facts do. So a
/// short epoch's appended facts go to only so many lanes that each gets about this many.
const POOLED_ROWS: Size = Size::new(512);
/// After so many epochs other lanes take their turn, so that all end up with a share of the facts.
const POOLED_EPOCHS: Size = Size::new(256);

pub struct Facts {
    shape: Shape,
    keys: Vec<KeyProgram>,
    /// The columns that tell facts apart, unless they are only appended.
    identity: Option<Vec<usize>>,
    expiry: Option<Expiry>,
    /// As [`freshet_plan::kernel::Retained::first_epoch`].
    first_epoch: Option<Epoch>,
    /// For each path, how many distinct keys its batches have had lately.
    spread: Vec<u64>,
    batches: u64,
    dealt_runs: usize,
    /// For each path, its number in the state. It is known from the first call on.
    numbers: Option<Vec<u64>>,
    open: Option<Vnode>,
    /// The lease that takes new blocks.
    lease: Option<Lease>,
    /// Whether all shards are known to be in line with the plan.
    is_adapted: bool,
}

struct Expiry {
    term: KeyProgram,
    /// Each with the program that encodes a value of it.
    bounds: Vec<(Expr, KeyProgram)>,
    /// The bounds are of the one watermark that the operator is given, and not of `now()`.
    by_watermark: bool,
}

/// What some facts mean for their shards' references.
#[derive(Clone, Copy)]
enum References {
    /// A fact is as many references as its count says.
    OfEachFact,
    /// They are one block, which is so many references to each of its keys.
    OfBlock(i64),
    ForGood,
}

impl Facts {
    pub fn new(plan: &freshet_plan::kernel::Facts, shape: Shape, append_only: bool) -> Self {
        let program = |expr| KeyProgram::new(std::slice::from_ref(expr));
        let expiry = plan.expiry.as_ref().filter(|_| append_only);
        Self {
            keys: shape.key_programs(),
            identity: (!append_only).then(|| plan.identity.clone()),
            expiry: expiry.map(|it| Expiry {
                term: program(&it.term),
                bounds: it.bounds.iter().map(|it| (it.clone(), KeyProgram::new(&[Expr::column(0, it.ty)]))).collect(),
                by_watermark: it.newest_of.is_some(),
            }),
            first_epoch: plan.retained.as_ref().and_then(|it| it.first_epoch).filter(|_| append_only),
            spread: vec![0; shape.paths.len()],
            batches: 0,
            dealt_runs: 0,
            numbers: None,
            open: None,
            lease: None,
            is_adapted: false,
            shape,
        }
    }

    /// Those of facts that are added to a shard, unless they expire.
    fn references(&self, fill: &Fill) -> References {
        match (&self.identity, fill.is_trimmed) {
            (Some(_), _) => References::OfEachFact,
            (None, true) => References::OfBlock(1),
            (None, false) => References::ForGood,
        }
    }

    fn send_changes(&self, identity: &[usize], batch: &Batch, rows: &freshet_rows::Rows, outbox: &mut Outbox) {
        let types: Vec<Type> = identity.iter().map(|column| self.shape.fact_types[*column]).collect();
        let columns: Vec<ArrayRef> = identity.iter().map(|column| batch.columns[*column].clone()).collect();
        let (identities, mut record) = (Codec::rows(&types).encode(&columns, batch.len()), Vec::new());
        let first = u64::from(outbox.own_vnode(&[]).0);
        let stride = (VNODES / Lanes::FACTS.of(outbox.placement())) as u64;
        for ((identity, bytes), &count) in identities.iter().zip(rows.iter()).zip(&batch.counts) {
            let hash = key_hash(identity);
            let shard = Vnode(((first + (hash >> 32) * stride) % VNODES as u64) as u16);
            record.clear();
            FactChange { shard, hash: hash as u32, row: StoredRow { bytes, count } }.write(&mut record);
            outbox.send(shard, &[&record]);
        }
    }

    fn send_appended(&mut self, batch: &Batch, rows: &freshet_rows::Rows, outbox: &mut Outbox) {
        let mut vnodes = vec![outbox.local_vnode(); batch.len()];
        let keyed = self.shape.roots().filter(|path| self.shape.paths[*path].window.is_none());
        if self.batches.is_multiple_of(16) {
            for path in keyed.clone() {
                let distinct = self.keys[path].distinct(&batch.columns, &vnodes).valid().count();
                self.spread[path] = self.spread[path] - self.spread[path] / 16 + distinct as u64;
            }
        }
        self.batches += 1;
        let distinct =
            keyed.max_by_key(|path| self.spread[*path]).map(|it| self.keys[it].distinct(&batch.columns, &vnodes));
        // Facts with a hot key, or with none, stay where they are. Only those of a large batch are dealt out.
        for run in vnodes.chunks_exact_mut(DEALT_ROWS.get()) {
            self.dealt_runs += 1;
            run.fill(outbox.distant_vnode(self.dealt_runs));
        }
        let few = outbox.few_lanes(POOLED_ROWS.get() as u64, POOLED_EPOCHS.get() as u64);
        vnodes.iter_mut().zip(few.iter().flatten().cycle()).for_each(|(vnode, one)| *vnode = *one);
        let among_few = |vnode: Vnode| few.as_ref().map_or(vnode, |few| few[vnode.index() % few.len()]);
        if let Some(distinct) = distinct {
            let (sizes, mut targets) = (distinct.sizes(), vec![None; distinct.shards.len()]);
            let size_max = 3 + batch.len() / (8 * few.as_ref().map_or(outbox.all_lanes(), Vec::len));
            let cold = distinct.valid().filter(|(at, ..)| sizes[*at] <= size_max);
            cold.for_each(|(at, _, key)| targets[at] = Some(among_few(vnode_of(key))));
            for (vnode, key) in vnodes.iter_mut().zip(distinct.of_row) {
                *vnode = targets[key as usize].unwrap_or(*vnode);
            }
        }
        let mut head = Vec::new();
        for ((vnode, row), count) in vnodes.into_iter().zip(rows.iter()).zip(&batch.counts) {
            head.clear();
            varint::put_signed(&mut head, *count);
            outbox.send(vnode, &[&head, row]);
        }
    }

    /// Tells the dimensions of these paths what some facts refer to. `shards` has that of each fact.
    ///
    /// Returns how many new copies the shards will keep for good.
    fn request(
        &self,
        tables: Tables,
        paths: impl Iterator<Item = usize> + Clone,
        (shards, rows): (&[Vnode], &Rows),
        references: References,
        out: &mut dyn Emit,
    ) -> Result<u64, OverBudget> {
        let mut new_copies = 0;
        let is_wanted = |column| paths.clone().any(|path| self.keys[path].columns.contains(&column));
        let columns = rows.columns(&self.shape.fact_types, is_wanted);
        for path in paths.clone() {
            let distinct = self.keys[path].distinct(&columns, shards);
            let mut of_key = vec![None; distinct.shards.len()];
            match references {
                References::OfEachFact => {
                    for (key, count) in distinct.of_row.iter().zip(rows.counts()) {
                        let sum = &mut of_key[*key as usize];
                        *sum = Some(counts::add(sum.unwrap_or(0), count)).filter(|sum| *sum != 0);
                    }
                }
                References::OfBlock(count) => of_key.fill(Some(count)),
                References::ForGood => {
                    // The kernel may be some epochs behind. A key is then requested again, which does no harm.
                    let number = self.numbers.as_ref().expect("the paths are registered")[path];
                    let (copies, stored) = (tables.map(slot::COPIES), distinct.stored(number));
                    let keys = stored.hashed();
                    let keys = keys.chunks(copies.prefetch_keys()).inspect(|keys| copies.prefetch(keys)).flatten();
                    for ((at, ..), key) in distinct.valid().zip(keys) {
                        of_key[at] = copies.get(*key).is_none().then_some(Request::FOR_GOOD);
                        new_copies += u64::from(of_key[at].is_some());
                    }
                }
            }
            let mut messages = Messages::new(0, Audience::Dimension(path));
            for (at, shard, key) in distinct.valid() {
                of_key[at].map_or(Ok(()), |references| messages.request(Request { shard, key, references }, out))?;
            }
            messages.flush(out)?;
        }
        Ok(new_copies)
    }

    /// Brings a shard into line with the plan. The kernel has stored the facts of all earlier epochs, and no others.
    fn adapt(&self, tables: Tables, shard: Vnode, change: &PlanChange, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let fill = Fill::of(&tables.map(slot::FILLS), shard);
        match self.first_epoch.filter(|first| fill.covered_until < first.0) {
            Some(first) => self.trim(tables, (shard, fill), first, change, out),
            None if self.expiry.is_some() => self.adapt_leases(tables, shard, change, out),
            None => self.request_new_paths(tables, shard, change, self.references(&fill), out),
        }
    }

    fn request_new_paths(
        &self,
        tables: Tables,
        shard: Vnode,
        change: &PlanChange,
        references: References,
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        let new = self.shape.roots().filter(|path| change.is_new[*path]);
        if new.clone().next().is_none() {
            return Ok(());
        }
        let store = Store::open(tables, self.identity.is_none());
        for part in store.parts(shard) {
            let (_, rows) = store.part(shard, &part);
            out.has_read(rows.len(), rows.bytes());
            self.request(tables, new.clone(), (&vec![shard; rows.len()], &rows), references, out)?;
        }
        Ok(())
    }

    fn receive_changes(&mut self, tables: Tables, records: &[Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let mut changes: Vec<FactChange> = records.iter().flat_map(|it| FactChange::read(it.vnode, it.bytes)).collect();
        changes.sort_unstable();
        changes.dedup_by(|next, kept| {
            let is_same = (next.shard, next.hash, next.row.bytes) == (kept.shard, kept.hash, kept.row.bytes);
            kept.row.count = counts::add(kept.row.count, if is_same { next.row.count } else { 0 });
            is_same
        });
        changes.retain(|change| change.row.count != 0);
        for versions in changes.chunk_by_mut(|a, b| (a.shard, a.hash) == (b.shard, b.hash)) {
            versions.sort_unstable_by_key(|change| change.row.count);
        }
        let mut filler = self.filler(tables);
        directory::place(tables, &mut filler, self.shape.roots().count(), &mut changes);
        self.open = filler.finish();
        changes.sort_by_key(|change| change.shard);

        let (mut rest, mut messages) = (&changes[..], Messages::new(0, Audience::Kernel));
        while !rest.is_empty() {
            let changes = take_batch(&mut rest, BLOCK_ROWS.get(), BATCH_BYTES_MAX, |change| change.row.bytes.len());
            let (shards, rows): (Vec<_>, Vec<_>) = changes.iter().map(|change| (change.shard, change.row)).unzip();
            self.request(tables, self.shape.roots(), (&shards, &Rows::Plain(rows)), References::OfEachFact, out)?;
            for changes in changes.chunk_by(|a, b| a.shard == b.shard) {
                messages.add(changes[0].shard, out, |bytes| {
                    bytes.push(tag::CHANGES);
                    changes.iter().for_each(|change| change.write(bytes));
                })?;
            }
        }
        messages.flush(out)
    }

    fn filler<'a>(&self, tables: Tables<'a>) -> Filler<'a> {
        Filler::new(tables, self.open, self.shape.paths.first().map_or(0, |path| path.id as u64))
    }

    fn append(
        &mut self,
        &Context { tables, time, .. }: &Context,
        records: &[Record],
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        let mut rows = Vec::with_capacity(records.len());
        for &Record { mut bytes, .. } in records {
            rows.push(StoredRow { count: varint::take_signed(&mut bytes).expect("a fact has a count"), bytes });
        }
        // Facts that expire are sorted, so that each block holds those that do so at about the same time.
        let mut terms = Vec::new();
        if let Some(Expiry { term, .. }) = &self.expiry {
            let (mut timed, mut rest) = (Vec::with_capacity(rows.len()), &rows[..]);
            while !rest.is_empty() {
                let rows = take_batch(&mut rest, BLOCK_ROWS.get(), BATCH_BYTES_MAX, |row| row.bytes.len());
                let bytes = rows.iter().map(|row| row.bytes).collect();
                let keys =
                    term.each(&decode(&self.shape.fact_types, bytes, |it| term.columns.contains(&it)), rows.len());
                timed.extend(rows.iter().enumerate().map(|(at, row)| (keys.ordinal(at).unwrap_or(0), *row)));
            }
            timed.sort_unstable_by_key(|(term, _)| *term);
            (terms, rows) = timed.into_iter().unzip();
        }

        let (mut filler, mut messages, mut start) = (self.filler(tables), Messages::new(0, Audience::Kernel), 0);
        while start < rows.len() {
            let shard = filler.open_shard();
            let (before, mut len, mut weight) = (*filler.fill(shard), 0, 0);
            let next = &rows[start..rows.len().min(start + BLOCK_ROWS.get())];
            let fitting = Block::fitting(next);
            let clustered = self.clustered(&next[..fitting]);
            messages.add(shard, out, |bytes| {
                bytes.push(tag::BLOCK);
                let first_byte = bytes.len();
                len = Block::write(before.blocks, time, &self.shape.fact_types, &clustered, bytes);
                assert_eq!(len, fitting, "they fit in any order");
                weight = (bytes.len() - first_byte + len * INDEXED_FACT_BYTES) as u64;
            })?;
            let block = &Rows::Plain(rows[start..start + len].to_vec());
            start += len;
            let new_copies = if let Some(&term) = terms.get(start - 1) {
                let lease = Some(self.join_lease(tables, (shard, before.blocks), block, out)?);
                let entry = Expiring { term, block: before.blocks, weight, lease };
                tables.index(slot::EXPIRING).append(Key::new(shard, &[]), &entry.bytes(), 1);
                0
            } else {
                self.request(tables, self.shape.roots(), (&vec![shard; len], block), self.references(&before), out)?
            };
            let last = self.first_epoch.map_or(0, |_| self.last_epoch(block));
            let covered_until = if before.blocks == 0 { last } else { last.min(before.covered_until) };
            *filler.fill(shard) = Fill { blocks: before.blocks + 1, covered_until, ..before };
            filler.add(shard, (weight + new_copies * COPY_BYTES) as i64);
        }
        self.open = filler.finish();
        messages.flush(out)
    }

    /// A block's facts in the order of the key that has the fewest values. An edit on that path replays the most facts, and then
    /// finds them in few pages. So does one of a row that neighbouring keys refer to, such as a region's.
    fn clustered<'a>(&self, rows: &[StoredRow<'a>]) -> Vec<StoredRow<'a>> {
        let keyed = self.shape.roots().filter(|path| self.shape.paths[*path].window.is_none());
        let decoded = |rows: &[StoredRow], key: &KeyProgram| {
            let bytes = rows.iter().map(|row| row.bytes).collect();
            let columns = decode(&self.shape.fact_types, bytes, |column| key.columns.contains(&column));
            key.distinct(&columns, &vec![Vnode::SHARED; rows.len()])
        };
        let Some(sample) = rows.get(..SAMPLED_ROWS.get()) else { return rows.to_vec() };
        // A key that is mostly NULL has few values, and yet few facts for each.
        let pairs = |path: &usize| {
            let distinct = decoded(sample, &self.keys[*path]);
            let sizes = distinct.sizes();
            distinct.valid().map(|(at, ..)| sizes[at] * (sizes[at] - 1)).sum::<usize>()
        };
        let Some(path) = keyed.max_by_key(pairs) else { return rows.to_vec() };
        decoded(rows, &self.keys[path]).order().into_iter().map(|row| rows[row as usize]).collect()
    }

    /// The facts whose terms have lesser ordinals have expired.
    fn horizon(&self, context: &Context) -> u64 {
        let Some(Expiry { bounds, by_watermark, .. }) = &self.expiry else { return 0 };
        let time = if *by_watermark { context.watermarks.column(0, 0) } else { Some(context.time.0) };
        let ordinal = |(bound, encoder): &(Expr, KeyProgram)| {
            let least = Value::Int(freshet_scalar::least_from(bound, time?)?);
            encoder.each(&[array_of(bound.ty, [&least])], 1).ordinal(0)
        };
        bounds.iter().map(|bound| ordinal(bound).unwrap_or(0)).min().unwrap_or(0)
    }

    fn forget_expired(&mut self, context: &Context, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let (tables, horizon) = (context.tables, self.horizon(context));
        let (mut expiring, mut filler) = (tables.index(slot::EXPIRING), self.filler(tables));
        let (blocks, mut messages) = (Blocks(tables.map(slot::PAGES)), Messages::new(0, Audience::Kernel));
        'shards: for shard in expiring.vnodes() {
            let key = Key::new(shard, &[]);
            let entries = expiring.rows(key).iter().map(|(entry, _)| Expiring::read(entry));
            for entry @ Expiring { block, weight, lease, .. } in Vec::from_iter(entries.take_while(|it| it.term < horizon)) {
                let (_, rows) = blocks.rows(shard, block);
                if rows.is_empty() {
                    // The kernel has not come to the epoch that stores it.
                    continue;
                }
                out.has_read(rows.len(), rows.bytes());
                self.leave_lease(tables, (shard, &rows), lease, out)?;
                messages.forget(shard, block, out)?;
                expiring.discard(key, &entry.bytes(), 1);
                filler.add(shard, -(weight as i64));
                if !out.has_fuel() {
                    // The rest can wait for a later call.
                    break 'shards;
                }
            }
        }
        filler.finish();
        messages.flush(out)
    }
}

impl Operator for Facts {
    fn push(&mut self, _input: usize, batch: &Batch, outbox: &mut Outbox) {
        // A record begins with its count, and zero would mean something else.
        let batch = &batch.filter(&batch.counts.iter().map(|count| *count != 0).collect::<Vec<bool>>().into());
        let rows = Codec::rows(&self.shape.fact_types).encode(&batch.columns, batch.len());
        match &self.identity {
            Some(identity) => self.send_changes(identity, batch, &rows, outbox),
            None => self.send_appended(batch, &rows, outbox),
        }
    }

    fn receive(&mut self, context: &Context, records: &mut [Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let mut due = None;
        if self.numbers.is_none() {
            let registry = || context.tables.map(slot::FACTS_REGISTRY);
            let (numbers, mut change) = register(registry(), &self.shape.ids());
            change.covers_less = self.first_epoch.is_some_and(|first| register_first_epoch(registry(), first));
            (self.numbers, due) = (Some(numbers), Some((change, context.tables.map(slot::PAGES).vnodes())));
        }
        let records = adapt(due, records, out, |shard, change, out| self.adapt(context.tables, shard, change, out))?;
        if self.identity.is_some() {
            return self.receive_changes(context.tables, records, out);
        }
        // An edit may yet replay a block in the epoch in which it goes, so it must first get the copies of new paths.
        self.is_adapted |= !out.has_backlog();
        if self.expiry.is_some() && self.is_adapted {
            self.forget_expired(context, out)?;
        }
        self.append(context, records, out)
    }

    fn division(&self) -> Division {
        Division::ByVnode
    }

    fn wake(&self) -> Wake {
        if self.expiry.is_some() { Wake::EveryEpoch } else { Wake::OnInput }
    }
}
