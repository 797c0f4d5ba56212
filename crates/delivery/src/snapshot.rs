//! A view's rows at one epoch, without a copy for each client.
//!
//! The gateway reads a view's contents once, as a *base*, and keeps them for a few seconds in their compact encoding.
//! A snapshot at that or any later epoch is a cursor over the base and over the net change since. So views that were
//! read at different epochs can be shown at one, and a crowd of newcomers costs the workers one question for each view.
//! Only rows that do not fit are read for each client by herself (`relay`).

use std::sync::{Arc, Mutex, Weak};

use bytes::Bytes;
use freshet_formats::JsonRows;
use freshet_limits::Claim;
use freshet_protocol::Epoch;
use freshet_protocol::results::ViewError;
use freshet_rows::{Batch, Changes, varint};
use tokio::sync::OnceCell;

use crate::delta::Filter;
use crate::encoded::begin_wide_row;
use crate::groups::{self, Groups};
use crate::relay::{CutShort, Relay};
use crate::{Delta, Shape, WideRow, WideRows, chunks, compute, lock};

/// So few bytes of rows are encoded without waiting for room.
const UNCOUNTED_BYTES_MAX: usize = 1024;
/// Rows encoded at a time: some tens of kilobytes, which is all that a stalled reader holds of its own.
const CHUNK_ROWS_MAX: i64 = 1024;
/// Of wide rows, fewer.
pub(crate) const CHUNK_BYTES_MAX: usize = 32 * 1024;
/// Each is a copy of the rows. A filter on yet other columns pushes out the oldest.
const INDEXES_MAX: usize = 4;

/// The rows, by their values in some columns.
struct Index {
    columns: Arc<[usize]>,
    groups: OnceCell<Groups<Bytes>>,
    memory: Mutex<Claim>,
}

#[derive(Default)]
struct Indexes {
    /// For later readers, oldest first.
    kept: Vec<Arc<Index>>,
    /// Those that are no longer kept, and that some reader may still hold.
    evicted: Vec<Weak<Index>>,
}

pub(crate) struct Base {
    pub epoch: Epoch,
    /// The view was in this error at that epoch, and then there are no pages.
    pub error: Option<Arc<ViewError>>,
    /// Each row is in one page, once.
    pages: Arc<[Bytes]>,
    indexes: Mutex<Indexes>,
    /// The unfiltered rows at some epoch, if they are only one chunk, as most are.
    json: Mutex<Option<(Epoch, Bytes)>>,
    memory: Claim,
}

impl Base {
    pub fn new(epoch: Epoch, pages: Vec<Bytes>, memory: Claim) -> Base {
        Base { epoch, error: None, pages: pages.into(), indexes: Mutex::default(), json: Mutex::default(), memory }
    }

    /// Of a view that is in error.
    pub fn in_error(epoch: Epoch, error: ViewError, memory: Claim) -> Base {
        Base { error: Some(error.into()), ..Base::new(epoch, Vec::new(), memory) }
    }

    /// The index by some columns. `None` if there is no room for it until the readers of another have finished.
    fn index(&self, columns: &Arc<[usize]>) -> Option<Arc<Index>> {
        let Indexes { kept, evicted } = &mut *lock(&self.indexes);
        if let Some(index) = kept.iter().find(|index| index.columns == *columns) {
            return Some(index.clone());
        }
        let (mut memory, bytes) = (self.memory.budget().claim(), self.index_bytes_max());
        let has_room = memory.resize(bytes).is_ok();
        let surplus = if has_room { (kept.len() + 1).saturating_sub(INDEXES_MAX) } else { kept.len() };
        evicted.extend(kept.drain(..surplus).map(|index| Arc::downgrade(&index)));
        evicted.retain(|index| index.strong_count() > 0);
        if !has_room && !evicted.is_empty() {
            return None;
        }
        // One index is always allowed, or a view that takes over half of the budget could never be filtered.
        memory.force(bytes);
        Some(
            kept.push_mut(Arc::new(Index { columns: columns.clone(), groups: OnceCell::new(), memory: memory.into() }))
                .clone(),
        )
    }

