//! The strict operators and functions, which return NULL whenever an argument is NULL.
//!
//! Each is one line in a table. That line gives the function's name, its types and its body for one row, and is used
//! for both type checking and evaluation. To add a function, add a line. A name with a space in it is internal, and
//! can't be called from SQL. To correct a function that has been released, see [`revisions`].

/// Declares a table of functions. Each line is `total|partial "name"(arg: Type, ..) -> Type = body;`.
///
/// A `total` function never fails, and a `partial` one may fail with `?`. A `Numeric` result type can be followed by
/// `[function]`, which computes the result's scale from the arguments, or gives `None` if each value has its own. Without
/// that, it has the greatest of their scales.
macro_rules! builtins {
    ($($kind:ident $name:literal($($arg:ident: $param:ty),*) -> $result:ty $([$scale:expr])? = $body:expr;)*) => {
        &[$($crate::builtins::Builtin {
            name: $name,
            params: &[$(<$param as $crate::eval::kernel::Param>::TYPE),*],
            checks: &[$(<$param as $crate::eval::kernel::Param>::CHECK),*],
            result: <$result as $crate::eval::kernel::Param>::TYPE,
            scale: builtins!(@scale $($scale)?),
            can_fail: builtins!(@$kind),
            kernel: |call| {
                let [$($arg),*] = call.args else { unreachable!("it was chosen by its arguments") };
                $(let $arg = <$param as $crate::eval::kernel::Param>::reader($arg, call.memo);)*
                call.rows(#[inline(always)] |_row| {
                    $(let $arg = $arg(_row)?;)*
                    let result = $body;
                    Ok(result)
                })
            },
        }),*]
    };
    (@total) => { false };
    (@partial) => { true };
    (@scale) => { $crate::builtins::greatest_scale };
    (@scale $scale:expr) => { $scale };
}

mod arithmetic;
mod arrays;
mod cases;
mod datetime;
mod field;
mod json;
mod math;
mod number_template;
mod patterns;
mod real;
mod revisions;
mod search;
mod shapes;
mod strings;
mod system;
mod time_template;
mod wildcards;
mod zone;

use std::sync::LazyLock;

use foldhash::HashMap;
use freshet_plan::{Expr, Function, Type};

pub(crate) use self::arithmetic::{Integer, narrow_float};
pub use self::arrays::{as_name, fitted, fitted_text, unpadded};
pub use self::datetime::with_places;
pub(crate) use self::field::Field;
pub(crate) use self::json::wrong_kind;
pub use self::revisions::{meets_correction, original};
pub(crate) use self::revisions::{note_constant, revised};
pub use self::zone::{Zone, greatest_fall, least_from};
use crate::decimal::{numeric, scale_of, with_scale};
use crate::eval::kernel::{Check, Kernel};

const TABLES: &[&[Builtin]] = &[
    arithmetic::INT2,
    arithmetic::INT4,
    arithmetic::INT8,
    arithmetic::FLOAT4,
    arithmetic::FLOAT8,
    arithmetic::NUMERIC,
    arrays::FUNCTIONS,
    datetime::OPERATORS,
    datetime::FUNCTIONS,
    json::JSON,
    json::JSONB,
    json::JSONB_ONLY,
    json::BUILDERS,
    math::FUNCTIONS,
    number_template::FUNCTIONS,
    patterns::FUNCTIONS,
    revisions::CASTS,
    revisions::FUNCTIONS,
    shapes::CONSTRUCTORS,
    shapes::ENCODINGS,
    shapes::PROPERTIES,
    shapes::IN_THE_PLANE,
    shapes::ON_THE_EARTH,
    shapes::FOR_JOINS,
    strings::FUNCTIONS,
    system::FUNCTIONS,
    time_template::FUNCTIONS,
    zone::FUNCTIONS,
];

/// One overload of a function or operator.
pub(crate) struct Builtin {
    name: &'static str,
    /// The parameters' types. `None` accepts any type. Overload resolution never chooses a builtin with such a
    /// parameter, so `typing` must build its call explicitly.
    pub params: &'static [Option<Type>],
    /// For each parameter that is parsed from text, such as a pattern, a function that checks whether a constant is
    /// valid.
    pub checks: &'static [Option<Check>],
    /// The result's type, or `None` if `typing` derives it from the arguments.
    result: Option<Type>,
    scale: fn(&[Expr]) -> Option<u8>,
    pub can_fail: bool,
    pub kernel: Kernel,
}

impl Builtin {
    pub fn result_type(&self, args: &[Expr]) -> Type {
        let any = |ty| args.iter().any(|arg| arg.ty == ty);
        match self.result.expect("an overload has its own result type") {
            Type::Numeric { .. } => (self.scale)(args).map_or(Type::VarNumeric, numeric),
            Type::Timestamp if any(Type::TimestampTz) => Type::TimestampTz,
            ty => ty,
        }
    }
}

fn greatest_scale(args: &[Expr]) -> Option<u8> {
    fixed(args.iter().map(|arg| scale_of(arg.ty)).max().unwrap_or(0), args)
}

/// This scale, if a result can have it as a fixed one.
fn fixed(scale: u8, args: &[Expr]) -> Option<u8> {
    (with_scale(scale, args.iter().map(|arg| arg.ty)) != Type::VarNumeric).then_some(scale)
}

/// Whether a parameter accepts an argument without a cast. A `Numeric` parameter accepts any precision and scale, a
/// `VarNumeric` one accepts every `numeric`, and a `timestamp` parameter also accepts `timestamptz`. A shape
/// may have any modifier.
pub(crate) fn takes(param: Type, arg: Type) -> bool {
    param == arg.as_shape().unwrap_or(arg)
        || matches!(
            (param, arg),
            (Type::Numeric { .. } | Type::VarNumeric, Type::Numeric { .. }) | (Type::Timestamp, Type::TimestampTz)
        )
}

/// The name under which a function is in the tables. It is empty for forms that are not builtins, such as `CASE`.
pub(crate) fn name_of(function: &Function) -> &str {
    match function {
        Function::Add => "+",
        Function::Subtract | Function::Negate => "-",
        Function::Multiply => "*",
        Function::Divide => "/",
        Function::Modulo => "%",
        Function::Named(name) => name,
        _ => "",
    }
}

pub(crate) fn named(name: &str) -> impl Iterator<Item = &'static Builtin> + use<> {
    static BY_NAME: LazyLock<HashMap<&str, Vec<&Builtin>>> = LazyLock::new(|| {
        let mut by_name = HashMap::<_, Vec<_>>::default();
        for builtin in TABLES.iter().copied().flatten() {
            by_name.entry(builtin.name).or_default().push(builtin);
        }
        by_name
    });
    BY_NAME.get(name).into_iter().flatten().copied()
}

/// The names of the builtins that SQL can call. A name is repeated for each of its overloads.
pub fn function_names() -> impl Iterator<Item = &'static str> {
    let names = TABLES.iter().copied().flatten().map(|builtin| builtin.name);
    names.filter(|name| name.starts_with(char::is_alphabetic) && !name.contains(' '))
}

/// The overload that accepts these arguments without any cast.
pub(crate) fn find(function: &Function, args: &[Expr]) -> Option<&'static Builtin> {
    named(name_of(function)).find(|Builtin { params, .. }| {
        params.len() == args.len()
            && params.iter().zip(args).all(|(param, arg)| param.is_none_or(|param| takes(param, arg.ty)))
    })
}
