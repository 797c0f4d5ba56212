//! All of a group's sums as one vector, which records and state hold in the same form.
//!
//! Each sum has a *slot*. The slots that count rows come first and the totals after them, and each of these two parts is
//! packed at the least width that all its numbers fit: 1, 2, 4 or 8 bytes. So vectors are added with vector instructions,
//! and one sum can be read without the others. A sum that is not a small integer, such as one of floats, is an
//! *exception*: its slot holds zero, and its value is listed at the end.
//!
//! | bytes | what |
//! | --- | --- |
//! | 1 | the logarithms of the two widths, in two bits each, and [`HAS_EXCEPTIONS`] |
//! | so many for each slot | the counts, and then the totals |
//! | only with exceptions | their length in bytes, and for each its slot and its [`Exact`] value |

use freshet_rows::varint;
use smallvec::SmallVec;

use super::Accumulation;
use super::exact::Exact;
use super::group::take_bytes;
use crate::select::short_word;

const HAS_EXCEPTIONS: u8 = 1 << 4;

/// A packed number has no more bits than this beside its sign, so that a few of them can be added without overflow.
const PACKED_BITS_MAX: u32 = 61;

/// Where the sums of one aggregate's calls are in its vectors.
pub struct Slots {
    /// For each call, the slot of each of its tallies.
    pub of_call: Vec<SmallVec<[usize; 6]>>,
    /// How many of the slots count rows.
    counts: usize,
    len: usize,
}

impl Slots {
    pub fn new<'a>(calls: impl Iterator<Item = &'a Accumulation> + Clone) -> Self {
        let counts = calls.clone().flat_map(Accumulation::tallies).filter(|tally| tally.is_count()).count();
        let mut next = [0, counts];
        let mut slots = |call: &Accumulation| {
            let slots = call.tallies().iter().map(|tally| {
                let next = &mut next[usize::from(!tally.is_count())];
                std::mem::replace(next, *next + 1)
            });
            slots.collect()
        };
        let of_call = calls.map(&mut slots).collect();
        Self { of_call, counts, len: next[1] }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// Takes the vector off the front of these bytes, and returns its exceptions.
    #[inline(always)]
    pub fn pass<'a>(&self, bytes: &mut &'a [u8]) -> Exceptions<'a> {
        let header = bytes[0];
        let (counts, totals) = widths(header);
        *bytes = &bytes[1 + self.counts * counts + (self.len - self.counts) * totals..];
        Exceptions(if header & HAS_EXCEPTIONS == 0 { &[] } else { take_bytes(bytes) })
    }

    #[inline]
    pub fn place(&self, slot: usize) -> Place {
        Place { counts: slot.min(self.counts), totals: slot.saturating_sub(self.counts), is_total: slot >= self.counts }
    }
}

/// Where one slot is in every vector.
#[derive(Clone, Copy)]
pub struct Place {
    /// How many counts and totals come before it.
    counts: usize,
    totals: usize,
    is_total: bool,
}

impl Place {
    /// The slot's packed number in the vector at the front of these bytes. It is quickest if 8 bytes follow the vector.
    #[inline(always)]
    pub fn read(self, vector: &[u8]) -> i64 {
        let (counts, totals) = widths(vector[0]);
        let unused_bits = 64 - 8 * if self.is_total { totals } else { counts };
        let number = &vector[1 + self.counts * counts + self.totals * totals..];
        let word = number.first_chunk().map_or_else(|| short_word(number) as i64, |word| i64::from_le_bytes(*word));
        word << unused_bits >> unused_bits
    }
}

/// The widths of the counts and of the totals, in bytes.
#[inline]
fn widths(header: u8) -> (usize, usize) {
    (1 << (header & 3), 1 << (header >> 2 & 3))
}

/// The slots and values of a vector's exceptions.
#[derive(Clone, Copy)]
pub struct Exceptions<'a>(&'a [u8]);

impl Iterator for Exceptions<'_> {
    type Item = (usize, Exact);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        Some((varint::take(&mut self.0)? as usize, Exact::read(&mut self.0)))
    }
}

