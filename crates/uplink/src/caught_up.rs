//! When each table's source was read to its end, as of each recent epoch.

use std::collections::BTreeMap;

use freshet_protocol::gateway::CaughtUp;
use freshet_protocol::{Epoch, TableId, Timestamp};

/// Beyond so many for one table, the older half is thinned out. A reader who is far behind is then told of more lag than
/// there was.
const HISTORY_MAX: usize = 64;

/// Each table's list is sorted by epoch.
#[derive(Debug, Default)]
pub(crate) struct History(BTreeMap<TableId, Vec<CaughtUp>>);

impl History {
    pub fn add(&mut self, table: TableId, told: CaughtUp) {
        let known = self.0.entry(table).or_default();
        match known.binary_search_by_key(&told.epoch, |it| it.epoch) {
            Ok(at) => known[at] = known[at].max(told),
            Err(at) => known.insert(at, told),
        }
        if known.len() > HISTORY_MAX {
            let is_kept = |at: usize| at.is_multiple_of(2) || at > HISTORY_MAX / 2;
            *known = known.iter().enumerate().filter(|(at, _)| is_kept(*at)).map(|(_, it)| *it).collect();
        }
    }

    /// The earliest epoch that is known to have all that the source had at some time. Thinning keeps it.
    pub fn first(&self, table: TableId) -> Option<Epoch> {
        Some(self.0.get(&table)?.first()?.epoch)
    }

    /// The time up to which the table has all of its source's changes at this epoch, if any is known.
    pub fn as_of(&self, table: TableId, epoch: Epoch) -> Option<Timestamp> {
        Some(self.0.get(&table)?.iter().rfind(|it| it.epoch <= epoch)?.as_of)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_epoch_is_never_credited_with_what_a_later_one_read() {
        let (mut history, table) = (History::default(), TableId(1));
        for number in (10..10_000).step_by(10) {
            history.add(table, CaughtUp { epoch: Epoch(number), as_of: Timestamp(number as i64) });
        }
        assert!(history.0[&table].len() <= HISTORY_MAX);
        assert_eq!(history.as_of(table, Epoch(9)), None);
        assert_eq!(history.as_of(table, Epoch(9_985)), Some(Timestamp(9_980)));
        assert!((10..10_000).all(|number| history.as_of(table, Epoch(number)).unwrap().0 <= number as i64));
    }
}
