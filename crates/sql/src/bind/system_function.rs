//! The functions that ask about the session and the system catalog.

use freshet_plan::{Element, Expr, Relation, Type, Value, View};
use freshet_scalar::oid::split_named_oid;
use freshet_scalar::text::quote_identifier;
use freshet_scalar::{self as scalar, nested};
use sqlparser::ast;

use super::system::{Object, look_up, or_refusal, text_by_oid, typed};
use super::{Binder, Clause, Parameters};
use crate::error::refuse;
use crate::rel::exprs::{as_literal, boolean, if_else, integer, is_not_null, is_null, null, text};
use crate::syntax::{Offsets, parse_name};
use crate::system::{self, Class, Kind};
use crate::{Assignment, Result};

/// The functions whose result is the same for any arguments: their names, the result as text, and its type. Most ask
/// about features that Freshet does not have.
const CONSTANTS: &[(&[&str], Option<&str>, Type)] = &[
    (&["current_database", "current_catalog", "pg_get_userbyid"], Some(system::NAME), Type::Text),
    (&["current_user", "current_role", "session_user", "user"], Some(system::NAME), Type::Text),
    (&["version"], Some(concat!("PostgreSQL 15.0 (Freshet ", env!("CARGO_PKG_VERSION"), ")")), Type::Text),
    (&["pg_encoding_to_char", "pg_client_encoding", "getdatabaseencoding"], Some("UTF8"), Type::Text),
    (&["pg_advisory_unlock_all", "pg_tablespace_location"], Some(""), Type::Text),
    (&["shobj_description"], None, Type::Text),
    (&["pg_get_triggerdef", "pg_get_ruledef", "pg_get_partkeydef"], None, Type::Text),
    (&["pg_get_serial_sequence", "pg_get_statisticsobjdef", "pg_get_statisticsobjdef_columns"], None, Type::Text),
    (&["pg_get_function_result", "pg_get_function_arguments", "pg_get_function_identity_arguments"], None, Type::Text),
    (&["pg_relation_size", "pg_table_size", "pg_indexes_size", "pg_total_relation_size"], None, Type::Int8),
    (&["pg_database_size", "pg_stat_get_numscans"], None, Type::Int8),
    (&["acldefault"], Some("{}"), Type::Array(Element::Text)),
    (&["pg_my_temp_schema"], Some("0"), Type::Oid),
    (&["pg_is_in_recovery", "pg_relation_is_publishable", "pg_is_other_temp_schema"], Some("f"), Type::Bool),
    (&["pg_char_to_encoding"], Some("6"), Type::Int4),
    (&["pg_get_functiondef", "pg_get_function_sqlbody"], None, Type::Text),
    (&["has_schema_privilege", "has_database_privilege", "pg_has_role"], Some("t"), Type::Bool),
];

