//! Passes a view's rows from the workers to one subscriber a page at a time, if the gateway can't hold them all.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_limits::Claim;
use freshet_protocol::Epoch;
use freshet_protocol::results::{Question, Source};
use freshet_rows::Changes;
use freshet_uplink::{Contents, Uplink};
use futures::future::{join, join_all};
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use crate::channel::Channel;
use crate::delta::Filter;
use crate::{Shape, Shared};

/// How many subscribers' pages may be on their way at once. Their size is known only when they have come, and with
/// wide rows one subscriber's take all that the budget may be overdrawn by.
pub(crate) const READS_MAX: usize = 1;
const PAGE_WAIT_MAX: Duration = Duration::from_secs(30);
/// How often the workers are asked to keep the epoch readable.
const KEEP_INTERVAL: Duration = Duration::from_secs(1);
/// A client that has stalled must not have it kept for good.
const KEEP_MAX: Duration = Duration::from_secs(600);

/// The subscriber must lose her connection, so that she resumes from the last message that she got whole.
#[derive(Debug, thiserror::Error)]
#[error("the rest of the snapshot can't be had any more")]
pub struct CutShort;

pub(crate) struct Relay {
    shared: Arc<Shared>,
    contents: Contents,
    filter: Filter,
    /// For the pages that were given last.
    memory: Claim,
    keeper: AbortHandle,
}

impl Relay {
    pub fn open(shared: &Arc<Shared>, channel: &Channel, epoch: Epoch, filter: &Filter) -> Relay {
        let route = channel.state().route.clone();
        let pools = route.pools().map(|pool| shared.uplink.among([pool])).collect();
        Relay {
            shared: shared.clone(),
            contents: shared.uplink.among(route.pools()).contents(Source::View(channel.id), epoch),
            filter: filter.clone(),
            memory: shared.memory.main.claim(),
            keeper: tokio::spawn(timeout(KEEP_MAX, keep(pools, epoch))).abort_handle(),
        }
    }

    /// The next pages, with the rows that pass the filter, or `None` after the last. It is safe to cancel.
    pub async fn next(&mut self, shape: &Shape) -> Result<Option<Vec<Bytes>>, CutShort> {
        self.memory.force(0);
        let read = async {
            let _turn = self.shared.relayed_reads.acquire().await;
            self.shared.memory.grow_for_view(&mut self.memory, 1).await.then_some(())?;
            self.contents.next().await.ok()
        };
        let Some(mut pages) = timeout(PAGE_WAIT_MAX, read).await.ok().flatten().ok_or(CutShort)? else {
            return Ok(None);
        };
        if !self.filter.columns.is_empty() {
            let passing =
                |page: &Bytes| shape.divide(Changes::read(page), &self.filter.columns).remove(&self.filter.values);
            pages = pages.iter().filter_map(passing).map(Changes::into_bytes).collect();
        }
        self.memory.force(pages.iter().map(Bytes::len).sum());
        Ok(Some(pages))
    }
}

async fn keep(pools: Vec<Uplink>, epoch: Epoch) {
    loop {
        let asked = join_all(pools.iter().map(|pool| pool.ask(Question::Keep { epoch })));
        _ = join(timeout(KEEP_INTERVAL, asked), sleep(KEEP_INTERVAL)).await;
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.keeper.abort();
    }
}
