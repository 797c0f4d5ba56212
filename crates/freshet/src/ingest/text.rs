//! Cuts NDJSON and CSV into batches.

use std::time::Duration;

use anyhow::{Result, ensure};
use freshet_client::Format;
use freshet_formats::{CsvLineBreaks, CsvRowEnds, check_head};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, BufReader};
use tokio::time::{Instant, timeout_at};

use super::BATCH_BYTES;

/// No gateway takes a longer row, so the rest of a file with an unclosed quote need not be read into memory.
const ROW_BYTES_MAX: usize = 64 * 1024 * 1024;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
/// How long a row from a pipe waits for more rows to share its batch.
const LINGER: Duration = Duration::from_millis(100);

/// Cuts text into batches, only between rows. A file is always cut in the same places, which is what lets a load
/// resume.
pub struct Cutter<R> {
    input: BufReader<R>,
    pub format: Format,
    pub is_pipe: bool,
    /// A batch ends with the row that brings it to this size.
    pub batch_bytes: usize,
    /// CSV's first line, which every batch repeats.
    pub header: Vec<u8>,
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
    pub async fn new(input: R, format: Format, is_pipe: bool) -> Result<Self> {
        let (input, (header, partial, row_ends, line_breaks, unchecked)) =
            (BufReader::with_capacity(256 * 1024, input), Default::default());
        let mut cutter = Cutter {
            input,
            format,
            is_pipe,
            batch_bytes: BATCH_BYTES,
            header,
            partial,
            row_ends,
            line_breaks,
            unchecked,
            follows_return: false,
        };
        if format != Format::Arrow {
            // Cutting such a file into rows would fail first, and for another reason.
            check_head(freshet_formats::Format::Csv, cutter.input.fill_buf().await?)?;
        }
        if format == Format::Csv {
            if cutter.input.fill_buf().await?.starts_with(BYTE_ORDER_MARK) {
                cutter.input.consume(BYTE_ORDER_MARK.len());
            }
            cutter.header = cutter.next_row().await?;
            ensure!(!cutter.row_ends.is_in_quotes(), "in the header: the quote is never closed");
        }
        Ok(cutter)
    }

    pub async fn next_batch(&mut self) -> Result<Option<Vec<u8>>> {
        let mut body = self.header.clone();
        body.append(&mut self.next_row().await?);
        let deadline = Instant::now() + LINGER;
        while body.len() < self.batch_bytes {
            self.take_buffered_lines(&mut body);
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

    /// Moves NDJSON's whole rows from the buffer at once, as far as they leave the batch short of full.
    fn take_buffered_lines(&mut self, body: &mut Vec<u8>) {
        let buffered = self.input.buffer();
        let fitting = &buffered[..buffered.len().min(self.batch_bytes - 1 - body.len())];
        if self.format == Format::Ndjson
            && let Some(last) = fitting.iter().rposition(|byte| *byte == b'\n')
        {
            body.extend_from_slice(&fitting[..=last]);
            self.input.consume(last + 1);
        }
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
            let is_row = !self.partial.is_empty() || self.header.is_empty() || !self.row_ends.has_several_columns();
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
    async fn a_batch_ends_with_the_row_that_fills_it() {
        for row_bytes in [16, 17, 1000] {
            let text = format!("{}\n", "x".repeat(row_bytes - 1)).repeat(BATCH_BYTES / row_bytes + 9);
            let mut cutter = Cutter::new(text.as_bytes(), Format::Ndjson, false).await.unwrap();
            let first = cutter.next_batch().await.unwrap().unwrap();
            assert_eq!(first.len(), BATCH_BYTES.next_multiple_of(row_bytes));
            assert!([first, cutter.next_batch().await.unwrap().unwrap()].concat() == text.as_bytes());
        }
    }

    #[tokio::test]
    async fn ingest_takes_csv_for_header() {
        for step in [3, 4, 5, 1000] {
            assert_eq!(cut("id,v\r1,a\r2,b\r", step).await.unwrap(), ["id,v\n", "1,a\n", "2,b\n"]);
            assert_eq!(cut("v\r\n1\r\n\r\n2", step).await.unwrap(), ["v\n", "1\n", "\n", "2"]);
            assert_eq!(cut("id,in \"\n1,5\n", step).await.unwrap(), ["id,in \"\n", "1,5\n"]);
            assert_eq!(cut("\u{feff}\n\"a\rb\"\n1\n", step).await.unwrap(), ["\n\"a\rb\"\n", "1\n"]);
            assert_eq!(cut("a;b\n1;\"x\ny\"\n2,\"z;\n", step).await.unwrap(), ["a;b\n", "1;\"x\ny\"\n", "2,\"z;\n"]);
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
