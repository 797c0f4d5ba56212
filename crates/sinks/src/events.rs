//! Turns the net changes of a span into events, each with a place that is the same whenever the span is read.

use std::collections::BTreeMap;

use arrow::array::ArrayRef;
use freshet_delivery::sink_backlog::{Piece, Span};
use freshet_plan::{SinkView, Type, visible};
use freshet_protocol::{Epoch, PublicEpoch, Timestamp};
use freshet_rows::{Changes, Codec};
use serde::{Deserialize, Serialize};

/// A place is a vnode, and in these low bits the number of the event within it.
const NUMBER_BITS: u32 = 48;
/// A destination gets about this much at a time, however many copies a row has.
const CHUNK_BYTES: usize = 512 << 10;
/// What an event counts for beside its rows.
const EVENT_BYTES: usize = 64;

/// How far a run has been sent. Later positions are greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// The last event's epoch and place.
    pub epoch: Epoch,
    pub place: u64,
    /// No change up to this epoch is needed any more.
    pub sent: Epoch,
}

impl Position {
    pub fn end_of(epoch: Epoch) -> Position {
        Position { epoch, place: (freshet_protocol::VNODES as u64) << NUMBER_BITS, sent: epoch }
    }
}

/// What a run has sent last before some position.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Previous {
    #[default]
    Nothing,
    /// The epoch and the place of an event.
    Event(PublicEpoch, u64),
    /// A release that kept no record of it has sent it.
    Unknown,
}

impl Previous {
    /// As two of the log's marks. A mark that has never been set is zero.
    pub fn to_marks(self) -> [u64; 2] {
        match self {
            Previous::Unknown => [0, 0],
            Previous::Nothing => [0, 1],
            Previous::Event(epoch, place) => [epoch.0, place],
        }
    }

    pub fn from_marks(marks: [u64; 2], position: Position) -> Previous {
        match marks {
            [0, 0] if position > Position::default() => Previous::Unknown,
            [0, _] => Previous::Nothing,
            [epoch, place] => Previous::Event(PublicEpoch(epoch), place),
        }
    }
}

/// One key's change, or without a key, one copy of a row that came or went. The rows are positions in a [`Chunk`].
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Event {
    pub place: u64,
    pub before: Option<usize>,
    pub after: Option<usize>,
}

impl Event {
    /// The row that has the event's key.
    pub fn row(&self) -> usize {
        self.after.or(self.before).expect("an event has a row")
    }
}

/// Consecutive events of one view and one span. There is at least one.
pub struct Chunk<'a> {
    /// The position of the view among the sink's.
    pub view: usize,
    pub span: Span,
    pub epoch: PublicEpoch,
    pub time: Timestamp,
    /// As [`Target::writer`](crate::destination::Target::writer).
    pub writer: &'a str,
    pub columns: &'a [ArrayRef],
    pub types: &'a [Type],
    pub events: Vec<Event>,
}

impl Chunk<'_> {
    /// The ids of one run sort as text in the order in which they are sent.
    pub fn id(&self, event: &Event) -> String {
        self.id_at(self.epoch, event.place)
    }

    /// The id of any event of the same run.
    pub fn id_at(&self, epoch: PublicEpoch, place: u64) -> String {
        format!("{}-{:016x}-{place:015x}", self.writer, epoch.0)
    }

    pub fn position(&self, event: &Event) -> Position {
        Position { epoch: self.span.upto, place: event.place, sent: self.span.after }
    }

    pub fn end(&self) -> Position {
        self.position(self.events.last().expect("a chunk has an event"))
    }

    /// An event as single rows, each with an id of its own, and with -1 if it went or 1 if it came.
    pub fn flatten(&self, event: &Event) -> impl Iterator<Item = (String, usize, i32)> {
        let second = if event.before.is_some() { "-1" } else { "" };
        let went = event.before.map(|row| (self.id(event), row, -1));
        went.into_iter().chain(event.after.map(|row| (self.id(event) + second, row, 1)))
    }
}

/// A decoded [`Piece`], with only the columns that readers see.
pub struct Decoded {
    pub columns: Vec<ArrayRef>,
    pub types: Vec<Type>,
    repeats: Vec<Repeat>,
}

/// Equal events with consecutive places.
#[derive(Default)]
struct Repeat {
    first: Event,
    copies: u64,
    row_bytes: usize,
}