/// A vector while it is being added up. It is reused from one group to the next.
#[derive(Default)]
pub struct Vector {
    /// One for each slot. They may be set to any value before [`Vector::write`].
    pub integers: Vec<i64>,
    /// What some slots hold in addition to their integers. Each slot is listed once at most.
    exceptions: Vec<(usize, Exact)>,
}

impl Vector {
    /// Makes all sums zero.
    #[inline]
    pub fn reset(&mut self, slots: &Slots) {
        if self.integers.len() != slots.len {
            self.integers.resize(slots.len, 0);
        }
        each(slots.len, |slot| self.integers[slot] = 0);
        self.exceptions.clear();
    }

    /// Takes a vector off the front of these bytes, and adds it. Returns whether all its sums are [modest](Exact::is_modest).
    #[inline(always)]
    pub fn add(&mut self, slots: &Slots, bytes: &mut &[u8]) -> bool {
        let (vector, (count_width, total_width)) = (&bytes[1..], widths(bytes[0]));
        let (counts, totals) = self.integers.split_at_mut(slots.counts);
        add_packed(counts, vector, count_width);
        add_packed(totals, &vector[slots.counts * count_width..], total_width);
        // It would take billions of narrower numbers to come near an overflow.
        if count_width == 8 || total_width == 8 {
            self.set_aside_large_integers();
        }
        let exceptions = slots.pass(bytes);
        exceptions.0.is_empty() || self.add_exceptions(exceptions)
    }

    fn add_exceptions(&mut self, exceptions: Exceptions) -> bool {
        let mut are_modest = true;
        for (slot, value) in exceptions {
            are_modest &= value.is_modest();
            self.add_exact(slot, value);
        }
        are_modest
    }

    #[inline]
    pub fn add_exact(&mut self, slot: usize, value: Exact) {
        match self.exceptions.iter_mut().find(|(known, _)| *known == slot) {
            Some((_, sum)) => sum.add(&value),
            None => self.exceptions.push((slot, value)),
        }
    }

    /// Whether all its sums are [modest](Exact::is_modest). It may be asked only after [`Vector::write`].
    #[inline]
    pub fn is_modest(&self) -> bool {
        self.exceptions.iter().all(|(_, sum)| sum.is_modest())
    }

    fn set_aside_large_integers(&mut self) {
        if magnitude(&self.integers) >> PACKED_BITS_MAX == 0 {
            return;
        }
        for slot in 0..self.integers.len() {
            if magnitude(&self.integers[slot..=slot]) >> PACKED_BITS_MAX != 0 {
                let large = std::mem::take(&mut self.integers[slot]);
                self.add_exact(slot, Exact::integer(large));
            }
        }
    }

    /// Leaves each sum in only one place: in its integer if it fits there, and otherwise among the exceptions.
    fn normalize(&mut self) {
        self.set_aside_large_integers();
        self.exceptions.retain_mut(|(slot, sum)| {
            let integer = std::mem::take(&mut self.integers[*slot]);
            if integer != 0 {
                sum.add(&Exact::integer(integer));
            }
            let small = sum.to_i128().filter(|sum| sum.unsigned_abs() >> PACKED_BITS_MAX == 0);
            self.integers[*slot] = small.unwrap_or(0) as i64;
            small.is_none()
        });
        self.exceptions.sort_unstable_by_key(|(slot, _)| *slot);
    }

    #[inline(always)]
    pub fn write(&mut self, slots: &Slots, out: &mut Vec<u8>) {
        let magnitudes =
            |integers: &[i64]| (magnitude(&integers[..slots.counts]), magnitude(&integers[slots.counts..]));
        let (mut counts, mut totals) = magnitudes(&self.integers);
        if !self.exceptions.is_empty() || (counts | totals) >> PACKED_BITS_MAX != 0 {
            self.normalize();
            (counts, totals) = magnitudes(&self.integers);
        }
        let flag = if self.exceptions.is_empty() { 0 } else { HAS_EXCEPTIONS };
        let header = width_logarithm(counts) | width_logarithm(totals) << 2 | flag;
        let (count_width, total_width) = widths(header);
        out.push(header);
        write_packed(&self.integers[..slots.counts], count_width, out);
        write_packed(&self.integers[slots.counts..], total_width, out);
        if !self.exceptions.is_empty() {
            varint::put_written(out, |out| {
                for (slot, sum) in &self.exceptions {
                    varint::put(out, *slot as u64);
                    sum.write(out);
                }
            });
        }
    }

