//! The records that have been fetched and are not yet sealed, and the choice of those that go into the next batch.
//!
//! If the table has a watermark, a partition that is read ahead of the others would make their rows late. So the
//! partitions are then *merged* by event time, in *sweeps*. A sweep covers the records that the brokers had when it
//! began. No record is sealed while another partition may have an earlier one next in the sweep. A partition that has
//! no more records in the sweep holds back no other, and every record is sealed by the end of its sweep, whatever its
//! time.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::Range;

use freshet_kafka::{End, Record};
use freshet_protocol::Timestamp;
use tokio::time::Instant;

use super::position::{Position, Witness};

pub(super) struct Buffer {
    pub queues: BTreeMap<i32, Queue>,
    /// Whether the partitions are merged by event time.
    pub merges: bool,
    /// Whether offsets were passed that hold neither a record nor a part of a transaction, since this was last reset.
    pub has_met_gap: bool,
    bytes_max: usize,
    bytes: usize,
}

/// One partition's part of the buffer.
pub(super) struct Queue {
    pub records: Vec<Record>,
    /// The event times of the first records, as far as they have been needed. One that can't move the
    /// watermark has none.
    pub times: Vec<Option<Timestamp>>,
    pub sealed: Position,
    /// The last record with a value before `records`, by which tombstones are judged. It is not kept if it is large, and a
    /// gateway that takes over knows it only if it is the last one that was sealed.
    pub last_row: Option<Record>,
    /// The position after all that has been fetched.
    pub fetched: Position,
    /// Whether the client is fetching the partition. It is stopped while the queue has its share of the buffer.
    pub is_fetching: bool,
    /// Whether the client's last word on the partition was that it has reached the end.
    pub is_at_end: bool,
    bytes: usize,
    /// The sweep covers the records before this offset.
    sweep_end: u64,
    /// `sweep_end` as it was when the client began to fetch. Once the client reaches the partition's end, all records
    /// before this offset have come, even if the last offsets before it belong to no record.
    end_at_start: u64,
    /// The oldest end that the sealed position has not reached, and the newest.
    ends: [Option<End>; 2],
    /// The last moment of which it is known that all of the partition's records are sealed.
    complete_at: Option<Instant>,
}

/// The record is not the one that was read at its offset before.
#[derive(Debug)]
pub(super) struct Diverged;

impl Queue {
    /// Whether the sweep has records that are yet to be fetched.
    fn lacks_records(&self) -> bool {
        self.fetched.offset < self.sweep_end && !(self.is_at_end && self.end_at_start >= self.sweep_end)
    }

    /// The position after the first `count` records.
    pub fn position_after(&self, count: usize) -> Position {
        let offset = self.records.get(count).map_or(self.fetched.offset, |next| next.offset);
        Position { offset, last: self.records[..count].last().map(Witness::of).or(self.sealed.last) }
    }

    /// Notes that the client is to fetch the partition, and returns the offset at which it must begin. It fetches the
    /// last record again, to see that the partition is still the same.
    pub fn start(&mut self) -> u64 {
        self.fetched = self.position_after(self.records.len());
        (self.is_fetching, self.is_at_end, self.end_at_start) = (true, false, self.sweep_end);
        self.fetched.last.map_or(self.fetched.offset, |last| last.offset)
    }
}

impl Buffer {
    pub fn new(bytes_max: usize) -> Buffer {
        Buffer { queues: BTreeMap::new(), merges: false, has_met_gap: false, bytes_max, bytes: 0 }
    }

    pub fn add(&mut self, partition: i32, position: Position) {
        let queue = Queue {
            records: Vec::new(),
            times: Vec::new(),
            sealed: position,
            last_row: None,
            fetched: position,
            is_fetching: false,
            is_at_end: false,
            bytes: 0,
            sweep_end: 0,
            end_at_start: 0,
            ends: [None; 2],
            complete_at: None,
        };
        self.queues.insert(partition, queue);
        // The sweep did not ask where this partition ends, so another must begin.
        self.queues.values_mut().for_each(|queue| queue.sweep_end = 0);
    }

