//! A one-off query whose largest input passes through its joins without being stored.
//!
//! A standing join keeps both sides, since either may change. Here the other sides are complete before the last input
//! begins, so they are the build sides of hash joins, and its rows only probe them. All else is left to [`OneShot`]. Only
//! steps that can't fail are taken out of the plan, so the errors are those of a view too.

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::compute::take_arrays;
use foldhash::HashMap;
use freshet_plan::{Join, JoinKind, Op, Plan, Type};
use freshet_protocol::results::Source;
use freshet_protocol::{TableId, Timestamp};
use freshet_rows::{BATCH_BYTES_MAX, BATCH_ROWS_MAX, Batch, Codec};
use freshet_scalar::{Code, Error, Program, can_fail};

use crate::OneShot;
use crate::circuit::TOO_MANY_ROWS;

/// In the rest of the plan, it stands for the rows that come out of the steps.
const JOINED: TableId = TableId(u32::MAX);

type Take<'a> = &'a mut dyn FnMut(Batch) -> Result<(), Error>;

pub struct Streamed {
    /// Unless there are no joins that the last input can pass through.
    pipeline: Option<Pipeline>,
    rest: OneShot,
}

/// A plan through which one input passes batch by batch. Its first failure fails it, even where a view would go on.
pub struct Pipeline {
    last: Source,
    steps: Vec<Step>,
}

enum Step {
    Filter(Program),
    Project(Vec<Program>),
    Probe(Box<HashJoin>),
}

struct HashJoin {
    kind: JoinKind,
    probes_from_left: bool,
    codec: Codec,
    probe_keys: Vec<Program>,
    build_keys: Vec<Program>,
    nulls_equal: Vec<bool>,
    /// Computes the build side, until the first probe.
    building: Option<OneShot>,
    rows: Batch,
    row_bytes_max: usize,
    /// The last of each key's rows, and for each row the one before it.
    last_rows: HashMap<Box<[u8]>, u32>,
    earlier: Vec<Option<u32>>,
}

impl Streamed {
    /// The rows of `last` must be fed after all others.
    pub fn new(plan: &Plan, now: Timestamp, last: Option<Source>) -> Streamed {
        let (mut rest, mut pipeline) = (plan.clone(), None);
        if let Some(last) = last.filter(|last| readings(plan, *last) == 1)
            && let Some(join) = highest_join(&mut rest, last)
        {
            pipeline = Pipeline::new(join, now, last);
            (join.op, join.inputs) = (Op::Table(JOINED), Vec::new());
        }
        Streamed { pipeline, rest: OneShot::new(&rest, now) }
    }

    /// As [`OneShot::feed`].
    pub fn feed(&mut self, source: Source, rows: Batch) -> Result<(), Error> {
        if self.pipeline.as_ref().is_none_or(|pipeline| pipeline.last != source) {
            self.rest.feed(source, rows.clone());
        }
        let Streamed { pipeline: Some(pipeline), rest } = self else { return Ok(()) };
        pipeline.feed(source, rows, &mut |joined| {
            rest.feed(Source::Table(JOINED), joined);
            Ok(())
        })
    }

    /// As [`Streamed::feed`], at any time, for a relation that is read only above the joins of the last input.
    pub fn feed_above(&mut self, source: Source, rows: Batch) {
        self.rest.feed(source, rows);
    }

    /// As [`OneShot::finish`].
    pub fn finish(self) -> Result<Vec<Batch>, Error> {
        drop(self.pipeline);
        self.rest.finish()
    }
}

impl Pipeline {
    /// `None` unless the plan reads `last` once, and only filters and projects its rows, and joins them by keys.
    pub fn new(plan: &Plan, now: Timestamp, last: Source) -> Option<Pipeline> {
        (readings(plan, last) == 1 && streams(plan, last)).then(|| {
            let mut steps = Vec::new();
            add_steps(plan, last, now, &mut steps);
            Pipeline { last, steps }
        })
    }

