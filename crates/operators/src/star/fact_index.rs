//! Stores a star's facts for one lookup, and replays those that a change of the dimension concerns.

use std::ops::Bound::{Excluded, Included, Unbounded};

use arrow::array::ArrayRef;
use foldhash::fast::FixedState;
use freshet_plan::star::Readers;
use freshet_plan::{Type, Value};
use freshet_protocol::Vnode;
use freshet_rows::{Batch, Codec, array_of, key_hash, vnode_of};
use freshet_scalar::Program;
use freshet_state::{Key, PREFETCH_KEYS, Tables};
use hashbrown::HashMap;

use super::bounds::{Bounds, Span};
use super::fact_pages::Pager;
use super::fact_store::{FactCodec, PageReplay, Replay, order_field};
use super::keys::without_nulls;
use super::salting::{HotKeys, RETRACTABLE_SALTS, salted, salts_among};
use super::watch::Watcher;
use crate::change::{self, Change};
use crate::{Context, Emit, Input, Operator, Outbox, OverBudget, Record};

/// The tags of records.
const FACT: u8 = 0;
const DIMENSION: u8 = 1;
const HOT_KEY: u8 = 2;
/// A record with a page of facts. Its count is the number of those facts.
const PAGE: u8 = 3;

/// The slot of the bag that holds the pages.
const PAGES: u8 = 1;

/// The facts of so many keys are fetched from disk together.
const FETCHED_KEYS_MAX: usize = 1024;

/// So many appended facts in a row get the same salt, and so find the same part of the state in the cache.
const SALT_RUN_ROWS: usize = 64;

pub struct FactIndex {
    facts: FactCodec,
    trigger: Trigger,
    /// Encodes the column that facts are ordered by. If there is none they are kept in a bag, which is cheaper.
    order: Option<Codec>,
    expiry: Vec<Program>,
    append_only: bool,
    hot: HotKeys,
    /// Gathers facts into pages. There is none if the facts are ordered or may be retracted.
    pager: Option<Pager>,
}

/// What makes it replay facts.
enum Trigger {
    /// A change of their key's row. Its record has the key, and the readers that it concerns.
    Edit(Watcher),
    /// A bound that passes them. Every worker gets the changes of the dimension's one row.
    Slide(Bounds),
}

impl FactIndex {
    pub fn new(plan: &freshet_plan::star::FactIndex, inputs: &[Input], output: &[Type]) -> Self {
        let (key, values) = inputs[1].types.split_at(plan.key.len());
        let order = plan.order.map(|column| Codec::new([order_field(inputs[0].types[column])]));
        let trigger = match key {
            [] => Trigger::Slide(Bounds::new(values, &plan.watches, order.clone().expect("a window has an order"))),
            _ => Trigger::Edit(Watcher::new(Codec::keys(key), values.len(), &plan.watches)),
        };
        Self {
            facts: FactCodec::new(plan, &inputs[0].types, output),
            pager: (inputs[0].append_only && order.is_none()).then(Pager::default),
            trigger,
            order,
            expiry: plan.expiry.iter().map(Program::compile).collect(),
            append_only: inputs[0].append_only,
            hot: HotKeys::default(),
        }
    }

    /// A sliding window has the empty key, which counts as hot from the start.
    fn is_window(&self) -> bool {
        matches!(self.trigger, Trigger::Slide(_))
    }

    fn gather_facts(&mut self, facts: &Batch, outbox: &mut Outbox) {
        if !self.pager.as_mut().is_some_and(|pager| pager.gather(facts)) {
            self.push_facts(facts, outbox);
        } else if self.pager.as_ref().is_some_and(Pager::is_full) {
            self.flush_pages(outbox);
        }
    }

    fn flush_pages(&mut self, outbox: &mut Outbox) {
        let Some(pager) = &mut self.pager else { return };
        let salts = salts_among(outbox.workers());
        let rest = pager.flush(&self.facts, |key, page, facts| {
            let vnode = if self.hot.is_salted(key) { salted(key, key_hash(page), salts) } else { vnode_of(key) };
            change::send(outbox, vnode, PAGE, key, page, facts as i64);
        });
        rest.iter().for_each(|facts| self.push_facts(facts, outbox));
    }

