//! The syntax of arrays and JSON: constructors, subscripts, `ANY` and `ALL`, and the functions that yield their items as rows.

use freshet_plan::{AggregateFunction, Declared, Element, Expr, Op, SortKey, Type, Value};
use freshet_scalar::{self as scalar, binary, nested, resolve};
use sqlparser::ast::{self, AccessExpr, Subscript};

use super::expr::{is_row, row_fields};
use super::first_use::Taken;
use super::function::Call;
use super::parameter::{of_any_size, parameter_index};
use super::table_function::series_order;
use super::{Binder, Clause, Query};
use crate::error::refuse;
use crate::rel::exprs::{self, as_literal, ascending, bigint, coalesce, if_else, integer, is_null, null, text};
use crate::rel::{Rel, Var};
use crate::syntax::identifier;
use crate::{Condition, Error, Result};

/// A set-returning function, rewritten as an array that has one item for each of its rows.
pub struct RowSource {
    pub array: Expr,
    shape: Shape,
}

/// How an item of a [`RowSource`]'s array becomes a row.
#[derive(Clone, Copy)]
enum Shape {
    /// The item is the row's one column, which is named after the function.
    Item,
    /// The item is an array in text form, with the groups that a regular expression captured.
    Groups,
    /// The item is JSON, and becomes the column `value`.
    Element { as_text: bool },
    /// The item is a JSON array of two elements, which become the columns `key` and `value`.
    Member { as_text: bool },
}

impl RowSource {
    pub fn of_items(array: Expr) -> Self {
        Self { array, shape: Shape::Item }
    }

    /// The columns of an item's row, each with its name if it has one of its own.
    pub fn columns(&self, item: Expr) -> Result<Vec<(Option<&'static str>, Expr)>> {
        Ok(match self.shape {
            Shape::Item => vec![(None, item)],
            Shape::Groups => vec![(None, scalar::cast(item, Type::Array(Element::Text))?)],
            Shape::Element { as_text: false } => vec![(Some("value"), item)],
            Shape::Element { as_text: true } => vec![(Some("value"), binary("#>>", item, text("{}"))?)],
            Shape::Member { as_text } => {
                let value = binary(if as_text { "->>" } else { "->" }, item.clone(), integer(1))?;
                vec![(Some("key"), binary("->>", item, integer(0))?), (Some("value"), value)]
            }
        })
    }
}

/// Arrays that are unnested side by side. The shorter ones are padded with NULLs.
pub struct Unnesting {
    /// The arrays, each with the variable for its current item.
    pub arrays: Vec<(Var, Expr)>,
    /// Counts the rows from 1.
    pub position: Var,
}

impl Unnesting {
    /// Repeats each row of `rel` for each position.
    pub fn apply(&self, rel: Rel) -> Result<Rel> {
        if let [(item, array)] = &self.arrays[..] {
            return Ok(rel.then(Op::Unnest(array.clone()), vec![*item, self.position]));
        }
        let lengths = self.arrays.iter().map(|(_, array)| resolve("cardinality", vec![array.clone()]));
        let longest = scalar::cast(resolve("greatest", lengths.collect::<scalar::Result<_>>()?)?, Type::Int8)?;
        let items = self
            .arrays
            .iter()
            .map(|(item, array)| Ok((*item, nested::subscript(array.clone(), self.position.expr())?)));
        let series = Op::Series { start: bigint(1), stop: longest, step: bigint(1) };
        Ok(rel.then(series, vec![self.position]).map(items.collect::<Result<_>>()?))
    }
}

