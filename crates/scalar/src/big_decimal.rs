//! Decimal arithmetic as in PostgreSQL, where each value has its own scale and as many digits as it needs.
//!
//! Sums and products are exact. Halves are rounded away from zero.

use std::borrow::Cow;
use std::fmt;

use freshet_limits::interruption_point;
use freshet_plan::{Type, Value};
use freshet_rows::numeric::{self, Parts};
use num_bigint::{BigInt, Sign};

use crate::decimal::{DIGITS_MAX, POWERS_OF_TEN, div_rem, multiply, overflow, scale_of};
use crate::{Code, Decimal, Error, Result};

/// The most places, as in PostgreSQL. A product is rounded to so many.
pub const SCALE_MAX: u16 = 16_383;
/// The most digits before the point. PostgreSQL allows eight times as many.
pub const WHOLE_DIGITS_MAX: i32 = 16_384;
/// The most places of a result that can't be exact, as in PostgreSQL.
pub(crate) const INEXACT_SCALE_MAX: u16 = 1000;
/// The fewest significant digits of such a result.
const INEXACT_DIGITS_MIN: i32 = 16;

/// The error for a value that has more digits than any `numeric` can.
pub fn too_many_digits() -> Error {
    Code::OutOfRange.error("value overflows numeric format")
}

/// The scale that PostgreSQL gives a result that can't be exact. `weight` is its estimate of the result's logarithm, and
/// `least` is the operands' greatest scale.
pub(crate) fn inexact_scale(weight: i32, least: u16) -> u16 {
    (INEXACT_DIGITS_MIN - weight).max(least.into()).min(INEXACT_SCALE_MAX.into()) as u16
}

pub(crate) fn ten_to(exponent: u32) -> BigInt {
    BigInt::from(10).pow(exponent)
}

/// An integer of any size. Nearly all are small, and those need no allocation.
#[derive(Clone, Debug)]
enum Units {
    /// It is never `i128::MIN`, so it can be negated.
    Small(i128),
    /// It does not fit the other variant.
    Big(BigInt),
}

impl From<BigInt> for Units {
    fn from(big: BigInt) -> Self {
        i128::try_from(&big).ok().filter(|small| *small != i128::MIN).map_or(Self::Big(big), Self::Small)
    }
}

impl Units {
    /// One operation on the longest numbers takes about a millisecond, so a supervisor is asked before each.
    fn big(&self) -> Cow<'_, BigInt> {
        interruption_point();
        match self {
            Self::Small(small) => Cow::Owned((*small).into()),
            Self::Big(big) => Cow::Borrowed(big),
        }
    }

    #[inline]
    fn apply(
        &self,
        other: &Self,
        small: impl FnOnce(i128, i128) -> Option<i128>,
        big: impl FnOnce(&BigInt, &BigInt) -> BigInt,
    ) -> Self {
        match (self, other) {
            (Self::Small(a), Self::Small(b))
                if let Some(result) = small(*a, *b)
                    && result != i128::MIN =>
            {
                Self::Small(result)
            }
            _ => big(&self.big(), &other.big()).into(),
        }
    }

    #[inline]
    fn power_of_ten(exponent: u32) -> Self {
        POWERS_OF_TEN.get(exponent as usize).map_or_else(|| Self::Big(ten_to(exponent)), |power| Self::Small(*power))
    }

    #[inline]
    fn plus(&self, other: &Self) -> Self {
        self.apply(other, i128::checked_add, |a, b| a + b)
    }

    #[inline]
    fn times(&self, other: &Self) -> Self {
        self.apply(other, multiply, |a, b| a * b)
    }

    /// With so many more zeros.
    #[inline]
    fn shifted(&self, digits: u32) -> Self {
        if digits == 0 { self.clone() } else { self.times(&Self::power_of_ten(digits)) }
    }

    /// The quotient without its fraction.
    #[inline]
    fn over(&self, other: &Self) -> Self {
        self.apply(other, |a, b| Some(div_rem(a, b).0), |a, b| a / b)
    }

    #[inline]
    fn over_rounding(&self, other: &Self) -> Self {
        self.apply(
            other,
            |a, b| Some(crate::decimal::divide_rounding(a, b)),
            |a, b| {
                let halves: BigInt = a * 2 / b;
                &halves - &halves / 2
            },
        )
    }

    #[inline]
    fn signum(&self) -> i8 {
        match self {
            Self::Small(small) => small.signum() as i8,
            Self::Big(big) => 1 - 2 * i8::from(big.sign() == Sign::Minus),
        }
    }

    /// Calls `read` with its digits in ASCII. Zero has none.
    #[inline]
    fn with_digits<T>(&self, read: impl FnOnce(&[u8]) -> T) -> T {
        const LOW_DIGITS: usize = 19;
        const LOW_END: u128 = 10_u128.pow(LOW_DIGITS as u32);
        let Self::Small(small) = self else { return read(self.big().magnitude().to_string().as_bytes()) };
        let (mut digits, magnitude) = ([b'0'; 2 * LOW_DIGITS + 1], small.unsigned_abs());
        let mut write = |mut part: u64, mut start: usize| {
            while part > 0 {
                start -= 1;
                digits[start] = b'0' + (part % 10) as u8;
                part /= 10;
            }
            start
        };
        let start = match u64::try_from(magnitude) {
            Ok(narrow) => write(narrow, 2 * LOW_DIGITS + 1),
            Err(_) => {
                let high = magnitude / LOW_END;
                write((magnitude - high * LOW_END) as u64, 2 * LOW_DIGITS + 1);
                write(high as u64, LOW_DIGITS + 1)
            }
        };
        read(&digits[start..])
    }

    /// Its number of digits, and its first eight at most as an integer.
    #[inline]
    fn leading(&self) -> (i32, u32) {
        if let Self::Small(small) = self {
            let len = small.unsigned_abs().checked_ilog10().map_or(0, |log| log + 1);
            return (len as i32, div_rem(small.abs(), POWERS_OF_TEN[len.saturating_sub(8) as usize]).0 as u32);
        }
        self.with_digits(|digits| {
            (digits.len() as i32, digits[..8].iter().fold(0, |first, digit| first * 10 + u32::from(digit - b'0')))
        })
    }
}

