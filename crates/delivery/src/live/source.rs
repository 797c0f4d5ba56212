//! Gets what a live query needs of the relation that it reads: its rows at some epoch, and its epochs since another.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use freshet_live::Probe;
use freshet_protocol::results::{Failure, OnError, ViewError};
use freshet_protocol::{Epoch, TeamId, Timestamp};
use freshet_rows::lookup::{Collected, Lookup};
use freshet_uplink::Unread;
use futures::future::Either;

use super::LiveQuery;
use super::arrangements::SharedArrangement;
use super::instance::Halt;
use crate::Deferred;
use crate::delta::Filter;
use crate::ring::Coverage;

/// One epoch of the source.
pub(super) struct SourceEpoch {
    pub epoch: Epoch,
    /// Empty if nothing changed.
    pub changes: Bytes,
    /// It stands for them if only the workers have them.
    pub deferred: Option<Deferred>,
    pub arrangement: Option<Arc<SharedArrangement>>,
    pub error: Option<Arc<ViewError>>,
    pub skipped_by: Option<TeamId>,
}

impl SourceEpoch {
    pub fn of(epoch: Epoch, changes: Bytes) -> SourceEpoch {
        SourceEpoch { epoch, changes, deferred: None, arrangement: None, error: None, skipped_by: None }
    }
}

impl LiveQuery {
    /// The source's error as the subscribers may see it. Its value may be of a row that is hidden from them.
    pub(super) fn shown(&self, error: &Arc<ViewError>) -> Arc<ViewError> {
        if self.identity.0.row_filter.is_some() { error.without_value().into() } else { error.clone() }
    }

    /// The source's epoch `after`, without its changes, and its epochs from there up to `upto`. They are recalled if need be.
    pub(super) async fn source_epochs(
        &self,
        after: Epoch,
        upto: Epoch,
        probe: &Probe,
    ) -> Result<(SourceEpoch, Vec<SourceEpoch>), Halt> {
        let first = SourceEpoch::of(after, Bytes::new());
        loop {
            let news = {
                let state = &mut *self.source.state();
                if let Some(end) = state.ring.end().filter(|end| end.last < upto) {
                    return Err(Halt::Ended(end.failure.clone()));
                }
                match state.ring.coverage(after) {
                    _ if after == upto => return Ok((first, Vec::new())),
                    Coverage::Lost => return Err(Halt::Lost),
                    // The source has a backlog, so the workers have newer rows than its ring has changes.
                    _ if state.ring.head() < upto => Either::Left(self.shared.visible.subscribe()),
                    Coverage::Missing => {
                        self.shared.recall.want_changes(&self.source, state, after);
                        Either::Right(self.source.recalled.subscribe())
                    }
                    Coverage::Held => {
                        let (mut deferred, mut from) = (BTreeMap::new(), after);
                        while let Some(epoch) = state.ring.first_unheld(from, upto) {
                            let part = Deferred::new(&self.shared, &self.source, state, epoch, &Filter::default());
                            deferred.insert(epoch, part.for_live_query());
                            from = epoch;
                        }
                        let (ring, arrangements) = (&state.ring, &mut state.arrangements);
                        let mut changed = ring.held_between(after, upto).peekable();
                        let epochs = (after.0 + 1..=upto.0).map(Epoch).map(|epoch| {
                            let changes = changed.next_if(|(at, _)| *at == epoch).map(|(_, rows)| rows.clone());
                            let (changes, memory) = (changes.unwrap_or_default(), &self.shared.memory.main);
                            let arrangement =
                                probe.key().and_then(|key| arrangements.get(key, epoch, changes.len(), memory));
                            SourceEpoch {
                                epoch,
                                changes,
                                deferred: deferred.remove(&epoch),
                                arrangement,
                                error: ring.error_at(epoch).map(|error| self.shown(error)),
                                skipped_by: ring.skipped_by(epoch).cloned(),
                            }
                        });
                        let error = ring.error_at(after).map(|error| self.shown(error));
                        let first = SourceEpoch { error, skipped_by: ring.skipped_by(after).cloned(), ..first };
                        return Ok((first, epochs.collect()));
                    }
                }
            };
            match news {
                Either::Left(mut published) => published.changed().await.ok(),
                Either::Right(mut recalled) => recalled.changed().await.ok(),
            };
        }
    }

    /// The lookup's rows, or the source's error, at some epoch from `least` on.
    pub(super) async fn read(
        &self,
        lookup: &Lookup,
        mut least: Epoch,
        on_error: OnError,
    ) -> Result<(Epoch, Result<Collected, ViewError>), Halt> {
        let (definition, defined_in) = &*self.identity;
        loop {
            let route = {
                let state = self.source.state();
                state.ring.end().map_or(Ok(state.route.clone()), |end| Err(Halt::Ended(end.failure.clone())))?
            };
            let (source, teams) = (std::slice::from_ref(&self.source), route.teams().collect::<Vec<_>>());
            let readable = self.shared.until_readable(std::slice::from_ref(&route), least);
            let Some(at) = self.shared.recall.unless_rerouted(source, &teams, readable).await else { continue };
            let Ok(version) = self.shared.catalogs.newest().await else { continue };
            // Its rows may look different by now. The subscribers plan again when they see the query end.
            if version.catalog.defined_in(definition.source.into()) != *defined_in {
                return Err(Halt::Ended(Failure::dropped(self.source.id)));
            }
            let asked = self.query.for_workers(lookup);
            let wanted = (&*asked, &self.query.visible);
            let find = async {
                match self.shared.look_up(&version, definition.source, wanted, at.clone(), Some(&route), on_error).await
                {
                    Some((epoch, Ok(found))) => (epoch, Ok(Box::pin(self.without_hidden_rows(lookup, found)).await)),
                    Some(found) => found,
                    None => self.shared.scan(self, route, lookup, at.epoch, on_error).await,
                }
            };
            let Some(found) = self.shared.recall.unless_rerouted(source, &teams, find).await else { continue };
            match found {
                (epoch, Ok(found)) => return Ok((epoch, Ok(found))),
                (epoch, Err(Unread::InError(error))) => return Ok((epoch, Err(error))),
                (_, Err(Unread::Failed(failure))) => return Err(Halt::Ended(failure)),
                (epoch, Err(Unread::TooOld)) => least = epoch.next(),
            }
        }
    }

    /// The value of `now()` at an epoch.
    pub(super) fn time_of(&self, epoch: Epoch) -> Timestamp {
        let sealed = self.query.follows_time.then(|| self.shared.uplink.cluster().at_or_before(epoch));
        sealed.flatten().map_or(Timestamp(0), |sealed| sealed.time)
    }
}
