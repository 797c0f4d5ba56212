//! Finds out how much of the CPU time that a virtual machine asks for is withheld by its host.
//!
//! Such a machine waits for tens of milliseconds whenever it wakes up.

use std::collections::VecDeque;

use freshet_protocol::control::Stolen;

/// It goes by so many readings, and says nothing before it has half of them.
const READINGS: usize = 20;
/// So many ticks count as used in any case, since a few say nothing.
const PRESUMED_TICKS: u64 = 20;

#[derive(Default)]
pub struct Theft(VecDeque<[u64; 3]>);

impl Theft {
    /// Takes [`freshet_net::machine_ticks`].
    pub fn note(&mut self, ticks: [u64; 3]) -> Stolen {
        self.0.truncate(READINGS - 1);
        self.0.push_front(ticks);
        let [stolen, used, idle] = [0, 1, 2].map(|kind| ticks[kind].saturating_sub(self.0[self.0.len() - 1][kind]));
        let share =
            |of: u64| if self.0.len() < READINGS / 2 { 0.0 } else { stolen as f32 / (of + PRESUMED_TICKS) as f32 };
        Stolen { of_wanted: share(stolen + used), of_all: share(stolen + used + idle) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lasting_theft_shows_and_a_moment_of_it_does_not() {
        let highest = |reading: fn(u64) -> [u64; 3]| {
            let mut theft = Theft::default();
            let percents = |stolen: Stolen| [stolen.of_wanted, stolen.of_all].map(|share| (100.0 * share) as u32);
            (0..60).map(|number| percents(theft.note(reading(number)))).max()
        };
        assert_eq!(highest(|number| [300 * number, 100 * number, 200 * number]), Some([74, 49]));
        assert_eq!(highest(|number| [300 * number.clamp(30, 32), 100 * number, 0]), Some([23, 23]));
        assert_eq!(highest(|number| [number / 4, 0, 300 * number]), Some([20, 0]));
    }
}
