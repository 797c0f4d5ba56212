//! Logs the records that go to a table of errors, at a bounded rate. A reason may quote a row, so only that table has it.

use std::time::Duration;

use tokio::time::Instant;

/// The least time between two lines about one table.
const LINE_INTERVAL: Duration = Duration::from_secs(10);

/// Some rejected records.
#[derive(Clone, Copy, Default)]
pub(super) struct Rejected {
    pub count: usize,
    /// The partition and the offset of one of them.
    pub example: Option<(i32, u64)>,
}

impl Rejected {
    pub fn add(&mut self, more: Rejected) {
        *self = Rejected { count: self.count + more.count, example: self.example.or(more.example) };
    }
}

pub(super) struct RejectionLog {
    /// The name of the table of errors.
    errors: String,
    unlogged: Rejected,
    logged_at: Option<Instant>,
}

impl RejectionLog {
    pub fn new(errors: String) -> RejectionLog {
        RejectionLog { errors, unlogged: Rejected::default(), logged_at: None }
    }

    /// Adds records that have been sealed, and returns a line for the log if one is due.
    pub fn add(&mut self, rejected: Rejected, now: Instant) -> Option<String> {
        self.unlogged.add(rejected);
        let (partition, offset) = self.unlogged.example?;
        if self.logged_at.is_some_and(|then| now < then + LINE_INTERVAL) {
            return None;
        }
        self.logged_at = Some(now);
        let (count, errors) = (std::mem::take(&mut self.unlogged).count, &self.errors);
        Some(format!(
            "records were rejected: {count}, such as offset {offset} of partition {partition}; table \"{errors}\" says why"
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_rejected_record_is_counted_in_few_lines() {
        let (mut log, start) = (RejectionLog::new("t_errors".to_owned()), Instant::now());
        let lines = (0..60).filter_map(|second| {
            let rejected =
                if second < 15 { Rejected { count: 2, example: Some((0, second)) } } else { Rejected::default() };
            log.add(rejected, start + Duration::from_secs(second))
        });
        let expected = [(2, 0), (20, 1), (8, 11)].map(|(count, offset)| {
            format!(
                "records were rejected: {count}, such as offset {offset} of partition 0; table \"t_errors\" says why"
            )
        });
        assert_eq!(Vec::from_iter(lines), expected);
    }
}
