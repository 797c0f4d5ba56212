//! All that a cluster's members were given, so that the engines of a later version can be given the same.
//!
//! During an upgrade, workers of two versions send each other records, and both divide the same graph into stages. In a
//! replay every payload is one that the recording version sent. So the answers come out right only if this version reads
//! those records as they were meant, and expects each at the same stage.

use std::collections::BTreeMap;

use bytes::Bytes;
use freshet_protocol::engine::{Engine, Halt, Layout};
use freshet_protocol::results::Source;
use freshet_protocol::step::Step;
use freshet_protocol::work::Work;
use freshet_protocol::{Epoch, Owners, Rank, Stage, ViewId};
use serde::{Deserialize, Serialize};

use super::Local;

/// The record of a cluster that has had one generation.
#[derive(Serialize, Deserialize)]
pub struct Transcript {
    members: usize,
    owners: Owners,
    calls: Vec<(Rank, Call)>,
    /// The last epoch, and each view's rows then.
    epoch: Epoch,
    views: BTreeMap<ViewId, Bytes>,
}

/// A call of the [`Engine`] method with the same name.
#[derive(Serialize, Deserialize)]
pub(super) enum Call {
    SetCatalog(Bytes),
    Begin(Box<Work>, Vec<Bytes>),
    Resume(Epoch, Stage, Vec<Bytes>),
}

impl Local {
    /// A cluster that notes what its members are given. It must not be shaken, rebalanced or crashed.
    pub fn recording(members: usize) -> Local {
        let mut local = Local::new(members, 0);
        local.cluster.calls = Some(Vec::new());
        local
    }

    /// Ends a recording. No view may be in error or under construction.
    pub fn into_transcript(mut self) -> Transcript {
        let (epoch, catalog) = (self.log.last(), self.catalog().clone());
        let materialized = catalog.views.iter().filter(|(_, view)| view.materialized.is_some() && view.index.is_none());
        let rows = |(id, _): (&ViewId, _)| (*id, self.rows_as_bytes(*id, epoch).expect("the view can be read"));
        let views = materialized.map(rows).collect();
        let calls = self.cluster.calls.expect("it is recording");
        Transcript { members: self.cluster.engines.len(), owners: self.cluster.owners, calls, epoch, views }
    }

    fn rows_as_bytes(&mut self, view: ViewId, epoch: Epoch) -> Option<Bytes> {
        self.contents(Source::View(view), epoch).ok().map(|rows| rows.into_bytes())
    }
}

impl Transcript {
    /// Gives it all to new engines, and returns the views whose rows then differ from the recorded ones.
    pub fn replay(self) -> Result<Vec<ViewId>, Halt> {
        let mut local = Local::new(self.members, 0);
        for (engine, me) in local.cluster.engines.iter_mut().zip((0..).map(Rank)) {
            let (members, owners) = (self.members, self.owners.clone());
            let (checkpoint, stopped, stopped_tables, built) = Default::default();
            let stopped_since = Default::default();
            engine.restart(
                Layout {
                    me,
                    members,
                    owners,
                    checkpoint,
                    stopped_since,
                    stopped,
                    stopped_tables,
                    is_frugal: false,
                    forked_for: Vec::new(),
                    built,
                },
                &[],
            );
        }
        for (rank, call) in self.calls {
            let engine = &mut local.cluster.engines[rank.index()];
            match call {
                Call::SetCatalog(catalog) => engine.set_catalog(catalog)?,
                Call::Begin(work, slices) => drop(engine.begin(&work, Step::first_of(work.epoch), slices)?),
                Call::Resume(epoch, stage, payloads) => drop(engine.resume(epoch, stage, payloads)?),
            }
        }
        let differs = |(view, rows): &(ViewId, Bytes)| local.rows_as_bytes(*view, self.epoch).as_ref() != Some(rows);
        Ok(self.views.into_iter().filter(differs).map(|(view, _)| view).collect())
    }
}
