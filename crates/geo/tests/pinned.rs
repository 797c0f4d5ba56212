//! Stored views retract what these functions have computed. So their bits must be the same on every machine, and after any
//! change of this crate, of `geo` or of `libm`.

use std::fmt::Write;

use freshet_geo::sphere::Earth;
use freshet_geo::{BoxKey, Shape, buffer, from_text, plane, relate, sphere, to_ewkt, to_geojson};

/// FNV-1a.
fn digest(text: &str) -> u64 {
    text.bytes().fold(0xcbf2_9ce4_8422_2325, |hash, byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3))
}

/// Shapes on a grid of tenths, so that many points are a rounding error away from an edge.
fn shapes([west, south]: [f64; 2]) -> Vec<Vec<u8>> {
    let mut draws = (0..).map(|n: u32| (digest(&format!("{n} draws")) >> 32) % 9);
    let mut place = |origin: f64| origin + draws.next().unwrap() as f64 / 10.0;
    let shape = |n: usize| {
        let [a, b, c, d] = [(); 4].map(|()| format!("{} {}", place(west), place(south)));
        let texts = [
            format!("POINT({a})"),
            format!("LINESTRING({a},{b},{c})"),
            format!("POLYGON(({a},{b},{c},{a}))"),
            format!("POLYGON(({a},{b},{c},{d},{a}))"),
            format!("MULTIPOINT({a},{b})"),
        ];
        from_text(&texts[n % texts.len()]).unwrap()
    };
    (0..60).map(shape).collect()
}

#[test]
fn results_have_their_released_bits() {
    let (mut in_plane, mut on_earth) = (String::new(), String::new());
    for origin in [[-0.4, -0.4], [179.6, 51.3], [4.0, 89.2]] {
        let geometries = shapes(origin);
        for a in geometries.iter().map(|it| Shape::stored(it)) {
            let key = BoxKey::of(plane::surroundings(a, 0.1));
            let texts = (to_ewkt(a, 15), to_geojson(a, 9, 0));
            write!(in_plane, "{:?}", (plane::area(a), plane::length(a), plane::perimeter(a), key, texts)).unwrap();
            for b in geometries.iter().map(|it| Shape::stored(it)) {
                let tests = [relate::intersects, relate::covers, relate::contains].map(|test| test(a, b));
                let measures = [plane::distance, plane::azimuth, plane::locate_on_line].map(|measure| measure(a, b));
                write!(in_plane, "{:?}", (tests, measures, relate::boxes_overlap(a, b))).unwrap();
            }
        }
        let geographies = Vec::from_iter(geometries.iter().map(|it| sphere::from_geometry(Shape::stored(it)).unwrap()));
        for a in geographies.iter().map(|it| Shape::stored(it)) {
            let lengths = (sphere::length(a, Earth::Spheroid), sphere::perimeter(a, Earth::Sphere));
            write!(on_earth, "{:?}", (lengths, BoxKey::of(sphere::surroundings(a, 500.0)))).unwrap();
            for b in geographies.iter().map(|it| Shape::stored(it)) {
                let distances = [Earth::Sphere, Earth::Spheroid].map(|earth| sphere::exact_distance(a, b, earth));
                write!(on_earth, "{:?}", (distances, sphere::covers(a, b), sphere::locate_on_line(a, b))).unwrap();
            }
        }
    }
    assert_eq!([digest(&in_plane), digest(&on_earth)], [7_465_503_833_279_379_773, 8_982_077_294_074_911_690]);
}

#[test]
fn buffers_and_areas_have_their_released_bits() {
    let mut all = String::new();
    for geometry in [[-0.4, -0.4], [179.6, 51.3], [4.0, 89.2]].into_iter().flat_map(shapes) {
        let geography = sphere::from_geometry(Shape::stored(&geometry)).unwrap();
        let [flat, round] = [&geometry, &geography].map(|it| Shape::stored(it));
        let buffers = [0.1, 0.0, -0.03]
            .map(|it| (buffer::in_plane(flat, it).unwrap(), buffer::on_earth(round, it * 1e5).unwrap()));
        write!(all, "{:?}", (buffers, [Earth::Sphere, Earth::Spheroid].map(|earth| sphere::area(round, earth))))
            .unwrap();
    }
    assert_eq!(digest(&all), 4_668_882_342_868_730_820);
}
