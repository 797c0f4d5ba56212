//! Creates files in a directory so that its readers never meet a part of one, even after a crash.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

/// Readers of Parquet skip a file whose name begins with a dot.
const DRAFT_PREFIX: &str = ".draft-";

/// Fails if the name is taken.
pub fn create(directory: &Path, name: &str, bytes: &[u8]) -> io::Result<()> {
    let prefix = format!("{DRAFT_PREFIX}{name}.");
    let mut draft =
        tempfile::Builder::new().prefix(&prefix).permissions(Permissions::from_mode(0o666)).tempfile_in(directory)?;
    draft.write_all(bytes)?;
    draft.as_file().sync_all()?;
    draft.persist_noclobber(directory.join(name))?;
    File::open(directory)?.sync_all()
}

/// Removes the drafts of files whose names begin with `prefix`, and syncs the names of the files that were finished.
pub fn recover(directory: &Path, prefix: &str) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        // A sink from format 3 may have left a draft named `NAME#1`.
        let is_old_draft = name.starts_with(prefix) && name.contains(".parquet#");
        if is_old_draft || name.strip_prefix(DRAFT_PREFIX).is_some_and(|rest| rest.starts_with(prefix)) {
            _ = fs::remove_file(directory.join(name));
        }
    }
    File::open(directory)?.sync_all()
}
