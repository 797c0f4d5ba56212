//! Tells when live queries are late for want of threads, and which of them use those most.

use std::sync::Weak;
use std::time::Duration;

use freshet_protocol::results::Source;
use tokio::time::Instant;

use crate::{Delivery, lock};

/// A query is late if it waits for threads, and runs on them, for this long while it catches up once.
pub(super) const LATE_AFTER: Duration = Duration::from_secs(2);
/// The time over which a query's use of threads is averaged, and for which a late query is reported.
const MEMORY: Duration = Duration::from_secs(10);
const NAMED_MAX: usize = 3;

/// The share of a thread that a query has lately used.
#[derive(Clone, Copy, Default)]
pub(super) struct Cost(Option<(Instant, f64)>);

impl Cost {
    pub fn add(&mut self, spent: Duration) {
        self.0 = Some((Instant::now(), self.threads() + spent.div_duration_f64(MEMORY)));
    }

    fn threads(self) -> f64 {
        self.0.map_or(0.0, |(at, threads)| threads * (-at.elapsed().div_duration_f64(MEMORY)).exp())
    }
}

/// The live queries of one name over one relation. Those of a page of an application differ only in their parameters.
pub struct CostlyQueries {
    pub name: String,
    pub source: Source,
    pub count: usize,
    /// How many threads they have lately kept busy.
    pub threads: f64,
}

impl Delivery {
    /// If some live query has just been late for want of threads, those that use the most, the costliest first.
    pub fn costliest_of_late_queries(&self) -> Option<Vec<CostlyQueries>> {
        let live = &self.0.live;
        lock(&live.last_late).filter(|at| at.elapsed() < MEMORY)?;
        let queries = Vec::from_iter(lock(&live.by_identity).values().filter_map(Weak::upgrade));
        let mut kinds = std::collections::BTreeMap::<_, (usize, f64)>::new();
        for query in &queries {
            let (count, threads) = kinds.entry((&query.definition().name, query.definition().source)).or_default();
            (*count, *threads) = (*count + 1, *threads + lock(&query.cost).threads());
        }
        let kind = |((name, source), (count, threads)): ((&String, _), _)| CostlyQueries {
            name: name.clone(),
            source,
            count,
            threads,
        };
        let mut kinds = Vec::from_iter(kinds.into_iter().map(kind).filter(|kind| kind.threads > 0.0));
        kinds.sort_by(|a, b| b.threads.total_cmp(&a.threads));
        kinds.truncate(NAMED_MAX);
        Some(kinds)
    }
}
