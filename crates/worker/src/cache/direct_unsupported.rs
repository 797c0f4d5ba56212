//! Stands in for `direct` on systems other than Linux, where the cache is always read through the page cache.

use std::fs::File;
use std::io;
use std::path::Path;

use freshet_protocol::Extent;

pub fn check_support() -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

pub fn open(_path: &Path) -> io::Result<File> {
    Err(io::ErrorKind::Unsupported.into())
}

pub fn evict(_file: &File) {}

pub fn read(_reads: &[(&File, Extent)], _visit: impl FnMut(usize, &[u8])) {}
