//! Takes a subscriber through a swap of schemas, or to new row filters, with one delta in place of a snapshot.
//!
//! The views and queries that she has followed are still running. So the rows that she holds are their rows at a
//! later epoch, less their changes since. Her delta is the new views' rows at that epoch, less the rows that she holds.
//! Whatever stands in the way of this, she gets a snapshot instead.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_protocol::Epoch;
use freshet_protocol::gateway::Sealed;
use freshet_rows::Changes;
use tokio::time::Instant;

use super::{Followed, Position, Step, Subscription};
use crate::{Body, Delta, Shared, Snapshot, compute};

/// The longest that a subscriber waits for her delta before she gets a snapshot.
const WAIT_MAX: Duration = Duration::from_secs(5);
/// Sorting rows and netting them takes up to this many times their bytes.
const WORKING_FACTOR: usize = 4;

pub(super) struct Handover {
    /// A cursor over all that she has followed.
    before: Subscription,
    /// Cursors over the views and queries that the swap has replaced, and over their replacements in the same order.
    leaving: Subscription,
    arriving: Subscription,
    /// The epoch for which rows are being read.
    target: Option<Sealed>,
    began: Instant,
}

impl Handover {
    /// `None` if a delta can't lead from the one to the other, since columns or keys differ.
    pub fn new(shared: &Arc<Shared>, old: &[Followed], new: &[Followed], held: Epoch) -> Option<Box<Handover>> {
        let is_alike = |(old, new): (&Followed, &Followed)| {
            let (before, after) = (&old.output().shape, &new.output().shape);
            (&old.name, &before.columns, &before.types, &before.key)
                == (&new.name, &after.columns, &after.types, &after.key)
                && before.codec.fields().len() == after.codec.fields().len()
        };
        if old.len() != new.len() || !old.iter().zip(new).all(is_alike) {
            return None;
        }
        let replaced = old.iter().zip(new).filter(|(old, new)| !Arc::ptr_eq(old.output(), new.output()));
        let (leaving, arriving) = replaced.map(|(old, new)| (old.clone(), new.clone())).unzip();
        let [before, leaving, arriving] = [old.to_vec(), leaving, arriving].map(|followed| {
            let mut cursor = Subscription::new(shared.clone(), followed.into(), None, None, Duration::ZERO);
            cursor.position = Position::Holding(held);
            cursor
        });
        Some(Handover { before, leaving, arriving, target: None, began: Instant::now() }.into())
    }

    /// `shown` is an epoch at which the new views have their names, if there is one yet. `None` if she needs a snapshot.
    pub async fn step(&mut self, held: Epoch, shown: Option<Sealed>) -> Option<Step> {
        if self.began.elapsed() > WAIT_MAX {
            return None;
        }
        self.target = self.target.take().or(shown).filter(|at| at.epoch > held);
        let Some(at) = self.target.clone().filter(|at| self.before.shown().epoch >= at.epoch) else {
            return Some(Step::Idle);
        };
        let steps = [
            self.before.advance(held, at.epoch).await,
            self.leaving.snapshot_at(held, at.clone()).await.ok()?,
            self.arriving.snapshot_at(held, at.clone()).await.ok()?,
        ];
        let [changes, old, new] = match steps {
            [Step::Say(upto, changes), Step::Say(_, old), Step::Say(_, new)] => {
                (upto == at.epoch).then_some([changes, old, new])?
            }
            [Step::Again, ..] => return None,
            [Step::Lacking(recalled), ..] | [_, Step::Lacking(recalled), _] | [.., Step::Lacking(recalled)] => {
                return Some(Step::Lacking(recalled));
            }
            _ => {
                self.target = None;
                return Some(Step::Idle);
            }
        };
        let mut changes = match changes {
            Body::Progress => Vec::new(),
            Body::Delta { deltas, errors, .. } if errors.is_empty() => Vec::from(deltas),
            _ => return None,
        };
        let rows = |body| match body {
            Body::Snapshot { snapshots, errors } if errors.is_empty() => Some(snapshots),
            _ => None,
        };
        for ((name, old), (_, new)) in rows(old)?.into_iter().zip(rows(new)?) {
            let since = changes.extract_if(.., |(changed, _)| *changed == name).next().map(|(_, delta)| delta);
            let Ok(delta) = difference(&self.before.shared, old, since, new).await else { return Some(Step::Idle) };
            changes.extend(delta.map(|delta| (name, delta)));
        }
        let body = match changes.is_empty() {
            true => Body::Progress,
            false => Body::Delta {
                after: self.before.public(held),
                deltas: changes.into(),
                deferred: [].into(),
                errors: Vec::new(),
            },
        };
        Some(Step::Say(at.epoch, body))
    }
}

/// What leads to the rows of `new` from the rows that `old` had before the changes `since`. It fails for lack of memory.
async fn difference(
    shared: &Shared,
    old: Snapshot,
    since: Option<Arc<Delta>>,
    new: Snapshot,
) -> Result<Option<Arc<Delta>>, freshet_limits::Exhausted> {
    let added = new.parts().chain(since.map(|delta| delta.changes.clone())).map(|part| (part, 1));
    let parts: Vec<(Bytes, i64)> = added.chain(old.parts().map(|part| (part, -1))).collect();
    let (bytes, mut memory) = (parts.iter().map(|(part, _)| part.len()).sum(), shared.memory.main.claim());
    memory.resize(WORKING_FACTOR * bytes)?;
    let net = move || {
        Changes::net(
            parts.iter().flat_map(|(part, sign)| Changes::read(part).map(move |(row, count)| (row, sign * count))),
        )
    };
    let net = compute(bytes, net).await.into_bytes();
    memory.force(net.len());
    Ok(if net.is_empty() { None } else { Delta::lean(&new.shape, net, memory).visible().await })
}
