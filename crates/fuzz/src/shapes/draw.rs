//! Random shapes, as WKT.

use std::f64::consts::TAU;

use rand::prelude::*;

type Place = [f64; 2];

/// A part of the plane or of the earth, which is so small that the shapes in it often meet.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Region {
    centre: Place,
    radius: f64,
    /// If it is not zero, coordinates are multiples of this. Points then often lie on edges, or a rounding error from them.
    grid: f64,
    is_on_earth: bool,
}

impl Region {
    pub fn of_plane(rng: &mut SmallRng) -> Self {
        let (centre, radius, grid) = *[
            ([0.0, 0.0], 4.0, 1.0),
            ([0.0, 0.0], 4.0, 1.0),
            ([0.3, -0.1], 0.4, 0.1),
            ([4.4, 51.9], 0.04, 0.01),
            ([4.4, 51.9], 0.3, 0.0),
            ([-2e6, 7e6], 3.0, 0.0),
            ([0.0, 0.0], 1e-7, 0.0),
        ]
        .choose(rng)
        .unwrap();
        Self { centre, radius, grid, is_on_earth: false }
    }

    /// The equator, the date line and the poles are as likely as other places.
    pub fn of_earth(rng: &mut SmallRng) -> Self {
        let anywhere = [rng.random_range(-180.0..180.0), rng.random_range(-89.0..89.0)];
        let centre =
            *[anywhere, [0.0, 0.0], [180.0, anywhere[1]], [0.0, 90.0], [anywhere[0], -89.9]].choose(rng).unwrap();
        Self { centre, radius: *[0.01, 0.3, 5.0, 15.0].choose(rng).unwrap(), grid: 0.0, is_on_earth: true }
    }

    /// A distance that some pairs of its shapes are within, and none exactly.
    pub fn reach(&self, rng: &mut SmallRng) -> f64 {
        self.radius * rng.random_range(0.0..0.5) * if self.is_on_earth { 1e5 } else { 1.0 }
    }

    /// The coordinates of a place that is given relative to the centre, in radii.
    fn coordinates(&self, [east, north]: Place) -> Place {
        if !self.is_on_earth {
            let [x, y] = [self.centre[0] + east * self.radius, self.centre[1] + north * self.radius];
            return [x, y]
                .map(|it| if self.grid == 0.0 { it } else { (it / self.grid).round() / self.grid.recip() + 0.0 });
        }
        // On the plane that touches the earth at the centre, straight edges are great circles.
        let ([east, north], (sin, cos)) =
            ([east, north].map(|it| it * self.radius.to_radians()), self.centre[1].to_radians().sin_cos());
        let (outwards, up) = (cos - north * sin, sin + north * cos);
        let longitude = (self.centre[0] + east.atan2(outwards).to_degrees() + 540.0) % 360.0 - 180.0;
        [longitude, up.atan2(east.hypot(outwards)).to_degrees()]
    }

    fn path(&self, places: &[Place]) -> String {
        let points = places.iter().map(|place| self.coordinates(*place)).map(|[x, y]| format!("{x:?} {y:?}"));
        format!("({})", Vec::from_iter(points).join(","))
    }

    fn body(&self, kind: &str, size: f64, rng: &mut SmallRng) -> String {
        let centre: Place = [(); 2].map(|()| rng.random_range(-1.0..1.0) * (1.0 - size / 2.0));
        let near = |radius: f64, turn: f64| {
            [centre[0] + size * radius * (TAU * turn).cos(), centre[1] + size * radius * (TAU * turn).sin()]
        };
        // A star is a valid ring, unless the grid spoils it.
        let ring = |radii: std::ops::Range<f64>, rng: &mut SmallRng| {
            let (corners, turn) = (*[4, 4, 5, 7, 9, 70].choose(rng).unwrap(), *[1.0, -1.0].choose(rng).unwrap());
            let corner = |at| {
                near(
                    rng.random_range(radii.clone()),
                    turn * (f64::from(at) + rng.random_range(0.0..0.3)) / f64::from(corners),
                )
            };
            let mut places = Vec::from_iter((0..corners).map(corner));
            if !self.is_on_earth && rng.random_bool(0.05) {
                places.shuffle(rng);
            }
            self.path(&[&places[..], &places[..1]].concat())
        };
        match kind {
            _ if rng.random_bool(0.02) => " EMPTY".to_owned(),
            "POINT" => self.path(&[near(rng.random(), rng.random())]),
            "LINESTRING" => {
                self.path(&Vec::from_iter((0..rng.random_range(2..6)).map(|_| near(rng.random(), rng.random()))))
            }
            "POLYGON" if rng.random_bool(0.3) => format!("({},{})", ring(0.7..1.0, rng), ring(0.1..0.35, rng)),
            "POLYGON" => format!("({})", ring(0.3..1.0, rng)),
            _ => {
                let member = |rng: &mut SmallRng| match kind.strip_prefix("MULTI") {
                    Some(member) => self.body(member, size / 2.0, rng),
                    None => self.shape(&SINGLES, size / 2.0, rng),
                };
                format!("({})", Vec::from_iter((0..rng.random_range(1..4)).map(|_| member(rng))).join(","))
            }
        }
    }

    /// A shape of one of these kinds, which takes up to this share of the region.
    pub fn shape(&self, kinds: &[&str], size: f64, rng: &mut SmallRng) -> String {
        let kind = kinds.choose(rng).unwrap();
        format!("{kind}{}", self.body(kind, size, rng))
    }
}

pub(crate) const SINGLES: [&str; 3] = ["POINT", "LINESTRING", "POLYGON"];
pub(crate) const AREAS: [&str; 3] = ["POLYGON", "POLYGON", "MULTIPOLYGON"];
pub(crate) const KINDS: [&str; 9] = [
    "POINT",
    "POINT",
    "LINESTRING",
    "POLYGON",
    "POLYGON",
    "MULTIPOINT",
    "MULTILINESTRING",
    "MULTIPOLYGON",
    "GEOMETRYCOLLECTION",
];

/// A shape for the encodings, with numbers of every size and perhaps with Z, M and an SRID.
pub(crate) fn spelled(rng: &mut SmallRng) -> String {
    let radius = 10_f64.powi(rng.random_range(-20..20));
    let region = if rng.random() {
        Region::of_plane(rng)
    } else {
        Region { centre: [0.0; 2], radius, grid: 0.0, is_on_earth: false }
    };
    let (tag, more) =
        *[("", ""), ("", ""), ("", " 7"), ("Z", " 7"), (" M", " 0.5"), (" ZM", " 7 -8")].choose(rng).unwrap();
    let mut text = String::new();
    for piece in region.shape(&KINDS, 1.0, rng).split_inclusive([',', ')']) {
        let (point, end) = piece.split_at(piece.len() - 1);
        text.extend([point, if point.ends_with(|last: char| last.is_ascii_digit()) { more } else { "" }, end]);
    }
    for name in ["POINT", "STRING", "POLYGON", "COLLECTION"] {
        text = text.replace(
            name,
            &format!("{name}{}", if tag.is_empty() && !more.is_empty() && text.contains("EMPTY") { "Z" } else { tag }),
        );
    }
    let text = if rng.random_bool(0.1) { text.to_lowercase().replace(',', " ,\n") } else { text };
    ["", "SRID=4326;", "SRID=3857;"].choose(rng).unwrap().to_string() + &text
}
