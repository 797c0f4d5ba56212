//! One group's state: how records add to it, and what row it stands for.
//!
//! The row is a function of the state alone, so a row to retract is computed again instead of being kept.

use std::cmp::Ordering;

use freshet_plan::TotalsCall;
use freshet_rows::{Codec, varint};
use freshet_state::{Key, append, compare};
use smallvec::SmallVec;

use super::Accumulation;
use super::bags::{BagKey, Bags};
use super::exact::Exact;
use super::vector::{Slots, Vector};

pub struct Schema {
    pub key: Codec,
    pub append_only: bool,
    pub calls: Vec<(TotalsCall, Accumulation)>,
    pub slots: Slots,
    /// The positions of the calls that are not made from sums, in order.
    pub unsummed: Vec<usize>,
    /// The slots that count the rows of each output. If every output has one, a group is kept for as long as one of them is
    /// not zero. The group's own count may then include rows that no output wants, and is ignored.
    presences: Option<Vec<usize>>,
    /// It has rankings. The sums of one whose view has gone need not be kept right.
    is_ranked: bool,
    has_bags: bool,
}

impl Schema {
    pub fn new(totals: &freshet_plan::Totals) -> Self {
        let calls = totals.calls.iter().map(|call| (call.clone(), Accumulation::of(call, totals.append_only)));
        let calls: Vec<_> = calls.collect();
        let slots = Slots::new(calls.iter().map(|(_, accumulation)| accumulation));
        let presences: Option<Vec<usize>> =
            totals.rankings.iter().map(|ranking| Some(slots.of_call[ranking.presence?][0])).collect();
        Self {
            key: Codec::keys(&totals.group),
            append_only: totals.append_only,
            unsummed: (0..calls.len()).filter(|call| slots.of_call[*call].is_empty()).collect(),
            presences: presences.filter(|presences| !presences.is_empty()),
            is_ranked: !totals.rankings.is_empty(),
            has_bags: calls.iter().any(|(_, accumulation)| matches!(accumulation, Accumulation::Bag(_))),
            calls,
            slots,
        }
    }

    /// Makes `new` the sum of a group's state and its records, and returns whether the group has any rows.
    pub fn merge<'a, 'r: 'a>(
        &self,
        key: Key,
        mut old: Option<Stored<'a>>,
        parts: &mut [&'r [u8]],
        bags: &mut Bags,
        new: &mut Written,
    ) -> bool {
        new.hidden.clear();
        new.shown.clear();
        let rows = sum(old.as_mut().map(|old| &mut old.hidden), parts, &mut new.hidden);
        new.sums.reset(&self.slots);
        for bytes in &mut *parts {
            new.sums.add(&self.slots, bytes);
        }
        let was_modest = old.as_mut().is_none_or(|old| new.sums.add(&self.slots, &mut old.shown));
        new.sums.write(&self.slots, &mut new.shown);
        new.stays_modest = was_modest && new.sums.is_modest();
        if self.has_bags {
            check_size(&new.hidden);
        }
        for &index in &self.unsummed {
            let mut own = SmallVec::<[&'a [u8]; 4]>::new();
            for part in &mut *parts {
                if let part @ [_, ..] = take_bytes(part) {
                    own.push(part);
                }
            }
            let result = old.as_mut().map_or(&[][..], |old| take_bytes(&mut old.shown));
            let (call, Accumulation::Bag(fields)) = &self.calls[index] else {
                let least = |a: &'a [u8], b| if a.is_empty() || compare(b, a).is_lt() { b } else { a };
                put_bytes(&mut new.shown, own.iter().copied().fold(result, least));
                continue;
            };
            let note = old.as_mut().map_or(&[][..], |old| take_bytes(&mut old.hidden));
            if own.is_empty() {
                put_bytes(&mut new.hidden, note);
                put_bytes(&mut new.shown, result);
            } else {
                bags.update(BagKey { group: key, call: index }, (call, fields), (result, note), &own, new);
            }
        }
        new.is_impossible |= self.is_impossible(rows, &new.sums);
        self.presences.as_ref().map_or(rows.is_ne(), |slots| slots.iter().any(|slot| !new.sums.is_zero(*slot)))
    }

    /// Whether no bag of rows has these sums. `rows` compares the group's own count with zero.
    #[inline]
    fn is_impossible(&self, rows: Ordering, sums: &Vector) -> bool {
        match (&self.presences, rows) {
            (Some(slots), _) => slots.iter().any(|slot| sums.integers[*slot] < 0),
            (None, Ordering::Greater) => false,
            (None, Ordering::Equal) => !self.is_ranked && sums.integers.iter().any(|sum| *sum != 0),
            (None, Ordering::Less) => true,
        }
    }
}

/// A bag counts its values in 64 bits. If the number of the group's rows fits those, so does every such count and their sum.
#[inline]
fn check_size(mut hidden: &[u8]) {
    if Exact::take_plain(&mut hidden).is_none()
        && Exact::read(&mut hidden).to_i128().is_none_or(|rows| i64::try_from(rows).is_err())
    {
        crate::counts::overflow();
    }
}

/// Adds up the numbers at the front of the old state and of the records. Returns how their sum compares with zero.
#[inline(always)]
fn sum(old: Option<&mut &[u8]>, parts: &mut [&[u8]], new: &mut Vec<u8>) -> Ordering {
    let (mut plain, mut other) = (0, None);
    if let Some(old) = old {
        plain += take_number(old, &mut other);
    }
    for part in parts {
        plain += take_number(part, &mut other);
    }
    let Some(mut sum) = other else {
        Exact::write_integer(plain, new);
        return plain.cmp(&0);
    };
    sum.add(&Exact::integer(plain));
    sum.write(new);
    sum.to_i128().map_or(Ordering::Greater, |sum| sum.cmp(&0))
}

/// Returns it if it is plain, and otherwise adds it to the `other` ones.
#[inline(always)]
fn take_number(bytes: &mut &[u8], other: &mut Option<Exact>) -> i128 {
    #[cold]
    fn take_other(bytes: &mut &[u8], other: &mut Option<Exact>) -> i64 {
        other.get_or_insert(Exact::ZERO).add(&Exact::read(bytes));
        0
    }
    Exact::take_plain(bytes).unwrap_or_else(|| take_other(bytes, other)).into()
}

/// As [`varint::put_bytes`], and quicker for few bytes.
#[inline(always)]
pub fn put_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    varint::put(out, bytes.len() as u64);
    append(out, bytes);
}

#[inline(always)]
pub fn take_bytes<'a>(bytes: &mut &'a [u8]) -> &'a [u8] {
    varint::take_bytes(bytes).expect("a whole record")
}

/// A group's state.
#[derive(Clone, Copy)]
pub struct Stored<'a> {
    /// What may change while its row does not: the number of its rows, and a note for each bag.
    pub hidden: &'a [u8],
    /// The vector of its sums, and then the result of each other call.
    pub shown: &'a [u8],
}

impl<'a> Stored<'a> {
    #[inline]
    pub fn read(mut bytes: &'a [u8]) -> Self {
        Self { hidden: take_bytes(&mut bytes), shown: bytes }
    }
}

/// The same, while it is written.
#[derive(Default)]
pub struct Written {
    pub hidden: Vec<u8>,
    pub shown: Vec<u8>,
    /// All of its sums are [modest](Exact::is_modest), and were so before.
    pub stays_modest: bool,
    /// This group or an earlier one has lost a row that it did not have.
    pub is_impossible: bool,
    sums: Vector,
}
