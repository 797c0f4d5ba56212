//! One aggregate's groups.

use freshet_protocol::Vnode;
use freshet_rows::{Batch, varint};
use freshet_state::{Key, Map, Tables, Update, append_all, equal};

use super::bags::{Bags, PAGES, RANK_PAGES, VALUES};
use super::group::{Schema, Stored, Written, take_bytes};
use super::messages::PartialRecords;
use super::pruning::{Cache, Pruning, ROWS_AT_ONCE};
use super::ranking::Ranking;
use super::results::{Results, Unfinished};
use super::sieve::Sieve;
use crate::sizes::BATCH_ROWS;
use crate::{Context, Division, Emit, Forget, Horizon, Operator, Outbox, OverBudget, Record, Slots, Watermarks};

const GROUPS: u8 = 0;

/// Keys of up to this many bytes get at most [`SHORT_KEY_SALTS`] salts. There can be only few of them, and if they were
/// spread over many threads, pruning would show nearly all.
const SHORT_KEY_BYTES: usize = 3;
const SHORT_KEY_SALTS: usize = 32;
/// Keys of this entropy are not held to the salts. A vnode's groups are copied whenever they grow, and on so few vnodes that would
/// stall an epoch for ever longer. Checkpoints depend on it.
const COUNTLESS_BITS_MIN: u8 = 30;
/// That is unless the placement allows more vnodes than this, as it does in format 2. Too many threads would then feed one top-N.
const COUNTLESS_VNODES_MAX: u16 = 512;

pub struct Totals {
    schema: Schema,
    /// One for each output. Without any there is one output, which has all rows.
    rankings: Vec<Ranking>,
    sieve: Option<Sieve>,
    /// As [`freshet_plan::Ranking::salts`].
    salts: usize,
    cache: Cache,
}

impl Totals {
    pub fn new(totals: &freshet_plan::Totals) -> Self {
        let rankings = totals.rankings.iter().zip(0..);
        let rankings =
            Vec::from_iter(rankings.map(|(ranking, output)| Ranking::new(ranking, output, totals.group.len())));
        let schema = Schema::new(totals);
        Self {
            sieve: Sieve::new(&schema, &rankings),
            schema,
            rankings,
            salts: totals.rankings.first().map_or(1, |ranking| ranking.salts.into()),
            cache: Cache::default(),
        }
    }
}

impl Forget for Totals {
    fn slots(&self) -> Slots {
        Slots { maps: &[GROUPS], indexes: &[VALUES, PAGES, RANK_PAGES], ..Slots::NONE }
    }

    fn horizon(&self, watermarks: &Watermarks) -> Horizon {
        (0..self.schema.key.fields().len()).map(|column| watermarks.column(0, column)).collect()
    }

    fn forget(&self, tables: Tables, vnode: Vnode, horizon: &Horizon) {
        self.slots().remove_closed(tables, vnode, &self.schema.key, horizon);
    }
}

impl Operator for Totals {
    fn forgetting(&self) -> Option<&dyn Forget> {
        // A ranking may have to show any group again.
        self.rankings.is_empty().then_some(self)
    }

    fn start(&mut self, _tables: Tables) {
        self.cache = Cache::default();
    }

    fn push(&mut self, input: usize, batch: &Batch, outbox: &mut Outbox) {
        self.push_records(input, PartialRecords::of(batch), outbox);
    }

    fn push_records(&mut self, _input: usize, records: PartialRecords, outbox: &mut Outbox) {
        let salts =
            |key: &[u8]| if key.len() <= SHORT_KEY_BYTES { self.salts.min(SHORT_KEY_SALTS) } else { self.salts };
        let is_narrow = outbox.placement().vnodes_max <= COUNTLESS_VNODES_MAX;
        let is_unsalted = |entropy| self.rankings.is_empty() || is_narrow && entropy >= COUNTLESS_BITS_MIN;
        records.send(|key, entropy| (!is_unsalted(entropy)).then(|| salts(key)), outbox);
    }

    fn division(&self) -> Division {
        Division::ByVnode
    }