/// A decimal number, whose value is its units times ten to the power of `-scale`.
#[derive(Clone, Debug)]
pub struct BigDecimal {
    units: Units,
    scale: u16,
}

impl From<Decimal> for BigDecimal {
    #[inline]
    fn from(Decimal { units, scale }: Decimal) -> Self {
        Self::small(units, scale.into())
    }
}

impl BigDecimal {
    pub fn new(units: BigInt, scale: u16) -> Self {
        Self { units: units.into(), scale }
    }

    #[inline]
    pub fn small(units: i128, scale: u16) -> Self {
        if units == i128::MIN { Self::new(units.into(), scale) } else { Self { units: Units::Small(units), scale } }
    }

    /// A whole number, with a scale of 0.
    #[inline]
    pub fn integer(value: impl Into<i128>) -> Self {
        Self::small(value.into(), 0)
    }

    /// Decodes a [`Type::VarNumeric`].
    #[inline]
    pub fn read(bytes: &[u8]) -> Self {
        let parts = Parts::read(bytes);
        let mut units = if parts.len <= 18 {
            let padded = parts.pairs().fold(0, |units, pair| units * 100 + u64::from(pair));
            Units::Small(if parts.len % 2 == 1 { padded / 10 } else { padded }.into())
        } else if parts.len <= DIGITS_MAX.into() {
            let padded = parts.pairs().fold(0, |units, pair| units * 100 + i128::from(pair));
            Units::Small(if parts.len % 2 == 1 { padded / 10 } else { padded })
        } else {
            interruption_point();
            let pairs: Vec<u8> = parts.pairs().collect();
            let padded = BigInt::from_radix_be(Sign::Plus, &pairs, 100).expect("pairs of digits");
            Units::from(if parts.len % 2 == 1 { padded / 10 } else { padded })
        };
        units = units.shifted((parts.exponent + i32::from(parts.scale) - parts.len as i32) as u32);
        let magnitude = Self { units, scale: parts.scale };
        if parts.is_negative { magnitude.negated() } else { magnitude }
    }

    /// Appends it as a [`Type::VarNumeric`].
    #[inline]
    pub fn write(&self, out: &mut Vec<u8>) {
        if let Some(units) = self.small_units().and_then(|units| i64::try_from(units).ok()) {
            return numeric::put_small(out, units, self.scale);
        }
        self.units.with_digits(|digits| numeric::put(out, self.signum() < 0, digits, self.scale));
    }

