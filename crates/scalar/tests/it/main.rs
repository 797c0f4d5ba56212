//! What the fuzzers can't ask PostgreSQL: which rows fail, and the limits of our own numerics.

use freshet_plan::{Expr, Type, Value};
use freshet_rows::{BATCH_ROWS_MAX, array_of, value_at};
use freshet_scalar::{Program, Result, binary, can_fail, case, cast, constant, fold, in_list, number, print, resolve};

fn x() -> Expr {
    Expr::column(0, Type::Int4)
}

fn op(left: Expr, op: &str, right: &str) -> Expr {
    binary(op, left, number(right).unwrap()).unwrap()
}

/// It fails where `x` is zero.
fn ten_over_x() -> Expr {
    binary("/", number("10").unwrap(), x()).unwrap()
}

/// For an `x` of 0, 5 and NULL.
fn evaluate(expr: Result<Expr>) -> Vec<String> {
    let expr = expr.unwrap();
    let column = array_of(Type::Int4, &[Value::Int(0), Value::Int(5), Value::Null]);
    let (values, failures) = Program::compile(&expr).evaluate(&[column], 3);
    let mut rows: Vec<_> = (0..3).map(|row| print(&value_at(&values, row), expr.ty)).collect();
    for failure in failures {
        assert_eq!(rows[failure.row], "NULL");
        rows[failure.row] = failure.error.code.name().to_owned();
    }
    rows
}

#[test]
fn an_error_belongs_to_its_row() {
    assert_eq!(evaluate(Ok(ten_over_x())), ["division_by_zero", "2", "NULL"]);
    assert_eq!(
        evaluate(Ok(op(ten_over_x(), "*", "2000000000"))),
        ["division_by_zero", "numeric_value_out_of_range", "NULL"]
    );
}

#[test]
fn what_hides_a_null_does_not_hide_an_error() {
    assert_eq!(evaluate(resolve("coalesce", vec![ten_over_x(), x()])), ["division_by_zero", "2", "NULL"]);
    assert_eq!(evaluate(resolve("greatest", vec![ten_over_x(), x()])), ["division_by_zero", "5", "NULL"]);
    assert_eq!(evaluate(binary("is distinct from", ten_over_x(), x())), ["division_by_zero", "t", "f"]);
    assert_eq!(evaluate(case(vec![(op(ten_over_x(), ">", "1"), x())], Some(x()))), ["division_by_zero", "5", "NULL"]);
}

#[test]
fn only_the_branch_taken_can_fail() {
    assert_eq!(evaluate(case(vec![(op(x(), "=", "0"), x())], Some(ten_over_x()))), ["0", "2", "NULL"]);
    assert_eq!(evaluate(resolve("coalesce", vec![x(), ten_over_x()])), ["0", "5", "NULL"]);
    let always_fails = op(number("1").unwrap(), "/", "0");
    assert_eq!(evaluate(case(vec![(op(x(), ">", "0"), always_fails)], None)), ["NULL", "division_by_zero", "NULL"]);
}

#[test]
fn a_decisive_operand_excuses_the_others_in_any_order() {
    let risky = || op(ten_over_x(), ">", "1");
    assert_eq!(evaluate(binary("and", risky(), op(x(), "<>", "0"))), ["f", "t", "NULL"]);
    assert_eq!(evaluate(binary("or", risky(), op(x(), "=", "0"))), ["t", "t", "NULL"]);
    assert_eq!(evaluate(binary("and", op(x(), "=", "0"), risky())), ["division_by_zero", "f", "NULL"]);
}

#[test]
fn a_null_in_a_list_makes_a_miss_unknown() {
    for other in ["7", "70000"] {
        let list = vec![number("5").unwrap(), number(other).unwrap(), Expr::literal(Value::Null, Type::Text)];
        assert_eq!(evaluate(in_list(x(), list, |_| false)), ["NULL", "t", "NULL"]);
    }
}

#[test]
fn a_column_is_compared_without_a_cast_where_the_constant_allows() {
    let price = Expr::column(0, Type::Numeric { precision: 12, scale: 2 });
    let expected = Expr::literal(Value::Numeric(900_000), price.ty);
    assert_eq!(op(price.clone(), ">=", "9000"), binary(">=", price, expected).unwrap());
    assert_eq!(evaluate(Ok(op(x(), "<", "5.4"))), ["t", "t", "NULL"]);
}

#[test]
fn quotients_keep_room_for_any_bigint() {
    let text =
        |expr: Expr| constant(&expr).map(|value| print(&value, expr.ty)).unwrap_or_else(|error| error.to_string());
    let third = || op(number("1.0").unwrap(), "/", "3");
    assert_eq!(text(third()), "0.33333333333333333333");
    assert_eq!(text(op(number("25").unwrap(), "/", "2.0")), "12.5000000000000000");
    assert_eq!(text(op(number("9223372036854775807").unwrap(), "/", "1.0")), "9223372036854775807.0");
    assert_eq!(
        text(binary("*", op(third(), "*", "3e15"), third()).unwrap()),
        "333333333333333.3333266666666666666666667000000000000000"
    );
    assert_eq!(text(op(number("1e20").unwrap(), "/", "1.0")), "100000000000000000000.0");
}

