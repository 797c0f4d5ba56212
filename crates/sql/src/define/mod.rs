//! Applies DDL to a catalog. Invariant: everything that a view `reads` exists, so nothing is dropped from under its
//! readers.

mod alter;
mod columns;
mod constraints;
mod copies;
mod function;
mod grant;
mod history;
mod identity;
mod index;
pub mod infer;
pub mod json_policies;
mod labels;
mod lifetimes;
mod named_source;
mod placement;
mod policy;
pub mod policy_indexes;
mod pools;
mod rename;
mod rename_column;
mod replace;
mod resume;
pub mod rewrite;
mod row_security;
mod schema;
mod sink;
mod sink_options;
mod source;
pub mod swap;
mod table;
mod version_column;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use freshet_plan::{
    Catalog, Column, Definition, Dropped, KafkaSource, LATE_SUFFIX, Materialized, Relation, SearchPath, Stops, Table,
    TableSource, View, may_be_cut,
};
use freshet_protocol::{CatalogVersion, Name, TableId, ViewId};
use freshet_scalar::{Zone, in_time_zone};
use sqlparser::ast;

pub use self::resume::BEING_RESUMED;
pub use self::source::{is_shared, options_of_source};
use crate::bind::{Binder, Mention, Parameters};
use crate::limits::on_large_stack;
use crate::optimize::{Optimized, optimize};
use crate::rel::Context;
use crate::syntax::event_time::without_emit_clause;
use crate::syntax::{
    CreateTable, CreateView, DropRelations, Names, RelationKind, Syntax, parse_query, parse_statement,
};
use crate::{Condition, Error, Result, Statement};

/// How many dropped views the catalog remembers. A subscriber who resumes an older one is told that it does not exist.
const DROPPED_MAX: usize = 10_000;

/// A catalog that is being changed, with indexes that keep a statement's cost independent of the catalog's size.
pub struct Definer<'a> {
    catalog: &'a mut Catalog,
    names: HashMap<String, Relation>,
    /// The views that read each relation. A list may still have views that were dropped.
    readers: BTreeMap<Relation, Vec<ViewId>>,
    /// The catalog's `next_id` before the first statement.
    first_id: u32,
    /// The new materialized views that replace views which existed before the first statement.
    successors: BTreeSet<ViewId>,
    /// The new ids that `RESUME` has given to views which existed before the first statement.
    renewed: BTreeSet<ViewId>,
    /// The first version of the request. It is earlier than the catalog's if the request was staged.
    request: CatalogVersion,
    /// The ids that other requests have taken since this one was staged.
    taken_ids: Range<u32>,
    stops: Stops,
    /// The views that have been replaced by ones with the same rows, each with its successor.
    with_same_rows: BTreeMap<ViewId, ViewId>,
    /// As [`freshet_plan::PendingSwap::stopped_before`].
    stopped_before: BTreeMap<ViewId, Vec<Name>>,
    /// As in [`swap::Defined`].
    resumed: BTreeSet<TableId>,
    placed: BTreeSet<ViewId>,
    to_resume: Vec<ViewId>,
    history_at_stake: BTreeMap<TableId, String>,
    /// Each view that replaces another, with the origin of the first that it stands in for.
    predecessors: BTreeMap<ViewId, ViewId>,
    /// The names by which views could be followed when they were dropped.
    dropped_names: BTreeSet<String>,
    /// The names that the tables had which have been replaced by empty ones.
    truncated: BTreeMap<TableId, String>,
    /// The tables that a rewrite has replaced. Unlike truncated ones, their successors get all their rows.
    refilled: BTreeSet<TableId>,
    /// What the last `ALTER TABLE` needs done with its table's rows.
    rewrite: Option<rewrite::Rewrite>,
    /// Whether `RESUME` has built an outdated view again.
    is_rebuilding: bool,
    /// What `DROP .. CASCADE` has dropped. Sinks go with it, unless other views have taken the names by the end.
    cascaded: BTreeSet<Relation>,
    /// The policies of each relation in which a name has lost its meaning, as by a drop.
    bereft_policies: BTreeMap<Relation, BTreeSet<String>>,
    /// The views that the present statement has dropped or replaced.
    removed_views: BTreeMap<ViewId, View>,
    /// The queries that the statements themselves have given to views, by the views' names.
    written_queries: BTreeMap<String, String>,
    /// The functions that have got another body.
    replaced_functions: BTreeSet<u32>,
}

