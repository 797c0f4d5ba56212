use freshet_protocol::{Epoch, Kind};
use freshet_store::{Block, OpenError, Store, StoreError};

async fn open() -> (tempfile::TempDir, Store) {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path().to_str().unwrap()).await.unwrap();
    (folder, store)
}

#[tokio::test]
async fn blocks_come_back_in_the_order_asked_for() {
    let (_folder, store) = open().await;
    let mut object = store.object(Kind::Segment, Epoch(3));
    let [a, b, c] = [&b"a"[..], b"", b"ccc"].map(|bytes| object.push(Block::pack(bytes)));
    store.put(object).await;
    assert_eq!(store.read(&[c, a, b, c]).await.unwrap(), [&b"ccc"[..], b"a", b"", b"ccc"]);
    assert_eq!(store.list_objects(Kind::Segment).await, [a.object]);
}

#[tokio::test]
async fn a_cut_or_missing_object_is_named() {
    let (folder, store) = open().await;
    let mut object = store.object(Kind::State, Epoch(3));
    let [_, last] = [b"first", b"other"].map(|bytes| object.push(Block::pack(bytes)));
    store.put(object).await;
    let (name, file) = (store.stored_name(last.object), folder.path().join(store.stored_name(last.object)));
    std::fs::write(&file, b"cut").unwrap();
    assert!(matches!(store.read_one(last).await, Err(StoreError::Damaged { path, .. }) if path == name));
    std::fs::remove_file(&file).unwrap();
    assert_eq!(store.read_one(last).await, Err(StoreError::Missing(name)));
}

#[tokio::test]
async fn any_change_to_an_object_fails_its_verification() {
    let (folder, store) = open().await;
    let mut object = store.object(Kind::State, Epoch(3));
    object.push(Block::pack(b"a block"));
    let key = object.push_plain(b"plain bytes").object;
    store.put(object).await;
    let file = folder.path().join(store.stored_name(key));
    let stored = std::fs::read(&file).unwrap();
    assert_eq!(store.verify_object(key).await, Ok(stored.len() as u64));
    for position in 0..stored.len() {
        let mut flipped = stored.clone();
        flipped[position] ^= 1;
        for damaged in [&flipped, &stored[..position]] {
            std::fs::write(&file, damaged).unwrap();
            assert!(matches!(store.verify_object(key).await, Err(StoreError::Damaged { .. })), "at {position}");
        }
    }
    let other = freshet_protocol::ObjectKey { nonce: key.nonce ^ 1, ..key };
    std::fs::write(folder.path().join(store.stored_name(other)), stored).unwrap();
    assert!(matches!(store.verify_object(other).await, Err(StoreError::Damaged { .. })));
}

#[tokio::test]
async fn one_create_wins_and_a_repeat_knows_its_own() {
    let (_folder, store) = open().await;
    store.probe("here").await.unwrap();
    assert!(store.create("log/1", &"mine").await);
    assert!(!store.create("log/1", &"theirs").await);
    assert!(store.create("log/1", &"mine").await);
}

#[tokio::test]
async fn a_foreign_folder_is_refused_and_left_alone() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("thesis.tex"), "precious").unwrap();
    assert!(matches!(Store::open(folder.path().to_str().unwrap()).await, Err(OpenError::Foreign(_))));
    assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 1);
}

fn copy_files(from: &std::path::Path, to: &std::path::Path) {
    std::fs::create_dir(to).unwrap();
    for entry in std::fs::read_dir(from).unwrap().map(Result::unwrap) {
        std::fs::copy(entry.path(), to.join(entry.file_name())).unwrap();
    }
}

