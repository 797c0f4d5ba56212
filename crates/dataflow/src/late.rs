//! The late rows of a table. Under a retention they leave when the batches that brought them do.
//!
//! It is a map from each row to its count, as for any other bag. After the count come the parts of which it is the sum:
//! for each *period* in which copies of the row came, when the last of them did and how many they were. Those are times,
//! so they keep their meaning when the table gets another retention.
//!
//! Retention takes no row out of a view, so the rows that leave are not emitted.

use std::time::Duration;

use freshet_operators::{Record, counts};
use freshet_protocol::{Leap, Timestamp};
use freshet_rows::varint;
use freshet_state::{Key, Tables, Update};

/// Finding the expired rows takes a pass over all, so it is done only so many times in one retention.
const PERIODS_PER_RETENTION: u32 = 16;
const PERIOD_MIN: Duration = Duration::from_secs(1);

/// `None` keeps the rows for ever, and then all of time is one period.
#[derive(Clone, Copy)]
pub struct Retention(pub Option<Duration>);

impl Retention {
    fn period_of(self, time: Timestamp) -> i64 {
        let Some(retention) = self.0 else { return 0 };
        let period = (retention / PERIODS_PER_RETENTION).max(PERIOD_MIN);
        time.0.div_euclid(i64::try_from(period.as_micros()).unwrap_or(i64::MAX))
    }

    /// The rows of earlier periods than this have expired.
    fn oldest_kept(self, now: Timestamp, leaps: &[Leap]) -> i64 {
        self.0.map_or(0, |retention| self.period_of(now.ago(retention, leaps)))
    }

    /// Whether any rows can expire between two epochs. The time of the earlier one is unknown in a generation's first.
    pub fn is_due(self, before: Option<Timestamp>, now: Timestamp, leaps: &[Leap]) -> bool {
        self.0.is_some() && before.is_none_or(|before| self.oldest_kept(before, leaps) != self.oldest_kept(now, leaps))
    }

    /// Stores an epoch's late rows. A record is a count and a row.
    pub fn receive(self, tables: Tables, now: Timestamp, records: &[Record]) {
        let (mut rows, period) = (tables.map(0), self.period_of(now));
        for &Record { vnode, mut bytes } in records {
            let count = varint::take_signed(&mut bytes).expect("a record starts with its count");
            rows.update(Key::new(vnode, bytes), |old, new| {
                let mut parts: Vec<_> = old.into_iter().flat_map(parts).collect();
                match parts.last_mut() {
                    Some(last) if self.period_of(last.0) == period => *last = (now, counts::add(last.1, count)),
                    _ => parts.push((now, count)),
                }
                encode(&parts, new);
                Update::Put
            });
        }
    }

    /// Removes the rows that are past the retention.
    pub fn expire(self, tables: Tables, now: Timestamp, leaps: &[Leap]) {
        if self.0.is_none() {
            return;
        }
        let (mut rows, oldest) = (tables.map(0), self.oldest_kept(now, leaps));
        let is_kept = |(came, _): &(Timestamp, i64)| self.period_of(*came) >= oldest;
        for vnode in rows.vnodes() {
            let mut expired = Vec::new();
            rows.for_each(vnode, |row, value| {
                if !parts(value).all(|part| is_kept(&part)) {
                    expired.push(row.to_vec());
                }
            });
            for row in expired {
                rows.update(Key::new(vnode, &row), |old, new| {
                    let kept: Vec<_> = old.into_iter().flat_map(parts).filter(is_kept).collect();
                    encode(&kept, new);
                    if kept.is_empty() { Update::Remove } else { Update::Put }
                });
            }
        }
    }
}

/// Each part's time and count.
fn parts(mut value: &[u8]) -> impl Iterator<Item = (Timestamp, i64)> {
    varint::take_signed(&mut value).expect("a count was stored");
    std::iter::from_fn(move || varint::take_signed(&mut value).map(Timestamp).zip(varint::take_signed(&mut value)))
}

fn encode(parts: &[(Timestamp, i64)], out: &mut Vec<u8>) {
    varint::put_signed(out, parts.iter().map(|(_, count)| *count).fold(0, counts::add));
    for (came, count) in parts {
        varint::put_signed(out, came.0);
        varint::put_signed(out, *count);
    }
}
