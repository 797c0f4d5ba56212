//! Applies the rest of a query's `WHERE` to the rows of a scan, so that it need not hold those that fail it.
//!
//! This only saves memory. The query tests each row again, so a row may be kept in doubt, and one on which the condition
//! fails is kept to raise its error there.

use std::cell::OnceCell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::{Duration, Instant};

use freshet_plan::{Expr, Op, Plan};
use freshet_protocol::results::Source;
use freshet_rows::{Batch, Changes, Codec};
use freshet_scalar::{Error, Program};

use crate::joins::reads_once;
use crate::query::reads;
use crate::{Query, conditions};

/// Other queries wait for the same scan. So a condition is given up once it has taken this long, plus so much for each
/// byte that it has seen, which is several times what a regular expression takes.
const TIME_TO_BEGIN: Duration = Duration::from_millis(250);
const NANOS_A_BYTE: u64 = 50;
/// It is also given up if it needs this many bytes, plus so many for each byte of a page.
const BYTES_TO_BEGIN: usize = 4 << 20;
const BYTES_A_BYTE: usize = 32;

/// One query's condition during one scan.
pub struct Sifter {
    condition: Expr,
    /// Compiled under supervision, since that computes constants.
    program: OnceCell<Program>,
    codec: Codec,
    /// `None` once the condition has been given up.
    time_left: Option<Duration>,
}

/// Encoded rows, which are decoded once for all who sift them.
pub struct Unsifted<'a> {
    rows: &'a [u8],
    decoded: Option<(Codec, Vec<Batch>)>,
}

impl<'a> From<&'a [u8]> for Unsifted<'a> {
    fn from(rows: &'a [u8]) -> Self {
        Unsifted { rows, decoded: None }
    }
}

/// The part of the condition on all rows that the plan reads of its source which can't be tested on bytes.
pub(crate) fn rest_of_condition(plan: &Plan, source: Source) -> Option<Expr> {
    fn find(plan: &Plan, source: Source) -> Option<Expr> {
        match &plan.op {
            Op::Filter(predicate) if reads(&plan.inputs[0], source) => conditions::split(predicate, &mut Vec::new()),
            _ => plan.inputs.iter().find_map(|input| find(input, source)),
        }
    }
    find(plan, source).filter(|_| reads_once(plan, source))
}

impl Sifter {
    /// `None` if the query's lookup has all of its condition.
    pub fn of(query: &Query) -> Option<Sifter> {
        let (condition, types) = query.rest_of_condition.clone()?;
        Some(Sifter { condition, program: OnceCell::new(), codec: Codec::rows(&types), time_left: Some(TIME_TO_BEGIN) })
    }

    /// Calls `keep` with the rows that may pass. The reader must be allowed to see them all.
    pub fn sift(&mut self, page: &mut Unsifted, mut keep: impl FnMut(&[u8], i64)) {
        let mut verdicts = self.verdicts(page).unwrap_or_default().into_iter();
        Changes::read(page.rows).filter(|_| verdicts.next().unwrap_or(true)).for_each(|(row, count)| keep(row, count));
    }

    fn verdicts(&mut self, page: &mut Unsifted) -> Option<Vec<bool>> {
        let allowed = self.time_left.take()? + Duration::from_nanos(NANOS_A_BYTE * page.rows.len() as u64);
        page.decoded.take_if(|(codec, _)| *codec != self.codec);
        let decode = || {
            let rows: Changes = Changes::read(page.rows).collect();
            (self.codec.clone(), rows.batches(&self.codec).collect())
        };
        let (_, batches) = page.decoded.get_or_insert_with(decode);
        let (began, bytes_max) = (Instant::now(), BYTES_TO_BEGIN + BYTES_A_BYTE * page.rows.len());
        let check = move |held| if held > bytes_max || began.elapsed() > allowed { Err(()) } else { Ok(()) };
        let test = || {
            let (program, mut verdicts) = (self.program.get_or_init(|| Program::compile(&self.condition)), Vec::new());
            for batch in batches {
                let (start, (truth, failures)) = (verdicts.len(), program.evaluate(&batch.columns, batch.len()));
                verdicts.extend(arrow::array::as_boolean_array(&truth).iter().map(|it| it == Some(true)));
                for failure in failures {
                    (failure.error != Error::OF_BATCH).then(|| verdicts[start + failure.row] = true)?;
                }
            }
            Some(verdicts)
        };
        // A panic is met again when the query runs by itself, and then ends only that.
        let verdicts = catch_unwind(AssertUnwindSafe(|| freshet_limits::supervise(check, test))).ok()?.ok()??;
        self.time_left = allowed.checked_sub(began.elapsed());
        Some(verdicts)
    }
}
