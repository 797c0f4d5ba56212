//! What a statement needs of a token. It is judged by its plan, so a view that only names a query hides nothing.

use freshet_plan::{Catalog, Plan, Relation};
use freshet_protocol::results::Source;
use freshet_sql::{Command, Write};

use super::select::sources;
use crate::{Error, Grant, Kind, Result};

pub(super) fn permit(grant: &Grant, catalog: &Catalog, command: &Command) -> Result<()> {
    let may_read = |plan: &Plan| {
        sources(plan).into_iter().try_for_each(|(source, _)| grant.may_read_relation(catalog, source.into()))
    };
    grant.is_valid()?;
    match command {
        Command::Select(select) => may_read(&select.plan),
        Command::Write(write) => {
            grant.may_ingest(&catalog.tables[&write.table].name).and(may_read(&write.plan))?;
            write.returning.as_ref().map_or(Ok(()), |_| grant.may_read_relation(catalog, Relation::Table(write.table)))
        }
        Command::Define | Command::Explain(_) | Command::ShowSinks => grant.may_administer(),
        Command::Nothing => Ok(()),
    }
}

/// For a session with `row_security = off`, such as `pg_dump`'s, which would rather fail than miss rows.
pub(super) fn refuse_policies(grant: &Grant, catalog: &Catalog, plan: &Plan, named: &[Relation]) -> Result<()> {
    let mut read = sources(plan).into_iter().map(|(source, _)| source.into()).chain(named.iter().copied());
    let Some(relation) = read.find(|it| grant.reader().is_some() && catalog.is_protected(*it)) else { return Ok(()) };
    let message =
        format!("query would be affected by row-level security policy for \"{}\"", catalog.describe(relation).0);
    Err(Error::new(Kind::Forbidden, "forbidden", message)
        .hint("Use an administrator's token, or SET row_security = on."))
}

/// `ON CONFLICT` reads the table that it writes. It would take a hidden row for none, and overwrite it. So would a write
/// that leaves columns out, unless its refusal told the hidden row's key.
pub(super) fn refuse_blind_insert(grant: &Grant, catalog: &Catalog, write: &Write, tag: &str) -> Result<()> {
    let target = Source::Table(write.table);
    if !matches!(tag, "INSERT" | "COPY") || !grant.has_row_filter(catalog, target) {
        return Ok(());
    }
    if sources(&write.plan).iter().any(|(source, _)| *source == target) {
        let message = "an INSERT can't read its own table, as ON CONFLICT does, while a policy hides rows of it";
        return Err(Error::new(Kind::Forbidden, "forbidden", message));
    }
    if !write.omitted.is_empty() {
        let message = format!("{tag} can't leave columns out while a policy hides rows of the table");
        return Err(Error::new(Kind::Forbidden, "forbidden", message).hint("Give every column, if need be as NULL."));
    }
    Ok(())
}
