//! Following the log, leading whenever nobody else does, and saying why neither is possible.

use crate::{
    Controller, Lasting, Role,
    farm::{self, Leader},
    identity::{GONE_BACK, check_against},
    journal::Journal,
    lock::Lock,
    unled::Unled,
};
use lockstep_api::{Error, ErrorKind, Result};
use lockstep_import::{Earlier, Import, Outlook};
use lockstep_liveness::{self as liveness, Rival};
use lockstep_state::{Appender, Candidate, Follower, LEASE, LOOK_GAP, RENEWAL, Writer};
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

const PROBE_PATIENCE: Duration = Duration::from_secs(1);
/// The term's lease is renewed meanwhile, so nobody else can lead either.
const MARK_PATIENCE: Duration = Duration::from_secs(10);
/// For its own disk, if no rival is waiting for its lease to run out.
const LONE_NOTE_PATIENCE: Duration = Duration::from_secs(20);

/// Returns when the term is over.
pub async fn lead(controller: &Arc<Controller>, journal: Journal) -> Result<Infallible> {
    journal.still_leads().await?;
    let farm = journal.state().farm;
    tracing::info!(%farm, term = journal.term(), "leading");
    // A large farm takes seconds to load, in which the caller's task must renew the lease.
    let leader = AbortOnDropHandle::new(tokio::spawn(Leader::load(controller.clone(), journal))).await??;
    let _deposed = leader.deposed.clone().drop_guard();
    controller.role.send_replace(Role::Leading(leader.clone()));
    leader.run().await
}

/// What came of one look at the store.
enum Step {
    Lead(Appender, Writer),
    Follow(String),
    LookAgain,
    /// Nobody leads, and the store takes no writes.
    Read(Error, Box<Unled>),
}

pub struct Election<'a> {
    controller: &'a Arc<Controller>,
    lasting: &'a Lasting,
    follower: Follower,
    import: Import<'a>,
    lock: Lock,
    /// Since when the leader has had this controller's URL. For one lease that may be its own last run.
    clash: Option<Instant>,
    /// The URL of the last controller that it followed.
    followed: Option<String>,
    /// The nonce of a term to cut short.
    replacing: Option<u64>,
    rival: Rival,
    /// Some servers take many seconds over the probe, for which no takeover should wait.
    probing: Option<AbortOnDropHandle<()>>,
}

impl<'a> Election<'a> {
    pub fn new(controller: &'a Arc<Controller>, lasting: &'a Lasting) -> Self {
        let objects = &controller.config.objects;
        objects.expect_no_folder();
        let import =
            Import::new(lasting.earlier.as_ref(), &lasting.identity, objects, &controller.credentials.log_owner);
        Self {
            controller,
            lasting,
            follower: Follower::new(objects.state()),
            import,
            lock: Lock::new(),
            clash: None,
            followed: None,
            replacing: None,
            rival: Rival::default(),
            probing: None,
        }
    }

    /// Returns only if the controller cannot use the store at all, or is not to wait for the right one.
    pub async fn take_terms(mut self) -> Result<Infallible> {
        let mut waits = self.lasting.waits;
        loop {
            match self.step().await {
                Ok(Step::Lead(appender, writer)) => {
                    (waits, self.clash) = (true, None);
                    self.take_term(appender, writer).await?;
                }
                Ok(Step::LookAgain) => {}
                Ok(Step::Follow(url)) => {
                    self.follow(url);
                    sleep(LOOK_GAP).await;
                }
                Ok(Step::Read(why, _)) | Err(why) if why.kind == ErrorKind::BadInput || !waits => return Err(why),
                Ok(Step::Read(why, farm)) => self.refuse(why, Some(*farm)).await,
                Err(why) => self.refuse(ErrorKind::Unavailable.because(why), None).await,
            }
        }
    }

    fn follow(&mut self, url: String) {
        let is_own = url == self.controller.config.url;
        self.clash = is_own.then(|| self.clash.unwrap_or_else(Instant::now));
        if self.clash.take_if(|since| since.elapsed() > 2 * LEASE).is_some() {
            tracing::warn!(url, "the leader advertises this controller's URL, so requests cannot be passed on to it");
        }
        // A restore has no URL.
        self.followed = Some(url).filter(|url| !is_own && !url.is_empty());
        let role = self.followed.clone().map_or(Role::Waiting, |url| Role::Following { url });
        self.controller.role.send_if_modified(|known| match (std::mem::replace(known, role), &*known) {
            (Role::Following { url: before }, Role::Following { url }) => before != *url,
            (Role::Waiting, Role::Waiting) => false,
            _ => true,
        });
    }

