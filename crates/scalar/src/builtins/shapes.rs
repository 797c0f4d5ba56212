//! PostGIS's functions. The crate `freshet_geo` computes them.
//!
//! A `geometry` overload stands before the `geography` one of the same name, since the first of equals is chosen for
//! quoted constants.

use freshet_geo::sphere::Earth;
use freshet_geo::{
    BoxKey, Shape, WGS_84, buffer, build, from_geojson, from_text, from_wkb, plane, relate, sphere, to_ewkt,
    to_geojson, to_wkb, to_wkt,
};

use super::Builtin;
use crate::eval::kernel::{Bool, Bytea, Float8, Geography, Geometry, Int4, Json, Jsonb, Text, Timestamp, Uuid};
use crate::shapes::PLACES;
use crate::text::json::print_jsonb;

/// The default of `ST_AsGeoJSON`.
const GEOJSON_PLACES: i32 = 9;

pub(super) const CONSTRUCTORS: &[Builtin] = builtins! {
    partial "st_point"(x: Float8, y: Float8) -> Geometry = build::point(&[x, y], 0)?;
    partial "st_point"(x: Float8, y: Float8, srid: Int4) -> Geometry = build::point(&[x, y], srid)?;
    partial "st_makepoint"(x: Float8, y: Float8) -> Geometry = build::point(&[x, y], 0)?;
    partial "st_makepoint"(x: Float8, y: Float8, z: Float8) -> Geometry = build::point(&[x, y, z], 0)?;
    partial "st_makepoint"(x: Float8, y: Float8, z: Float8, m: Float8) -> Geometry = build::point(&[x, y, z, m], 0)?;
    partial "st_makeenvelope"(a: Float8, b: Float8, c: Float8, d: Float8) -> Geometry = build::rectangle([a, b], [c, d], 0)?;
    partial "st_makeenvelope"(a: Float8, b: Float8, c: Float8, d: Float8, srid: Int4) -> Geometry = build::rectangle([a, b], [c, d], srid)?;
    partial "st_setsrid"(shape: Geometry, srid: Int4) -> Geometry = build::with_srid(shape, srid)?;
    partial "st_setsrid"(shape: Geography, srid: Int4) -> Geography = geography(&build::with_srid(shape, srid)?)?;
    partial "st_envelope"(shape: Geometry) -> Geometry = build::envelope(shape)?;
    partial "st_force2d"(shape: Geometry) -> Geometry = build::flat(shape)?;
    partial "st_multi"(shape: Geometry) -> Geometry = build::multiple(shape)?;
};

pub(super) const ENCODINGS: &[Builtin] = builtins! {
    partial "st_geomfromtext"(text: Text) -> Geometry = from_text(text)?;
    partial "st_geomfromtext"(text: Text, srid: Int4) -> Geometry = build::with_srid(Shape::stored(&from_text(text)?), srid)?;
    partial "st_geomfromewkt"(text: Text) -> Geometry = from_text(text)?;
    partial "st_geomfromwkb"(bytes: Bytea) -> Geometry = from_wkb(bytes)?;
    partial "st_geomfromwkb"(bytes: Bytea, srid: Int4) -> Geometry = build::with_srid(Shape::stored(&from_wkb(bytes)?), srid)?;
    partial "st_geomfromewkb"(bytes: Bytea) -> Geometry = from_wkb(bytes)?;
    partial "st_geomfromgeojson"(text: Text) -> Geometry = from_geojson(text, WGS_84)?;
    partial "st_geomfromgeojson"(json: Json) -> Geometry = from_geojson(json.0, WGS_84)?;
    partial "st_geomfromgeojson"(json: Jsonb) -> Geometry = from_geojson(&print_jsonb(json), WGS_84)?;
    partial "st_geogfromtext"(text: Text) -> Geography = geography(&from_text(text)?)?;
    partial "st_geogfromwkb"(bytes: Bytea) -> Geography = geography(&from_wkb(bytes)?)?;

    total "st_astext"(shape: Geometry) -> Text = to_wkt(shape, PLACES);
    total "st_astext"(shape: Geography) -> Text = to_wkt(shape, PLACES);
    total "st_astext"(shape: Geometry, places: Int4) -> Text = to_wkt(shape, places);
    total "st_astext"(shape: Geography, places: Int4) -> Text = to_wkt(shape, places);
    total "st_asewkt"(shape: Geometry) -> Text = to_ewkt(shape, PLACES);
    total "st_asewkt"(shape: Geography) -> Text = to_ewkt(shape, PLACES);
    total "st_asewkt"(shape: Geometry, places: Int4) -> Text = to_ewkt(shape, places);
    total "st_asewkt"(shape: Geography, places: Int4) -> Text = to_ewkt(shape, places);
    total "st_asgeojson"(shape: Geometry) -> Text = to_geojson(shape, GEOJSON_PLACES, WGS_84);
    total "st_asgeojson"(shape: Geography) -> Text = to_geojson(shape, GEOJSON_PLACES, WGS_84);
    total "st_asgeojson"(shape: Geometry, places: Int4) -> Text = to_geojson(shape, places, WGS_84);
    total "st_asgeojson"(shape: Geography, places: Int4) -> Text = to_geojson(shape, places, WGS_84);
    total "st_asbinary"(shape: Geometry) -> Bytea = to_wkb(shape);
    total "st_asbinary"(shape: Geography) -> Bytea = to_wkb(shape);
    total "st_asewkb"(shape: Geometry) -> Bytea = shape.bytes();
};