/// The plan that a view's query would get today, unless it would be refused, and whether a function's correction has changed
/// one of its constants. The catalog is left as it is.
pub fn plan_anew(catalog: &mut Catalog, view: ViewId) -> (Option<freshet_plan::Plan>, bool) {
    let plan = || Some(Definer::new(catalog).bind_again(view, true).ok()?.optimized?.plan);
    on_large_stack(|| freshet_scalar::meets_correction(plan))
}

/// A view's query after binding, and after planning if that was asked for.
struct Bound {
    columns: Vec<Column>,
    reads: Vec<Relation>,
    mentions: Vec<Mention>,
    outer_names: Vec<(String, usize)>,
    declared: std::collections::BTreeMap<usize, freshet_plan::Declared>,
    optimized: Option<Optimized>,
    /// The SQL functions that it calls, and the calls that the search path has found outside `public`.
    calls: BTreeSet<u32>,
    searched_calls: Vec<(sqlparser::tokenizer::Span, String)>,
}

impl<'a> Definer<'a> {
    pub fn new(catalog: &'a mut Catalog) -> Self {
        let tables = catalog.tables.iter().map(|(id, table)| (table.name.clone(), Relation::Table(*id)));
        let views = catalog.views.iter().filter(|(_, view)| !view.definition.is_nameless);
        let names = tables.chain(views.clone().map(|(id, view)| (view.name.clone(), Relation::View(*id)))).collect();
        let mut readers = BTreeMap::<_, Vec<_>>::new();
        for (id, view) in views {
            for read in view.named_reads() {
                readers.entry(*read).or_default().push(*id);
            }
        }
        Self {
            first_id: catalog.next_id,
            request: catalog.version,
            catalog,
            names,
            readers,
            successors: BTreeSet::new(),
            renewed: BTreeSet::new(),
            taken_ids: 0..0,
            stops: Stops::default(),
            with_same_rows: BTreeMap::new(),
            stopped_before: BTreeMap::new(),
            resumed: BTreeSet::new(),
            placed: BTreeSet::new(),
            to_resume: Vec::new(),
            history_at_stake: BTreeMap::new(),
            predecessors: BTreeMap::new(),
            dropped_names: BTreeSet::new(),
            truncated: BTreeMap::new(),
            refilled: BTreeSet::new(),
            rewrite: None,
            is_rebuilding: false,
            cascaded: BTreeSet::new(),
            bereft_policies: BTreeMap::new(),
            removed_views: BTreeMap::new(),
            written_queries: BTreeMap::new(),
            replaced_functions: BTreeSet::new(),
        }
    }

    /// Applies statements in order, and tells whether anything changed.
    pub fn apply_all(&mut self, statements: &[Statement]) -> Result<bool> {
        on_large_stack(|| {
            let forgets = self.catalog.tables.values().any(|table| table.limit_of_past().is_some());
            let may_take_name = !self.catalog.former_names.is_empty()
                || !self.catalog.vacated_names.is_empty()
                || !statements.iter().all(Statement::only_creates);
            let (before, mut has_changed) = ((forgets && may_take_name).then(|| self.catalog.clone()), false);
            let meanings = if may_take_name { self.meanings_in_functions() } else { Vec::new() };
            for statement in statements {
                has_changed |= self.apply_alone(statement)?;
                self.keep_originals();
            }
            Condition::NOT_IN_PREREQUISITE_STATE.unless(
                self.to_resume.is_empty() || statements.len() == 1,
                "RESUME CASCADE can't be sent with other DDL, and neither can RESUME of a view that is behind in its fork",
            )?;
            self.check_policies()?;
            self.check_meanings_in_functions(&meanings)?;
            self.check_no_new_view_reads_resumed_table()?;
            self.forget_what_is_gone();
            if let Some(before) = before {
                self.history_at_stake = self.history_at_stake(&before)?;
            }
            schema::forget_comments(self.catalog);
            self.redirect_sinks()?;
            self.catalog.note_row_security_of_sources();
            Ok(has_changed)
        })
    }

