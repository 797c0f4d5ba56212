//! Reads an epoch's input while the leader is still writing that epoch into the log.
//!
//! Nothing depends on it. If the epoch comes with other slices, or the read fails, they are read in the usual way.

use bytes::Bytes;
use freshet_protocol::Extent;
use freshet_store::Store;
use futures::FutureExt;
use tokio::sync::oneshot;

/// Dropping it ends the read.
pub struct EarlyRead {
    slices: Vec<Extent>,
    blocks: oneshot::Receiver<Vec<Bytes>>,
}

impl EarlyRead {
    /// It gets on only while the future is polled.
    pub fn begin(store: Store, slices: Vec<Extent>) -> (EarlyRead, impl Future<Output = ()> + Send) {
        let (extents, (mut sender, blocks)) = (slices.clone(), oneshot::channel());
        let progress = async move {
            tokio::select! {
                biased;
                () = sender.closed() => {}
                read = store.read(&extents) => drop(read.map(|blocks| sender.send(blocks))),
            }
        };
        (EarlyRead { slices, blocks }, progress)
    }

    /// The blocks of these slices, if it is a read of exactly those, and succeeds.
    pub fn into_read_of(self, slices: &[Extent]) -> Option<impl Future<Output = Option<Vec<Bytes>>> + use<>> {
        (self.slices == slices).then(|| self.blocks.map(Result::ok))
    }
}
