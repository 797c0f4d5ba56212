//! Keeps a join's result small enough to be counted.
//!
//! Equal rows are counted and not listed, so a few joins can make more than 64 bits hold, at once or little by little.
//! Each vnode therefore keeps the balance of the copies that it has yielded and taken back. All vnodes' balances together
//! fit a count, and so does any part of the result that a reader adds up.

use std::collections::BTreeMap;

use freshet_protocol::{VNODES, Vnode};
use freshet_rows::varint;
use freshet_state::{Key, Tables, Update};

use crate::OverBudget;

/// The slot of the map. The hot keys have the first.
const BALANCES: u8 = 1;

/// Of one pair, and of a vnode's balance.
const COPIES_MAX: u64 = 1_000_000_000_000_000;
const _: () = assert!(COPIES_MAX * (VNODES as u64) < i64::MAX as u64 / 2);

/// A pair with no more copies is left out, so ordinary joins keep nothing. It takes trillions to fill the other half.
const FEW_COPIES_MAX: u64 = 1_000_000;

/// Books one batch of pairs, given their counts and the vnode in which each was made.
pub fn book(tables: Tables, counts: &[i64], vnode_of: impl Fn(usize) -> Vnode) -> Result<(), OverBudget> {
    let mut gains = BTreeMap::<Vnode, i64>::new();
    for (pair, count) in counts.iter().enumerate().filter(|(_, count)| count.unsigned_abs() > FEW_COPIES_MAX) {
        *gains.entry(vnode_of(pair)).or_default() += within_bounds(*count)?;
    }
    gains.into_iter().try_for_each(|(vnode, mut balance)| {
        tables.map(BALANCES).update(Key::new(vnode, &[]), |old, new| {
            balance += old.map_or(0, |mut old| varint::take_signed(&mut old).expect("a balance was stored"));
            varint::put_signed(new, balance);
            if balance == 0 { Update::Remove } else { Update::Put }
        });
        within_bounds(balance).map(drop)
    })
}

fn within_bounds(copies: i64) -> Result<i64, OverBudget> {
    if copies.unsigned_abs() > COPIES_MAX { Err(OverBudget) } else { Ok(copies) }
}
