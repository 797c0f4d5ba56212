//! Creates, changes and drops sinks, and has them follow the names of their views through other DDL.

use std::collections::BTreeSet;

use freshet_plan::{Relation, Sink, SinkDestination, SinkHalt, SinkRun, SinkStart, SinkView, assigned_pools};
use freshet_protocol::backlog::BacklogId;
use freshet_protocol::{DEFAULT_POOL, Name, ViewId};
use sqlparser::ast::SqlOption;

use super::{Definer, sink_options};
use crate::syntax::{SinkAction, SinkStatement};
use crate::{Condition, Error, Result};

impl Definer<'_> {
    pub(super) fn sink(&mut self, SinkStatement { name, is_conditional, action }: &SinkStatement) -> Result<bool> {
        let before = self.catalog.sinks.by_name.get(name).cloned();
        let sink = match (action, before.clone()) {
            (SinkAction::Create { views, options }, None) => self.new_sink(views, options)?,
            (SinkAction::Create { .. }, Some(_)) | (_, None) if *is_conditional => return Ok(false),
            (SinkAction::Create { .. }, Some(_)) => {
                return Err(Condition::DUPLICATE_OBJECT.error(format!("sink \"{name}\" already exists")));
            }
            (_, None) => {
                let error = Condition::UNDEFINED_OBJECT.error(format!("sink \"{name}\" does not exist"));
                return Err(error.hint("SHOW SINKS lists them."));
            }
            (SinkAction::Drop, Some(_)) => return Ok(self.catalog.sinks.by_name.remove(name).is_some()),
            (SinkAction::Pause, Some(sink)) => Sink { is_paused: true, ..sink },
            (SinkAction::Resume { from_now }, Some(sink)) => self.resumed_sink(name, sink, *from_now)?,
            (SinkAction::Set(options), Some(sink)) => {
                let options = sink_options::changed(&sink.options, options)?;
                Sink { settings: sink_options::settings(&options)?, options, ..sink }
            }
        };
        self.check_tables_are_free(name, &sink)?;
        self.check_topic_is_free(name, &sink)?;
        let has_changed = before.as_ref() != Some(&sink);
        self.catalog.sinks.by_name.insert(name.clone(), sink);
        Ok(has_changed)
    }

    fn new_sink(&mut self, names: &[String], options: &[SqlOption]) -> Result<Sink> {
        let options = sink_options::read(options)?;
        let settings = sink_options::settings(&options)?;
        if names.len() > 1 && !matches!(settings.destination, SinkDestination::Postgres(_)) {
            let error = Error::unsupported("a sink of several views to anything but PostgreSQL");
            return Err(error.hint("Create a sink for each view."));
        }
        let mut views = Vec::new();
        for name in names {
            Condition::UNDEFINED_TABLE
                .unless(self.is_taken(name), format_args!("relation \"{name}\" does not exist"))?;
            let Some(view) = self.materialized_view(name) else {
                let error = Condition::WRONG_OBJECT_TYPE.error(format!("\"{name}\" is not a materialized view"));
                return Err(error.hint("Create a materialized view that selects from it, and a sink of that."));
            };
            let key = self.key_of(view).cloned();
            if key.is_none() && settings.is_keyed() {
                let message = format!("\"{name}\" has no key, by which its rows could be replaced in the destination");
                return Err(Condition::INVALID_COLUMN_REFERENCE
                    .error(message)
                    .hint("Select a primary key or all columns of the GROUP BY, or use emit = 'inserts'."));
            }
            let columns = self.catalog.views[&view].columns.clone();
            let own_name = self.catalog.split_name(name).1.to_owned();
            let (backlog, forks) = (BacklogId(0), Default::default());
            views.push(SinkView { name: name.clone(), own_name, view, columns, key, backlog, forks });
        }
        let tables = BTreeSet::from_iter(views.iter().map(SinkView::table_name));
        Condition::DUPLICATE_OBJECT
            .unless(tables.len() == views.len(), "two of the views would go to the same table")?;
        let pools = views.iter().map(|it| self.pools_of_view(it.view)).reduce(|a, b| &a & &b).unwrap_or_default();
        let Some(pool) = pools.get(DEFAULT_POOL).or(pools.first()).cloned() else {
            return Err(Error::unsupported("a sink of views that have no pool in common"));
        };
        let start = if sink_options::has_snapshot(&options) { SinkStart::Snapshot } else { SinkStart::Now };
        let run = Ok(self.new_run(&mut views, start));
        Ok(Sink { views, pool, options, settings, is_paused: false, run, nettings: Default::default() })
    }

    fn new_run(&mut self, views: &mut [SinkView], start: SinkStart) -> SinkRun {
        for view in views.iter_mut() {
            view.backlog = BacklogId(self.next_id());
            view.forks.clear();
        }
        SinkRun { number: views[0].backlog.0, version: self.catalog.version, start }
    }

    fn resumed_sink(&mut self, name: &str, mut sink: Sink, from_now: bool) -> Result<Sink> {
        let refused = |message: String| Condition::NOT_IN_PREREQUISITE_STATE.error(message);
        match (sink.run.err().map(SinkHalt::reason), sink.settings.is_keyed(), from_now) {
            (None, _, false) => {}
            (Some(_), true, false) => sink.run = Ok(self.new_run(&mut sink.views, SinkStart::Rewrite)),
            (_, false, true) => sink.run = Ok(self.new_run(&mut sink.views, SinkStart::Now)),
            (_, true, true) => {
                let message = format!("skipping changes would leave wrong rows in the destination of sink \"{name}\"");
                return Err(refused(message).hint("Leave out FROM NOW."));
            }
            (Some(reason), false, false) => {
                let message = format!("sink \"{name}\" can't go on from where it was, because {reason}");
                return Err(refused(message).hint("RESUME FROM NOW sends only the changes that are yet to come."));
            }
        }
        sink.nettings.named.clear();
        Ok(Sink { is_paused: false, ..sink })
    }

    /// Two sinks would take a table of PostgreSQL from each other.
    fn check_tables_are_free(&self, name: &str, sink: &Sink) -> Result<()> {
        let tables = |sink: &Sink| {
            let SinkDestination::Postgres(to) = &sink.settings.destination else { return BTreeSet::new() };
            let schema = (to.database.host.clone(), to.database.port, to.database.name.clone(), to.schema.clone());
            sink.views.iter().map(|view| (schema.clone(), view.table_name().to_owned())).collect()
        };
        for (other, its) in self.catalog.sinks.by_name.iter().filter(|(other, _)| *other != name) {
            if let Some((_, table)) = tables(sink).intersection(&tables(its)).next() {
                let message = format!("sink \"{other}\" already writes to the table \"{table}\"");
                return Err(Condition::DUPLICATE_OBJECT.error(message).hint("Choose another postgres_schema."));
            }
        }
        Ok(())
    }

    /// A rewrite of upserts deletes every key of its topic, and would delete another sink's too.
    fn check_topic_is_free(&self, name: &str, sink: &Sink) -> Result<()> {
        let SinkDestination::Kafka(to) = &sink.settings.destination else { return Ok(()) };
        for (other, its) in self.catalog.sinks.by_name.iter().filter(|(other, _)| *other != name) {
            if let SinkDestination::Kafka(taken) = &its.settings.destination
                && taken.topic == to.topic
                && taken.settings.get("bootstrap.servers") == to.settings.get("bootstrap.servers")
                && (sink.settings.is_keyed() || its.settings.is_keyed())
            {
                let message = format!("sink \"{other}\" already writes to the topic \"{}\"", to.topic);
                return Err(Condition::DUPLICATE_OBJECT.error(message).hint("Upserts need a topic of their own."));
            }
        }
        Ok(())
    }

    fn materialized_view(&self, name: &str) -> Option<ViewId> {
        let Relation::View(id) = *self.names.get(name)? else { return None };
        let view = &self.catalog.views[&id];
        (view.materialized.is_some() && view.index.is_none()).then_some(id)
    }

    fn key_of(&self, view: ViewId) -> Option<&Vec<usize>> {
        self.catalog.views[&view].materialized.as_ref()?.key.as_ref()
    }

    fn pools_of_view(&self, view: ViewId) -> BTreeSet<Name> {
        assigned_pools(&self.catalog.views[&view].materialized.as_ref().expect("a sink follows it").pools)
    }

    /// Points each sink at the views that have its names at the end of a request, or refuses the request.
    pub(super) fn redirect_sinks(&mut self) -> Result<()> {
        let mut sinks = std::mem::take(&mut self.catalog.sinks.by_name);
        let meaning =
            |name: &String| self.materialized_view(name).or(self.catalog.former_names.get(name).map(|it| it.view));
        let is_dropped =
            |it: &SinkView| meaning(&it.name).is_none() && self.cascaded.contains(&Relation::View(it.view));
        sinks.retain(|_, sink| !sink.views.iter().any(is_dropped));
        for (sink, Sink { views, pool, nettings, .. }) in &mut sinks {
            nettings.shown_elsewhere.retain(|backlog| views.iter().any(|view| view.backlog == *backlog));
            for SinkView { name, view, columns, key, backlog, .. } in views {
                let refused = |what: &str| {
                    Condition::DEPENDENT_OBJECTS
                        .error(format!(
                            "cannot {what} materialized view \"{name}\" because sink \"{sink}\" depends on it"
                        ))
                        .hint("Drop the sink first. That discards the changes which it has not sent.")
                };
                *view = meaning(name).ok_or_else(|| refused("drop"))?;
                if self.catalog.views[view].columns != *columns || self.key_of(*view) != key.as_ref() {
                    return Err(refused("change the columns or the key of"));
                }
                if !self.pools_of_view(*view).contains(pool) {
                    return Err(refused("change the pool of"));
                }
                if self.pools_of_view(*view).len() > 1 {
                    nettings.shown_elsewhere.insert(*backlog);
                }
            }
        }
        self.catalog.sinks.by_name = sinks;
        self.check_new_pools_show_nothing_unsent()?;
        self.check_new_runs_miss_nothing()
    }

    /// A sink could never send the events that a new pool would show of a view which the sink's own has stopped.
    fn check_new_pools_show_nothing_unsent(&self) -> Result<()> {
        let of_events = |(_, sink): &(&String, &Sink)| sink.run.is_ok() && !sink.settings.is_keyed();
        for (sink, Sink { views, pool, .. }) in self.catalog.sinks.by_name.iter().filter(of_events) {
            for SinkView { name, view, .. } in views.iter().filter(|it| self.is_stopped_in(it.view, pool)) {
                let is_new =
                    |pool: &Name| self.catalog.serving_replicas(*view).iter().all(|it| *it.team.pool() != **pool);
                if self.pools_of_view(*view).iter().any(is_new) {
                    return Err(Condition::NOT_IN_PREREQUISITE_STATE
                        .error(format!(
                            "\"{name}\" is stopped, so sink \"{sink}\" would miss what another pool shows of it"
                        ))
                        .hint(format!("First send ALTER MATERIALIZED VIEW {name} RESUME.")));
                }
            }
        }
        Ok(())
    }

    /// A stopped view's rows are not known, so a sink could not tell which of them have come after its statement.
    fn check_new_runs_miss_nothing(&self) -> Result<()> {
        for sink in self.catalog.sinks.beginning_without_snapshot(self.catalog.version) {
            let is_stopped = |it: &&SinkView| self.is_stopped(it.view) || self.is_stopped_in(it.view, &sink.pool);
            if let Some(SinkView { name, .. }) = sink.views.iter().find(is_stopped) {
                return Err(Condition::NOT_IN_PREREQUISITE_STATE
                    .error(format!("\"{name}\" is stopped, so a sink can't tell which of its changes are yet to come"))
                    .hint(format!("First send ALTER MATERIALIZED VIEW {name} RESUME.")));
            }
        }
        Ok(())
    }
}