    fn push_facts(&self, facts: &Batch, outbox: &mut Outbox) {
        let ([keys, rows], valid) = (self.facts.encode(facts), without_nulls(&self.facts.key_columns(facts)));
        let salts = salts_among(outbox.workers());
        let first_salt = key_hash(rows.get(0)) ^ key_hash(keys.get(0));
        for (at, (key, row)) in keys.iter().zip(rows.iter()).enumerate() {
            // No dimension row can ever match a key with a NULL.
            if valid.as_ref().is_some_and(|valid| valid.is_null(at)) {
                continue;
            }
            let vnode = if !self.is_window() && !self.hot.is_salted(key) {
                vnode_of(key)
            } else if self.append_only {
                salted(key, first_salt.wrapping_add((at / SALT_RUN_ROWS) as u64), salts)
            } else {
                // A retraction must meet the row that it cancels.
                salted(key, key_hash(row), RETRACTABLE_SALTS)
            };
            change::send(outbox, vnode, FACT, key, row, facts.counts[at]);
        }
    }

    /// The encoded value below which facts no longer matter at this time.
    fn horizon(&self, context: &Context) -> Vec<u8> {
        let now = [array_of(Type::TimestampTz, [&Value::Int(context.time.0)])];
        let bound = |program: &Program| -> Option<Vec<u8>> {
            let bound: ArrayRef = program.evaluate(&now, 1).0;
            Some(self.order.as_ref()?.encode(&[bound], 1).get(0).to_vec())
        };
        self.expiry.iter().filter_map(bound).min().unwrap_or_default()
    }

    fn replay_spans(&self, tables: Tables, spans: Vec<Span>, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let index = tables.index(0);
        let places: Vec<Key> = index.vnodes().into_iter().map(|vnode| Key::new(vnode, &[])).collect();
        let mut replay = Replay::new(&self.facts);
        for Span { from, before, readers } in spans {
            for place in &places {
                let facts = index.rows(*place).range(Included(&from), before.as_deref().map_or(Unbounded, Excluded));
                replay.add(&[], facts, readers, out)?;
            }
        }
        replay.emit(out)
    }

    /// The keys to read for these edits, in each vnode here that may hold their facts.
    ///
    /// Those that concern the same readers are together, so that each reader finds its facts in a few long runs.
    fn reads<'a>(&self, context: &Context, edits: &[Change<'a>]) -> Vec<(Readers, Key<'a>)> {
        // While a key is becoming hot, some workers broadcast its edits and others don't yet. Only its owner then has them
        // all, but only its owner has any of its facts.
        let mut concerned: HashMap<Key, Readers, FixedState> = HashMap::default();
        for edit in edits {
            let readers = Readers(u128::from_le_bytes(edit.row.try_into().expect("an edit has its readers")));
            *concerned.entry(edit.key.at(vnode_of(edit.key.bytes()))).or_default() |= readers;
        }
        let mut reads = Vec::with_capacity(concerned.len());
        for (key, readers) in concerned {
            if self.hot.is_salted_at(key.bytes(), context.epoch) {
                // The cluster may have been of any size when they were stored.
                reads.extend(
                    Vnode::all().filter(|vnode| context.tables.owns(*vnode)).map(|vnode| (readers, key.at(vnode))),
                );
            } else {
                reads.push((readers, key));
            }
        }
        reads.retain(|(_, key)| context.tables.owns(key.vnode()));
        reads.sort_unstable_by_key(|(readers, key)| (readers.0, *key));
        reads
    }

    fn replay_keys(&self, context: &Context, reads: &[(Readers, Key)], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let tables = context.tables;
        if self.order.is_some() {
            let (index, horizon) = (tables.index(0), self.horizon(context));
            let mut replay = Replay::new(&self.facts);
            for reads in reads.chunks(index.prefetch_keys()) {
                index.prefetch(&reads.iter().map(|(_, key)| *key).collect::<Vec<_>>());
                for (readers, key) in reads {
                    replay.add(key.bytes(), index.rows(*key).range(Included(&horizon), Unbounded), *readers, out)?;
                }
            }
            return replay.emit(out);
        }
        let mut bag = tables.bag(0);
        for reads in reads.chunks(FETCHED_KEYS_MAX) {
            let keys: Vec<Key> = reads.iter().map(|(_, key)| *key).collect();
            keys.iter().for_each(|key| bag.prepare(key.vnode()));
            bag.prefetch_rows(&keys);
            let mut replay = Replay::new(&self.facts);
            for (readers, key) in reads {
                replay.add(key.bytes(), bag.rows(*key), *readers, out)?;
            }
            replay.emit(out)?;
        }
        Ok(())
    }

    fn replay_pages(&self, tables: Tables, reads: &[(Readers, Key)], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let (mut bag, mut replay) = (tables.bag(PAGES), PageReplay::new(&self.facts));
        if reads.is_empty() || bag.vnodes().is_empty() {
            return Ok(());
        }
        for reads in reads.chunks(FETCHED_KEYS_MAX) {
            let keys: Vec<Key> = reads.iter().map(|(_, key)| *key).collect();
            keys.iter().for_each(|key| bag.prepare(key.vnode()));
            bag.prefetch_rows(&keys);
            for (readers, key) in reads {
                bag.rows(*key).into_iter().try_for_each(|(page, copies)| replay.add(page, copies, *readers, out))?;
            }
        }
        replay.emit(out)
    }

    fn store(&self, context: &Context, facts: &[Change]) {
        let mut keys = Vec::with_capacity(PREFETCH_KEYS);
        if self.order.is_none() {
            let mut bag = context.tables.bag(0);
            for facts in facts.chunks(PREFETCH_KEYS) {
                keys.clear();
                keys.extend(facts.iter().map(|fact| fact.key));
                bag.prefetch(&keys);
                facts.iter().for_each(|fact| bag.add(fact.key, fact.row, fact.count));
            }
            return;
        }
        let (mut index, horizon) = (context.tables.index(0), self.horizon(context));
        for facts in facts.chunks(PREFETCH_KEYS) {
            keys.clear();
            keys.extend(facts.iter().map(|fact| fact.key));
            index.prefetch_for_append(&keys);
            for fact in facts.iter().filter(|fact| fact.row >= &horizon[..]) {
                index.append(fact.key, fact.row, fact.count);
            }
        }
        if !horizon.is_empty() {
            index.expire_below(&horizon);
        }
    }
}