    async fn refuse(&self, why: Error, farm: Option<Unled>) {
        let (known_why, known_farm) = match &*self.controller.role.borrow() {
            Role::Refusing { why, farm } => (Some(why.clone()), farm.clone()),
            _ => (None, None),
        };
        // The store's library tells how long each try took, and a server may number its answers.
        let gist = |why: &Error| {
            Vec::from_iter(why.message.split(' ').filter(|word| !word.contains(char::is_numeric)).map(str::to_owned))
        };
        if known_why.as_ref().map(gist) != Some(gist(&why)) {
            tracing::error!(error = %why, "cannot lead");
        }
        let farm = farm.map(|farm| known_farm.filter(|known| known.is_like(&farm)).unwrap_or_else(|| farm.into()));
        self.controller.role.send_replace(Role::Refusing { why, farm });
        sleep(RENEWAL).await;
    }

    async fn step(&mut self) -> Result<Step> {
        let (crate::Config { objects, url, .. }, identity) = (&self.controller.config, &self.lasting.identity);
        let folder = objects.folder_now().await;
        match self.follower.look().await {
            Ok(Some(_)) => {}
            Ok(None) => return self.begin().await,
            Err(error) => return self.controller.keep_following(self.followed.clone(), error).await,
        }
        let (state, lacking) = (self.follower.state().expect("it has just been read"), self.follower.lacking());
        self.controller
            .note_halted(Some(state).filter(|_| lacking.is_empty() && identity.is_only_being_restored(state)));
        if let Err(refusal) = identity.check(state) {
            // Other controllers may know no better.
            if let Some(seen) = identity.lost_from(state).filter(|_| lacking.is_empty()) {
                objects.expect_folder(folder);
                let halted = self.follower.report(seen).await;
                halted.unwrap_or_else(|error| tracing::warn!(%error, "cannot halt the farm"));
            }
            return Err(refusal);
        }
        lacking.into_iter().try_for_each(|seen| check_against(state, seen, "from this store"))?;
        self.import.check_nothing_is_left(state).await?;
        objects.find_twins(state).await?;
        identity.remember(state);
        objects.expect_folder(folder);
        self.probing.get_or_insert_with(|| {
            let objects = objects.clone();
            AbortOnDropHandle::new(tokio::spawn(async move { drop(objects.probe().await) }))
        });

        let (opening, reach) = (identity.opening(state), farm::stored_reach(state));
        let nonce = state.nonce();
        self.replacing.take_if(|term| *term != nonce);
        // Only a term of its own can tell the farm of those.
        if !identity.lost_revocations(state).is_empty() {
            self.replacing = Some(nonce);
        }
        let (lock, last) = (self.lock.hold(self.lasting)?, state.leader.clone());
        let candidate = Candidate { url: url.clone(), lock, home: self.lock.home, renews: !self.lasting.is_alone };
        if let Some(Candidate { url: leader, .. }) =
            self.follower.rival_of(&candidate).filter(|_| self.replacing.is_none())
        {
            let (controller, now) = (self.controller, self.controller.since.elapsed());
            let petitioners = controller.petitioners.lock().count(now);
            match self.rival.step(now, nonce, reach, petitioners) {
                liveness::Step::Follow => return Ok(Step::Follow(leader.clone())),
                liveness::Step::Probe => {
                    if controller.probe(leader, "healthz").await.is_some() {
                        return Ok(Step::Follow(leader.clone()));
                    }
                    self.rival.note_no_answer(controller.since.elapsed(), nonce);
                    // Finding that out has taken so long that the log has moved on.
                    return Ok(Step::LookAgain);
                }
                liveness::Step::TakeOver => {
                    tracing::warn!(
                        url = leader,
                        petitioners,
                        reach,
                        "the leader is out of reach, and more agents ask here"
                    );
                    self.replacing = Some(nonce);
                }
            }
        }
        let claimed = async {
            let is_sound = self.check_fit(last.as_ref()).await?;
            let term = match self.replacing {
                Some(_) => self.follower.seize(candidate, opening).await?,
                None => self.follower.claim(candidate, opening).await?,
            };
            if is_sound || last.is_some() {
                return Ok(term);
            }
            // Of two first claims on such a store the later stays, and so names the only controller.
            sleep(2 * RENEWAL).await;
            self.follower = Follower::new(objects.state());
            Ok(None)
        };
        Ok(match (claimed.await, self.follower.state()) {
            (Ok(Some((appender, writer))), _) => Step::Lead(appender, writer),
            (Err(why), Some(state)) => Step::Read(why, Unled::of_log(state.clone()).into()),
            _ => Step::LookAgain,
        })
    }

