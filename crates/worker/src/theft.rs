//! Finds out how much of the CPU time that a virtual machine asks for is withheld by its host.
//!
//! Such a machine waits for tens of milliseconds whenever it wakes up. That shows here even while it has next to nothing to do.

use std::collections::VecDeque;

/// It goes by so many readings, and says nothing before it has half of them.
const READINGS: usize = 20;
/// So many ticks count as used in any case, since a few say nothing.
const PRESUMED_TICKS: u64 = 20;

#[derive(Default)]
pub struct Theft(VecDeque<[u64; 2]>);

impl Theft {
    /// Takes [`freshet_net::stolen_and_used_ticks`], and gives the share that was lately stolen.
    pub fn note(&mut self, ticks: [u64; 2]) -> f32 {
        self.0.truncate(READINGS - 1);
        self.0.push_front(ticks);
        let [stolen, used] = [0, 1].map(|kind| ticks[kind].saturating_sub(self.0[self.0.len() - 1][kind]));
        if self.0.len() < READINGS / 2 { 0.0 } else { stolen as f32 / (stolen + used + PRESUMED_TICKS) as f32 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lasting_theft_shows_and_a_moment_of_it_does_not() {
        let highest = |reading: fn(u64) -> [u64; 2]| {
            let mut theft = Theft::default();
            (0..60).map(|number| (100.0 * theft.note(reading(number))) as u32).max()
        };
        assert_eq!(highest(|number| [300 * number, 100 * number]), Some(74));
        assert_eq!(highest(|number| [300 * number.clamp(30, 32), 100 * number]), Some(23));
        assert_eq!(highest(|number| [number / 4, 0]), Some(20));
    }
}
