//! The view's rows as a function of how many batches have been applied, so that any process can check any answer.

use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const BATCHES_A_SECOND: u64 = 20;
pub const DDL: &str = "CREATE TABLE shipments (id BIGINT PRIMARY KEY, desk INT, late_s INT, batch INT, status TEXT);
    CREATE MATERIALIZED VIEW late AS SELECT * FROM shipments WHERE late_s >= 0;
    CREATE INDEX ON late (desk, late_s);
    CREATE POLICY own_desk ON late USING (desk = (current_setting('request.jwt.claims', true)::json ->> 'desk')::int)";
const LATE_S_MAX: u64 = 100_000;
const PAGE_ROWS: usize = 50;
/// A prime. Rows are updated in the order of their ids times this, so that each batch touches desks at random.
const STRIDE: u64 = 1_000_003;

#[derive(Clone, Copy, clap::Args)]
pub struct Data {
    #[arg(long, default_value_t = 10_000_000)]
    pub rows: u64,
    /// Each query is about the rows of one of them
    #[arg(long, default_value_t = 4000)]
    pub desks: u64,
    /// Rows that change a second
    #[arg(long, default_value_t = 100_000)]
    pub rate: u64,
}

/// One subscriber's query.
#[derive(Clone, Copy)]
pub struct Page {
    pub desk: u64,
    late_s_above: u64,
    descending: bool,
}

/// A row's `late_s` as a batch wrote it. Batch 0 is the first load.
pub fn late_s(id: u64, batch: u64) -> u64 {
    xxh3_64_with_seed(&id.to_le_bytes(), batch) % LATE_S_MAX
}

/// A digest of rows that does not depend on their order.
pub fn digest(rows: impl Iterator<Item = (u64, u64)>) -> u64 {
    rows.map(|(id, late_s)| xxh3_64_with_seed(&late_s.to_le_bytes(), id)).fold(0, u64::wrapping_add)
}

impl Data {
    pub fn desk(self, id: u64) -> u64 {
        id % self.desks
    }

    pub fn csv(self, ids: impl Iterator<Item = u64>, batch: u64) -> String {
        let line = |id| format!("{id},{},{},{batch},in transit\n", self.desk(id), late_s(id, batch));
        std::iter::once("id,desk,late_s,batch,status\n".to_owned()).chain(ids.map(line)).collect()
    }

    /// The rows that a batch updates. Batches count from 1.
    pub fn updated_by(self, batch: u64) -> impl Iterator<Item = u64> {
        let rows = self.rate / BATCHES_A_SECOND;
        ((batch - 1) * rows..batch * rows).map(move |position| position % self.rows * STRIDE % self.rows)
    }

    /// No two numbers give the same query.
    pub fn page(self, number: u64) -> Page {
        let variant = number / self.desks;
        Page {
            desk: number % self.desks,
            late_s_above: 600 + 7 * variant,
            descending: (number + variant).is_multiple_of(2),
        }
    }

    /// Gives the digest of a page after any number of batches.
    pub fn oracle(self) -> impl Fn(Page, u64) -> u64 {
        let inverse = (1..self.rows).find(|it| it * STRIDE % self.rows == 1).expect("the stride is a prime");
        move |page, batches| {
            let written = batches * (self.rate / BATCHES_A_SECOND);
            let last_batch = |id: u64| {
                let first = id * inverse % self.rows;
                let Some(later) = written.checked_sub(first + 1) else { return 0 };
                (first + later / self.rows * self.rows) / (self.rate / BATCHES_A_SECOND) + 1
            };
            let ids = (page.desk..self.rows).step_by(self.desks as usize);
            let mut rows: Vec<_> =
                ids.map(|id| (id, late_s(id, last_batch(id)))).filter(|row| row.1 > page.late_s_above).collect();
            if rows.len() > PAGE_ROWS {
                rows.select_nth_unstable_by_key(PAGE_ROWS, |&(id, late)| {
                    (if page.descending { !late } else { late }, id)
                });
                rows.truncate(PAGE_ROWS);
            }
            digest(rows.into_iter())
        }
    }
}

impl Page {
    pub fn sql(self) -> String {
        let (Page { desk, late_s_above, descending }, limit) = (self, PAGE_ROWS);
        let direction = if descending { "DESC" } else { "ASC" };
        format!(
            "SELECT id, late_s FROM late WHERE desk = {desk} AND late_s > {late_s_above} ORDER BY late_s {direction}, id LIMIT {limit}"
        )
    }
}
