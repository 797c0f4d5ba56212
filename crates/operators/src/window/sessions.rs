//! Sessions: gives each row the first and the last time of its session, which is a run of rows with no long gap between them.
//!
//! A partition has an index of its rows and one of its sessions, both by time. A change reads only the sessions within a gap
//! of it, and their rows only if what is shown of them changes. A session is forgotten once the watermark is a gap past it.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Included, Unbounded};

use freshet_plan::{Expr, Value, WindowCall};
use freshet_protocol::Vnode;
use freshet_rows::{Batch, array_of, vnode_of};
use freshet_scalar::calendar::is_infinite;
use freshet_state::{Index, Key, Rows, Tables};

use crate::change::{self, Change, Pending};
use crate::forget::{Forget, Horizon, Slots, horizon_of, keys_of, remove_rows};
use crate::layout::Layout;
use crate::{Context, Division, Emit, Input, Operator, Outbox, OverBudget, Record, Watermarks, counts};

const ROWS: u8 = 0;
/// Each as its last time and then its first.
const SESSIONS: u8 = 1;

pub struct Sessions {
    layout: Layout,
    time: Expr,
    gap_micros: i64,
    /// For each call, whether it yields the last time. Otherwise it yields the first.
    shows_last: Vec<bool>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Session {
    first: i64,
    last: i64,
}

/// Rows on their way out, each with its session. A row without a time has none.
#[derive(Default)]
struct Output {
    rows: Pending,
    sessions: Vec<Option<Session>>,
}

/// The one of these sessions, which are in order, that has this time.
fn containing(sessions: &[Session], time: i64) -> Option<Session> {
    sessions.get(sessions.partition_point(|session| session.last < time)).copied()
}

impl Sessions {
    pub fn new(window: &freshet_plan::Window, input: &Input) -> Self {
        let (WindowCall::SessionFirst { gap_micros } | WindowCall::SessionLast { gap_micros }) = window.calls[0] else {
            unreachable!("all its calls are of sessions")
        };
        Self {
            layout: Layout::new(&input.types, &window.partition, &window.order),
            time: window.order[0].expr.clone(),
            gap_micros,
            shows_last: window.calls.iter().map(|call| matches!(call, WindowCall::SessionLast { .. })).collect(),
        }
    }

    fn continues(&self, earlier: i64, later: i64) -> bool {
        later <= earlier || later - earlier <= self.gap_micros && !is_infinite(earlier) && !is_infinite(later)
    }

    fn read(&self, bytes: &[u8]) -> Session {
        let time = |bytes| self.layout.time_of(bytes).expect("a session has two times");
        Session { last: time(bytes), first: time(self.layout.order().split(bytes).1) }
    }

    fn write(&self, session: Session) -> Vec<u8> {
        [session.last, session.first].map(|time| self.layout.encode_time(time)).concat()
    }

    /// The sessions that these times are in or next to, in order.
    fn touched(&self, sessions: Rows, times: impl Iterator<Item = i64>) -> Vec<Session> {
        let mut touched = BTreeSet::new();
        for time in times {
            let from = self.layout.encode_time(time.saturating_sub(self.gap_micros));
            let later = sessions.range(Included(&from), Unbounded).map(|(bytes, _)| self.read(bytes));
            touched.extend(later.take_while(|session| session.first <= time.saturating_add(self.gap_micros)));
        }
        touched.into_iter().collect()
    }

    /// What is left of a session, now that `rows` lack some rows at the `removed` times.
    fn split(&self, session: Session, rows: Rows, removed: &[i64]) -> Vec<Session> {
        let (mut parts, mut rest) = (Vec::new(), session);
        let removed = &removed[removed.partition_point(|time| *time < session.first)..];
        for &time in removed.iter().take_while(|time| **time <= session.last) {
            let (at, time_of) = (self.layout.encode_time(time), |(row, _)| self.layout.time_of(row));
            let before = rows.range(Unbounded, Excluded(&at)).next_back().and_then(time_of);
            let after = rows.range(Included(&at), Unbounded).next().and_then(time_of);
            match (before.filter(|it| *it >= rest.first), after.filter(|it| *it <= rest.last)) {
                (None, None) => return parts,
                (None, Some(after)) => rest.first = after,
                (Some(before), None) => rest.last = before,
                (Some(before), Some(after)) if self.continues(before, after) => {}
                (Some(before), Some(after)) => {
                    parts.push(Session { last: before, ..rest });
                    rest.first = after;
                }
            }
        }
        parts.push(rest);
        parts
    }

    fn merge(&self, mut parts: Vec<Session>) -> Vec<Session> {
        parts.sort_unstable();
        parts.dedup_by(|next, kept| {
            let continues = self.continues(kept.last, next.first);
            kept.last = if continues { kept.last.max(next.last) } else { kept.last };
            continues
        });
        parts
    }