    /// The number that a value of a `numeric` type stands for. `None` for NULL.
    pub fn of_value(value: &Value, ty: Type) -> Option<Self> {
        match value {
            Value::Numeric(units) => Some(Self::small(*units, scale_of(ty).into())),
            Value::Bytes(bytes) => Some(Self::read(bytes)),
            _ => None,
        }
    }

    /// It as a value of a `numeric` type.
    pub fn to_value(&self, ty: Type) -> Result<Value> {
        if let Type::Numeric { precision, scale } = ty {
            return self.fit(precision, scale).map(Value::Numeric);
        }
        let mut bytes = Vec::with_capacity(24);
        self.write(&mut bytes);
        Ok(Value::Bytes(bytes))
    }

    /// Converts the number to the units of a `numeric(precision, scale)`, or fails if it has too many digits.
    #[inline]
    pub fn fit(&self, precision: u8, scale: u8) -> Result<i128> {
        let units = self.round(scale.into()).small_units();
        units.filter(|units| units.abs() < POWERS_OF_TEN[usize::from(precision)]).ok_or_else(overflow)
    }

    /// How many places it has.
    #[inline]
    pub fn scale(&self) -> u16 {
        self.scale
    }

    /// Its digits as an integer, if they fit.
    #[inline]
    pub fn small_units(&self) -> Option<i128> {
        if let Units::Small(small) = self.units { Some(small) } else { None }
    }

    /// Its digits as an integer.
    pub fn units(&self) -> BigInt {
        self.units.big().into_owned()
    }

    /// The nearest integer, or the greatest one if that does not fit.
    #[inline]
    pub fn nearest_integer(&self) -> i128 {
        self.round(0).small_units().unwrap_or(i128::MAX)
    }

    /// -1, 0 or 1.
    #[inline]
    pub fn signum(&self) -> i8 {
        self.units.signum()
    }

    /// The number is `0.digits` times ten to this power.
    pub(crate) fn exponent(&self) -> i32 {
        self.units.leading().0 - i32::from(self.scale)
    }

    /// Fails if it has too many digits before the point. Every operation that can add any number of them must be followed
    /// by this.
    #[inline]
    pub fn checked(self) -> Result<Self> {
        // A digit takes more than three bits.
        let is_short = |big: &BigInt| big.bits() < 3 * WHOLE_DIGITS_MAX as u64;
        match &self.units {
            Units::Big(big) if !is_short(big) && self.exponent() > WHOLE_DIGITS_MAX => Err(too_many_digits()),
            _ => Ok(self),
        }
    }

    /// The number with its sign reversed.
    #[inline]
    #[must_use]
    pub fn negated(self) -> Self {
        let units = match self.units {
            Units::Small(small) => Units::Small(-small),
            Units::Big(big) => Units::Big(-big),
        };
        Self { units, ..self }
    }

    #[inline]
    pub(crate) fn abs(self) -> Self {
        if self.signum() < 0 { self.negated() } else { self }
    }

    /// The units of both, in the greater of their scales.
    #[inline]
    fn aligned(&self, other: &Self) -> (Units, Units, u16) {
        let scale = self.scale.max(other.scale);
        (self.units.shifted((scale - self.scale).into()), other.units.shifted((scale - other.scale).into()), scale)
    }

    /// The sum, with the greater of the two scales.
    #[inline]
    #[must_use]
    pub fn plus(&self, other: &Self) -> Self {
        let (a, b, scale) = self.aligned(other);
        Self { units: a.plus(&b), scale }
    }

    /// The difference, with the greater of the two scales.
    #[inline]
    #[must_use]
    pub fn minus(&self, other: &Self) -> Self {
        self.plus(&other.clone().negated())
    }

    /// The product, with the sum of the two scales. That may be more than [`SCALE_MAX`].
    #[inline]
    #[must_use]
    pub fn times(&self, other: &Self) -> Self {
        Self { units: self.units.times(&other.units), scale: self.scale + other.scale }
    }

    /// The product, as SQL's `*` gives it.
    #[inline]
    pub(crate) fn multiply(&self, other: &Self) -> Result<Self> {
        let product = self.times(other);
        if product.scale > SCALE_MAX { product.round(SCALE_MAX.into()) } else { product }.checked()
    }

