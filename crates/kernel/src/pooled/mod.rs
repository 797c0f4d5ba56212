//! Divides the work of a kernel's readers by readers, and not by lanes.
//!
//! A reader costs much for each run and each batch, and sends a record for each group of each run. So the batches of all of a worker's
//! lanes are [merged](merging), and each *part* takes all their rows to some of the readers. To the others, its rows are of no concern.
//! Only a reader that would be too long a task by itself has its rows divided among several parts.

mod merging;

use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};

use arrow::array::AsArray;
use freshet_plan::{Graph, NodeId, Stream, Task};
use freshet_rows::Batch;
use freshet_rowstore::unread;

use self::merging::Merger;
use crate::readers::Member;

/// What a reader is taken to cost for each row until it has been timed.
const FIRST_NANOS_PER_ROW: f64 = 20.0;
/// The weight of its earlier runs, beside the last.
const DECAY: f64 = 0.75;

/// What a worker knows of one kernel's readers.
pub struct PooledReaders {
    /// The number of the kernel's own columns.
    width: usize,
    /// These two are by reader.
    streams: Vec<Stream>,
    teams: Vec<usize>,
    /// By team, which is one reader, or a family that is cheap only together: the nanoseconds and the rows that it has had lately.
    costs: Mutex<Vec<(f64, f64)>>,
    merger: Mutex<Merger>,
}

