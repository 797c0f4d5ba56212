//! Spares each row the decimal arithmetic of `floor(extract(epoch FROM at) / 3600)`, by which dashboards group.
//!
//! That is the same for all times in one `date_bin`, which costs a twentieth as much. So the rows are first grouped by their
//! bins, and the expression is computed once for each bin.

use freshet_plan::{Comparison, Expr, ExprKind, Function, Type, Value};
use freshet_scalar::{BigDecimal, constant, original, resolve};

/// The quotient is rounded before `floor` sees it. Within so many seconds of 1970, that never reaches the next whole number.
/// Other times are bins of their own.
const SECONDS_MAX: i64 = 9_000_000_000;
const STRIDE_SECONDS_MAX: i128 = 100_000_000;

/// For a grouping expression that reads only such a quotient: the bin, and the expression over a bin in column `at`.
pub(crate) fn by_time_bin(expr: &Expr, at: usize) -> Option<(Expr, Expr)> {
    let (time, seconds) = only_quotient(expr)?;
    let instant = |seconds: i64| Expr::literal(Value::Int(seconds * 1_000_000), time.ty);
    let stride = Expr::literal(Value::Interval { months: 0, days: 0, micros: seconds * 1_000_000 }, Type::Interval);
    let bin = resolve("date_bin", vec![stride, time.clone(), instant(0)]).ok().filter(|bin| bin.ty == time.ty)?;
    let compare = |comparison, seconds| {
        Expr::call(Function::Compare(comparison), vec![time.clone(), instant(seconds)], Type::Bool)
    };
    let is_near = Expr::all(vec![compare(Comparison::Gt, -SECONDS_MAX), compare(Comparison::Lt, SECONDS_MAX)])?;
    Some((Expr::call(Function::Case, vec![is_near, bin, time.clone()], time.ty), expr.remap(&|_| at)))
}

/// The column and the divisor.
fn only_quotient(expr: &Expr) -> Option<(&Expr, i64)> {
    let ExprKind::Call(_, args) = &expr.kind else { return None };
    let [varying] = Vec::from_iter(args.iter().filter(|arg| !arg.columns().is_empty()))[..] else { return None };
    quotient(expr).or_else(|| only_quotient(varying))
}

fn quotient(expr: &Expr) -> Option<(&Expr, i64)> {
    fn call<'a>(expr: &'a Expr, wanted: &Function) -> Option<&'a [Expr]> {
        if let ExprKind::Call(function, args) = &expr.kind {
            (original(function) == *wanted).then_some(args)
        } else {
            None
        }
    }
    let [ratio] = call(expr, &Function::Named("floor".into()))? else { return None };
    let [seconds, divisor] = call(ratio, &Function::Divide)? else { return None };
    let [field, time] = call(seconds, &Function::Named("extract".into()))? else { return None };
    let is_epoch = field.kind == ExprKind::Literal(Value::Text("epoch".into()));
    let is_time = time.as_column().is_some() && matches!(time.ty, Type::Timestamp | Type::TimestampTz);
    let divisor = BigDecimal::of_value(&constant(divisor.columns().is_empty().then_some(divisor)?).ok()?, divisor.ty)?;
    let stride =
        divisor.small_units().filter(|units| divisor.scale() == 0 && (1..=STRIDE_SECONDS_MAX).contains(units))?;
    (is_epoch && is_time).then_some((time, stride as i64))
}

#[cfg(test)]
mod tests {
    use freshet_scalar::{binary, fold};

    use super::*;

    #[test]
    fn the_last_microsecond_of_a_bin_has_the_bins_value_at_any_time() {
        let epoch = Expr::literal(Value::Text("epoch".into()), Type::Text);
        let seconds = resolve("extract", vec![epoch, Expr::column(3, Type::TimestampTz)]).unwrap();
        for stride in
            [1, 7, 89, 90, 99, 100, 900, 3600, 9999, 10_000, 86_400, 899_999, 999_999, 31_536_000, 100_000_000]
        {
            let ratio = binary("/", seconds.clone(), Expr::literal(Value::Int(stride), Type::Int4)).unwrap();
            let expr = fold(resolve("floor", vec![ratio]).unwrap());
            let (bin, of_bin) = by_time_bin(&expr, 0).unwrap();
            let value =
                |expr: &Expr, time: &Value| constant(&expr.substitute(&|_, ty| Expr::literal(time.clone(), ty)));
            for near in
                (0..42).flat_map(|bits| [1 << bits, -(1 << bits) / 64]).chain([SECONDS_MAX - 1, -SECONDS_MAX + 1])
            {
                for micros in [-1, 0, 1] {
                    let time = Value::Int(near / stride * stride * 1_000_000 + micros);
                    assert_eq!(
                        value(&of_bin, &value(&bin, &time).unwrap()),
                        value(&expr, &time),
                        "{time:?} by {stride}"
                    );
                }
            }
        }
    }
}
