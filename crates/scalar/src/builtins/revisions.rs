//! Functions that were corrected after a release.
//!
//! A stored plan names its functions, and its view holds state that they computed. A retraction computes them again, and
//! operators lay out their state by whether they can fail. So a released function never changes, except for arguments
//! that could not occur then. A correction is a new function, whose name ends in [`REVISED`]. Typing always chooses it, so
//! only the plans of earlier releases call the original.

use std::cell::Cell;

use freshet_plan::{Expr, ExprKind, Function, Value};

use super::datetime::{difference, from_epoch};
use super::number_template::Template;
use super::{Builtin, Field, find, greatest_scale, name_of};
use crate::calendar::DAY;
use crate::eval::kernel::{Date, Float4, Float8, Int4, Int8, Interval, Parsed, Text, Timestamp, VarNumeric};
use crate::{BigDecimal, Interval as Span};

const REVISED: &str = " v2";

pub(super) const FUNCTIONS: &[Builtin] = builtins! {
    // The originals give the same results, but are not known to fail for an infinite time.
    partial "- v2"(a: Timestamp, b: Timestamp) -> Interval = Span::from_micros(difference(a, b, "timestamps")?);
    partial "- v2"(a: Date, b: Date) -> Int4 = (difference(a * DAY, b * DAY, "dates")? / DAY) as i32;
    partial "extract v2"(field: Parsed<Field>, at: Timestamp) -> VarNumeric = field.of_timestamp(at)?.map(BigDecimal::from);
    partial "extract v2"(field: Parsed<Field>, day: Date) -> VarNumeric = field.of_date(day)?.map(BigDecimal::from);

    partial "to_timestamp v2"(seconds: Float8) -> Timestamp = from_epoch(seconds)?;

    partial "to_char v2"(x: Int4, template: Parsed<Template>) -> Text = template.without_bare_point(template.print(BigDecimal::integer(x))?);
    partial "to_char v2"(x: Int8, template: Parsed<Template>) -> Text = template.without_bare_point(template.print(BigDecimal::integer(x))?);
    partial "to_char v2"(x: VarNumeric, template: Parsed<Template>) -> Text = template.without_bare_point(template.print(x)?);
    partial "to_char v2"(x: Float4, template: Parsed<Template>) -> Text = template.without_bare_point(template.print_float(x.into(), f32::DIGITS)?);
    partial "to_char v2"(x: Float8, template: Parsed<Template>) -> Text = template.without_bare_point(template.print_float(x, f64::DIGITS)?);
};

/// The cast from a text to a date, a time or a timestamp, or to an array of them.
pub(super) const CASTS: &[Builtin] = &[Builtin {
    name: "cast v2",
    params: &[None],
    checks: &[None],
    result: None,
    scale: greatest_scale,
    can_fail: true,
    kernel: crate::eval::cast::revised,
}];

/// The call with its function's correction in place of the function, if there is one.
pub(crate) fn revised(mut call: Expr) -> Expr {
    if let ExprKind::Call(function, args) = &mut call.kind {
        let correction = Function::Named(format!("{}{REVISED}", name_of(function)));
        if find(&correction, args).is_some() {
            *function = correction;
        }
    }
    call
}

/// The function that this one corrects, or else this one. That is how a user knows it.
pub fn original(function: &Function) -> Function {
    match name_of(function).strip_suffix(REVISED) {
        Some("-") => Function::Subtract,
        Some("cast") => Function::Cast,
        Some(name) => Function::Named(name.to_owned()),
        None => function.clone(),
    }
}

thread_local! {
    /// What [`meets_correction`] has found so far, while it runs. Any rule of typing or planning may compute a constant.
    static HAS_MET_CORRECTION: Cell<Option<bool>> = const { Cell::new(None) };
}

/// Runs `work`, and tells whether it has computed a constant to which the original functions give another value.
pub fn meets_correction<T>(work: impl FnOnce() -> T) -> (T, bool) {
    HAS_MET_CORRECTION.set(Some(false));
    (work(), HAS_MET_CORRECTION.take() == Some(true))
}

pub(crate) fn note_constant(expr: &Expr, value: &crate::Result<Value>) {
    fn unrevised(expr: &Expr) -> Expr {
        let ExprKind::Call(function, args) = &expr.kind else { return expr.clone() };
        Expr::call(original(function), args.iter().map(unrevised).collect(), expr.ty)
    }
    if let Some(has_met) = HAS_MET_CORRECTION.take() {
        let earlier = Some(unrevised(expr)).filter(|it| it != expr).and_then(|it| crate::constant(&it).ok());
        HAS_MET_CORRECTION.set(Some(has_met || earlier.is_some_and(|it| value.as_ref().ok() != Some(&it))));
    }
}

#[cfg(test)]
mod tests {
    use freshet_plan::{Element, Type};

    use super::*;
    use crate::{can_fail, constant, print};

    /// Stores of format 2 hold state that these calls computed.
    #[test]
    fn released_functions_keep_their_results() {
        let text = |text: &str| Expr::literal(Value::Text(text.into()), Type::Text);
        let cast = |written, ty| Expr::call(Function::Cast, vec![text(written)], ty);
        let named = |name: &str, args, ty| Expr::call(Function::Named(name.into()), args, ty);
        let calls = [
            (named("to_char", vec![Expr::literal(Value::Int(100), Type::Int4), text("FM999.")], Type::Text), "100."),
            (named("like", vec![text("x"), text(&"%x".repeat(200_000))], Type::Bool), "2201B"),
            (
                named(
                    "to_timestamp",
                    vec![Expr::literal(Value::Float(f64::INFINITY.to_bits()), Type::Float8)],
                    Type::TimestampTz,
                ),
                "22008",
            ),
            (cast("infinity", Type::Date), "22007"),
            (cast("{infinity}", Type::Array(Element::Timestamp)), "22007"),
            (cast("2027-01-04 +00", Type::Date), "22007"),
            (cast("2027-01-04 8:30 PM", Type::Timestamp), "22007"),
            (cast("2027-01-04 8:30 PM", Type::TimestampTz), "22023"),
            (cast("08:00:00.0000005001", Type::Time), "08:00:00"),
        ];
        for (call, expected) in calls {
            let result = constant(&call).map_or_else(|error| error.code.sqlstate().into(), |it| print(&it, call.ty));
            assert_eq!(result, expected);
        }
        let at = Expr::column(0, Type::Timestamp);
        assert!(!can_fail(&Expr::call(Function::Subtract, vec![at.clone(), at.clone()], Type::Interval)));
        assert!(!can_fail(&named("extract", vec![text("year"), at], Type::VarNumeric)));
    }
}
