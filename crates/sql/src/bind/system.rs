//! The system catalog's relations in `FROM`, and the casts between the numbers and the names of its objects.

use freshet_plan::{Column, Expr, Function, Op, Type, Value, cut_name, qualified_name};

use freshet_scalar::oid::{KNOWN_TYPES, format_type, named_oid, oid_of};
use freshet_scalar::text::quote_identifier;
use freshet_scalar::{self as scalar};
use sqlparser::ast::{self, DataType};

use super::literal::{data_type, item_type};
use super::{Binder, Parameters, Query};
use crate::rel::exprs::{as_literal, coalesce, null, text};
use crate::syntax::{builtin_name, name_parts, parse_name, parse_query, parse_type};
use crate::system::{self, Class, SystemColumn, SystemRelation};
use crate::{Condition, Environment, Error, Result};

/// PostgreSQL's pseudo-types. No value has them, but tools name them to filter out the functions that take or return
/// them.
const PSEUDO_TYPES: [(u32, &str); 6] = [
    (2249, "record"),
    (2275, "cstring"),
    (2278, "void"),
    (2279, "trigger"),
    (2281, "internal"),
    (3838, "event_trigger"),
];

/// The columns that hold the names which users have given. They are of the type `name`, as in PostgreSQL.
const NAMING_COLUMNS: &[&str] = &[
    "relname",
    "attname",
    "conname",
    "tablename",
    "viewname",
    "matviewname",
    "indexname",
    "table_name",
    "column_name",
    "constraint_name",
];

/// The kinds of object that have a `reg` type, which prints an object's number as its name.
#[derive(Clone, Copy, PartialEq)]
pub enum Object {
    Class,
    Type,
    Procedure,
    Schema,
    Role,
}

impl Object {
    /// By the name of its `reg` type.
    pub fn named(name: &str) -> Option<Object> {
        Some(match name {
            "regclass" => Object::Class,
            "regtype" => Object::Type,
            "regproc" | "regprocedure" => Object::Procedure,
            "regnamespace" => Object::Schema,
            "regrole" => Object::Role,
            _ => return None,
        })
    }

    /// The kind that a cast to this type is about.
    pub fn of_type(written: &DataType) -> Option<Object> {
        match written {
            DataType::Regclass => Some(Object::Class),
            DataType::Custom(name, _) => Object::named(&builtin_name(name)),
            _ => None,
        }
    }
}

pub fn oid_literal(oid: u32) -> Expr {
    Expr::literal(Value::Bytes(named_oid(oid, "")), Type::Oid)
}

/// An expression that maps the text of `key` to its value in a constant dictionary. It is NULL if the key is missing.
pub fn look_up(key: Expr, pairs: impl Iterator<Item = (impl ToString, impl ToString)>) -> Result<Expr> {
    let parts = pairs.flat_map(|(key, value)| [key.to_string(), value.to_string()]);
    let dictionary: String = parts.map(|part| part.replace('\0', "") + "\0").collect();
    let found = scalar::resolve("look up", vec![scalar::cast(key, Type::Text)?, text(dictionary)])?;
    Ok(typed(scalar::fold(found)))
}

/// [`look_up`] for the text that goes with an object's number.
pub fn text_by_oid(oid: Expr, pairs: impl Iterator<Item = (u32, String)>) -> Result<Expr> {
    look_up(scalar::coerce(oid, Type::Oid)?, pairs)
}

/// Wraps the result of a lookup by name, so that it raises an error for a row whose name is not NULL but was not found.
pub fn or_refusal(found: Expr, name: Expr, message: &str) -> Result<Expr> {
    let refusal = scalar::resolve("refuse if reached", vec![name, text(message)])?;
    let refusal = Expr::call(Function::Cast, vec![refusal], found.ty);
    Ok(coalesce(found, refusal))
}

/// Keeps a text literal from taking another type from its context.
pub fn typed(literal: Expr) -> Expr {
    if literal.ty == Type::Text { Expr::call(Function::Cast, vec![literal], Type::Text) } else { literal }
}