    /// Says whether the store can fence a leader. One that cannot is tied to the folder of its first controller.
    async fn check_fit(&self, last: Option<&Candidate>) -> Result<bool> {
        let Some(flaw) = self.controller.config.objects.probe().await? else { return Ok(true) };
        let may_be_sole = self.lasting.earlier.as_ref().is_some_and(Earlier::is_one_controllers);
        if may_be_sole && last.is_none_or(|last| last.home.is_some() && last.home == self.lock.home) {
            return Ok(false);
        }
        Err(flaw.kind.because(format!(
            "{flaw}. Only one can use it, with no --etcd and always the same --data. To change that folder, stop the \
             controller and run `lockstep restore --as-it-is`"
        )))
    }

    /// Imports a farm where there is none, or makes one if this start may.
    async fn begin(&mut self) -> Result<Step> {
        let (objects, identity) = (&self.controller.config.objects, &self.lasting.identity);
        let mark = objects.mark().await?;
        identity.check_absent(mark.flatten(), self.follower.former_farm())?;
        let earlier = match self.import.read(mark).await? {
            Outlook::Led(url) => return Ok(Step::Follow(url)),
            Outlook::Ready(earlier) => earlier,
        };
        let fenced = async {
            self.check_fit(None).await?;
            objects.begin(serde_json::to_vec(&earlier.state)?.len()).await?;
            self.import.fence(&earlier).await
        };
        let state = match fenced.await {
            Ok(state) => state,
            Err(why) if earlier.state.records.is_empty() => return Err(why),
            Err(why) => return Ok(Step::Read(why, Unled::of_earlier(*earlier).into())),
        };
        let own = state.farm;
        self.follower.begin(state).await?;
        if let Some(state) = self.follower.look().await? {
            if state.farm == own {
                identity.note_beginning(state);
            }
            self.import.finish(*earlier, state.farm).await;
        }
        Ok(Step::LookAgain)
    }

    async fn take_term(&self, appender: Appender, writer: Writer) -> Result<()> {
        let (controller, identity) = (self.controller, &self.lasting.identity);
        controller.role.send_replace(Role::Waiting);
        *controller.term.lock() = Some(appender.clone());
        scopeguard::defer!(identity.remember(&appender.state()));
        let watch = async {
            loop {
                controller.config.objects.check_same_folder().await?;
                sleep(RENEWAL).await;
            }
        };
        let note = || {
            identity.remember(&appender.state());
            identity.write_notes_within(if self.lasting.is_alone { LONE_NOTE_PATIENCE } else { LEASE / 2 })
        };
        let serve = async {
            // Nothing is confirmed before a marker file says that there is a farm here.
            note().await;
            let farm = appender.state().farm;
            // Deleting may be what makes room for it.
            let marked = timeout(MARK_PATIENCE, controller.config.objects.put_mark(farm)).await;
            let marked = marked.unwrap_or_else(|late| Err(ErrorKind::Unavailable.because(late)));
            marked.unwrap_or_else(|error| tracing::warn!(%error, "cannot mark the object store"));
            lead(controller, Journal::new(appender.clone())).await
        };
        let Err(error) = tokio::select! { ended = writer.run_witnessed(note) => ended, ended = watch => ended, ended = serve => ended };
        controller.role.send_replace(Role::Waiting);
        *controller.term.lock() = None;
        let error = identity.check(&appender.state()).err().unwrap_or(error);
        tracing::warn!(%error, "no longer leading");
        match error.kind {
            ErrorKind::BadInput => return Err(error),
            // The next term would meet the same, unless it is another controller's.
            ErrorKind::Damaged => sleep(LEASE + 2 * RENEWAL).await,
            _ => sleep(LOOK_GAP).await,
        }
        Ok(())
    }
}

impl Controller {
    /// A controller that is cut off from the store can still pass requests on, to one that says that it leads.
    async fn keep_following(&self, leader: Option<String>, error: Error) -> Result<Step> {
        match leader.filter(|_| error.kind == ErrorKind::Unavailable) {
            Some(url) if self.probe(&url, "readyz").await.is_some_and(|said| said.trim() == "leading") => {
                tracing::warn!(%error, "cannot read the store");
                Ok(Step::Follow(url))
            }
            _ if error.kind == ErrorKind::Damaged => Err(error.kind.because(format!("{error}. {GONE_BACK}"))),
            _ => Err(error),
        }
    }

    async fn probe(&self, controller: &str, path: &str) -> Option<String> {
        let probe = crate::http::readiness::probe(self, controller, path);
        probe.timeout(PROBE_PATIENCE).send().await.ok()?.error_for_status().ok()?.text().await.ok()
    }
}
