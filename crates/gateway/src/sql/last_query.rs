//! The query that ends a request to `/v1/sql` whose transaction has changes.
//!
//! If it fails it must undo them, so it runs to its end before the commit. But the reply has one epoch, from which a client
//! both reads its writes and follows its rows. So the query runs once more, at the epoch of the commit.

use std::collections::BTreeMap;

use freshet_plan::Relation;
use freshet_protocol::results::Source;
use freshet_sql::{Command, Statement};

use super::buffer::Overlay;
use super::select::sources;
use super::{Rows, Session};
use crate::Result;

impl Session {
    /// Commits the transaction whose last statement has begun to give these `rows`. Returns the rows for the reply.
    pub(super) async fn commit_after(&mut self, query: &Statement, mut rows: Rows) -> Result<Rows> {
        let before = self.schema(&self.start()?, true).await?;
        let bound = self.rehearse(&before, [query.clone()].into()).await?;
        let reads_rows = matches!(&bound[0], Command::Select(select) if !sources(&select.plan).is_empty());
        if !reads_rows || self.settings.is_repeatable_read() {
            rows.find_all().await?;
            self.commit().await?;
            rows.epoch = self.min_epoch;
            return Ok(rows);
        }
        while rows.next().await?.is_some() {}
        drop(rows);
        let mut written = self.transaction.tables.clone();
        written.retain(|id, _| before.catalog().tables.get(id).is_some_and(|table| table.key.is_some()));
        self.commit_keeping_settings().await?;

        let (running, epoch) = (self.start()?, self.min_epoch);
        let after = self.schema(&running, true).await?;
        let Command::Select(select) = self.rehearse(&after, [query.clone()].into()).await?.remove(0) else {
            unreachable!("it is still a query")
        };
        // It sees its own row of a key even if another write has replaced that within the epoch.
        let catalog = after.catalog();
        let written = BTreeMap::from_iter(written.into_iter().filter_map(|(id, writes)| {
            let own = &before.catalog().tables[&id];
            let Relation::Table(id) = after.stored.find(&own.name)? else { return None };
            let table = &catalog.tables[&id];
            ((&table.columns, &table.key) == (&own.columns, &own.key)).then_some((id, writes))
        }));
        let overlays = Overlay::all(&select.plan, catalog, catalog, &written, self.present());
        // A view's team may have skipped the epoch.
        let reads_view = sources(&select.plan).iter().any(|(source, _)| matches!(source, Source::View(_)));
        let pinned = self.sealed_at(epoch).filter(|at| !reads_view && at.catalog.version == catalog.version);
        running.select(&after.stored, (select, overlays), epoch, pinned, None).await
    }
}
