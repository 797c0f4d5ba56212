//! Imports a store in place. Each write is atomic, and the upgrade can be run again after any of them.
//!
//! 1. The rewritten objects are added. Nothing refers to them yet, so the old version still runs on the store, and
//!    collects them as garbage.
//! 2. The *fence* takes the place of the log's next entry. This is the commit. An old coordinator must create that very
//!    entry to lead, so none can acknowledge anything again, however long it was paused. If one has created it first,
//!    the upgrade fails and leaves the store to it.
//! 3. A snapshot of the converted ledger follows the fence, so no coordinator ever reads that or any earlier entry.
//! 4. The identity and then the marker are written in the new format. Only then do new nodes start.
//!
//! An old node that wakes later can't connect to a new one. What it still writes or deletes does no harm, for the same
//! reasons as with any deposed leader: the new log continues the one that it knows.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::time::Duration;

use freshet_coordinator::{Imported, PATIENCE, unless_failing};
use freshet_protocol::ObjectKey;
use freshet_protocol::version::Format;
use freshet_store::{ClusterId, Found, OpenError, Store};
use tokio::time::{sleep, timeout};

use crate::ImportError;
use crate::earlier::Earlier;
use crate::read::{self, entry_path};
use crate::rewrite::{Purpose, rewrite};

/// Unless it rests, a leader writes an entry once a second, and a standby takes over from a silent one in less than this.
const QUIET_TIME: Duration = Duration::from_secs(3);
/// What the fence holds. All attempts write the same, and convert the same ledger, so it does not matter which wins.
const FENCE: &str = "upgraded";

enum Write {
    Object(ObjectKey),
    Fence,
    Snapshot,
    Identity,
    Marker,
}

/// An upgrade that has found nothing in its way.
pub struct Upgrade {
    found: Found,
    imported: Imported,
    /// The number of the entry whose place the fence takes.
    fence: u64,
    writes: VecDeque<Write>,
}

impl Upgrade {
    /// Reads and converts the store, and writes nothing to it. Gives `None` if it is in this build's format already.
    ///
    /// `accepted` names the tables and views that are to be kept although they could give wrong rows.
    /// `cache_folder` says where a coordinator of this cluster would have its bookmark on this machine.
    pub async fn prepare(
        location: &str,
        accepted: &[String],
        cache_folder: impl FnOnce(ClusterId) -> PathBuf + Send + 'static,
    ) -> Result<Option<Upgrade>, ImportError> {
        let (found, format) = match Found::unless_failing_for(location, PATIENCE).await {
            Err(OpenError::Earlier { found, .. }) => (read::open(location, found).await?, Some(Earlier::of(found))),
            found => (found?, None),
        };
        let identity = found.identity.clone().ok_or_else(|| ImportError::NoCluster(location.to_owned()))?;
        found.check_runnable(identity).await?;
        let Some(format) = format else { return Ok(None) };
        let (store, cluster) = (&found.store, found.store.cluster_id());
        store.consult_bookmark_in(move || cache_folder(cluster)).await;
        let import = async {
            if has_leader(store, format).await {
                return Err(ImportError::Running(location.to_owned()));
            }
            rewrite(store, format, Purpose::Upgrade, accepted).await
        };
        let mut imported = unless_failing(&[&found], import).await?;
        let fence = read::place_of_fence(store, format, imported.ledger.next_entry).await;
        (imported.ledger.next_entry, imported.ledger.last_nonce) = (fence + 1, None);
        let objects = imported.rewritten_keys.iter().copied().map(Write::Object);
        let writes = objects.chain([Write::Fence, Write::Snapshot, Write::Identity, Write::Marker]).collect();
        Ok(Some(Upgrade { found, imported, fence, writes }))
    }

    /// Makes the next write, and says whether there are more.
    pub async fn write_next(&mut self) -> Result<bool, ImportError> {
        let write = self.writes.front().expect("the upgrade has not ended");
        unless_failing(&[&self.found], self.write(write)).await?;
        self.writes.pop_front();
        Ok(!self.writes.is_empty())
    }

    async fn write(&self, write: &Write) -> Result<(), ImportError> {
        let store = &self.found.store;
        match write {
            Write::Object(key) => _ = self.imported.rewritten.copy_object(*key, store).await?,
            Write::Fence => {
                if !store.create(&entry_path(self.fence), &FENCE).await || read::is_retired(store, self.fence).await {
                    return Err(ImportError::Running(self.found.location.clone()));
                }
            }
            Write::Snapshot => self.imported.ledger.create_snapshot(store).await,
            Write::Identity => self.found.upgrade_identity().await,
            Write::Marker => self.found.upgrade_marker().await,
        }
        Ok(())
    }
}

/// Whether a coordinator of the earlier format is seen to run. One that rests writes nothing, so it is called.
async fn has_leader(store: &Store, format: Earlier) -> bool {
    let last_entry = async || store.list("log").await.pop();
    let before = last_entry().await;
    let answers = async {
        let Some(leader) = read::leader(store, format).await else { return false };
        freshet_net::has_node_at(&leader.address, &store.secret(), format as Format).await
    };
    let (answered, ()) = tokio::join!(timeout(QUIET_TIME, answers), sleep(QUIET_TIME));
    answered == Ok(true) || last_entry().await != before
}
