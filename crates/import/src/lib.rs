//! Imports a store of format 2, 3 or 4: in place, by [`Upgrade`], or into another store, by [`restore`].
//!
//! Batches and state are kept as they are, so no view is computed again, and none loses rows that have expired. Only the
//! ledger and the catalogs, pages and indexes that it refers to are written anew. All of that is first made in memory,
//! so whatever can't be carried over is refused before anything is written.
//!
//! - `read` adds up the old log, with the frozen code of its format, such as `freshet-format4`.
//! - `from_format_2` turns values of format 2 into those of format 3, and `from_format_3` those into format 4's.
//! - `convert` turns values of format 4 into live ones. Whoever changes a stored type says there what an old store gets.
//! - `doubts` refuses what could give a wrong row, unless the user accepts it.
//! - `rewrite` converts a ledger together with all that it refers to.

mod convert;
mod copies;
mod doubts;
mod earlier;
mod finite_times;
mod from_format_2;
mod from_format_3;
mod missed;
mod outdated;
mod read;
mod repeats;
mod rewrite;
#[cfg(test)]
mod samples;
mod topics;
mod tree;
mod upgrade;

use freshet_coordinator::{BackupError, Copied, Ledger, PATIENCE, restore_found, unless_failing};
use freshet_plan::Catalog;
use freshet_protocol::Timestamp;
use freshet_store::{Found, OpenError, Store, StoreError};

use earlier::Earlier;
use rewrite::{Purpose, on_deep_stack, rewrite};
pub use upgrade::Upgrade;

/// Why a store has not been imported.
#[derive(Debug, thiserror::Error)]
pub enum ImportError {
    #[error("{0} is not a cluster's store")]
    NoCluster(String),
    #[error(
        "a coordinator is still writing to {0}. Stop all nodes, and run this again. The store is still in its earlier format"
    )]
    Running(String),
    /// The store holds something that this version has no place for. The text says what to do about it.
    #[error("the store can't be imported as it is, and nothing was changed: {0}")]
    Refused(String),
    #[error("the store can't be imported, and nothing was changed. This is a bug in Freshet: {0}")]
    Mismatch(String),
    #[error(transparent)]
    Backup(#[from] BackupError),
    #[error(transparent)]
    Open(#[from] OpenError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// As [`freshet_coordinator::restore`], from a backup or a copy of any released format. That is left as it is.
/// `accepted` is as for [`Upgrade::prepare`].
pub async fn restore(from: &str, to: &str, accepted: &[String], now: Timestamp) -> Result<Copied, ImportError> {
    let skip_ids = async |ledger: &mut Ledger, store: &Store| skip_ids(ledger, store, now).await;
    match Found::unless_failing_for(from, PATIENCE).await {
        Err(OpenError::Earlier { found: format, .. }) => {
            let found = read::open(from, format).await?;
            let import = rewrite(&found.store, Earlier::of(format), Purpose::Restore, accepted);
            let imported = unless_failing(&[&found], import).await?;
            Ok(restore_found(&found, Some(&imported), to, now, skip_ids).await?)
        }
        found => Ok(restore_found(&found?, None, to, now, skip_ids).await?),
    }
}

/// Moves the counters of identity columns past the numbers that may have been given since this ledger was backed up.
async fn skip_ids(ledger: &mut Ledger, store: &Store, now: Timestamp) -> Result<(), StoreError> {
    let sealed = ledger.sealed();
    let Some(extent) = sealed.catalog.extent else { return Ok(()) };
    let (bytes, producers) = (store.read_one(extent).await?, &ledger.producers);
    let taken = |producer: &str| producers.get(producer).map_or(0, |(last, _)| *last);
    let counters = on_deep_stack(|| {
        let catalog = Catalog::decode(&bytes).map_err(|why| StoreError::unreadable("the newest catalog", why))?;
        Ok::<_, StoreError>(freshet_gateway::counters_after_restore(&catalog, now.since(sealed.time), taken))
    })?;
    ledger.producers.extend(counters.into_iter().map(|(producer, last)| (producer, (last, sealed.epoch))));
    Ok(())
}