impl<'a> Binder<'a> {
    /// The session. This fails in a view, whose rows must be the same for every session and must follow from its tables
    /// alone.
    pub(super) fn environment(&self, what: &str) -> Result<&'a Environment<'a>> {
        self.context.environment.ok_or_else(|| {
            Error::unsupported(format_args!("{what} in a view"))
                .hint("The system catalog and the settings can be read only by a query that runs once.")
        })
    }

    pub(super) fn classes(&self, what: &str) -> Result<Vec<Class<'a>>> {
        Ok(system::classes(self.context.catalog, self.environment(what)?))
    }

    /// The system relation of this name, unless a CTE, a table or a view of the same name hides it.
    pub(super) fn find_system_relation(&self, written: &ast::ObjectName) -> Option<&'static SystemRelation> {
        let parts = name_parts(written);
        let is_own = |name| self.resolve_name(name).is_ok_and(|name| (self.find)(&name).is_some());
        let is_hidden = || matches!(&parts[..], [name] if self.has_cte(name) || is_own(name));
        system::find(&parts).filter(|_| !is_hidden())
    }

    pub(super) fn system_relation(&mut self, relation: &SystemRelation) -> Result<Query> {
        let environment = self.environment(relation.name)?;
        let procedures = system::procedures();
        let value = |column: &SystemColumn, text: &str| match column.ty {
            Type::Array(_) if text.is_empty() => Ok(Value::Null),
            Type::NamedOid => Ok(Value::Bytes(match procedures.iter().find(|(_, name)| name == text) {
                Some((oid, name)) => named_oid(*oid, name),
                None => named_oid(0, "-"),
            })),
            ty => scalar::parse(text, ty),
        };
        let given = if let Some(sql) = relation.query() {
            // The query's names refer to the system catalog, whatever the user's tables are called.
            let mut binder = Binder {
                depth: self.depth,
                search_path: self.search_path.clone(),
                ..Binder::new(self.context, &|_| None, Parameters::Given(&[]))
            };
            binder.query(&*parse_query(sql)?)?
        } else {
            let rows = system::rows(relation.name, self.context.catalog, environment);
            let column = |name: &str| relation.columns.iter().find(|column| column.name == name).expect("it is listed");
            let given: Vec<_> = match rows.first() {
                Some(row) => row.iter().map(|(name, _)| column(name)).collect(),
                None => relation.columns.iter().collect(),
            };
            let values = |row: system::Row| row.iter().zip(&given).map(|((_, text), it)| value(it, text)).collect();
            let rows = rows.into_iter().map(values).collect::<scalar::Result<_>>()?;
            let columns: Vec<_> = given.iter().map(|it| Column { name: it.name.to_owned(), ty: it.ty }).collect();
            self.in_listed_order(self.source(Op::Values(rows), &columns)?)
        };
        let output = |column: &SystemColumn| match given.names.iter().position(|name| name == column.name) {
            Some(at) if NAMING_COLUMNS.contains(&column.name) => {
                scalar::assign(given.outputs[at].clone(), column.ty).map(super::padding::as_name)
            }
            Some(at) => scalar::assign(given.outputs[at].clone(), column.ty),
            None => Ok(Expr::literal(column.default.map_or(Ok(Value::Null), |it| value(column, it))?, column.ty)),
        };
        let outputs = relation.columns.iter().map(output).collect::<scalar::Result<_>>()?;
        Ok(Query { names: relation.columns.iter().map(|column| column.name.to_owned()).collect(), outputs, ..given })
    }

    /// Whether the relation of this name is the one that is found without its schema.
    pub(super) fn is_first_found(&self, name: &str) -> bool {
        let (schema, own) = self.context.catalog.split_name(name);
        let has_it = |other: &&str| *other == schema || (self.find)(&qualified_name(other, own)).is_some();
        self.context.catalog.searched(&self.search_path).into_iter().find(has_it) == Some(schema)
    }

    /// The name of a table or view as SQL, with its schema unless the search path finds it without.
    pub(super) fn printed_name(&self, name: &str) -> String {
        let (schema, own) = self.context.catalog.split_name(name);
        match self.is_first_found(name) && self.search_path.0.iter().any(|listed| listed == schema) {
            true => quote_identifier(cut_name(own)),
            false => self.name_with_schema(name),
        }
    }

    pub(super) fn name_with_schema(&self, name: &str) -> String {
        let (schema, own) = self.context.catalog.split_name(name);
        format!("{}.{}", quote_identifier(schema), quote_identifier(cut_name(own)))
    }

    /// The number and the printed name of each object of a kind.
    fn objects(&self, object: Object) -> Result<Vec<(u32, String)>> {
        Ok(match object {
            Object::Class => {
                let own = self.classes("regclass")?.into_iter().map(|it| (it.oid, self.printed_name(&it.name)));
                let system = system::relations().iter().map(|relation| match relation.schema {
                    "pg_catalog" => (relation.oid, relation.name.to_owned()),
                    schema => (relation.oid, format!("{schema}.{}", relation.name)),
                });
                own.chain(system).collect()
            }
            Object::Type => {
                let pseudo = PSEUDO_TYPES.map(|(oid, name)| (oid, name.to_owned()));
                system::types().map(|oid| (oid, format_type(oid, -1))).chain(pseudo).collect()
            }
            Object::Procedure => system::procedures(),
            Object::Schema => system::schemas(self.context.catalog).map(|(oid, name)| (oid, name.to_owned())).collect(),
            Object::Role => {
                let reader = self.context.reader.filter(|it| it.obeys_policies());
                vec![(system::USER_OID, reader.map_or(system::NAME, |it| it.role).to_owned())]
            }
        })
    }

    /// The number of the object that this SQL names.
    fn resolve_object(&self, object: Object, sql: &str) -> Result<Option<u32>> {
        if let Ok(oid) = sql.parse() {
            return Ok(Some(oid));
        }
        if object == Object::Type {
            let pseudo = PSEUDO_TYPES.iter().find(|(_, name)| *name == sql.trim_start_matches("pg_catalog."));
            return Ok(type_oid(&parse_type(sql)?).or(pseudo.map(|(oid, _)| *oid)));
        }
        let name = parse_name(sql)?;
        let printed = match (object, &name[..]) {
            (Object::Class, _) if let Some(relation) = system::find(&name) => return Ok(Some(relation.oid)),
            (Object::Class, [name]) => {
                let is_meant = |it: &Class| {
                    cut_name(self.context.catalog.split_name(&it.name).1) == name && self.is_first_found(&it.name)
                };
                return Ok(self.classes("regclass")?.into_iter().find(is_meant).map(|class| class.oid));
            }
            (Object::Class, [.., schema, name]) if self.context.catalog.has_schema(schema) => {
                self.printed_name(&qualified_name(schema, name))
            }
            (Object::Procedure, [.., name]) | (_, [name]) => name.clone(),
            _ => return Ok(None),
        };
        Ok(self.objects(object)?.into_iter().find(|(_, name)| *name == printed).map(|(oid, _)| oid))
    }

    /// The number of an object that is given by number or by name. It is NULL if there is none of that name.
    pub(super) fn object_oid(&self, object: Object, given: Expr) -> Result<Expr> {
        let given = scalar::fold(given);
        if given.ty != Type::Text {
            return Ok(scalar::coerce(given, Type::Oid)?);
        }
        if let Some(Value::Text(sql)) = as_literal(&given) {
            return Ok(self.resolve_object(object, sql)?.map_or(null(Type::Oid), oid_literal));
        }
        // A name that is computed at run time can't be parsed, so it is looked up among the spellings that tools use.
        let mut names = self.objects(object)?;
        for class in if object == Object::Class { self.classes("regclass")? } else { Vec::new() } {
            let spellings = |name: &str| [quote_identifier(name), format!("\"{}\"", name.replace('"', "\"\""))];
            let (schema, own) = self.context.catalog.split_name(&class.name);
            let cut = Some(cut_name(own)).filter(|cut| *cut != own);
            for name in cut.into_iter().chain([own]).flat_map(spellings) {
                names.extend(spellings(schema).map(|schema| (class.oid, format!("{schema}.{name}"))));
                names.extend(self.is_first_found(&class.name).then_some((class.oid, name)));
            }
        }
        for known in KNOWN_TYPES.iter().filter(|_| object == Object::Type) {
            for (oid, name) in [(known.oid, known.name.to_owned()), (known.array_oid, format!("_{}", known.name))] {
                names.extend(
                    [format!("\"pg_catalog\".\"{name}\""), format!("pg_catalog.{name}"), name].map(|it| (oid, it)),
                );
            }
        }
        Ok(scalar::cast(look_up(given, names.into_iter().map(|(oid, name)| (name, oid)))?, Type::Oid)?)
    }

    /// `to_regclass(given)` and the like, which are NULL for an unknown name.
    pub(super) fn named_object(&self, object: Object, given: Expr) -> Result<Expr> {
        let oid = self.object_oid(object, given)?;
        let name = text_by_oid(oid.clone(), self.objects(object)?.into_iter().chain([(0, "-".to_owned())]))?;
        let args = vec![scalar::cast(oid.clone(), Type::Int8)?, coalesce(name, scalar::cast(oid, Type::Text)?)];
        Ok(scalar::fold(Expr::call(Function::Named("named oid".to_owned()), args, Type::NamedOid)))
    }

    /// `given::regclass` and the like, for which an unknown name is an error.
    pub(super) fn cast_to_object(&self, object: Object, given: Expr) -> Result<Expr> {
        let named = self.named_object(object, given.clone())?;
        match (as_literal(&scalar::fold(given.clone())), as_literal(&named), object) {
            (Some(Value::Text(name)), Some(Value::Null), Object::Class) => {
                Err(Condition::UNDEFINED_TABLE.error(format!("relation \"{name}\" does not exist")))
            }
            (Some(Value::Text(name)), Some(Value::Null), _) => {
                Err(Condition::UNDEFINED_OBJECT.error(format!("\"{name}\" does not exist")))
            }
            _ if given.ty == Type::Text => {
                or_refusal(named, given, "no object has this name, as far as Freshet can tell")
            }
            _ => Ok(named),
        }
    }

    /// The catalog functions in `FROM` that only tools call. Their last column is the ordinality, which is NULL for
    /// "unknown".
    pub(super) fn system_rows(&mut self, name: &str, args: &[&ast::Expr]) -> Result<Option<Query>> {
        let texts = |names: &[&str]| -> Vec<_> {
            names.iter().map(|name| Column { name: (*name).to_owned(), ty: Type::Text }).collect()
        };
        let mut query = match (name, args) {
            ("pg_get_keywords", []) => {
                let words = scalar::text::keywords().map(|word| vec![Value::Text(word.to_owned())]).collect();
                self.source(Op::Values(words), &texts(&["word"]))?
            }
            ("pg_available_extensions", []) => {
                self.source(Op::Values(Vec::new()), &texts(&["name", "default_version", "comment"]))?
            }
            ("pg_options_to_table", [_]) => {
                let source = self.row_source("unnest", args)?;
                let mut query = self.rows_of(source.as_slice(), name)?;
                let option = query.outputs[0].clone();
                let part = |pattern| scalar::resolve("substring", vec![option.clone(), text(pattern)]);
                query.outputs = vec![part("^[^=]*")?, part("=(.*)")?];
                Query { names: vec!["option_name".to_owned(), "option_value".to_owned()], ..query }
            }
            _ => return Ok(None),
        };
        query.names.push(name.to_owned());
        query.outputs.push(null(Type::Int8));
        Ok(Some(query))
    }
}

fn type_oid(written: &DataType) -> Option<u32> {
    let ty = data_type(written).ok()?;
    let name = super::names::internal_name(written);
    let known = KNOWN_TYPES.iter().find(|known| known.name == name);
    Some(match known {
        Some(known) if item_type(written).is_some() || matches!(ty, Type::Array(_)) => known.array_oid,
        Some(known) => known.oid,
        None => oid_of(ty),
    })
}
