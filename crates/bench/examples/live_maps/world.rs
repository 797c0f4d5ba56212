//! Fences, trucks and maps as functions of their numbers, so that the right answers need no history.

use std::f64::consts::TAU;

use clap::Args;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const BATCHES_A_SECOND: u64 = 20;
/// The side of the square in which all happens, in degrees.
const SIDE: f64 = 20.0;

pub type Point = [f64; 2];

#[derive(Args, Clone, Copy)]
pub struct World {
    /// Each reports once a second
    #[arg(long, default_value_t = 200_000)]
    pub trucks: u64,
    #[arg(long, default_value_t = 50_000)]
    pub fences: u64,
    /// Of each fence
    #[arg(long, default_value_t = 32)]
    corners: u64,
    /// The trucks on an average map
    #[arg(long, default_value_t = 25)]
    shown: u64,
}

/// Between 0 and 1.
fn draw(number: u64, purpose: u64) -> f64 {
    (xxh3_64_with_seed(&number.to_le_bytes(), purpose) >> 11) as f64 / (1_u64 << 53) as f64
}

/// To the six places that a receiver reports.
fn rounded(point: Point) -> Point {
    point.map(|degrees| (degrees * 1e6).round() / 1e6)
}

impl World {
    /// A truck drives in a circle, and passes about a hundredth of a fence each second.
    pub fn place(self, truck: u64, batch: u64) -> Point {
        let (sin, cos) = (TAU * draw(truck, 1) + batch as f64 * 0.0005).sin_cos();
        rounded([SIDE * draw(truck, 2) + 0.07 * cos, SIDE * draw(truck, 3) + 0.07 * sin])
    }

    /// The last batch up to this one in which a truck has reported. The first [`BATCHES_A_SECOND`] load the table.
    pub fn last_report(truck: u64, batch: u64) -> u64 {
        batch - (batch + BATCHES_A_SECOND - truck % BATCHES_A_SECOND) % BATCHES_A_SECOND
    }

    pub fn positions(self, batch: u64) -> String {
        let line = |truck| {
            let [x, y] = self.place(truck, batch);
            format!("{truck},{batch},SRID=4326;POINT({x} {y})\n")
        };
        let trucks = (batch % BATCHES_A_SECOND..self.trucks).step_by(BATCHES_A_SECOND as usize);
        ["id,batch,place\n".to_owned()].into_iter().chain(trucks.map(line)).collect()
    }

    /// The fences' middles are each in a cell of a grid with so many columns.
    fn columns(self) -> u64 {
        (self.fences as f64).sqrt().ceil() as u64
    }

    /// A jagged ring that may overlap its neighbours. About half of the trucks are in one.
    fn fence(self, fence: u64) -> Vec<Point> {
        let (cell, columns) = (SIDE / self.columns() as f64, self.columns());
        let middle = [(fence % columns) as f64 + draw(fence, 4), (fence / columns) as f64 + draw(fence, 5)];
        let corner = |at: u64| {
            let radius = (0.2 + 0.6 * draw(fence, 6)) * (0.7 + 0.3 * draw(fence, 100 + at));
            let (sin, cos) = (TAU * at as f64 / self.corners as f64).sin_cos();
            rounded([cell * (middle[0] + radius * cos), cell * (middle[1] + radius * sin)])
        };
        (0..self.corners).chain([0]).map(corner).collect()
    }

    pub fn fences(self, fences: impl Iterator<Item = u64>) -> String {
        let line = |fence| {
            let corners = Vec::from_iter(self.fence(fence).iter().map(|[x, y]| format!("{x} {y}")));
            format!("{fence},\"SRID=4326;POLYGON(({}))\"\n", corners.join(","))
        };
        ["id,area\n".to_owned()].into_iter().chain(fences.map(line)).collect()
    }

    /// The number of pairs of a truck and a fence that it is in, and the sum of their products.
    pub fn totals(self, batch: u64) -> [u64; 2] {
        let (rings, columns) = (Vec::from_iter((0..self.fences).map(|fence| self.fence(fence))), self.columns() as i64);
        let mut totals = [0; 2];
        for truck in 0..self.trucks {
            let [x, y] = self.place(truck, Self::last_report(truck, batch));
            let [across, up] = [x, y].map(|it| (it / SIDE * columns as f64).floor() as i64);
            let cells = (up - 1..=up + 1).flat_map(|up| (across - 1..=across + 1).map(move |across| (up, across)));
            for (up, across) in cells.filter(|(up, across)| *up >= 0 && (0..columns).contains(across)) {
                let fence = (up * columns + across) as u64;
                let crosses = |edge: &&[Point]| {
                    let ([a, b], [c, d]) = (edge[0], edge[1]);
                    (b > y) != (d > y) && x < a + (y - b) / (d - b) * (c - a)
                };
                if rings.get(fence as usize).is_some_and(|ring| ring.windows(2).filter(crosses).count() % 2 == 1) {
                    totals = [totals[0] + 1, totals[1] + truck * fence];
                }
            }
        }
        totals
    }

    /// Its south-west and north-east corners. They are exact as 32-bit floats, so `&&` does not round them.
    pub fn viewport(self, map: u64) -> [Point; 2] {
        let side = SIDE * (self.shown as f64 / self.trucks as f64).sqrt();
        let low = [7, 8].map(|purpose| (SIDE - side) * draw(map, purpose));
        [low, low.map(|it| it + side)].map(|corner| corner.map(|it| f64::from(it as f32)))
    }
}

/// As `&&`, which rounds a point outwards to 32-bit floats.
pub fn is_shown([low, high]: [Point; 2], place: Point) -> bool {
    (0..2).all(|axis| {
        f64::from((low[axis] as f32).next_down()) < place[axis]
            && place[axis] < f64::from((high[axis] as f32).next_up())
    })
}