    /// The rows of the last input must come after all others. `take` gets the result's rows, of which some may be equal.
    pub fn feed(&mut self, source: Source, rows: Batch, take: Take) -> Result<(), Error> {
        if source == self.last {
            return rows.chunks().try_for_each(|rows| push(&mut self.steps, rows, take));
        }
        for step in &mut self.steps {
            if let Step::Probe(join) = step {
                join.building.as_mut().expect("the last input has not begun").feed(source, rows.clone());
            }
        }
        Ok(())
    }
}

fn readings(plan: &Plan, source: Source) -> usize {
    let is_leaf = match source {
        Source::Table(id) => plan.op == Op::Table(id),
        Source::Late(id) => plan.op == Op::Late(id),
        Source::View(id) => plan.op == Op::View(id),
    };
    usize::from(is_leaf) + plan.inputs.iter().map(|input| readings(input, source)).sum::<usize>()
}

/// The input that leads to the source.
fn side_of(plan: &Plan, source: Source) -> Option<usize> {
    plan.inputs.iter().position(|input| readings(input, source) > 0)
}

/// The highest join up to which the source's rows can stream.
fn highest_join(plan: &mut Plan, source: Source) -> Option<&mut Plan> {
    if matches!(plan.op, Op::Join(_)) && streams(plan, source) && is_infallible(plan) {
        return Some(plan);
    }
    let side = side_of(plan, source)?;
    highest_join(&mut plan.inputs[side], source)
}

fn streams(plan: &Plan, source: Source) -> bool {
    let Some(side) = side_of(plan, source) else { return true };
    let is_step = match &plan.op {
        Op::Join(Join { kind, keys, condition }) if !keys.is_empty() && *kind != JoinKind::Full => {
            *kind == JoinKind::Inner || side == 0 && condition.is_none()
        }
        op => matches!(op, Op::Filter(_) | Op::Project(_)),
    };
    is_step && streams(&plan.inputs[side], source)
}

fn is_infallible(plan: &Plan) -> bool {
    let is_itself = match &plan.op {
        Op::Filter(predicate) => !can_fail(predicate),
        Op::Project(exprs) => !exprs.iter().any(can_fail),
        Op::Join(join) => {
            !join.keys.iter().flat_map(|key| [&key.left, &key.right]).chain(&join.condition).any(can_fail)
        }
        op => *op == Op::Union || plan.inputs.is_empty(),
    };
    is_itself && plan.inputs.iter().all(is_infallible)
}

fn add_steps(plan: &Plan, source: Source, now: Timestamp, steps: &mut Vec<Step>) {
    let Some(side) = side_of(plan, source) else { return };
    add_steps(&plan.inputs[side], source, now, steps);
    match &plan.op {
        Op::Filter(predicate) => steps.push(Step::Filter(Program::compile(predicate))),
        Op::Project(exprs) => steps.push(Step::Project(exprs.iter().map(Program::compile).collect())),
        Op::Join(join) => {
            steps.push(Step::Probe(HashJoin::new(join, side, &plan.inputs[1 - side], now).into()));
            steps.extend(join.condition.iter().map(|condition| Step::Filter(Program::compile(condition))));
        }
        other => unreachable!("{other:?} does not stream"),
    }
}

/// In a [`Streamed`] query, only [`Error::OF_BATCH`] is possible.
fn evaluate(program: &Program, rows: &Batch) -> Result<ArrayRef, Error> {
    let (values, failures) = program.evaluate(&rows.columns, rows.len());
    failures.into_iter().next().map_or(Ok(values), |failure| Err(failure.error))
}

fn evaluate_all(programs: &[Program], rows: &Batch) -> Result<Vec<ArrayRef>, Error> {
    programs.iter().map(|program| evaluate(program, rows)).collect()
}

fn push(steps: &mut [Step], rows: Batch, take: Take) -> Result<(), Error> {
    freshet_limits::interruption_point();
    match steps {
        [] => take(rows)?,
        [Step::Filter(predicate), later @ ..] => {
            push(later, rows.filter(evaluate(predicate, &rows)?.as_boolean()), take)?
        }
        [Step::Project(exprs), later @ ..] => push(later, Batch::new(evaluate_all(exprs, &rows)?, rows.counts), take)?,
        [Step::Probe(join), later @ ..] => join.probe(&rows, &mut |joined| push(later, joined, take))?,
    }
    Ok(())
}

