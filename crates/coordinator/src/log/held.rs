//! The batches of a stopped table. They were acknowledged, so the log holds them until the table is resumed or dropped.
//!
//! A stop takes effect at a checkpoint, or for sinks' sake [a little later](freshet_protocol::stop::Onset). The table's state stays
//! as it was then, and the team's workers are given none of its later input.
//! After `RESUME` that input is fed to them again, in its order and a little with each epoch. Nobody can
//! read the table meanwhile, so a batch that did not fit into one epoch may be spread over many.
//!
//! If the team may not hold producers back, the table goes on taking batches. They are held behind the others. Once all of
//! those have been fed, new ones pass in their own epochs, so the table catches up although its producers never rest.

use std::collections::{BTreeMap, VecDeque};

use freshet_protocol::work::{Input, Replayed, Work};
use freshet_protocol::{Epoch, Generation, TableId, ViewId};
use serde::{Deserialize, Serialize};

use super::Members;

/// An epoch is fed slices of one table until it has this many rows, or this many bytes before compression.
const FEED_ROWS: u64 = 64 * 1024;
const FEED_BYTES: u64 = 2 << 20;

/// A table with this many slices waiting takes no more batches, even for a team without backpressure. Each slice takes about
/// 100 bytes of the ledger.
const WAITING_SLICES_MAX: usize = 100_000;

/// The input of one team's stopped tables that is not in its checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Held(BTreeMap<TableId, Backlog>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Backlog {
    /// As [`StoppedTable::generation`].
    stopped_in: Generation,
    /// What has been fed again, each with the epoch that it went into. All of it comes before what is waiting.
    /// For a table with a history it also has what went into the checkpoint's own epoch. See [`Held::saved`].
    fed: VecDeque<(Epoch, Input)>,
    /// What has come after all of that, and has gone into the epoch that sealed it, as it would if the table were running.
    passed: VecDeque<(Epoch, Input)>,
    waiting: VecDeque<Input>,
}

impl Held {
    /// Everything that must be kept in the store.
    pub fn inputs(&self) -> impl Iterator<Item = &Input> {
        self.0.values().flat_map(|backlog| backlog.given().map(|(_, input)| input).chain(&backlog.waiting))
    }

    /// Whether the team's checkpoint has all of the table's input up to its epoch.
    pub fn is_caught_up(&self, table: TableId) -> bool {
        self.0.get(&table).is_none_or(|backlog| backlog.fed.is_empty() && backlog.waiting.is_empty())
    }

    /// Whether some table has all its input in this checkpoint, and needs only a later one to catch up.
    pub fn awaits_checkpoint(&self, after: Epoch) -> bool {
        self.0.values().any(|it| it.waiting.is_empty() && it.fed.back().is_some_and(|(epoch, _)| *epoch <= after))
    }

    /// Whether some of the table's input has yet to be given to an epoch.
    pub fn is_waiting(&self, table: TableId) -> bool {
        self.0.get(&table).is_some_and(|backlog| !backlog.waiting.is_empty())
    }

    /// Whether no more of the table's input can be held.
    pub fn is_full(&self, table: TableId) -> bool {
        self.0.get(&table).is_some_and(|backlog| backlog.waiting.len() >= WAITING_SLICES_MAX)
    }

    /// What is fed in this epoch.
    pub fn fed_in(&self, epoch: Epoch) -> impl Iterator<Item = Input> {
        self.0
            .values()
            .flat_map(Backlog::given)
            .filter(move |(at, _)| *at == epoch)
            .map(|(_, input)| Input { replayed: None, ..*input })
    }

    /// How far a stopped table has come in this epoch: to the one that sealed the first input which no earlier one was fed.
    pub fn since(&self, table: TableId, work: &Work) -> Replayed {
        let first = self.0.get(&table).and_then(|backlog| {
            let fed = backlog.fed.iter().find(|(at, _)| *at >= work.epoch);
            fed.map(|(_, input)| input).or(backlog.waiting.front())?.replayed
        });
        first.filter(|first| first.sealed < work.time).unwrap_or(date_of(work))
    }

