//! `GET /v1/catalog`: the tables and views that there are.

use std::collections::{BTreeMap, BTreeSet};

use axum::Json;
use axum::extract::State;
use freshet_bounds::StateBounds;
use freshet_plan::{Catalog, Column, Relation, RowSecurity, Table};
use freshet_protocol::ViewId;
use serde_json::{Value, json};

use crate::{Gateway, Result};

pub(super) async fn list(State(gateway): State<Gateway>) -> Result<Json<Value>> {
    let version = gateway.delivery.catalogs().certain().await?;
    let catalog = &version.catalog;
    let table = |table: &Table| {
        let (positions, live): (Vec<_>, Vec<_>) = table.live_columns().map(|(at, column)| (at, column.clone())).unzip();
        let among_live = |at: &usize| positions.partition_point(|position| position < at);
        let key = table.key.as_ref().map(|key| key.iter().map(among_live).collect::<Vec<_>>());
        let on_conflict = key.as_ref().map(|_| if table.replaces_rows { "replace" } else { "error" });
        json!({"name": table.name, "columns": columns(&live), "key": key, "on_conflict": on_conflict})
    };
    let tables: Value = catalog.tables.values().map(table).collect();
    let status = gateway.uplink.cluster().status().cloned().unwrap_or_default();
    let mut bounds = Vec::from_iter(catalog.plans.by_team.values().map(|plan| StateBounds::new(catalog, &plan.graph)));
    let mut former_names = former_names(catalog);
    let views = catalog.views.iter().filter(|(_, view)| view.index.is_none() && !view.definition.is_nameless).map(|(id, view)| {
        let coverage = status.coverage.iter().filter(|coverage| coverage.version == catalog.covers_as_of(catalog.original(*id)));
        let covers = coverage
            .filter(|it| catalog.sources_of(*id).contains(&Relation::Table(it.table)))
            .filter_map(|it| Some((catalog.tables.get(&it.table)?.name.clone(), gateway.uplink.public(it.since).0)));
        let state = bounds.iter_mut().find_map(|team| team.of(*id));
        json!({
            "id": id,
            "name": view.name,
            "former_names": former_names.remove(id).unwrap_or_default(),
            "columns": columns(freshet_plan::visible(&view.columns)),
            "materialized": view.materialized.is_some(),
            "pools": catalog.serving_replicas(*id).iter().map(|replica| replica.team.pool()).collect::<BTreeSet<_>>(),
            "sql": view.sql,
            "copy_of": view.original().map(|original| &catalog.views[&original].name),
            "timezone": view.definition.time_zone.0,
            "covers": covers.collect::<Value>(),
            "state": state.map(|state| json!({"bound": state.bound.name(), "notes": state.notes})),
        })
    });
    let indexes = catalog.views.iter().filter_map(|(id, index)| {
        let on = match index.reads.first()? {
            Relation::Table(table) => &catalog.tables[table].name,
            Relation::View(view) => &catalog.views[view].name,
        };
        Some(json!({"id": id, "name": index.name, "on": on, "columns": index.index.as_ref()?, "automatic": index.definition.is_automatic}))
    });
    let indexes: Value = indexes.collect();
    let policies = catalog.policies.iter().flat_map(|(relation, policies)| {
        let (on, _) = catalog.describe(*relation);
        policies.iter().map(move |(name, it)| json!({"name": name, "on": on, "roles": it.roles, "using": it.condition}))
    });
    let (views, policies): (Value, Value) = (views.collect(), policies.collect());
    let secured = catalog.row_security.iter().filter(|(_, security)| **security == RowSecurity::Enabled);
    Ok(Json(json!({
        "version": catalog.version,
        "schemas": Vec::from_iter(catalog.schemas.keys()),
        "tables": tables,
        "views": views,
        "indexes": indexes,
        "policies": policies,
        "row_security": secured.map(|(name, _)| &**name).collect::<Value>(),
    })))
}

/// The names that each view has given up, as far as the catalog remembers them.
fn former_names(catalog: &Catalog) -> BTreeMap<ViewId, BTreeSet<&str>> {
    let mut names = BTreeMap::<_, BTreeSet<_>>::new();
    for (name, former) in &catalog.former_names {
        names.entry(former.view).or_default().insert(name.as_str());
    }
    for (name, (relation, _)) in &catalog.vacated_names {
        if let Relation::View(view) = relation {
            names.entry(*view).or_default().insert(name.trim_start_matches(Catalog::LAPSED));
        }
    }
    names
}

pub(super) fn columns(columns: &[Column]) -> Value {
    columns.iter().map(|column| json!({"name": column.name, "type": freshet_scalar::type_name(column.ty)})).collect()
}
