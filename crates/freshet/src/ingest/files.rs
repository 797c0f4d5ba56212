//! Finds and opens the files that a path stands for: a file, a folder, or an object or a prefix in S3.

use std::{
    io::Read,
    path::{Component, Path, PathBuf},
    sync::{Arc, Once},
};

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use percent_encoding::percent_decode_str;
use tempfile::NamedTempFile;
use tokio::io::{AsyncRead, AsyncSeek};
use xxhash_rust::xxh3::Xxh3;

use super::lakes;
use super::local::LocalReader;
use super::object::ObjectReader;

/// How Hive and Spark write NULL in a folder's name.
pub const NULL_PARTITION: &str = "__HIVE_DEFAULT_PARTITION__";

pub trait Contents: AsyncRead + AsyncSeek + Send + Unpin {}

impl<T: AsyncRead + AsyncSeek + Send + Unpin> Contents for T {}

pub struct File {
    /// A path, or an `s3://` URL.
    pub name: String,
    pub bytes: u64,
    object: Option<(Arc<dyn ObjectStore>, ObjectMeta)>,
    /// What came out of a named pipe, once [`File::digest`] has read that.
    copy: Option<NamedTempFile>,
}

impl File {
    pub async fn open(&self) -> Result<Box<dyn Contents>> {
        Ok(match &self.object {
            Some((bucket, object)) => Box::new(ObjectReader::new(bucket.clone(), object.clone())),
            None if self.local_path().is_file() => Box::new(LocalReader::new(std::fs::File::open(self.local_path())?)?),
            None => Box::new(tokio::fs::File::open(self.local_path()).await?),
        })
    }

    /// Tells this file's contents from any others. It reads a local file whole.
    pub fn digest(&mut self) -> Result<String> {
        if let Some((_, ObjectMeta { e_tag, size, last_modified, .. })) = &self.object {
            return Ok(format!("{size} {}", e_tag.clone().unwrap_or_else(|| last_modified.to_string())));
        }
        if !self.local_path().is_file() {
            let mut copy = NamedTempFile::new()?;
            self.bytes = std::io::copy(&mut std::fs::File::open(&self.name)?, &mut copy)?;
            self.copy = Some(copy);
        }
        let (mut file, mut hasher, mut buffer) =
            (std::fs::File::open(self.local_path())?, Xxh3::new(), vec![0; 1 << 20]);
        while let read @ 1.. = file.read(&mut buffer)? {
            hasher.update(&buffer[..read]);
        }
        Ok(format!("{:x}", hasher.digest128()))
    }

    /// The fields that are not in the file but in its folders' names, as in `day=2027-01-04/part-0.csv`. `None` is NULL.
    pub fn partitions(&self) -> Vec<(String, Option<String>)> {
        let decoded = |text| percent_decode_str(text).decode_utf8_lossy().into_owned();
        let path = self.whole_path();
        let folders = path.rsplit('/').skip(1).filter_map(|folder| folder.split_once('='));
        folders.map(|(name, value)| (decoded(name), (value != NULL_PARTITION).then(|| decoded(value)))).collect()
    }

    /// The name with all the folders that the file is in, and no others.
    fn whole_path(&self) -> String {
        let Some(real) = std::env::current_dir().ok().filter(|_| self.object.is_none()) else {
            return self.name.clone();
        };
        // Only the shell knows by which links it came here.
        let of_shell =
            std::env::var_os("PWD").map(PathBuf::from).filter(|it| it.canonicalize().is_ok_and(|it| it == real));
        let absolute = of_shell.unwrap_or(real).join(&self.name);
        let mut path = PathBuf::new();
        for part in absolute.components() {
            match part {
                Component::ParentDir => _ = path.pop(),
                _ => path.push(part),
            }
        }
        path.to_string_lossy().into_owned()
    }

    fn local_path(&self) -> &Path {
        self.copy.as_ref().map_or(Path::new(&self.name), NamedTempFile::path)
    }
}

