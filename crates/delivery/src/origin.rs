//! What a subscription was made from, so that it can be made again when what it reads is redefined.
//!
//! A change of a table's columns, or of who may see which rows, makes a subscriber's plans wrong from its first epoch on.
//! So before each message of an epoch with a newer catalog, her relations are looked at. If one has changed, her request
//! is resolved again, and she gets a snapshot.

use std::sync::Arc;

use freshet_plan::{Catalog, Relation};
use freshet_protocol::results::Failure;
use freshet_protocol::{CatalogVersion, Epoch, ViewId};

use crate::subscribe::Resolved;
use crate::subscription::Followed;
use crate::{Interest, Reason, Refusal, Shared};

pub(crate) struct Origin {
    interest: Interest,
    /// All that it depends on.
    relations: Vec<Relation>,
    /// The newest version in which one of them was defined. It can't be followed from an epoch before that.
    pub defined_in: CatalogVersion,
    /// None of them has changed up to this version.
    pub checked: CatalogVersion,
}

/// What a newer catalog means for a subscription.
pub(crate) enum Renewal {
    Unchanged,
    /// It can't be told yet, so nothing may be sent.
    Unknown,
    Replanned(Box<[Followed]>),
    Ended(Reason),
}

impl Origin {
    pub fn new(interest: Interest, relations: Vec<Relation>, catalog: &Catalog) -> Origin {
        let defined_in =
            relations.iter().filter_map(|relation| catalog.defined_in(*relation)).max().unwrap_or_default();
        Origin { interest, relations, defined_in, checked: catalog.version }
    }

    /// Looks at the newest catalog, for a subscriber who holds this epoch. It is safe to cancel.
    pub async fn renew(&mut self, shared: &Arc<Shared>, held: Option<Epoch>) -> Renewal {
        let Ok(version) = shared.catalogs.newest().await else { return Renewal::Unknown };
        let is_unchanged =
            |relation: &Relation| version.catalog.defined_in(*relation).is_some_and(|it| it <= self.checked);
        if self.relations.iter().all(is_unchanged) {
            self.checked = version.catalog.version;
            return Renewal::Unchanged;
        }
        let is_gone = |relation: &Relation| version.catalog.defined_in(*relation).is_none();
        let was_dropped = |relation: &Relation| match relation {
            Relation::Table(_) => is_gone(relation),
            Relation::View(id) => version.catalog.dropped.iter().any(|dropped| dropped.id == *id),
        };
        if self.relations.iter().any(was_dropped) {
            return Renewal::Ended(Reason::ViewDropped);
        }
        let interest = Interest { after: held, ..self.interest.clone() };
        match shared.resolve(interest, &version).await {
            Ok(Resolved::Following(followed, origin)) => {
                *self = origin;
                Renewal::Replanned(followed)
            }
            Err(Refusal::NoCatalog(_) | Refusal::Query { may_pass: true, .. }) => Renewal::Unknown,
            Ok(Resolved::Dropped(_)) | Err(Refusal::NoSuchView(_)) => Renewal::Ended(Reason::ViewDropped),
            Err(refusal) => {
                let code = if let Refusal::Query { code, .. } = &refusal { code } else { "invalid_subscription" };
                Renewal::Ended(Failure::stopped(ViewId(0), code, &refusal.to_string()).into())
            }
        }
    }
}
