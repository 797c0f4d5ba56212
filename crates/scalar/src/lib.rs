//! PostgreSQL's scalar expressions: how they are typed, and how they are evaluated.
//!
//! The binder builds expressions with [`resolve`], [`binary`] and similar functions, which turn every implicit
//! conversion into an explicit cast. A [`Program`] evaluates an expression over Arrow columns. A row's result, whether
//! a value or an error, depends only on that row. So retracting the row produces the same result again, and cancels it.

mod big_decimal;
mod builtins;
pub mod calendar;
mod decimal;
mod error;
mod eval;
mod interval;
pub mod oid;
mod runaway;
pub mod shapes;
mod site;
mod stages;
pub mod text;
mod typing;

pub use self::stages::{Stages, can_overflow};
pub use big_decimal::{BigDecimal, too_many_digits};
pub use builtins::{
    Zone, as_name, fitted, fitted_text, function_names, greatest_fall, least_from, meets_correction, original,
    unpadded, with_places,
};
pub use decimal::Decimal;
pub use error::{Code, Error, Result};
pub use eval::caught::as_caught;
pub use eval::{Program, RowFailure, can_fail, check_constants, constant, fold, is_tame, whole_digits};
pub use interval::Interval;
pub use runaway::can_run_away;
pub use site::Site;
pub use text::{family_name, parse, parse_in, print, print_in, type_name};
pub use typing::{
    assign, binary, case, cast, cast_to_numeric, coerce, common_type, comparable, cost_of_call, in_list, in_time_zone,
    nested, number, resolve, unary, unify, unify_to_compare, watching_literals, zoned_series,
};
