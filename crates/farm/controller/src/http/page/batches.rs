//! The farm, its batches and their history.

use super::{View, show};
use crate::{
    farm::{Batches, Choice, Failures, Hosts, Leader, Searches},
    http::{Leading, batches::BatchKey, rights::Asking},
    principal::Need,
};
use axum::Extension;
use axum_extra::extract::Query;
use futures_util::future::join_all;
use itertools::Itertools;
use lockstep_api::{Batch, Result};
use lockstep_page::{self as page, history::Column};
use std::{cmp::Reverse, ops::Range, sync::Arc, time::Duration};
use tokio::sync::oneshot;

/// How long the history waits for a batch that is not added up yet. That goes on, and a later refresh has it.
const COLUMN_PATIENCE: Duration = Duration::from_millis(600);

fn places(skip: Option<usize>, count: usize) -> Range<usize> {
    skip.unwrap_or(0)..skip.unwrap_or(0).saturating_add(count)
}

pub async fn farm(Extension(leader): Leading, Extension(who): Asking) -> View {
    let [running, ended] = [true, false].map(|is_running| {
        let choice = Choice { is_running: Some(is_running), ..Choice::default() };
        Batches::of(&leader).newest(&who, choice, 0..page::farm::BATCHES_SHOWN)
    });
    let mut teams = leader.teams();
    let (cores, clusters) = (Hosts::of(&leader).cores(), teams.iter().map(|team| team.clusters).sum());
    teams.retain(|team| who.sees(&team.name));
    let farm = page::farm::Farm {
        hosts: who.view_of_hosts(Hosts::of(&leader).list()),
        cores,
        clusters,
        sees_all: who.sees_all(),
        teams,
        running,
        ended,
    };
    show(&who, |viewer| page::farm::view(viewer, &farm))
}

pub async fn hosts(Extension(leader): Leading, Extension(who): Asking) -> View {
    show(&who, |viewer| page::farm::hosts(viewer, &who.view_of_hosts(Hosts::of(&leader).list())))
}

pub async fn list(
    Extension(leader): Leading,
    Extension(who): Asking,
    Query(query): Query<page::batches::Query>,
) -> View {
    let choice = Choice { words: query.q.as_deref().unwrap_or_default(), ..Choice::default() };
    let list = Batches::of(&leader).newest(&who, choice, places(query.skip, page::batches::SHOWN));
    show(&who, |viewer| page::batches::view(viewer, &query, &list))
}

pub async fn batch(
    Extension(leader): Leading,
    Extension(who): Asking,
    BatchKey(key): BatchKey,
    Query(query): Query<page::batch::Query>,
) -> View {
    let batch = Batches::of(&leader).describe_committed(&key)?;
    let batch = Batches::of(&leader).explain_wait(batch);
    let running = Batches::of(&leader).oldest_clusters(&key, page::batch::RUNNING_SHOWN);
    let (mut causes, mut episodes, mut search, mut lacks_other) = Default::default();
    if batch.search.is_some() {
        search = Some(Searches::of(&leader).status(&key).await?);
    } else {
        // A bare name is of the batch's own team, so that the link means the same to all.
        let other = query.against.as_ref().map(|id| who.team().batch_id(&batch.team.batch_key(id.trim())));
        let other = other.map(|id| BatchKey::of(&who, Need::READ, &id)).transpose()?;
        lacks_other = other.as_ref().is_some_and(|other| Batches::of(&leader).describe(&other.0).is_err());
        let other = other.filter(|_| !lacks_other);
        causes = Failures::of(&leader).groups(&key, other.as_ref().map(|other| &*other.0)).await?;
        let all = Failures::of(&leader).totals(&key).await?.episodes.clone();
        let worst = all.iter().k_smallest_by_key(page::batch::EPISODES_SHOWN, |&(name, tally)| {
            (Reverse((tally.failed, tally.undecided, tally.untried)), name)
        });
        episodes = worst.map(|(name, tally)| (name.clone(), *tally)).collect();
    }
    let details = page::batch::Details { batch, causes, episodes, running, search, lacks_other };
    show(&who, |viewer| page::batch::view(viewer, &query, &details))
}

pub async fn verdicts(
    Extension(leader): Leading,
    Extension(who): Asking,
    BatchKey(key): BatchKey,
    Query(query): Query<page::episodes::Query>,
) -> View {
    let batch = Batches::of(&leader).describe_committed(&key)?;
    let rows = Failures::of(&leader).verdicts(&key, &query, page::episodes::SHOWN + 1).await?;
    show(&who, |viewer| page::episodes::view(viewer, &query, &batch, &rows))
}

/// By default it is of the viewer's team, or if that has no batches, of the team with the newest.
pub async fn history(
    Extension(leader): Leading,
    Extension(who): Asking,
    Query(query): Query<page::history::Query>,
) -> View {
    let newest = |team: &str, places| {
        let words = &format!("{} {team}", query.q.as_deref().unwrap_or_default());
        Batches::of(&leader).newest(&who, Choice { words, is_running: None, is_search: Some(false) }, places)
    };
    let usual = || [&format!("@{}", who.team()), ""].into_iter().find_map(|team| newest(team, 0..1).batches.pop());
    let team = query.team.clone().or_else(|| Some(usual()?.team)).unwrap_or_else(|| who.team().clone());
    let list = newest(&format!("@{team}"), places(query.skip, page::history::COLUMNS));
    let columns = join_all(list.batches.into_iter().map(|batch| column(&leader, batch))).await;
    let teams = leader.teams().into_iter().map(|team| team.name).filter(|team| who.sees(team)).collect();
    let history = page::history::History { team, teams, columns, has_older: list.has_more };
    // It sorts every episode of each batch.
    tokio::task::spawn_blocking(move || show(&who, |viewer| page::history::view(viewer, &query, &history))).await?
}

async fn column(leader: &Arc<Leader>, batch: Batch) -> Column {
    let (task, key, (done, sums)) = (leader.clone(), batch.id.clone(), oneshot::channel::<Result<_>>());
    leader.spawn(async move {
        let totals = Failures::of(&task).totals(&key).await;
        let _ = done.send(totals.map(|totals| (totals.episodes.clone(), totals.groups.list(totals.verdicts))));
    });
    let ((episodes, causes), lack) = match tokio::time::timeout(COLUMN_PATIENCE, sums).await {
        Ok(Ok(Ok(sums))) => (sums, None),
        Ok(Ok(Err(error))) => (Default::default(), Some(format!("unreadable: {error}"))),
        _ => (Default::default(), Some("loading…".to_owned())),
    };
    Column { batch, lack, episodes, causes }
}
