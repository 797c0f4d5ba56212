//! Reads the rows that a query needs of the relations that the workers keep, as few as it can.
//!
//! Those that a key or an index finds come first. Once a relation has turned out to give few rows, their values are
//! looked up in the relations that it is joined to. Only what is left is scanned.

use std::collections::BTreeSet;

use freshet_dataflow::OneShot;
use freshet_delivery::{Route, Version};
use freshet_limits::Claim;
use freshet_live::{Link, common_lookup, links, listed_links, reads_once};
use freshet_plan::Plan;
use freshet_protocol::gateway::Sealed;
use freshet_protocol::results::Source;
use freshet_rows::lookup::{Condition, Lookup, NULL, Test};
use freshet_rows::{Changes, Codec};

use super::Running;
use super::buffer::Overlays;
use super::reader::{Decoder, Keeper, Page, Reader, size_of_pages};
use super::select::{Input, Stop};
use super::visible::Room;
use crate::Error;

/// The values of so many bytes of rows are looked up in another relation. More would be too many keys for a lookup.
const LINKED_BYTES_MAX: usize = 256 << 10;

/// What has been read of a query's inputs, by their positions.
pub(super) struct Read {
    /// The rows of those that the workers keep, or that an index of theirs has found.
    pub pages: Vec<(usize, Vec<Page>)>,
    /// For each that has an index in the store, what its rows must pass to matter.
    pub narrowed: Vec<Option<Lookup>>,
    pub claim: Claim,
}

pub(super) struct Gathered<'a> {
    running: &'a Running,
    version: &'a Version,
    plan: &'a Plan,
    inputs: &'a [Input],
    routes: &'a [Route],
    at: Sealed,
    links: Vec<Link>,
    /// For an input, a condition that it has a value which the statement lists.
    listed: Vec<(Source, Condition)>,
    /// For each input, its rows once they have been read. They have passed its sieve, if it has one.
    pages: Vec<Option<Vec<Page>>>,
    /// For each input, the last lookup that found too many rows.
    failed: Vec<Option<Lookup>>,
    claim: Claim,
}