pub(super) const PROPERTIES: &[Builtin] = builtins! {
    partial "st_x"(point: Geometry) -> Float8 = point.ordinate('X')?;
    partial "st_y"(point: Geometry) -> Float8 = point.ordinate('Y')?;
    partial "st_z"(point: Geometry) -> Float8 = point.ordinate('Z')?;
    partial "st_m"(point: Geometry) -> Float8 = point.ordinate('M')?;
    total "st_xmin"(shape: Geometry) -> Float8 = shape.bounds().map(|bounds| bounds.low[0]);
    total "st_ymin"(shape: Geometry) -> Float8 = shape.bounds().map(|bounds| bounds.low[1]);
    total "st_xmax"(shape: Geometry) -> Float8 = shape.bounds().map(|bounds| bounds.high[0]);
    total "st_ymax"(shape: Geometry) -> Float8 = shape.bounds().map(|bounds| bounds.high[1]);
    total "st_srid"(shape: Geometry) -> Int4 = shape.srid();
    total "st_srid"(shape: Geography) -> Int4 = shape.srid();
    total "st_geometrytype"(shape: Geometry) -> Text = format!("ST_{}", shape.kind().name());
    total "geometrytype"(shape: Geometry) -> Text = kind_in_capitals(shape);
    total "geometrytype"(shape: Geography) -> Text = kind_in_capitals(shape);
    total "st_isempty"(shape: Geometry) -> Bool = shape.is_empty();
    total "st_npoints"(shape: Geometry) -> Int4 = shape.point_count() as i32;
};

pub(super) const IN_THE_PLANE: &[Builtin] = builtins! {
    total "&&"(a: Geometry, b: Geometry) -> Bool = relate::boxes_overlap(a, b);
    partial "st_intersects"(a: Geometry, b: Geometry) -> Bool = relate::intersects(a, b)?;
    partial "st_disjoint"(a: Geometry, b: Geometry) -> Bool = !relate::intersects(a, b)?;
    partial "st_covers"(a: Geometry, b: Geometry) -> Bool = relate::covers(a, b)?;
    partial "st_coveredby"(a: Geometry, b: Geometry) -> Bool = relate::covers(b, a)?;
    partial "st_contains"(a: Geometry, b: Geometry) -> Bool = relate::contains(a, b)?;
    partial "st_within"(a: Geometry, b: Geometry) -> Bool = relate::contains(b, a)?;
    partial "st_dwithin"(a: Geometry, b: Geometry, reach: Float8) -> Bool = plane::is_within(a, b, reach)?;
    partial "st_distance"(a: Geometry, b: Geometry) -> Float8 = plane::distance(a, b)?;
    partial "<->"(a: Geometry, b: Geometry) -> Float8 = plane::distance(a, b)?;
    total "st_length"(shape: Geometry) -> Float8 = plane::length(shape);
    total "st_perimeter"(shape: Geometry) -> Float8 = plane::perimeter(shape);
    total "st_area"(shape: Geometry) -> Float8 = plane::area(shape);
    partial "st_buffer"(shape: Geometry, radius: Float8) -> Geometry = buffer::in_plane(shape, radius)?;
    partial "st_azimuth"(from: Geometry, to: Geometry) -> Float8 = plane::azimuth(from, to)?;
    partial "st_linelocatepoint"(line: Geometry, point: Geometry) -> Float8 = plane::locate_on_line(line, point)?;
    partial "st_lineinterpolatepoint"(line: Geometry, fraction: Float8) -> Geometry = plane::point_along(line, fraction)?;
};

