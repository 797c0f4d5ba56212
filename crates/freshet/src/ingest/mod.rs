//! `freshet ingest`: cuts files or a pipe into batches, and sends each exactly once.

mod files;
mod parquet;

use std::{path::Path, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use freshet_client::{Batch, Epoch, Format, Producer};
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use tokio::{
    io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, BufReader},
    time::{Instant, timeout_at},
};

use crate::{gateways, process::print};

/// The size of a batch. It is well under a gateway's limit, and large enough that waiting for each acknowledgement
/// costs little.
const BATCH_BYTES: usize = 16 * 1024 * 1024;
/// How long a row from a pipe waits for more rows to share its batch.
const LINGER: Duration = Duration::from_millis(100);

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
    #[command(flatten)]
    gateways: gateways::Flags,
}

pub async fn run(flags: Flags) -> Result<()> {
    let mut files = Vec::new();
    for path in &flags.paths {
        files.extend(files::find(path).await?);
    }
    let client = flags.gateways.client()?;
    // A producer waits out any outage, but a wrong address should fail at once.
    client.status().await?;
    let name = flags.producer.clone().unwrap_or_else(|| format!("ingest-{:016x}", rand::random::<u64>()));
    let progress = match files.iter().map(|file| file.bytes).sum() {
        0 => ProgressBar::hidden(),
        bytes => ProgressBar::new(bytes)
            .with_style(ProgressStyle::with_template("{wide_bar} {bytes}/{total_bytes}, {msg} rows, {eta} left")?),
    };
    let mut load = Load { flags: &flags, producer: Producer::new(client, name), progress, rows: 0, epoch: 0 };
    if files.is_empty() {
        let format = flags.format.unwrap_or(Format::Ndjson);
        ensure!(format != Format::Parquet, "Parquet can't be read from a pipe; give a file");
        load.text(Cutter::new(tokio::io::stdin(), format, true).await?).await?;
    }
    for file in &files {
        load.file(file).await.with_context(|| format!("can't load {}", file.name))?;
    }
    let Load { progress, rows, epoch, .. } = load;
    progress.finish_and_clear();
    match rows {
        0 => print("no new rows"),
        1 => print(format_args!("1 row, in every result from epoch {epoch} on")),
        _ => print(format_args!("{rows} rows, in every result from epoch {epoch} on")),
    }
}

/// One run of the command. All its files are sent by one producer.
struct Load<'a> {
    flags: &'a Flags,
    producer: Producer,
    /// The progress, in bytes of the files.
    progress: ProgressBar,
    rows: u64,
    epoch: Epoch,
}

impl Load<'_> {
    async fn file(&mut self, file: &files::File) -> Result<()> {
        let by_extension = Path::new(&file.name).extension().and_then(|extension| extension.to_str()?.parse().ok());
        let format = self.flags.format.or(by_extension).unwrap_or(Format::Ndjson);
        let (contents, start) = (file.open().await?, self.progress.position());
        if format == Format::Parquet {
            let mut cutter = parquet::Cutter::new(contents, &file.name).await?;
            while let Some(body) = cutter.next_batch().await? {
                self.send(Format::Arrow, body).await?;
                self.progress.set_position(start + (cutter.progress() * file.bytes as f64) as u64);
            }
        } else {
            self.text(Cutter::new(contents, format, false).await?).await?;
        }
        self.progress.set_position(start + file.bytes);
        Ok(())
    }

    async fn text(&mut self, mut cutter: Cutter<impl AsyncRead + Unpin>) -> Result<()> {
        while let Some(body) = cutter.next_batch().await? {
            let bytes = body.len() as u64;
            self.send(cutter.format, body).await?;
            self.progress.inc(bytes);
        }
        Ok(())
    }

    async fn send(&mut self, format: Format, body: Vec<u8>) -> Result<()> {
        let batch = Batch { delete: self.flags.delete, ..Batch::new(&self.flags.table, format, body) };
        let ack = self.producer.send(&batch).await.map_err(|error| match self.rows {
            0 => anyhow!(error),
            rows => anyhow!(error).context(format!("{rows} rows are stored, but the next batch was refused")),
        })?;
        self.rows += ack.rows;
        self.epoch = ack.epoch;
        self.progress.set_message(HumanCount(self.rows).to_string());
        Ok(())
    }
}

/// Cuts text into batches, only between rows. A file is always cut in the same places, which is what lets a load
/// resume.
struct Cutter<R> {
    input: BufReader<R>,
    format: Format,
    is_pipe: bool,
    /// CSV's first line, which every batch repeats.
    header: Vec<u8>,
    /// The start of a row whose end has not arrived yet.
    partial: Vec<u8>,
}

impl<R: AsyncRead + Unpin> Cutter<R> {
    async fn new(input: R, format: Format, is_pipe: bool) -> Result<Self> {
        let input = BufReader::with_capacity(256 * 1024, input);
        let mut cutter = Cutter { input, format, is_pipe, header: Vec::new(), partial: Vec::new() };
        if format == Format::Csv {
            cutter.header = cutter.next_row().await?;
        }
        Ok(cutter)
    }

    async fn next_batch(&mut self) -> Result<Option<Vec<u8>>> {
        let mut body = self.header.clone();
        body.append(&mut self.next_row().await?);
        let deadline = Instant::now() + LINGER;
        while body.len() < BATCH_BYTES {
            let row = match self.is_pipe {
                true => timeout_at(deadline, self.next_row()).await.unwrap_or(Ok(Vec::new()))?,
                false => self.next_row().await?,
            };
            if row.is_empty() {
                break;
            }
            body.extend(row);
        }
        Ok((body.len() > self.header.len()).then_some(body))
    }

    /// The next row, which is empty at the end of the input. It is safe to cancel. An Arrow stream can't be cut, and
    /// counts as one row.
    async fn next_row(&mut self) -> Result<Vec<u8>> {
        if self.format == Format::Arrow {
            self.input.read_to_end(&mut self.partial).await?;
        }
        let in_quotes = |row: &[u8]| row.iter().filter(|&&byte| byte == b'"').count() % 2 == 1;
        while self.input.read_until(b'\n', &mut self.partial).await? > 0
            && self.format == Format::Csv
            && in_quotes(&self.partial)
        {}
        Ok(std::mem::take(&mut self.partial))
    }
}
