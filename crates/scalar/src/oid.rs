//! The object ids (OIDs) and short names by which PostgreSQL's catalog and protocol identify each type.

use freshet_plan::{Element, Type};

/// The types `char(n)` and `varchar`, and their arrays.
pub const BPCHAR: u32 = 1042;
pub const BPCHAR_ARRAY: u32 = 1014;
pub const VARCHAR: u32 = 1043;
pub const VARCHAR_ARRAY: u32 = 1015;

/// One of PostgreSQL's types, and the Freshet type that represents it.
#[derive(Clone, Copy, Debug)]
pub struct KnownType {
    /// As in `pg_type.typname`.
    pub name: &'static str,
    pub oid: u32,
    /// The OID of the type's array type.
    pub array_oid: u32,
    /// The size in bytes of the type's binary form, or -1 if that varies.
    pub size: i16,
    pub ty: Type,
}

const fn known(name: &'static str, oid: u32, array_oid: u32, size: i16, ty: Type) -> KnownType {
    KnownType { name, oid, array_oid, size, ty }
}

/// All types that clients may name. If several are represented by the same Freshet type, the first of them gives that
/// type its name and OID.
pub const KNOWN_TYPES: &[KnownType] = &[
    known("bool", 16, 1000, 1, Type::Bool),
    known("bytea", 17, 1001, -1, Type::Bytea),
    known("int8", 20, 1016, 8, Type::Int8),
    known("int2", 21, 1005, 2, Type::Int2),
    known("int4", 23, 1007, 4, Type::Int4),
    known("text", 25, 1009, -1, Type::Text),
    known("json", 114, 199, -1, Type::Json),
    known("float4", 700, 1021, 4, Type::Float4),
    known("float8", 701, 1022, 8, Type::Float8),
    known("date", 1082, 1182, 4, Type::Date),
    known("time", 1083, 1183, 8, Type::Time),
    known("timestamp", 1114, 1115, 8, Type::Timestamp),
    known("timestamptz", 1184, 1185, 8, Type::TimestampTz),
    known("interval", 1186, 1187, 16, Type::Interval),
    known("numeric", 1700, 1231, -1, Type::VarNumeric),
    known("uuid", 2950, 2951, 16, Type::Uuid),
    known("jsonb", 3802, 3807, -1, Type::Jsonb),
    // An extension's types have no fixed OIDs, so clients look them up by name. These are free in PostgreSQL.
    known("geometry", 16_000, 16_001, -1, Type::GEOMETRY),
    known("geography", 16_002, 16_003, -1, Type::GEOGRAPHY),
    known("bpchar", BPCHAR, BPCHAR_ARRAY, -1, Type::Text),
    known("varchar", VARCHAR, VARCHAR_ARRAY, -1, Type::Text),
    known("name", 19, 1003, 64, Type::Text),
    known("char", 18, 1002, 1, Type::Text),
    known("oid", 26, 1028, 4, Type::Oid),
    known("regclass", 2205, 2210, 4, Type::NamedOid),
    known("regproc", 24, 1008, 4, Type::NamedOid),
    known("regtype", 2206, 2211, 4, Type::NamedOid),
    known("regnamespace", 4089, 4090, 4, Type::NamedOid),
    known("regrole", 4096, 4097, 4, Type::NamedOid),
    known("int2vector", 22, 1006, -1, Type::Vector(Element::Int2)),
    known("oidvector", 30, 1013, -1, Type::Vector(Element::Oid)),
];

/// The entry of a type, or of its items if it is an array.
pub fn known_type(ty: Type) -> &'static KnownType {
    let ty = match ty {
        Type::Array(element) => return known_type(element.ty()),
        Type::Numeric { .. } => Type::VarNumeric,
        _ => ty.as_shape().unwrap_or(ty),
    };
    KNOWN_TYPES.iter().find(|known| known.ty == ty).expect("every type is known")
}

/// A type's OID.
pub fn oid_of(ty: Type) -> u32 {
    if let Type::Array(_) = ty { known_type(ty).array_oid } else { known_type(ty).oid }
}

/// The Freshet type that represents the PostgreSQL type with this OID.
pub fn type_of(oid: u32) -> Option<Type> {
    let known = KNOWN_TYPES.iter().find(|known| known.oid == oid || known.array_oid == oid)?;
    if known.oid == oid { Some(known.ty) } else { known.ty.array() }
}

/// The bytes of a [`Type::NamedOid`].
pub fn named_oid(oid: u32, name: &str) -> Vec<u8> {
    [&oid.to_be_bytes(), name.as_bytes()].concat()
}

/// What `pg_attribute.atttypmod` says of a type: the precision and scale of a numeric, a shape's modifier, or else -1.
pub fn modifier_of(ty: Type) -> i32 {
    match ty {
        Type::Array(element) => modifier_of(element.ty()),
        Type::Numeric { precision, scale } => (i32::from(precision) << 16 | i32::from(scale)) + 4,
        Type::Geometry { modifier } | Type::Geography { modifier } => modifier,
        _ => -1,
    }
}

/// Implements `format_type`: the SQL name of the type with this OID and modifier.
pub fn format_type(oid: u32, modifier: i32) -> String {
    let Some(known) = KNOWN_TYPES.iter().find(|known| known.oid == oid || known.array_oid == oid) else {
        return if oid == 0 { "-" } else { "???" }.to_owned();
    };
    let name = match (known.name, modifier.saturating_sub(4)) {
        ("numeric", digits @ 0..) => format!("numeric({},{})", digits >> 16, digits & 0xffff),
        ("varchar", length @ 1..) => format!("character varying({length})"),
        ("varchar", _) => "character varying".to_owned(),
        ("bpchar", length @ 1..) => format!("character({length})"),
        ("bpchar", _) => "character".to_owned(),
        ("char", _) => "\"char\"".to_owned(),
        (name @ ("geometry" | "geography"), _) => format!("{name}{}", freshet_geo::Modifier(modifier)),
        (name, _) if known_type(known.ty).oid != known.oid => name.to_owned(),
        _ => crate::text::family_name(known.ty),
    };
    if known.oid == oid { name } else { name + "[]" }
}

/// The number and the name in a [`Type::NamedOid`]. A [`Type::Oid`] is one without a name.
pub fn split_named_oid(bytes: &[u8]) -> (u32, &str) {
    let (oid, name) = bytes.split_first_chunk().expect("it begins with its number");
    (u32::from_be_bytes(*oid), str::from_utf8(name).expect("a name is text"))
}
