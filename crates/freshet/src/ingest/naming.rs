//! Ties the name of a load to its table and its files.
//!
//! A load's batches are numbered by their place in it, so resuming it with anything else would skip some rows and double
//! others. The cluster remembers nothing of a load but its producers' positions. So the rows' producer is named after a
//! digest of all that the load sends, and other facts are the positions of producers that send only empty batches:
//!
//! - One is named after the load alone. It shows whether the name is [`TAKEN`], and whether a run [`HAS_FAILED`].
//! - A run that fails leaves a *checkpoint*, so that the files can be corrected. It is named after a digest of the batches
//!   that are stored. While its position is odd, any files that begin with those batches may go on from there. The first
//!   run that does so makes it even, and from then on it belongs to that run's files.

use anyhow::{Context, Result, bail, ensure};
use freshet_client::{Batch, Client, Format, Producer};
use freshet_plan::cut_name;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::Value;
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use super::files::{File, NULL_PARTITION};
use super::{Cutter, Flags, parquet, smaller};

const TAKEN: u64 = 1;
const HAS_FAILED: u64 = 2;
/// So many positions are asked for at once, since each answer takes over half a second.
const QUESTIONS_MAX: usize = 32;

/// Partitions as they go into the names of producers, which must stay the same for a load to be resumed.
fn spelled(partitions: &[(String, Option<String>)]) -> Vec<(&str, &str)> {
    partitions.iter().map(|(name, value)| (&**name, value.as_deref().unwrap_or(NULL_PARTITION))).collect()
}

/// Where a run goes on.
struct Start {
    /// The load's name or a checkpoint, and the position from which that belongs to these files.
    marker: String,
    taken_at: u64,
    /// What the rows' producer is named after, and its position.
    rows: String,
    stored: u64,
}

/// A load that has a name.
pub struct Named<'a> {
    client: Client,
    flags: &'a Flags,
    name: String,
    /// The name, the table and the operation.
    target: String,
    /// Of the batches so far, which are stored.
    digest: Xxh3,
    /// How many of the coming batches were stored before the checkpoint from which this run goes on.
    pub batches_to_skip: u64,
}

impl<'a> Named<'a> {
    /// Also returns the producer of the rows, and the number of its batches that earlier runs have stored.
    pub async fn begin(
        client: Client,
        name: &str,
        flags: &'a Flags,
        files: &mut [File],
    ) -> Result<(Named<'a>, Producer, u64)> {
        // The table is known by its OID, so that a new table with the same name is not taken for it.
        let is_called = |(schema, own): (&str, &str)| {
            let [schema, own] = [schema, cut_name(own)].map(|name| name.replace('\'', "''"));
            format!("nspname = '{schema}' AND relname = '{own}'")
        };
        let readings = [("public", &*flags.table)].into_iter().chain(flags.table.split_once('.'));
        let find_table = format!(
            "SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE {} ORDER BY 1",
            Vec::from_iter(readings.map(is_called)).join(" OR ")
        );
        let found = client.select(&find_table, 0).await?.rows;
        ensure!(!found.is_empty(), "there is no table \"{}\"", flags.table);
        let target = |oids: &[Vec<Value>]| format!("{name:?} {oids:?} {}", flags.delete);
        let (digest, quoted) = (Xxh3::new(), format!("{name:?}"));
        let mut load = Named { client, flags, name: quoted, target: target(&found), digest, batches_to_skip: 0 };
        let mut contents = flags.batch_kib.map_or(String::new(), |size| format!(" {size} KiB"));
        for file in files.iter_mut() {
            let digest = file.digest().with_context(|| format!("can't read {}", file.name))?;
            let format = flags.format_of(file);
            contents += &format!(" {digest} {format:?} {:?}", spelled(&file.partitions()));
        }

        let mut start = load.find_start(&contents, files).await?;
        if start.is_none() {
            // Format 3 stored this in place of the table's OID. It is empty for a table outside `public`.
            let namesakes = format!("SELECT oid FROM pg_class WHERE relname = '{}'", flags.table.replace('\'', "''"));
            let namesakes = load.client.select(&namesakes, 0).await?.rows;
            load.target = target(&namesakes);
            start = load.find_start(&contents, files).await?;
            ensure!(
                start.is_none() || !namesakes.is_empty() || flags.same_table,
                "the load \"{name}\" was begun by an earlier release, which did not note its table, so nothing was sent\n\
                 hint: If it was begun with this very table, add --same-table. Otherwise choose a new --producer."
            );
        }
        let Some(Start { marker, taken_at, rows, stored }) = start else {
            bail!(
                "the load \"{name}\" was begun with another table or other files, so nothing was sent\n\
                 hint: Resume it with exactly the files that it had. If that fails at a bad row, you can then correct it. \
                 Load any other files under a new --producer."
            );
        };
        let of_rows = load.advance(&rows, 1).await?;
        load.advance(&marker, taken_at).await?;
        Ok((load, of_rows, stored.saturating_sub(1)))
    }

