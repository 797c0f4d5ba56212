//! PostgreSQL's scalar expressions: how they are typed, and what they evaluate to.
//!
//! A binder builds expressions with [`resolve`], [`binary`] and their kin, which make every coercion an explicit cast.
//! A [`Program`] evaluates one over Arrow columns. A row's result, be it a value or an error, depends on that row
//! alone, so the row that retracts it yields the same again.

mod builtins;
pub mod calendar;
mod decimal;
mod error;
mod eval;
mod interval;
pub mod oid;
mod site;
mod stages;
pub mod text;
mod typing;

pub use self::stages::Stages;
pub use builtins::{Zone, function_names};
pub use decimal::{Decimal, QUOTIENT};
pub use error::{Code, Error, Result};
pub use eval::{Program, RowFailure, can_fail, check_constants, constant, fold, is_tame, whole_digits};
pub use interval::Interval;
pub use site::Site;
pub use text::{parse, parse_in, print, print_in, type_name};
pub use typing::{
    assign, binary, case, cast, cast_to_numeric, coerce, common_type, comparable, in_list, in_time_zone, is_in_utc,
    nested, number, resolve, unary, unify,
};