    /// The most bytes in one queue. In a merge every partition must have room, since the others may wait for it.
    fn share(&self) -> usize {
        if self.merges { self.even_share() } else { usize::MAX }
    }

    fn even_share(&self) -> usize {
        self.bytes_max / self.queues.len().max(1)
    }

    pub fn is_full(&self) -> bool {
        !self.merges && self.bytes >= self.bytes_max
    }

    /// Takes a record from the client. Returns whether the client must now stop fetching the partition.
    pub fn push(&mut self, partition: i32, record: Record) -> Result<bool, Diverged> {
        let (share, kept_bytes_max) = (self.share(), self.even_share());
        let Some(queue) = self.queues.get_mut(&partition).filter(|queue| queue.is_fetching) else { return Ok(false) };
        if record.offset < queue.fetched.offset {
            let differs = |last: Witness| last.offset == record.offset && last != Witness::of(&record);
            if queue.fetched.last.is_some_and(differs) {
                return Err(Diverged);
            }
            if record.offset < queue.sealed.offset {
                queue.last_row = later_row(queue.last_row.take(), record, kept_bytes_max);
            }
            return Ok(false);
        }
        self.has_met_gap |= record.offset > queue.fetched.offset;
        (queue.fetched.offset, queue.is_at_end) = (record.offset + 1, false);
        queue.bytes += record.size();
        self.bytes += record.size();
        queue.records.push(record);
        queue.is_fetching = queue.bytes < share;
        Ok(!queue.is_fetching)
    }

    /// Notes that these offsets have no committed record. They count as read. Otherwise they would look like lost
    /// records once the broker has deleted them.
    pub fn pass(&mut self, partition: i32, offsets: Range<u64>) -> Result<(), Diverged> {
        let Some(queue) = self.queues.get_mut(&partition).filter(|queue| queue.is_fetching) else { return Ok(()) };
        if queue.fetched.last.is_some_and(|last| offsets.contains(&last.offset)) {
            return Err(Diverged);
        }
        self.has_met_gap |= offsets.start > queue.fetched.offset;
        queue.fetched.offset = queue.fetched.offset.max(offsets.end);
        Ok(())
    }

    /// Notes that the client has reached a partition's end, having passed all offsets before this one.
    pub fn reach_end(&mut self, partition: i32, offset: u64) {
        if let Some(queue) = self.queues.get_mut(&partition).filter(|queue| queue.is_fetching) {
            self.has_met_gap |= offset > queue.fetched.offset;
            (queue.fetched.offset, queue.is_at_end) = (queue.fetched.offset.max(offset), true);
        }
    }

    /// Takes the partitions' newest ends. Returns the last moment of which all records of all queues are known to be sealed.
    pub fn complete_at(&mut self, ends: &BTreeMap<i32, End>) -> Option<Instant> {
        for (partition, queue) in &mut self.queues {
            let [oldest, newest] = queue.ends;
            let ends = [oldest, newest, ends.get(partition).copied()].into_iter().flatten();
            let reached = ends.clone().filter(|end| end.offset <= queue.sealed.offset);
            queue.complete_at = queue.complete_at.max(reached.map(|end| end.as_of).max());
            let mut ahead = ends.filter(|end| end.offset > queue.sealed.offset);
            queue.ends = [ahead.next(), ahead.next_back()];
        }
        self.queues.values().map(|queue| queue.complete_at).min().flatten()
    }

    /// Starts the queues that have room again. Returns their partitions, and the offsets at which to fetch them.
    pub fn start_those_with_room(&mut self) -> Vec<(i32, u64)> {
        let half = self.share() / 2;
        let stopped = self.queues.iter_mut().filter(|(_, queue)| !queue.is_fetching && queue.bytes <= half);
        stopped.map(|(partition, queue)| (*partition, queue.start())).collect()
    }

    /// Whether there is something to seal, and no reason to wait for more.
    pub fn is_ready(&self) -> bool {
        self.queues.values().any(|queue| queue.fetched.offset > queue.sealed.offset)
            && !self.queues.values().any(|queue| queue.is_fetching && queue.lacks_records())
    }

