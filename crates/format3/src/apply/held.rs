//! The input that is held for stopped tables.

use crate::common::*;
use crate::epochs::*;
use crate::log::*;

const FEED_BYTES: u64 = 2 << 20;
const FEED_ROWS: u64 = 64 * 1024;

impl Held {
    pub(crate) fn saved(&mut self, checkpoint: Epoch) {
        for backlog in self.0.values_mut() {
            backlog.fed.retain(|(epoch, _)| *epoch > checkpoint);
            backlog.passed.retain(|(epoch, _)| *epoch > checkpoint);
        }
    }

    pub(crate) fn follow<'a>(&mut self, stops: &[StoppedTable], replayed: impl Iterator<Item = &'a Work> + Clone) {
        self.0.retain(|table, _| stops.iter().any(|stop| stop.table == *table && stop.is_stopped()));
        for stop in stops.iter().filter(|stop| stop.is_stopped()) {
            let backlog = self.0.entry(stop.table).or_insert_with(|| {
                let inputs = replayed.clone().flat_map(|work| &work.inputs).filter(|input| input.table == stop.table);
                Backlog { waiting: inputs.copied().collect(), ..Backlog::default() }
            });
            if std::mem::replace(&mut backlog.stopped_in, stop.generation) != stop.generation {
                backlog.take_back();
            }
        }
    }

    pub(crate) fn fork(&self) -> Held {
        let mut held = self.clone();
        held.0.values_mut().for_each(Backlog::take_back);
        held
    }

    pub(crate) fn retain_tables(&mut self, exists: impl Fn(TableId) -> bool) {
        for (_, backlog) in self.0.iter_mut().filter(|(table, _)| !exists(**table)) {
            backlog.waiting.clear();
        }
    }

    pub(crate) fn hold(&mut self, table: TableId, work: &Work, is_resuming: bool) {
        let Some(backlog) = self.0.get_mut(&table) else { return };
        let inputs = work.inputs.iter().filter(|input| input.table == table);
        if is_resuming && backlog.waiting.is_empty() {
            backlog.passed.extend(inputs.map(|input| (work.epoch, *input)));
        } else {
            backlog.waiting.extend(inputs);
        }
    }

    pub(crate) fn feed(&mut self, table: TableId, epoch: Epoch) {
        let Some(backlog) = self.0.get_mut(&table) else { return };
        let (mut rows, mut bytes) = (0, 0);
        while let Some(input) = backlog.waiting.pop_front_if(|_| rows < FEED_ROWS && bytes < FEED_BYTES) {
            backlog.fed.push_back((epoch, Input { position: rows, ..input }));
            rows += u64::from(input.slice.rows);
            bytes += u64::from(input.slice.bytes);
        }
    }
}

impl Backlog {
    pub(crate) fn take_back(&mut self) {
        for (_, input) in self.fed.drain(..).chain(self.passed.drain(..)).rev() {
            self.waiting.push_front(input);
        }
    }
}