impl Decoded {
    pub fn new(view: &SinkView, piece: &Piece) -> Decoded {
        let mut types = Vec::from_iter(view.columns.iter().map(|column| column.ty));
        let batch = Codec::rows(&types).batch(piece.vnodes.iter().flat_map(|(_, rows)| Changes::read(rows)));
        let keys = view.key.as_ref().map(|key| {
            let (types, columns): (Vec<_>, Vec<_>) =
                key.iter().map(|at| (types[*at], batch.columns[*at].clone())).unzip();
            Codec::keys(&types).encode(&columns, batch.len())
        });
        let (mut repeats, mut rows) = (Vec::<Repeat>::new(), 0..);
        for (vnode, changes) in &piece.vnodes {
            let (mut place, mut by_key) = (u64::from(vnode.0) << NUMBER_BITS, BTreeMap::new());
            for ((bytes, count), row) in Changes::read(changes).zip(&mut rows) {
                let at =
                    keys.as_ref().map_or(repeats.len(), |keys| *by_key.entry(keys.get(row)).or_insert(repeats.len()));
                if at == repeats.len() {
                    repeats.push(Repeat {
                        first: Event { place, ..Event::default() },
                        copies: count.unsigned_abs(),
                        row_bytes: 0,
                    });
                    place += count.unsigned_abs();
                }
                let Repeat { first, row_bytes, .. } = &mut repeats[at];
                let side = if count < 0 { &mut first.before } else { &mut first.after };
                assert!(side.replace(row).is_none(), "a key of \"{}\" has two rows", view.name);
                *row_bytes += bytes.len();
            }
        }
        let (mut columns, width) = (batch.columns, visible(&view.columns).len());
        columns.truncate(width);
        types.truncate(width);
        Decoded { columns, types, repeats }
    }

    /// The events from a place on, in lists of bounded size.
    pub fn chunks(&self, from: u64, only_inserts: bool) -> impl Iterator<Item = Vec<Event>> {
        let (mut rest, mut place) = (&self.repeats[..], from);
        std::iter::from_fn(move || {
            let (mut events, mut bytes) = (Vec::new(), 0);
            while let Some(Repeat { first, copies, row_bytes }) = rest.first().filter(|_| bytes < CHUNK_BYTES) {
                place = place.max(first.place);
                if place >= first.place + copies || only_inserts && first.before.is_some() {
                    rest = &rest[1..];
                } else {
                    events.push(Event { place, ..*first });
                    (place, bytes) = (place + 1, bytes + EVENT_BYTES + row_bytes);
                }
            }
            (!events.is_empty()).then_some(events)
        })
    }
}

#[cfg(test)]
mod tests {
    use freshet_plan::{Column, Value};
    use freshet_protocol::backlog::BacklogId;
    use freshet_protocol::{ViewId, Vnode};

    use super::*;

    fn decoded(key: Option<Vec<usize>>, changes: &[([i64; 2], i64)]) -> Decoded {
        let columns = ["a", "b"].map(|name| Column { name: name.into(), ty: Type::Int8 }).into();
        let mut rows = Changes::default();
        for (row, count) in changes {
            rows.push(&Codec::rows(&[Type::Int8; 2]).encode_values(&row.map(Value::Int)), *count);
        }
        let (span, vnodes) = (Span { after: Epoch(0), upto: Epoch(1) }, vec![(Vnode(0), rows.into_bytes())]);
        let view = SinkView {
            name: "v".into(),
            own_name: "v".into(),
            view: ViewId(0),
            columns,
            key,
            backlog: BacklogId(1),
            forks: [].into(),
        };
        Decoded::new(&view, &Piece { span, time: Timestamp(0), vnodes })
    }

    #[test]
    fn the_rows_of_one_key_are_one_event_which_is_no_insert() {
        let decoded = decoded(Some(vec![0]), &[([1, 4], 1), ([1, 5], -1), ([2, 0], 1), ([3, 0], -1)]);
        let [update, insert, delete] = [(0, Some(1), Some(0)), (1, None, Some(2)), (2, Some(3), None)]
            .map(|(place, before, after)| Event { place, before, after });
        assert_eq!(Vec::from_iter(decoded.chunks(0, false)), [[update, insert, delete]]);
        assert_eq!(Vec::from_iter(decoded.chunks(0, true)), [[insert]]);
        assert_eq!(Vec::from_iter(decoded.chunks(2, false)), [[delete]]);
    }

    #[test]
    fn only_a_run_that_an_earlier_release_has_sent_lacks_its_previous_event() {
        let position = Position::end_of(Epoch(7));
        for previous in [Previous::Nothing, Previous::Unknown, Previous::Event(PublicEpoch(7), 0)] {
            assert_eq!(Previous::from_marks(previous.to_marks(), position), previous);
        }
        assert_eq!(Previous::from_marks([0, 0], position), Previous::Unknown);
        assert_eq!(Previous::from_marks([0, 0], Position::default()), Previous::Nothing);
    }

    #[test]
    fn a_trillion_copies_come_in_bounded_chunks_and_can_be_continued() {
        let decoded = decoded(None, &[([1, 1], 1 << 40), ([2, 2], -1)]);
        assert!(decoded.chunks(0, false).next().unwrap().len() <= CHUNK_BYTES / EVENT_BYTES);
        let last = Vec::from_iter(decoded.chunks((1 << 40) - 1, false).flatten().map(|event| event.after));
        assert_eq!(last, [Some(0), None]);
    }
}
