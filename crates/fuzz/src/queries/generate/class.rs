//! Kinds of values that can stand in for one another, and the expressions that yield each.

use freshet_plan::{Type, Value};
use freshet_scalar::calendar::{MINUTE, SECOND};
use rand::prelude::*;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(in crate::queries) enum Class {
    Int,
    Decimal,
    Float,
    Text,
    Bool,
    Timestamp,
    Date,
    Interval,
    Uuid,
    Json,
    Array,
}

/// When an in-process cluster's clock starts: 2027-01-01.
const START: i64 = 1_798_761_600 * SECOND;
const TEXTS: &[&str] = &["a", "b", "ab", "", "A", "a b", "abc", "é", "a longer text, past any inline buffer"];

impl Class {
    pub const ALL: [Self; 11] = [
        Self::Int,
        Self::Decimal,
        Self::Float,
        Self::Text,
        Self::Bool,
        Self::Timestamp,
        Self::Date,
        Self::Interval,
        Self::Uuid,
        Self::Json,
        Self::Array,
    ];

    pub fn random(rng: &mut SmallRng) -> Self {
        let weights = [12, 4, 2, 5, 2, 4, 1, 1, 1, 1, 1];
        *Self::ALL.choose_weighted(rng, |class| weights[*class as usize]).unwrap()
    }

    /// Stands for it in templates and marks.
    pub fn letter(self) -> char {
        b"infsbtdvuja"[self as usize].into()
    }

