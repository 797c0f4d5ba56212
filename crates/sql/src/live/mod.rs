//! Plans a live query: one `SELECT` from one materialized view or keyed table, which may join [lists].

mod lists;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::Mutex;

use freshet_plan::{Catalog, Column, Op, Plan, Reader, Relation, SearchPath, qualified_name};
use freshet_protocol::results::Source;
use freshet_scalar::{Zone, in_time_zone};
use sqlparser::ast::{Query, SetExpr};
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::Token;

pub use self::lists::LiveList;
use crate::bind::{Binder, Parameters, with_either_typing};
use crate::limits::on_large_stack;
use crate::optimize::optimize_query;
use crate::rel::{Context, Rel};
use crate::syntax::{Syntax, parse_statement, tokenize};
use crate::{Error, Parameter, Result, Statement};

/// A planned live query, which one subscriber has sent.
#[derive(Clone, Debug, PartialEq)]
pub struct LiveSelect {
    /// The plan reads nothing but `source` and the `lists`. If the optimizer finds that the result is always empty, it reads
    /// nothing at all.
    pub plan: Plan,
    pub source: Source,
    pub lists: Vec<LiveList>,
    pub columns: Vec<Column>,
    /// As [`freshet_plan::Table::declared`].
    pub declared: BTreeMap<usize, freshet_plan::Declared>,
    /// As [`freshet_plan::Materialized::key`].
    pub key: Option<Vec<usize>>,
    /// The relations that the SQL names, and those that the plain views among them read, to any depth.
    pub relations: Vec<Relation>,
    /// Whether the subscriber's own query asks for her claims or her name, so that another JWT may get another plan.
    pub reads_claims: bool,
    /// Whether the subscriber's own query calls a SQL function.
    pub calls_functions: bool,
}

impl LiveSelect {
    /// One that no subscriber has written. The plan reads nothing but `source`.
    pub fn of_relation(plan: Plan, source: Source, columns: Vec<Column>) -> LiveSelect {
        LiveSelect {
            plan,
            source,
            lists: Vec::new(),
            columns,
            declared: Default::default(),
            key: None,
            relations: vec![source.into()],
            reads_claims: false,
            calls_functions: false,
        }
    }
}

/// Plans a live query. Anything but one `SELECT` from one materialized view or keyed table, and its lists, is refused. For a
/// subscriber who `resumes`, a name that nothing has stands for the relation that was renamed from it.
///
/// `named` gets the relations that the SQL names, by the names that it uses. If it fails, they are those that were found by then.
pub fn bind_live(
    catalog: &Catalog,
    statement: &Statement,
    parameters: &[Parameter],
    reader: Reader,
    resumes: bool,
    named: &mut BTreeMap<String, Relation>,
) -> Result<LiveSelect> {
    let named = Mutex::new(named);
    let bind = |quotes_parameters| {
        let syntax = parse_statement(statement.sql())?;
        let Syntax::Query(query) = &syntax else {
            return Err(refusal(statement.tag()));
        };
        let (mut context, vacated) = (Context::new(catalog), RefCell::new(BTreeMap::new()));
        let find_vacated = |name: &str| {
            let (relation, _) = catalog.vacated_names.get(name).filter(|_| resumes)?;
            vacated.borrow_mut().insert(*relation, name.to_owned());
            Some(*relation)
        };
        let find = |name: &str| catalog.find(name).or_else(|| find_vacated(name));
        context.reader = Some(reader);
        let mut binder = Binder::new(&context, &find, Parameters::Given(parameters));
        binder.search_path = statement.search_path.clone();
        binder.quotes_parameters = quotes_parameters;
        let bound = binder.with_settled_parameters(statement.sql(), &syntax, |binder| binder.query(query));
        let with_name = |relation| {
            let vacated = vacated.borrow().get(&relation).cloned();
            (vacated.unwrap_or_else(|| catalog.describe(relation).0.to_owned()), relation)
        };
        named.lock().expect("its holders do not panic").extend(binder.mentions.iter().map(|it| with_name(it.relation)));
        let bound = bound?;
        // The query is bound again whenever its reader resumes, and by then a cut name may mean another relation.
        if binder.mentions.iter().any(|mention| mention.is_cut) {
            return Err(refusal("a relation's cut name").hint("Write its whole name, which GET /v1/catalog lists."));
        }
        let mut sources = Vec::new();
        let has_lists = find_sources(catalog, &bound.rel, &mut sources)?;
        let first = *sources.first().ok_or_else(|| refusal("a SELECT that reads no view or table"))?;
        if !has_lists {
            check_one_select(statement.sql())?;
        }
        let calls_functions = !binder.inlining.called.is_empty();
        let (columns, mut relations) = (bound.columns(), binder.into_reads());
        let mut visited = 0;
        while let Some(&relation) = relations.get(visited) {
            if let Relation::View(id) = relation
                && catalog.views[&id].materialized.is_none()
            {
                relations.extend(&catalog.views[&id].reads);
            }
            visited += 1;
        }
        let declared = (0..).zip(&bound.outputs).filter_map(|(at, it)| Some((at, context.declared(it)?))).collect();
        let optimized = optimize_query(&context, bound.rel, bound.outputs, columns.len())?;
        let (lists, source) = lists::find(catalog, &optimized.plan)?;
        Ok(LiveSelect {
            plan: optimized.plan,
            source: source.unwrap_or(first),
            lists,
            columns,
            declared,
            key: optimized.key,
            relations,
            reads_claims: context.reads_claims.get(),
            calls_functions,
        })
    };
    let zone = Zone::stored(statement.time_zone());
    on_large_stack(|| in_time_zone(&zone, || with_either_typing(&Parameters::Given(parameters), bind)))
}