impl<'a> Binder<'a> {
    /// Binds a function that asks about the session or the system catalog. `None` for any other function.
    pub(super) fn system_function(&mut self, name: &str, args: &[&ast::Expr]) -> Result<Option<Expr>> {
        if let Some((_, value, ty)) = CONSTANTS.iter().find(|(names, ..)| names.contains(&name)) {
            for arg in args.iter() {
                self.expr(arg)?;
            }
            let value = value.map_or(Ok(Value::Null), |text| scalar::parse(text, *ty))?;
            return Ok(Some(typed(Expr::literal(value, *ty))));
        }
        refuse(matches!(name, "nextval" | "currval" | "setval" | "lastval"), "a function of sequences")
            .map_err(|error| error.hint("Use an identity column, with RETURNING and ALTER COLUMN .. RESTART WITH."))?;
        Ok(Some(match (name, args) {
            (_, [given]) if let Some(object) = Object::named(name.strip_prefix("to_").unwrap_or(name)) => {
                let given = self.expr(given)?;
                self.named_object(object, given)?
            }
            ("pg_table_is_visible", [oid]) => {
                let (oid, classes) = (self.expr_near(oid, Type::Oid)?, self.classes(name)?);
                let hidden =
                    classes.iter().filter(|it| !self.is_first_found(&it.name)).map(|it| (it.oid, String::new()));
                if_else(is_null(oid.clone()), null(Type::Bool), is_null(text_by_oid(oid, hidden)?))
            }
            ("obj_description", [oid] | [oid, _]) | ("col_description", [oid, _]) => {
                let column = if name == "col_description" { self.expr_near(args[1], Type::Int4)? } else { integer(0) };
                let oid = scalar::coerce(self.expr_near(oid, Type::Oid)?, Type::Oid)?;
                let comments = system::comments(self.context.catalog, &self.classes(name)?);
                let texts = comments.into_iter().map(|it| (format!("{} {}", it.oid, it.column), it.text));
                look_up(scalar::resolve("concat", vec![oid, text(" "), column])?, texts)?
            }
            // An expression is kept as its SQL.
            ("pg_get_expr", [tree, _] | [tree, _, _]) => typed(scalar::coerce(self.expr(tree)?, Type::Text)?),
            ("current_schema", []) => {
                // A view's query is bound again without the search path, and must then mean the same.
                let path = self.context.environment.map(|it| it.settings.borrow().search_path()).unwrap_or_default();
                typed(text(self.context.catalog.searched(&path)[0]))
            }
            (_, [oid]) if name.starts_with("pg_") && name.ends_with("_is_visible") => {
                if_else(is_null(self.expr_near(oid, Type::Oid)?), null(Type::Bool), boolean(true))
            }
            ("current_schemas", [with_implicit]) => {
                let mut schemas = Vec::new();
                if self.is_true(with_implicit)? {
                    schemas.push("pg_catalog");
                }
                let path = self.environment(name)?.settings.borrow().search_path();
                schemas.extend(path.0.iter().map(String::as_str).filter(|it| self.context.catalog.has_schema(it)));
                scalar::cast(text(system::array_text(schemas)), Type::Array(Element::Text))?
            }
            ("current_setting", [setting, missing_is_null @ ..]) if missing_is_null.len() <= 1 => {
                let missing_is_null = missing_is_null.first().map_or(Ok(false), |arg| self.is_true(arg))?;
                self.current_setting(setting, missing_is_null)?
            }
            ("parse_ident", [qualified]) => {
                let Value::Text(qualified) = self.constant(qualified, Type::Text, "a name to parse")? else {
                    return Ok(Some(null(Type::Array(Element::Text))));
                };
                nested::array(parse_name(&qualified)?.into_iter().map(text).collect())?
            }
            ("set_config", [setting, value, is_local]) => self.set_config(setting, value, is_local)?,
            ("pg_get_viewdef", [view] | [view, _]) => {
                for pretty in args[1..].iter() {
                    self.expr_near(pretty, Type::Bool)?;
                }
                self.view_definition(view)?
            }
            ("pg_get_indexdef", [index] | [index, _, _]) => {
                let column = args.get(1).map_or(Ok(integer(0)), |column| self.expr_near(column, Type::Int4))?;
                let is_pretty = args.get(2).map_or(Ok(false), |pretty| self.is_true(pretty))?;
                self.index_definition(index, column, is_pretty)?
            }
            ("pg_get_constraintdef", [oid] | [oid, _]) => {
                for pretty in args[1..].iter() {
                    self.expr_near(pretty, Type::Bool)?;
                }
                let key =
                    |index: &Class| Some((index.constraint_oid()?, format!("PRIMARY KEY ({})", index.column_list())));
                let classes = self.classes(name)?;
                let checks =
                    system::checks(&classes).map(|(oid, (_, (_, check)))| (oid, format!("CHECK ({})", check.sql)));
                text_by_oid(self.expr_near(oid, Type::Oid)?, classes.iter().filter_map(key).chain(checks))?
            }
            ("has_table_privilege" | "has_any_column_privilege", [table, rights] | [_, table, rights])
            | ("has_column_privilege", [table, _, rights] | [_, table, _, rights]) => self.privilege(table, rights)?,
            ("information_schema._pg_expandarray", [_]) => {
                // The function's rows have the fields `x` and `n`. There are no row types, so an array of two stands in
                // for them.
                let source = self.row_source("unnest", args)?.expect("unnest yields rows");
                let item = self.output_rows(name, &source)?;
                let position = self.level().unnesting.as_ref().expect("it was just begun").position.expr();
                nested::array(vec![scalar::cast(item, Type::Int4)?, scalar::cast(position, Type::Int4)?])?
            }
            _ => return Ok(None),
        }))
    }

