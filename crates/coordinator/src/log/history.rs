//! Old epochs' inputs, which only a build or an ad-hoc query reads again. They are kept in pages in the store, so that the ledger stays
//! small however long the history is.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use freshet_protocol::gateway::Retained;
use freshet_protocol::work::{Page, PastEpoch, Work};
use freshet_protocol::{Epoch, Extent, Kind, TableId, Timestamp};
use freshet_store::{Block, Store};
use serde::{Deserialize, Serialize};

use super::{Census, Ledger};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PageRef {
    pub extent: Extent,
    /// Its first epoch, and that epoch's time.
    pub first: Epoch,
    pub first_time: Timestamp,
    /// Its last epoch, and that epoch's time.
    pub last: Epoch,
    pub time: Timestamp,
    pub rows: Vec<(TableId, u64)>,
    /// The segments that it refers to were born in these epochs.
    pub born: Range<Epoch>,
    pub census: Census,
}

impl PageRef {
    /// Stores a page that stands for this span of epochs, each given with its time.
    pub(super) async fn write(
        store: &Store,
        now: Epoch,
        page: &Page,
        span: RangeInclusive<(Epoch, Timestamp)>,
    ) -> PageRef {
        let ((first, first_time), (last, time)) = span.into_inner();
        let (inputs, mut rows) = (|| page.iter().flat_map(|past| &past.inputs), BTreeMap::new());
        inputs().for_each(|input| *rows.entry(input.table).or_default() += u64::from(input.slice.rows));
        let births = || inputs().map(|input| input.slice.extent.object.born);
        let born = births().min().unwrap_or_default()..births().max().map(Epoch::next).unwrap_or_default();
        let mut object = store.object(Kind::History, now);
        let extent = object.push(Block::of(page));
        store.put(object).await;
        PageRef {
            extent,
            first,
            first_time,
            last,
            time,
            rows: rows.into_iter().collect(),
            born,
            census: Census::of(page),
        }
    }
}

impl Ledger {
    /// Takes the inputs that nobody will read again out of a page.
    pub(super) fn drop_expired(&self, page: &mut Page) {
        page.retain_mut(|past| {
            past.inputs.retain(|input| self.retains(input.table, past.time));
            !past.inputs.is_empty()
        });
    }

    /// Whether the page begins where the last one ended. One that was made before the last was logged does not.
    pub fn is_next_page(&self, page: &PageRef) -> bool {
        self.epochs.front().is_some_and(|oldest| oldest.epoch == page.first)
    }

    /// Whether a build that begins at `now` is certain to be fed every row that the table has got so far, or every
    /// version that its history has had.
    pub fn is_whole_at(&self, id: TableId, now: Timestamp) -> bool {
        let Some(table) = self.tables.get(&id) else { return true };
        if let Some(has_all) = table.has_all_versions(now, &self.leaps) {
            return has_all;
        }
        let stays = |time| table.retains(time, now, &self.leaps);
        let of_pages = self.pages.iter().filter(|page| stays(page.first_time)).flat_map(|page| &page.rows).copied();
        let recent = self.epochs.iter().filter(|work| stays(work.time)).flat_map(|work| &work.inputs);
        let staying = of_pages.chain(recent.map(|input| (input.table, input.slice.rows.into())));
        staying.filter(|(table, _)| *table == id).map(|(_, rows)| rows).sum::<u64>() >= table.rows
    }

    /// Whether an epoch at this time might end the retention of a row that the newest epoch still has.
    pub fn has_expiry_by(&self, time: Timestamp) -> bool {
        let sealed = self.sealed().time;
        let expires = |table: &TableId, oldest, newest| {
            let table = self.tables.get(table);
            table.is_some_and(|it| it.retains(newest, sealed, &self.leaps) && !it.retains(oldest, time, &self.leaps))
        };
        self.pages.iter().any(|page| page.rows.iter().any(|(table, _)| expires(table, page.first_time, page.time)))
            || self
                .epochs
                .iter()
                .any(|work| work.inputs.iter().any(|input| expires(&input.table, work.time, work.time)))
    }

    /// Where the inputs are that a table retains now. `None` if there is no such table.
    pub fn retained(&self, id: TableId) -> Option<Retained> {
        let (table, sealed) = (self.tables.get(&id)?, self.sealed());
        let expired = table.expired_at(sealed.time, &self.leaps);
        let pages = self
            .pages
            .iter()
            .filter(|page| Some(page.time) > expired && page.rows.iter().any(|(table, _)| *table == id));
        let own_inputs = |work: &Arc<Work>| {
            let inputs: Vec<_> = work.inputs.iter().filter(|input| input.table == id).copied().collect();
            (!inputs.is_empty()).then_some(PastEpoch { epoch: work.epoch, time: work.time, inputs })
        };
        let recent: Vec<_> = self.epochs.iter().filter_map(own_inputs).collect();
        let (pages, is_whole) =
            (pages.map(|page| page.extent).collect(), self.is_whole_at(id, sealed.time + Retained::WHOLE_FOR));
        Some(Retained { upto: sealed.epoch, expired, is_whole, pages, recent })
    }
}

/// Stores the retained inputs of the ledger's epochs up to the oldest checkpoint, if there are at least so many epochs.
pub async fn write_page(store: &Store, ledger: &Ledger, epochs_min: u64) -> Option<PageRef> {
    let checkpoint = ledger.oldest_checkpoint();
    let past = ledger.epochs.iter().take_while(|work| work.epoch <= checkpoint);
    let mut page: Page = past.map(|work| PastEpoch::from(&**work)).collect();
    let (last, time) = page.last().filter(|_| page.len() as u64 >= epochs_min).map(|past| (past.epoch, past.time))?;
    let span = (page[0].epoch, page[0].time)..=(last, time);
    ledger.drop_expired(&mut page);
    Some(PageRef::write(store, ledger.sealed().epoch, &page, span).await)
}