impl HashJoin {
    fn new(join: &Join, probe_side: usize, build: &Plan, now: Timestamp) -> HashJoin {
        let keys = |side: usize| join.keys.iter().map(|key| Program::compile([&key.left, &key.right][side])).collect();
        let types: Vec<Type> = join.keys.iter().map(|key| key.left.ty).collect();
        HashJoin {
            kind: join.kind,
            probes_from_left: probe_side == 0,
            codec: Codec::keys(&types),
            probe_keys: keys(probe_side),
            build_keys: keys(1 - probe_side),
            nulls_equal: join.keys.iter().map(|key| key.nulls_equal).collect(),
            building: Some(OneShot::new(build, now)),
            rows: Batch::from_values(&build.types, &[]),
            row_bytes_max: 0,
            last_rows: HashMap::default(),
            earlier: Vec::new(),
        }
    }

    fn build(&mut self, batches: &[Batch]) -> Result<(), Error> {
        for batch in batches {
            let keys = evaluate_all(&self.build_keys, batch)?;
            for (row, key) in self.codec.encode(&keys, batch.len()).iter().enumerate() {
                let can_match = keys.iter().zip(&self.nulls_equal).all(|(key, equal)| *equal || key.is_valid(row));
                let position = self.earlier.len() as u32;
                self.earlier.push(can_match.then(|| self.last_rows.insert(key.into(), position)).flatten());
                self.row_bytes_max = self.row_bytes_max.max(batch.variable_bytes(row));
            }
            freshet_limits::interruption_point();
        }
        if !batches.is_empty() {
            freshet_limits::before_allocating(batches.iter().map(Batch::bytes).sum());
            self.rows = Batch::concat(batches.iter());
        }
        Ok(())
    }

    fn probe(&mut self, rows: &Batch, take: Take) -> Result<(), Error> {
        if let Some(building) = self.building.take() {
            self.build(&building.finish()?)?;
        }
        let keys = self.codec.encode(&evaluate_all(&self.probe_keys, rows)?, rows.len());
        let matches = Vec::from_iter(keys.iter().map(|key| self.last_rows.get(key).copied()));
        if let JoinKind::Semi | JoinKind::Anti = self.kind {
            let is_kept = |row: &u32| matches[*row as usize].is_some() == (self.kind == JoinKind::Semi);
            return take(rows.take((0..rows.len() as u32).filter(is_kept).collect()));
        }
        let (mut pairs, mut bytes) = (Vec::with_capacity(rows.len()), 0);
        for (row, mut next) in (0..).zip(matches) {
            if next.is_none() && self.kind == JoinKind::Left {
                pairs.push((row, None));
            }
            while let Some(found) = next {
                if pairs.len() >= BATCH_ROWS_MAX || bytes >= BATCH_BYTES_MAX {
                    take(self.join(rows, &std::mem::take(&mut pairs))?)?;
                    bytes = 0;
                }
                pairs.push((row, next));
                next = self.earlier[found as usize];
                bytes += self.row_bytes_max + next.map_or(0, |_| rows.variable_bytes(row as usize));
            }
        }
        take(self.join(rows, &pairs)?)
    }

    fn join(&self, rows: &Batch, pairs: &[(u32, Option<u32>)]) -> Result<Batch, Error> {
        let count = |(row, found): &(u32, Option<u32>)| {
            rows.counts[*row as usize].checked_mul(found.map_or(1, |found| self.rows.counts[found as usize]))
        };
        let counts: Option<Vec<i64>> = pairs.iter().map(count).collect();
        let is_one_to_one = pairs.iter().map(|(row, _)| *row).eq(0..rows.len() as u32);
        let probed = if is_one_to_one { rows.clone() } else { rows.take(pairs.iter().map(|pair| pair.0).collect()) };
        let found = UInt32Array::from_iter(pairs.iter().map(|pair| pair.1));
        let found = take_arrays(&self.rows.columns, &found, None).expect("the rows exist, and fit a batch");
        let sides = if self.probes_from_left { [probed.columns, found] } else { [found, probed.columns] };
        Ok(Batch::new(sides.concat(), counts.ok_or_else(|| Code::OutOfRange.error(TOO_MANY_ROWS.1))?))
    }
}
