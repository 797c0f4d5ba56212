//! The record of the epochs for which a sink of events has only a net change.

use std::collections::BTreeSet;

use freshet_protocol::backlog::{BacklogId, GapCause};
use freshet_protocol::{Epoch, PublicEpoch};
use serde::{Deserialize, Serialize};

/// Beyond so many, a view's later gaps extend its last one.
const NAMED_MAX: usize = 16;

/// Of one run of a sink.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Nettings {
    /// They are listed as a problem until `ALTER SINK .. RESUME` accepts them.
    pub named: Vec<Netting>,
    /// No gap that ends by this epoch is named again.
    judged: Epoch,
    /// The backlogs whose views have ever been in a second pool, which may have shown the epochs that the sink's pool lacks.
    pub shown_elsewhere: BTreeSet<BacklogId>,
}

/// Epochs at which a view had no answer, and whose events may therefore be missing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Netting {
    pub view: String,
    pub first: Epoch,
    pub last: Epoch,
    pub cause: GapCause,
    /// Whether the sink waits until they are accepted, once it has sent the epochs up to `certain_upto`.
    pub holds_sink: bool,
    pub certain_upto: Epoch,
}

impl Nettings {
    /// Takes all that were found up to an epoch, and tells whether any is new.
    pub fn add(&mut self, found: &[Netting], upto: Epoch) -> bool {
        let judged = self.judged;
        for new in found.iter().filter(|netting| netting.last >= judged) {
            let is_full = self.named.len() >= NAMED_MAX;
            match self.named.iter_mut().rfind(|old| is_full && old.view == new.view) {
                Some(old) => {
                    (old.last, old.cause) = (new.last, old.cause.and(new.cause));
                    if !old.holds_sink {
                        (old.holds_sink, old.certain_upto) = (new.holds_sink, new.certain_upto);
                    }
                }
                None => self.named.push(new.clone()),
            }
            self.judged = upto;
        }
        self.judged != judged
    }

    /// The last epoch that the sink may send, if it must wait.
    pub fn held_after(&self) -> Option<Epoch> {
        self.named.iter().filter(|netting| netting.holds_sink).map(|netting| netting.certain_upto).min()
    }

    pub fn describe(&self, public: impl Fn(Epoch) -> PublicEpoch) -> String {
        let describe = |Netting { view, first, last, cause, .. }: &Netting| {
            let state = match cause {
                GapCause::Stop => "was stopped",
                GapCause::Error | GapCause::BadRow => "was in error",
                GapCause::Incomplete => "was being built",
                GapCause::Mixed => "was in error or stopped",
            };
            format!("\"{view}\" {state} at the epochs {} to {}", public(*first), public(*last))
        };
        Vec::from_iter(self.named.iter().map(describe)).join(", and ")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stop(first: u64, last: u64) -> Netting {
        Netting {
            view: "v".into(),
            first: Epoch(first),
            last: Epoch(last),
            cause: GapCause::Stop,
            holds_sink: false,
            certain_upto: Epoch(first - 1),
        }
    }

    #[test]
    fn an_accepted_gap_is_not_named_again_by_another_gateway() {
        let mut nettings = Nettings::default();
        assert!(nettings.add(&[stop(3, 9)], Epoch(10)));
        nettings.named.clear();
        assert!(!nettings.add(&[stop(3, 9)], Epoch(11)));
        assert!(nettings.add(&[stop(3, 9), stop(11, 11)], Epoch(12)));
        assert_eq!(nettings.named, [stop(11, 11)]);
    }

    #[test]
    fn many_gaps_are_all_covered_by_a_bounded_list() {
        let mut nettings = Nettings::default();
        for first in (10..1000).step_by(10) {
            nettings.add(&[Netting { holds_sink: first == 500, ..stop(first, first + 1) }], Epoch(first + 2));
        }
        assert_eq!(
            nettings.named[NAMED_MAX - 1..],
            [Netting { holds_sink: true, certain_upto: Epoch(499), ..stop(160, 991) }]
        );
    }
}