    /// Applies a statement without what [`Definer::apply_all`] does at the end of a request.
    fn apply_alone(&mut self, statement: &Statement) -> Result<bool> {
        on_large_stack(|| in_time_zone(&Zone::stored(&statement.time_zone), || self.apply(statement)))
    }

    /// Forgets unused enums, the stops of views that are gone, and each former name that a materialized view has in the end.
    /// Subscribers who use such a name then follow that view. Live queries likewise follow whatever has taken a vacated name.
    fn forget_what_is_gone(&mut self) {
        let Catalog { views, former_names, vacated_names, left_stopped, origins, enums, tables, .. } = self.catalog;
        let declared = || tables.values().flat_map(|table| table.declared.values());
        enums.retain(|hash, _| declared().any(|it| *it == freshet_plan::Declared::Enum(*hash)));
        vacated_names.retain(|name, _| !self.names.contains_key(name.trim_start_matches(Catalog::LAPSED)));
        left_stopped.retain(|view, _| views.contains_key(view));
        origins.retain(|view, _| views.contains_key(view));
        former_names.retain(|name, _| !can_be_followed(views, self.names.get(name)));
    }

    fn apply(&mut self, statement: &Statement) -> Result<bool> {
        let names =
            Names { catalog: self.catalog, path: &statement.search_path, find: &|it| self.names.get(it).copied() };
        match names.resolve(parse_statement(statement.sql())?)? {
            Syntax::Schema(schema) => self.schema(&schema),
            Syntax::Comment(target, text) => self.comment(&target, &text),
            Syntax::Grant(grant) => self.grant(&grant),
            Syntax::CreateTable(create) => self.create_table(&create),
            Syntax::CreateView(create) => self.create_view(&create, statement).map_err(|error| Error {
                message: format!("{} (in view \"{}\")", error.message, create.name),
                ..error
            }),
            Syntax::CreateIndex(create) => self.create_index(&create),
            Syntax::Policy(policy) => self.policy(&policy, statement),
            Syntax::Function(function) => self.function(&function, statement),
            Syntax::Sink(sink) => self.sink(&sink),
            Syntax::Source(source) => self.named_source(&source),
            Syntax::Import(_) => Err(infer::not_inferred()),
            Syntax::Drop(drop) => self.drop(&drop),
            Syntax::SetViewOptions(set) => self.set_view_options(&set),
            Syntax::AlterPool(set) => self.alter_pool(&set),
            Syntax::Alter(alter) => self.alter(&alter),
            Syntax::Truncate(names, restarts) => {
                self.truncate(&names)?;
                names.iter().filter(|_| restarts).for_each(|name| self.restart_identities(name));
                Ok(true)
            }
            Syntax::Resume(kind, name, cascades) => self.resume(kind, &name, cascades),
            _ => Ok(false),
        }
    }

    fn is_taken(&self, name: &str) -> bool {
        let find = |name: &str| self.names.get(name).copied();
        find(name).is_some() || self.catalog.find_late_rows(find, name).is_some()
    }