    fn is_true(&mut self, written: &ast::Expr) -> Result<bool> {
        Ok(self.constant(written, Type::Bool, "an option")? == Value::Bool(true))
    }

    fn current_setting(&mut self, setting: &ast::Expr, missing_is_null: bool) -> Result<Expr> {
        let setting = scalar::fold(scalar::coerce(self.expr(setting)?, Type::Text)?);
        let settings = self.environment("current_setting")?.settings.borrow();
        if let Some(Value::Text(name)) = as_literal(&setting) {
            return Ok(typed(match settings.get(name) {
                Err(_) if missing_is_null => null(Type::Text),
                found => text(found?.1),
            }));
        }
        let pairs = settings.all().map(|(name, value)| (name.to_lowercase(), value));
        let found = look_up(scalar::resolve("lower", vec![setting.clone()])?, pairs)?;
        or_refusal(found, setting, "a setting whose name is computed must be one that SHOW ALL lists")
    }

    /// Binds `set_config`. The setting changes while the statement is planned, so the call is accepted only where it
    /// would run exactly once.
    fn set_config(&mut self, setting: &ast::Expr, value: &ast::Expr, is_local: &ast::Expr) -> Result<Expr> {
        const REFUSAL: &str = "set_config, other than with constants in a SELECT without FROM,";
        let (setting, environment) = (scalar::fold(self.expr(setting)?), self.environment("set_config")?);
        let (value, is_local) = (self.constant(value, Type::Text, "the value of a setting")?, self.is_true(is_local)?);
        let name = match as_literal(&setting) {
            Some(Value::Text(name)) => name.clone(),
            Some(_) => return Ok(typed(null(Type::Text))),
            // pg_dump calls it with a computed name, for rows of pg_settings that Freshet does not have. So it is
            // refused only if a row reaches it.
            None => {
                return Ok(scalar::resolve(
                    "refuse if reached",
                    vec![setting, text(format!("{REFUSAL} is not supported"))],
                )?);
            }
        };
        let is_alone =
            matches!(&self.levels[..], [only] if only.clause == Clause::Output && only.scope.columns.is_empty());
        refuse(!is_alone, REFUSAL)?;
        let value = if let Value::Text(value) = value { Some(value) } else { None };
        self.settings_changed += 1;
        let mut settings = environment.settings.borrow_mut();
        settings.assign(&Assignment { name: name.clone(), value, is_local })?;
        Ok(typed(text(settings.get(&name)?.1)))
    }

    /// Binds an argument that names a table, a view or an index. Returns its number, and the classes that it could
    /// refer to.
    fn class_argument(&mut self, written: &ast::Expr) -> Result<(Expr, Vec<Class<'a>>)> {
        let given = self.expr(written)?;
        let (oid, mut classes) = (scalar::fold(self.object_oid(Object::Class, given)?), self.classes("this function")?);
        if let Some(Value::Bytes(oid)) = as_literal(&oid) {
            classes.retain(|class| class.oid == split_named_oid(oid).0);
        }
        Ok((oid, classes))
    }

