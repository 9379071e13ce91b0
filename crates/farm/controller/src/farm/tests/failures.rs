//! Failures by cause, under one leader and the next.

use super::*;
use crate::{
    farm::{
        Failures,
        state::{MAX_FINGERPRINTS, VerdictRecord},
    },
    source::Slot,
};
use lockstep_api::FailureKind;
use lockstep_episode::Member;

/// Submits a batch, and gives it a verdict for each message. An empty one is a pass, and `?` a failure of an earlier release.
async fn add_verdicts(leader: &Arc<Leader>, id: &str, messages: Vec<String>) {
    let episode = Episode::new("e", vec![Member { verdict: true, ..Member::new("m", ["true"]) }]);
    let submission = serde_json::json!({ "episodes": [episode], "repeat": messages.len() + 1 });
    Batches::of(leader).submit(id, serde_json::from_value(submission).unwrap()).await.unwrap();
    for (job, message) in (0..).zip(messages) {
        let failures = Vec::from_iter((message.len() > 1).then(|| FailureKind::new(Outcome::Fail, &message)));
        let outcome = if message.is_empty() { Outcome::Pass } else { Outcome::Fail };
        let (slot, (term, name, losses, drawn, untried)) = (Slot { job, trunk: 0, branch: None }, Default::default());
        let verdict = VerdictRecord {
            has_more_failures: false,
            is_replay: false,
            slot,
            outcome,
            cluster: ClusterId(job.into()),
            term,
            name,
            losses,
            drawn,
            reach: <_>::default(),
            untried,
            failures,
        };
        leader.journal.write([leader.farm().batches.get_mut(id).unwrap().append(id, &verdict)]);
    }
    Verdicts::of(leader).pack(id).await.unwrap();
    leader.journal.durable().await.unwrap();
}

#[tokio::test]
async fn groups_of_packed_and_loose_verdicts_outlive_their_leader() {
    let stores = Stores::new();
    let message = |nth| match nth % 100 {
        0 | 1 => format!("lost {nth} writes"),
        _ if nth == 2450 => "two leaders".to_owned(),
        _ => String::new(),
    };
    let first = stores.lead(async |leader| {
        add_verdicts(leader, "earlier", vec!["lost 1 write".to_owned()]).await;
        add_verdicts(leader, BATCH, (0..2500).map(message).collect()).await;
        Failures::of(leader).groups(BATCH, None).await.unwrap()
    });
    let first = first.await;
    let shown = first.iter().map(|group| (group.count, group.new.unwrap(), group.first_batch.as_deref().unwrap()));
    assert!(shown.eq([(50, false, "earlier"), (1, true, BATCH)]), "{first:?}");
    assert_eq!(stores.lead(async |leader| Failures::of(leader).groups(BATCH, None).await.unwrap()).await, first);
}

#[tokio::test]
async fn nothing_is_called_new_beside_failures_whose_causes_were_not_kept() {
    let work = async |leader: &Arc<Leader>| {
        add_verdicts(leader, "old", vec!["?".to_owned()]).await;
        add_verdicts(leader, BATCH, vec!["lost".to_owned()]).await;
        for (id, against) in [(BATCH, None), (BATCH, Some("old")), ("old", None), ("old", Some(BATCH))] {
            assert_eq!(Failures::of(leader).groups(id, against).await.unwrap()[0].new, None);
        }
    };
    Stores::new().lead(work).await;
}

#[tokio::test]
async fn a_failure_is_not_new_though_its_first_batch_had_too_many_to_note() {
    let work = async |leader: &Arc<Leader>| {
        let word =
            |nth: usize| String::from_iter(format!("{nth:03}").bytes().map(|digit| char::from(digit - b'0' + b'g')));
        add_verdicts(leader, "earlier", (0..=MAX_FINGERPRINTS).map(word).collect()).await;
        add_verdicts(leader, BATCH, vec![word(MAX_FINGERPRINTS)]).await;
        Failures::of(leader).groups(BATCH, None).await.unwrap()
    };
    assert_eq!(Stores::new().lead(work).await[0].new, Some(false));
}
