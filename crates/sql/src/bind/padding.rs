//! `char(n)`, whose trailing spaces mean nothing.
//!
//! Its values are texts from which those spaces have been removed: when they enter such a column, when they are cast to
//! the type, and when a constant or a `varchar` takes the type from its context. The same goes for the items of an array.
//! The few functions that see those spaces in PostgreSQL get the text padded to its declared length again.
//!
//! If a variable's values have several lengths, as those of `coalesce(c, 'n/a')` do, it has a *spelling*: a second variable
//! that has the same values with their spaces. Nothing compares or groups by that one, and the optimizer removes it
//! unless it is printed. A table or a materialized view stores it in a column without a name.

use freshet_plan::{
    AggregateCall, AggregateFunction, Declared, Element, Expr, ExprKind, Function, Relation, Table, Type, Value,
    WindowCall,
};
use freshet_scalar::{nested, resolve};
use sqlparser::ast::{CharacterLength, DataType};

use super::Query;
use super::first_use::Taken;
use super::precision::has_fixed_scale;
use crate::rel::exprs::{self, aggregate, args, as_literal, if_else, integer, is_null, not, null, same};
use crate::rel::{Context, Ids, Rel, Var};
use crate::syntax::builtin_name;

/// The function that removes the spaces. Its result counts as a `char(n)`.
const UNPADDED: &str = "unpadded";

/// The function that cuts a text to the length of a `name`. Its result counts as one.
const AS_NAME: &str = "as name";

/// The functions whose result is one of their arguments, or is made of their items.
const PICKING: &[&str] = &[
    "array",
    "array item",
    "array slice",
    "array_cat",
    "array_cat or either",
    "array_replace",
    "greatest",
    "least",
    "nullif",
];
/// The functions that compare their arguments, or the items of those.
const COMPARING: &[&str] = &["array any", "array contains", "array overlaps"];
/// The functions that match a pattern, and so see a `char(n)` with its padding.
const MATCHING: &[&str] = &["like", "ilike", "~", "~*"];

pub fn declared(written: &DataType) -> Option<Declared> {
    let count = |length: &CharacterLength| match length {
        CharacterLength::IntegerLength { length, .. } => u32::try_from(*length).ok(),
        CharacterLength::Max => None,
    };
    match super::literal::item_type(written).unwrap_or(written) {
        DataType::Timestamp(Some(places @ ..=6), _) | DataType::Time(Some(places @ ..=6), _) => {
            Some(Declared::Places(*places as u8))
        }
        DataType::Custom(name, _) if builtin_name(name) == "bpchar" => Some(Declared::Char(None)),
        DataType::Custom(name, _) if matches!(builtin_name(name).as_str(), "name" | "_name") => Some(Declared::Name),
        DataType::Char(length) | DataType::Character(length) => {
            Some(Declared::Char(length.as_ref().map_or(Some(1), count)))
        }
        DataType::Varchar(length) | DataType::CharacterVarying(length) | DataType::CharVarying(length) => {
            Some(Declared::Varchar(length.as_ref().and_then(count)))
        }
        other => super::enums::labels(other).map(|labels| Declared::Enum(super::enums::hash(&labels))),
    }
}

pub(super) fn trimmed(value: Expr) -> Expr {
    let ty = value.ty;
    Expr::call(Function::Named(UNPADDED.to_owned()), vec![value], ty)
}

pub(super) fn as_name(value: Expr) -> Expr {
    let ty = value.ty;
    Expr::call(Function::Named(AS_NAME.to_owned()), vec![value], ty)
}

/// Calls one of the functions that take a value and its declared length or places.
pub(super) fn sized(function: &str, value: Expr, size: u32) -> Expr {
    let ty = value.ty;
    Expr::call(Function::Named(function.to_owned()), vec![value, integer(size.try_into().unwrap_or(i32::MAX))], ty)
}