    /// Fails if a relation has the name. Nor may one name be the cut form of another, since it would come to mean that
    /// other relation once its own was dropped.
    fn claim(&self, name: &str) -> Result<()> {
        Condition::DUPLICATE_TABLE.unless(!self.is_taken(name), format_args!("relation \"{name}\" already exists"))?;
        let cut = self.catalog.cut_qualified_name(name);
        let clashes = |(other, relation): (&String, &Relation)| {
            (other == cut || self.catalog.cut_qualified_name(other) == name) && !self.catalog.is_staged(*relation)
        };
        if may_be_cut(self.catalog.split_name(cut).1) && self.names.iter().any(clashes) {
            let error = Condition::DUPLICATE_TABLE.error(format!("relation \"{cut}\" already exists"));
            return Err(error.hint("Choose a name that differs within its first 63 bytes."));
        }
        Ok(())
    }

    fn next_id(&mut self) -> u32 {
        let id = self.catalog.next_id;
        self.catalog.next_id = if self.taken_ids.contains(&(id + 1)) { self.taken_ids.end } else { id + 1 };
        id
    }

    fn create_table(&mut self, create: &CreateTable) -> Result<bool> {
        if create.if_not_exists && self.is_taken(&create.name) {
            return Ok(false);
        }
        if create.star.is_some() {
            return Err(infer::not_inferred());
        }
        let mut table = table::table(self.catalog, create)?;
        self.claim(&table.name)?;
        if table.watermark.is_some() {
            self.claim(&format!("{}{LATE_SUFFIX}", table.name))?;
        }
        let id = TableId(self.next_id());
        if let Some(source) = source::source(create, &mut table, self.catalog, self.catalog.next_id)? {
            self.next_id();
            if let TableSource::Kafka(kafka) = &source {
                let errors = KafkaSource::errors_table(&table.name);
                self.claim(&errors.name)?;
                self.add_table(kafka.errors, errors);
            }
            self.catalog.sources.insert(id, source);
        }
        create.columns.iter().try_for_each(|column| table::note_enum(self.catalog, id, &column.data_type))?;
        self.secure_next_version(&table.name, &table.columns, &[]);
        self.add_table(id, table);
        self.add_constraints(id, create)?;
        version_column::check(&self.catalog.tables[&id])?;
        let has_version = self.catalog.tables[&id].version_column.is_some();
        crate::error::refuse(
            has_version && self.catalog.followed(id).is_some(),
            "a version_column in a followed table",
        )?;
        Ok(true)
    }

    fn add_table(&mut self, id: TableId, table: Table) {
        self.names.insert(table.name.clone(), Relation::Table(id));
        self.catalog.tables.insert(id, table);
    }

    fn create_view(&mut self, create: &CreateView, statement: &Statement) -> Result<bool> {
        if create.if_not_exists && self.is_taken(&create.name) {
            return Ok(false);
        }
        let kind = if create.materialized { RelationKind::MaterializedView } else { RelationKind::View };
        let replaced = self.names.get(&create.name).copied().filter(|_| create.or_replace);
        match replaced {
            Some(relation) => self.check_kind(relation, kind)?,
            None => self.claim(&create.name)?,
        }

        let predecessor = if let Some(Relation::View(old)) = replaced { self.catalog.views.get(&old) } else { None };
        let (discards_history, options) = history::split_option(&create.options)?;
        Condition::INVALID_PARAMETER
            .unless(create.materialized || options.is_empty(), "a plain view has no option but timezone and history")?;
        crate::error::refuse(
            !create.materialized && without_emit_clause(&create.query).is_some(),
            "EMIT ON WINDOW CLOSE in a plain view",
        )?;
        let pools = pools::of_new_view(&options, predecessor)?;
        let (column_names, next_id) = (create.column_names.clone(), self.catalog.next_id);
        let (named, time_zone) = (self.catalog.version, time_zone(create, statement)?);
        let definition =
            Definition { column_names, next_id, named, time_zone, discards_history, ..Definition::default() };
        let Bound { columns, reads, mentions, optimized, outer_names, declared, calls, searched_calls } =
            self.bind((&create.query, &statement.search_path), &definition, create.materialized)?;
        let mut sql = create.query_text(statement.sql()).to_owned();
        if mentions.iter().any(Mention::is_abridged) {
            // Those mentions have their places in the statement, and not in the query.
            let in_query = self.bind((&*parse_query(&sql)?, &statement.search_path), &definition, false)?.mentions;
            sql = self.with_whole_names(&sql, in_query);
        }
        if !searched_calls.is_empty() {
            let in_query = self.bind((&*parse_query(&sql)?, &statement.search_path), &definition, false)?;
            sql = function::with_schemas(&sql, in_query.searched_calls);
        }
        self.written_queries.insert(create.name.clone(), sql.clone());
        let mut view = View {
            name: create.name.clone(),
            sql,
            definition: Definition { outer_names, declared, calls, ..definition },
            columns,
            reads,
            created: self.catalog.version,
            materialized: optimized.map(|optimized| Materialized {
                placement: placement::of_new_view(self.catalog, &optimized.plan, predecessor),
                plan: optimized.plan.into(),
                key: optimized.key,
                pools,
            }),
            index: None,
        };
        match replaced {
            Some(Relation::View(old))
                if !discards_history && !self.catalog.needs_new_plan(old) && self.can_stand_for(old, &view) =>
            {
                return Ok(self.restate(old, view));
            }
            Some(Relation::View(old)) => self.replace_view(old, view)?,
            _ => {
                if create.materialized {
                    self.secure_next_version(&view.name, &view.columns, &view.reads);
                }
                view.definition.is_withheld = self.must_withhold(&view, None);
                self.share_with_namesake(&mut view);
                self.add_view(view);
            }
        }
        Ok(true)
    }

