//! The operators and functions that are NULL whenever an argument is.
//!
//! One line of a table gives a function's name, its types and its body for one row, and serves both typing and
//! evaluation. To add a function, add a line.

/// Declares a table of functions. A `total` one never fails; a `partial` one may, with `?`. A numeric result has the
/// scale given in brackets, as a function of the arguments, or else the greatest of theirs.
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
mod datetime;
mod field;
mod json;
mod math;
mod number_template;
mod patterns;
mod strings;
mod system;
mod time_template;
mod zone;

use std::sync::LazyLock;

use foldhash::HashMap;
use freshet_plan::{Expr, Function, Type};

pub(crate) use self::arithmetic::{Integer, narrow_float};
pub(crate) use self::field::Field;
pub(crate) use self::json::wrong_kind;
pub use self::zone::Zone;
use crate::decimal::{numeric, scale_of};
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
    strings::FUNCTIONS,
    system::FUNCTIONS,
    time_template::FUNCTIONS,
    zone::FUNCTIONS,
];

pub(crate) struct Builtin {
    name: &'static str,
    /// `None` takes any type. Such a builtin is never chosen as an overload: `typing` calls it by name.
    pub params: &'static [Option<Type>],
    /// For each parameter whose text stands for something, how to tell whether a constant does.
    pub checks: &'static [Option<Check>],
    /// `None` if it follows from the arguments.
    result: Option<Type>,
    scale: fn(&[Expr]) -> u8,
    pub can_fail: bool,
    pub kernel: Kernel,
}

impl Builtin {
    pub fn result_type(&self, args: &[Expr]) -> Type {
        let any = |ty| args.iter().any(|arg| arg.ty == ty);
        match self.result.expect("an overload has its own result type") {
            Type::Numeric { .. } => numeric((self.scale)(args)),
            Type::Timestamp if any(Type::TimestampTz) => Type::TimestampTz,
            ty => ty,
        }
    }
}

fn greatest_scale(args: &[Expr]) -> u8 {
    args.iter().map(|arg| scale_of(arg.ty)).max().unwrap_or(0)
}

/// Whether a parameter takes an argument as it is. One `numeric` stands for all, and `timestamp` for both kinds.
pub(crate) fn takes(param: Type, arg: Type) -> bool {
    param == arg
        || matches!((param, arg), (Type::Numeric { .. }, Type::Numeric { .. }) | (Type::Timestamp, Type::TimestampTz))
}

/// Empty for the forms that are not builtins.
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
        TABLES.iter().copied().flatten().for_each(|builtin| by_name.entry(builtin.name).or_default().push(builtin));
        by_name
    });
    BY_NAME.get(name).into_iter().flatten().copied()
}

/// The names of the builtins that SQL can call, some more than once.
pub fn function_names() -> impl Iterator<Item = &'static str> {
    let names = TABLES.iter().copied().flatten().map(|builtin| builtin.name);
    names.filter(|name| name.starts_with(char::is_alphabetic) && !name.contains(' '))
}

/// The overload that takes these arguments as they are.
pub(crate) fn find(function: &Function, args: &[Expr]) -> Option<&'static Builtin> {
    named(name_of(function)).find(|Builtin { params, .. }| {
        params.len() == args.len()
            && params.iter().zip(args).all(|(param, arg)| param.is_none_or(|param| takes(param, arg.ty)))
    })
}
