//! Bounding boxes.

use geo::Coord;

/// A box whose sides are parallel to the axes. Its sides belong to it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Rect {
    /// The least X and Y.
    pub low: [f64; 2],
    pub high: [f64; 2],
}

impl Rect {
    #[inline]
    pub(crate) fn around(coords: impl IntoIterator<Item = Coord>) -> Option<Rect> {
        // `f64::min` may return either of two zeros, depending on the processor.
        let (less, greater) = (|a, b| if b < a { b } else { a }, |a, b| if b > a { b } else { a });
        coords.into_iter().map(|Coord { x, y }| Rect { low: [x, y], high: [x, y] }).reduce(|a, b| Rect {
            low: [less(a.low[0], b.low[0]), less(a.low[1], b.low[1])],
            high: [greater(a.high[0], b.high[0]), greater(a.high[1], b.high[1])],
        })
    }

    #[inline]
    pub(crate) fn of_edge(edge: [Coord; 2]) -> Rect {
        Self::around(edge).expect("an edge has ends")
    }

    /// The widest space between the two along either axis. It is not positive if they meet.
    #[inline]
    pub(crate) fn gap(&self, other: &Rect) -> f64 {
        let along = |axis: usize| (self.low[axis] - other.high[axis]).max(other.low[axis] - self.high[axis]);
        along(0).max(along(1))
    }

    pub(crate) fn covers(&self, other: &Rect) -> bool {
        (0..2).all(|axis| self.low[axis] <= other.low[axis] && other.high[axis] <= self.high[axis])
    }

    /// Its low and high corners, rounded outwards to the precision in which PostGIS keeps boxes.
    pub fn rounded(&self) -> [[f32; 2]; 2] {
        let down = |exact: f64| {
            let near = exact.clamp(f32::MIN.into(), f32::MAX.into()) as f32;
            if f64::from(near) > exact && near > f32::MIN { near.next_down() } else { near }
        };
        [self.low.map(down), self.high.map(|exact| -down(-exact))]
    }
}