impl Binder<'_> {
    /// Binds a set-returning function over an array, a string or a JSON value. `None` for any other function.
    pub(super) fn row_source(&mut self, name: &str, args: &[&ast::Expr]) -> Result<Option<RowSource>> {
        let (stem, as_text) = name.strip_suffix("_text").map_or((name, false), |stem| (stem, true));
        let (function, shape) = match (name, stem) {
            ("unnest", _) if let [array] = args => {
                let array = nested::plain(self.expr(array)?)?;
                let is_array = matches!(array.ty, Type::Array(_));
                Condition::UNDEFINED_FUNCTION
                    .unless(is_array, "unnest takes an array, and jsonb_array_elements takes JSON")?;
                return Ok(Some(RowSource::of_items(array)));
            }
            // No table is a partition.
            ("pg_partition_ancestors", _) => {
                return Ok(Some(RowSource::of_items(null(Type::Array(freshet_plan::Element::Oid)))));
            }
            ("string_to_table" | "regexp_split_to_table", _) => (name.replace("_table", "_array"), Shape::Item),
            ("generate_subscripts" | "json_object_keys" | "jsonb_object_keys", _) => {
                (format!("{name} rows"), Shape::Item)
            }
            ("regexp_matches", _) => (format!("{name} rows"), Shape::Groups),
            (_, "json_array_elements" | "jsonb_array_elements") => (format!("{stem} rows"), Shape::Element { as_text }),
            (_, "json_each" | "jsonb_each") => (format!("{stem} rows"), Shape::Member { as_text }),
            _ => return Ok(None),
        };
        let array = self.call(&function, args);
        let array = array.map_err(|error| Error { message: error.message.replace(&function, name), ..error })?;
        Ok(Some(RowSource { array, shape }))
    }

    /// Adds an array to those that the current level unnests, and gives the variable for its item.
    pub(super) fn unnest(&mut self, array: &Expr) -> Expr {
        let Type::Array(element) = array.ty else { unreachable!("a row source has an array") };
        if let Some(spelled) = self.context.spelled(array) {
            return super::padding::trimmed(self.unnest(&spelled));
        }
        let (item, position) = (self.context.var_from(element.ty(), [array]), self.context.var(Type::Int8));
        self.context.note_precision(item, false);
        let unnesting = self.level().unnesting.get_or_insert(Unnesting { arrays: Vec::new(), position });
        super::aggregate::register(&mut unnesting.arrays, item, array.clone())
    }

    /// The value of a set-returning function in the select list.
    pub(super) fn output_rows(&mut self, name: &str, source: &RowSource) -> Result<Expr> {
        refuse(self.level().clause != Clause::Output, "a function that yields rows, outside FROM and the select list")?;
        let in_from = |what: String| Error::unsupported(what).hint("Call the function in FROM.");
        let items = self.level().unnesting.iter().flat_map(|it| &it.arrays).map(|(item, _)| item.id).collect();
        if exprs::reads_any(&source.array, &items) {
            return Err(in_from("a function that yields rows, inside another".to_owned()));
        }
        let [(_, value)] = source
            .columns(self.unnest(&source.array))?
            .try_into()
            .map_err(|_| in_from(format!("{name} in a select list")))?;
        Ok(value)
    }

    /// `ARRAY(query)`, in the query's order.
    pub(super) fn array_of_query(&mut self, query: &ast::Query) -> Result<Expr> {
        let Query { rel, mut outputs, order, .. } = self.inner_query(query)?;
        Condition::SYNTAX.unless(outputs.len() == 1, "subquery must return only one column")?;
        let order = [order, self.yielding_order(&rel)?].concat();
        let call = super::aggregate::array_agg(nested::plain(outputs.remove(0))?, order)?;
        let empty = Expr::literal(Value::Bytes(Vec::new()), call.ty);
        let has_precision = self.context.share_precision(&call.arg);
        let array = coalesce(self.summarize(rel, vec![call])?.remove(0), empty);
        Ok(self.context.with_precision(array, has_precision))
    }

    /// The order in which the set-returning functions on top of a relation yield its rows: one input row after another.
    pub(super) fn yielding_order(&self, rel: &Rel) -> Result<Vec<SortKey>> {
        let own = match &rel.op {
            Op::Project(_) | Op::Filter(_) => return self.yielding_order(&rel.inputs[0]),
            Op::Unnest(_) => vec![ascending(rel.defines[1].expr())],
            Op::Series { .. } => series_order(rel.defines[0], &rel.op)?,
            _ => return Ok(Vec::new()),
        };
        let rows = rel.inputs[0].identifying_columns(self.context).into_iter().map(|var| ascending(var.expr()));
        Ok(rows.chain(own).collect())
    }

    /// `root[..]..`, where `root` may be a column that is named with its table.
    pub(super) fn subscripts(&mut self, root: &ast::Expr, mut chain: &[AccessExpr]) -> Result<Expr> {
        let mut names: Vec<ast::Ident> =
            if let ast::Expr::Identifier(name) = root { vec![name.clone()] } else { Vec::new() };
        while let ([_, ..], [AccessExpr::Dot(ast::Expr::Identifier(name)), rest @ ..]) = (&names[..], chain) {
            names.push(name.clone());
            chain = rest;
        }
        // One item of an `array_agg` needs neither the array nor, in an append-only table, the other values.
        if let (Some(call), [AccessExpr::Subscript(Subscript::Index { index })]) = (Call::array_agg(root), chain)
            && let Some(Value::Int(position @ 1..)) = super::literal(index).ok().as_ref().and_then(as_literal)
            && let Ok(skipped) = u32::try_from(position - 1)
        {
            let item = self.ordered_aggregate(&call, |order| AggregateFunction::Nth { skipped, order })?;
            nested::array_type(nested::plain(item.clone())?.ty)?;
            return Ok(item);
        }
        let mut value =
            if names.len() > 1 { self.expr(&ast::Expr::CompoundIdentifier(names))? } else { self.expr(root)? };
        refuse(chain.len() > 1 && value.ty != Type::Jsonb, "a second dimension of an array")?;
        for access in chain {
            value = match access {
                AccessExpr::Subscript(Subscript::Index { index }) => {
                    nested::subscript(value, self.expr_near(index, Type::Int4)?)?
                }
                AccessExpr::Subscript(Subscript::Slice { lower_bound, upper_bound, stride: None }) => {
                    let mut bound = |bound: &Option<ast::Expr>| {
                        bound.as_ref().map(|bound| self.expr_near(bound, Type::Int4)).transpose()
                    };
                    nested::slice(value, bound(lower_bound)?, bound(upper_bound)?)?
                }
                // The two fields of what `information_schema._pg_expandarray` yields.
                AccessExpr::Dot(ast::Expr::Identifier(field))
                    if let (Some(at), Type::Array(Element::Int4)) =
                        (["x", "n"].iter().position(|name| *name == identifier(field)), value.ty) =>
                {
                    nested::subscript(value, integer(at as i32 + 1))?
                }
                _ => return Err(Error::unsupported(format_args!("the selection {access} from a value"))),
            };
            value = self.charge(value)?;
        }
        Ok(value)
    }

    /// `left op ANY (array)` and `left op ALL (array)`.
    pub(super) fn over_array(
        &mut self,
        left: &ast::Expr,
        op: &impl ToString,
        array: &ast::Expr,
        all: bool,
    ) -> Result<Expr> {
        let (value, op) = (self.expr(left)?, op.to_string());
        // Each item of `ARRAY['2027-01-04', ..]` can still take the type of the value.
        let (list, items) = if let ast::Expr::Array(listed) = array {
            (
                null(Type::Text),
                Some(listed.elem.iter().map(|item| self.expr_near(item, value.ty)).collect::<Result<_>>()?),
            )
        } else {
            let ty = nested::plain(value.clone())?.ty.array().unwrap_or(Type::Text);
            let mut list = self.expr_near(array, ty)?;
            // Otherwise its items are read one by one, and a trial would not see that it is an array.
            if parameter_index(array).is_some_and(|index| self.context.is_on_trial(index)) {
                list = freshet_scalar::cast(list, ty)?;
            }
            (list.clone(), nested::listed_items(&list)?)
        };
        if let Type::Array(element) = list.ty {
            self.infer(left, element.ty());
            let kind = self.context.declared(&list).filter(|it| !matches!(it, Declared::Varchar(_)));
            let taken =
                if element.ty() == Type::Text { Taken::As(kind) } else { Taken::Converted(of_any_size(element.ty())) };
            self.context.note_taken(&value, taken);
        }
        let is_ordering = matches!(op.as_str(), "<" | "<=" | ">" | ">=");
        crate::error::refuse(
            is_ordering && [&value, &list].iter().any(|it| self.context.labels_of(it).is_some()),
            "ordering an enum against an array",
        )?;
        // Without items, only the array's type tells what the value must be.
        let Some(mut items) = items.filter(|items: &Vec<Expr>| !items.is_empty() || list.ty == Type::Text) else {
            return Ok(nested::quantified(value, &op, list, all)?);
        };
        if matches!(array, ast::Expr::Array(_)) {
            self.context.trim_alike(&mut items);
            self.context.unpad_alike(&value, &mut items);
        }
        // An array of nothing but bare constants is one of `text`.
        let is_of_text = matches!(array, ast::Expr::Array(_)) && items.iter().all(|item| as_literal(item).is_some());
        let value = if is_of_text { self.context.redeclared(value, None) } else { value };
        if !matches!((op.as_str(), all), ("=", false) | ("<>", true)) {
            self.context.budget.spend(items.len() * exprs::size(&value))?;
        }
        Ok(nested::quantified_over(value, &op, items, all)?)
    }

    /// A row as a JSON object, or `None` if the expression is not a row.
    pub(super) fn row_as_json(&mut self, written: &ast::Expr) -> Result<Option<Expr>> {
        if let Some(table) = self.table_named(written) {
            let fields =
                self.wildcard(Some(&table))?.into_iter().map(|(name, field)| (name, self.context.printed(field)));
            let row = nested::row_to_json(fields.collect())?;
            return Ok(Some(match self.row_marker(&table) {
                Some(marker) => if_else(is_null(marker), null(Type::Json), row),
                None => row,
            }));
        }
        if !is_row(written) {
            return Ok(None);
        }
        let fields =
            (1..).zip(row_fields(written)).map(|(number, field)| Ok((format!("f{number}"), self.printed(field)?)));
        Ok(Some(nested::row_to_json(fields.collect::<Result<_>>()?)?))
    }

    /// An argument of a function that makes JSON, which may be a whole row.
    pub(super) fn json_argument(&mut self, written: &ast::Expr) -> Result<Expr> {
        self.row_as_json(written)?.map_or_else(|| self.printed(written), Ok)
    }

    pub(super) fn printed(&mut self, written: &ast::Expr) -> Result<Expr> {
        self.expr(written).map(|value| self.context.printed(value))
    }

    /// The columns that `jsonb_to_record` and related functions read from an object, as the alias lists them.
    pub(super) fn record_columns(object: &Expr, alias: Option<&ast::TableAlias>) -> Result<Vec<Expr>> {
        let missing =
            || Condition::SYNTAX.error("a column definition list is required for functions returning \"record\"");
        let columns = alias.map(|alias| &alias.columns).filter(|columns| !columns.is_empty()).ok_or_else(missing)?;
        // This call raises an error for any JSON value but an object.
        let object = resolve("json record", vec![object.clone()])?;
        let column = |column: &ast::TableAliasColumnDef| {
            let (name, written) = (text(identifier(&column.name)), column.data_type.as_ref().ok_or_else(missing)?);
            let as_text = binary("->>", object.clone(), name.clone())?;
            match super::data_type(written)? {
                Type::Array(_) => {
                    Err(Error::unsupported("an array in a record's columns").hint("Declare it as jsonb."))
                }
                ty @ (Type::Json | Type::Jsonb) => {
                    Ok(if_else(is_null(as_text), null(ty), scalar::cast(binary("->", object.clone(), name)?, ty)?))
                }
                _ => super::literal::cast(as_text, written),
            }
        };
        columns.iter().map(column).collect()
    }
}