/// Finds the files under a path. They are sorted by name, so that a load can resume in the same order.
pub async fn find(path: &str) -> Result<Vec<File>> {
    let mut files = Vec::new();
    match path.strip_prefix("s3://") {
        Some(location) => find_objects(location, &mut files).await,
        None => find_local(Path::new(path), &mut files),
    }
    .with_context(|| format!("can't read {path}"))?;
    ensure!(!files.is_empty(), "there are no files in {path}");
    files.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(files)
}

/// Whether a file is data, given the path to it from the folder that is loaded. The `_SUCCESS` and `.part-0.crc` that
/// Spark leaves beside its output are not. A partition's column may begin with `_`.
fn is_data(path: &str) -> Result<bool> {
    static UNFINISHED_JOB: Once = Once::new();
    lakes::check_file(path)?;
    if let Some(name) = path.split('/').find(|name| lakes::is_unfinished_job(name)) {
        UNFINISHED_JOB.call_once(|| {
            eprintln!("warning: {name} is skipped; the job that wrote it has not finished, so rows may be missing")
        });
    }
    let is_hidden = |name: &str| name.starts_with('.') || name.starts_with('_') && !name.contains('=');
    Ok(!path.split('/').any(is_hidden))
}

/// A folder within a lake's table is refused. One who names a file may have taken it from the table's log.
fn check_surroundings(table: Option<&str>, path: &str, is_folder: bool) -> Result<()> {
    match table {
        Some(kind) if is_folder => return lakes::refuse(kind),
        Some(kind) => eprintln!("warning: {path} belongs to {kind}, and may hold deleted rows or earlier versions"),
        None => {}
    }
    Ok(())
}

fn find_local(path: &Path, files: &mut Vec<File>) -> Result<()> {
    check_surroundings(lakes::around_path(path), &path.to_string_lossy(), path.is_dir())?;
    find_files(path, path, files)
}

fn find_files(root: &Path, path: &Path, files: &mut Vec<File>) -> Result<()> {
    let within = path.strip_prefix(root)?.to_string_lossy();
    if !is_data(&within)? {
        // What is hidden is searched only for the signs of a lake's table, and need not be readable.
        let mut entries = path.read_dir().into_iter().flatten().flatten().filter(|_| !path.is_symlink());
        return entries.try_for_each(|entry| find_files(root, &entry.path(), files));
    }
    let metadata = path.metadata()?;
    if !metadata.is_dir() {
        let name = path.to_str().context("a file's name is not UTF-8")?.to_owned();
        files.push(File { name, bytes: metadata.len(), object: None, copy: None });
        return Ok(());
    }
    path.read_dir()?.try_for_each(|entry| find_files(root, &entry?.path(), files))
}