    fn view_definition(&mut self, view: &ast::Expr) -> Result<Expr> {
        let ((oid, classes), mut definitions) = (self.class_argument(view)?, Vec::new());
        for class in classes {
            if let Kind::View(view) = class.kind {
                definitions.push((class.oid, format!(" {};", self.view_sql(view)?)));
            }
        }
        text_by_oid(oid, definitions.into_iter())
    }

    /// A view's query, such that it means the same under the session's `search_path` and has the view's column names.
    fn view_sql(&self, view: &View) -> Result<String> {
        let mut sql = view.sql.clone();
        let is_qualified = |it: Relation| {
            let (name, _) = self.context.catalog.describe(it);
            self.printed_name(name) == self.name_with_schema(name)
        };
        if view.named_reads().iter().copied().any(is_qualified) {
            let context = crate::rel::Context::new(self.context.catalog);
            let find = |name: &str| context.catalog.find(name);
            let mut binder = Binder::new(&context, &find, Parameters::Given(&[]));
            binder.written_at = view.definition.next_id;
            binder.view_query(view)?;
            let mut spans: Vec<_> =
                binder.mentions.iter().filter(|it| is_qualified(it.relation)).map(|mention| mention.span).collect();
            spans.sort();
            spans.dedup();
            let mut offsets = Offsets::new(&view.sql);
            let names: Vec<_> = spans.iter().map(|span| offsets.of(span.start)..offsets.of(span.end)).collect();
            for name in names.into_iter().rev().filter(|name| !view.sql[name.clone()].contains('.')) {
                sql.insert_str(name.start, "public.");
            }
        }
        let names: Vec<_> = view.definition.column_names.iter().map(|name| quote_identifier(name)).collect();
        Ok(if names.is_empty() { sql } else { format!("SELECT * FROM ({sql}) AS query ({})", names.join(", ")) })
    }

    /// `pg_get_indexdef`: the statement that creates an index or, if `column` is not 0, the name of that column of the
    /// index.
    fn index_definition(&mut self, index: &ast::Expr, column: Expr, is_pretty: bool) -> Result<Expr> {
        let ((oid, classes), mut parts) = (self.class_argument(index)?, Vec::new());
        for class in classes {
            let Kind::Index { on: (_, on), is_primary } = class.kind else { continue };
            let on = if is_pretty { self.printed_name(on) } else { self.name_with_schema(on) };
            let (unique, name) = (
                if is_primary { "UNIQUE " } else { "" },
                quote_identifier(freshet_plan::cut_name(self.context.catalog.split_name(&class.name).1)),
            );
            let whole = format!("CREATE {unique}INDEX {name} ON {on} USING btree ({})", class.column_list());
            let texts = [whole].into_iter().chain(class.columns.iter().map(|it| quote_identifier(&it.column.name)));
            parts.extend(texts.enumerate().map(|(at, text)| (format!("{} {at}", class.oid), text)));
        }
        look_up(scalar::resolve("concat", vec![oid, text(" "), column])?, parts.into_iter())
    }

    /// Whether the session's token has any of the rights in a list.
    fn privilege(&mut self, table: &ast::Expr, rights: &ast::Expr) -> Result<Expr> {
        let (environment, (oid, classes)) = (self.environment("a question about rights")?, self.class_argument(table)?);
        let Value::Text(rights) = self.constant(rights, Type::Text, "a list of rights")? else {
            return Ok(null(Type::Bool));
        };
        let rights = rights.to_ascii_lowercase();
        let has_right = |class: &Class, right: &str| match right.trim() {
            "select" => (environment.may_read)(&class.name),
            "insert" | "update" | "delete" => {
                matches!(class.kind, Kind::Table(_)) && (environment.may_write)(&class.name)
            }
            _ => false,
        };
        let granted = classes.iter().filter(|class| rights.split(',').any(|right| has_right(class, right)));
        let found = look_up(oid.clone(), granted.map(|class| (class.oid, "")))?;
        Ok(if_else(is_null(oid), null(Type::Bool), is_not_null(found)))
    }
}