fn text(text: &str) -> Expr {
    Expr::literal(Value::Text(text.into()), Type::Text)
}

/// For a full batch in which `x` is 2^18: how many rows fail, and the last value.
fn evaluate_batch(expr: Result<Expr>) -> (usize, Value) {
    let column = array_of(Type::Int4, &vec![Value::Int(1 << 18); BATCH_ROWS_MAX]);
    let (values, failures) = Program::compile(&expr.unwrap()).evaluate(&[column], BATCH_ROWS_MAX);
    (failures.len(), value_at(&values, BATCH_ROWS_MAX - 1))
}

#[test]
fn text_on_the_way_to_a_result_may_be_more_than_a_batch_can_hold() {
    let long = resolve("repeat", vec![text("ab"), x()]).unwrap();
    assert_eq!(evaluate_batch(resolve("octet_length", vec![long])), (0, Value::Int(1 << 19)));
    let chosen = resolve("coalesce", vec![Expr::literal(Value::Null, Type::Text), text(&"x".repeat(1 << 20))]);
    let chosen = resolve("nullif", vec![chosen.unwrap(), cast(x(), Type::Text).unwrap()]).unwrap();
    assert_eq!(evaluate_batch(resolve("octet_length", vec![chosen])), (0, Value::Int(1 << 20)));
}

#[test]
fn text_that_is_not_kept_is_made_in_small_pieces() {
    let length = resolve("octet_length", vec![resolve("repeat", vec![text("ab"), x()]).unwrap()]);
    let fits = |bytes| if bytes < 48 << 20 { Ok(()) } else { Err(bytes) };
    assert_eq!(freshet_limits::supervise(fits, || evaluate_batch(length)), Ok((0, Value::Int(1 << 19))));
}

#[test]
fn a_result_that_a_batch_can_not_hold_is_an_error() {
    for huge in [Ok(text(&"x".repeat(1 << 20))), resolve("repeat", vec![text("ab"), x()])] {
        assert_eq!(evaluate_batch(huge), (BATCH_ROWS_MAX, Value::Null));
    }
}

#[test]
fn too_much_text_fails_only_a_row_that_needs_it() {
    let long = Expr::column(1, Type::Text);
    let huge = (0..5).fold(long.clone(), |all, _| binary("||", all, long.clone()).unwrap());
    let length = resolve("octet_length", vec![huge]).unwrap();
    let columns = [
        array_of(Type::Int4, &[Value::Int(0), Value::Int(1)]),
        array_of(Type::Text, &vec![Value::Text("y".repeat(30_000_000)); 2]),
    ];
    let failing_rows = |expr: Result<Expr>| -> Vec<usize> {
        Program::compile(&expr.unwrap()).evaluate(&columns, 2).1.iter().map(|failure| failure.row).collect()
    };
    assert_eq!(failing_rows(case(vec![(op(x(), "=", "1"), length.clone())], None)), [1]);
    assert_eq!(failing_rows(case(vec![(op(x(), "=", "1"), x())], Some(length.clone()))), [0]);
    assert_eq!(failing_rows(resolve("coalesce", vec![x(), length.clone()])), [0; 0]);
    assert_eq!(failing_rows(binary("and", op(length.clone(), ">", "0"), op(x(), "=", "1"))), [1]);
    assert_eq!(failing_rows(Ok(Expr::call(freshet_plan::Function::OrNull, vec![length], Type::Int4))), [0; 0]);
}

#[test]
fn a_short_expression_does_not_fold_into_a_huge_one() {
    let long = resolve("repeat", vec![text("ab"), number("100000").unwrap()]).unwrap();
    assert!(format!("{:?}", fold(long)).len() < 1000);
}

#[test]
fn it_is_known_what_can_fail() {
    let hour = Expr::literal(Value::Text("hour".into()), Type::Text);
    let truncated = resolve("date_trunc", vec![hour, Expr::column(0, Type::Timestamp)]).unwrap();
    for safe in [op(x(), "/", "2"), cast(x(), Type::Int8).unwrap(), op(x(), "<", "1.5"), truncated] {
        assert!(!can_fail(&safe), "{safe:?}");
    }
    for risky in [
        op(x(), "/", "-1"),
        op(x(), "+", "1"),
        cast(x(), Type::Int2).unwrap(),
        fold(op(number("1").unwrap(), "/", "0")),
    ] {
        assert!(can_fail(&risky), "{risky:?}");
    }
}
