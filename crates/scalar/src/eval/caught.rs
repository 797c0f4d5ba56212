//! Errors as values, for [`Function::Catch`] and [`Function::Raise`].
//!
//! A caught error is a text with its code, the expression, the values and the message, in that order.

use std::sync::Arc;

use arrow::array::{Array, AsArray, StringArray, new_null_array};
use arrow::datatypes::DataType;
use freshet_plan::{Expr, ExprKind, Function, Type, Value};

use super::{Operand, RowFailure};
use crate::{Code, Error, Site};

const SEPARATOR: char = '\u{1f}';
/// An error's values are cut to this length, which is more than a message shows.
const VALUES_CHARS_MAX: usize = 256;

/// The text that [`Function::Raise`] turns into this error of this expression.
pub fn as_caught(error: &Error, expression: &str, values: &str) -> String {
    let fields = [error.code.name(), expression, values, &error.message].map(|it| it.replace(SEPARATOR, " "));
    fields.join(&SEPARATOR.to_string())
}

pub(super) fn catch(args: Vec<Operand>, len: usize) -> Operand {
    if args[0].failures.is_empty() {
        return Operand::new(new_null_array(&DataType::Utf8, len), Type::Text);
    }
    let mut texts = vec![None; len];
    for RowFailure { row, error } in &args[0].failures {
        let raised_before = error.site.expression().and_then(|call| description(call));
        let expression = raised_before.unwrap_or(args[1].array.as_string::<i32>().value(0));
        let values: String = error.site.values().join(" and ").chars().take(VALUES_CHARS_MAX).collect();
        texts[*row] = Some(as_caught(error, expression, &values));
    }
    Operand::new(Arc::new(StringArray::from(texts)), Type::Text)
}

pub(super) fn raise(args: Vec<Operand>, len: usize) -> Operand {
    let texts = args[0].expanded(len);
    let texts = texts.as_string::<i32>();
    let failure = |row| {
        let mut fields = texts.value(row).split(SEPARATOR);
        let [code, expression, values, message] = [(); 4].map(|()| fields.next().expect("it was caught"));
        let mut error = Code::named(code).expect("it was caught").error(message.to_owned());
        let expression = Expr::literal(Value::Text(expression.to_owned()), Type::Text);
        error.site = Site::described(Expr::call(Function::Raise, vec![expression], Type::Bool), values);
        RowFailure { row, error }
    };
    let failures = (0..len).filter(|row| texts.is_valid(*row)).map(failure).collect();
    Operand { failures, ..Operand::new(new_null_array(&DataType::Boolean, len), Type::Bool) }.inherit(args)
}

/// The text of the expression that has failed, if this is the site of an error that was caught and raised again.
pub(crate) fn description(call: &Expr) -> Option<&str> {
    match &call.kind {
        ExprKind::Call(Function::Raise, args) if let ExprKind::Literal(Value::Text(text)) = &args[0].kind => Some(text),
        _ => None,
    }
}
