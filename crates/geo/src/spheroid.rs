//! The length of the shortest way between two places on the WGS 84 spheroid, to about 10 nm, and the area beneath it.
//!
//! A geodesic is mapped to a great circle on an auxiliary sphere, as in C. F. F. Karney, "Algorithms for geodesics"
//! (2013), whose letters this module uses. Newton's method finds the azimuth at which it reaches the second longitude.
//! The integrals along it are power series in `u = k² sin² σ`, which is below 0.0068.

use std::f64::consts::{FRAC_PI_2, PI};

use geo::Coord;
use libm::{atan2, sincos};

/// In metres.
pub const EQUATORIAL_RADIUS: f64 = 6_378_137.0;
const FLATTENING: f64 = 1.0 / 298.257_223_563;
const POLAR_RADIUS: f64 = EQUATORIAL_RADIUS * (1.0 - FLATTENING);
/// The radius of PostGIS's sphere.
pub const MEAN_RADIUS: f64 = (2.0 * EQUATORIAL_RADIUS + POLAR_RADIUS) / 3.0;
pub const ECCENTRICITY_SQUARED: f64 = FLATTENING * (2.0 - FLATTENING);

/// The first term that is left out is below 1e-19.
const TERMS: usize = 8;
/// Enough to bisect down to the last bit where Newton's method fails, which is between opposite places.
const ITERATIONS_MAX: usize = 120;

type Series = [f64; TERMS];

/// `(1 + u)` to this power.
const fn binomial(power: f64) -> Series {
    let (mut series, mut n) = ([1.0; TERMS], 1);
    while n < TERMS {
        series[n] = series[n - 1] * (power + 1.0 - n as f64) / n as f64;
        n += 1;
    }
    series
}

const ROOT: Series = binomial(0.5);
const INVERSE_ROOT: Series = binomial(-0.5);
/// `(2 − f) / (1 + (1 − f) √(1 + u))`, by long division.
const LAG: Series = {
    let (mut series, mut n) = ([0.0; TERMS], 1);
    series[0] = 1.0;
    while n < TERMS {
        let mut term = 1;
        while term <= n {
            series[n] -= (1.0 - FLATTENING) / (2.0 - FLATTENING) * ROOT[term] * series[n - term];
            term += 1;
        }
        n += 1;
    }
    series
};

#[derive(Clone, Copy)]
struct Angle {
    sin: f64,
    cos: f64,
}

impl Angle {
    fn towards(sin: f64, cos: f64) -> Angle {
        let length = (sin * sin + cos * cos).sqrt();
        if length > 0.0 { Angle { sin: sin / length, cos: cos / length } } else { Angle { sin: 0.0, cos: 1.0 } }
    }

    /// The latitude on the auxiliary sphere. Within 6 nm of the equator it is zero.
    fn reduced(degrees: f64) -> Angle {
        let (sin, cos) = sincos(degrees.to_radians());
        Self::towards(if sin.abs() < 1e-15 { 0.0 } else { (1.0 - FLATTENING) * sin }, cos)
    }

    /// From 0 to π.
    fn until(self, later: Angle) -> f64 {
        let sin = self.cos * later.sin - self.sin * later.cos;
        atan2(if sin > 0.0 { sin } else { 0.0 }, self.cos * later.cos + self.sin * later.sin)
    }
}

/// A geodesic from the first latitude until it passes the second one northwards.
struct Geodesic {
    metres: f64,
    longitude: f64,
    /// The derivative of the longitude by the azimuth.
    slope: f64,
    /// The derivative of the metres by the longitude.
    metres_per_radian: f64,
    sin_alpha0: f64,
    k2: f64,
    sigma: [Angle; 2],
    /// By how much the longitude on the auxiliary sphere is greater.
    lag: f64,
}

