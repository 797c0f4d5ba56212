//! The README's examples do what it says.

use std::{env, fs, path::Path, process::Command};

use crate::support::{BINARY, in_repository, succeeds, up};

const MARK: &str = "<!-- tested -->\n```sh\n";

#[test]
fn its_examples_run() {
    let readme = fs::read_to_string(in_repository("README.md")).unwrap();
    let blocks: Vec<_> = readme.split(MARK).skip(1).map(|rest| rest.split_once("```").unwrap().0).collect();
    assert_eq!(blocks.len(), readme.matches("<!-- tested").count(), "a mark is not right above a block of sh");

    let directory = tempfile::tempdir().unwrap();
    let (_up, address) = up(directory.path());
    let path = format!("{}:{}", Path::new(BINARY).parent().unwrap().display(), env::var("PATH").unwrap());
    let mut shell = Command::new("bash");
    shell.args(["-euo", "pipefail", "-c", &blocks.concat()]).current_dir(&directory);
    let printed = succeeds(shell.env("PATH", path).env("FRESHET_GATEWAY", address.to_string()));
    assert!(printed.contains("42.50"), "Oslo's total is not among:\n{printed}");
}