    /// Whether there are records, and none of them can be sealed before a new sweep begins.
    pub fn needs_sweep(&self) -> bool {
        self.merges
            && self.queues.values().any(|queue| !queue.records.is_empty())
            && self.queues.values().all(|queue| self.in_sweep(queue) == 0 && !queue.lacks_records())
    }

    /// Begins a sweep up to the partitions' present ends.
    pub fn begin_sweep(&mut self, ends: &BTreeMap<i32, u64>) {
        for (partition, queue) in &mut self.queues {
            queue.sweep_end = queue.fetched.offset.max(ends[partition]);
        }
    }

    /// How many of a queue's records the sweep covers.
    fn in_sweep(&self, queue: &Queue) -> usize {
        queue.records.partition_point(|record| !self.merges || record.offset < queue.sweep_end)
    }

    /// The partitions for whose next records all others wait.
    pub fn awaited(&self) -> Vec<i32> {
        let awaited = self.queues.iter().filter(|(_, queue)| queue.lacks_records() && queue.records.is_empty());
        awaited.map(|(partition, _)| *partition).collect()
    }

    /// Whether [`Buffer::cut`] needs the records' event times. It does not if the rest of the sweep fits one batch.
    pub fn needs_times(&self, records_max: usize) -> bool {
        let records: usize = self.queues.values().map(|queue| self.in_sweep(queue)).sum();
        self.merges && (records > records_max || self.queues.values().any(Queue::lacks_records))
    }

    /// Chooses the next batch. Returns the partitions whose positions it moves, each with its number of records.
    pub fn cut(&self, records_max: usize) -> Vec<(i32, usize)> {
        let queues: Vec<_> = self.queues.values().map(|queue| (queue, self.in_sweep(queue))).collect();
        // Records of equal time, or without one, take turns.
        let next = |index: usize, taken: usize| {
            let (queue, available) = queues[index];
            (taken < available).then(|| Reverse((queue.times.get(taken).copied().flatten(), taken, index)))
        };
        let mut counts = vec![0; queues.len()];
        let mut heads: BinaryHeap<_> = (0..queues.len()).filter_map(|index| next(index, 0)).collect();
        for _ in 0..if self.awaited().is_empty() { records_max } else { 0 } {
            let Some(Reverse((_, _, index))) = heads.pop() else { break };
            counts[index] += 1;
            match next(index, counts[index]) {
                None if queues[index].0.lacks_records() => break,
                head => heads.extend(head),
            }
        }
        let moves =
            |queue: &Queue, count| count > 0 || queue.records.is_empty() && queue.fetched.offset > queue.sealed.offset;
        let parts = self.queues.iter().zip(counts).filter(|((_, queue), count)| moves(queue, *count));
        parts.map(|((partition, _), count)| (*partition, count)).collect()
    }

    /// Whether this cut leaves nothing to read in any partition.
    pub fn is_finished_by(&self, cut: &[(i32, usize)]) -> bool {
        let left = self.queues.values().map(|queue| queue.records.len()).sum::<usize>();
        self.queues.values().all(|queue| queue.is_at_end) && left == cut.iter().map(|(_, count)| count).sum::<usize>()
    }

    /// Removes what a batch has sealed.
    pub fn advance(&mut self, cut: &[(i32, usize)]) {
        let kept_bytes_max = self.even_share();
        for &(partition, count) in cut {
            let queue = self.queues.get_mut(&partition).expect("it was cut from this buffer");
            queue.sealed = queue.position_after(count);
            let bytes: usize = queue.records[..count].iter().map(Record::size).sum();
            let sealed = queue.records.drain(..count);
            queue.last_row = sealed.fold(queue.last_row.take(), |last, next| later_row(last, next, kept_bytes_max));
            queue.records.shrink_to(2 * queue.records.len());
            queue.times.drain(..count.min(queue.times.len()));
            queue.bytes -= bytes;
            self.bytes -= bytes;
        }
    }
}

