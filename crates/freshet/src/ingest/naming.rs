//! Ties the name of a load to its table and its files.
//!
//! A load's batches are numbered by their place in it, so resuming it with anything else would skip some rows and double
//! others. The cluster remembers nothing of a load but its producers' positions. So a load has two producers, each of
//! which begins with an empty batch. One is named after the load alone, and shows that the name is taken. The other is
//! named after a digest of all that the load sends, and has the rows.

use anyhow::{Context, Result, ensure};
use freshet_client::{Batch, Client, Format, Producer};
use xxhash_rust::xxh3::xxh3_128;

use super::files::File;
use super::{Flags, parquet};

/// The producer of a named load, and the number of its batches of rows that earlier runs have stored.
pub async fn producer(client: &Client, name: &str, flags: &Flags, files: &mut [File]) -> Result<(Producer, u64)> {
    // The table is known by its OID, so that a new table with the same name is not taken for it.
    let find_table = format!("SELECT oid FROM pg_class WHERE relname = '{}'", flags.table.replace('\'', "''"));
    let mut description = format!("{name:?} {:?} {}", client.sql(&find_table).await?.rows, flags.delete);
    for file in files {
        let digest = file.digest().with_context(|| format!("can't read {}", file.name))?;
        let format = flags.format_of(file);
        let partitions: Vec<_> = parquet::partitions(&file.name).filter(|_| format == Format::Parquet).collect();
        description += &format!(" {digest} {format:?} {partitions:?}");
    }
    let named_after = |text: &str| Producer::new(client.clone(), format!("load-{:032x}", xxh3_128(text.as_bytes())));
    let (mut of_name, mut of_rows) = (named_after(name), named_after(&description));

    let (taken, stored) = tokio::try_join!(of_name.stored_batches(&flags.table), of_rows.stored_batches(&flags.table))?;
    ensure!(
        stored > 0 || taken == 0,
        "the load \"{name}\" was begun with another table or other files, so nothing was sent\n\
         hint: Resume it with exactly the files that it had, and load any others under a new --producer."
    );
    let empty = Batch::new(&flags.table, Format::Ndjson, "");
    of_rows.send(&empty).await?;
    of_name.send(&empty).await?;
    Ok((of_rows, stored.saturating_sub(1)))
}
