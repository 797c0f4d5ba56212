//! Which rows are past their table's retention or history: the planner needs to know, and a replacement that would drop
//! them is refused.
//!
//! A change of the catalog can't wait for the coordinator, who knows whether there are such rows. So it fails with
//! [`LACKS_RETENTIONS`], and is made again once the answers are here.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use freshet_plan::{Catalog, Coverage};
use freshet_protocol::gateway::Retained;
use freshet_protocol::status::Status;
use freshet_protocol::{Epoch, TableId};
use freshet_sql::Condition;
use freshet_uplink::Uplink;
use tokio::time::Instant;

use crate::{Error, Kind, Result};

/// No client sees this code.
pub(super) const LACKS_RETENTIONS: &str = "lacks_retentions";

/// The tables that one request needs to know about. For each, whether it had all its rows, and when that was asked.
#[derive(Default)]
pub(super) struct Retentions(Mutex<BTreeMap<TableId, Option<(bool, Instant)>>>);

impl Retentions {
    /// `at_stake` is [`freshet_sql::Defined::history_at_stake`], of a change that `began` at this time.
    pub fn check(&self, catalog: &Catalog, at_stake: &BTreeMap<TableId, String>, began: Instant) -> Result<()> {
        let (mut answers, mut outcome) = (self.0.lock().expect("its holders do not panic"), Ok(()));
        for (id, view) in at_stake {
            let Some(table) = catalog.tables.get(id) else { continue };
            let Some(limit) = table.limit_of_past() else { continue };
            match answers.entry(*id).or_default() {
                Some((true, asked)) if began < *asked + Retained::WHOLE_FOR / 2 => {}
                Some((false, _)) => {
                    let message = format!(
                        "replacing view \"{view}\" would lose the rows that are past the {limit} of \"{}\"",
                        table.name
                    );
                    let hint = "If it may lose them, write WITH (history = 'discard') before the AS of the newer view. \
                                To keep them, give the new query another name. \
                                If only the session's time zone has changed, give the view's own in WITH (timezone = ..).";
                    let error = Error::new(Kind::Invalid, Condition::NOT_IN_PREREQUISITE_STATE.code, message);
                    return Err(Error { sqlstate: "55000", ..error }.hint(hint));
                }
                _ => outcome = Err(Error::new(Kind::Unavailable, LACKS_RETENTIONS, "the retained rows are not known")),
            }
        }
        outcome
    }

    pub async fn ask(&self, uplink: &Uplink) -> Result<()> {
        let tables = Vec::from_iter(self.0.lock().expect("its holders do not panic").keys().copied());
        let asked = Instant::now();
        let retained = futures::future::try_join_all(tables.iter().map(|id| uplink.retained(*id, Epoch(0)))).await?;
        // A table that the coordinator lacks has been dropped, with its views.
        let answers = retained.into_iter().map(|it| Some((it.is_none_or(|it| it.is_whole), asked)));
        self.0.lock().expect("its holders do not panic").extend(tables.into_iter().zip(answers));
        Ok(())
    }
}

/// The tables with a retention of which no row has expired, or will in the next seconds.
pub(super) async fn whole_tables(uplink: &Uplink, catalog: &Catalog) -> Result<BTreeSet<TableId>> {
    let tables = Vec::from_iter(catalog.tables.iter().filter_map(|(id, table)| table.retention.map(|_| *id)));
    let retained = futures::future::try_join_all(tables.iter().map(|id| uplink.retained(*id, Epoch(0)))).await?;
    Ok(tables.into_iter().zip(retained).filter_map(|(id, retained)| retained?.is_whole.then_some(id)).collect())
}

/// What the planner may go by for the `new` catalog, given the [`whole_tables`] of the `old` one.
pub(super) fn coverage(old: &Catalog, new: &Catalog, whole: &BTreeSet<TableId>, status: &Status) -> Coverage {
    let is_whole = |id: &TableId| {
        let retention = new.tables[id].retention;
        retention.is_some() && old.tables.get(id).is_none_or(|old| old.retention == retention && whole.contains(id))
    };
    Coverage {
        whole: new.tables.keys().copied().filter(is_whole).collect(),
        first_epochs: status.coverage.iter().map(|it| ((it.version, it.table), it.since)).collect(),
    }
}
