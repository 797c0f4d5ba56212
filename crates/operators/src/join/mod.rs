//! Joins of every kind: both inputs are kept by key, and each change meets the other input's rows.
//!
//! - [`condition`] finds in the condition the ranges to probe, which also say what a watermark lets go of.
//! - [`meeting`] and [`matcher`] do the joining, and [`crossing`] makes it cheap for a bound that moves,
//!   [`stab`] for a point among intervals, and [`spatial`] for shapes that are near each other.
//! - [`kept`] holds a side's rows, and puts a key's in order only when that is needed.
//! - [`cursor`] lets a change that meets very many rows take several steps.
//! - [`place`] says where rows are kept: in their key's vnode, or spread over many if the join has no keys or the key
//!   is [`hot`].

mod closed;
mod condition;
mod crossing;
mod cursor;
mod hot;
mod kept;
mod matcher;
mod meeting;
mod place;
mod shape;
mod side;
mod spatial;
mod stab;
mod stored;
mod tag;

use arrow::array::Array;
use arrow::buffer::NullBuffer;
use freshet_plan::{JoinKind, Type};
use freshet_protocol::Vnode;
use freshet_rows::{BATCH_ROWS_MAX, Batch};
use freshet_state::{Key, Tables, compare};

use self::cursor::Broadcast;
use self::hot::{HotKeys, Route};
use self::matcher::Visits;
use self::meeting::Meeting;
use self::place::{Dealer, Place};
use self::shape::Shape;
use self::side::Alone;
use self::stored::StoredSide;
use self::tag::{Inbox, Tag};
use crate::StoredInput;
use crate::change::Change;
use crate::layout::Layout;
use crate::{Context, Division, Emit, Input, Operator, Outbox, OverBudget, Record, Wake, counts};

const LEFT: usize = 0;
const RIGHT: usize = 1;

pub struct Join {
    shape: Shape,
    keys: Vec<freshet_plan::JoinKey>,
    /// The keys that do not match if they are NULL.
    strict_keys: Vec<usize>,
    /// For each side, where its rows go unless their key is hot.
    routes: [Route; 2],
    hot: HotKeys,
    /// For each place and side. They last for as long as an epoch's records do.
    visits: [[Visits; 2]; Place::ALL.len()],
    append_only: bool,
}

impl Join {
    pub fn new(join: &freshet_plan::Join, inputs: &[Input], output: &[Type]) -> Self {
        let spreadable = [join.kind != JoinKind::Full, join.kind == JoinKind::Inner];
        let only_matches = matches!(join.kind, JoinKind::Inner | JoinKind::Semi);
        Self {
            shape: Shape::new(join, inputs, output.len()),
            keys: join.keys.clone(),
            strict_keys: (0..join.keys.len()).filter(|key| !join.keys[*key].nulls_equal).collect(),
            routes: if join.keys.is_empty() && spreadable[LEFT] {
                [Route::Spread, Route::Replicated]
            } else {
                [Route::Home; 2]
            },
            hot: HotKeys::new(spreadable),
            visits: Default::default(),
            append_only: only_matches && inputs.iter().all(|input| input.append_only),
        }
    }

    #[inline(always)]
    fn send(&self, side: usize, (key, row, count): (&[u8], &[u8], i64), dealer: &mut Dealer, outbox: &mut Outbox) {
        let route = self.hot.route(side, key).unwrap_or(self.routes[side]);
        if matches!(route, Route::Home | Route::Mirrored) {
            Tag::Change(Place::Home).send(outbox, dealer.home(key), side, key, row, count);
        }
        let mut send = |place, vnode| Tag::Change(place).send(outbox, vnode, side, key, row, count);
        match route {
            Route::Home => {}
            Route::Spread => send(Place::spreading(side), dealer.lane(key, row)),
            Route::Replicated | Route::Mirrored => send(Place::spreading(1 - side), Vnode::SHARED),
        }
    }

    fn emit_unmatchable(
        &self,
        side: usize,
        layout: &Layout,
        changes: &[Change],
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        changes.chunks(BATCH_ROWS_MAX).try_for_each(|changes| {
            let columns = layout.decode(changes.iter().map(|change| (change.key.bytes(), change.row)));
            let counts: Vec<_> = changes.iter().map(|change| change.count).collect();
            self.shape.emit_alone(side, Batch::new(columns, counts), out)
        })
    }
}

impl Operator for Join {
    fn start(&mut self, tables: Tables) {
        self.hot.start(tables);
    }

