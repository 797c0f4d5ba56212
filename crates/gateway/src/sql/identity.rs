//! Gives out the numbers of identity columns.
//!
//! Each column has a counter in the log, which is kept as a producer's sequence is. A gateway takes a run of its positions
//! with an empty batch, which is applied only if it begins right after the last. It uses them only once that is
//! acknowledged. So no fault gives a position twice, and one that is lost only leaves a gap. A restore leaves one too.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::Array;
use freshet_plan::{Catalog, Identity, Table, Type, Value};
use freshet_protocol::gateway::{Batch as Offer, Sequence, Verdict};
use freshet_rows::{Batch, array_of, value_at};
use freshet_uplink::Upload;
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::select::patiently;
use crate::sources::PRODUCER_PREFIX;
use crate::{Error, Gateway, Kind, Result};

/// Positions are used for this long without asking whether another gateway has taken later ones. So numbers that are
/// given further apart in time are in order.
const UNCHECKED_TIME_MAX: Duration = Duration::from_secs(1);
/// A gateway takes twice as many spare positions each time that it runs out within that time, up to this many.
const SPARE_MAX: u64 = 1024;
/// When a gateway knows more counters, it forgets them all.
const COUNTERS_MAX: usize = 4096;
/// A restore skips so many positions, and for each second of the backup's age so many more. A narrow column that gave
/// more for long would run out within a year.
const SKIPPED_MIN: u64 = 1_000_000;
const SKIPPED_PER_SECOND_OF_BIGINT: u64 = 1_000_000;
const SKIPPED_PER_SECOND: u64 = 100;

/// What this gateway has taken of each counter.
#[derive(Default)]
pub(super) struct Counters(std::sync::Mutex<HashMap<String, Arc<Mutex<Taken>>>>);

#[derive(Default)]
struct Taken {
    /// Counted from 0.
    unused: Range<u64>,
    spare: u64,
    /// When the last of them were asked for.
    asked: Option<Instant>,
}

impl Gateway {
    /// Puts new numbers, which ascend, in place of the NULLs in these identity columns.
    pub(super) async fn number_rows(&self, table: &Table, columns: &[usize], batches: &mut [Batch]) -> Result<()> {
        for &at in columns {
            let (identity, ty) = (&table.constraints.identities[&at], table.columns[at].ty);
            let count: usize = batches.iter().map(|batch| batch.columns[at].null_count()).sum();
            let mut positions = patiently("new ids", self.take_positions(&identity.counter, count as u64)).await??;
            let mut number = || {
                let position = i128::from(positions.next().expect("one was taken for each NULL"));
                let number = i128::from(identity.first) + position * i128::from(identity.step);
                i64::try_from(number).ok().filter(|it| *it <= greatest(identity, ty)).map(Value::Int)
            };
            for batch in batches.iter_mut() {
                let given = &batch.columns[at];
                let values =
                    (0..batch.len()).map(|row| if given.is_null(row) { number() } else { Some(value_at(given, row)) });
                let values = values.collect::<Option<Vec<_>>>().ok_or_else(|| used_up(table, at))?;
                batch.columns[at] = array_of(ty, &values);
            }
        }
        Ok(())
    }

    async fn take_positions(&self, counter: &str, count: u64) -> Result<Range<u64>> {
        let taken = {
            let mut counters = self.sql.counters.0.lock().expect("its holders do not panic");
            if counters.len() > COUNTERS_MAX {
                counters.clear();
            }
            counters.entry(counter.to_owned()).or_default().clone()
        };
        let taken = &mut *taken.lock().await;
        let is_recent = taken.asked.is_some_and(|asked| asked.elapsed() < UNCHECKED_TIME_MAX);
        let left = taken.unused.end - taken.unused.start;
        if count > 0 && (left < count || !is_recent) {
            let spare = if is_recent { (2 * taken.spare).clamp(1, SPARE_MAX) } else { 0 };
            let (producer, asked) = (producer_of(counter), Instant::now());
            // What is left is still in order if nobody else has taken any since.
            let mut wanted = taken.unused.start..taken.unused.end + count.saturating_sub(left).max(1) + spare;
            let mut first_new = taken.unused.end;
            while let Some(next) = self.try_to_take(&producer, first_new..wanted.end).await? {
                (first_new, wanted) = (next, next..next + count + spare);
            }
            *taken = Taken { unused: wanted, spare, asked: Some(asked) };
        }
        taken.unused.start += count;
        Ok(taken.unused.start - count..taken.unused.start)
    }

    /// Unless these positions are this gateway's now, it gives the first that nobody has taken.
    async fn try_to_take(&self, producer: &Arc<str>, positions: Range<u64>) -> Result<Option<u64>> {
        let sequence = Some(Sequence { producer: producer.clone(), first: positions.start + 1, last: positions.end });
        let offered = self.offer(Upload { batch: Offer { sequence, ..Offer::default() }, writes: Vec::new() }).await;
        let unanswered = |error: Error| match error.kind {
            Kind::Unavailable => Error::unavailable("no coordinator has given new ids, and nothing was applied"),
            _ => error,
        };
        match offered.map_err(unanswered)? {
            Verdict::Applied(_) => Ok(None),
            Verdict::Gap { expected } => Ok(Some(expected - 1)),
            Verdict::Duplicate(_) => self.position(producer).await.map(Some).map_err(unanswered),
            _ => Err(Error::overloaded("the cluster is too far behind for more input")),
        }
    }
}

/// How many positions each counter counts as taken after a restore from a backup of this age, by its producer's name.
///
/// Nobody knows how many the original has given since, or an earlier restore of the same backup. As with epochs' numbers,
/// the gap grows with time, and faster than they are likely to. It leaves three quarters of the column's remaining numbers.
pub fn counters_after_restore(catalog: &Catalog, age: Duration, taken: impl Fn(&str) -> u64) -> Vec<(Arc<str>, u64)> {
    let skip = |identity: &Identity, ty: Type| {
        let producer = producer_of(&identity.counter);
        let all = greatest(identity, ty).abs_diff(identity.first) / identity.step.unsigned_abs();
        let (taken, rate) =
            (taken(&producer), if ty == Type::Int8 { SKIPPED_PER_SECOND_OF_BIGINT } else { SKIPPED_PER_SECOND });
        let skipped = SKIPPED_MIN + (age.as_secs_f64() * rate as f64) as u64;
        (producer, taken + skipped.min(all.saturating_sub(taken) / 4))
    };
    let of_table = |table: &Table| {
        Vec::from_iter(table.constraints.identities.iter().map(|(at, it)| skip(it, table.columns[*at].ty)))
    };
    catalog.tables.values().flat_map(of_table).collect()
}

fn producer_of(counter: &str) -> Arc<str> {
    format!("{PRODUCER_PREFIX}identity:{counter}").into()
}

fn greatest(identity: &Identity, ty: Type) -> i64 {
    identity.max.unwrap_or(i64::MAX).min(match ty {
        Type::Int2 => i16::MAX.into(),
        Type::Int4 => i32::MAX.into(),
        _ => i64::MAX,
    })
}

fn used_up(table: &Table, at: usize) -> Error {
    let message = format!(
        "column \"{}\" of \"{}\" has reached the greatest number of its identity",
        table.columns[at].name, table.name
    );
    Error { sqlstate: "2200H", ..Error::new(Kind::Invalid, "sequence_generator_limit_exceeded", message) }
        .hint("Widen it with ALTER COLUMN .. TYPE BIGINT.")
}