fn padded(declared: Option<Declared>, value: Expr) -> Expr {
    if let Some(Declared::Char(Some(length))) = declared { sized("padded", value, length) } else { value }
}

/// A literal that has this type, and does not take one from its context.
pub(super) fn constant(literal: Expr, declared: Option<Declared>) -> Expr {
    match declared {
        Some(Declared::Char(_)) => trimmed(with_own_length(retyped(literal))),
        Some(Declared::Varchar(_)) => retyped(retyped(literal)),
        Some(Declared::Name) => as_name(literal),
        _ => retyped(literal),
    }
}

/// A constant of the type `bpchar`, which has no length, is a `char(n)` of the length that it has itself.
pub(super) fn with_own_length(text: Expr) -> Expr {
    let constant = freshet_scalar::fold(text.clone());
    let (Some(Value::Text(value)), Type::Text) = (as_literal(&constant), text.ty) else {
        return without_length(text);
    };
    let length = integer(value.chars().count().try_into().unwrap_or(i32::MAX));
    Expr::call(Function::Named("left".to_owned()), vec![text, length], Type::Text)
}

/// Keeps a call of `left` that the user wrote from passing for a declared length.
pub(super) fn without_length(text: Expr) -> Expr {
    if cut_to(&text).is_some() { retyped(text) } else { text }
}

pub(super) fn retyped(value: Expr) -> Expr {
    let ty = value.ty;
    Expr::call(Function::Cast, vec![value], ty)
}

/// The arguments from which the expression takes its value.
fn picked(expr: &Expr) -> Vec<&Expr> {
    let mut picked: Vec<&Expr> = match &expr.kind {
        ExprKind::Call(Function::Case, branches) => {
            // In PostgreSQL, `ELSE` has the first say in the type.
            let (whens, otherwise) = branches.as_chunks::<2>();
            otherwise.iter().chain(whens.iter().map(|[_, value]| value)).collect()
        }
        ExprKind::Call(Function::Coalesce | Function::OrNull, args) => args.iter().collect(),
        ExprKind::Call(Function::Named(name), args) if PICKING.contains(&name.as_str()) => args.iter().collect(),
        _ => Vec::new(),
    };
    picked.retain(|arg| is_textual(arg.ty));
    picked
}

fn is_textual(ty: Type) -> bool {
    matches!(ty, Type::Text | Type::Array(Element::Text))
}

/// The length that a cast has cut a text to.
fn cut_to(text: &Expr) -> Option<u32> {
    let ExprKind::Call(Function::Named(name), args) = &text.kind else { return None };
    match args.last().and_then(as_literal) {
        Some(Value::Int(length)) if name == "left" => u32::try_from(*length).ok(),
        _ => None,
    }
}

/// A `LIKE` such as `'ab%'` matches alike with and without the padding, and is cheaper without.
fn can_see_padding(function: &str, args: &[Expr]) -> bool {
    let Some(Value::Text(pattern)) = as_literal(&args[1]) else { return true };
    !function.ends_with("like") || !pattern.ends_with('%') || pattern.contains([' ', '_', '\\'])
}

/// Whether the expression is a cast to the type that its argument has.
fn is_retyped(expr: &Expr) -> bool {
    matches!(&expr.kind, ExprKind::Call(Function::Cast, args) if args[0].ty == expr.ty)
}

