//! Decides whether a failure is proof enough to stop a view or a table. Every stop for a failed epoch passes here.
//!
//! A view over a table with a retention is *irreplaceable*: it can't be built again, and once it is stopped it must get
//! through the same input when it is resumed. So is whatever it reads.
//!
//! For those a first failure only starts a [`Trial`]. They are stopped only if
//! - they fail again in that trial, where one small step of one epoch has the limits of a whole epoch on an empty worker,
//! - and nothing that can be built again is suspected with them.
//!
//! Any other view gets a trial only for lack of memory, since that depends on how many rows are worked on at once.
//! So does any other table, unless its batch is simply too large for the workers that it was sent to.

use std::collections::BTreeSet;

use freshet_protocol::control::Progress;
use freshet_protocol::stop::{Culprit, Trial};
use freshet_protocol::{Epoch, TableId};

use super::Roster;
use super::warden::{OUT_OF_MEMORY, Stops};
use crate::log::{Members, ReplicaLedger};

/// If memory runs out again within so many epochs of a trial's end, the load is likely to last. The next trial then covers
/// the second number of epochs that are yet to be sealed, since each failure costs a rollback.
const RELAPSE_EPOCHS: u64 = 16;
const EXTRA_EPOCHS: u64 = 64;

/// The newest epoch in which a member has halted or died, provided that it was running one epoch at a time.
pub fn failed_epoch(roster: &Roster, members: &Members) -> Option<Epoch> {
    let of_halt = |progress: &Progress| {
        progress.fault.as_ref().filter(|fault| fault.has_halted_the_engine())?;
        Some(progress.done.unwrap_or(members.start).next())
    };
    let of_death = |progress: &Progress| of_halt(progress).or(progress.suspect.as_ref().map(|suspect| suspect.epoch));
    let halts = roster.progress(members).flatten().filter_map(of_halt);
    halts.chain(roster.last_words(members).filter_map(of_death)).max()
}

