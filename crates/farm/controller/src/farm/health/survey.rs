//! Asking hosts which files they have.

use super::peers;
use crate::farm::{
    leader::Leader,
    state::{Census, Censuses, out_of_reach},
};
use futures_util::future::join_all;
use lockstep_api::{
    ClusterId, Result,
    link::{Answer, Request, SILENCE},
};
use rand::seq::IteratorRandom;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// Most paths are on no host. The whole farm is asked only for those that one of so many hosts has.
const PANEL: usize = 4;
/// A host that has not answered by then has no say.
const ANSWER_PATIENCE: Duration = Duration::from_secs(10);
const ASKING_GAP: Duration = Duration::from_millis(50);

impl Leader {
    /// Finds which hosts have these paths, which this one was seen to lack.
    pub(super) async fn survey(&self, paths: Vec<String>, lacking: &str) -> Censuses {
        let began = Instant::now();
        let (panel, hosts) = {
            let farm = self.farm();
            let open = farm.hosts.iter().filter(|(name, host)| host.is_open() && *name != lacking);
            (open.map(|(name, _)| name.clone()).choose_multiple(&mut rand::rng(), PANEL), peers(&*farm.hosts).len())
        };
        let mut censuses =
            self.take_censuses(paths, |name| panel.len() < PANEL || panel.iter().any(|it| it == name)).await;
        let is_open_question = |census: &Census| !census.have.is_empty() || census.lack.is_empty();
        let open = Vec::from_iter(censuses.iter().filter(|(_, it)| is_open_question(it)).map(|(path, _)| path.clone()));
        if panel.len() == PANEL && !open.is_empty() {
            censuses.extend(self.take_censuses(open, |_| true).await);
        }
        let farm = &mut *self.farm();
        // What the others did not say, they may say to the next run.
        let is_whole = |Census { have, lack }: &Census| match have.is_empty() {
            true => lack.len() >= hosts.min(PANEL),
            false => have.len() + lack.len() >= hosts,
        };
        if peers(&*farm.hosts).len() == hosts {
            farm.evidence.keep(began, censuses.iter().filter(|(_, census)| is_whole(census)));
        }
        censuses
    }

    pub(super) async fn take_censuses(&self, paths: Vec<String>, is_asked: impl Fn(&str) -> bool) -> Censuses {
        let hosts =
            Vec::from_iter(peers(&*self.farm().hosts).iter().map(|it| it.name.to_owned()).filter(|it| is_asked(it)));
        let answers =
            join_all(hosts.iter().map(|host| timeout(ANSWER_PATIENCE, self.ask_for_files(host, &paths)))).await;
        let mut censuses = vec![Census::default(); paths.len()];
        for (host, answer) in hosts.iter().zip(answers) {
            let Ok(Ok(Answer::Found(found))) = answer else { continue };
            for (census, is_there) in censuses.iter_mut().zip(found).filter_map(|(census, it)| Some((census, it?))) {
                if is_there { &mut census.have } else { &mut census.lack }.insert(host.clone());
            }
        }
        paths.into_iter().zip(censuses).collect()
    }

    /// It waits for a host only while that is heard, or is likely to be dialling, as after a change of leader.
    async fn ask_for_files(&self, name: &str, paths: &[String]) -> Result<Answer> {
        let is_silent =
            || self.farm().hosts.get(name).is_none_or(|host| !host.is_heard() || host.load.has_disk_stalled);
        let is_dialling = || {
            let farm = self.farm();
            let are_most_away = || 2 * farm.evidence.heard_hosts < peers(&*farm.hosts).len();
            farm.hosts
                .get(name)
                .is_some_and(|host| host.may_be_dialling() && (host.liveness.silence() < SILENCE || are_most_away()))
        };
        while is_dialling() {
            sleep(ASKING_GAP).await;
        }
        let call = self.farm().call_host(name, ClusterId(0), Request::LookFor(paths.to_vec()));
        let silence = async {
            sleep(ASKING_GAP).await;
            while !is_silent() {
                sleep(ASKING_GAP).await;
            }
        };
        tokio::select! { answer = call => answer, () = silence => Err(out_of_reach(name)) }
    }
}
