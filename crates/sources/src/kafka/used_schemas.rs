//! Keeps an id from changing its meaning, as it may in another registry, or in one that was set up anew.
//!
//! The log lists the schemas that the table has read with, as numbered marks. Each has an id and a digest of its schema.

use super::avro::{SchemaId, WriterSchema};
use super::feed::Feed;

/// An entry has the digest in so many of its low bits, and above them the id.
const DIGEST_BITS: u32 = 30;

/// It is never 0.
fn entry(id: SchemaId, schema: &WriterSchema) -> u64 {
    (u64::from(id.number) << 1 | u64::from(id.is_key)) << DIGEST_BITS | schema.digest >> (64 - DIGEST_BITS) | 1
}

fn id_of(entry: u64) -> SchemaId {
    SchemaId { number: (entry >> (DIGEST_BITS + 1)) as u32, is_key: entry >> DIGEST_BITS & 1 == 1 }
}

fn mark_name(position: usize) -> String {
    format!("schema:{position}")
}

fn changed(id: SchemaId) -> String {
    format!("the registry's schema {} is not the one with which the table has read records of that id", id.number)
}

impl Feed {
    /// Adds the loaded schemas to the log's list. Fails if that has another schema under one of their ids.
    pub async fn check_loaded_schemas(&self) -> Result<(), String> {
        let (loaded, mut used) = (self.schemas.read().await, self.used_schemas.lock().await);
        for (&id, schema) in loaded.iter() {
            let Ok(schema) = schema else { continue };
            let own = entry(id, schema);
            while !used.iter().any(|other| id_of(*other) == id) {
                let next = self.pin(&mark_name(used.len()), own).await.map_err(|error| error.to_string())?;
                used.push(next);
            }
            if !used.contains(&own) {
                return Err(changed(id) + "; restore the registry, or drop the table and create it again");
            }
        }
        Ok(())
    }

    /// Why the table can't go on with its registry, if that has another schema for an id in the log's list. It records
    /// nothing. An id that the registry lacks is no obstacle, since no record can then be misread.
    pub async fn first_other_schema(&self) -> Result<Option<String>, String> {
        let Some(registry) = &self.registry else { return Ok(None) };
        let mut position = 0;
        while let used @ 1.. = self.mark(mark_name(position)).await.map_err(|error| error.to_string())? {
            let id = id_of(used);
            if registry.fetch(id).await?.is_ok_and(|schema| entry(id, &schema) != used) {
                return Ok(Some(changed(id)));
            }
            position += 1;
        }
        Ok(None)
    }
}