/// The work of one task.
#[derive(Default)]
pub struct ReadersPart {
    pub batches: Vec<Batch>,
    /// About how long it will take.
    pub nanos: u64,
    /// The rows that concern each of its teams.
    rows: Vec<(usize, f64)>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl PooledReaders {
    pub(crate) fn new(graph: &Graph, kernel: NodeId, members: &[Member]) -> Self {
        let streams = Vec::from_iter(members.iter().map(|member| member.stream));
        let (mut teams, mut first) = (Vec::from_iter(0..streams.len()), 0);
        for of_node in streams.chunk_by(|a, b| a.node == b.node) {
            if let Task::Partials(partials) = &graph.nodes[&of_node[0].node].task {
                for family in freshet_operators::families(partials) {
                    family.iter().for_each(|output| teams[first + *output as usize] = first + family[0] as usize);
                }
            }
            first += of_node.len();
        }
        let (types, costs) = (&graph.nodes[&kernel].outputs[0], vec![(FIRST_NANOS_PER_ROW, 1.0); streams.len()]);
        Self { width: types.len(), streams, teams, costs: costs.into(), merger: Merger::new(types).into() }
    }

    pub fn readers(&self) -> usize {
        self.streams.len()
    }

    /// Makes parts of about `part_nanos`, but no more than `parts_max`. Each row that concerns a reader does so in just one of them.
    pub fn divide(&self, batches: &[Batch], part_nanos: u64, parts_max: usize) -> Vec<ReadersPart> {
        let batches = lock(&self.merger).merge(batches);
        let mut rows = vec![0.0; self.teams.len()];
        for batch in &batches {
            for (concern, team) in batch.columns[self.width..].iter().zip(&self.teams) {
                rows[*team] += concern.as_boolean_opt().map_or(0, |it| it.values().count_set_bits()) as f64;
            }
        }
        let costs = lock(&self.costs).clone();
        let nanos = Vec::from_iter(costs.iter().zip(&rows).map(|((nanos, of), rows)| rows * nanos.max(1.0) / of));
        let count = ((nanos.iter().sum::<f64>() / part_nanos.max(1) as f64).round() as usize).clamp(1, parts_max);
        let mut parts = Vec::from_iter((0..count).map(|_| ReadersPart::default()));
        for shares in shares(&nanos, count).chunk_by(|a, b| (a.part, &a.rows) == (b.part, &b.rows)) {
            let (part, Range { start, end }) = (&mut parts[shares[0].part], shares[0].rows.clone());
            let mut is_taken = vec![false; self.teams.len()];
            for &Share { team, .. } in shares {
                is_taken[team] = true;
                part.nanos += (nanos[team] * (end - start)) as u64;
                part.rows.push((team, rows[team] * (end - start)));
            }
            let of_batch = |batch: &Batch| {
                let [start, end] = [start, end].map(|fraction| (fraction * batch.len() as f64) as usize);
                self.only_for(batch, start..end, &is_taken)
            };
            part.batches.extend(batches.iter().filter_map(of_batch));
        }
        parts.retain(|part| !part.batches.is_empty());
        parts
    }

    /// Some of a batch's rows, which concern only the teams that are taken. `None` if that leaves nothing.
    fn only_for(&self, batch: &Batch, rows: Range<usize>, is_taken: &[bool]) -> Option<Batch> {
        let is_kept = |column: usize| {
            !batch.columns[column].data_type().is_null()
                && column.checked_sub(self.width).is_none_or(|reader| is_taken[self.teams[reader]])
        };
        if rows.is_empty() || !(self.width..batch.columns.len()).any(is_kept) {
            return None;
        }
        let (nothing, is_whole) = (unread(rows.len()), rows.len() == batch.len());
        let column = |at: usize| match is_kept(at) {
            true if is_whole => batch.columns[at].clone(),
            true => batch.columns[at].slice(rows.start, rows.len()),
            false => nothing.clone(),
        };
        Some(Batch::new((0..batch.columns.len()).map(column).collect(), batch.counts.slice(rows.start, rows.len())))
    }

    /// A part has run, and its readers have taken so many nanoseconds. One may be listed several times.
    pub fn note_times(&self, part: &ReadersPart, times: &[(Stream, u64)]) {
        let mut costs = lock(&self.costs);
        for (team, rows) in &part.rows {
            costs[*team] = (DECAY * costs[*team].0, DECAY * costs[*team].1 + rows);
        }
        for (stream, nanos) in times {
            if let Ok(reader) = self.streams.binary_search(stream) {
                costs[self.teams[reader]].0 += *nanos as f64;
            }
        }
    }
}

/// What one part does for one team.
#[derive(Debug)]
struct Share {
    team: usize,
    part: usize,
    /// As fractions of each batch.
    rows: Range<f64>,
}

/// Lays the teams' times end to end, and cuts them into equal parts. Neighbours stay together, since they have the most terms in common.
fn shares(nanos: &[f64], parts: usize) -> Vec<Share> {
    let (each, mut shares, mut start) = (nanos.iter().sum::<f64>() / parts as f64, Vec::new(), 0.0);
    let part_at = |place: f64| (place as usize).min(parts - 1);
    for (team, len) in nanos.iter().map(|nanos| nanos / each).enumerate().filter(|(_, len)| *len > 0.0) {
        if len <= 0.5 {
            shares.push(Share { team, part: part_at(start + len / 2.0), rows: 0.0..1.0 });
        } else {
            let (first, last, mut from) = (part_at(start), part_at(start + len), 0.0);
            for part in first..=last {
                let to = if part == last { 1.0 } else { (((part + 1) as f64 - start) / len).clamp(from, 1.0) };
                shares.push(Share { team, part, rows: from..to });
                from = to;
            }
        }
        start += len;
    }
    shares
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_are_even_and_only_a_heavy_reader_has_its_rows_divided() {
        let nanos = [3.0, 0.0, 1.0, 2.0, 100.0, 4.0, 1.0, 5.0, 4.0];
        for parts in 1..=8 {
            let (shares, mut lengths) = (shares(&nanos, parts), vec![0.0; parts]);
            shares.iter().for_each(|it| lengths[it.part] += nanos[it.team] * (it.rows.end - it.rows.start));
            assert!(lengths.iter().all(|len| *len <= 120.0 / parts as f64 + 5.0), "{lengths:?}");
            let by_team = Vec::from_iter(shares.chunk_by(|a, b| a.team == b.team));
            assert_eq!(by_team.len(), 8);
            for own in by_team {
                assert_eq!((own[0].rows.start, own[own.len() - 1].rows.end), (0.0, 1.0));
                assert!(own.windows(2).all(|pair| pair[0].rows.end == pair[1].rows.start));
                assert!(own.len() == 1 || own[0].team == 4);
            }
        }
    }
}
