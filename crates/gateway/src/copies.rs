//! Keeps readers from what has yet to be copied from PostgreSQL.
//!
//! Until its copy, a new table is empty, a new column is NULL, and an enum whose labels have changed places sorts wrongly.
//! The statement that causes this records it in [`Copies`], and the follower changes the catalog again after the copy.
//! So every node knows from an epoch's catalog what may be read at that epoch.

use std::collections::{BTreeMap, BTreeSet};

use freshet_delivery::Version;
use freshet_plan::{Catalog, Copies, Declared, Expr, Plan, SinkStart};
use freshet_protocol::results::Source;
use freshet_protocol::{CatalogVersion, Epoch, TableId, ViewId};

use crate::sql::columns_read;
use crate::{Error, Kind, Result};

/// The first epoch at which all that a plan reads has been copied, directly or through views. Fails if something has not.
/// What the reader's `row_filter` reads of a table counts too.
pub(crate) fn complete_from(
    version: &Version,
    plan: &Plan,
    row_filter: impl Fn(Source) -> Option<Expr>,
) -> Result<Epoch> {
    let catalog = &version.catalog;
    let mut newest = complete_since(catalog, plan)?;
    let read = if catalog.copies.columns.is_empty() { BTreeMap::new() } else { columns_read(plan) };
    for source in read.into_keys() {
        if let Source::Table(id) = source
            && catalog.copies.columns.contains_key(&id)
            && let Some(filter) = row_filter(source)
        {
            newest = newest.max(copied_since(catalog, id, filter.columns())?);
        }
    }
    Ok(match newest {
        CatalogVersion(0) => Epoch(0),
        since => version.epoch_of(since),
    })
}

/// It is 0 if the plan reads no followed table, or only what was copied before an import. It also fails for an outdated view.
pub(crate) fn complete_since<'a>(catalog: &'a Catalog, plan: &'a Plan) -> Result<CatalogVersion> {
    crate::sql::outdated::check_not_read(catalog, plan)?;
    let (mut newest, mut seen) = (CatalogVersion(0), BTreeSet::new());
    let mut unvisited = Vec::from_iter(Some(plan).filter(|_| !catalog.copies.columns.is_empty()));
    while let Some(plan) = unvisited.pop() {
        for (source, read) in columns_read(plan) {
            match source {
                Source::Table(id) if catalog.copies.columns.contains_key(&id) => {
                    newest = newest.max(copied_since(catalog, id, read)?);
                }
                Source::View(id) if seen.insert(id) => unvisited.extend(plan_of(catalog, id)),
                _ => {}
            }
        }
    }
    Ok(newest)
}

/// Since when a followed table has had its rows, and its source's values in the columns that are `read`.
fn copied_since(catalog: &Catalog, id: TableId, read: BTreeSet<usize>) -> Result<CatalogVersion> {
    let (table, columns) = (&catalog.tables[&id].name, &catalog.copies.columns[&id]);
    let mut newest = *columns.iter().flatten().min().ok_or_else(|| incomplete("the first copy", table))?;
    for since in read.into_iter().map(|at| columns.get(at).copied().flatten()) {
        newest = newest.max(since.ok_or_else(|| incomplete("the copy of a column", table))?);
    }
    Ok(newest)
}

fn plan_of(catalog: &Catalog, id: ViewId) -> Option<&Plan> {
    Some(&catalog.views.get(&id)?.materialized.as_ref()?.plan)
}

/// The name may be one that the reader has no right to read, but every token sees it in the status too.
fn incomplete(what: &str, table: &str) -> Error {
    let message = format!("{what} of table \"{table}\" from PostgreSQL is not complete");
    let error = Error::new(Kind::Invalid, "copy_incomplete", message);
    Error { sqlstate: "55000", ..error }
        .hint("Try again later. If something holds up the copy, the status names the problem.")
}

/// Brings the [`Copies`] of a new version up to date with its tables and sinks.
pub(crate) fn note_copies(old: &Catalog, new: &mut Catalog) {
    let of_table = |id: TableId| {
        let known = new.copies.columns.get(&id).map_or(&[][..], Vec::as_slice);
        let (table, first) = (&new.tables[&id], known.iter().flatten().min().copied());
        let since = |at: usize| match old.tables.get(&id).and_then(|table| table.columns.get(at)) {
            // A column has no name while its request is staged, or once that has been given up.
            _ if table.columns[at].name.is_empty() => first,
            Some(column) if !column.name.is_empty() && keeps_order(old, new, id, at) => *known.get(at)?,
            _ => None,
        };
        (id, (0..table.columns.len()).map(|at| since(table.spelled_by(at).unwrap_or(at))).collect())
    };
    let followed = new.sources.keys().copied().filter(|id| new.followed(*id).is_some());
    new.copies = Copies { columns: BTreeMap::from_iter(followed.map(of_table)), awaited_by: BTreeSet::new() };
    new.copies.awaited_by = views_awaiting_copies(new);
}

/// What [`Copies::awaited_by`] must be, given the rest of the catalog.
pub fn views_awaiting_copies(catalog: &Catalog) -> BTreeSet<ViewId> {
    let awaits = |view: &ViewId| plan_of(catalog, *view).is_some_and(|plan| complete_since(catalog, plan).is_err());
    catalog.sinks.followed().map(|(_, followed)| followed.view).filter(awaits).collect()
}

/// Refuses a sink that would begin without a snapshot while its view awaits a copy. It would owe the changes from now on, and
/// those can't be told from the rows that the copy brings.
pub(crate) fn check_new_sinks(old: &Catalog, new: &Catalog) -> Result<()> {
    for (run, followed) in new.sinks.followed().filter(|(_, it)| new.copies.awaited_by.contains(&it.view)) {
        if run.start == SinkStart::Now
            && old.sinks.followed().all(|(earlier, _)| earlier.number != run.number)
            && let Some(plan) = plan_of(new, followed.view)
        {
            let hint = "A sink without a snapshot can begin only once its view can be read. Create it in a request of its own, after the copy.";
            complete_since(new, plan).map_err(|error| error.hint(hint))?;
        }
    }
    Ok(())
}

/// Whether the stored values of a column are known to sort by its new labels as they did in PostgreSQL.
fn keeps_order(old: &Catalog, new: &Catalog, id: TableId, column: usize) -> bool {
    let [before, after] = [old, new].map(|catalog| match catalog.tables[&id].declared.get(&column) {
        Some(Declared::Enum(hash)) => catalog.enums.get(hash),
        _ => None,
    });
    let Some((before, after)) = before.zip(after).filter(|_| before != after) else { return before == after };
    before.iter().filter(|label| after.contains(label)).eq(after.iter().filter(|label| before.contains(label)))
}