    /// The size of an index in which all rows have different values. Their number is estimated from each page's first rows.
    fn index_bytes_max(&self) -> usize {
        let rows = |page: &Bytes| {
            let sample =
                Changes::read(page).take(16).fold((0, 0), |(rows, bytes), (row, _)| (rows + 1, bytes + row.len() + 2));
            page.len() * sample.0 / sample.1.max(1)
        };
        self.memory.bytes() + groups::overhead_max(self.pages.iter().map(rows).sum())
    }

    /// The rows that pass a filter, from the index by its columns.
    async fn filtered_pages(&self, index: &Index, shape: &Arc<Shape>, filter: &Filter) -> Arc<[Bytes]> {
        let (own_shape, pages, columns) = (shape.clone(), self.pages.clone(), filter.columns.clone());
        let build = move || {
            Groups::new(&own_shape, pages.iter().flat_map(|page| Changes::read(page)), &columns, Changes::into_bytes)
        };
        let bytes = self.pages.iter().map(Bytes::len).sum();
        let groups = index.groups.get_or_init(|| compute(bytes, build)).await;
        lock(&index.memory).force(bytes + groups.overhead());
        groups.get(shape, filter, Changes::into_bytes).into_iter().collect()
    }
}

/// One client's way through one view's rows.
pub struct Snapshot {
    pub shape: Arc<Shape>,
    epoch: Epoch,
    base: Arc<Base>,
    /// Whether its pages are all those of the base, so that their JSON can be shared.
    is_whole_base: bool,
    /// The index that its pages are from, as long as they are large enough to need its claim on memory.
    _index: Option<Arc<Index>>,
    pages: Arc<[Bytes]>,
    since: Option<Arc<Delta>>,
    /// Gives further pages, if the rows are not in the base.
    relay: Option<Box<Relay>>,
    /// Where the next row is. The page after the last is `since`.
    page: usize,
    offset: usize,
    /// How many copies of that row have been given already.
    given: i64,
    /// The row whose JSON is being given.
    wide_row: Option<WideRow>,
}

impl Snapshot {
    /// `since` is the net change from the base's epoch to this one, under the same filter. `None` if there is no
    /// room to filter the base yet.
    pub(crate) async fn new(
        shape: &Arc<Shape>,
        epoch: Epoch,
        base: Arc<Base>,
        since: Option<Arc<Delta>>,
        filter: &Filter,
    ) -> Option<Snapshot> {
        let filtered = !filter.columns.is_empty();
        let (pages, _index) = if filtered {
            let index = base.index(&filter.columns)?;
            let pages = base.filtered_pages(&index, shape, filter).await;
            let is_large = pages.iter().map(Bytes::len).sum::<usize>() > CHUNK_BYTES_MAX;
            (pages, is_large.then_some(index))
        } else {
            (base.pages.clone(), None)
        };
        Some(Snapshot {
            shape: shape.clone(),
            epoch,
            base,
            is_whole_base: !filtered,
            _index,
            pages,
            since,
            relay: None,
            wide_row: None,
            page: 0,
            offset: 0,
            given: 0,
        })
    }

    /// One whose rows come from the workers as the client takes them. `memory` is an empty claim.
    pub(crate) fn relayed(shape: &Arc<Shape>, epoch: Epoch, relay: Relay, memory: Claim) -> Snapshot {
        Snapshot {
            shape: shape.clone(),
            epoch,
            base: Base::new(epoch, Vec::new(), memory).into(),
            is_whole_base: false,
            _index: None,
            pages: Arc::default(),
            since: None,
            relay: Some(relay.into()),
            wide_row: None,
            page: 0,
            offset: 0,
            given: 0,
        }
    }