impl Context<'_> {
    pub fn declared(&self, expr: &Expr) -> Option<Declared> {
        match &expr.kind {
            _ if !is_textual(expr.ty) => None,
            ExprKind::Column(id) => self.declared.borrow().get(id).copied(),
            ExprKind::Call(Function::Named(name), args) if name == UNPADDED => Some(Declared::Char(cut_to(&args[0]))),
            ExprKind::Call(Function::Named(name), _) if name == AS_NAME => Some(Declared::Name),
            ExprKind::Call(Function::Named(name), args) if name == super::enums::LABEL => self.enum_with(&args[1]),
            // Its type is that in which it compares its first argument.
            ExprKind::Call(Function::Named(name), args) if name == "nullif" => self
                .common(args)
                .filter(|_| self.compare_padded(args) || self.declared(&args[0]) == Some(Declared::Name)),
            ExprKind::Call(Function::Cast, args) if is_retyped(&args[0]) => Some(Declared::Varchar(None)),
            _ => self.common(picked(expr)),
        }
    }

    /// The types of those values that have one. Bare constants have none yet.
    fn kinds<'e>(&self, values: impl IntoIterator<Item = &'e Expr>) -> impl Iterator<Item = Option<Declared>> {
        let typed = values.into_iter().filter(|value| is_textual(value.ty) && as_literal(value).is_none());
        typed.map(|value| self.declared(value))
    }

    /// The common type of these values. As in PostgreSQL it is the first one's, even if a later one is a `text`.
    fn common<'e>(&self, values: impl IntoIterator<Item = &'e Expr>) -> Option<Declared> {
        self.kinds(values).reduce(|first, later| first.and(later.filter(|it| *it == Declared::Name)).or(first))?
    }

    /// Whether these values are compared as `char(n)`, which they are if one has that type and none is a `text` or a `name`.
    fn compare_padded(&self, values: &[Expr]) -> bool {
        self.kinds(values).any(|kind| kind.is_some_and(|it| it.is_padded()))
            && self.kinds(values).all(|kind| kind.is_some_and(|it| it != Declared::Name))
    }

    /// As [`Self::declared`], but a `char(n)` has a length only if all values that it can have are of that length.
    pub fn declared_exactly(&self, expr: &Expr) -> Option<Declared> {
        self.declared(expr).map(|declared| self.exactly(declared, [expr]))
    }

    fn exactly<'e>(&self, declared: Declared, values: impl IntoIterator<Item = &'e Expr>) -> Declared {
        let Declared::Char(Some(length)) = declared else { return declared };
        let mut unvisited = Vec::from_iter(values.into_iter().filter(|value| is_textual(value.ty)));
        while let Some(value) = unvisited.pop() {
            let is_exact = match (as_literal(value), picked(value)) {
                (Some(Value::Text(text)), _) => text.chars().count() >= length as usize,
                (Some(constant), _) => *constant == Value::Null,
                (None, parts) if parts.is_empty() => self.declared(value) == Some(declared),
                (None, parts) => {
                    // The second argument of `nullif` has a say in its type, but is never its value.
                    let is_nullif = matches!(&value.kind, ExprKind::Call(Function::Named(name), _) if name == "nullif");
                    unvisited.extend(parts.into_iter().take(if is_nullif { 1 } else { usize::MAX }));
                    true
                }
            };
            if !is_exact {
                return Declared::Char(None);
            }
        }
        declared
    }

    /// Gives a text the type `text` or `varchar`. One cast to its own type stands for the first, and two for the second.
    /// Constant folding removes them once all types are settled.
    pub(super) fn redeclared(&self, value: Expr, wanted: Option<Declared>) -> Expr {
        match (self.declared(&value), wanted) {
            (None, Some(Declared::Varchar(_))) if is_retyped(&value) && as_literal(&args(&value)[0]).is_some() => {
                retyped(value)
            }
            (Some(Declared::Name | Declared::Enum(_)), Some(Declared::Varchar(_))) => retyped(retyped(value)),
            // The casts would hide that `a` and `a::text` are one grouping key, and only matter beside a `char(n)`.
            (None | Some(Declared::Varchar(_)), _)
                if !self.asks_for_types.get() && !self.declared.borrow().values().any(Declared::is_padded) =>
            {
                value
            }
            (None | Some(Declared::Char(_)), Some(Declared::Varchar(_))) => retyped(retyped(value)),
            (Some(_), None) if is_retyped(&value) => self.redeclared(args(&value)[0].clone(), None),
            (Some(_), None) => retyped(value),
            _ => value,
        }
    }

    /// A variable for values of this type that are taken from `sources`, or are arrays or items of those.
    pub fn var_from<'e>(&self, ty: Type, sources: impl IntoIterator<Item = &'e Expr>) -> Var {
        let var = self.var(ty);
        let sources = Vec::from_iter(sources);
        self.note_precision(var, self.share_precision(sources.clone()));
        let declared = self.common(sources.clone()).filter(|_| is_textual(ty)).map(|it| self.exactly(it, sources));
        self.declared.borrow_mut().extend(declared.map(|declared| (var.id, declared)));
        var
    }

    pub(super) fn var_of_aggregate(&self, call: &AggregateCall) -> Var {
        self.note_precision(self.var_from(call.ty, self.picked_by(call)), false)
    }

    /// The value with its spaces, if it is a `char(n)` of several lengths and those are known.
    pub fn spelled(&self, value: &Expr) -> Option<Expr> {
        self.has_several_lengths(value).then(|| self.printed(value.clone())).filter(|spelled| spelled != value)
    }

    fn has_several_lengths(&self, value: &Expr) -> bool {
        self.declared_exactly(value) == Some(Declared::Char(None))
    }

    pub(super) fn spelling_of(&self, id: usize) -> Option<Var> {
        self.spellings.borrow().get(&id).copied()
    }

    /// Tells what is declared of a table's or a view's columns, for which these variables stand.
    pub(super) fn declare(&self, relation: Relation, vars: &[Var]) {
        if let Relation::Table(_) = relation {
            vars.iter().for_each(|var| _ = self.note_precision(*var, has_fixed_scale(var.ty)));
        }
        for (at, declared) in self.catalog.declared(relation) {
            match declared {
                Declared::SpellingOf(of) => _ = self.spellings.borrow_mut().insert(vars[*of].id, vars[*at]),
                _ => _ = self.declared.borrow_mut().insert(vars[*at].id, *declared),
            }
        }
    }

    /// Fills in the spellings in a row that is to be written to the table.
    pub(super) fn spell_row(&self, table: &Table, row: &mut [Expr]) {
        for at in 0..row.len() {
            if let Some(of) = table.spelled_by(at) {
                row[at] = self.printed(row[of].clone());
            }
        }
    }

    /// The variable whose spelling this one is.
    pub(super) fn spelled_by(&self, id: usize) -> Option<Var> {
        self.spellings.borrow().iter().find(|(_, it)| it.id == id).map(|(id, it)| Var { id: *id, ty: it.ty })
    }

    /// A new variable as the spelling of the one with this number. The caller defines it.
    pub(super) fn new_spelling(&self, id: usize, ty: Type) -> Var {
        *self.spellings.borrow_mut().entry(id).or_insert_with(|| self.var(ty))
    }

    /// As [`Self::name`], for columns that the query may go on to print.
    pub(super) fn name_spelled(&self, rel: &mut Rel, exprs: Vec<Expr>) -> Vec<Var> {
        let spelled: Vec<_> = exprs.iter().map(|expr| self.spelled(expr)).collect();
        let vars = self.name(rel, exprs);
        let new = vars.iter().zip(spelled).filter(|(var, _)| self.spelling_of(var.id).is_none());
        let columns = new.filter_map(|(var, spelled)| spelled.map(|it| (self.new_spelling(var.id, var.ty), it)));
        let columns = columns.collect();
        rel.update(|rel| rel.map(columns));
        vars
    }

    /// Adds to the branches of a union the spellings of its variables, and returns all that it then defines.
    pub(super) fn spell_branches(&self, vars: &[Var], branches: &mut [Query]) -> Vec<Var> {
        let mut defines = vars.to_vec();
        for (at, var) in vars.iter().enumerate().filter(|(_, var)| self.has_several_lengths(&var.expr())) {
            defines.push(self.new_spelling(var.id, var.ty));
            for branch in branches.iter_mut() {
                branch.outputs.push(self.printed(branch.outputs[at].clone()));
            }
        }
        defines
    }

    /// The calls that define the spellings of these grouping columns. As in PostgreSQL, any row's will do.
    pub(super) fn spell_group(&self, group: &[(Var, Expr)]) -> Vec<(Var, AggregateCall)> {
        let call = |(var, expr): &(Var, Expr)| {
            let call = aggregate(AggregateFunction::Min, self.spelled(expr)?);
            Some((self.new_spelling(var.id, var.ty), call))
        };
        group.iter().filter_map(call).collect()
    }

    /// The call whose result is the spelling of this one's, if that needs one.
    pub(super) fn spelled_call(&self, call: &AggregateCall) -> Option<AggregateCall> {
        let arg = self.picked_by(call).filter(|_| is_textual(call.ty))?;
        let (spelled, mut call) = (self.spelled(arg)?, call.clone());
        // With `DISTINCT`, the order must be by the argument itself.
        let is_distinct = call.distinct;
        call.exprs_mut().filter(|expr| is_distinct && *expr == arg).for_each(|expr| expr.clone_from(&spelled));
        Some(AggregateCall { arg: Some(spelled), ..call })
    }

    /// As [`Self::spelled_call`], for the window function that defines this variable.
    pub(super) fn spelled_window(&self, var: Var, call: &WindowCall) -> Option<WindowCall> {
        let mut spelled = self.has_several_lengths(&var.expr()).then(|| call.clone())?;
        match &mut spelled {
            WindowCall::Aggregate(call, _) => *call = self.spelled_call(call)?,
            WindowCall::Shift { arg, default, .. } => {
                (*arg, *default) = (self.printed(arg.clone()), self.printed(default.clone()))
            }
            WindowCall::FirstValue(arg, _) | WindowCall::LastValue(arg, _) | WindowCall::NthValue(arg, ..) => {
                *arg = self.printed(arg.clone())
            }
            _ => {}
        }
        (spelled != *call).then_some(spelled)
    }

    /// The argument of an aggregate that yields one of its values, or an array of them. The least `varchar` is a `text`.
    fn picked_by<'e>(&self, call: &'e AggregateCall) -> Option<&'e Expr> {
        call.arg.as_ref().filter(|arg| match call.function {
            AggregateFunction::Min | AggregateFunction::Max => {
                !matches!(self.declared(arg), Some(Declared::Varchar(_) | Declared::Name))
            }
            AggregateFunction::StringAgg { .. } => false,
            _ => true,
        })
    }

    pub(super) fn var_of_window(&self, call: &WindowCall, ty: Type) -> Var {
        let var = match call {
            WindowCall::Aggregate(call, _) => self.var_from(ty, self.picked_by(call)),
            WindowCall::Shift { arg, default, .. } => self.var_from(ty, [arg, default]),
            WindowCall::FirstValue(arg, _) | WindowCall::LastValue(arg, _) | WindowCall::NthValue(arg, ..) => {
                self.var_from(ty, [arg])
            }
            _ => self.var(ty),
        };
        self.note_precision(var, false)
    }

    /// Converts values to their common type, if that is `char(n)` or `name`.
    pub(super) fn trim_alike(&self, values: &mut [Expr]) {
        let common = self.common(&*values);
        for value in values.iter_mut().filter(|value| is_textual(value.ty)) {
            self.note_taken(value, Taken::As(common));
            match (common, self.declared(value), as_literal(value)) {
                (Some(Declared::Char(_)), Some(Declared::Char(_)), _) => {}
                (Some(Declared::Name), Some(Declared::Name), _) => {}
                (Some(Declared::Char(_)), _, Some(it)) if freshet_scalar::unpadded(it.clone(), value.ty) == *it => {}
                (Some(Declared::Char(_)), ..) => *value = trimmed(retyped(value.clone())),
                (Some(Declared::Name), ..) => *value = as_name(value.clone()),
                _ => {}
            }
        }
    }

    /// Gives an array's items their common type, if that is `text` or `varchar` and a `char(n)` is among them or is
    /// compared with them. Otherwise each comparison would decide for itself whether trailing spaces count.
    pub(super) fn unpad_alike(&self, value: &Expr, items: &mut [Expr]) {
        let has_padded = self.kinds(items.iter().chain([value])).any(|kind| kind.is_some_and(|it| it.is_padded()));
        let (common, has_type) = (self.common(&*items), self.kinds(&*items).next().is_some());
        if has_padded && has_type && matches!(common, None | Some(Declared::Varchar(_))) {
            for item in items.iter_mut().filter(|item| item.ty == Type::Text) {
                let is_bare = as_literal(item).is_some();
                *item = if is_bare { constant(item.clone(), common) } else { self.redeclared(item.clone(), common) };
            }
        }
    }

    /// Takes the items out of an `IN` list that must be compared one by one. Those are all but its constants, if a
    /// `char(n)` is among the values, since each pair then decides for itself whether trailing spaces count.
    /// A constant reads only the `fixed` columns.
    pub(super) fn take_unlisted(&self, value: &Expr, items: &mut Vec<Expr>, fixed: &Ids) -> Vec<Expr> {
        let is_padded = |value: &Expr| self.declared(value).is_some_and(|declared| declared.is_padded());
        let has_padded = is_padded(value) || items.iter().any(is_padded);
        items.extract_if(.., |item| has_padded && !exprs::reads_only(item, fixed)).collect()
    }

    /// Gives the constants of an `IN` list their common type with the value that is looked for, if there are several.
    pub(super) fn convert_listed(&self, value: &Expr, items: &mut [Expr], fixed: &Ids) {
        let is_constant = |item: &Expr| item.ty == Type::Text && exprs::reads_only(item, fixed);
        if items.iter().filter(|item| is_constant(item)).count() < 2 {
            return;
        }
        let wanted = self.common([value].into_iter().chain(items.iter().filter(|item| is_constant(item))));
        items.iter().for_each(|item| self.note_taken(item, Taken::As(wanted)));
        for item in items.iter_mut().filter(|item| is_constant(item) && as_literal(item).is_none()) {
            *item = match wanted {
                Some(Declared::Char(_)) => trimmed(item.clone()),
                Some(Declared::Name) => as_name(item.clone()),
                _ => self.redeclared(item.clone(), None),
            };
        }
    }

    /// Converts values to the type in which they are compared, if that is `char(n)` or `name`.
    fn trim_compared(&self, values: &mut [Expr]) {
        if self.compare_padded(values) {
            values.iter_mut().for_each(|value| self.trim(value));
        } else if self.common(&*values) == Some(Declared::Name) {
            values.iter().for_each(|value| self.note_taken(value, Taken::As(Some(Declared::Name))));
            for Expr { kind, ty } in values.iter_mut().filter(|value| is_textual(value.ty)) {
                if let ExprKind::Literal(value) = kind {
                    *value = freshet_scalar::as_name(std::mem::replace(value, Value::Null), *ty);
                }
            }
        }
    }

    /// The value as PostgreSQL prints it, which for a `char(n)` is with its padding.
    pub(super) fn printed(&self, value: Expr) -> Expr {
        let declared = self.declared_exactly(&value);
        if declared != Some(Declared::Char(None)) {
            return padded(declared, value);
        }
        // Its values have several lengths, so each is padded where it comes from.
        let printed = |args: &[Expr]| args.iter().map(|arg| self.printed(arg.clone())).collect::<Vec<_>>();
        match &value.kind {
            ExprKind::Column(id) if let Some(spelling) = self.spelling_of(*id) => {
                // In a grouping set that leaves the value out, its spelling is still there.
                if_else(not(same(trimmed(spelling.expr()), value.clone())), value, spelling.expr())
            }
            ExprKind::Call(Function::Named(name), args) => match name.as_str() {
                // A cast to `bpchar` keeps the spaces that its operand has.
                UNPADDED => self.printed(args[0].clone()),
                "nullif" => if_else(is_null(value.clone()), null(value.ty), self.printed(args[0].clone())),
                "greatest" | "least" => {
                    let pick = || {
                        let position = resolve("array_position", vec![nested::array(args.clone())?, value.clone()])?;
                        nested::subscript(nested::array(printed(args))?, position)
                    };
                    pick().unwrap_or(value)
                }
                "array_replace" if let Some(length @ Declared::Char(Some(_))) = self.declared_exactly(&args[0]) => {
                    let old = padded(Some(length), args[1].clone());
                    let args = vec![self.printed(args[0].clone()), old, self.printed(args[2].clone())];
                    Expr::call(Function::Named(name.clone()), args, value.ty)
                }
                "array_replace" => value,
                _ => Expr::call(Function::Named(name.clone()), printed(args), value.ty),
            },
            ExprKind::Call(function, args) => Expr::call(function.clone(), printed(args), value.ty),
            _ => value,
        }
    }

    fn trim(&self, expr: &mut Expr) {
        self.note_taken(expr, Taken::As(Some(Declared::Char(None))));
        if let ExprKind::Literal(value) = &mut expr.kind {
            *value = freshet_scalar::unpadded(std::mem::replace(value, Value::Null), expr.ty);
        } else if matches!(self.declared(expr), Some(Declared::Varchar(_))) {
            *expr = trimmed(expr.clone());
        }
    }

    /// Trims what the expression compares a `char(n)` with, or yields in its place.
    pub(super) fn trim_operands(&self, expr: &mut Expr) {
        use Function::{And, Case, Coalesce, Compare, In, IsNotDistinctFrom, Named, Not, Or};
        self.rank_operands(expr);
        let ExprKind::Call(function, args) = &mut expr.kind else { return };
        match function {
            Compare(_) | In | IsNotDistinctFrom => self.trim_compared(args),
            Named(name) if MATCHING.contains(&name.as_str()) && args.len() == 2 && can_see_padding(name, args) => {
                args[0] = self.printed(args[0].clone())
            }
            // `array_position` is the first item of `array_positions`.
            Named(name) if name == "array item" && expr.ty == Type::Int4 => self.trim_operands(&mut args[0]),
            Named(name) if name == "nullif" && self.compare_padded(args) => {
                // The first argument is also the result, and a constant's spaces can still be printed there.
                if as_literal(&args[0]).is_some() {
                    self.note_taken(&args[0], Taken::As(Some(Declared::Char(None))));
                    args[0] = trimmed(retyped(args[0].clone()));
                }
                self.trim_compared(args)
            }
            Named(name) if name == "nullif" => self.trim_compared(args),
            Named(name) if name == "array_positions" => self.trim_alike(args),
            Named(name) if COMPARING.contains(&name.as_str()) => self.trim_compared(args),
            Named(name) if PICKING.contains(&name.as_str()) => self.trim_alike(args),
            And | Or | Not | Case | Coalesce => {
                // A concatenation of arrays is the first argument of a `coalesce`, which stands for its NULL cases.
                let is_cat = |arg: &Expr| matches!(&arg.kind, ExprKind::Call(Named(name), _) if name == "array_cat");
                args.iter_mut()
                    .filter(|arg| arg.ty == Type::Bool || is_cat(arg))
                    .for_each(|arg| self.trim_operands(arg));
                let otherwise = if *function == Case { args.len() % 2 } else { 0 };
                args.rotate_right(otherwise);
                self.trim_alike(args);
                args.rotate_left(otherwise);
            }
            _ => {}
        }
    }
}
