//! One group's state: how records add to it, and what row it stands for.
//!
//! The row is a function of the state alone, so a row to retract is computed again instead of being kept.

use freshet_plan::TotalsCall;
use freshet_rows::{Codec, varint};
use freshet_state::Key;

use super::Accumulation;
use super::bags::Bags;
use super::exact::Exact;

pub struct Schema {
    pub key: Codec,
    pub append_only: bool,
    pub calls: Vec<(TotalsCall, Accumulation)>,
    /// For each call, whether it counts the rows of an output. If every output has such a call, a group is kept for as long
    /// as one of them is not zero. The group's own count may then include rows that no output wants, and is ignored.
    is_presence: Option<Vec<bool>>,
}

impl Schema {
    pub fn new(totals: &freshet_plan::Totals) -> Self {
        let calls = totals.calls.iter().map(|call| (call.clone(), Accumulation::of(call, totals.append_only)));
        let presences: Option<Vec<usize>> = totals.cutoffs.iter().map(|cutoff| cutoff.presence).collect();
        let presences = presences.filter(|presences| !presences.is_empty());
        let is_presence = presences.map(|presences| (0..calls.len()).map(|call| presences.contains(&call)).collect());
        Self { key: Codec::keys(&totals.group), append_only: totals.append_only, calls: calls.collect(), is_presence }
    }

    /// Makes `new` the sum of a group's state and its records, and returns whether the group has any rows.
    pub fn merge<'a>(
        &self,
        key: Key,
        mut old: Option<Stored<'a>>,
        parts: &mut [&'a [u8]],
        bags: &mut Bags,
        new: &mut Written,
    ) -> bool {
        new.hidden.clear();
        new.shown.clear();
        let mut has_rows = sum(old.as_mut().map(|old| &mut old.hidden), parts, &mut new.hidden);
        has_rows &= self.is_presence.is_none();
        for (index, (call, accumulation)) in self.calls.iter().enumerate() {
            match accumulation {
                Accumulation::Sums(_) if self.is_presence.as_ref().is_some_and(|is_presence| is_presence[index]) => {
                    has_rows |= sum(old.as_mut().map(|old| &mut old.shown), parts, &mut new.shown);
                }
                Accumulation::Sums(tallies) => {
                    tallies.iter().for_each(|_| _ = sum(old.as_mut().map(|old| &mut old.shown), parts, &mut new.shown));
                }
                Accumulation::Least(_) => {
                    let values = parts.iter_mut().chain(old.as_mut().map(|old| &mut old.shown)).map(take_bytes);
                    varint::put_bytes(
                        &mut new.shown,
                        values.filter(|value| !value.is_empty()).min().unwrap_or_default(),
                    );
                }
                Accumulation::Bag(fields) => {
                    check_size(&new.hidden);
                    bags.update((key, index), (call, fields), parts.iter_mut().map(take_bytes), &mut old, new);
                }
            }
        }
        has_rows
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

/// Adds up the numbers at the front of the old state and of the records. Returns whether their sum is not zero.
#[inline(always)]
fn sum(old: Option<&mut &[u8]>, parts: &mut [&[u8]], new: &mut Vec<u8>) -> bool {
    let (mut plain, mut other) = (0, None);
    if let Some(old) = old {
        plain += take_number(old, &mut other);
    }
    for part in parts {
        plain += take_number(part, &mut other);
    }
    let Some(mut sum) = other else {
        Exact::write_integer(plain, new);
        return plain != 0;
    };
    sum.add(&Exact::integer(plain));
    sum.write(new);
    !sum.is_zero()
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

#[inline]
pub fn take_bytes<'a>(bytes: &mut &'a [u8]) -> &'a [u8] {
    varint::take_bytes(bytes).expect("a whole record")
}

/// A group's state.
#[derive(Clone, Copy)]
pub struct Stored<'a> {
    /// What may change while its row does not: the number of its rows, and a note for each bag.
    pub hidden: &'a [u8],
    /// For each call, what its result is made from.
    pub shown: &'a [u8],
}

impl<'a> Stored<'a> {
    pub fn read(mut bytes: &'a [u8]) -> Self {
        Self { hidden: take_bytes(&mut bytes), shown: bytes }
    }
}

/// The same, while it is written.
#[derive(Default)]
pub struct Written {
    pub hidden: Vec<u8>,
    pub shown: Vec<u8>,
}