    /// Lists of changes that add up to its rows. It must not be relayed.
    pub(crate) fn parts(&self) -> impl Iterator<Item = Bytes> {
        assert!(self.relay.is_none(), "a relayed snapshot has only some of its rows at hand");
        self.pages.iter().chain(self.since.iter().map(|since| &since.changes)).cloned()
    }

    /// The next rows, in no particular order and with positive counts, or `None` after the last. It is safe to cancel.
    pub async fn next_batch(&mut self) -> Result<Option<Batch>, CutShort> {
        let shape = self.shape.clone();
        loop {
            let rows = self.next_rows();
            if !rows.is_empty() {
                return Ok(Some(shape.batch(rows)));
            }
            if !self.refill().await? {
                return Ok(None);
            }
        }
    }

    /// Puts the relay's next pages in place of those that have been given, and returns whether there may be more rows.
    async fn refill(&mut self) -> Result<bool, CutShort> {
        let Some(relay) = &mut self.relay else { return Ok(false) };
        (self.pages, self.page, self.offset) = (Arc::default(), 0, 0);
        match Box::pin(relay.next(&self.shape)).await? {
            Some(pages) => self.pages = pages.into(),
            None => self.relay = None,
        }
        Ok(true)
    }

    /// The next rows of the pages at hand, as they are stored. There are none after the last. A wide row comes alone.
    fn next_rows(&mut self) -> Vec<(&[u8], i64)> {
        let (mut rows, mut room, mut taken_bytes) = (Vec::new(), CHUNK_ROWS_MAX, 0);
        while room > 0 && taken_bytes < CHUNK_BYTES_MAX && !self.is_finished() {
            let page = self.pages.get(self.page);
            let bytes = page.map(|page| &page[..]).or(self.since.as_ref().map(|since| &since.changes[..]));
            let (bytes, removals) = (bytes.unwrap_or_default(), self.since.as_ref().filter(|_| page.is_some()));
            let mut rest = &bytes[self.offset..];
            let Some((row, count)) = varint::take_bytes(&mut rest).zip(varint::take_signed(&mut rest)) else {
                (self.page, self.offset) = (self.page + 1, 0);
                continue;
            };
            let left = count - removals.map_or(0, |since| since.removes(row)) - self.given;
            if left > 0 && row.len() > WideRows::NARROW_BYTES_MAX && !rows.is_empty() {
                break;
            }
            if left > 1 {
                room = room.min((CHUNK_BYTES_MAX / row.len().max(1)).max(1) as i64);
            }
            if left > 0 {
                rows.push((row, left.min(room)));
                taken_bytes += row.len() * left.min(room) as usize;
            }
            if left > room {
                self.given += room;
            } else {
                (self.offset, self.given) = (bytes.len() - rest.len(), 0);
            }
            room -= left.clamp(0, room);
        }
        rows
    }

    /// The next rows as JSON, each with a comma before it.
    pub(crate) async fn next_json(&mut self) -> Result<Option<Bytes>, CutShort> {
        loop {
            let json = self.json_at_hand().await;
            if json.is_some() || !self.refill().await? {
                return Ok(json);
            }
        }
    }

