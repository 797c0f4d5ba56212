//! Erases the columns that no view reads from facts that have expired from their table.
//!
//! Until then a view may be created that covers those facts, and comes to read any column of them here.

use std::time::Duration;

use freshet_operators::{Context, Emit, OverBudget};
use freshet_plan::Type;
use freshet_protocol::{Deadline, Timestamp, Vnode};
use freshet_rowstore::{Block, Blocks};
use freshet_state::{Key, Map};
use serde::{Deserialize, Serialize};

use crate::shards::slot;

/// A gateway may plan a view with news of the table that is some seconds old.
const DELAY: Duration = Duration::from_secs(60);
/// A step with messages erases no more facts than this, and twice as many as have been appended lately.
const BUSY_STEP_FACTS: usize = 2048;

pub struct Erasure {
    /// The table's. It may have been lifted since the store was planned.
    retention: Option<Duration>,
    is_kept: Vec<bool>,
    /// No block that has yet to be erased is older.
    oldest: Timestamp,
    appended_facts: usize,
}

/// How far a shard has been erased.
#[derive(Default, Serialize, Deserialize)]
struct Progress {
    /// The blocks before `next` have no other columns than these.
    is_left: Vec<bool>,
    next: u64,
    /// One more than the number of the last block.
    end: u64,
}

impl Progress {
    fn of(map: &Map, shard: Vnode) -> Self {
        map.get(Key::new(shard, &[])).map(|it| postcard::from_bytes(it).expect("it was stored")).unwrap_or_default()
    }

    fn store(&self, map: &mut Map, shard: Vnode) {
        map.put(Key::new(shard, &[]), &postcard::to_stdvec(self).expect("it is plain data"));
    }
}

impl Erasure {
    pub fn new(retention: Option<Duration>, is_kept: Vec<bool>) -> Self {
        Self { retention, is_kept, oldest: Timestamp(i64::MIN), appended_facts: 0 }
    }

    pub fn has_work(&self) -> bool {
        self.retention.is_some() && self.is_kept.contains(&false)
    }

    /// `None` if it has nothing left to erase, or has yet to look.
    pub fn next(&self) -> Option<Deadline> {
        let has_blocks = self.has_work() && ![i64::MIN, i64::MAX].contains(&self.oldest.0);
        has_blocks.then_some(Deadline { since: self.oldest, age: self.retention?.saturating_add(DELAY) })
    }

    pub fn note_appended(&mut self, context: &Context, shard: Vnode, block: Block) {
        let map = &mut context.tables.map(slot::ERASED);
        Progress { end: block.number + 1, ..Progress::of(map, shard) }.store(map, shard);
        self.oldest = self.oldest.min(context.time);
        self.appended_facts += block.row_count();
    }

    /// Erases some of what is due.
    pub fn advance(
        &mut self,
        context: &Context,
        (blocks, types): (&mut Blocks, &[Type]),
        is_busy: bool,
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        let appended = std::mem::take(&mut self.appended_facts);
        let expired = self.retention.map(|retention| context.time.ago(retention.saturating_add(DELAY), context.leaps));
        let Some(expired) = expired.filter(|expired| self.has_work() && self.oldest <= *expired) else { return Ok(()) };
        let (map, mut oldest) = (&mut context.tables.map(slot::ERASED), Timestamp(i64::MAX));
        let mut facts_left = if is_busy { BUSY_STEP_FACTS + 2 * appended } else { usize::MAX };
        for shard in map.vnodes() {
            let mut progress = Progress::of(map, shard);
            progress.is_left.resize(self.is_kept.len(), false);
            if progress.is_left.iter().zip(&self.is_kept).any(|(is_left, is_kept)| *is_left && !is_kept) {
                progress.next = 0;
            }
            progress.is_left.clone_from(&self.is_kept);
            while progress.next < progress.end {
                let time = blocks.time(shard, progress.next).unwrap_or(expired);
                if time > expired || facts_left == 0 || !out.has_fuel() {
                    oldest = oldest.min(time);
                    break;
                }
                let (facts, bytes) = blocks.erase(shard, progress.next, types, |column| self.is_kept[column]);
                (progress.next, facts_left) = (progress.next + 1, facts_left.saturating_sub(facts));
                out.has_read(facts, bytes);
                out.work(&[])?;
            }
            progress.store(map, shard);
        }
        self.oldest = oldest;
        Ok(())
    }
}