/// Keeps the stops that are proven or lose nothing, and asks for a trial of the others.
///
/// `suspects` are blamed for the failure of the epoch `failed`. The epochs up to `inherited` were sealed for other members.
pub fn require(mut suspects: Stops, failed: Option<Epoch>, inherited: Epoch, ledger: &ReplicaLedger) -> Stops {
    let running = ledger.members.trial.as_ref().filter(|trial| failed.is_some_and(|failed| failed <= trial.upto));
    // A stopped table keeps its batches, and `RESUME` is its trial in small steps. That must not fail by mistake.
    let is_resuming = |table: TableId| {
        ledger.members.stopped_tables.iter().any(|stop| stop.table == table && ledger.is_resuming(stop))
    };
    // The epoch may have fitted the workers that it was sealed for, and their loss is not the table's doing.
    let is_inherited = failed.is_some_and(|failed| failed <= inherited);
    let depends_on_step = |culprit: &Culprit| match culprit {
        Culprit::Views(views) => views.iter().all(|view| ledger.computes(*view)),
        Culprit::Table(table) => is_resuming(*table) || ledger.is_building() || is_inherited,
    };
    let views = suspects.views.iter().map(|failure| (Culprit::Views(vec![failure.view]), &*failure.code));
    let tables = suspects.tables.stopped.iter().map(|(table, (code, _))| (Culprit::Table(*table), *code));

    let (mut irreplaceable, mut untried, mut guilty) = (BTreeSet::new(), false, BTreeSet::new());
    for (culprit, code) in views.chain(tables) {
        if ledger.is_irreplaceable(&culprit) {
            irreplaceable.insert(culprit);
        } else if code == OUT_OF_MEMORY.0 && running.is_none() && depends_on_step(&culprit) {
            untried = true;
        } else {
            guilty.insert(culprit);
        }
    }
    if let Some(trial) = running.filter(|_| guilty.is_empty()) {
        guilty.extend(irreplaceable.extract_if(.., |culprit| trial.irreplaceable.contains(culprit)));
    }
    suspects.views.retain(|failure| guilty.contains(&Culprit::Views(vec![failure.view])));
    suspects.tables.stopped.retain(|table, _| guilty.contains(&Culprit::Table(*table)));
    if untried || !irreplaceable.is_empty() {
        irreplaceable.extend(running.iter().flat_map(|trial| trial.irreplaceable.iter().cloned()));
        let sealed = ledger.sealed().epoch;
        let has_just_ended = |trial: &Trial| failed.is_some_and(|failed| failed.0 <= trial.upto.0 + RELAPSE_EPOCHS);
        let upto = match running {
            Some(trial) => trial.upto.min(sealed),
            None if irreplaceable.is_empty() && ledger.members.trial.as_ref().is_some_and(has_just_ended) => {
                Epoch(sealed.0 + EXTRA_EPOCHS)
            }
            None => sealed,
        };
        suspects.trial = Some(Trial { upto, irreplaceable });
    }
    suspects
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use freshet_protocol::gateway::{Irreplaceable, TeamRules};
    use freshet_protocol::{TeamId, ViewId};

    use super::super::warden::Reason;
    use super::*;
    use crate::log::Ledger;

    const SLOW: Reason = ("cpu_limit_exceeded", "");
    const REASONS: [Reason; 4] = [SLOW, OUT_OF_MEMORY, ("worker_died", ""), ("internal_error", "")];

    /// A team with the views 1 to 3, of which only the first can be built again.
    fn ledger() -> Ledger {
        let irreplaceable = Irreplaceable { views: [2, 3].map(ViewId).into_iter().collect(), tables: BTreeSet::new() };
        let (name, views) = (TeamId::default(), [1, 2, 3].map(ViewId).into_iter().collect());
        let settings = Default::default();
        let rules = TeamRules {
            name,
            settings,
            views,
            versions: Default::default(),
            ignored: Default::default(),
            starting_share: None,
            replicates: false,
            forgetful: Vec::new(),
            irreplaceable,
        };
        Ledger { team_rules: vec![rules], ..Ledger::default() }
    }

    /// Blames views for a failure of the newest epoch or a later one. Returns those that are stopped for it.
    fn blame(ledger: &mut Ledger, views: &[u32], reason: Reason, is_later: bool) -> Vec<u32> {
        let mut suspects = Stops::default();
        suspects.add(&Culprit::Views(views.iter().copied().map(ViewId).collect()), reason);
        let stops = require(suspects, Some(Epoch(is_later.into())), Epoch(0), &ledger.default_replica());
        assert!(!stops.is_empty(), "the generation must end");
        let members = Arc::make_mut(&mut ledger.default_mut().members);
        members.trial = stops.trial.or(members.trial.take());
        stops.views.iter().map(|failure| failure.view.0).collect()
    }

    #[test]
    fn an_irreplaceable_view_is_stopped_only_if_it_fails_again_alone_in_its_trial() {
        for reason in REASONS {
            let mut ledger = ledger();
            assert!(blame(&mut ledger, &[2], reason, false).is_empty());
            assert!(blame(&mut ledger, &[2], reason, true).is_empty(), "that epoch was not in the trial");
            assert!(blame(&mut ledger, &[3], reason, false).is_empty(), "it was not on trial");
            assert_eq!(blame(&mut ledger, &[1, 2], reason, false), [1]);
            assert_eq!(blame(&mut ledger, &[2, 3], reason, false), [2, 3]);
        }
    }

    #[test]
    fn a_view_that_can_be_built_again_gets_a_trial_only_for_memory() {
        assert_eq!(blame(&mut ledger(), &[1], SLOW, false), [1]);
        let mut ledger = ledger();
        assert!(blame(&mut ledger, &[1], OUT_OF_MEMORY, false).is_empty());
        assert_eq!(blame(&mut ledger, &[1], OUT_OF_MEMORY, false), [1]);
    }

    #[test]
    fn flood_keeps_rolling_back() {
        let (mut ledger, upto) =
            (ledger(), |ledger: &Ledger| ledger.default_replica().members.trial.as_ref().unwrap().upto);
        assert!(blame(&mut ledger, &[1], OUT_OF_MEMORY, false).is_empty());
        assert_eq!(upto(&ledger), Epoch(0));
        assert!(blame(&mut ledger, &[1], OUT_OF_MEMORY, true).is_empty());
        assert_eq!(upto(&ledger), Epoch(EXTRA_EPOCHS));
        assert!(blame(&mut ledger, &[2], SLOW, false).is_empty());
        assert_eq!(upto(&ledger), Epoch(0), "limits for each step are only for the epochs that are in doubt");
    }
}