    /// Binds a view's query to the relations that there are now. It also plans it if `plans` is set.
    fn bind(&self, query: (&ast::Query, &SearchPath), definition: &Definition, plans: bool) -> Result<Bound> {
        let bind = || Context::planning(self.catalog, |context| self.bind_in(context, query, definition, plans));
        in_time_zone(&Zone::stored(&definition.time_zone), bind)
    }

    fn bind_in(
        &self,
        context: &Context,
        (query, path): (&ast::Query, &SearchPath),
        definition: &Definition,
        plans: bool,
    ) -> Result<Bound> {
        let find = |name: &str| self.names.get(name).copied();
        let mut binder = Binder::new(context, &find, Parameters::Given(&[]));
        binder.written_at = definition.next_id;
        binder.search_path = path.clone();
        let until_close = without_emit_clause(query);
        let mut query = binder.query(until_close.as_ref().unwrap_or(query))?;
        query.rename(&definition.column_names)?;
        let mut columns = query.columns();
        check_columns(&columns)?;
        let mentions = std::mem::take(&mut binder.mentions);
        let outer_names = binder.outer_names.take();
        let inlining = std::mem::take(&mut binder.inlining);
        let (calls, searched_calls, reads) = (inlining.called, inlining.searched, binder.into_reads());
        let declared = |value| context.declared_exactly(value).or_else(|| context.declared_precision(value));
        let mut declared: BTreeMap<_, _> =
            (0..).zip(&query.outputs).filter_map(|(at, it)| Some((at, declared(it)?))).collect();
        for at in (0..columns.len()).filter(|_| plans) {
            if let Some(spelled) = context.spelled(&query.outputs[at]) {
                declared.insert(columns.len(), freshet_plan::Declared::SpellingOf(at));
                columns.push(Column { name: String::new(), ty: spelled.ty });
                query.outputs.push(spelled);
            }
        }
        let mut optimized = plans.then(|| optimize(context, query.rel, query.outputs)).transpose()?;
        if let Some(Optimized { key, plan }) = &mut optimized {
            if until_close.is_some() {
                crate::optimize::emit_on_close(self.catalog, plan)?;
            }
            // Subscribers can't go by a column that they do not get.
            key.take_if(|key| key.iter().any(|at| columns[*at].name.is_empty()));
        }
        Ok(Bound { columns, reads, mentions, outer_names, declared, optimized, calls, searched_calls })
    }

