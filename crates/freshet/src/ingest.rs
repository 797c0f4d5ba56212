//! `freshet ingest`: cuts a file or a pipe into batches, and sends each exactly once.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, anyhow};
use freshet_client::{Batch, Format, Producer};
use indicatif::{ProgressBar, ProgressStyle};
use tokio::{
    io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, BufReader},
    time::{Instant, timeout_at},
};

use crate::{gateways, process::print};

/// Well under a gateway's limit, and large enough that waiting for each acknowledgement costs little.
const BATCH_BYTES: usize = 16 * 1024 * 1024;
/// How long a row from a pipe waits for company.
const LINGER: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Flags {
    table: String,
    /// Without it, standard input
    file: Option<PathBuf>,
    /// ndjson, csv (with a header) or arrow (one stream, sent whole) [default: by the file's extension, or ndjson]
    #[arg(long)]
    format: Option<Format>,
    /// Remove the rows with these keys
    #[arg(long)]
    delete: bool,
    /// Name this load, so that running it again with the same file sends only what is missing
    #[arg(long, requires = "file")]
    producer: Option<String>,
    #[command(flatten)]
    gateways: gateways::Flags,
}

pub async fn run(flags: Flags) -> Result<()> {
    let by_extension = flags.file.as_ref().and_then(|file| file.extension()?.to_str()?.parse().ok());
    let format = flags.format.or(by_extension).unwrap_or(Format::Ndjson);
    let (input, progress): (Box<dyn AsyncRead + Unpin>, _) = match &flags.file {
        Some(path) => {
            let file = tokio::fs::File::open(path).await.with_context(|| format!("can't read {}", path.display()))?;
            let style = ProgressStyle::with_template("{wide_bar} {bytes}/{total_bytes} {eta}")?;
            let progress = ProgressBar::new(file.metadata().await?.len()).with_style(style);
            (Box::new(file), progress)
        }
        None => (Box::new(tokio::io::stdin()), ProgressBar::hidden()),
    };
    let client = flags.gateways.client()?;
    // A producer waits out any outage, but a wrong address should fail at once.
    client.status().await?;
    let name = flags.producer.unwrap_or_else(|| format!("ingest-{:016x}", rand::random::<u64>()));
    let mut producer = Producer::new(client, name);

    let mut cutter = Cutter::new(input, format, flags.file.is_none()).await?;
    let (mut rows, mut epoch) = (0, 0);
    while let Some(body) = cutter.next_batch().await? {
        let batch = Batch { delete: flags.delete, ..Batch::new(&flags.table, format, body) };
        let ack = producer.send(&batch).await.map_err(|error| match rows {
            0 => anyhow!(error),
            _ => anyhow!(error).context(format!("{rows} rows are stored, but the next batch was refused")),
        })?;
        (rows, epoch) = (rows + ack.rows, ack.epoch);
        progress.inc(batch.body.len() as u64);
    }
    progress.finish_and_clear();
    match rows {
        0 => print("no new rows"),
        1 => print(format_args!("1 row, in every result from epoch {epoch} on")),
        _ => print(format_args!("{rows} rows, in every result from epoch {epoch} on")),
    }
}

/// Cuts only between rows. A file is always cut in the same places, which is what lets a load resume.
struct Cutter<R> {
    input: BufReader<R>,
    format: Format,
    is_pipe: bool,
    /// CSV's first line, which every batch repeats.
    header: Vec<u8>,
    /// The start of a row whose end has not come yet.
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

    /// Empty at the end of the input. Safe to cancel. An Arrow stream can't be cut, and counts as one row.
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
