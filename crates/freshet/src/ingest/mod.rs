//! `freshet ingest`: cuts files or a pipe into batches, and sends each exactly once.

mod files;
mod lakes;
mod local;
mod naming;
mod object;
mod parquet;
mod smaller;
mod text;

use std::collections::{BTreeSet, VecDeque};
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use freshet_client::{Batch, Client, Epoch, Error, Format, Pipeline, Producer};
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use tokio::io::AsyncRead;

use self::naming::Named;
use self::text::Cutter;
use crate::{gateways, process::print};

/// The size of a batch. It is well under a gateway's limit, and a named load can be resumed only with the same one.
const BATCH_BYTES: usize = 16 * 1024 * 1024;
/// A batch that is refused as too large is cut again, unless its parts would be smaller than this.
const BATCH_BYTES_MIN: usize = 1024;

#[derive(clap::Args)]
pub struct Flags {
    /// The table to send the rows to
    table: String,
    /// Files, folders, or s3://bucket/prefix. Without any, standard input
    paths: Vec<String>,
    /// ndjson, csv (with a header), parquet or arrow (one stream, sent whole) [default: by each file's extension, or ndjson]
    #[arg(long)]
    format: Option<Format>,
    /// Remove the rows with these keys
    #[arg(long)]
    delete: bool,
    /// Name this load, so that running it again with the same files sends only what is missing
    #[arg(long, requires = "paths")]
    producer: Option<String>,
    /// Confirm that an earlier release began this load with the same table. The command says when that is needed
    #[arg(long, requires = "producer")]
    same_table: bool,
    /// Send batches of about this many KiB [default: 16384, and without --producer less after the status 413]
    #[arg(long, value_name = "KIB", value_parser = clap::value_parser!(u16).range(1..=16384))]
    batch_kib: Option<u16>,
    #[command(flatten)]
    gateways: gateways::Flags,
}

impl Flags {
    fn batch_bytes(&self) -> usize {
        self.batch_kib.map_or(BATCH_BYTES, |size| 1024 * usize::from(size))
    }

    fn format_of(&self, file: &files::File) -> Format {
        let extension = Path::new(&file.name).extension().unwrap_or_default().to_string_lossy().to_lowercase();
        // As CSV, the last gets a message about its separator.
        let by_extension =
            if matches!(&*extension, "tsv" | "tab" | "psv") { Some(Format::Csv) } else { extension.parse().ok() };
        self.format.or(by_extension).unwrap_or(Format::Ndjson)
    }
}

pub async fn run(flags: Flags) -> Result<()> {
    let mut files = Vec::new();
    for path in &flags.paths {
        files.extend(files::find(path).await?);
    }
    let client = flags.gateways.client()?;
    // A producer waits out any outage, but a wrong address should fail at once.
    client.status().await?;
    let (named, producer, stored_batches) = match &flags.producer {
        Some(name) => {
            let (named, producer, stored_batches) = Named::begin(client.clone(), name, &flags, &mut files).await?;
            (Some(named), producer, stored_batches)
        }
        None => (None, unnamed(&client), 0),
    };
    let progress = match files.iter().map(|file| file.bytes).sum() {
        0 => ProgressBar::hidden(),
        bytes => ProgressBar::new(bytes)
            .with_style(ProgressStyle::with_template("{wide_bar} {bytes}/{total_bytes}, {msg} rows, {eta} left")?),
    };
    let mut load = Load {
        flags: &flags,
        named,
        pipeline: Pipeline::new(producer),
        headers: unnamed(&client),
        client,
        batch_bytes: flags.batch_bytes(),
        unsent: VecDeque::new(),
        stored_batches,
        format: flags.format.unwrap_or(Format::Ndjson),
        partitions: Vec::new(),
        warnings: BTreeSet::new(),
        progress,
        rows: 0,
        earlier_rows: 0,
        late_rows: 0,
        epoch: 0,
    };
    if files.is_empty() {
        let format = load.format;
        ensure!(format != Format::Parquet, "Parquet can't be read from a pipe; give a file");
        let read = load.text(Cutter::new(tokio::io::stdin(), format, true).await?).await;
        load.finish().await.and(read)?;
    }
    for file in &files {
        let read = load.file(file).await;
        let outcome = load.finish().await.and(read).with_context(|| format!("can't load {}", file.name));
        if outcome.is_err() {
            load.fail().await;
        }
        outcome?;
    }
    let Load { progress, rows, earlier_rows, late_rows, epoch, .. } = load;
    progress.finish_and_clear();
    let earlier = if earlier_rows > 0 { format!(" ({earlier_rows} stored by an earlier run)") } else { String::new() };
    match rows {
        0 => print("no new rows"),
        _ if late_rows > 0 => print(format_args!(
            "{rows} rows{earlier} are stored at epoch {epoch}, but {late_rows} of them were behind the watermark. \
             Those are in {}_late, and in no view of the table. Load rows in the order of their times.",
            flags.table
        )),
        1 => print(format_args!("1 row{earlier}, in every result from epoch {epoch} on")),
        _ => print(format_args!("{rows} rows{earlier}, in every result from epoch {epoch} on")),
    }
}

