//! State is collected by who wrote it.

use freshet_protocol::author::{Author, Pending};
use freshet_protocol::control::Identity as Worker;
use freshet_protocol::index::{Chain, Index};
use freshet_protocol::step::Step;
use freshet_protocol::{Rank, Vnode};
use freshet_store::Object;

use super::*;

/// The only member of a generation.
struct Member {
    replica: Replica,
    next: Pending,
}

impl Member {
    async fn start(writer: &mut Writer, replica: Replica, generation: u64) -> Member {
        if !writer.ledger.is_open(&replica) {
            writer.append(vec![Record::Replica(replica.clone(), ReplicaRecord::Opened(Vec::new()))]).await.unwrap();
        }
        let (name, address, generation) = ("w".into(), "w".into(), Generation(generation));
        let worker = Worker { name, address, replica: replica.clone(), incarnation: 1, threads: 1, memory_budget: 0 };
        let members = Members { generation, workers: vec![worker], ..Members::default() };
        writer.append(vec![Record::Replica(replica.clone(), ReplicaRecord::Members(members.into()))]).await.unwrap();
        let author = Author { generation, rank: Rank(0) };
        Member { replica, next: Pending { author, first_nonce: author.first_nonce(1000 * generation.0) } }
    }

    async fn write(&mut self, writer: &Writer, block: Block) -> Extent {
        let (born, nonce) = (writer.ledger.sealed().epoch, self.next.first_nonce);
        self.next.first_nonce += 1;
        let mut object = Object::new(ObjectKey { kind: Kind::State, born, nonce });
        let extent = object.push(block);
        writer.log.store.put(object).await;
        extent
    }

    async fn link(&mut self, writer: &Writer) -> Extent {
        self.write(writer, Block::pack(b"a link")).await
    }

    /// Logs a checkpoint within the newest epoch, and gives its index. `merge` is what a running merge needs.
    async fn save(&mut self, writer: &mut Writer, links: &[Extent], merge: Option<Pending>) -> Extent {
        let mut index = Index::new(&[(Vnode(0), Chain { links: links.to_vec(), ..Chain::EMPTY })].into());
        index.pending = merge.or(Some(self.next));
        let (index, newest) = (self.write(writer, Block::of(&index)).await, writer.ledger.sealed().epoch);
        let (epoch, within, parts) = (Epoch(newest.0 - 1), Some(Step::first_of(newest)), vec![("w".into(), index)]);
        let checkpoint = ReplicaRecord::Checkpoint(Checkpoint { epoch, within, parts, ..Checkpoint::default() }.into());
        writer.append(vec![Record::Replica(self.replica.clone(), checkpoint)]).await.unwrap();
        index
    }
}

async fn begin() -> (Writer, Member) {
    let mut writer = Writer::over(in_memory()).await;
    writer.seal(1).await;
    let member = Member::start(&mut writer, Replica::default(), 1).await;
    let seal = writer.next_seal(writer.segment(Epoch(1)).await);
    writer.append(vec![Record::Seal(seal)]).await.unwrap();
    (writer, member)
}

async fn assert_leaves(writer: &Writer, ledger: &Ledger, left: &[Extent]) {
    let mut collector = Collector::new(writer.log.clone(), ORPHAN_EPOCHS);
    collector.collect(ledger).await.unwrap();
    collector.delete_garbage(ledger).await.unwrap();
    let found = BTreeSet::from_iter(writer.log.store.list_objects(Kind::State).await);
    assert_eq!(found, left.iter().map(|extent| extent.object).collect());
}

#[tokio::test]
async fn the_checkpoints_within_an_epoch_are_deleted_before_its_end() {
    let (mut writer, mut member) = begin().await;
    let [lasting, replaced] = [member.link(&writer).await, member.link(&writer).await];
    member.save(&mut writer, &[lasting, replaced], None).await;
    let index = member.save(&mut writer, &[lasting], None).await;
    let unfinished = member.link(&writer).await;
    assert_leaves(&writer, &writer.ledger, &[lasting, index, unfinished]).await;
}

#[tokio::test]
async fn a_merge_keeps_its_runs_across_checkpoints_but_not_across_generations() {
    let (mut writer, mut member) = begin().await;
    member.link(&writer).await;
    let (merge, run) = (member.next, member.link(&writer).await);
    let index = member.save(&mut writer, &[], Some(merge)).await;
    assert_leaves(&writer, &writer.ledger, &[run, index]).await;
    let unfinished = Member::start(&mut writer, Replica::default(), 2).await.link(&writer).await;
    assert_leaves(&writer, &writer.ledger, &[index, unfinished]).await;
}

#[tokio::test]
async fn spinning_fork_keeps_all_checkpoints() {
    let (mut writer, mut member) = begin().await;
    let unfinished = Member::start(&mut writer, Replica::first("stuck"), 2).await.link(&writer).await;
    for _ in 0..3 {
        let link = member.link(&writer).await;
        let index = member.save(&mut writer, &[link], None).await;
        assert_leaves(&writer, &writer.ledger, &[unfinished, link, index]).await;
        writer.seal(2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_a_later_one_overtakes_ends_with_that_ones_epoch() {
    let (mut writer, mut member) = begin().await;
    let (config, store, files) =
        (Config { log_block_entries: 4, ..config() }, writer.log.store.clone(), Arc::new(InMemory::new()));
    let mut save_whole = async || {
        writer.seal(1).await;
        let parts = vec![("w".into(), member.write(&writer, Block::of(&Index::default())).await)];
        let checkpoint = Checkpoint { epoch: writer.ledger.sealed().epoch, parts, ..Checkpoint::default() };
        writer
            .append(vec![Record::Replica(Replica::default(), ReplicaRecord::Checkpoint(checkpoint.into()))])
            .await
            .unwrap();
    };
    save_whole().await;
    let link = ThrottleConfig { wait_put_per_call: Duration::from_secs(2), ..ThrottleConfig::default() };
    let slow = Store::over(Arc::new(ThrottledStore::new(files.clone() as Arc<dyn object_store::ObjectStore>, link)), 2);
    let later = async {
        // The first has copied its objects by then, and is writing its snapshot.
        sleep(Duration::from_secs(3)).await;
        save_whole().await;
        extend_backup(&config, &store, &Store::over(files, 3)).await
    };
    let (first, later) = join(extend_backup(&config, &store, &slow), later).await;
    assert_eq!(first.unwrap().epoch, later.unwrap().epoch);
}

#[tokio::test]
async fn a_deposed_leader_deletes_nothing_of_later_generations() {
    let (mut writer, _) = begin().await;
    let old = writer.ledger.clone();
    let mut member = Member::start(&mut writer, Replica::default(), 2).await;
    let link = member.link(&writer).await;
    let index = member.save(&mut writer, &[link], None).await;
    assert_leaves(&writer, &old, &[link, index]).await;
}

#[tokio::test]
async fn generations_that_share_their_nonces_delete_nothing_of_each_other() {
    let (mut writer, mut member) = begin().await;
    let unfinished = member.link(&writer).await;
    let mut namesake = Member::start(&mut writer, Replica::first("side"), 1 + (1 << 16)).await;
    let index = namesake.save(&mut writer, &[], None).await;
    assert_leaves(&writer, &writer.ledger, &[unfinished, index]).await;
}
