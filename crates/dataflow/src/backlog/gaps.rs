//! The stored form of a backlog's gaps, repartitions and doubts, all of which are in [`HOME`].
//!
//! The queue of changes has an entry for each epoch in which a gap began (`[1]`) or ended (`[0]`, followed by its cause).
//! That of differences has one for each switch that repartitions. The doubts have queues of their own.

use freshet_protocol::backlog::{Doubt, Gap, GapCause, Survey};
use freshet_protocol::{Epoch, Timestamp};
use freshet_state::{Key, Map, Tables};

use super::FOLLOWING_SLOT;
use super::queue::{Kind, Queues};
use crate::ledger::{HOME, decode, encode};

/// A gap with more doubts than this has none known, since epochs wait while they are read.
const DOUBTS_MAX: usize = 1 << 18;

pub struct Gaps<'a> {
    queues: Queues<'a>,
    doubts: Queues<'a>,
    /// It has one value, which is `[1]` followed by the cause so far while there is a gap.
    newest: Map<'a>,
}

/// Format 3 stored no cause.
fn cause_in(bytes: &[u8]) -> GapCause {
    if bytes.is_empty() { GapCause::Stop } else { decode(bytes) }
}

impl<'a> Gaps<'a> {
    pub fn open(tables: Tables<'a>) -> Self {
        let doubts = Queues::open_at(tables, FOLLOWING_SLOT + 1);
        Gaps { queues: Queues::open(tables), doubts, newest: tables.map(FOLLOWING_SLOT) }
    }

    /// That of the gap which has not ended.
    fn present_cause(&self) -> Option<GapCause> {
        self.newest.get(Key::new(HOME, &[0]))?.strip_prefix(&[1]).map(cause_in)
    }

    /// Gives its cause to a gap of format 3 in which the view is now in error. A stop would have ended with a switch.
    pub fn recognize_error(&mut self, last_switch: Epoch) {
        if self.newest.get(Key::new(HOME, &[0])) == Some(&[1])
            && let Some((_, start)) = self.queues.after(HOME, &self.queues.head(HOME), Kind::Changes, Epoch(0)).last()
            && last_switch < start.epoch
        {
            self.newest.put(Key::new(HOME, &[0]), &encode(&Some(GapCause::Error)));
        }
    }

    /// Notes why the view has no answer at the next epoch, or that it has one.
    pub fn note(&mut self, at: (Epoch, Timestamp), cause: Option<GapCause>) {
        let before = self.present_cause();
        let cause = cause.map(|cause| before.map_or(cause, |before| before.and(cause)));
        match (before, cause) {
            (None, Some(_)) => self.queues.push(HOME, Kind::Changes, at, &[1]),
            (Some(ended), None) => self.queues.push(HOME, Kind::Changes, at, &encode(&(0u8, ended))),
            (None, None) | (Some(_), Some(_)) => {}
        }
        if cause != before {
            self.newest.put(Key::new(HOME, &[0]), &encode(&cause));
        }
    }

    pub fn note_repartition(&mut self, at: (Epoch, Timestamp)) {
        self.queues.push(HOME, Kind::Differences, at, &[]);
    }

    pub fn delete(&mut self, upto: Epoch) {
        self.queues.delete(HOME, upto, |_| true);
        self.doubts.delete(HOME, upto, |_| true);
    }

    pub fn note_doubts(&mut self, at: (Epoch, Timestamp), doubts: &[Doubt]) {
        self.doubts.push(HOME, Kind::Changes, at, &encode(&doubts));
    }

    /// Those of `after + 1 ..= upto`. `None` if some have been deleted.
    pub fn doubts(&self, after: Epoch, upto: Epoch) -> Option<Vec<((Epoch, Timestamp), Doubt)>> {
        let (head, mut all) = (Some(self.doubts.head(HOME)).filter(|head| head.deleted <= after)?, Vec::new());
        for (number, label) in self.doubts.after(HOME, &head, Kind::Changes, after).take_while(|it| it.1.epoch <= upto)
        {
            let (at, doubts) =
                ((label.epoch, label.time), decode::<Vec<Doubt>>(self.doubts.rows(HOME, Kind::Changes, number)));
            all.extend(doubts.into_iter().map(|doubt| (at, doubt)));
            if all.len() > DOUBTS_MAX {
                return Some(vec![(at, Doubt::Unknown)]);
            }
        }
        Some(all)
    }

    /// The gaps that have not ended by an epoch, and the repartitions since. `None` if some have been deleted.
    pub fn survey(&self, after: Epoch) -> Option<Survey> {
        let (mut survey, mut start, queues) = (Survey::default(), None, &self.queues);
        let head = Some(queues.head(HOME)).filter(|head| head.deleted <= after)?;
        for (number, label) in queues.after(HOME, &head, Kind::Changes, after).take(2 * Survey::GAPS_MAX) {
            match queues.rows(HOME, Kind::Changes, number) {
                [0, cause @ ..] => {
                    let start = start.take().unwrap_or(after);
                    survey.gaps.push(Gap { start, end: Some(label.epoch), cause: cause_in(cause) });
                    survey.gap_ends.insert(label.epoch, label.time);
                }
                _ => start = Some(label.epoch),
            }
        }
        let open = start.or(survey.gaps.is_empty().then_some(after)).zip(self.present_cause());
        survey.gaps.extend(open.map(|(start, cause)| Gap { start, end: None, cause }));
        survey.repartitions.extend(queues.after(HOME, &head, Kind::Differences, after).map(|(_, label)| label.epoch));
        Some(survey)
    }
}