    /// PostgreSQL keeps a number in base 10,000, and chooses scales by that form. This gives the power of 10,000 that
    /// the first such digit stands for, and that digit with the next as its fraction, times 10,000.
    #[inline]
    pub(crate) fn weight(&self) -> (i32, u32) {
        let (len, first) = self.units.leading();
        if len == 0 {
            return (0, 0);
        }
        let logarithm = len - 1 - i32::from(self.scale);
        let (wanted, had) = (5 + logarithm.rem_euclid(4) as u32, len.min(8) as u32);
        let two = if wanted >= had { first * 10_u32.pow(wanted - had) } else { first / 10_u32.pow(had - wanted) };
        (logarithm.div_euclid(4), two)
    }

    /// The quotient, with PostgreSQL's scale: at least 16 significant digits, and no fewer places than either operand.
    pub fn divide(&self, other: &Self) -> Result<Self> {
        if other.signum() == 0 {
            return Err(Error::division_by_zero());
        }
        let ((above, first_above), (below, first_below)) = (self.weight(), other.weight());
        let weight = above - below - i32::from(first_above / 10_000 <= first_below / 10_000);
        let scale = inexact_scale(4 * weight, self.scale.max(other.scale));
        let shift = i32::from(scale) + i32::from(other.scale) - i32::from(self.scale);
        let (dividend, divisor) =
            (self.units.shifted(shift.max(0) as u32), other.units.shifted((-shift).max(0) as u32));
        Self { units: dividend.over_rounding(&divisor), scale }.checked()
    }

    /// The quotient without its fraction.
    pub fn divide_whole(&self, other: &Self) -> Result<Self> {
        if other.signum() == 0 {
            return Err(Error::division_by_zero());
        }
        let (dividend, divisor, _) = self.aligned(other);
        Ok(Self { units: dividend.over(&divisor), scale: 0 })
    }

    /// What is left by [`BigDecimal::divide_whole`].
    pub(crate) fn remainder(&self, other: &Self) -> Result<Self> {
        Ok(self.minus(&self.divide_whole(other)?.times(other)))
    }

    /// The square root, rounded to `scale`. The number must not be negative.
    #[must_use]
    pub fn sqrt(&self, scale: u16) -> Self {
        // One more place than is wanted decides the rounding.
        let square = self.truncate(2 * (i32::from(scale) + 1));
        Self::new(square.units.big().sqrt(), scale + 1).round(scale.into())
    }

    pub(crate) fn floor(&self) -> Self {
        let whole = self.truncate(0);
        if self.signum() < 0 && self.minus(&whole).signum() < 0 { whole.minus(&Self::integer(1)) } else { whole }
    }

    /// Rounds to `places` after the point, or before it if negative. The result has so many places.
    #[inline]
    #[must_use]
    pub fn round(&self, places: i32) -> Self {
        self.with_places(places, Units::over_rounding)
    }

    #[inline]
    pub(crate) fn truncate(&self, places: i32) -> Self {
        self.with_places(places, Units::over)
    }

    #[inline]
    fn with_places(&self, places: i32, divide: impl FnOnce(&Units, &Units) -> Units) -> Self {
        let places = places.clamp(-2 * WHOLE_DIGITS_MAX, SCALE_MAX.into());
        let units = match i32::from(self.scale) - places {
            dropped @ 1.. => divide(&self.units, &Units::power_of_ten(dropped as u32)).shifted((-places).max(0) as u32),
            dropped => self.units.shifted(dropped.unsigned_abs()),
        };
        Self { units, scale: places.max(0) as u16 }
    }

    /// The nearest float. It is infinite or zero if the number is beyond all floats.
    #[inline]
    pub fn to_f64(&self) -> f64 {
        match self.units {
            // If both operands are exact as floats, the division rounds correctly.
            Units::Small(units) if units.unsigned_abs() < 1 << f64::MANTISSA_DIGITS && self.scale <= 18 => {
                units as i64 as f64 / POWERS_OF_TEN[usize::from(self.scale)] as i64 as f64
            }
            _ => self.to_string().parse().expect("a decimal reads as a float"),
        }
    }

    /// A float's first `digits` significant digits, without zeros at the end of the fraction.
    pub(crate) fn from_float(value: f64, digits: u32) -> Result<Self> {
        Code::OutOfRange.unless(value.is_finite(), "a numeric can't be NaN or infinite")?;
        let bytes = crate::text::var_numeric(&format!("{value:.*e}", digits as usize - 1))?;
        Ok(Self::read(numeric::canonical(&bytes)))
    }
}

impl fmt::Display for BigDecimal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = Vec::new();
        self.write(&mut bytes);
        f.write_str(&crate::text::print_var_numeric(&bytes))
    }
}