    fn add_view(&mut self, view: View) -> ViewId {
        let id = ViewId(self.next_id());
        for read in view.named_reads() {
            self.readers.entry(*read).or_default().push(id);
        }
        self.names.insert(view.name.clone(), Relation::View(id));
        self.catalog.views.insert(id, view);
        id
    }

    /// The views whose SQL names this relation.
    fn readers_of(&self, relation: Relation) -> Vec<ViewId> {
        let readers = self.readers.get(&relation).into_iter().flatten().copied();
        readers.filter(|reader| self.catalog.views.contains_key(reader)).collect()
    }

    fn drop(&mut self, drop: &DropRelations) -> Result<bool> {
        let mut doomed = BTreeSet::new();
        for name in &drop.names {
            match self.names.get(name) {
                Some(relation) => {
                    self.check_kind(*relation, drop.kind)?;
                    doomed.insert(*relation);
                }
                None if self.is_taken(name) => {
                    return Err(Condition::WRONG_OBJECT_TYPE
                        .error(format!("\"{name}\" holds a table's late rows"))
                        .hint("It goes when its table is dropped."));
                }
                None => Condition::UNDEFINED_TABLE
                    .unless(drop.if_exists, format_args!("{} \"{name}\" does not exist", drop.kind.name()))?,
            }
        }
        self.drop_all(doomed, drop.cascade)
    }

    fn drop_all(&mut self, mut doomed: BTreeSet<Relation>, cascade: bool) -> Result<bool> {
        for (&table, source) in &self.catalog.sources {
            let TableSource::Kafka(source) = source else { continue };
            if doomed.contains(&Relation::Table(table)) {
                doomed.insert(Relation::Table(source.errors));
            } else if doomed.contains(&Relation::Table(source.errors)) {
                return Err(Condition::DEPENDENT_OBJECTS
                    .error(format!("\"{}\" holds a table's bad records", self.catalog.tables[&source.errors].name))
                    .hint("It goes when its table is dropped. DELETE empties it."));
            }
        }
        let mut unvisited: Vec<Relation> = doomed.iter().copied().collect();
        while let Some(relation) = unvisited.pop() {
            for reader in self.readers.remove(&relation).into_iter().flatten() {
                if self.catalog.views.contains_key(&reader) && doomed.insert(Relation::View(reader)) {
                    if !cascade && self.catalog.views[&reader].index.is_none() {
                        return Err(self.still_read(relation, reader));
                    }
                    unvisited.push(Relation::View(reader));
                }
            }
        }
        self.cascaded.extend(doomed.iter().filter(|_| cascade));
        self.altering(&doomed, |this| {
            doomed.iter().for_each(|relation| this.remove(*relation));
            Ok(())
        })?;
        let forgotten = self.catalog.dropped.len().saturating_sub(DROPPED_MAX);
        self.catalog.dropped.drain(..forgotten);
        Ok(!doomed.is_empty())
    }

    fn remove(&mut self, relation: Relation) {
        let (name, _) = self.describe(relation);
        self.names.remove(&name);
        self.catalog.policies.remove(&relation);
        self.catalog.vacated_names.retain(|_, (bearer, _)| *bearer != relation);
        match relation {
            Relation::Table(id) => {
                self.catalog.tables.remove(&id);
                if let Some(TableSource::Postgres(source)) = self.catalog.sources.remove(&id) {
                    let mut others = self.catalog.sources.keys().filter_map(|other| self.catalog.followed(*other));
                    if others.all(|other| other.database.slot != source.database.slot) {
                        self.catalog.unused_slots.push(source.database);
                    }
                }
                self.catalog.resumed.remove(&id);
            }
            Relation::View(id) => {
                let view = self.catalog.views.remove(&id).expect("it has a name");
                let former = self
                    .catalog
                    .former_names
                    .iter()
                    .filter(|(name, it)| it.view == id && !self.names.contains_key(*name));
                self.dropped_names.extend(former.map(|(name, _)| name).chain([&name]).cloned());
                // Nobody has seen a view that was created in this same version, unless it replaced an older one. So its
                // drop needs no record.
                if view.materialized.is_some() && (view.created != self.catalog.version || self.is_from_before(id)) {
                    self.note_drop(id, name, view.created);
                }
                self.removed_views.insert(id, view);
            }
        }
    }

