//! A team that keeps its checkpoint for sinks.

use freshet_protocol::Rank;
use freshet_protocol::author::Author;
use freshet_protocol::backlog::OwedToSinks;
use freshet_protocol::control::Identity as Worker;

use super::*;

/// The pool `side` has a sink and no members, and its checkpoint is five epochs older than the default team's.
async fn with_dead_pool() -> (Writer, Replica) {
    let (mut writer, side) = (Writer::over(in_memory()).await, Replica::first("side"));
    writer.append(vec![Record::Replica(side.clone(), ReplicaRecord::Opened(Vec::new()))]).await.unwrap();
    let rules = TeamRules {
        name: side.team.clone(),
        settings: Default::default(),
        views: [ViewId(2)].into_iter().collect(),
        versions: Default::default(),
        ignored: Default::default(),
        starting_share: None,
        may_skip: false,
        owed_to_sinks: OwedToSinks::SavedEpochs,
        for_events: Default::default(),
        outlasting: Default::default(),
        replicates: false,
        forgetful: Vec::new(),
    };
    let seal = Seal { teams: Some(vec![rules]), ..writer.next_seal(writer.segment(Epoch(1)).await) };
    writer.append(vec![Record::Seal(seal)]).await.unwrap();
    writer.seal(4).await;
    let checkpoint = ReplicaRecord::Checkpoint(Checkpoint { epoch: Epoch(5), ..Checkpoint::default() }.into());
    writer.append(vec![Record::Replica(Replica::default(), checkpoint)]).await.unwrap();
    (writer, side)
}

#[tokio::test]
async fn a_dead_pool_holds_up_no_collection_unless_it_has_come_back() {
    for has_come_back in [false, true] {
        let (mut writer, side) = with_dead_pool().await;
        let judged = writer.ledger.clone();
        if has_come_back {
            let (name, address, replica) = ("w".into(), "w".into(), side.clone());
            let workers = vec![Worker { name, address, replica, incarnation: 1, threads: 1, memory_budget: 0 }];
            let members = Members { generation: Generation(1), workers, ..Members::default() };
            writer.append(vec![Record::Replica(side, ReplicaRecord::Members(members.into()))]).await.unwrap();
        }
        let store = &writer.log.store;
        let nonce = Author { generation: Generation(1), rank: Rank(0) }.first_nonce(store.nonce());
        let mut state = freshet_store::Object::new(ObjectKey { kind: Kind::State, born: Epoch(3), nonce });
        state.push(Block::pack(b"a part of a checkpoint"));
        store.put(state).await;
        let mut collector = Collector::new(writer.log.clone(), ORPHAN_EPOCHS);
        collector.collect(&judged).await.unwrap();
        collector.delete_garbage(&judged).await.unwrap();
        assert_eq!(store.list_objects(Kind::State).await.len(), usize::from(has_come_back));
    }
}

#[tokio::test]
#[should_panic = "would lose sinks' backlogs"]
async fn no_record_takes_the_checkpoint_from_a_team_with_backlogs() {
    let (mut writer, side) = with_dead_pool().await;
    writer.append(vec![Record::Replica(side, ReplicaRecord::Opened(Vec::new()))]).await.unwrap();
}
