//! Answers lookups on a second thread, so that they need not wait for a stage or a checkpoint to end.
//!
//! Once the engine has answered a lookup in a relation, it shares the tables that hold the relation's rows. A shared
//! relation can be read at every finished epoch from [`SharedSource::oldest`] on, and none of those needs a refusal. The
//! engine keeps that true by withdrawing the relation *before* anything that would break it: a restart, a new catalog, or
//! the end of an epoch in which the view is in error. What the second thread can't answer goes to the engine.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, Mutex, MutexGuard};

use freshet_protocol::engine::ConcurrentReader;
use freshet_protocol::results::{OnError, Question, Reply, Source};
use freshet_protocol::{Epoch, Vnode};
use freshet_rows::lookup::IndexLayout;
use freshet_state::SharedTable;

use crate::answer::refusal;
use crate::circuit::node_of;
use crate::lane::Lane;
use crate::lookup::{Store, divide};

/// A shared relation is checked in every epoch. It is withdrawn when nobody has read it for so many, a few minutes' worth.
const UNREAD_EPOCHS_MAX: u64 = 2000;

type BySource = Arc<Mutex<BTreeMap<Source, Arc<SharedSource>>>>;

/// The relations that an engine has shared.
#[derive(Default)]
pub struct SharedSources {
    by_source: BySource,
    /// The newest epoch that has finished in this generation. Earlier ones may still be open.
    finished: Option<Epoch>,
}

struct SharedSource {
    layout: IndexLayout,
    /// One for each lane.
    tables: Vec<SharedTable>,
    /// For each vnode, the lane that owns it.
    lanes: Vec<Option<usize>>,
    /// The oldest epoch that may be read, or `u64::MAX` once it is withdrawn. It is raised before a table loses what
    /// that epoch needs, and so must be looked at while the table is open.
    oldest: AtomicU64,
    /// The epoch that was last read.
    last_read: AtomicU64,
}

fn lock(by_source: &BySource) -> MutexGuard<'_, BTreeMap<Source, Arc<SharedSource>>> {
    by_source.lock().expect("its holders do not panic")
}

impl SharedSources {
    /// What the second thread reads them with.
    pub fn reader(&self) -> Box<dyn ConcurrentReader> {
        Box::new(Reader { by_source: self.by_source.clone() })
    }

    /// Shares a relation from the newest finished epoch on, unless it is shared already or can't be read at that epoch.
    pub fn share(&self, lanes: &mut [Lane], source: Source) {
        let Some(epoch) = self.finished.filter(|_| !lock(&self.by_source).contains_key(&source)) else { return };
        if lanes[0].state.oldest() > epoch.into() || refusal(lanes, source, epoch, OnError::Refuse).is_some() {
            return;
        }
        let Some(layout) = IndexLayout::of(&lanes[0].catalog, source) else { return };
        let open = lanes.iter_mut().map(|lane| lane.state.tables(node_of(&lane.catalog, source), epoch));
        let tables: Vec<_> = open.collect();
        let is_table = matches!(source, Source::Table(_));
        let shared = SharedSource {
            layout,
            tables: tables.iter().map(|it| if is_table { it.share_map(0) } else { it.share_index(0) }).collect(),
            lanes: Vnode::all().map(|vnode| tables.iter().position(|tables| tables.owns(vnode))).collect(),
            oldest: epoch.0.into(),
            last_read: epoch.0.into(),
        };
        lock(&self.by_source).insert(source, shared.into());
    }

    /// To be called when an epoch has finished, before the worker hears of it.
    pub fn finish(&mut self, first_lane: &mut Lane, epoch: Epoch) {
        let lanes = std::slice::from_mut(first_lane);
        self.finished = self.finished.max(Some(epoch));
        let shared: Vec<_> =
            lock(&self.by_source).iter().map(|(source, it)| (*source, it.last_read.load(Relaxed))).collect();
        for (source, last_read) in shared {
            if epoch.0 > last_read + UNREAD_EPOCHS_MAX || refusal(lanes, source, epoch, OnError::Refuse).is_some() {
                let withdrawn = lock(&self.by_source).remove(&source).expect("it was listed just now");
                withdrawn.oldest.store(u64::MAX, SeqCst);
            }
        }
    }

    /// To be called before the state forgets the epochs before this one.
    pub fn forget(&self, before: Epoch) {
        for shared in lock(&self.by_source).values() {
            shared.oldest.fetch_max(before.0, SeqCst);
        }
    }

    /// Withdraws all relations. None is shared again before another epoch has finished.
    pub fn withdraw_all(&mut self) {
        self.forget(Epoch(u64::MAX));
        lock(&self.by_source).clear();
        self.finished = None;
    }
}

struct Reader {
    by_source: BySource,
}

impl ConcurrentReader for Reader {
    fn answer(&mut self, question: &Question) -> Option<Reply> {
        let &Question::Lookups { source, epoch, ref lookups, .. } = question else { return None };
        let shared = lock(&self.by_source).get(&source)?.clone();
        let SharedSource { layout, tables, lanes, oldest, last_read } = &*shared;
        let is_readable = || oldest.load(SeqCst) <= epoch.0;
        if !is_readable() {
            return None;
        }
        last_read.store(epoch.0, Relaxed);
        let by_lane = divide(lookups, layout, tables.len(), |vnode| lanes[vnode.index()])?;
        let mut answers = Vec::new();
        for (table, wanted) in tables.iter().zip(&by_lane).filter(|(_, wanted)| !wanted.is_empty()) {
            let table = table.read(epoch).filter(|_| is_readable())?;
            answers.extend(Store::Shared(&table).answer(layout, epoch, wanted, &[], tables.len()));
        }
        Some(Reply::Lookups(answers))
    }
}