#[tokio::test]
async fn a_copy_is_refused_unless_it_has_taken_the_place_of_its_original() {
    let folder = tempfile::tempdir().unwrap();
    let [original, copy, renamed] = ["original", "copy", "renamed"].map(|name| folder.path().join(name));
    let open = async |path: &std::path::Path| Store::open(path.to_str().unwrap()).await.map(|store| store.cluster_id());
    let id = open(&original).await.unwrap();
    copy_files(&original, &copy);
    assert!(matches!(open(&copy).await, Err(OpenError::Copy { .. })));

    std::fs::rename(&original, &renamed).unwrap();
    assert_eq!(open(&renamed).await.unwrap(), id);
    std::fs::rename(&copy, &original).unwrap();
    assert_eq!(open(&original).await.unwrap(), id);
}

#[tokio::test]
async fn other_users_can_not_reach_the_secret() {
    use std::os::unix::fs::PermissionsExt;
    let folder = tempfile::tempdir().unwrap();
    std::fs::set_permissions(folder.path(), std::fs::Permissions::from_mode(0o755)).unwrap();
    Store::open(folder.path().to_str().unwrap()).await.unwrap();
    assert_eq!(folder.path().metadata().unwrap().permissions().mode() & 0o777, 0o750);
}

#[tokio::test]
async fn a_store_of_another_version_is_refused() {
    let (folder, _store) = open().await;
    let reopen = async || Store::open(folder.path().to_str().unwrap()).await.err();
    let overwrite =
        |marker: Vec<u8>| std::fs::write(folder.path().join("cluster"), Block::pack(&marker).place("cluster", 0));
    overwrite(postcard::to_stdvec(&(999u16, *b"freshet")).unwrap()).unwrap();
    assert!(matches!(reopen().await, Some(OpenError::OtherVersion { found: 999, .. })));
    overwrite(vec![7; 32]).unwrap();
    assert!(matches!(reopen().await, Some(OpenError::OtherVersion { found: 0, .. })));
}

#[tokio::test]
async fn a_store_of_another_revision_of_the_same_format_is_refused() {
    let (folder, _store) = open().await;
    let heading = (freshet_protocol::version::FORMAT, *b"freshet");
    for marker in [postcard::to_stdvec(&(heading, "other")), postcard::to_stdvec(&heading)] {
        std::fs::write(folder.path().join("cluster"), Block::pack(&marker.unwrap()).place("cluster", 0)).unwrap();
        assert!(matches!(Store::open(folder.path().to_str().unwrap()).await, Err(OpenError::OtherRevision { .. })));
    }
}

#[tokio::test]
async fn absent_store_is_made_again() {
    let folder = tempfile::tempdir().unwrap();
    let [path, aside] = ["store", "aside"].map(|name| folder.path().join(name));
    let store = Store::open(path.to_str().unwrap()).await.unwrap();
    // A volume that is unmounted leaves either nothing or an empty directory.
    for (name, leaves_directory) in [("log/1", false), ("log/2", true)] {
        std::fs::rename(&path, &aside).unwrap();
        if leaves_directory {
            std::fs::create_dir(&path).unwrap();
        }
        let mut write = std::pin::pin!(store.create(name, &"entry"));
        let failure = async {
            while store.trouble().is_none() {
                tokio::time::sleep(std::time::Duration::from_millis(5)).await;
            }
        };
        tokio::select! {
            _ = &mut write => panic!("it wrote to a store that is away"),
            () = failure => {}
        }
        assert_eq!(std::fs::read_dir(&path).ok().map(Iterator::count), leaves_directory.then_some(0));
        std::fs::rename(&aside, &path).unwrap();
        assert!(write.await);
    }
    assert_eq!(store.list("log").await, ["1", "2"]);
}

#[tokio::test]
async fn missing_identity_is_made_anew() {
    let (folder, store) = open().await;
    store.set("log/1", &"entry").await;
    let identity = folder.path().join("identity");
    std::fs::remove_file(&identity).unwrap();
    assert!(matches!(Store::open(folder.path().to_str().unwrap()).await, Err(OpenError::IdentityLost(_))));
    assert!(!identity.exists());
}
