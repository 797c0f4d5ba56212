//! `ENUM ('a', 'b')`, the type of a column that follows an enum of PostgreSQL.
//!
//! Its values are texts, so equality, grouping and printing need nothing. Wherever their order matters, the binder takes
//! their *ranks* instead, which are their labels' positions. A text that is no label has no rank, and that is an error.

use freshet_plan::{Comparison, Declared, Element, Expr, ExprKind, Function, Type};
use sqlparser::ast::{DataType, EnumMember};

use crate::rel::Context;
use crate::rel::exprs::{args, text};

const RANK: &str = "enum rank";
pub(super) const LABEL: &str = "enum label";

/// The labels, if this is such a type or an array of it.
pub fn labels(written: &DataType) -> Option<Vec<String>> {
    let DataType::Enum(members, None) = super::literal::item_type(written).unwrap_or(written) else { return None };
    members.iter().map(|member| if let EnumMember::Name(label) = member { Some(label.clone()) } else { None }).collect()
}

/// FNV-1a, which stays the same in every release. No text has the byte that ends a label.
pub fn hash(labels: &[String]) -> u64 {
    let bytes = labels.iter().flat_map(|label| label.bytes().chain([0xff]));
    bytes.fold(0xcbf2_9ce4_8422_2325, |hash, byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3))
}

/// The value and the array of labels, if the expression is a rank.
pub(super) fn unranked(expr: &Expr) -> Option<&[Expr; 2]> {
    let is_rank = matches!(&expr.kind, ExprKind::Call(Function::Named(name), _) if name == RANK);
    args(expr).try_into().ok().filter(|_| is_rank)
}

/// The value with this rank.
pub(super) fn labelled(rank: Expr, labels: Expr) -> Expr {
    let ty = if rank.ty == Type::Int4 { Type::Text } else { Type::Array(Element::Text) };
    Expr::call(Function::Named(LABEL.to_owned()), vec![rank, labels], ty)
}

fn as_array(labels: &[String]) -> Option<Expr> {
    freshet_scalar::nested::array(labels.iter().map(text).collect()).ok().map(freshet_scalar::fold)
}

impl Context<'_> {
    /// The array of labels, if the value is an enum's, or an array of such values.
    pub(super) fn labels_of(&self, value: &Expr) -> Option<Expr> {
        let Declared::Enum(hash) = self.declared(value)? else { return None };
        as_array(self.catalog.enums.get(&hash)?)
    }

    /// The type that has this array of labels.
    pub(super) fn enum_with(&self, array: &Expr) -> Option<Declared> {
        let found = self.catalog.enums.iter().find(|(_, labels)| as_array(labels).as_ref() == Some(array));
        found.map(|(hash, _)| Declared::Enum(*hash))
    }

    /// If one of the values is an enum's, replaces all with their ranks, and returns the array of labels.
    pub(super) fn rank_all(&self, values: &mut [Expr]) -> Option<Expr> {
        let labels = values.iter().find_map(|value| self.labels_of(value))?;
        for value in values {
            let ty = if value.ty == Type::Text { Type::Int4 } else { Type::Array(Element::Int4) };
            *value = Expr::call(Function::Named(RANK.to_owned()), vec![value.clone(), labels.clone()], ty);
        }
        Some(labels)
    }

    /// What the value is ordered by.
    pub(super) fn ranked(&self, mut value: Expr) -> Expr {
        self.rank_all(std::slice::from_mut(&mut value));
        value
    }

    /// Makes a comparison, `greatest` or `least` go by the ranks of its operands, if they have any.
    pub(super) fn rank_operands(&self, expr: &mut Expr) {
        match &mut expr.kind {
            _ if self.catalog.enums.is_empty() => {}
            ExprKind::Call(Function::Compare(Comparison::Eq | Comparison::NotEq), _) => {}
            ExprKind::Call(Function::Compare(_), sides) => _ = self.rank_all(sides),
            ExprKind::Call(Function::Named(name), values) if name == "greatest" || name == "least" => {
                if let Some(labels) = self.rank_all(values) {
                    let ty = values[0].ty;
                    *expr = labelled(Expr { ty, ..expr.clone() }, labels);
                }
            }
            _ => {}
        }
    }
}
