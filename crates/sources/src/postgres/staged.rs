//! Writes that are stored ahead of their batch.

use freshet_protocol::gateway::Write;
use freshet_store::Store;
use freshet_uplink::{Staging, UnstoredWrite};

use crate::Context;

/// Writes in a segment of their own. The collector spares such a segment for hours, so it is deleted when this is
/// dropped, unless a batch has taken the writes.
pub(super) struct Staged {
    store: Store,
    writes: Vec<Write>,
    _staging: Staging,
}

impl Staged {
    pub async fn new(context: &Context, writes: Vec<UnstoredWrite>) -> freshet_gateway::Result<Staged> {
        let uplink = context.gateway.uplink.clone();
        // The task outlives a caller that is cancelled, so that what it has stored is deleted too.
        let stage = async move {
            Staged { _staging: uplink.staging(), writes: uplink.stage(writes).await, store: uplink.store().clone() }
        };
        tokio::spawn(stage).await.map_err(freshet_gateway::Error::internal)
    }

    /// The writes, for a batch that is about to be offered. The log may refer to the segment from then on.
    pub fn into_writes(mut self) -> Vec<Write> {
        std::mem::take(&mut self.writes)
    }
}

impl Drop for Staged {
    fn drop(&mut self) {
        if let Some(slice) = self.writes.iter().flat_map(|write| &write.slices).next()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let (store, path) = (self.store.clone(), slice.extent.object.to_string());
            runtime.spawn(async move { store.delete(vec![path]).await });
        }
    }
}
