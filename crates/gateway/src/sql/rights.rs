//! What a statement needs of a token. It is judged by its plan, so a view that only names a query hides nothing.

use freshet_plan::{Catalog, Plan};
use freshet_protocol::results::Source;
use freshet_sql::Command;

use super::select::sources;
use crate::{Error, Grant, Kind, Result};

pub(super) fn permit(grant: &Grant, catalog: &Catalog, command: &Command) -> Result<()> {
    let may_read = |plan: &Plan| {
        sources(plan).into_iter().try_for_each(|(source, _)| match source {
            Source::View(id) => grant.may_read(&catalog.views[&id].name),
            Source::Table(id) | Source::Late(id) => grant.may_read(&catalog.tables[&id].name),
        })
    };
    grant.is_valid()?;
    match command {
        Command::Select(select) => may_read(&select.plan),
        Command::Write(write) => grant.may_ingest(&catalog.tables[&write.table].name).and(may_read(&write.plan)),
        Command::Define | Command::Explain(_) => grant.may_administer(),
        Command::Nothing => Ok(()),
    }
}

/// `ON CONFLICT` reads the table that it writes. It would take a hidden row for none, and overwrite it.
pub(super) fn refuse_blind_insert(grant: &Grant, catalog: &Catalog, command: &Command, tag: &str) -> Result<()> {
    if let (Command::Write(write), "INSERT") = (command, tag)
        && grant.has_row_filter(catalog, Source::Table(write.table))
        && sources(&write.plan).iter().any(|(source, _)| *source == Source::Table(write.table))
    {
        let message = "an INSERT can't read its own table, as ON CONFLICT does, while a policy hides rows of it";
        return Err(Error::new(Kind::Forbidden, "forbidden", message));
    }
    Ok(())
}
