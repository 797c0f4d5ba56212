//! `char(n)`, whose trailing spaces mean nothing.
//!
//! Its values are texts from which those spaces have been removed: when they enter such a column, when they are cast to
//! the type, and when they are constants that such a column is compared with.

use freshet_plan::{Expr, ExprKind, Function, Op, Value};
use sqlparser::ast::DataType;

use crate::Result;
use crate::rel::{Context, Rel};
use crate::syntax::builtin_name;

pub fn is_padded(written: &DataType) -> bool {
    match written {
        DataType::Custom(name, _) => builtin_name(name) == "bpchar",
        other => matches!(other, DataType::Char(_) | DataType::Character(_)),
    }
}

pub(super) fn trimmed(text: Expr) -> Result<Expr> {
    Ok(freshet_scalar::resolve("rtrim", vec![text])?)
}

impl Context<'_> {
    /// Whether the expression is a column of the type `char(n)`.
    pub fn is_padded(&self, expr: &Expr) -> bool {
        expr.as_column().is_some_and(|id| self.padded.borrow().contains(&id))
    }

    /// Notes the columns of a query that are copies of such columns.
    pub fn note_padded_copies(&self, rel: &Rel) {
        if self.padded.borrow().is_empty() {
            return;
        }
        rel.inputs.iter().for_each(|input| self.note_padded_copies(input));
        let exprs = match &rel.op {
            Op::Project(exprs) => exprs,
            Op::Aggregate(aggregate) => &aggregate.group,
            _ => return,
        };
        for (var, _) in rel.defines.iter().zip(exprs).filter(|(_, expr)| self.is_padded(expr)) {
            self.padded.borrow_mut().insert(var.id);
        }
    }

    /// Trims the constants that a condition compares such a column with.
    pub(super) fn trim_compared_constants(&self, condition: &mut Expr) {
        use Function::{And, Case, Compare, In, IsNotDistinctFrom, Not, Or};
        match &mut condition.kind {
            _ if self.padded.borrow().is_empty() => {}
            ExprKind::Call(And | Or | Not | Case, args) => {
                args.iter_mut().for_each(|arg| self.trim_compared_constants(arg))
            }
            ExprKind::Call(Compare(_) | In | IsNotDistinctFrom, args) if args.iter().any(|arg| self.is_padded(arg)) => {
                for arg in args {
                    if let ExprKind::Literal(Value::Text(text)) = &mut arg.kind {
                        text.truncate(text.trim_end_matches(' ').len());
                    }
                }
            }
            _ => {}
        }
    }
}