/// What [`Queue::last_row`] is after one more record.
fn later_row(last: Option<Record>, next: Record, bytes_max: usize) -> Option<Record> {
    if next.value.is_none() { last } else { Some(next).filter(|next| next.size() <= bytes_max) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record(offset: u64) -> Record {
        Record { offset, ..Record::default() }
    }

    /// A buffer that merges partitions with these ends.
    fn merging(ends: &[u64]) -> Buffer {
        let mut buffer = Buffer { merges: true, ..Buffer::new(1 << 20) };
        (0..ends.len()).for_each(|partition| buffer.add(partition as i32, Position { offset: 0, last: None }));
        buffer.start_those_with_room();
        buffer.begin_sweep(&(0..).zip(ends.iter().copied()).collect());
        buffer
    }

    fn fetch(buffer: &mut Buffer, partition: i32, times: &[i64]) {
        for &time in times {
            buffer.push(partition, record(buffer.queues[&partition].fetched.offset)).unwrap();
            buffer.queues.get_mut(&partition).unwrap().times.push(Some(Timestamp(time)));
        }
    }

    #[test]
    fn a_partition_that_is_ahead_in_time_waits_but_not_for_one_at_its_end() {
        let mut buffer = merging(&[4, 3, 0]);
        fetch(&mut buffer, 0, &[10, 20, 30, 900]);
        assert_eq!((buffer.cut(100), buffer.awaited()), (vec![], vec![1]));
        fetch(&mut buffer, 1, &[15, 25]);
        assert_eq!(buffer.cut(3), [(0, 2), (1, 1)]);
        assert_eq!(buffer.cut(100), [(0, 2), (1, 2)]);
        buffer.advance(&buffer.cut(100));

        // Records that were written after the sweep began do not hold back the one from the future.
        fetch(&mut buffer, 1, &[35, 36, 37]);
        assert_eq!(buffer.cut(100), [(0, 2), (1, 1)]);
        buffer.advance(&buffer.cut(100));
        assert!(buffer.needs_sweep());
    }

    #[test]
    fn a_topic_is_complete_as_of_the_oldest_end_that_is_sealed() {
        let (mut buffer, start) = (Buffer { merges: false, ..merging(&[0, 0]) }, Instant::now());
        let moment = |second| start + std::time::Duration::from_secs(second);
        let ends = |offset, second| {
            [(0, offset), (1, 0)].map(|(id, offset)| (id, End { offset, as_of: moment(second) })).into()
        };
        fetch(&mut buffer, 0, &[0; 3]);
        assert_eq!([1, 2, 3].map(|n| buffer.complete_at(&ends(n, n))), [None; 3]);
        buffer.advance(&[(0, 2)]);
        assert_eq!(buffer.complete_at(&BTreeMap::new()), Some(moment(1)));
        buffer.advance(&[(0, 1)]);
        assert_eq!([ends(4, 4), ends(3, 5)].map(|ends| buffer.complete_at(&ends)), [3, 5].map(|n| Some(moment(n))));
    }

    #[test]
    fn only_offsets_without_anything_are_a_gap() {
        let mut buffer = merging(&[9]);
        fetch(&mut buffer, 0, &[10]);
        buffer.pass(0, 1..3).unwrap();
        buffer.reach_end(0, 3);
        assert!(!buffer.has_met_gap);
        buffer.push(0, record(4)).unwrap();
        assert!(std::mem::take(&mut buffer.has_met_gap));
        buffer.reach_end(0, 6);
        assert!(buffer.has_met_gap);
    }

    #[test]
    fn a_marker_in_place_of_the_last_record_is_a_divergence() {
        let mut buffer = merging(&[9]);
        fetch(&mut buffer, 0, &[10, 20]);
        buffer.pass(0, 2..3).unwrap();
        assert_eq!(buffer.queues.get_mut(&0).unwrap().start(), 1);
        assert!(buffer.pass(0, 2..3).is_ok() && buffer.pass(0, 1..2).is_err());
    }

    #[test]
    fn only_an_end_that_was_reached_after_the_sweep_began_completes_a_partition() {
        let mut buffer = merging(&[1, 5]);
        fetch(&mut buffer, 0, &[10]);
        buffer.reach_end(1, 0);
        assert_eq!(buffer.awaited(), [1]);
        buffer.queues.get_mut(&1).unwrap().start();
        buffer.reach_end(1, 0);
        assert_eq!(buffer.cut(100), [(0, 1)]);
    }
}