    /// A generation of these members follows the `former` one. `replayed` are the epochs after its checkpoint.
    pub(super) fn follow<'a>(
        &mut self,
        members: &Members,
        former: &Members,
        replayed: impl Iterator<Item = &'a Work> + Clone,
    ) {
        self.0.retain(|table, _| members.has_stopped_table(*table));
        for stop in members.stopped_tables.iter().filter(|stop| stop.is_stopped()) {
            // A stop that has yet to take effect may have been brought forward. All that it has held is among those epochs.
            let is_pending = former.stopped_since.spares(ViewId(stop.table.0), members.start.next());
            let differs =
                |work: &Work| members.withholds(stop.table, work.epoch) != former.withholds(stop.table, work.epoch);
            if is_pending && replayed.clone().any(differs) {
                self.0.remove(&stop.table);
            }
            let backlog = self.0.entry(stop.table).or_insert_with(|| {
                let withheld = replayed.clone().filter(|work| members.withholds(stop.table, work.epoch));
                Backlog {
                    waiting: withheld.flat_map(|work| dated_inputs(work, stop.table)).collect(),
                    ..Backlog::default()
                }
            });
            // It has been stopped again while it was catching up, so the replay must not feed it either.
            if std::mem::replace(&mut backlog.stopped_in, stop.generation) != stop.generation {
                backlog.take_back(members.start);
            }
        }
    }

    /// The same, for a team that begins from this one's checkpoint.
    pub(super) fn fork(&self, checkpoint: Epoch) -> Held {
        let mut held = self.clone();
        held.0.values_mut().for_each(|backlog| backlog.take_back(checkpoint));
        held
    }

    /// Takes a new epoch's input to a stopped table. Call it before [`Held::feed`] for that epoch.
    pub(super) fn hold(&mut self, table: TableId, work: &Work, is_resuming: bool) {
        let Some(backlog) = self.0.get_mut(&table) else { return };
        let inputs = dated_inputs(work, table);
        if is_resuming && backlog.waiting.is_empty() {
            backlog.passed.extend(inputs.map(|input| (work.epoch, input)));
        } else {
            backlog.waiting.extend(inputs);
        }
    }

    /// Gives the next part of a table's input to this epoch. A history has a version for each epoch, so those are not mixed.
    pub(super) fn feed(&mut self, table: TableId, epoch: Epoch, has_history: bool) {
        let Some(backlog) = self.0.get_mut(&table) else { return };
        let (mut rows, mut bytes) = (0, 0);
        let first = backlog.waiting.front().and_then(|input| input.replayed);
        let may_follow = |input: &Input| !has_history || input.replayed == first;
        while let Some(input) =
            backlog.waiting.pop_front_if(|it| may_follow(it) && rows < FEED_ROWS && bytes < FEED_BYTES)
        {
            backlog.fed.push_back((epoch, Input { position: rows, ..input }));
            rows += u64::from(input.slice.rows);
            bytes += u64::from(input.slice.bytes);
        }
    }

    /// Lets go of what has been fed up to a checkpoint. A table with a history needs one more epoch to catch up, in which its
    /// rows expire that have come due since its last batch.
    pub(super) fn saved(&mut self, checkpoint: Epoch, has_history: impl Fn(TableId) -> bool) {
        for (table, backlog) in &mut self.0 {
            backlog.fed.retain(|(epoch, _)| *epoch > checkpoint || *epoch == checkpoint && has_history(*table));
            backlog.passed.retain(|(epoch, _)| *epoch > checkpoint);
        }
    }

    /// Lets go of what waits for tables that have been dropped. What has been fed stays, since an epoch never changes
    /// within a generation.
    pub(super) fn retain_tables(&mut self, exists: impl Fn(TableId) -> bool) {
        for (_, backlog) in self.0.iter_mut().filter(|(table, _)| !exists(**table)) {
            backlog.waiting.clear();
        }
    }
}

fn date_of(work: &Work) -> Replayed {
    Replayed { sealed: work.time, is_retained: true, epoch: work.original_epoch() }
}

/// An epoch's input to one table, with a note of that epoch.
fn dated_inputs(work: &Work, table: TableId) -> impl Iterator<Item = Input> {
    let replayed = Some(date_of(work));
    work.inputs.iter().filter(move |input| input.table == table).map(move |input| Input { replayed, ..*input })
}

impl Backlog {
    /// What epochs after the checkpoint have been given, in its order.
    fn given(&self) -> impl Iterator<Item = &(Epoch, Input)> {
        self.fed.iter().chain(&self.passed)
    }

    fn take_back(&mut self, checkpoint: Epoch) {
        let saved = self.fed.partition_point(|(epoch, _)| *epoch <= checkpoint);
        for (_, input) in self.fed.drain(saved..).chain(self.passed.drain(..)).rev() {
            self.waiting.push_front(input);
        }
    }
}
