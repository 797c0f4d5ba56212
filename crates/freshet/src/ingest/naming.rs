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

use anyhow::{Context, Result, ensure};
use freshet_client::{Batch, Client, Format, Producer};
use freshet_plan::cut_name;
use futures::{StreamExt, TryStreamExt, stream};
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
        let target = format!("{name:?} {found:?} {}", flags.delete);
        let mut load =
            Named { client, flags, name: format!("{name:?}"), target, digest: Xxh3::new(), batches_to_skip: 0 };
        let mut description = format!("rows {}", load.target);
        if let Some(size) = flags.batch_kib {
            description += &format!(" {size} KiB");
        }
        for file in files.iter_mut() {
            let digest = file.digest().with_context(|| format!("can't read {}", file.name))?;
            let format = flags.format_of(file);
            description += &format!(" {digest} {format:?} {:?}", spelled(&file.partitions()));
        }

        let (mut start, mut position, mut taken_at) = (load.name.clone(), load.position(&load.name).await?, TAKEN);
        if position == HAS_FAILED {
            let checkpoints = load.checkpoints(files).await?;
            let positions: Vec<u64> =
                stream::iter(&checkpoints).map(|it| load.position(it)).buffered(QUESTIONS_MAX).try_collect().await?;
            for ((checkpoint, found), batches) in checkpoints.into_iter().zip(positions).zip(0..) {
                if found > 0 {
                    (start, position, taken_at) = (checkpoint, found, found.next_multiple_of(2));
                    load.batches_to_skip = batches;
                }
            }
        }
        description += &format!(" {start} {taken_at}");
        let stored = load.position(&description).await?;
        ensure!(
            stored > 0 || position < taken_at,
            "the load \"{name}\" was begun with another table or other files, so nothing was sent\n\
             hint: Resume it with exactly the files that it had, and load any others under a new --producer."
        );
        let of_rows = load.advance(&description, 1).await?;
        load.advance(&start, taken_at).await?;
        Ok((load, of_rows, stored.saturating_sub(1)))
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
        Producer::new(self.client.clone(), format!("load-{:032x}", xxh3_128(named_after.as_bytes())))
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
