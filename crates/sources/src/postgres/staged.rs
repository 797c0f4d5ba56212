//! Writes that are stored ahead of their batch.

use std::collections::BTreeSet;

use freshet_protocol::gateway::Write;
use freshet_store::Store;
use freshet_uplink::{Staging, UnstoredWrite};

use crate::Context;

/// Writes in segments of their own. The collector spares those while anything is being staged, so they are deleted when
/// this is dropped, unless a batch has taken the writes.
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
        let slices = self.writes.iter().flat_map(|write| &write.slices);
        let segments = BTreeSet::from_iter(slices.map(|slice| slice.extent.object));
        if !segments.is_empty()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let (store, paths) = (self.store.clone(), segments.iter().map(ToString::to_string).collect());
            runtime.spawn(async move { store.delete(paths).await });
        }
    }
}
