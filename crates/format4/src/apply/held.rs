//! The input that is held for stopped tables.

use crate::common::*;
use crate::epochs::*;
use crate::log::*;

const FEED_BYTES: u64 = 2 << 20;
const FEED_ROWS: u64 = 64 * 1024;

impl Held {
    pub(crate) fn saved(&mut self, checkpoint: Epoch, has_history: impl Fn(TableId) -> bool) {
        for (table, backlog) in &mut self.0 {
            backlog.fed.retain(|(epoch, _)| *epoch > checkpoint || *epoch == checkpoint && has_history(*table));
            backlog.passed.retain(|(epoch, _)| *epoch > checkpoint);
        }
    }

    pub(crate) fn follow<'a>(
        &mut self,
        members: &Members,
        former: &Members,
        replayed: impl Iterator<Item = &'a Work> + Clone,
    ) {
        self.0.retain(|table, _| members.has_stopped_table(*table));
        for stop in members.stopped_tables.iter().filter(|stop| stop.is_stopped()) {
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
            if std::mem::replace(&mut backlog.stopped_in, stop.generation) != stop.generation {
                backlog.take_back(members.start);
            }
        }
    }

    pub(crate) fn fork(&self, checkpoint: Epoch) -> Held {
        let mut held = self.clone();
        held.0.values_mut().for_each(|backlog| backlog.take_back(checkpoint));
        held
    }

    pub(crate) fn retain_tables(&mut self, exists: impl Fn(TableId) -> bool) {
        for (_, backlog) in self.0.iter_mut().filter(|(table, _)| !exists(**table)) {
            backlog.waiting.clear();
        }
    }

    pub(crate) fn hold(&mut self, table: TableId, work: &Work, is_resuming: bool) {
        let Some(backlog) = self.0.get_mut(&table) else { return };
        let inputs = dated_inputs(work, table);
        if is_resuming && backlog.waiting.is_empty() {
            backlog.passed.extend(inputs.map(|input| (work.epoch, input)));
        } else {
            backlog.waiting.extend(inputs);
        }
    }

    pub(crate) fn feed(&mut self, table: TableId, epoch: Epoch, has_history: bool) {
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
}

impl Backlog {
    pub(crate) fn take_back(&mut self, checkpoint: Epoch) {
        let saved = self.fed.partition_point(|(epoch, _)| *epoch <= checkpoint);
        for (_, input) in self.fed.drain(saved..).chain(self.passed.drain(..)).rev() {
            self.waiting.push_front(input);
        }
    }
}

fn date_of(work: &Work) -> Replayed {
    Replayed { sealed: work.time, is_retained: true, epoch: work.renumbered_from.unwrap_or(work.epoch) }
}

fn dated_inputs(work: &Work, table: TableId) -> impl Iterator<Item = Input> {
    let replayed = Some(date_of(work));
    work.inputs.iter().filter(move |input| input.table == table).map(move |input| Input { replayed, ..*input })
}