async fn find_objects(location: &str, files: &mut Vec<File>) -> Result<()> {
    let (bucket_name, key) = location.split_once('/').unwrap_or((location, ""));
    let bucket: Arc<dyn ObjectStore> =
        Arc::new(freshet_store::connect_to_s3(freshet_store::bucket_from_environment(bucket_name))?);
    let key = object_store::path::Path::parse(key)?;
    let listed: Vec<ObjectMeta> = bucket.list(Some(&key)).try_collect().await?;
    check_surroundings(lakes::around_key(&*bucket, &key).await, location, !listed.is_empty())?;
    let mut objects = if listed.is_empty() { vec![bucket.head(&key).await?] } else { Vec::new() };
    for object in listed {
        let within: object_store::path::Path = object.location.parts().skip(key.parts().count()).collect();
        // An empty object marks a folder.
        if object.size > 0 && is_data(within.as_ref())? {
            objects.push(object);
        }
    }
    for object in objects {
        let name = format!("s3://{bucket_name}/{}", object.location);
        files.push(File { name, bytes: object.size, object: Some((bucket.clone(), object)), copy: None });
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;
    use tokio::io::{AsyncReadExt, AsyncSeekExt};

    use super::*;

    #[tokio::test]
    async fn ingest_splices_overwritten_file() {
        let old = b"1,old\n2,old\n";
        for (new, is_sound) in [(&b"1,new\n2,new\n"[..], false), (b"1,", false), (b"1,old\n2,old\n3,old\n", true)] {
            let written = NamedTempFile::new().unwrap();
            std::fs::write(&written, old).unwrap();
            let mut contents = find(written.path().to_str().unwrap()).await.unwrap()[0].open().await.unwrap();
            contents.read_exact(&mut [0; 9]).await.unwrap();
            std::fs::write(&written, new).unwrap();
            assert_eq!(contents.read_to_end(&mut Vec::new()).await.is_ok(), is_sound);
        }
    }

    /// The versions differ only in their first byte, and in how long they are.
    #[tokio::test]
    async fn ingest_splices_edited_file() {
        let version = |first: u8, bytes: usize| [vec![first], vec![b'\n'; bytes]].concat();
        for (first, seeks) in [(1, false), (1, true), (2, false), (2, true)] {
            let written = NamedTempFile::new().unwrap();
            std::fs::write(&written, version(1, 400_000)).unwrap();
            let mut contents = find(written.path().to_str().unwrap()).await.unwrap()[0].open().await.unwrap();
            contents.read_exact(&mut vec![0; 200_000]).await.unwrap();
            std::fs::write(&written, version(first, 400_001)).unwrap();
            let outcome = if seeks {
                contents.seek(std::io::SeekFrom::Start(300_000)).await.unwrap();
                contents.read_exact(&mut [0; 10]).await
            } else {
                contents.read_to_end(&mut Vec::new()).await
            };
            assert_eq!(outcome.is_ok(), first == 1);
        }
    }

    #[tokio::test]
    async fn ingest_follows_growing_file() {
        let written = NamedTempFile::new().unwrap();
        std::fs::write(&written, "1\n").unwrap();
        let mut contents = find(written.path().to_str().unwrap()).await.unwrap()[0].open().await.unwrap();
        let mut read = String::new();
        contents.read_to_string(&mut read).await.unwrap();
        std::fs::write(&written, "1\n2\n").unwrap();
        contents.read_to_string(&mut read).await.unwrap();
        assert_eq!(read, "1\n");
    }

    /// The file grows before its end is read, or after that.
    #[tokio::test]
    async fn ingest_cuts_row_of_growing_file() {
        for (is_read_first, grown) in [(false, "12"), (true, "12\n")] {
            let written = NamedTempFile::new().unwrap();
            std::fs::write(&written, "1").unwrap();
            let mut contents = find(written.path().to_str().unwrap()).await.unwrap()[0].open().await.unwrap();
            if is_read_first {
                assert_eq!(contents.read_to_end(&mut Vec::new()).await.unwrap(), 1);
            }
            std::fs::write(&written, grown).unwrap();
            let error = contents.read_to_end(&mut Vec::new()).await.unwrap_err();
            assert!(error.to_string().contains("within a row"), "{error}");
        }
    }

    #[tokio::test]
    async fn ingest_splices_replaced_object() {
        let (bucket, key, bytes) = (Arc::new(InMemory::new()), "rows.csv".into(), 9 << 20);
        bucket.put(&key, vec![1; bytes].into()).await.unwrap();
        let object = Some((bucket.clone() as _, bucket.head(&key).await.unwrap()));
        let file = File { name: String::new(), bytes: bytes as u64, object, copy: None };
        assert_eq!(file.open().await.unwrap().read_to_end(&mut Vec::new()).await.unwrap(), bytes);

        let mut contents = file.open().await.unwrap();
        assert_eq!(contents.read_u8().await.unwrap(), 1);
        bucket.put(&key, vec![2; bytes].into()).await.unwrap();
        assert!(contents.read_to_end(&mut Vec::new()).await.is_err());
    }
}