    /// `changes` are those of one partition, netted and in order.
    fn apply(
        &self,
        [rows, sessions]: &mut [Index; 2],
        changes: &[Change],
        output: &mut Output,
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        let (key, time_of) = (changes[0].key, |change: &Change| self.layout.time_of(change.row));
        let (removed, added): (Vec<Change>, Vec<Change>) = changes.iter().partition(|change| change.count < 0);
        let old = self.touched(sessions.rows(key), changes.iter().filter_map(time_of));
        let mut push = |row: &[u8], session, count| {
            output.rows.push(key.bytes(), row, count);
            output.sessions.push(session);
            if output.rows.is_full() { self.emit(output, out) } else { Ok(()) }
        };
        for change in &removed {
            counts::add_to(rows, key, change.row, change.count);
            push(change.row, time_of(change).and_then(|time| containing(&old, time)), change.count)?;
        }

        let removed = Vec::from_iter(removed.iter().filter_map(time_of));
        let parts = Vec::from_iter(old.iter().flat_map(|session| self.split(*session, rows.rows(key), &removed)));
        let points = added.iter().filter_map(time_of).map(|time| Session { first: time, last: time });
        let new = self.merge(points.chain(parts.iter().copied()).collect());
        for part in parts {
            let [before, after] = [&old, &new].map(|sessions| containing(sessions, part.first));
            if self.shows_last.iter().any(|last| shown(before, *last) != shown(after, *last)) {
                let [from, to] = [part.first, part.last + 1].map(|time| self.layout.encode_time(time));
                for (row, count) in rows.rows(key).range(Included(&from), Excluded(&to)) {
                    push(row, before, -count)?;
                    push(row, after, count)?;
                }
            }
        }

        for change in &added {
            counts::add_to(rows, key, change.row, change.count);
            push(change.row, time_of(change).and_then(|time| containing(&new, time)), change.count)?;
        }
        for (these, others, count) in [(&old, &new, -1), (&new, &old, 1)] {
            let changed = these.iter().filter(|session| others.binary_search(session).is_err());
            changed.for_each(|session| sessions.append(key, &self.write(*session), count));
        }
        Ok(())
    }

    fn emit(&self, output: &mut Output, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let (mut batch, sessions) = (output.rows.take(&self.layout), std::mem::take(&mut output.sessions));
        let column = |last: &bool| array_of(self.time.ty, &Vec::from_iter(sessions.iter().map(|it| shown(*it, *last))));
        batch.columns.extend(self.shows_last.iter().map(column));
        batch.chunks().try_for_each(|batch| out.emit(0, batch))
    }
}

fn shown(session: Option<Session>, last: bool) -> Value {
    session.map_or(Value::Null, |session| Value::Int(if last { session.last } else { session.first }))
}

impl Operator for Sessions {
    fn push(&mut self, _input: usize, batch: &Batch, outbox: &mut Outbox) {
        for (key, row, count) in self.layout.encode(batch, outbox).iter() {
            change::send(outbox, vnode_of(key), 0, key, row, count);
        }
    }

    fn division(&self) -> Division {
        Division::ByVnode
    }

    fn waits_for_all_input(&self) -> bool {
        true
    }

    fn receive(&mut self, context: &Context, records: &mut [Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let mut indexes = [ROWS, SESSIONS].map(|slot| context.tables.index(slot));
        let (mut changes, mut output) = (records.iter().map(Change::read).collect(), Output::default());
        for partitions in Change::by_key(&mut changes).chunks(indexes[0].prefetch_keys()) {
            let keys = Vec::from_iter(partitions.iter().map(|changes| changes[0].key));
            indexes.iter().filter(|_| out.has_fuel()).for_each(|index| index.prefetch(&keys));
            for changes in partitions {
                if !out.has_fuel() {
                    changes.iter().for_each(|change| change.defer(0, out));
                    continue;
                }
                self.apply(&mut indexes, changes, &mut output, out)?;
                if output.rows.fills(out.fuel()) {
                    self.emit(&mut output, out)?;
                }
            }
        }
        self.emit(&mut output, out)
    }

    fn forgetting(&self) -> Option<&dyn Forget> {
        Some(self)
    }
}

impl Forget for Sessions {
    fn slots(&self) -> Slots {
        Slots { indexes: &[ROWS, SESSIONS], ..Slots::NONE }
    }

    fn horizon(&self, watermarks: &Watermarks) -> Horizon {
        horizon_of([&self.time], watermarks)
    }

    fn forget(&self, tables: Tables, vnode: Vnode, horizon: &Horizon) {
        let [Some(horizon)] = horizon[..] else { return };
        let [mut rows, mut sessions] = [ROWS, SESSIONS].map(|slot| tables.index(slot));
        let out_of_reach = horizon.saturating_sub(self.gap_micros);
        let closed = self.layout.encode_time(out_of_reach);
        for key in keys_of(&sessions, vnode).iter().map(|(key, _)| Key::new(vnode, key)) {
            remove_rows(&mut sessions, key, Some(&closed));
            // The rows of an open session are emitted again whenever its last time changes. Its first is settled for them.
            let open = sessions.rows(key).iter().next().filter(|_| self.shows_last.contains(&true));
            let needed = open.map_or(out_of_reach, |(bytes, _)| self.read(bytes).first.min(out_of_reach));
            remove_rows(&mut rows, key, Some(&self.layout.encode_time(needed)));
        }
    }
}