    /// Gives `None` if the name belongs to another target or to other `contents`. It stores nothing.
    async fn find_start(&mut self, contents: &str, files: &[File]) -> Result<Option<Start>> {
        let (mut marker, mut position, mut taken_at) = (self.name.clone(), self.position(&self.name).await?, TAKEN);
        self.batches_to_skip = 0;
        if position == HAS_FAILED {
            let checkpoints = self.checkpoints(files).await?;
            let positions: Vec<u64> =
                stream::iter(&checkpoints).map(|it| self.position(it)).buffered(QUESTIONS_MAX).try_collect().await?;
            for ((checkpoint, found), batches) in checkpoints.into_iter().zip(positions).zip(0..) {
                if found > 0 {
                    (marker, position, taken_at) = (checkpoint, found, found.next_multiple_of(2));
                    self.batches_to_skip = batches;
                }
            }
        }
        let rows = format!("rows {}{contents} {marker} {taken_at}", self.target);
        let stored = self.position(&rows).await?;
        Ok((stored > 0 || position < taken_at).then_some(Start { marker, taken_at, rows, stored }))
    }

    /// Notes that the next batch is stored.
    pub fn pass(&mut self, body: &[u8], partitions: &[(String, Option<String>)]) {
        self.digest.update(&xxh3_128(body).to_le_bytes());
        spelled(partitions).iter().for_each(|partition| self.digest.update(format!("{partition:?}").as_bytes()));
    }

    /// Leaves a checkpoint. It must be certain that no batch is stored beyond those that have passed.
    pub async fn fail(&self) -> Result<()> {
        let checkpoint = self.checkpoint();
        self.advance(&self.name, HAS_FAILED).await?;
        self.advance(&checkpoint, self.position(&checkpoint).await? | 1).await?;
        Ok(())
    }

    fn checkpoint(&self) -> String {
        format!("checkpoint {} {:x}", self.target, self.digest.digest128())
    }

    /// The names that a checkpoint would have before the files' first batch, and after each one.
    async fn checkpoints(&mut self, files: &[File]) -> Result<Vec<String>> {
        let (flags, mut names) = (self.flags, vec![self.checkpoint()]);
        for file in files {
            let format = flags.format_of(file);
            let mut note = |bodies: Vec<Vec<u8>>| {
                for body in bodies {
                    self.pass(&body, &file.partitions());
                    names.push(self.checkpoint());
                }
            };
            let cut = async {
                let contents = file.open().await?;
                if format == Format::Parquet {
                    let mut cutter = parquet::Cutter::new(contents).await?;
                    while let Some(body) = cutter.next_batch().await? {
                        note(smaller::cut(format, body, flags.batch_bytes()).await?);
                    }
                } else {
                    let mut cutter = Cutter::new(contents, format, false).await?;
                    while let Some(body) = cutter.next_batch().await? {
                        note(smaller::cut(format, body, flags.batch_bytes()).await?);
                    }
                }
                anyhow::Ok(())
            };
            cut.await.with_context(|| format!("can't load {}", file.name))?;
        }
        self.digest.reset();
        Ok(names)
    }

    fn producer(&self, named_after: &str) -> Producer {
        Producer::of_load(self.client.clone(), format!("load-{:032x}", xxh3_128(named_after.as_bytes())))
    }

    async fn position(&self, named_after: &str) -> Result<u64> {
        Ok(self.producer(named_after).stored_batches(&self.flags.table).await?)
    }

    /// Sends a producer's first batches, all empty. Those that it has sent before are duplicates.
    async fn advance(&self, named_after: &str, position: u64) -> Result<Producer> {
        let mut producer = self.producer(named_after);
        for _ in 0..position {
            producer.send(&Batch::new(&self.flags.table, Format::Ndjson, "")).await?;
        }
        Ok(producer)
    }
}
