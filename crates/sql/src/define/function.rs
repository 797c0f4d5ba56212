//! `CREATE FUNCTION` and `DROP FUNCTION`.
//!
//! A view has a function's body in its plan, so replacing the function replaces the view, like any other change of what
//! the view reads. Invariant: each function that a view or a policy calls exists, and binds.

use std::collections::BTreeSet;

use freshet_plan::{Column, FunctionParameter, Reader, Relation, Returns, SearchPath, SqlFunction, Type};
use freshet_protocol::ViewId;
use freshet_scalar as scalar;
use sqlparser::ast::{DataType, ObjectName};
use sqlparser::tokenizer::Span;

use super::{Definer, check_columns};
use crate::bind::{Binder, Parameters, bind_policy, data_type, declared, of_any_size};
use crate::error::refuse;
use crate::limits::too_complex;
use crate::rel::Context;
use crate::syntax::{
    Argument, CreateFunction, FunctionStatement, Names, Offsets, ResultType, name_in_schema, name_parts, parse_query,
    quoted, relation_name,
};
use crate::{Condition, Error, Result, Statement};

/// As in PostgreSQL.
const PARAMETERS_MAX: usize = 100;

const INVALID: Condition = Condition::INVALID_FUNCTION_DEFINITION;

impl Definer<'_> {
    pub(super) fn function(&mut self, statement: &FunctionStatement, sent: &Statement) -> Result<bool> {
        let has_changed = match statement {
            FunctionStatement::Create(create) => self.create_function(create, sent)?,
            FunctionStatement::Drop { functions, if_exists, cascade } => {
                let mut doomed = BTreeSet::new();
                for (name, arguments) in functions {
                    let found = self.find_function(name, arguments.as_deref(), &sent.search_path)?;
                    let missing = format_args!("function {name} does not exist with such parameters");
                    Condition::UNDEFINED_FUNCTION.unless(found.is_some() || *if_exists, missing)?;
                    doomed.extend(found);
                }
                self.drop_functions(&doomed, *cascade)?;
                !doomed.is_empty()
            }
        };
        if has_changed {
            self.catalog.functions.changed = self.catalog.version;
        }
        Ok(has_changed)
    }

    fn create_function(&mut self, create: &CreateFunction, sent: &Statement) -> Result<bool> {
        let (path, parts) = (&sent.search_path, name_parts(&create.name));
        let (own_name, qualifiers) = parts.split_last().expect("a name has a part");
        refuse(own_name.contains('.'), "a dot in the name of a function")?;
        let schema = qualifiers.last().map_or(self.catalog.searched(path)[0], String::as_str);
        let mut function = SqlFunction {
            name: name_in_schema(self.catalog, schema, own_name)?,
            parameters: parameters(&create.arguments)?,
            returns: self.returns(&create.result, path)?,
            is_strict: create.is_strict,
            body: create.body(sent.sql())?,
            next_id: self.catalog.next_id,
        };
        let overloads = Vec::from_iter(self.catalog.functions.named(&function.name));
        if overloads.is_empty() {
            self.check_not_builtin(own_name)?;
        }
        let old = overloads.into_iter().find(|(_, old)| old.signature() == function.signature());
        let old = old.map(|(id, old)| (id, old.clone()));
        if let Some((_, old)) = &old {
            let exists = format_args!("function {own_name} already exists with the same argument types");
            Condition::DUPLICATE_FUNCTION.unless(create.or_replace, exists)?;
            check_replaceable(old, &function)?;
        }

        function.body = self.with_whole_names(&function.body, self.bind_function(&function, path)?.mentions);
        function.body = with_schemas(&function.body, self.bind_function(&function, path)?.searched);
        let bound = self.bind_function(&function, &SearchPath::default())?;
        let Some((id, old)) = old else {
            let id = self.next_id();
            self.catalog.functions.all.insert(id, function);
            // A policy is bound for each reader, so it would go over to an overload that fits better.
            return match self.policies_calling(&[id].into()).first() {
                Some((_, policy)) => Err(Condition::AMBIGUOUS_FUNCTION
                    .error(format!("policy \"{policy}\" would call this overload of {own_name} in place of another"))
                    .hint("In the policy, first cast the arguments to the types of the one that is meant.")),
                None => Ok(true),
            };
        };
        let means_the_same = |it: BoundFunction| (&it.called, &it.reads) == (&bound.called, &bound.reads);
        if old == (SqlFunction { next_id: old.next_id, ..function.clone() })
            && self.bind_function(&old, &SearchPath::default()).is_ok_and(means_the_same)
        {
            return Ok(false);
        }

        let mut affected = self.callers(&[id].into());
        affected.append(&mut self.all_readers(affected.iter().copied().map(Relation::View)));
        let leads_back = bound.reads.iter().any(|read| matches!(read, Relation::View(it) if affected.contains(it)));
        Condition::INVALID_OBJECT_DEFINITION.unless(
            !leads_back && !bound.called.contains(&id),
            format_args!("function {own_name} would call itself"),
        )?;
        self.catalog.functions.all.insert(id, function);
        self.replaced_functions.insert(id);
        self.redefine_policies_calling(id);
        affected.into_iter().try_for_each(|view| self.make_again(view)).map(|()| true)
    }

    fn bind_function(&self, function: &SqlFunction, path: &SearchPath) -> Result<BoundFunction> {
        let (mut context, find) = (Context::new(self.catalog), |name: &str| self.names.get(name).copied());
        // It may ask who its reader is. Then only a view can't call it.
        context.reader = Some(Reader::default());
        let mut binder = Binder::new(&context, &find, Parameters::Given(&[]));
        (binder.search_path, binder.written_at) = (path.clone(), function.next_id);
        binder.check_function(function)?;
        let (mentions, inlining) = (std::mem::take(&mut binder.mentions), std::mem::take(&mut binder.inlining));
        let (called, searched, outer_names) = (inlining.called, inlining.searched, binder.outer_names.take());
        Ok(BoundFunction { mentions, called, searched, outer_names, reads: binder.into_reads() })
    }

    /// What the bare names mean in the bodies that read a relation.
    pub(super) fn meanings_in_functions(&self) -> Vec<Meanings> {
        let of = |(id, function): (&u32, &SqlFunction)| {
            let bound = self.bind_function(function, &SearchPath::default()).ok().filter(|it| !it.reads.is_empty())?;
            Some(Meanings { id: *id, outer_names: bound.outer_names })
        };
        self.catalog.functions.all.iter().filter_map(of).collect()
    }

    /// Fails if a column has come to hide a parameter or an outer column in a body, or has ceased to.
    pub(super) fn check_meanings_in_functions(&self, before: &[Meanings]) -> Result<()> {
        for Meanings { id, outer_names } in before.iter().filter(|it| !self.replaced_functions.contains(&it.id)) {
            if let Some(function) = self.catalog.functions.all.get(id)
                && let Ok(bound) = self.bind_function(function, &SearchPath::default())
                && let Some(name) = super::replace::name_with_other_meaning(outer_names, &bound.outer_names)
            {
                return Err(Condition::AMBIGUOUS_COLUMN
                    .error(format!("\"{name}\" would come to mean something else in function {}", function.name))
                    .hint("Replace the function first, and put the name of its table or of the function before that name."));
            }
        }
        Ok(())
    }

    /// A SQL function takes all calls of its name, so a builtin of that name would be lost to the views that call it.
    fn check_not_builtin(&self, name: &str) -> Result<()> {
        let is_known = |count: usize| {
            let call = format!("{}({})", quoted(name), vec!["NULL"; count].join(", "));
            [format!("SELECT {call}"), format!("SELECT * FROM {call}")].iter().any(|sql| {
                let bound = parse_query(sql)
                    .and_then(|query| self.bind((&query, &SearchPath::default()), &Default::default(), false));
                bound.err().is_none_or(|error| error.condition != Condition::UNDEFINED_FUNCTION)
            })
        };
        // PostGIS's other functions are refused by their prefix.
        let is_listed = crate::bind::is_aggregate(name) || scalar::function_names().any(|known| known == name);
        if is_listed || !name.starts_with("st_") && (0..=4).any(is_known) {
            return Err(Error::unsupported(format_args!("overloading the built-in function {name}"))
                .hint("Choose another name."));
        }
        Ok(())
    }

    fn returns(&self, result: &ResultType, path: &SearchPath) -> Result<Returns> {
        let names = Names { catalog: self.catalog, path, find: &|name| self.names.get(name).copied() };
        let columns = match result {
            ResultType::Value(ty) => return plain_type(ty).map(Returns::Value),
            ResultType::SetOf(DataType::Custom(name, _))
                if let Some(relation) = self.names.get(&names.existing(&relation_name(name)?)?) =>
            {
                let named = self.catalog.describe(*relation).1.iter().filter(|column| !column.name.is_empty());
                named.map(|column| Column { name: column.name.clone(), ty: of_any_size(column.ty) }).collect()
            }
            ResultType::SetOf(ty) => vec![Column { name: String::new(), ty: plain_type(ty)? }],
            ResultType::Table(columns) => {
                let is_plain = columns.iter().all(|column| !column.name.is_empty() && column.default.is_none());
                Condition::SYNTAX.unless(is_plain, "RETURNS TABLE takes a name and a type for each column")?;
                let column = |it: &Argument| Ok(Column { name: it.name.clone(), ty: plain_type(&it.ty)? });
                columns.iter().map(column).collect::<Result<_>>()?
            }
        };
        check_columns(&columns).map(|()| Returns::Rows(columns))
    }

    fn find_function(
        &self,
        name: &ObjectName,
        arguments: Option<&[Argument]>,
        path: &SearchPath,
    ) -> Result<Option<u32>> {
        let types =
            arguments.map(|it| it.iter().map(|it| plain_type(&it.ty)).collect::<Result<Vec<_>>>()).transpose()?;
        let parts = name_parts(name);
        let (own_name, qualifiers) = parts.split_last().expect("a name has a part");
        for schema in qualifiers.last().map_or_else(|| self.catalog.searched(path), |schema| vec![schema]) {
            let name = freshet_plan::qualified_name(schema, own_name);
            let fits = |(_, it): &(_, &SqlFunction)| types.as_ref().is_none_or(|types| it.signature() == *types);
            match Vec::from_iter(self.catalog.functions.named(&name).filter(fits))[..] {
                [] => {}
                [(id, _)] => return Ok(Some(id)),
                _ => {
                    return Err(Condition::AMBIGUOUS_FUNCTION
                        .error(format!("function name \"{own_name}\" is not unique"))
                        .hint("List the types of its parameters."));
                }
            }
        }
        Ok(None)
    }

    /// The functions in a schema.
    pub(super) fn functions_in(&self, schema: &str) -> BTreeSet<u32> {
        let all = self.catalog.functions.all.iter();
        all.filter(|(_, function)| self.catalog.split_name(&function.name).0 == schema).map(|(id, _)| *id).collect()
    }

    /// Views call a function by its schema's name, which must therefore stay.
    pub(super) fn check_has_no_functions(&self, schema: &str) -> Result<()> {
        if self.functions_in(schema).is_empty() {
            return Ok(());
        }
        Err(Error::unsupported(format_args!("renaming or swapping the schema \"{schema}\", which has functions,"))
            .hint("Keep functions in a schema of their own."))
    }

    /// With `cascade`, the views, policies and functions that call them go too.
    pub(super) fn drop_functions(&mut self, doomed: &BTreeSet<u32>, cascade: bool) -> Result<()> {
        let Some(first) = doomed.first() else { return Ok(()) };
        let calls_one = |(id, function): &(&u32, &SqlFunction)| {
            let bound = || self.bind_function(function, &SearchPath::default());
            !doomed.contains(id) && bound().is_ok_and(|it| !it.called.is_disjoint(doomed))
        };
        let functions = Vec::from_iter(self.catalog.functions.all.iter().filter(calls_one).map(|(id, _)| *id));
        let (views, policies) = (self.callers(doomed), self.policies_calling(doomed));
        let dependent = (views.first().map(|id| format!("view \"{}\"", self.catalog.views[id].name)))
            .or_else(|| policies.first().map(|(_, name)| format!("policy \"{name}\"")))
            .or_else(|| functions.first().map(|id| format!("function {}", self.catalog.functions.all[id].name)));
        if let Some(dependent) = dependent.filter(|_| !cascade) {
            let name = &self.catalog.functions.all[first].name;
            return Err(Condition::DEPENDENT_OBJECTS
                .error(format!("cannot drop function {name} because {dependent} depends on it"))
                .hint("Use DROP ... CASCADE to drop the dependent objects too."));
        }
        for (relation, name) in policies {
            self.catalog.policies.entry(relation).or_default().remove(&name);
            self.catalog.redefined.insert(relation, self.catalog.version);
        }
        self.catalog.policies.retain(|_, policies| !policies.is_empty());
        self.drop_all(views.into_iter().map(Relation::View).collect(), cascade)?;
        self.catalog.functions.all.retain(|id, _| !doomed.contains(id) && !functions.contains(id));
        self.catalog.functions.changed = self.catalog.version;
        Ok(())
    }

    /// The views whose SQL calls one of these functions, itself or through other functions.
    fn callers(&self, functions: &BTreeSet<u32>) -> BTreeSet<ViewId> {
        let named = self.catalog.views.iter().filter(|(_, view)| !view.definition.is_nameless);
        named.filter(|(_, view)| !view.definition.calls.is_disjoint(functions)).map(|(id, _)| *id).collect()
    }

    fn policies_calling(&self, functions: &BTreeSet<u32>) -> Vec<(Relation, String)> {
        let mut found = Vec::new();
        for (&relation, policies) in &self.catalog.policies {
            for (name, policy) in policies {
                let bound =
                    bind_policy(self.catalog, (relation, policy), &SearchPath::default(), Some(Reader::default()));
                found.extend(bound.is_ok_and(|it| !it.called.is_disjoint(functions)).then(|| (relation, name.clone())));
            }
        }
        found
    }

    /// A policy is bound for each reader, so it has a new function's meaning at once. Its readers must learn of that.
    fn redefine_policies_calling(&mut self, function: u32) {
        for (relation, _) in self.policies_calling(&[function].into()) {
            self.catalog.redefined.insert(relation, self.catalog.version);
            if let Relation::Table(id) = relation {
                self.altered(id);
            }
        }
    }
}