impl<'a> Gathered<'a> {
    pub fn new(
        running: &'a Running,
        version: &'a Version,
        (plan, overlays): (&'a Plan, &Overlays),
        (inputs, routes): (&'a [Input], &'a [Route]),
        at: Sealed,
    ) -> Self {
        let kept = inputs.iter().map(|input| input.source);
        let mut links = links(plan, &Vec::from_iter(kept.filter(|source| reads_once(plan, *source))));
        // The transaction's own rows have further values, and the workers know nothing of the columns that it has added.
        let is_stored = |(source, column): (_, usize)| column < version.catalog.describe(From::from(source)).1.len();
        links.retain(|link| !overlays.contains_key(&link.from.0) && is_stored(link.to));
        let (pages, failed) = inputs.iter().map(|_| (None, None)).unzip();
        Gathered {
            running,
            version,
            plan,
            inputs,
            routes,
            at,
            links,
            listed: Vec::new(),
            pages,
            failed,
            claim: running.claim(),
        }
    }

    /// Reads the inputs without a policy that a key or an index finds, and tells whether there were any.
    pub async fn look_up(&mut self) -> Result<bool, Stop> {
        let (inputs, mut has_found) = (self.inputs, false);
        while let Some((position, lookup)) = self.next_lookup(|input| input.row_filter.is_none())? {
            let (input, mut rows) = (&inputs[position], Changes::default());
            let mut is_whole = true;
            for lookup in input.extremes.as_deref().unwrap_or(std::slice::from_ref(&lookup)) {
                match self
                    .running
                    .look_up(self.version, input.source, (lookup, &input.visible), self.at.clone())
                    .await?
                {
                    Some(found) => rows.append(&found.rows),
                    None => is_whole = false,
                }
            }
            if !is_whole {
                self.failed[position] = Some(lookup);
                continue;
            }
            if let Some(mut page) = input.sieve.as_ref().map(|sieve| sieve.page()) {
                rows.iter().for_each(|(row, count)| page.offer(row, count));
                rows = page.finish();
            }
            self.claim.force(self.claim.bytes() + rows.as_bytes().len());
            (self.pages[position], has_found) = (Some(vec![rows.into_bytes().into()]), true);
        }
        Ok(has_found)
    }

    /// Reads all other inputs that the workers keep.
    pub async fn read_rest(mut self) -> Result<Read, Stop> {
        if Box::pin(self.find_listed()).await {
            self.look_up().await?;
        }
        while let Some(position) = self.next_to_read()? {
            let (input, route) = (&self.inputs[position], &self.routes[position]);
            let mut all = Vec::new();
            if input.row_filter.is_some() {
                let (lookup, at) = (self.lookup_of(position)?, self.at.clone());
                let room = Room::Claimed(&mut self.claim);
                let found = self.running.visible_rows(self.version, (input, route), &lookup, at, room).await?;
                all.extend(found.map(|found| Page::from(found.rows.into_bytes())));
            } else {
                let mut reader = Reader::open(self.running.gateway(), input, route, self.at.epoch).await?;
                while let Some(pages) = reader.next().await? {
                    self.claim
                        .resize_patiently(self.claim.bytes() + size_of_pages(&pages))
                        .await
                        .map_err(Error::from)?;
                    all.extend(pages);
                }
            }
            self.pages[position] = Some(all);
            self.look_up().await?;
        }
        let narrowed =
            |(at, input): (usize, &Input)| (!input.stored_indexes.is_empty()).then(|| self.lookup_of(at)).transpose();
        let narrowed = self.inputs.iter().enumerate().map(narrowed).collect::<Result<_, _>>()?;
        let read = self.pages.into_iter().enumerate().filter_map(|(position, pages)| Some((position, pages?)));
        Ok(Read { pages: read.collect(), narrowed, claim: self.claim })
    }

    /// Computes the values that the statement lists and joins with unread inputs. Tells whether there were any.
    async fn find_listed(&mut self) -> bool {
        let unread = self.unread().map(|(_, input)| input.source);
        let mut links = listed_links(self.plan, &Vec::from_iter(unread.filter(|it| reads_once(self.plan, *it))));
        links.retain(|(_, (source, column))| *column < self.version.catalog.describe((*source).into()).1.len());
        for (values, (source, column)) in links {
            let (codec, now) = (Codec::keys(&values.types), self.at.time);
            let list = move || {
                let mut keys = BTreeSet::new();
                for batch in OneShot::new(&values, now).finish()? {
                    keys.extend(codec.encode(&batch.columns, batch.len()).iter().map(<[u8]>::to_vec));
                }
                keys.remove(NULL);
                Ok((keys.iter().map(Vec::len).sum::<usize>() <= LINKED_BYTES_MAX).then(|| Vec::from_iter(keys)))
            };
            // An error is left to the query, which may not meet it.
            if let Ok(Some(keys)) = self.running.compute(list).await {
                self.listed.push((source, Condition { column, test: Test::OneOf(keys) }));
            }
        }
        !self.listed.is_empty()
    }

    fn unread(&self) -> impl Iterator<Item = (usize, &'a Input)> {
        self.inputs.iter().enumerate().filter(|(at, _)| self.pages[*at].is_none())
    }

    /// An unread input that passes the test and is worth looking up, and its lookup.
    fn next_lookup(&self, test: impl Fn(&Input) -> bool) -> Result<Option<(usize, Lookup)>, Error> {
        let mut found = Vec::new();
        for (position, input) in self.unread().filter(|(_, input)| test(input)) {
            let lookup = self.lookup_of(position)?;
            let has_path = input.extremes.is_some() || self.version.can_look_up(input.source, &lookup, &input.visible);
            found.extend((has_path && self.failed[position].as_ref() != Some(&lookup)).then_some((position, lookup)));
        }
        // Listed values mostly find fewer rows than a range.
        let lists_values = |lookup: &Lookup| lookup.conditions.iter().any(|it| matches!(it.test, Test::OneOf(_)));
        Ok(found.into_iter().max_by_key(|(_, lookup)| lists_values(lookup)))
    }

    /// If it must be scanned, it is one with a condition, since that may leave few enough rows to look the others up.
    fn next_to_read(&self) -> Result<Option<usize>, Error> {
        let is_kept = |input: &Input| input.keeper == Keeper::Workers;
        if let Some((position, _)) = self.next_lookup(|input| input.row_filter.is_some() && is_kept(input))? {
            return Ok(Some(position));
        }
        let conditions = |input: &Input| common_lookup(self.plan, input.source, &input.visible).conditions.len();
        Ok(self
            .unread()
            .filter(|(_, input)| is_kept(input))
            .max_by_key(|(_, input)| conditions(input))
            .map(|(position, _)| position))
    }

    /// What an input's rows must pass to matter, as far as is known by now.
    fn lookup_of(&self, position: usize) -> Result<Lookup, Error> {
        let input = &self.inputs[position];
        let mut lookup = common_lookup(self.plan, input.source, &input.visible);
        let width = self.version.catalog.describe(input.source.into()).1.len();
        lookup.conditions.retain(|condition| condition.last_column() < width);
        lookup.conditions.extend(self.listed.iter().filter(|it| it.0 == input.source).map(|it| it.1.clone()));
        for Link { from: (source, column), to } in self.links.iter().filter(|link| link.to.0 == input.source) {
            let at = self.inputs.iter().position(|input| input.source == *source).expect("links are between inputs");
            let Some(pages) = self.pages[at].as_ref().filter(|it| size_of_pages(it) <= LINKED_BYTES_MAX) else {
                continue;
            };
            let (codec, mut values) = (Codec::keys(&[self.inputs[at].types[*column]]), BTreeSet::new());
            Decoder::new(&self.inputs[at]).decode(pages, |batch| {
                values.extend(codec.encode(&batch.columns[*column..=*column], batch.len()).iter().map(<[u8]>::to_vec));
                Ok(())
            })?;
            values.remove(NULL);
            lookup.conditions.push(Condition { column: to.1, test: Test::OneOf(values.into_iter().collect()) });
        }
        Ok(lookup)
    }
}