impl Geodesic {
    /// `heading` is the azimuth less a quarter turn, which keeps its precision near the equator.
    fn new(beta1: Angle, beta2: Angle, heading: f64) -> Self {
        let (south, east) = sincos(heading);
        let (sin_alpha0, north1) = (east * beta1.cos, -south * beta1.cos);
        let widening = match beta1.cos < -beta1.sin {
            true => (beta2.cos - beta1.cos) * (beta2.cos + beta1.cos),
            false => (beta1.sin - beta2.sin) * (beta1.sin + beta2.sin),
        };
        let north2 = (north1 * north1 + widening).abs().sqrt();
        let ends = [(beta1.sin, north1), (beta2.sin, north2)];
        let [sigma1, sigma2] = ends.map(|(sin, north)| Angle::towards(sin, north));
        let [omega1, omega2] = ends.map(|(sin, north)| Angle::towards(sin_alpha0 * sin, north));

        let k2 = ECCENTRICITY_SQUARED / (1.0 - ECCENTRICITY_SQUARED) * (1.0 - sin_alpha0 * sin_alpha0);
        let [u1, u2] = [sigma1, sigma2].map(|sigma| k2 * sigma.sin * sigma.sin);
        // The integrals of the powers of `u`, each from the one before by parts.
        let mut powers = [sigma1.until(sigma2); TERMS];
        let [mut end1, mut end2] = [sigma1, sigma2].map(|sigma| k2 * sigma.sin * sigma.cos);
        for n in 1..TERMS {
            powers[n] = ((2 * n - 1) as f64 * k2 * powers[n - 1] - (end2 - end1)) / (2 * n) as f64;
            (end1, end2) = (end1 * u1, end2 * u2);
        }
        let integral = |series: &Series| series.iter().zip(powers).rev().map(|(a, b)| a * b).sum::<f64>();
        let reduced_length = (1.0 + u2).sqrt() * sigma1.cos * sigma2.sin
            - (1.0 + u1).sqrt() * sigma1.sin * sigma2.cos
            - sigma1.cos * sigma2.cos * (integral(&ROOT) - integral(&INVERSE_ROOT));
        let lag = FLATTENING * sin_alpha0 * integral(&LAG);
        Self {
            metres: POLAR_RADIUS * integral(&ROOT),
            longitude: omega1.until(omega2) - lag,
            slope: (1.0 - FLATTENING) * reduced_length / north2,
            metres_per_radian: EQUATORIAL_RADIUS * sin_alpha0,
            sin_alpha0,
            k2,
            sigma: [sigma1, sigma2],
            lag,
        }
    }

    /// What the flattening adds to the area beneath it, which is the term with the paper's `I₄`.
    fn bulge(&self) -> f64 {
        const SECOND: f64 = ECCENTRICITY_SQUARED / (1.0 - ECCENTRICITY_SQUARED);
        // The series of `t(u)`, from that of `asinh √u / √(u + u²)`.
        let (mut t, mut term) = ([0.0; TERMS], 1.0);
        for (n, coefficient) in t.iter_mut().enumerate().skip(1) {
            let next = -term * (2 * n) as f64 / (2 * n + 1) as f64;
            (*coefficient, term) = (term + next + f64::from(n == 1), next);
        }
        // The integrals of the powers of `u` times `sin σ`, each from the one before by parts.
        let [u1, u2] = self.sigma.map(|sigma| self.k2 * sigma.sin * sigma.sin);
        let [mut end1, mut end2] = self.sigma.map(|sigma| sigma.cos);
        let (mut power, mut sum) = (0.0, 0.0);
        for n in 0..TERMS - 1 {
            power = ((2 * n) as f64 * self.k2 * power - (end2 - end1)) / (2 * n + 1) as f64;
            sum += power * t[n + 1..].iter().rev().fold(0.0, |later, it| later * SECOND + it);
            (end1, end2) = (end1 * u1, end2 * u2);
        }
        let cos_alpha0 = (self.k2 / SECOND).max(0.0).sqrt();
        -ECCENTRICITY_SQUARED * EQUATORIAL_RADIUS * EQUATORIAL_RADIUS * cos_alpha0 * self.sin_alpha0 * sum / 2.0
    }
}

/// The square of the radius of a sphere with the same area.
pub fn mean_square() -> f64 {
    let eccentricity = ECCENTRICITY_SQUARED.sqrt();
    (EQUATORIAL_RADIUS * EQUATORIAL_RADIUS + POLAR_RADIUS * POLAR_RADIUS * libm::atanh(eccentricity) / eccentricity)
        / 2.0
}

/// How far the azimuth turns along a great circle, given the tangents of half of its ends' latitudes.
pub fn turning([from, to]: [f64; 2], longitude: f64) -> f64 {
    let (sin, cos) = sincos(longitude.min(PI) / 2.0);
    2.0 * atan2(sin * (from + to), cos * (1.0 + from * to))
}

/// In metres, between longitudes and latitudes in degrees.
pub fn distance(ends: [Coord; 2]) -> f64 {
    solve(ends).metres
}

/// In square metres, between a geodesic and the equator. It is negative in the south.
pub fn area_to_equator(ends: [Coord; 2]) -> f64 {
    let Solution { way: Some(way), betas, longitude, is_mirrored, .. } = solve(ends) else { return 0.0 };
    let area = mean_square() * turning(betas.map(|it| it.sin / (1.0 + it.cos)), longitude + way.lag) + way.bulge();
    if is_mirrored { -area } else { area }
}

