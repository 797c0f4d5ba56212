//! The methods of plain values that the ledger uses, where format 3 lacks them.

use crate::common::*;
use crate::epochs::*;
use crate::log::*;

const DISOWNED_EPOCHS_KEPT: u64 = 130 * 500;

impl Members {
    pub(crate) fn vacated(&self) -> Members {
        let Members { stopped, stopped_since, stopped_tables, is_frugal, .. } = self.clone();
        Members { stopped, stopped_since, stopped_tables, is_frugal, ..Members::default() }
    }

    pub(crate) fn has_stopped(&self, view: ViewId) -> bool {
        self.stopped.binary_search_by_key(&view, |failure| failure.view).is_ok()
    }

    pub(crate) fn withholds(&self, table: TableId, epoch: Epoch) -> bool {
        self.has_stopped_table(table) && !self.stopped_since.spares(ViewId(table.0), epoch)
    }

    pub(crate) fn has_stopped_table(&self, table: TableId) -> bool {
        self.stopped_tables.iter().any(|stop| stop.table == table && stop.is_stopped())
    }
}

impl StoppedSince {
    pub(crate) fn spares(&self, stopped: ViewId, epoch: Epoch) -> bool {
        self.0.get(&stopped).is_some_and(|onset| epoch < onset.epoch)
    }

    pub(crate) fn add(&mut self, views: &[Failure], before: &[Failure], stuck: CatalogVersion) {
        self.0.extend(views.iter().map(|stop| (stop.view, Onset { catalog: stuck, epoch: Epoch(0) })));
        let again = before.iter().filter(|earlier| views.iter().any(|stop| stop.view == earlier.view));
        again.for_each(|stop| self.hold_throughout(stop.view));
    }

    pub(crate) fn defer(&mut self, stopped: ViewId, onset: Onset) {
        self.0.insert(stopped, onset);
    }

    pub(crate) fn hold_throughout(&mut self, stopped: ViewId) {
        self.0.remove(&stopped);
    }

    pub(crate) fn bring_forward(&mut self, stopped: ViewId, latest: Onset) {
        if let Some(onset) = self.0.get_mut(&stopped) {
            *onset = Onset { catalog: onset.catalog.min(latest.catalog), epoch: onset.epoch.min(latest.epoch) };
        }
    }

    pub(crate) fn of_tables(&self, tables: &[StoppedTable]) -> StoppedSince {
        let ids = tables.iter().map(|stop| ViewId(stop.table.0));
        StoppedSince(ids.filter_map(|id| Some((id, *self.0.get(&id)?))).collect())
    }
}

impl Disowned {
    pub(crate) fn add(&mut self, more: &Disowned) {
        self.0.extend(&more.0);
        self.0 = self.0.split_off(&(self.horizon(), Doubt::Everything));
    }

    pub(crate) fn horizon(&self) -> Epoch {
        Epoch(self.0.last().map_or(0, |(newest, _)| newest.0.saturating_sub(DISOWNED_EPOCHS_KEPT)))
    }
}
