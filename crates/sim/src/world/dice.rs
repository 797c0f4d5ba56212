//! The only source of chance in a run.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::VARIATION;

pub struct Dice {
    generator: SmallRng,
    pub seed: u64,
    variation: u64,
}

impl Dice {
    pub fn new(seed: u64) -> Dice {
        Dice { variation: seed / VARIATION, ..Dice::unvaried(seed % VARIATION) }
    }

    fn unvaried(seed: u64) -> Dice {
        Dice { generator: SmallRng::seed_from_u64(seed), seed, variation: 0 }
    }

    pub fn seed(&mut self) -> u64 {
        self.generator.random()
    }

    /// Dice of their own for one part of the world, so that its throws don't shift those of the others.
    pub fn fork(&mut self) -> Dice {
        Dice::unvaried(self.seed())
    }

    /// As [`Dice::fork`], but they differ with each [`VARIATION`] of the seed.
    pub fn fork_for_delays(&mut self) -> Dice {
        Dice::unvaried(self.seed() ^ self.variation)
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.generator.random_bool(probability)
    }

    pub fn within<T: SampleUniform>(&mut self, range: impl SampleRange<T>) -> T {
        self.generator.random_range(range)
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.within(0..choices.len())].clone()
    }

    pub fn millis(&mut self, range: RangeInclusive<u64>) -> Duration {
        Duration::from_millis(self.within(range))
    }

    /// Every order of magnitude is as likely, so that a fault is now shorter than a timeout and now longer.
    pub fn span(&mut self, most: Duration) -> Duration {
        let most = most.as_millis() as u64;
        let ceiling = most >> self.within(0..8);
        self.millis(ceiling / 2..=ceiling)
    }
}
