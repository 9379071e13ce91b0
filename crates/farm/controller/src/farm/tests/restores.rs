//! What a restore keeps of the store that it replaces.

use super::{
    interruptions::{Bucket, farm, lead},
    *,
};
use crate::{
    backup::{back_up, restore},
    farm::{Hosts, hosts::fake::FakeAgent},
};
use itertools::Itertools;

async fn backup_of(store: &Bucket) -> Bucket {
    let backup = Bucket::default();
    back_up(&store.objects(), &backup.objects()).await.unwrap();
    backup
}

#[tokio::test(start_paused = true)]
async fn hosts_and_clusters_are_as_the_latest_backup_has_them_in_whatever_order_backups_are_restored() {
    let (store, _) = farm().await;
    let start = async |leader: &Arc<Leader>| {
        let _agent = FakeAgent::join(leader, HOST);
        Ok(add_callers(leader).await)
    };
    let (id, mut backups) = (lead(store.objects(), start).await.unwrap(), Vec::new());
    for (clock_ns, is_drained) in [(1, false), (2, true), (3, false)] {
        let go_on = async |leader: &Arc<Leader>| {
            let reading = Reached { clock_ns, ..Reached::default() };
            leader.note_reading(id, leader.farm().clusters.get_mut(&id).unwrap(), reading);
            Hosts::of(leader).drain(HOST, is_drained).map(drop)
        };
        lead(store.objects(), go_on).await.unwrap();
        backups.push(((clock_ns, is_drained), backup_of(&store).await));
    }
    for order in backups.iter().permutations(2) {
        let lost = Bucket::default();
        for (_, backup) in &order {
            restore(&lost.objects(), &backup.objects()).await.unwrap();
        }
        let read = async |leader: &Arc<Leader>| {
            let farm = leader.farm();
            Ok((farm.clusters[&id].reached.clock_ns, farm.hosts[HOST].record.draining))
        };
        assert_eq!(lead(lost.objects(), read).await.ok(), order.iter().map(|(had, _)| *had).max());
    }
}
