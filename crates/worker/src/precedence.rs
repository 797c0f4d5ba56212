//! Decides which of the stages that could run goes first.
//!
//! Every stage holds up all members until the last has run it. If the oldest epoch always went first, a member would put a
//! long stage before a later epoch's short one, for lack of which the others have nothing to do. So short stages go first.
//! Journal 5223 compares the orders.

use std::time::Duration;

use freshet_protocol::Stage;

/// A stage passes that of the epoch before it only if it is shorter by this factor.
const PASSING_FACTOR: f32 = 1.5;

/// How long each stage has lately taken on this member.
#[derive(Default)]
pub struct Precedence {
    means: Vec<Duration>,
}

impl Precedence {
    pub fn note(&mut self, stage: Stage, took: Duration) {
        let index = usize::from(stage.0);
        self.means.resize(self.means.len().max(index + 1), took);
        self.means[index] = (self.means[index] * 3 + took) / 4;
    }

    /// `runnable` has the place of each epoch among the open ones, oldest first, with its next stage. Gives the chosen place.
    pub fn first(&self, runnable: impl Iterator<Item = (usize, Stage)>) -> Option<usize> {
        let rank = |&(place, stage): &(usize, Stage)| {
            let mean = self.means.get(usize::from(stage.0)).copied().unwrap_or_default();
            mean.mul_f32(PASSING_FACTOR.powi(place as i32))
        };
        runnable.min_by_key(rank).map(|(place, _)| place)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_clearly_shorter_stage_passes_an_older_epoch() {
        let mut precedence = Precedence::default();
        for (stage, millis) in (0..).zip([2, 80, 100, 1]) {
            precedence.note(Stage(stage), Duration::from_millis(millis));
        }
        let first = |stages: &[u16]| precedence.first(stages.iter().copied().map(Stage).enumerate());
        assert_eq!([first(&[2, 1]), first(&[2, 1, 0]), first(&[3, 2, 0]), first(&[4, 0])], [0, 2, 0, 0].map(Some));
    }
}