pub(super) const ON_THE_EARTH: &[Builtin] = builtins! {
    total "&&"(a: Geography, b: Geography) -> Bool = sphere::boxes_overlap(a, b);
    partial "st_intersects"(a: Geography, b: Geography) -> Bool = sphere::intersects(a, b)?;
    partial "st_covers"(a: Geography, b: Geography) -> Bool = sphere::covers(a, b)?;
    partial "st_coveredby"(a: Geography, b: Geography) -> Bool = sphere::covers(b, a)?;
    partial "st_dwithin"(a: Geography, b: Geography, metres: Float8) -> Bool = sphere::is_within(a, b, metres, Earth::Spheroid)?;
    partial "st_dwithin"(a: Geography, b: Geography, metres: Float8, spheroid: Bool) -> Bool = sphere::is_within(a, b, metres, earth(spheroid))?;
    partial "st_distance"(a: Geography, b: Geography) -> Float8 = sphere::distance(a, b, Earth::Spheroid)?;
    partial "st_distance"(a: Geography, b: Geography, spheroid: Bool) -> Float8 = sphere::distance(a, b, earth(spheroid))?;
    partial "st_distancesphere"(a: Geography, b: Geography) -> Float8 = sphere::distance(a, b, Earth::Sphere)?;
    partial "<->"(a: Geography, b: Geography) -> Float8 = sphere::exact_distance(a, b, Earth::Sphere)?;
    total "st_length"(shape: Geography) -> Float8 = sphere::length(shape, Earth::Spheroid);
    total "st_length"(shape: Geography, spheroid: Bool) -> Float8 = sphere::length(shape, earth(spheroid));
    total "st_perimeter"(shape: Geography) -> Float8 = sphere::perimeter(shape, Earth::Spheroid);
    total "st_perimeter"(shape: Geography, spheroid: Bool) -> Float8 = sphere::perimeter(shape, earth(spheroid));
    total "st_area"(shape: Geography) -> Float8 = sphere::area(shape, Earth::Spheroid);
    total "st_area"(shape: Geography, spheroid: Bool) -> Float8 = sphere::area(shape, earth(spheroid));
    partial "st_buffer"(shape: Geography, metres: Float8) -> Geography = buffer::on_earth(shape, metres)?;
    partial "st_linelocatepoint"(line: Geography, point: Geography) -> Float8 = sphere::locate_on_line(line, point)?;
};

/// The order of a spatial join's rows. A negative reach in the plane is an error for any pair, so none is ruled out.
pub(super) const FOR_JOINS: &[Builtin] = builtins! {
    total "box key"(shape: Geometry, reach: Float8) -> Uuid = if reach < 0.0 { BoxKey::everywhere() } else { BoxKey::of(plane::surroundings(shape, reach)) }.0.to_be_bytes();
    total "box key"(shape: Geography, metres: Float8) -> Uuid = BoxKey::of(sphere::surroundings(shape, metres)).0.to_be_bytes();
    total "boxes meet"(a: Uuid, b: Uuid) -> Bool = key(a).meets(key(b));
    total "before period ends"(time: Timestamp, end: Timestamp) -> Bool = time < end;
};

fn key(bytes: impl AsRef<[u8]>) -> BoxKey {
    BoxKey(u128::from_be_bytes(*bytes.as_ref().first_chunk().expect("a uuid has 16 bytes")))
}

fn geography(geometry: &[u8]) -> freshet_geo::Result<Vec<u8>> {
    sphere::from_geometry(Shape::stored(geometry))
}

fn earth(is_spheroid: bool) -> Earth {
    if is_spheroid { Earth::Spheroid } else { Earth::Sphere }
}

fn kind_in_capitals(shape: Shape) -> String {
    let has_only_m = shape.dimensions().m && !shape.dimensions().z;
    shape.kind().name().to_ascii_uppercase() + if has_only_m { "M" } else { "" }
}
