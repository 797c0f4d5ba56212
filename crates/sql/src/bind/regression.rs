//! The aggregates of two arguments, as formulas over means and variances.

use freshet_plan::{AggregateCall, AggregateFunction, Comparison, Expr, Type, Value};
use freshet_scalar::{binary, coerce, nested, resolve};

use crate::Result;
use crate::rel::exprs::{self, coalesce, compare, count_rows, if_else, is_not_null, null};

/// The moments that all these aggregates are computed from, over the rows where neither argument is NULL: the count,
/// both means, both variances, and the covariance. Each comes of exact sums, and so is rounded only once.
pub fn moments(y: Expr, x: Expr) -> Result<Vec<AggregateCall>> {
    let both = Some(exprs::and(vec![is_not_null(y.clone()), is_not_null(x.clone())]));
    let means = [y.clone(), x.clone()].map(|arg| exprs::aggregate(AggregateFunction::Avg, arg));
    let pair = nested::array(vec![y.clone(), x.clone()])?;
    let covariance = AggregateCall { ty: Type::Float8, ..exprs::aggregate(AggregateFunction::CovarPop, pair) };
    let variances = [y, x].map(|arg| exprs::aggregate(AggregateFunction::VarPop, arg));
    let calls = [count_rows(None)].into_iter().chain(means).chain(variances).chain([covariance]);
    Ok(calls.map(|call| AggregateCall { filter: both.clone(), ..call }).collect())
}

/// The aggregate of this name, from the results of its [`moments`].
pub fn value(name: &str, results: Vec<Expr>) -> Result<Expr> {
    let [count, mean_y, mean_x, var_y, var_x, covariance] = results.try_into().expect("the moments");
    let float = |value: f64| Expr::literal(Value::Float(value.to_bits()), Type::Float8);
    let times = |left: &Expr, right: &Expr| binary("*", left.clone(), right.clone());
    let over = |left: Expr, right: Expr| binary("/", left, resolve("nullif", vec![right, float(0.0)])?);
    let n = coerce(count.clone(), Type::Float8)?;
    Ok(match name {
        "regr_count" => count,
        "regr_avgx" => mean_x,
        "regr_avgy" => mean_y,
        "regr_sxx" => times(&var_x, &n)?,
        "regr_syy" => times(&var_y, &n)?,
        "regr_sxy" => times(&covariance, &n)?,
        "covar_pop" => covariance,
        "covar_samp" => over(times(&covariance, &n)?, binary("-", n, float(1.0))?)?,
        "corr" => over(covariance, resolve("sqrt", vec![times(&var_x, &var_y)?])?)?,
        "regr_slope" => over(covariance, var_x)?,
        "regr_intercept" => binary("-", mean_y, times(&over(covariance, var_x)?, &mean_x)?)?,
        _ => {
            let explained = coalesce(over(times(&covariance, &covariance)?, times(&var_x, &var_y)?)?, float(1.0));
            if_else(compare(var_x, Comparison::NotEq, float(0.0)), explained, null(Type::Float8))
        }
    })
}