/// Tells the owners of a key's facts which readers an edit of its row concerns.
fn send_edit(hot: &HotKeys, key: &[u8], readers: Readers, outbox: &mut Outbox) {
    let vnode = if hot.is_hot(key) { Vnode::SHARED } else { vnode_of(key) };
    change::send(outbox, vnode, DIMENSION, key, &readers.0.to_le_bytes(), 0);
}

impl Operator for FactIndex {
    fn start(&mut self, tables: Tables) {
        self.hot.load(&tables.map(0));
    }

    fn push(&mut self, input: usize, batch: &Batch, outbox: &mut Outbox) {
        match &mut self.trigger {
            _ if input == 0 => self.gather_facts(batch, outbox),
            Trigger::Edit(watcher) => watcher.push(batch, |key, readers| send_edit(&self.hot, key, readers, outbox)),
            Trigger::Slide(bounds) => {
                for (row, count) in bounds.encode(batch).iter().zip(&batch.counts) {
                    change::send(outbox, Vnode::SHARED, DIMENSION, &[], row, *count);
                }
            }
        }
    }

    fn flush(&mut self, outbox: &mut Outbox) {
        self.flush_pages(outbox);
        if let Trigger::Edit(watcher) = &mut self.trigger {
            watcher.flush(|key, readers| send_edit(&self.hot, key, readers, outbox));
        }
        for key in self.hot.unannounced.drain(..) {
            change::send(outbox, Vnode::SHARED, HOT_KEY, &key, &[], 0);
        }
    }

    fn has_unsent(&self) -> bool {
        !self.hot.unannounced.is_empty()
    }

    fn receive(&mut self, context: &Context, records: &mut [Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let (mut facts, mut changes, mut announced) = (Vec::with_capacity(records.len()), Vec::new(), Vec::new());
        let mut pages = Vec::new();
        for record in &*records {
            let change = Change::read(record);
            match Change::tag(record) {
                FACT => facts.push(change),
                PAGE => pages.push(change),
                HOT_KEY => announced.push(change.key.bytes()),
                _ => changes.push(change),
            }
        }
        self.hot.receive(context.epoch, announced, &mut context.tables.map(0));

        // The facts of this epoch are joined to the new dimension anyway, so only the earlier ones are replayed.
        match &self.trigger {
            Trigger::Edit(_) => {
                let reads = self.reads(context, &changes);
                self.replay_keys(context, &reads, out)?;
                if self.pager.is_some() {
                    self.replay_pages(context.tables, &reads, out)?;
                }
                pages.iter().for_each(|page| (0..page.count).for_each(|_| self.hot.sample(page.key.bytes())));
                facts.iter().for_each(|fact| self.hot.sample(fact.key.bytes()));
            }
            Trigger::Slide(bounds) => self.replay_spans(context.tables, bounds.passed(changes), out)?,
        }
        if !self.append_only {
            Change::net(&mut facts);
        }
        self.store(context, &facts);
        if !pages.is_empty() {
            let mut bag = context.tables.bag(PAGES);
            pages.iter().for_each(|page| bag.add(page.key, page.row, 1));
        }
        Ok(())
    }
}