    pub fn column_types(self) -> &'static [&'static str] {
        match self {
            Self::Int => &["int", "int", "int", "bigint", "bigint", "smallint"],
            Self::Decimal => &["numeric(12,2)", "numeric(8,3)", "numeric(10,0)", "numeric", "numeric"],
            Self::Float => &["float8", "float8", "float8", "real"],
            Self::Text => &["text"],
            Self::Bool => &["boolean"],
            Self::Timestamp => &["timestamp", "timestamp", "timestamptz"],
            Self::Date => &["date"],
            Self::Interval => &["interval"],
            Self::Uuid => &["uuid"],
            Self::Json => &["jsonb"],
            Self::Array => &["bigint[]"],
        }
    }

    pub fn simplest(self) -> &'static str {
        [
            "(1+0)",
            "1.5::numeric",
            "1::float8",
            "'a'::text",
            "(1=1)",
            "'20270101'::timestamp",
            "'20270101'::date",
            "'1h'::interval",
            "NULL::uuid",
            "NULL::jsonb",
            "NULL::bigint[]",
        ][self as usize]
    }

    /// The text of a value that is written at that minute of a scenario.
    pub fn value(self, minute: i64, rng: &mut SmallRng) -> String {
        let is_odd = rng.random_bool(0.03);
        let mut one_of = |options: &[&str]| options.choose(rng).unwrap().to_string();
        match self {
            Self::Int => {
                one_of(&["0", "0", "1", "1", "1", "2", "2", "2", "3", "3", "4", "5", "7", "10", "-1", "-3", "300"])
            }
            Self::Decimal => one_of(&[
                "0", "1", "2", "1.5", "2.5", "0.125", "-0.5", "3.33", "10.01", "-7.775", "999.99", "1.0", "2.500",
            ]),
            Self::Float if is_odd => one_of(&["NaN", "Infinity", "-Infinity", "-0"]),
            Self::Float => (f64::from(rng.random_range(-4..14)) / 4.0).to_string(),
            Self::Text => TEXTS[rng.random_range(0..TEXTS.len()).min(rng.random_range(0..TEXTS.len()))].to_owned(),
            Self::Bool => one_of(&["true", "false"]),
            Self::Json => {
                one_of(&["1", "-2.5", "\"a\"", "null", "[1, 2]", r#"{"a": 1}"#, r#"{"a": "b", "b": [true]}"#])
            }
            Self::Array => one_of(&["{}", "{0}", "{1}", "{1,2}", "{2,1,1}", "{1,NULL}", "{-300}"]),
            Self::Uuid => one_of(&["00", "0f", "f0", "ff"]).repeat(16),
            Self::Timestamp => {
                let fraction = if rng.random_bool(0.15) { *[1, -1, 30 * SECOND].choose(rng).unwrap() } else { 0 };
                let micros = START + (minute + rng.random_range(-10..=4)) * MINUTE + fraction;
                freshet_scalar::print(&Value::Int(micros), Type::Timestamp)
            }
            Self::Date => one_of(&["2027-01-01", "2027-01-01", "2026-12-31", "2027-01-04", "2024-02-29", "1969-07-20"]),
            Self::Interval => {
                one_of(&["0 s", "1 minute", "5 minutes", "10 minutes", "-3 minutes", "1 day", "24 hours"])
            }
        }
    }

    pub fn key(self, rng: &mut SmallRng) -> String {
        if self == Self::Int { rng.random_range(0..4).to_string() } else { TEXTS[rng.random_range(0..4)].to_owned() }
    }

    pub fn literal(self, rng: &mut SmallRng) -> String {
        let text = self.value(20, rng);
        match self {
            Self::Int if text.starts_with('-') => format!("({text})"),
            Self::Int | Self::Bool => text,
            Self::Decimal if text.contains('.') => format!("({text})"),
            Self::Decimal => format!("{text}.0"),
            Self::Float | Self::Text | Self::Array => format!("'{text}'::{}", self.column_types()[0]),
            _ => format!("{} '{text}'", self.column_types()[0]),
        }
    }

    /// Expressions that never fail, and whose value does not show which of two equal ones an argument was. `{i}` is
    /// any integer expression and `{I}` a constant one, and so on by [`Class::letter`].
    pub fn templates(self) -> &'static [&'static str] {
        match self {
            Self::Int => &[
                "({i} + {i})",
                "({i} + {I})",
                "({i} - {i})",
                "({i} % 50 * ({i} % 50))",
                "({i} / nullif({i}, 0))",
                "({i} % 3)",
                "({i} / 2)",
                "(- {i})",
                "abs({i})",
                "length({s})",
                "strpos({s}, {s})",
                "cardinality({a})",
                "({a})[2]",
                "{i}::bigint",
                "{b}::int",
                "({d} - {d})",
                "extract(minute FROM {t})::int",
                "floor({n})::bigint",
                "({i} & 3)",
                "CASE {i} WHEN {I} THEN {i} WHEN {I} THEN {i} END",
                "CASE WHEN {b} THEN 1 ELSE 0 END",
            ],
            Self::Decimal => &[
                "({n} + {n})",
                "({n} - {i})",
                "({n} * {N})",
                "({n} * ({i} % 10))",
                "round({n}, 1)",
                "round({n} / nullif({i}, 0), 3)",
                "{i}::numeric",
                "trunc({n})",
                "ceil({n})",
                "abs({n})",
                "({n} % 2)",
                "{n}::numeric(30,1)",
                "extract(epoch FROM {v})",
                "extract(epoch FROM {t} - {t})",
                "coalesce({n}, {i})",
            ],
            Self::Float => &[
                "({f} + {f})",
                "({f} - {i} % 8)",
                "({f} * 2)",
                "({f} / 4)",
                "floor({f})",
                "abs({f})",
                "(- {f})",
                "({i} % 64)::float8",
            ],
            Self::Text => &[
                "({s} || {s})",
                "({s} || {i})",
                "upper({s})",
                "lower({s})",
                "left({s}, 1)",
                "substring({s} FROM 2 FOR 2)",
                "{i}::text",
                "concat({s}, {i}, {b})",
                "replace({s}, 'a', 'b')",
                "trim({s})",
                "({j} ->> 'a')",
                "split_part({s}, ' ', 1)",
                "to_char({t}, 'HH24:MI')",
                "round({n}, 2)::text",
                "CASE WHEN {b} THEN 'a' WHEN {b} THEN 'b' ELSE 'ab' END",
            ],
            Self::Bool => &[
                "({b} AND {b})",
                "({b} AND {b})",
                "({b} OR {b})",
                "({b} OR {b})",
                "(NOT {b})",
                "({b} IS NOT TRUE)",
                "({b} IS FALSE)",
                "({s} LIKE 'a%')",
                "({s} NOT LIKE '%b%')",
                "({s} ILIKE '_')",
                "({s} ~ '^[ab]+$')",
                "({i} < {n})",
                "({i} = ANY ({a} || {A}))",
                "({j} @> {J})",
                "({n} = {i})",
                "({f} >= {i})",
                "({d} <= {t})",
                "(({i}, {s}) = ({i}, {s}))",
                "(({i}, {i}) < ({i}, {i}))",
                "({t} > now() - {V})",
                "({t} <= now())",
                "({t} BETWEEN now() - interval '12 minutes' AND now() - {V})",
                "({t} + {V} >= now())",
            ],
            Self::Timestamp => &[
                "({t} + {v})",
                "({t} - {V})",
                "({d} + {v})",
                "date_trunc('hour', {t})",
                "date_trunc('minute', {t})",
                "date_bin('5 minutes', {t}, timestamp '2027-01-01')",
                "{d}::timestamp",
                "({t} + interval '1 month')",
            ],
            Self::Uuid => &["md5({s})::uuid"],
            Self::Json => &["({j} -> 'a')", "({j} || {j})", "to_jsonb({s})", "jsonb_build_object('a', {i})"],
            Self::Array => &["ARRAY[{i}, {i}]::bigint[]", "({a} || {i})", "({a})[2:3]"],
            Self::Date => &["{t}::date", "({d} + ({i} % 40)::int)", "date_trunc('month', {d})::date"],
            Self::Interval => &["({t} - {t})", "({v} + {v})", "({v} * ({i} % 5))", "(- {v})"],
        }
    }
}
