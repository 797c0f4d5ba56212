//! From the names in a request to a subscription.

use std::time::Duration;

use freshet_plan::{Relation, View};
use freshet_protocol::{Epoch, ViewId};

use crate::delta::Filter;
use crate::subscription::Followed;
use crate::{Delivery, NoCatalog, Shape, Subscription, Version};

/// What a subscriber asks for.
#[derive(Clone, Debug, Default)]
pub struct Interest {
    pub views: Vec<String>,
    /// The epoch that it holds. Without one it starts with a snapshot.
    pub after: Option<Epoch>,
    /// The least time between two messages.
    pub every: Duration,
    /// Columns and their values as text. Each applies to those of the views that have the column.
    pub filters: Vec<(String, String)>,
}

#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error("there is no materialized view \"{0}\"")]
    NoSuchView(String),
    #[error("\"{0}\" is not a materialized view")]
    NotMaterialized(String),
    #[error("none of the views has a column \"{0}\" to filter by")]
    NoSuchColumn(String),
    #[error("the filter on \"{column}\" is wrong: {error}")]
    BadValue { column: String, error: freshet_scalar::Error },
    #[error(transparent)]
    NoCatalog(#[from] NoCatalog),
}

impl Delivery {
    pub async fn subscribe(&self, mut interest: Interest) -> Result<Subscription, Refusal> {
        let mut named = foldhash::HashSet::default();
        interest.views.retain(|name| named.insert(name.clone()));
        interest.after = interest.after.filter(|after| *after > Epoch(0));

        // The client may know more than we do yet: a new name, or an epoch by which an old name has a new meaning.
        let informed = interest.after <= self.0.uplink.cluster().sealed_epoch();
        // One with no epoch to tell us may have just given a name a new meaning, through another gateway.
        let mut version = match interest.after {
            Some(_) => self.catalogs().newest().await?,
            None => self.catalogs().confirmed().await?,
        };
        if !informed || interest.views.iter().any(|name| version.find(name).is_none()) {
            version = self.catalogs().certain().await?;
        }
        if let Some(last) = interest.after.and_then(|after| dropped_since(&version, &named, after)) {
            return Ok(Subscription::dropped(self.0.clone(), last));
        }

        let views = interest.views.iter().map(|name| find(&version, name)).collect::<Result<Vec<_>, _>>()?;
        let has = |view: &View, name: &str| view.columns.iter().any(|column| column.name == name);
        if let Some((name, _)) = interest.filters.iter().find(|(name, _)| !views.iter().any(|view| has(view.1, name))) {
            return Err(Refusal::NoSuchColumn(name.clone()));
        }
        let follow = |(id, view)| {
            let channel = self.0.watch(&version, id, view);
            Ok(Followed { filter: filter(&channel.shape, &interest.filters)?, channel })
        };
        let followed = views.into_iter().map(follow).collect::<Result<_, Refusal>>()?;
        Ok(Subscription::new(self.0.clone(), followed, interest.after, interest.every))
    }
}

fn find<'a>(version: &'a Version, name: &str) -> Result<(ViewId, &'a View), Refusal> {
    match version.find(name) {
        Some(Relation::View(id))
            if version.catalog.views[&id].materialized.is_some() && version.catalog.views[&id].index.is_none() =>
        {
            Ok((id, &version.catalog.views[&id]))
        }
        Some(_) => Err(Refusal::NotMaterialized(name.into())),
        None => Err(Refusal::NoSuchView(name.into())),
    }
}

/// The last epoch of a view that had one of these names at `after` and is gone. An `end` names that epoch and not the
/// one of the drop, so that a client that resumes after the `end` is never taken for one of the name's next bearer.
fn dropped_since(version: &Version, names: &foldhash::HashSet<String>, after: Epoch) -> Option<Epoch> {
    let dropped = version.catalog.dropped.iter().filter(|dropped| names.contains(&dropped.name));
    let first = dropped.map(|dropped| version.epoch_of(dropped.dropped)).filter(|epoch| *epoch > after).min()?;
    Some(Epoch(first.0 - 1))
}

fn filter(shape: &Shape, filters: &[(String, String)]) -> Result<Filter, Refusal> {
    let (mut columns, mut values) = (Vec::new(), Vec::new());
    for (index, column) in shape.columns.iter().enumerate() {
        for (name, text) in filters.iter().filter(|(name, _)| *name == column.name) {
            let value = freshet_scalar::parse(text, column.ty);
            values.push(value.map_err(|error| Refusal::BadValue { column: name.clone(), error })?);
            columns.push(index);
        }
    }
    Ok(Filter { values: shape.key_codec(&columns).encode_values(&values).into(), columns: columns.into() })
}
