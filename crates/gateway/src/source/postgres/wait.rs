//! Makes DDL wait for the copies that it causes, so that its client's next query finds the rows.

use std::time::Duration;

use freshet_plan::Catalog;
use freshet_protocol::{Epoch, TableId};
use tokio::time::{sleep, timeout};

use super::inspect::copied_columns;
use super::slot::Slot;
use crate::Gateway;
use crate::source::Context;

/// After this long the statement is answered anyway. The copy continues.
const COPY_WAIT_MAX: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Gateway {
    /// Waits until each table that follows PostgreSQL, and is new or has gained columns since `before`, has its rows or
    /// a problem.
    /// Returns an epoch that has those rows, or `None` if there was nothing to wait for.
    pub(crate) async fn wait_for_copies(&self, before: &Catalog) -> Option<Epoch> {
        let version = self.delivery.catalogs().newest().await.ok()?;
        let after = &version.catalog;
        let width = |catalog: &Catalog, id| catalog.tables.get(id).map(|table| table.live_columns().count());
        let copies =
            after.sources.keys().filter(|id| after.followed(**id).is_some() && width(before, id) != width(after, id));
        let copies: Vec<TableId> = copies.copied().collect();
        let context = Context { gateway: self.clone(), secrets: None, problems: Default::default() };
        let wait = async {
            for &id in &copies {
                while !is_settled(&context, id).await.unwrap_or(false) {
                    sleep(POLL_INTERVAL).await;
                }
            }
        };
        _ = timeout(COPY_WAIT_MAX, wait).await;
        self.uplink.cluster().sealed_epoch().filter(|_| !copies.is_empty())
    }
}

async fn is_settled(context: &Context, id: TableId) -> crate::Result<bool> {
    let version = context.gateway.delivery.catalogs().newest().await?;
    let (Some(table), Some(source)) = (version.catalog.tables.get(&id), version.catalog.followed(id)) else {
        return Ok(true);
    };
    let quoted = format!("\"{}\"", table.name);
    if context.gateway.problems_of_sources().iter().any(|problem| problem.contains(&quoted)) {
        return Ok(true);
    }
    let mark = context.position(&Slot::of(context, &source.database).copy_mark(id)).await?;
    Ok(copied_columns(mark) == table.live_columns().count())
}