/// Whether a live query may name several relations, by its text alone.
pub fn may_name_several(statement: &Statement) -> bool {
    fn has_from_list(query: &Query) -> bool {
        match &*query.body {
            SetExpr::Query(inner) => has_from_list(inner),
            SetExpr::Select(select) => select.from.len() > 1,
            _ => false,
        }
    }
    let tokens = tokenize(statement.sql()).unwrap_or_default();
    let count = |keywords: &[Keyword]| {
        tokens.iter().filter(|it| matches!(&it.token, Token::Word(word) if keywords.contains(&word.keyword))).count()
    };
    count(&[Keyword::WITH, Keyword::JOIN]) > 0
        || count(&[Keyword::SELECT, Keyword::TABLE]) > 1
        || on_large_stack(|| matches!(parse_statement(statement.sql()), Ok(Syntax::Query(it)) if has_from_list(&it)))
}

/// The name by which a live query reads its relation, unless it writes that with a schema.
pub fn unqualified_relation(statement: &Statement) -> Option<String> {
    // No schema can be written that has this name.
    let (schema, mut catalog) = ("\u{1}".repeat(64), Catalog::default());
    catalog.schemas.insert(schema.clone(), 0);
    let named = named_relation(&catalog, &statement.clone().with_search_path(SearchPath(vec![schema.clone()])))?;
    Some(named.strip_prefix(&qualified_name(&schema, ""))?.to_owned())
}

/// The name of the relation that a live query reads. It is found even if [`bind_live`] refuses the query.
pub fn named_relation(catalog: &Catalog, statement: &Statement) -> Option<String> {
    on_large_stack(|| {
        let Ok(Syntax::Query(query)) = parse_statement(statement.sql()) else { return None };
        let (context, named) = (Context::new(catalog), Cell::new(None));
        // FROM is bound first, and binding ends at the first name, since none is found.
        let find = |name: &str| {
            let is_better = |earlier: &String| catalog.find(earlier).is_some() || catalog.find(name).is_none();
            named.set(named.take().filter(is_better).or_else(|| Some(name.to_owned())));
            None
        };
        let mut binder = Binder::new(&context, &find, Parameters::Given(&[]));
        binder.search_path = statement.search_path.clone();
        binder.query(&query).err()?;
        named.take()
    })
}

fn refusal(what: &str) -> Error {
    Error::unsupported(format_args!("{what} in a live query")).hint(
        "A live query reads one materialized view or keyed table, and may join it to short lists from others. Make a materialized view of this query, and subscribe to that.",
    )
}

fn check_one_select(sql: &str) -> Result<()> {
    let is_select = |token: &Token| matches!(token, Token::Word(word) if word.keyword == Keyword::SELECT);
    if tokenize(sql)?.iter().filter(|token| is_select(&token.token)).count() > 1 {
        return Err(refusal("a set operation, or a subquery that is no list,"));
    }
    Ok(())
}

/// Collects the views and tables that `rel` reads. One appears several times under grouping sets, which are a union of
/// aggregates. Returns whether it joins two of them.
fn find_sources(catalog: &Catalog, rel: &Rel, sources: &mut Vec<Source>) -> Result<bool> {
    match rel.op {
        Op::View(id) => sources.push(Source::View(id)),
        Op::Table(id) if catalog.tables[&id].key.is_some() => sources.push(Source::Table(id)),
        Op::Table(_) | Op::Late(_) => return Err(refusal("reading an append-only table")),
        Op::AsOf(_) | Op::Closed(_) => return Err(refusal("an as-of join")),
        Op::Window(_) => return Err(refusal("a window function")),
        Op::Series { .. } => return Err(refusal("a function that returns a set")),
        _ => {}
    }
    let (mut reading_inputs, mut has_join) = (0, false);
    for input in &rel.inputs {
        let before = sources.len();
        has_join |= find_sources(catalog, input, sources)?;
        reading_inputs += usize::from(sources.len() > before);
    }
    // `now()` is joined to the rows too, but reads nothing.
    Ok(has_join || matches!(rel.op, Op::Join(_)) && reading_inputs > 1)
}