    async fn json_at_hand(&mut self) -> Option<Bytes> {
        if let Some(row) = &mut self.wide_row
            && let Some(piece) = row.next().await
        {
            return Some(piece);
        }
        let shareable = self.is_whole_base && (self.page, self.offset, self.given) == (0, 0, 0);
        if shareable && let Some((_, json)) = lock(&self.base.json).as_ref().filter(|(epoch, _)| *epoch == self.epoch) {
            self.page = usize::MAX;
            return Some(json.clone());
        }
        let (shape, base) = (self.shape.clone(), self.base.clone());
        let (pages, since) = (self.pages.clone(), self.since.clone());
        let rows = Some(self.next_rows()).filter(|rows| !rows.is_empty())?;
        if let [(row, _)] = rows[..]
            && row.len() > WideRows::NARROW_BYTES_MAX
        {
            let mut holders = pages.iter().chain(since.as_ref().map(|since| &since.changes));
            let holder = holders.find(|it| it.as_ptr_range().contains(&row.as_ptr())).expect("it is from one of them");
            let (row, fields) = (holder.slice_ref(row), shape.fields().to_vec());
            self.wide_row = Some(begin_wide_row(row, fields, base.memory.budget()));
            return Some(Bytes::from_static(b","));
        }
        if rows.iter().map(|(row, count)| row.len() * *count as usize).sum::<usize>() > UNCOUNTED_BYTES_MAX {
            chunks::wait_for_room(base.memory.budget()).await;
        }
        let (batch, mut json) = (shape.batch(rows), Vec::new());
        let rows = JsonRows::new(&batch.columns, &self.shape.types);
        for row in batch.counts.iter().enumerate().flat_map(|(row, count)| std::iter::repeat_n(row, *count as usize)) {
            json.push(b',');
            rows.write_row(row, &mut json);
        }
        if !shareable || !self.is_finished() {
            return Some(chunks::hold(json));
        }
        let json = Bytes::from(json);
        *lock(&self.base.json) = Some((self.epoch, json.clone()));
        Some(json)
    }

    fn is_finished(&self) -> bool {
        self.page > self.pages.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn wide_row_outgrows_gateway() {
        use freshet_plan::{Column, Type, Value};
        let shape = Arc::new(Shape::new("v", &[Column { name: "s".into(), ty: Type::Text }], None));
        let (mut page, mut wanted) = (Changes::default(), String::new());
        for (len, count) in [(1, 1), (200_000, 2), (2, 1), (300_000, 1)] {
            page.push(&shape.codec.encode_values(&[Value::Text("\u{1}".repeat(len))]), count);
            wanted += &format!(r#",["{}"]"#, r"\u0001".repeat(len)).repeat(count as usize);
        }
        let base = Base::new(Epoch(1), vec![page.into_bytes()], freshet_limits::Budget::new(0).claim());
        let mut snapshot = Snapshot::new(&shape, Epoch(1), base.into(), None, &Filter::default()).await.unwrap();
        let mut json = Vec::new();
        while let Some(piece) = snapshot.next_json().await.unwrap() {
            assert!(piece.len() <= CHUNK_BYTES_MAX);
            json.extend_from_slice(&piece);
        }
        assert!(json == wanted.as_bytes());
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_subscribers_outgrow_gateway() {
        use freshet_plan::{Column, Type, Value};
        use futures::FutureExt;
        let shape = Arc::new(Shape::new("v", &[Column { name: "s".into(), ty: Type::Text }], None));
        let row = shape.codec.encode_values(&[Value::Text("\u{1}".repeat(100_000))]);
        let page = Changes::from_iter([(&row[..], 2)]).into_bytes();
        let base = Arc::new(Base::new(Epoch(1), vec![page], freshet_limits::Budget::new(0).claim()));
        let first_chunk = async || {
            let snapshot = Snapshot::new(&shape, Epoch(1), base.clone(), None, &Filter::default()).await;
            snapshot.unwrap().next_json().await.unwrap().unwrap()
        };
        let held: Vec<_> = (0..100).map_while(|_| first_chunk().now_or_never()).collect();
        assert!(held.iter().map(Bytes::len).sum::<usize>() < 20 << 20);
        drop(held);
        first_chunk().await;
    }

    #[test]
    fn filters_outgrow_gateway() {
        let (rows, mut memory) =
            ((0..10_000u32).map(u32::to_be_bytes).collect::<Vec<_>>(), freshet_limits::Budget::new(3 << 20).claim());
        let page = rows.iter().map(|row| (&row[..], 1)).collect::<Changes>().into_bytes();
        memory.force(page.len());
        let base = Base::new(Epoch(1), vec![page], memory);
        let first = base.index(&[0].into()).expect("one index is always allowed");
        assert!(base.index(&[1].into()).is_none(), "there is no room for two while the first is being built");
        drop(first);
        assert!(base.index(&[1].into()).is_some());
    }
}
