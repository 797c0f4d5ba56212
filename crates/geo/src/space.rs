//! Bounds on distances that follow from boxes alone. A search for the nearest shapes goes by them, and reads no shape.
//!
//! A stored search depends on their bits.

use libm::{asin, cos, hypot, sin};

use crate::{BoxKey, Rect, sphere};

/// Where boxes lie. It also decides the unit of a reach, which is a degree of a great circle on the earth.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Space {
    Plane,
    Earth,
}

/// Room for the rounding of a distance, as a part of its coordinates.
const ROUNDING: f64 = 1e-9;
/// A degree on the spheroid is longest at the poles, and 1.01% shorter at the equator.
const FLATTENING: f64 = 1.02;

impl Space {
    /// A reach within which a shape lies if it is no further from the first box's shape than the second box's is, by any
    /// measure. `None` if one of the boxes is empty, or has no end.
    pub fn farthest(self, from: BoxKey, to: BoxKey) -> Option<f64> {
        let (from, to) = (from.finite()?, to.finite()?);
        Some(match self {
            Space::Plane => {
                let [x, y] = [0, 1].map(|axis| (from.high[axis] - to.low[axis]).max(to.high[axis] - from.low[axis]));
                let size = [from.low, from.high, to.low, to.high].as_flattened().iter().map(|it| it.abs()).sum::<f64>();
                hypot(x, y) + ROUNDING * size + f64::MIN_POSITIVE
            }
            Space::Earth => {
                let middle = |it: &Rect| [0, 1].map(|axis| (it.low[axis] + it.high[axis]) / 2.0).into();
                // One way from the middle to any place in a box goes along a meridian, and then along a parallel.
                let radius = |it: &Rect| (it.high[0] - it.low[0] + it.high[1] - it.low[1]) / 2.0;
                let between = sphere::degrees_between(middle(&from), middle(&to));
                FLATTENING * (between + radius(&from) + radius(&to)) + 180.0 * ROUNDING
            }
        })
    }

    /// A box that meets each box which has a place within this reach of the given one.
    pub fn around(self, key: BoxKey, reach: f64) -> BoxKey {
        let Some(Rect { low, high }) = key.finite() else { return BoxKey::everywhere() };
        let width = match (self, 90.0 - low[1].abs().max(high[1].abs())) {
            (Space::Plane, _) => reach,
            (Space::Earth, to_pole) if reach < 0.99 * to_pole => {
                asin(sin(reach.to_radians()) / cos((90.0 - to_pole).to_radians())).to_degrees()
            }
            (Space::Earth, _) => 360.0,
        };
        let wraps = self == Space::Earth && (low[0] - width <= -180.0 || high[0] + width >= 180.0);
        let [west, east] = if wraps { [-180.0, 180.0] } else { [low[0] - width, high[0] + width] };
        BoxKey::of(Some(Rect { low: [west, low[1] - reach], high: [east, high[1] + reach] }))
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::sphere::Earth;
    use crate::{Shape, from_text, plane};

    #[test]
    fn a_shape_that_is_no_further_is_within_the_reach() {
        let (mut draws, mut nearer) = (StdRng::seed_from_u64(1), 0);
        for round in 0..60_000 {
            let space = [Space::Plane, Space::Earth][round % 2];
            let middle =
                [[0.0, 179.99, -180.0, 31.0], [0.0, 89.99, -90.0, 55.0]].map(|it| *it.choose(&mut draws).unwrap());
            let size = 10_f64.powi(draws.random_range(-7..3));
            let [from, to, other] = [(); 3].map(|()| {
                let is_line = draws.random_bool(0.2);
                let mut point = || {
                    let [x, y] = middle.map(|it: f64| it + size * draws.random_range(-0.7..0.7));
                    format!("{x} {y}")
                };
                let text = if is_line {
                    format!("LINESTRING({}, {})", point(), point())
                } else {
                    format!("POINT({})", point())
                };
                let bytes = from_text(&text).unwrap();
                if space == Space::Earth { sphere::from_geometry(Shape::stored(&bytes)).unwrap() } else { bytes }
            });
            let [from, to, other] = [&from, &to, &other].map(|it| Shape::stored(it));
            let key = |shape| {
                BoxKey::of(if space == Space::Earth {
                    sphere::surroundings(shape, 0.0)
                } else {
                    plane::surroundings(shape, 0.0)
                })
            };
            let distance = |shape| match space {
                Space::Plane => plane::distance(from, shape),
                Space::Earth => sphere::distance(from, shape, [Earth::Sphere, Earth::Spheroid][round / 2 % 2]),
            };
            let reach = space.around(key(from), space.farthest(key(from), key(to)).unwrap());
            if distance(other).unwrap() <= distance(to).unwrap() {
                nearer += 1;
                assert!(reach.meets(key(other)) && reach.meets(key(to)), "{from:?} {to:?} {other:?}");
            }
        }
        assert!(nearer > 20_000);
    }
}