    fn receive(&mut self, context: &Context, records: &mut [Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let Self { schema, rankings, sieve, cache, .. } = self;
        let by_key @ ByKey { keys, latest, .. } = &ByKey::new(records);
        let (mut groups, mut bags) = (context.tables.map(GROUPS), Bags::new(context.tables, schema.append_only));
        let mut pruning = rankings.first().map(|_| Pruning::new(schema, rankings, cache, context.tables));
        if let Some(pruning) = &mut pruning {
            pruning.load(&groups, out)?;
            pruning.enter(keys.iter().map(|key| key.vnode()));
        }
        let rows_at_once = if pruning.is_some() { ROWS_AT_ONCE.get() } else { BATCH_ROWS.get() };
        let (mut changed, mut new, mut parts) = (Unfinished::default(), Written::default(), Vec::<&[u8]>::new());
        changed.reserve((2 * keys.len()).min(rows_at_once));
        sieve.iter_mut().for_each(|sieve| sieve.set_bounds(pruning.iter().flat_map(Pruning::bounds)));
        for (at, (&key, &latest)) in keys.iter().zip(latest).enumerate() {
            groups.look_ahead(keys, at);
            groups.update(key, |old, state| {
                parts.clear();
                by_key.positions(latest as usize).for_each(|at| parts.push(records[at].bytes));
                let old = old.map(Stored::read);
                let has_rows = schema.merge(key, old, &mut parts, &mut bags, &mut new);

                let (before, after) = (old.map(|old| old.shown), has_rows.then_some(&new.shown[..]));
                if before.zip(after).is_none_or(|(before, after)| !equal(before, after)) {
                    changed.may_have_large_sums |= !new.stays_modest;
                    let sieve = sieve.as_ref().filter(|_| new.stays_modest);
                    for (shown, count) in [(before, -1), (after, 1)] {
                        if let Some(shown) = shown
                            && !sieve.is_some_and(|sieve| sieve.is_past(schema, shown))
                        {
                            changed.push(key.vnode(), key.bytes(), shown, count);
                        }
                    }
                }
                varint::put(state, new.hidden.len() as u64);
                append_all(state, [&new.hidden, &new.shown]);
                if has_rows { Update::Put } else { Update::Remove }
            });
            if changed.len() >= rows_at_once {
                emit(schema, rankings, &mut changed, pruning.as_mut(), &groups, out)?;
                sieve.iter_mut().for_each(|sieve| sieve.set_bounds(pruning.iter().flat_map(Pruning::bounds)));
            }
        }
        if new.is_impossible {
            out.has_lost_unknown_row();
        }
        emit(schema, rankings, &mut changed, pruning.as_mut(), &groups, out)?;
        pruning.map_or(Ok(()), |mut pruning| pruning.close(&groups, out))
    }

    /// Without calls, a group's row never changes.
    fn is_append_only(&self) -> bool {
        self.schema.append_only && self.schema.calls.is_empty() && self.rankings.is_empty()
    }
}

/// Passes on the changed rows and their errors, and forgets them.
fn emit(
    schema: &Schema,
    rankings: &[Ranking],
    changed: &mut Unfinished,
    pruning: Option<&mut Pruning>,
    groups: &Map,
    out: &mut dyn Emit,
) -> Result<(), OverBudget> {
    if changed.len() == 0 {
        return Ok(());
    }
    let (may_have_large_sums, results) = (changed.may_have_large_sums, Results::new(schema, changed));
    if let Some(pruning) = pruning {
        results.check(may_have_large_sums, |call, error, count| {
            let readers = rankings.iter().zip(0..).filter(|(ranking, _)| ranking.calls.contains(&call));
            readers.for_each(|(_, output)| out.error(Some(output), error, count));
        });
        pruning.admit(&results, groups, out)?;
    } else {
        results.check(may_have_large_sums, |_, error, count| out.error(None, error, count));
        let counts = (0..results.len()).map(|row| results.count(row)).collect();
        out.emit(0, results.batch(&Vec::from_iter(0..schema.calls.len()), counts))?;
    }
    changed.clear();
    Ok(())
}

/// Records, linked into a list for each of their keys.
pub(super) struct ByKey<'a> {
    /// The distinct keys, and the last record of each.
    pub keys: Vec<Key<'a>>,
    pub latest: Vec<u32>,
    /// For each record, the one before it with the same key, or else a number past the last record.
    earlier: Vec<u32>,
}

impl<'a> ByKey<'a> {
    /// Takes the keys off the records.
    pub fn new(records: &mut [Record<'a>]) -> Self {
        Self::of(records.iter_mut().map(|record| Key::new(record.vnode, take_bytes(&mut record.bytes))))
    }

    /// The positions of a key's records, given its last.
    #[inline]
    pub fn positions(&self, latest: usize) -> impl Iterator<Item = usize> {
        let mut next = latest;
        std::iter::from_fn(move || {
            let earlier = *self.earlier.get(next)?;
            Some(std::mem::replace(&mut next, earlier as usize))
        })
    }

    /// For records that have these keys.
    #[inline]
    pub fn of(all: impl ExactSizeIterator<Item = Key<'a>>) -> Self {
        let mut known = vec![u32::MAX; (3 * all.len()).next_power_of_two()];
        let (mut keys, mut latest) = (Vec::<Key>::with_capacity(all.len()), Vec::with_capacity(all.len()));
        let mut earlier = vec![u32::MAX; all.len()];
        for (at, key) in all.enumerate() {
            let mut place = key.short_hash() as usize & (known.len() - 1);
            while keys.get(known[place] as usize).is_some_and(|other| *other != key) {
                place = (place + 1) & (known.len() - 1);
            }
            if let Some(latest) = latest.get_mut(known[place] as usize) {
                earlier[at] = std::mem::replace(latest, at as u32);
            } else {
                known[place] = keys.len() as u32;
                keys.push(key);
                latest.push(at as u32);
            }
        }
        Self { keys, latest, earlier }
    }
}
