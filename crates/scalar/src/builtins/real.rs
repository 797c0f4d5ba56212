//! Roots, logarithms and powers of a `numeric`, of which every digit is right.

use num_bigint::BigInt;

use crate::decimal::{QUOTIENT_SCALE, overflow};
use crate::{Decimal, Result};

/// The binary places of a [`Real`]. A decimal's last place is above the 127th of them, and a power can magnify an error by
/// as many again. The rest keep all rounding errors far below a result's last place.
const BITS: u32 = 400;

/// `e` to this power is far beyond every `numeric`, and to its negative far below the last place of any.
const EXPONENT_MAX: i32 = 128;

/// A number with [`BITS`] binary places.
pub(super) struct Real(BigInt);

impl Real {
    pub fn new(x: Decimal) -> Self {
        Self((BigInt::from(x.units) << BITS) / BigInt::from(10).pow(x.scale.into()))
    }

    /// Rounded to [`QUOTIENT_SCALE`] places.
    pub fn decimal(&self) -> Result<Decimal> {
        let halves = (&self.0 * (2 * 10_u64.pow(QUOTIENT_SCALE.into()))) >> BITS;
        Ok(Decimal { units: i128::try_from((halves + 1) >> 1).map_err(|_| overflow())?, scale: QUOTIENT_SCALE })
    }

    pub fn times(&self, other: &Self) -> Self {
        Self((&self.0 * &other.0) >> BITS)
    }

    /// The divisor must not be zero.
    pub fn over(&self, other: &Self) -> Self {
        Self((&self.0 << BITS) / &other.0)
    }

    /// The number must not be negative.
    pub fn sqrt(&self) -> Self {
        Self((&self.0 << BITS).sqrt())
    }

    /// Sums Taylor's series for a small fraction of the number, and squares that sum back up.
    pub fn exp(&self) -> Self {
        const HALVINGS: u32 = 20;
        let limit = BigInt::from(EXPONENT_MAX) << BITS;
        let small = Self(self.0.clone().clamp(-&limit, limit) >> HALVINGS);
        let (mut sum, mut term) = (BigInt::ZERO, BigInt::from(1) << BITS);
        for n in 1_u32.. {
            sum += &term;
            term = ((term * &small.0) >> BITS) / n;
            if term.bits() <= 1 {
                break;
            }
        }
        (0..HALVINGS).fold(Self(sum), |power, _| power.times(&power))
    }

    /// The logarithm of a positive decimal. Each step of Halley's method triples the right digits of a float's.
    pub fn ln(x: Decimal) -> Self {
        const ESTIMATE_BITS: u32 = 50;
        let estimate = (x.to_f64().ln() * (1_u64 << ESTIMATE_BITS) as f64) as i64;
        let x = Self::new(x).0;
        (0..2).fold(Self(BigInt::from(estimate) << (BITS - ESTIMATE_BITS)), |y, _| {
            let power = y.exp().0;
            Self(y.0 + ((&x - &power) << (BITS + 1)) / (&x + power))
        })
    }
}
