//! `freshet ingest`: cuts files or a pipe into batches, and sends each exactly once.

mod files;
mod lakes;
mod local;
mod naming;
mod object;
mod parquet;

use std::{collections::BTreeSet, path::Path, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use freshet_client::{Batch, Epoch, Format, Producer};
use freshet_formats::{CsvLineBreaks, CsvRowEnds, check_head};
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use tokio::{
    io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, BufReader},
    time::{Instant, timeout_at},
};

use self::naming::Named;
use crate::{gateways, process::print};

/// The size of a batch. It is well under a gateway's limit, and large enough that waiting for each acknowledgement
/// costs little.
const BATCH_BYTES: usize = 16 * 1024 * 1024;
/// No gateway takes a longer row, so the rest of a file with an unclosed quote need not be read into memory.
const ROW_BYTES_MAX: usize = 64 * 1024 * 1024;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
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

impl Flags {
    fn format_of(&self, file: &files::File) -> Format {
        let extension = Path::new(&file.name).extension().unwrap_or_default().to_string_lossy().to_lowercase();
        // Reading these as CSV gets them a message about their separator.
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
    let unnamed = || Producer::new(client.clone(), format!("ingest-{:016x}", rand::random::<u64>()));
    let (named, producer, stored_batches) = match &flags.producer {
        Some(name) => {
            let (named, producer, stored_batches) = Named::begin(client.clone(), name, &flags, &mut files).await?;
            (Some(named), producer, stored_batches)
        }
        None => (None, unnamed(), 0),
    };
    let progress = match files.iter().map(|file| file.bytes).sum() {
        0 => ProgressBar::hidden(),
        bytes => ProgressBar::new(bytes)
            .with_style(ProgressStyle::with_template("{wide_bar} {bytes}/{total_bytes}, {msg} rows, {eta} left")?),
    };
    let mut load = Load {
        flags: &flags,
        named,
        producer,
        headers: unnamed(),
        stored_batches,
        partitions: Vec::new(),
        warnings: BTreeSet::new(),
        progress,
        rows: 0,
        earlier_rows: 0,
        late_rows: 0,
        epoch: 0,
    };
    if files.is_empty() {
        let format = flags.format.unwrap_or(Format::Ndjson);
        ensure!(format != Format::Parquet, "Parquet can't be read from a pipe; give a file");
        load.text(Cutter::new(tokio::io::stdin(), format, true).await?).await?;
    }
    for file in &files {
        let outcome = load.file(file).await.with_context(|| format!("can't load {}", file.name));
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

/// One run of the command. All its files are sent by one producer.
struct Load<'a> {
    flags: &'a Flags,
    named: Option<Named<'a>>,
    producer: Producer,
    /// Has a gateway check the header of a CSV file without rows. Such a file counts for none of the load's batches.
    headers: Producer,
    /// How many of the coming batches an earlier run has stored.
    stored_batches: u64,
    /// Those of the file that is being sent.
    partitions: Vec<(String, String)>,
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
        self.partitions = file.partitions();
        let (contents, start) = (file.open().await?, self.progress.position());
        if format == Format::Parquet {
            let mut cutter = parquet::Cutter::new(contents).await?;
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

    /// Lets a later run go on from here with corrected files, unless more than the batches so far may be stored.
    async fn fail(&self) {
        if let Some(named) = &self.named
            && named.batches_to_skip + self.stored_batches == 0
            && !self.producer.is_in_doubt()
            && let Err(error) = named.fail().await
        {
            tracing::warn!(%error, "this load can be resumed only with the same files");
        }
    }

    async fn text(&mut self, mut cutter: Cutter<impl AsyncRead + Unpin>) -> Result<()> {
        let mut has_rows = false;
        while let Some(body) = cutter.next_batch().await? {
            let bytes = body.len() as u64;
            self.send(cutter.format, body).await?;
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

    async fn send(&mut self, format: Format, body: Vec<u8>) -> Result<()> {
        if let Some(named) = self.named.as_mut().filter(|named| named.batches_to_skip > 0) {
            named.batches_to_skip -= 1;
            named.pass(&body, &self.partitions);
            return Ok(());
        }
        let batch = Batch {
            delete: self.flags.delete,
            defaults: self.partitions.clone(),
            ..Batch::new(&self.flags.table, format, body)
        };
        let ack = self.producer.send(&batch).await.map_err(|error| match self.rows {
            0 => anyhow!(error),
            rows => anyhow!(error).context(format!("{rows} rows are stored, but the next batch was refused")),
        })?;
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
    row_ends: CsvRowEnds,
    line_breaks: CsvLineBreaks,
    /// The last row's line break, until a further byte shows that it is not the text's last.
    unchecked: Option<u8>,
    /// The last row ended in CR, so an LF that comes next is part of its line break.
    follows_return: bool,
}

impl<R: AsyncRead + Unpin> Cutter<R> {
    async fn new(input: R, format: Format, is_pipe: bool) -> Result<Self> {
        let (input, (header, partial, row_ends, line_breaks, unchecked)) =
            (BufReader::with_capacity(256 * 1024, input), Default::default());
        let mut cutter =
            Cutter { input, format, is_pipe, header, partial, row_ends, line_breaks, unchecked, follows_return: false };
        if format != Format::Arrow {
            // Cutting such a file into rows would fail first, and for another reason.
            check_head(freshet_formats::Format::Csv, cutter.input.fill_buf().await?)?;
        }
        if format == Format::Csv {
            if cutter.input.fill_buf().await?.starts_with(BYTE_ORDER_MARK) {
                cutter.input.consume(BYTE_ORDER_MARK.len());
            }
            cutter.header = cutter.next_row().await?;
            ensure!(cutter.row_ends != CsvRowEnds::Quoted, "in the header: the quote is never closed");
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
        match self.format {
            Format::Csv => self.read_csv_row().await?,
            Format::Ndjson => _ = self.input.read_until(b'\n', &mut self.partial).await?,
            Format::Arrow | Format::Parquet => _ = self.input.read_to_end(&mut self.partial).await?,
        }
        Ok(std::mem::take(&mut self.partial))
    }

    /// Completes `partial`. It ends the row with LF, whichever line break the row had.
    async fn read_csv_row(&mut self) -> Result<()> {
        while let bytes @ [first, ..] = self.input.fill_buf().await? {
            if std::mem::take(&mut self.follows_return) && *first == b'\n' {
                self.unchecked = self.unchecked.and(Some(b'\n'));
                self.input.consume(1);
                continue;
            }
            if let Some(line_break) = self.unchecked.take() {
                self.line_breaks.check(&[line_break, *first]).map_err(anyhow::Error::msg)?;
            }
            let Some(end) = self.row_ends.find(bytes) else {
                let length = bytes.len();
                self.partial.extend_from_slice(bytes);
                self.input.consume(length);
                ensure!(self.partial.len() <= ROW_BYTES_MAX, "a row is over 64 MiB long; is a quote never closed?");
                continue;
            };
            self.partial.extend_from_slice(&bytes[..end]);
            // A blank line is no row if there are several columns.
            let is_row = !self.partial.is_empty() || !self.header.contains(&b',');
            self.unchecked = is_row.then_some(bytes[end]);
            self.partial.push(b'\n');
            self.follows_return = bytes[end] == b'\r';
            self.input.consume(end + 1);
            break;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The header and the rows, when the text arrives so many bytes at a time.
    async fn cut(text: &'static str, step: usize) -> Result<Vec<String>> {
        let (mut writer, reader) = tokio::io::duplex(step);
        tokio::spawn(async move { tokio::io::copy(&mut text.as_bytes(), &mut writer).await });
        let mut cutter = Cutter::new(reader, Format::Csv, false).await?;
        let mut rows = vec![String::from_utf8(cutter.header.clone())?];
        while let row @ [_, ..] = &cutter.next_row().await?[..] {
            rows.push(String::from_utf8(row.to_vec())?);
        }
        Ok(rows)
    }

    #[tokio::test]
    async fn ingest_takes_csv_for_header() {
        for step in [3, 4, 5, 1000] {
            assert_eq!(cut("id,v\r1,a\r2,b\r", step).await.unwrap(), ["id,v\n", "1,a\n", "2,b\n"]);
            assert_eq!(cut("v\r\n1\r\n\r\n2", step).await.unwrap(), ["v\n", "1\n", "\n", "2"]);
            assert_eq!(cut("id,in \"\n1,5\n", step).await.unwrap(), ["id,in \"\n", "1,5\n"]);
            assert_eq!(cut("\u{feff}\n\"a\rb\"\n1\n", step).await.unwrap(), ["\n\"a\rb\"\n", "1\n"]);
            assert!(cut("id,\"v\n1,5\n", step).await.is_err());
        }
    }

    #[tokio::test]
    async fn csv_splits_a_row_at_a_stray_return() {
        for step in [3, 4, 1000] {
            assert!(cut("v\nx\ry\nz\n", step).await.is_err() && cut("v\rx\r\ny\r", step).await.is_err());
            assert_eq!(cut("v\r\nx\ny\r", step).await.unwrap(), ["v\n", "x\n", "y\n"]);
        }
    }

    #[tokio::test]
    async fn csv_line_breaks_that_split_no_row_may_differ() {
        for step in [3, 4, 1000] {
            for sound in ["v\rx\ry\n", "v\rx\ry\r\n", "v,w\n\rx,\n\ry,\n\r"] {
                assert!(cut(sound, step).await.is_ok(), "{sound:?}");
            }
        }
    }

    #[tokio::test]
    async fn ingest_spins_on_a_quote() {
        let rows = cut("id,v\n0,a 5\" pipe\n1,\"b\"\"\n\"\n2,c\n", 4).await.unwrap();
        assert_eq!(rows, ["id,v\n", "0,a 5\" pipe\n", "1,\"b\"\"\n\"\n", "2,c\n"]);
    }
}
