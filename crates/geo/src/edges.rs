//! Finds the pairs of edges of two shapes that are near each other, without looking at every pair.

use std::ops::ControlFlow;

use geo::Coord;

use crate::shape::Path;
use crate::{Rect, Shape};

/// Consecutive edges are close together, so one box around so many of them rules out most pairs.
const RUN_EDGES: usize = 32;

pub struct Edges {
    all: Vec<[Coord; 2]>,
    runs: Vec<Rect>,
}

impl Edges {
    pub fn of(shape: Shape) -> Self {
        let all = Vec::from_iter(shape.paths().flat_map(Path::edges));
        let runs = all.chunks(RUN_EDGES).filter_map(|run| Rect::around(run.iter().flatten().copied())).collect();
        Self { all, runs }
    }

    /// How many pairs of its edges a vertical line passes through together. A sweep compares all of those.
    pub fn pairs_in_sweep(&self) -> usize {
        let mut spans =
            Vec::from_iter(self.all.iter().map(|edge| Rect::of_edge(*edge)).map(|it| (it.low[0], it.high[0])));
        spans.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        (0..spans.len()).map(|at| spans[at + 1..].partition_point(|later| later.0 <= spans[at].1)).sum()
    }

    /// Visits at least the pairs that are no more than `reach` apart. Each visit returns the reach from then on.
    pub fn near<B>(
        &self,
        other: &Edges,
        mut reach: f64,
        mut visit: impl FnMut([Coord; 2], [Coord; 2]) -> ControlFlow<B, f64>,
    ) -> ControlFlow<B, f64> {
        for (ours, around_ours) in self.all.chunks(RUN_EDGES).zip(&self.runs) {
            freshet_limits::interruption_point();
            for (theirs, around_theirs) in other.all.chunks(RUN_EDGES).zip(&other.runs) {
                if around_ours.gap(around_theirs) > reach {
                    continue;
                }
                for &our in ours {
                    let around = Rect::of_edge(our);
                    for &their in theirs {
                        if around.gap(&Rect::of_edge(their)) <= reach {
                            reach = visit(our, their)?;
                        }
                    }
                }
            }
        }
        ControlFlow::Continue(reach)
    }
}
