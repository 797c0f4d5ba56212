//! The relations that read nothing. One vnode's owner emits each, and remembers there what it has emitted.

use freshet_plan::{Type, Value};
use freshet_protocol::Vnode;
use freshet_rows::Batch;
use freshet_state::Key;

use crate::{Context, Emit, Operator, Outbox, OverBudget, Record, Wake};

const HOME: Vnode = Vnode(0);

pub struct Values(Batch);

impl Values {
    pub fn new(types: &[Type], rows: &[Vec<Value>]) -> Self {
        Self(Batch::from_values(types, &rows.iter().map(|row| (row.clone(), 1)).collect::<Vec<_>>()))
    }
}

impl Operator for Values {
    fn push(&mut self, _input: usize, _batch: &Batch, _outbox: &mut Outbox) {}

    fn receive(&mut self, context: &Context, _records: &mut [Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let (mut emitted, key) = (context.tables.map(0), Key::new(HOME, &[]));
        if !context.tables.owns(HOME) || emitted.get(key).is_some() {
            return Ok(());
        }
        emitted.put(key, &[]);
        self.0.chunks().try_for_each(|batch| out.emit(0, batch))
    }

    /// One without rows may have taken the place of a keyed table, whose readers must keep their state as they did.
    fn is_append_only(&self) -> bool {
        !self.0.is_empty()
    }
}

pub struct Now;

impl Operator for Now {
    fn push(&mut self, _input: usize, _batch: &Batch, _outbox: &mut Outbox) {}

    fn receive(&mut self, context: &Context, _records: &mut [Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let (mut emitted, key, now) = (context.tables.map(0), Key::new(HOME, &[]), context.time.0);
        let before = emitted.get(key).map(|time| i64::from_le_bytes(time.try_into().expect("a time was stored")));
        if !context.tables.owns(HOME) || before == Some(now) {
            return Ok(());
        }
        emitted.put(key, &now.to_le_bytes());
        let changes = before.map(|before| (before, -1)).into_iter().chain([(now, 1)]);
        let changes: Vec<_> = changes.map(|(time, count)| (vec![Value::Int(time)], count)).collect();
        out.emit(0, Batch::from_values(&[Type::TimestampTz], &changes))
    }

    fn wake(&self) -> Wake {
        Wake::EveryEpoch
    }
}