struct Solution {
    metres: f64,
    /// `None` along the equator.
    way: Option<Geodesic>,
    betas: [Angle; 2],
    longitude: f64,
    is_mirrored: bool,
}

fn solve([a, b]: [Coord; 2]) -> Solution {
    // By symmetry the way leads eastwards, from a place in the south to one that is no further from the equator.
    let (far, near) = if a.y.abs() >= b.y.abs() { (a.y, b.y) } else { (b.y, a.y) };
    let [beta1, beta2] = [far, near].map(|latitude| Angle::reduced(if far > 0.0 { -latitude } else { latitude }));
    let degrees = (a.x - b.x).abs();
    let wanted = if degrees > 180.0 { 360.0 - degrees } else { degrees }.to_radians();
    let solution =
        |metres, way| Solution { metres, way, betas: [beta1, beta2], longitude: wanted, is_mirrored: far > 0.0 };
    if beta1.sin == 0.0 && wanted <= (1.0 - FLATTENING) * PI {
        return solution(EQUATORIAL_RADIUS * wanted, None);
    }

    let mean_cos = (beta1.cos + beta2.cos) / 2.0;
    let (sin, cos) = sincos((wanted / (1.0 - ECCENTRICITY_SQUARED * mean_cos * mean_cos).sqrt()).min(PI));
    let mut heading = atan2(beta1.sin * beta2.cos * cos - beta1.cos * beta2.sin, beta2.cos * sin);
    let (mut low, mut high, mut metres, mut last) = (-FRAC_PI_2, FRAC_PI_2, 0.0, None);
    for _ in 0..ITERATIONS_MAX {
        let way = last.insert(Geodesic::new(beta1, beta2, heading));
        let excess = way.longitude - wanted;
        metres = way.metres - way.metres_per_radian * excess;
        *(if excess > 0.0 { &mut high } else { &mut low }) = heading;
        let step = Some(heading - excess / way.slope).filter(|next| low < *next && *next < high);
        heading = step.unwrap_or((low + high) / 2.0);
        if excess.abs() < 1e-15 || heading == low || heading == high {
            break;
        }
    }
    solution(metres.abs(), last)
}

#[cfg(test)]
mod tests {
    use geo::{Distance, Point};
    use rand::prelude::*;

    use super::*;

    #[test]
    fn areas_are_those_of_geographiclib() {
        use geo::GeodesicArea;
        let mut draws = StdRng::seed_from_u64(1);
        for _ in 0..20_000 {
            let middle = [[0.0, 180.0, 77.0, -5.0], [0.0, 90.0, -89.0, 52.0]]
                .map(|it: [f64; 4]| *it.choose(&mut draws).unwrap());
            let size = 10_f64.powi(draws.random_range(-4..3));
            let corners = [(); 3].map(|()| {
                let [x, y] = middle.map(|it| it + size * draws.random_range(-0.6..0.6));
                (libm::remainder(x, 360.0), y.clamp(-90.0, 90.0))
            });
            let text = Vec::from_iter([0, 1, 2, 0].map(|at| format!("{} {}", corners[at].0, corners[at].1))).join(",");
            let shape = crate::from_text(&format!("POLYGON(({text}))")).unwrap();
            let found = crate::sphere::area(crate::Shape::stored(&shape), crate::sphere::Earth::Spheroid);
            let expected = geo::Polygon::new(corners.to_vec().into(), Vec::new()).geodesic_area_signed().abs();
            assert!((found - expected).abs() < 0.2 + 1e-11 * expected, "{text} has {expected} m², and not {found}");
        }
    }

    #[test]
    fn distances_are_those_of_geographiclib() {
        let mut draws = StdRng::seed_from_u64(1);
        let mut degrees = |limit: f64| match draws.random_range(0..4) {
            0 => limit * f64::from(draws.random_range(-2..=2)) / 2.0,
            1 => draws.random_range(-1.0..1.0) * 10_f64.powi(draws.random_range(-16..1)),
            _ => draws.random_range(-limit..limit),
        };
        for round in 0..60_000 {
            let (a, offset) = [(); 2].map(|()| Coord { x: degrees(180.0), y: degrees(90.0) }).into();
            let b = [offset, a + offset, Coord { x: a.x + 180.0, y: -a.y } + offset][round % 3];
            let b = Coord { x: libm::remainder(b.x, 360.0), y: b.y.clamp(-90.0, 90.0) };
            let (found, expected) = (distance([a, b]), geo::Geodesic.distance(Point(a), Point(b)));
            assert!((found - expected).abs() < 5e-8, "from {a:?} to {b:?} it is {expected} m, and not {found}");
        }
    }
}