    fn push(&mut self, side: usize, batch: &Batch, outbox: &mut Outbox) {
        let this = &self.shape.sides[side];
        let shows_unmatched = this.alone == Some(Alone::IfUnmatched);
        let mut dealer = Dealer::new(this, outbox.placement());
        let (admitted, refused) = this.admit(batch, outbox);
        if let Some(refused) = refused.filter(|_| shows_unmatched) {
            for (key, row, count) in this.unmatchable.encode(&batch.filter(&refused), outbox).iter() {
                Tag::Refused.send(outbox, dealer.lane(key, row), side, key, row, count);
            }
        }

        let encoded = this.layout.encode(&admitted, outbox);
        let nulls = self.strict_keys.iter().map(|key| encoded.key_columns[*key].nulls());
        let nulls = nulls.fold(None, |all, nulls| NullBuffer::union(all.as_ref(), nulls));
        let mut bare_keys: Vec<Change> = Vec::new();
        for (at, (key, row, count)) in encoded.iter().enumerate() {
            if count == 0 {
                continue;
            }
            if nulls.as_ref().is_some_and(|nulls| nulls.is_null(at)) {
                if shows_unmatched {
                    Tag::NullKey.send(outbox, dealer.lane(key, row), side, key, row, count);
                }
            } else if row.is_empty() {
                match bare_keys.last_mut() {
                    Some(last) if compare(last.key.bytes(), key).is_eq() => last.count = counts::add(last.count, count),
                    _ => bare_keys.push(Change { key: Key::new(Vnode::SHARED, key), row, count }),
                }
            } else {
                self.send(side, (key, row, count), &mut dealer, outbox);
            }
        }
        // Rows that are nothing but a key, as on the right of `EXISTS`, repeat often enough to be worth adding up.
        Change::net(&mut bare_keys);
        bare_keys
            .iter()
            .for_each(|bare| self.send(side, (bare.key.bytes(), bare.row, bare.count), &mut dealer, outbox));
    }

    fn flush(&mut self, outbox: &mut Outbox) {
        self.hot.send_notices(outbox);
    }

    fn has_unsent(&self) -> bool {
        self.hot.has_notices()
    }

    fn receive(&mut self, context: &Context, records: &mut [Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let mut inbox = Inbox::new(records);
        for (side, this) in self.shape.sides.iter().enumerate() {
            self.emit_unmatchable(side, &this.layout, &inbox.take(Tag::NullKey, side), out)?;
            self.emit_unmatchable(side, &this.unmatchable, &inbox.take(Tag::Refused, side), out)?;
        }
        if self.shape.is_spatial {
            self.shape.tree.get_mut().room = context.tables.cache_room();
        }
        self.hot.take_notices(context, &mut inbox);
        self.hot.sample(&self.shape, context, &inbox);
        for (place, visits) in Place::ALL.into_iter().zip(&mut self.visits) {
            // Most joins never spread any rows, and each table that is opened adds to every survey of the memory.
            let is_used = place == Place::Home || self.routes[LEFT] == Route::Spread || self.hot.has_any();
            if !is_used && !inbox.has_any_for(place) {
                continue;
            }
            if place != Place::Home {
                Broadcast::forget_before(place, context.epoch, context.tables);
            }
            let mut meeting = Meeting::open(&self.shape, place, context, visits);
            meeting.receive(&mut inbox, out)?;
            meeting.expire(context.watermarks);
        }
        if self.shape.is_spatial {
            context.tables.hold_cache(self.shape.tree.borrow().bytes());
        }
        if !out.has_backlog() {
            self.hot.review(&self.shape, context, &self.visits[Place::Home as usize]);
            self.visits = Default::default();
            self.hot.complete_replicas(&self.shape, context);
        }
        Ok(())
    }

    fn division(&self) -> Division {
        Division::ByTurn
    }

    /// The right side goes first, as it does within a step.
    fn turn(&self, record: &Record) -> u8 {
        2 * u8::from(Tag::side_of(record) == LEFT) + Change::turn(record)
    }

    fn waits_for_all_input(&self) -> bool {
        true
    }

    fn stored_input<'a>(&'a self, side: usize, tables: Tables<'a>) -> Option<Box<dyn StoredInput + 'a>> {
        Some(Box::new(StoredSide::open(&self.shape, side, tables)))
    }

    fn wake(&self) -> Wake {
        if self.shape.may_expire() { Wake::OnWatermark } else { Wake::OnInput }
    }

    fn forgetting(&self) -> Option<&dyn crate::Forget> {
        Some(self)
    }

    fn is_append_only(&self) -> bool {
        self.append_only
    }
}