struct BoundFunction {
    mentions: Vec<crate::bind::Mention>,
    called: BTreeSet<u32>,
    searched: Vec<(Span, String)>,
    outer_names: Vec<(String, usize)>,
    reads: Vec<Relation>,
}

/// A function's number, and the bare names in its body that mean a parameter or a column of an outer query.
pub(super) struct Meanings {
    id: u32,
    outer_names: Vec<(String, usize)>,
}

/// The SQL with a schema before each of these names of functions, so that it means the same on any search path.
pub(super) fn with_schemas(sql: &str, mut calls: Vec<(Span, String)>) -> String {
    calls.sort();
    calls.dedup();
    let (mut offsets, mut text, mut copied) = (Offsets::new(sql), String::new(), 0);
    for (span, schema) in calls {
        let start = offsets.of(span.start);
        text += &format!("{}{}.", &sql[copied..start], quoted(&schema));
        copied = start;
    }
    text + &sql[copied..]
}

/// As in PostgreSQL, a length, a precision or a kind of shape is ignored.
fn plain_type(written: &DataType) -> Result<Type> {
    refuse(declared(written).is_some_and(|it| it.is_padded()), "char(n) as a type of a function")?;
    data_type(written).map(of_any_size)
}

fn parameters(arguments: &[Argument]) -> Result<Vec<FunctionParameter>> {
    if arguments.len() > PARAMETERS_MAX {
        return Err(too_complex("gives a function more than 100 parameters"));
    }
    let mut parameters: Vec<FunctionParameter> = Vec::new();
    for Argument { name, ty, default } in arguments {
        let is_new = name.is_empty() || parameters.iter().all(|other| other.name != *name);
        INVALID.unless(is_new, format_args!("parameter name \"{name}\" used more than once"))?;
        let is_in_order = default.is_some() || parameters.iter().all(|other| other.default.is_none());
        INVALID.unless(is_in_order, "input parameters after one with a default value must also have defaults")?;
        let default = default.as_ref().map(ToString::to_string);
        parameters.push(FunctionParameter { name: name.clone(), ty: plain_type(ty)?, default });
    }
    Ok(parameters)
}

/// Every call of the old function must also be one of the new.
fn check_replaceable(old: &SqlFunction, new: &SqlFunction) -> Result<()> {
    let pairs = || old.parameters.iter().zip(&new.parameters);
    let reason = if old.returns != new.returns {
        "cannot change return type of existing function"
    } else if pairs().any(|(old, new)| !old.name.is_empty() && old.name != new.name) {
        "cannot change name of input parameter"
    } else if pairs().any(|(old, new)| old.default.is_some() && new.default.is_none()) {
        "cannot remove parameter defaults from existing function"
    } else {
        return Ok(());
    };
    Err(INVALID.error(reason).hint("Use DROP FUNCTION first."))
}
