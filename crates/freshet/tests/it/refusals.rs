//! Bad flags and bad stores get an error that names the trouble, and change nothing.

use std::{
    fs,
    net::TcpListener,
    path::{Path, PathBuf},
    time::Duration,
};

use freshet_client::{Batch, Format, Producer};
use freshet_launch::free_address;

use crate::support::{cluster, eventually, fails, freshet};

fn files_under(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

#[test]
fn bad_flags() {
    let (directory, taken) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (taken, free) = (taken.local_addr().unwrap(), free_address().unwrap());
    for (arguments, complaint) in [
        ("worker --name w".to_owned(), "--store"),
        (format!("worker --store s --name w --listen {free} --memory lots"), "--memory"),
        (format!("worker --store s --name w --listen {free} --threads 0"), "--threads"),
        (format!("worker --store ftp://host/s --name w --listen {free}"), "ftp"),
        ("coordinator --store s --name c --listen nowhere".to_owned(), "nowhere"),
        (format!("gateway --store s --name g --listen {taken}"), "in use"),
        (format!("up --listen {taken}"), "in use"),
        ("up --workers 0".to_owned(), "--workers"),
        (format!("status --gateway {free}"), "freshet up"),
        ("ingest t missing.csv".to_owned(), "missing.csv"),
        ("bench --rate fast".to_owned(), "--rate"),
        ("bench --mix soup".to_owned(), "--mix"),
        ("check --spawn --faults 1s:flood".to_owned(), "--faults"),
    ] {
        let said = fails(freshet(&arguments).current_dir(&directory));
        assert!(said.contains(complaint), "`{arguments}` said: {said}");
    }
}

#[test]
fn a_directory_with_other_files_is_not_taken_for_a_store() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("thesis.tex"), "years of work").unwrap();
    for role in ["coordinator", "worker", "gateway"] {
        let mut node = freshet(&format!("{role} --name n --listen {}", free_address().unwrap()));
        assert!(fails(node.arg("--store").arg(directory.path())).contains("store"));
    }
    assert_eq!(files_under(directory.path()).len(), 1);
}

#[tokio::test]
async fn a_damaged_store_is_named_and_never_computed_on() {
    for kind in ["log", "segments"] {
        let environment = vec![("FRESHET_CHECKPOINT_INTERVAL".into(), "1000s".into())];
        let (directory, mut cluster) = cluster(|layout| freshet_launch::Layout { environment, ..layout }).await;
        let client = cluster.client();
        client.sql("CREATE TABLE t (n INT); CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM t").await.unwrap();
        let ack = Producer::new(client.clone(), "p").send(&Batch::new("t", Format::Csv, "n\n1\n2\n")).await.unwrap();
        let names = cluster.kill_all();

        let damaged = files_under(&directory.path().join("store").join(kind));
        for path in &damaged {
            let mut bytes = fs::read(path).unwrap();
            let middle = bytes.len() / 2;
            bytes[middle] ^= 1;
            fs::write(path, bytes).unwrap();
        }
        names.iter().for_each(|name| cluster.restart(name).unwrap());
        eventually("a damaged object is named", || {
            let logs = files_under(&cluster.layout().logs).into_iter().map(|path| fs::read_to_string(path).unwrap());
            let logs: String = logs.collect();
            assert!(!logs.contains("panicked"), "{logs}");
            damaged.iter().find(|path| logs.contains(path.file_name().unwrap().to_str().unwrap()))
        });
        let named = async {
            while !client.status().await.is_ok_and(|status| status.problems.concat().contains(&format!("{kind}/"))) {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), named).await.expect("the status names it too");
        for min_epoch in [0, ack.epoch] {
            let answer =
                tokio::time::timeout(Duration::from_secs(2), client.select("SELECT * FROM v", min_epoch)).await;
            // The epochs before the batch need no segment.
            let Ok(Ok(answer)) = answer else { continue };
            let is_sound = kind == "segments" && (min_epoch..ack.epoch).contains(&answer.epoch);
            assert!(is_sound && answer.rows == [[serde_json::Value::Null]], "{answer:?} came from damaged {kind}");
        }
    }
}

#[tokio::test]
async fn no_node_starts_on_a_copy_of_a_running_cluster() {
    let (directory, mut cluster) = cluster(|layout| layout).await;
    let (copy, names) = (directory.path().join("copy"), cluster.kill_all());
    crate::support::succeeds(std::process::Command::new("cp").args(["-a", &cluster.layout().store]).arg(&copy));
    for name in names {
        cluster.restart(&name).unwrap();
    }
    for role in ["coordinator", "worker", "gateway"] {
        let mut node = freshet(&format!("{role} --name copy --listen {}", free_address().unwrap()));
        assert!(fails(node.arg("--store").arg(&copy)).contains("freshet restore"));
    }
    cluster.settle().await.unwrap();
}
