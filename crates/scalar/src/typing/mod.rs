//! PostgreSQL's typing rules: which function a name means, and which casts its arguments need.
//!
//! A text literal, NULL included, plays the part of PostgreSQL's `unknown`: it is read as whatever type its context
//! asks for. Casts of literals are carried out at once, so a column is compared with a constant of its own type.

mod coerce;
mod functions;
pub mod nested;
mod operators;
mod overload;
mod watch;
mod zoned;

pub use coerce::{assign, cast, cast_to_numeric, coerce, common_type, comparable, number, unify, unify_to_compare};
pub use functions::{case, in_list, resolve};
pub use operators::{binary, unary};
pub use overload::cost_of_call;
pub use watch::watching_literals;
pub use zoned::{in_time_zone, zoned_series};
