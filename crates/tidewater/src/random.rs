//! Stateless random numbers. Each is a hash of a seed, an id and a field number.

#[derive(Clone, Copy, Debug)]
pub struct Dice {
    pub seed: u64,
}

impl Dice {
    /// A uniform number in [0, 1). Different fields of one id are independent. The hash is SplitMix64's finalizer.
    #[inline]
    pub fn uniform(self, id: u64, field: u64) -> f64 {
        let x = id.wrapping_mul(0x9E37_79B9_7F4A_7C15).wrapping_add(self.seed << 40 | field << 32);
        let x = (x ^ x >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
        let x = (x ^ x >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
        ((x ^ x >> 31) >> 11) as i64 as f64 / (1u64 << 53) as f64
    }

    #[inline]
    pub fn below(self, n: i64, id: u64, field: u64) -> i64 {
        (self.uniform(id, field) * n as f64) as i64
    }

    /// A log-uniform number below `n`, which is close to a Zipf distribution with exponent 1. Of 500 ports, the busiest
    /// gets 11% of the traffic.
    #[inline]
    pub fn skewed(self, n: i64, id: u64, field: u64) -> i64 {
        ((self.uniform(id, field) * ((n + 1) as f64).ln()).exp() - 1.0) as i64
    }
}

/// A sequence of random choices. It is implemented here, and not with a library, so that an upgrade can't change the
/// frozen BI mix.
#[derive(Clone, Debug)]
pub struct Choices {
    dice: Dice,
    next_id: u64,
}

impl Choices {
    pub fn new(seed: u64, stream: u64) -> Choices {
        Choices { dice: Dice { seed }, next_id: stream << 20 }
    }

    pub fn below(&mut self, n: i64) -> i64 {
        self.next_id += 1;
        self.dice.below(n, self.next_id, 0)
    }

    pub fn skewed(&mut self, n: i64) -> i64 {
        self.next_id += 1;
        self.dice.skewed(n, self.next_id, 0)
    }

    pub fn chance(&mut self, percent: i64) -> bool {
        self.below(100) < percent
    }

    pub fn pick<'a, T>(&mut self, options: &'a [T]) -> &'a T {
        &options[self.below(options.len() as i64) as usize]
    }
}