fn unnamed(client: &Client) -> Producer {
    Producer::of_load(client.clone(), format!("ingest-{:016x}", rand::random::<u64>()))
}

/// One run of the command.
struct Load<'a> {
    flags: &'a Flags,
    named: Option<Named<'a>>,
    pipeline: Pipeline,
    /// Has a gateway check the header of a CSV file without rows. Such a file counts for none of the load's batches.
    headers: Producer,
    client: Client,
    batch_bytes: usize,
    /// The bodies of the batches that wait for room in the pipeline.
    unsent: VecDeque<Vec<u8>>,
    /// How many of the coming batches an earlier run has stored.
    stored_batches: u64,
    /// Those of the file that is being sent.
    format: Format,
    partitions: Vec<(String, Option<String>)>,
    /// The gateways' warnings that have been shown.
    warnings: BTreeSet<String>,
    /// The progress, in bytes of the files.
    progress: ProgressBar,
    rows: u64,
    earlier_rows: u64,
    late_rows: u64,
    epoch: Epoch,
}

impl Load<'_> {
    async fn file(&mut self, file: &files::File) -> Result<()> {
        let format = self.flags.format_of(file);
        (self.format, self.partitions) = (format, file.partitions());
        let (contents, start) = (file.open().await?, self.progress.position());
        if format == Format::Parquet {
            let mut cutter = parquet::Cutter::new(contents).await?;
            while let Some(body) = cutter.next_batch().await? {
                self.send(body).await?;
                self.progress.set_position(start + (cutter.progress() * file.bytes as f64) as u64);
            }
        } else {
            self.text(Cutter::new(contents, format, false).await?).await?;
        }
        self.progress.set_position(start + file.bytes);
        Ok(())
    }

    /// Lets a later run go on from here with corrected files, unless more than the batches so far may be stored.
    async fn fail(&self) {
        let Some(named) = &self.named else { return };
        let is_certain = named.batches_to_skip + self.stored_batches == 0 && !self.pipeline.is_in_doubt();
        if !is_certain || named.fail().await.is_err() {
            let warning =
                "this run could not note how far it came. Run it again with the same files before you correct any";
            self.progress.suspend(|| eprintln!("warning: {warning}"));
        }
    }

    async fn text(&mut self, mut cutter: Cutter<impl AsyncRead + Unpin>) -> Result<()> {
        let mut has_rows = false;
        while let Some(body) = cutter.next_batch().await? {
            let bytes = body.len() as u64;
            self.send(body).await?;
            // The next rows may be long in coming, and a refusal must not wait for them.
            if cutter.is_pipe && bytes < BATCH_BYTES as u64 {
                self.finish().await?;
            }
            self.progress.inc(bytes);
            has_rows = true;
        }
        // What was taken for the header may be a row, or a file of another format.
        if !has_rows && !cutter.header.is_empty() {
            let header = Batch::new(&self.flags.table, cutter.format, cutter.header);
            self.headers.send(&Batch { delete: self.flags.delete, ..header }).await?;
        }
        Ok(())
    }

    async fn send(&mut self, body: Vec<u8>) -> Result<()> {
        for body in smaller::cut(self.format, body, self.batch_bytes).await? {
            if let Some(named) = self.named.as_mut().filter(|named| named.batches_to_skip > 0) {
                named.batches_to_skip -= 1;
                named.pass(&body, &self.partitions);
            } else {
                self.unsent.push_back(body);
            }
        }
        while !self.fill_pipeline() {
            self.await_oldest().await?;
        }
        Ok(())
    }

    /// Returns whether it had room for all unsent batches.
    fn fill_pipeline(&mut self) -> bool {
        let format = if self.format == Format::Parquet { Format::Arrow } else { self.format };
        // No new batch is sent until the cluster has found the stored ones to be cut as they are now.
        while !self.pipeline.is_full()
            && (self.stored_batches == 0 || (self.pipeline.batches_under_way() as u64) < self.stored_batches)
            && let Some(body) = self.unsent.pop_front()
        {
            let batch = Batch::new(&self.flags.table, format, body);
            self.pipeline.push(Batch { delete: self.flags.delete, defaults: self.partitions.clone(), ..batch });
        }
        self.unsent.is_empty()
    }

    /// Waits until all batches so far are stored.
    async fn finish(&mut self) -> Result<()> {
        while self.await_oldest().await? {
            self.fill_pipeline();
        }
        Ok(())
    }

    /// After a batch was refused as too large, cuts it and all later ones into smaller ones. Tells whether that was possible.
    async fn send_less(&mut self) -> Result<bool> {
        let Some(given_up) = self.pipeline.begin_again(unnamed(&self.client)) else { return Ok(false) };
        self.batch_bytes = self.batch_bytes.min(given_up[0].body.len()) / 3;
        if self.batch_bytes < BATCH_BYTES_MIN {
            return Ok(false);
        }
        for body in given_up.into_iter().map(|batch| batch.body.into()).chain(std::mem::take(&mut self.unsent)) {
            self.unsent.extend(smaller::cut(self.format, body, self.batch_bytes).await?);
        }
        Ok(true)
    }

    /// Returns whether any batch was under way.
    async fn await_oldest(&mut self) -> Result<bool> {
        let mut stored = self.pipeline.pop().await;
        if let Err(Error::Refused { status: 413, refusal }) = &mut stored
            && self.format != Format::Arrow
        {
            if self.named.is_some() {
                // Its batches are numbered, so a later run must cut them in the same places.
                refusal.hint = Some("Run the load again with a --batch-kib that is well under the limit.".into());
            } else if self.send_less().await.inspect_err(|_| self.unsent.clear())? {
                return Ok(true);
            }
        }
        let stored = stored.inspect_err(|_| self.unsent.clear()).map_err(|error| match self.rows {
            0 => anyhow!(error),
            rows => anyhow!(error).context(format!("{rows} rows are stored, but the next batch was refused")),
        })?;
        let Some((batch, ack)) = stored else { return Ok(false) };
        self.named.iter_mut().for_each(|named| named.pass(&batch.body, &batch.defaults));
        self.rows += ack.rows;
        self.late_rows += ack.late_rows;
        if let Some(left) = self.stored_batches.checked_sub(1) {
            self.stored_batches = left;
            self.earlier_rows += ack.rows;
        }
        self.epoch = ack.epoch;
        if let Some(warning) = ack.warning.filter(|warning| self.warnings.insert(warning.clone())) {
            self.progress.suspend(|| eprintln!("warning: {warning}"));
        }
        self.progress.set_message(HumanCount(self.rows).to_string());
        Ok(true)
    }
}