    /// Whether a slot's sum is zero. It may be asked only after [`Vector::write`], which leaves each sum in one place.
    #[inline]
    pub fn is_zero(&self, slot: usize) -> bool {
        self.integers[slot] == 0 && self.exceptions.iter().all(|(other, _)| *other != slot)
    }
}

/// Visits the positions below `len`. Most vectors are so short that setting up a loop of vector instructions would take longer.
#[inline(always)]
fn each(len: usize, mut visit: impl FnMut(usize)) {
    const UNROLLED_MAX: usize = 4;
    if len > UNROLLED_MAX {
        return (0..len).for_each(visit);
    }
    for at in 0..UNROLLED_MAX {
        if at == len {
            break;
        }
        visit(at);
    }
}

/// A number that has as many bits as the largest of these has beside its sign.
#[inline]
fn magnitude(integers: &[i64]) -> u64 {
    let mut bits = 0;
    each(integers.len(), |at| bits |= (integers[at] ^ (integers[at] >> 63)) as u64);
    bits
}

#[inline]
fn width_logarithm(magnitude: u64) -> u8 {
    u8::from(magnitude >> 7 != 0) + u8::from(magnitude >> 15 != 0) + u8::from(magnitude >> 31 != 0)
}

#[inline(always)]
fn add_packed(sums: &mut [i64], packed: &[u8], width: usize) {
    #[inline(always)]
    fn add<const WIDTH: usize>(sums: &mut [i64], packed: &[u8], widen: impl Fn([u8; WIDTH]) -> i64) {
        let numbers = &packed.as_chunks().0[..sums.len()];
        each(sums.len(), |at| sums[at] += widen(numbers[at]));
    }
    match width {
        1 => add(sums, packed, |number| i8::from_le_bytes(number).into()),
        2 => add(sums, packed, |number| i16::from_le_bytes(number).into()),
        4 => add(sums, packed, |number| i32::from_le_bytes(number).into()),
        _ => add(sums, packed, i64::from_le_bytes),
    }
}

#[inline(always)]
fn write_packed(integers: &[i64], width: usize, out: &mut Vec<u8>) {
    for integer in integers {
        varint::put_prefix(out, integer.to_le_bytes(), width);
    }
}

#[cfg(test)]
mod tests {
    use super::super::tallies::Tally;
    use super::*;

    #[test]
    fn sums_pass_through_every_width_and_back() {
        let slots = Slots::new([Accumulation::Sums(&[Tally::Values, Tally::Total])].iter());
        let steps = [1, 126, 1, -256, -1, 1 << 15, 1 << 31, (1 << 61) - 1, i64::MAX, i64::MAX, -i64::MAX];
        let (mut vector, mut state, mut expected) = (Vector::default(), vec![0; 3], 0i128);
        for step in steps.into_iter().chain(steps.map(|step| -step)) {
            let mut record = Vec::new();
            vector.reset(&slots);
            vector.integers.copy_from_slice(&[1, step]);
            vector.write(&slots, &mut record);

            vector.reset(&slots);
            vector.add(&slots, &mut &std::mem::take(&mut state)[..]);
            vector.add(&slots, &mut &record[..]);
            vector.write(&slots, &mut state);
            expected += i128::from(step);
            let padded = [&state[..], &[0; 8]].concat();
            let exception = slots.pass(&mut &state[..]).next().and_then(|(_, sum)| sum.to_i128());
            assert_eq!(exception.unwrap_or(slots.place(1).read(&padded).into()), expected);
            assert_eq!(vector.is_zero(1), expected == 0);
        }
        assert_eq!(state, [0, 2 * steps.len() as u8, 0]);
    }
}
