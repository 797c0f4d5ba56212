//! Opens a `SUBSCRIBE`. Only here can a name depend on a `search_path`, and so come to mean a relation of another schema.

use std::time::Duration;

use freshet_delivery::{Interest, Subscription, Version};
use freshet_gateway::{Gateway, Grant, LiveSql, Result};
use freshet_plan::{Catalog, PUBLIC, Relation, SearchPath, qualified_name};
use freshet_protocol::PublicEpoch;
use freshet_sql::{Parameter, Settings, Statement, Subscribe, may_name_several, resolve_name, unqualified_relation};

use super::refusal;

const EVERY_MAX: Duration = Duration::from_secs(3600);

/// Finds what the name in one `SUBSCRIBE` stands for.
struct Search<'a> {
    gateway: &'a Gateway,
    subscribe: &'a Subscribe,
    newest: &'a Version,
    path: SearchPath,
}

pub async fn open(
    (gateway, grant, settings): (&Gateway, &Grant, &Settings),
    subscribe: &Subscribe,
    parameters: &[Parameter],
) -> Result<Subscription> {
    let newest = gateway.delivery.catalogs().confirmed().await?;
    let (catalog, mut search_path) = (&newest.catalog, settings.search_path());
    let search = Search { gateway, subscribe, newest: &newest, path: search_path.clone() };
    let asks_for_schema = |query: &Statement| query.words().iter().any(|word| word == "current_schema");
    if catalog.searched(&search_path)[0] != PUBLIC && subscribe.query.as_ref().is_some_and(asks_for_schema) {
        let message = "current_schema is not supported in a live query, unless it is public";
        return Err(refusal("0A000", message).hint("Write the schema's name."));
    }
    let (mut views, mut wants_snapshot) = (Vec::new(), false);
    if subscribe.query.is_none() {
        views.push(search.name(&subscribe.view)?);
        wants_snapshot = !search.were_same(vec![(&subscribe.view, views[0].clone())]).await;
    } else if let Some(words) = subscribe.query.as_ref().filter(|it| may_name_several(it)).map(Statement::words) {
        // Each may be in another schema, so it keeps the whole path.
        let resolved =
            words.iter().filter_map(|word| Some((&word[..], resolve_name(catalog, &search_path, word).ok()?)));
        wants_snapshot = !search.were_same(resolved.collect()).await;
    } else if let Some(written) = subscribe.query.as_ref().and_then(unqualified_relation) {
        // The query is bound again after changes of the catalog, and must stay in its schema then.
        let name = search.name(&written)?;
        search_path.0.retain(|schema| qualified_name(schema, &written) == name);
        wants_snapshot = !search.were_same(vec![(&written, resolve_name(catalog, &search_path, &written)?)]).await;
    }
    let live = |query: &Statement| LiveSql {
        name: "query".into(),
        sql: query.sql().into(),
        parameters: parameters.to_vec(),
        time_zone: settings.zone_name(),
        search_path,
    };
    let interest = Interest {
        planner: None,
        views,
        after: subscribe.after.map(PublicEpoch),
        wants_snapshot,
        every: Duration::from_millis(subscribe.every_ms.unwrap_or(0)).min(EVERY_MAX),
        filters: subscribe.filters.clone(),
        time_zone: settings.zone_name(),
    };
    gateway.subscribe(grant, interest, Vec::from_iter(subscribe.query.as_ref().map(live))).await
}

impl Search<'_> {
    /// The name in the newest catalog. One who resumes means the relation that the path found at her epoch.
    fn name(&self, written: &str) -> Result<String> {
        let catalog = &self.newest.catalog;
        let name = resolve_name(catalog, &self.path, written)?;
        // A cut name may have meant another view in an earlier epoch, so only the whole one can be resumed.
        let Some(after) = self.subscribe.after else {
            return Ok(if self.subscribe.query.is_some() { name } else { catalog.whole_name(&name).to_owned() });
        };
        let found = catalog.find(&name);
        for earlier in self.candidates(written).take_while(|it| found.is_none() || *it != name) {
            let mut drops = catalog.dropped.iter().filter(|it| it.name == earlier);
            if drops.any(|it| self.gateway.uplink.public(self.newest.epoch_of(it.dropped)).0 > after) {
                return Ok(earlier);
            }
            let Some(former) = self.former_bearer(catalog, &earlier) else { continue };
            if found.is_none() {
                return Ok(earlier);
            }
            // She may have begun before the rename or after it.
            if found != Some(former) {
                let message = format!("\"{written}\" may have meant a view of another schema at that epoch");
                return Err(refusal("42P09", message).hint("Write the name with its schema."));
            }
        }
        Ok(name)
    }

    fn candidates(&self, written: &str) -> impl Iterator<Item = String> {
        self.path.0.iter().map(move |schema| qualified_name(schema, written))
    }

    /// The relation that has been renamed from this name, and can still be followed by it.
    fn former_bearer(&self, catalog: &Catalog, name: &str) -> Option<Relation> {
        match self.subscribe.query {
            Some(_) => catalog.vacated_names.get(name).map(|(relation, _)| *relation),
            None => catalog.former_names.get(name).map(|former| Relation::View(former.view)),
        }
    }

    /// Whether the path is known to have led from each written name to the same one at the epoch that she resumes from, if any.
    async fn were_same(&self, names: Vec<(&str, String)>) -> bool {
        let Some(after) = self.subscribe.after else { return true };
        let sealed = {
            let cluster = self.gateway.uplink.cluster();
            let epoch = cluster.numbering.epoch(PublicEpoch(after)).ok();
            epoch.and_then(|epoch| cluster.at_or_before(epoch).filter(|at| at.epoch == epoch))
        };
        let read;
        let then = match sealed {
            None => return false,
            Some(at) if at.catalog.version == self.newest.catalog.version => &self.newest.catalog,
            Some(at) => {
                read = self.gateway.delivery.catalogs().earlier(at.catalog).await;
                let Some(version) = &read else { return false };
                &version.catalog
            }
        };
        names.iter().all(|(written, name)| self.leads_only_to(then, written, name))
    }

    fn leads_only_to(&self, then: &Catalog, written: &str, name: &str) -> bool {
        let Ok(resolved) = resolve_name(then, &self.path, written) else { return false };
        let found = then.find(&resolved);
        let earlier = self.candidates(written).take_while(|it| found.is_none() || *it != resolved);
        let mut meant =
            Vec::from_iter(earlier.filter(|it| self.former_bearer(then, it).is_some_and(|it| Some(it) != found)));
        meant.extend((found.is_some() || meant.is_empty()).then_some(resolved));
        meant == [name]
    }
}
