//! Shapes. What is accepted must read back from each encoding, and no function may panic on it.

use freshet_geo::sphere::Earth;
use freshet_geo::{
    Shape, from_geojson, from_text, from_wkb, plane, relate, sphere, to_ewkt, to_geojson, to_hex, to_wkb,
};
use rand::prelude::*;

use super::damage::damaged;
use crate::shapes::draw::spelled;

pub(super) fn wkt(rng: &mut SmallRng) -> bool {
    let text = spelled(rng);
    check(from_text(&String::from_utf8_lossy(&damaged(&*text, rng))), &sample(&text))
}

pub(super) fn wkb(rng: &mut SmallRng) -> bool {
    let bytes = sample(&spelled(rng));
    let shape = Shape::stored(&bytes);
    let read = match rng.random_range(0..3) {
        0 => from_text(&String::from_utf8_lossy(&damaged(to_hex(shape), rng))),
        1 => from_wkb(&damaged(to_wkb(shape), rng)),
        _ => from_wkb(&damaged(shape.bytes(), rng)),
    };
    check(read, &bytes)
}

pub(super) fn geojson(rng: &mut SmallRng) -> bool {
    let bytes = sample(&spelled(rng));
    let text = to_geojson(Shape::stored(&bytes), 15, 0);
    check(from_geojson(&String::from_utf8_lossy(&damaged(text, rng)), 0), &bytes)
}

fn sample(text: &str) -> Vec<u8> {
    from_text(text).unwrap_or_else(|error| panic!("{text}: {error:?}"))
}

fn check(read: freshet_geo::Result<Vec<u8>>, undamaged: &[u8]) -> bool {
    let Ok(bytes) = read else { return false };
    let (shape, other) = (Shape::stored(&bytes), Shape::stored(undamaged));
    assert_eq!(from_wkb(&bytes).as_ref(), Ok(&bytes));
    assert_eq!(Shape::stored(&sample(&to_ewkt(shape, 30))).point_count(), shape.point_count());
    assert!(super::is_json(to_geojson(shape, 9, 0).as_bytes()));
    let _ = (relate::covers(shape, other), relate::contains(other, shape), relate::intersects(shape, other));
    let mut measures = vec![Some(plane::area(shape)), plane::distance(shape, other).ok().flatten()];
    if let [Ok(a), Ok(b)] = [shape, other].map(sphere::from_geometry) {
        let (a, b) = (Shape::stored(&a), Shape::stored(&b));
        measures
            .extend([sphere::distance(a, b, Earth::Spheroid).ok().flatten(), Some(sphere::length(a, Earth::Spheroid))]);
    }
    assert!(measures.iter().flatten().all(|it| it.is_finite()), "{measures:?}");
    true
}