    /// Remembers a dropped view under its name and its former names, so that its subscribers are told.
    fn note_drop(&mut self, id: ViewId, name: String, created: CatalogVersion) {
        // If it took another view's former name in this request, those who use that name have never followed it.
        let name = Some(name).filter(|name| !self.catalog.former_names.contains_key(name));
        let former = self.catalog.former_names.extract_if(.., |_, former| former.view == id).map(|(name, _)| name);
        // Those who use a name that another view has taken go on with that one.
        let former = former.filter(|name| !can_be_followed(&self.catalog.views, self.names.get(name)));
        let dropped = self.catalog.version;
        let record = |name| Dropped { id, name, created, dropped, name_was_taken: false };
        self.catalog.dropped.extend(former.chain(name).map(record));
    }

    fn describe(&self, relation: Relation) -> (String, RelationKind) {
        match relation {
            Relation::Table(id) => (self.catalog.tables[&id].name.clone(), RelationKind::Table),
            Relation::View(id) if self.catalog.views[&id].index.is_some() => {
                (self.catalog.views[&id].name.clone(), RelationKind::Index)
            }
            Relation::View(id) => {
                let view = &self.catalog.views[&id];
                (
                    view.name.clone(),
                    if view.materialized.is_some() { RelationKind::MaterializedView } else { RelationKind::View },
                )
            }
        }
    }

    fn check_kind(&self, relation: Relation, expected: RelationKind) -> Result<()> {
        match self.describe(relation) {
            (_, kind) if kind == expected => Ok(()),
            (name, kind) => Err(Condition::WRONG_OBJECT_TYPE
                .error(format!("\"{name}\" is not a {}", expected.name()))
                .hint(format!("It is a {}, so write {} in the statement.", kind.name(), kind.name().to_uppercase()))),
        }
    }

    fn still_read(&self, relation: Relation, reader: ViewId) -> Error {
        let ((name, kind), reader) = (self.describe(relation), &self.catalog.views[&reader].name);
        Condition::DEPENDENT_OBJECTS
            .error(format!("cannot drop {} \"{name}\" because view \"{reader}\" depends on it", kind.name()))
            .hint("Use DROP ... CASCADE to drop the dependent objects too.")
    }
}

fn can_be_followed(views: &BTreeMap<ViewId, View>, bearer: Option<&Relation>) -> bool {
    matches!(bearer, Some(Relation::View(id)) if views[id].materialized.is_some() && views[id].index.is_none())
}

/// The time zone that a new view's options name, or else that of the session.
fn time_zone(create: &CreateView, statement: &Statement) -> Result<freshet_plan::ZoneName> {
    match create.time_zone.as_ref().map(|name| pools::constant(name, freshet_plan::Type::Text)).transpose()? {
        Some(freshet_plan::Value::Text(name)) => crate::zone_name(&name),
        Some(_) => Err(Condition::INVALID_PARAMETER.error("the option timezone can't be NULL")),
        None => Ok(statement.time_zone().clone()),
    }
}

fn check_columns(columns: &[Column]) -> Result<()> {
    Condition::INVALID_TABLE_DEFINITION.unless(!columns.is_empty(), "a table or view needs at least one column")?;
    let mut seen = BTreeSet::new();
    match columns.iter().find(|column| !seen.insert(&column.name)) {
        Some(Column { name, .. }) => Err(Condition::DUPLICATE_COLUMN
            .error(format!("column \"{name}\" specified more than once"))
            .hint("Give each column a name of its own.")),
        None => Ok(()),
    }
}
