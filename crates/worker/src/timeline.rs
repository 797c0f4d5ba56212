//! What this worker has lately spent its time on. The coordinator asks for it when an epoch was slow.
//!
//! At the level `trace` each activity is also logged, for `scripts/time-table`.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use freshet_net::process_cpu_time;
use freshet_protocol::Epoch;
use freshet_protocol::team::Replica;
use freshet_protocol::trace::{Activity, Span};
use tokio::time::Instant;

/// About half a minute of a busy worker's activities. The oldest are forgotten.
const SPANS_KEPT_MAX: usize = 4096;
/// In one report. The epoch's own come first, and then the longest.
const SPANS_REPORTED_MAX: usize = 256;

pub struct Timeline {
    team: Replica,
    /// With when each began and ended, in the order of their ends.
    spans: VecDeque<(Activity, Instant, Instant)>,
}

impl Timeline {
    pub fn new(team: Replica) -> Timeline {
        Timeline { team, spans: VecDeque::new() }
    }

    /// Notes an activity that has just ended.
    pub fn note(&mut self, activity: Activity, began: Instant) {
        tracing::trace!(
            "spent {} {} {} {}",
            self.team,
            began.elapsed().as_micros(),
            process_cpu_time().as_micros(),
            in_words(&activity)
        );
        if self.spans.len() == SPANS_KEPT_MAX {
            self.spans.pop_front();
        }
        self.spans.push_back((activity, began, Instant::now()));
    }

    /// The activities that may have held up an epoch that was sealed `age` ago.
    pub fn report(&self, epoch: Epoch, age: Duration) -> Vec<Span> {
        let now = Instant::now();
        let is_own =
            |activity: &Activity| matches!(activity, Activity::Read(of) | Activity::Stage(of, ..) if *of == epoch);
        let mut spans: Vec<_> =
            self.spans.iter().filter(|(activity, _, ended)| is_own(activity) || now - *ended <= age).collect();
        spans.sort_by_key(|(activity, began, ended)| Reverse((is_own(activity), *ended - *began)));
        let span = |(activity, began, ended): &(Activity, Instant, Instant)| Span {
            activity: activity.clone(),
            began_micros_ago: (now - *began).as_micros() as u64,
            ended_micros_ago: (now - *ended).as_micros() as u64,
        };
        spans.into_iter().take(SPANS_REPORTED_MAX).map(span).collect()
    }
}

fn in_words(activity: &Activity) -> String {
    match activity {
        Activity::Read(epoch) => format!("read {epoch}"),
        Activity::Stage(epoch, stage, _) => format!("stage {epoch} {stage}"),
        other => format!("{other:?}").to_lowercase(),
    }
}
