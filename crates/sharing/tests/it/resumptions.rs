//! What may be built beside a view that goes on from its kept state.

use freshet_plan::{Catalog, Relation, Stops};
use freshet_protocol::kept::{Kept, KeptState};
use freshet_protocol::results::Failure;
use freshet_protocol::{DEFAULT_POOL, Epoch, TeamId};
use freshet_sharing::{Resumable, Unplannable, update_teams};

const SCHEMA: &str = "CREATE TABLE marks (n INT) WITH (retention = '1 hour');
    CREATE TABLE pings (at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '1 minute')";
const VIEWS: &str = "CREATE MATERIALIZED VIEW source AS SELECT * FROM pings;
    CREATE MATERIALIZED VIEW reader AS SELECT lag(at) OVER (ORDER BY at), (SELECT count(*) FROM marks) FROM source";
const RESUME: &str = "ALTER MATERIALIZED VIEW reader RESUME";

fn apply(old: &Catalog, sql: &str, stops: &Stops, kept: &[Resumable]) -> Result<Catalog, Unplannable> {
    let mut new = Catalog { version: old.version.next(), ..old.clone() };
    freshet_sql::define_request(&mut new, &freshet_sql::parse(sql).unwrap(), stops).unwrap();
    update_teams(old, &mut new, |_| false, |_| stops.views.keys().copied().collect(), kept).map(|_| new)
}

/// Whether the request is accepted while these views are stopped, each with the epoch of its kept checkpoint.
fn is_accepted(schema: &str, stopped: &[(&str, Option<u64>)], request: &str) -> bool {
    let old = apply(&Catalog::default(), &format!("{schema}; {VIEWS}"), &Stops::default(), &[]).unwrap();
    let (mut stops, mut kept) = (Stops::default(), Vec::new());
    for (name, epoch) in stopped {
        let Some(Relation::View(view)) = old.find(name) else { panic!("no view {name}") };
        stops.views.insert(view, [(DEFAULT_POOL.into(), Failure::out_of_memory(view))].into());
        let (team, catalog, built) = (TeamId::default(), Default::default(), old.version);
        let state = epoch.map(|epoch| KeptState { team, epoch: Epoch(epoch), catalog, built });
        let catalog = state.is_some().then(|| old.clone().into_team(&TeamId::default()));
        kept.push(Resumable { kept: Kept { views: [(view, view)].into(), state, ..Kept::default() }, catalog });
    }
    match apply(&old, request, &stops, &kept) {
        Ok(_) => true,
        Err(Unplannable::SourceIsBehind { .. }) => false,
        Err(other) => panic!("{other:?}"),
    }
}

#[test]
fn resumed_view_meets_old_rows_of_no_source_that_another_pool_must_build() {
    let accepts = |schema, rest| is_accepted(schema, &[("reader", Some(5))], &format!("{RESUME}; {rest}"));
    let moved = "ALTER MATERIALIZED VIEW reader SET (pool = 'side')";
    assert!(accepts(SCHEMA, "CREATE MATERIALIZED VIEW top AS SELECT * FROM reader"));
    assert!(!accepts(SCHEMA, "CREATE MATERIALIZED VIEW top WITH (pool = 'side') AS SELECT * FROM reader"));
    assert!(!accepts(SCHEMA, moved));
    assert!(accepts("CREATE TABLE marks (n INT) WITH (retention = '1 hour'); CREATE TABLE pings (at DATE)", moved));
}

#[test]
fn resumed_view_meets_old_rows_of_no_source_that_begins_before_it() {
    let request = format!("ALTER MATERIALIZED VIEW source RESUME; {RESUME}");
    assert!(!is_accepted(SCHEMA, &[("source", None), ("reader", Some(5))], &request));
    let schema = format!("{SCHEMA} WITH (retention = '1 hour')");
    for (epoch, is_safe) in [(None, false), (Some(4), false), (Some(5), true), (Some(6), true)] {
        assert_eq!(is_accepted(&schema, &[("source", epoch), ("reader", Some(5))], &request), is_safe, "{epoch:?}");
    }
}
