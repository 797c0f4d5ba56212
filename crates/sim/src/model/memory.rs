//! The memory that the model claims to use. Its real state is far too small to matter to any budget.

use freshet_protocol::VNODES;

/// As the real engine, it keeps at most a part of its budget in memory, and flushes to a far smaller one when told to.
const USUAL_PARTS: u64 = 2;

pub struct Memory {
    pub budget: u64,
    /// Of all vnodes together.
    ballast_bytes: u64,
    /// What is beyond this counts as flushed.
    limit: u64,
    pub flushed_parts: Option<u64>,
}

impl Memory {
    pub fn new(budget: u64, ballast_bytes: u64) -> Memory {
        Memory { budget, ballast_bytes, limit: budget / USUAL_PARTS, flushed_parts: None }
    }

    pub fn essential_bytes(&self, vnodes: usize) -> u64 {
        self.limit.min(self.ballast_bytes / VNODES as u64 * vnodes as u64)
    }

    pub fn wants_checkpoint(&self) -> bool {
        self.flushed_parts.is_some_and(|parts| self.limit > self.budget / parts)
    }

    /// Flushing takes several checkpoints, and so does filling up again.
    pub fn note_checkpoint(&mut self) {
        self.limit = match self.flushed_parts {
            Some(parts) => (self.limit / 2).max(self.budget / parts),
            None => (self.limit + self.limit / 4).min(self.budget / USUAL_PARTS),
        };
    }
}
