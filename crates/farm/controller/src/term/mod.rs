//! Who leads, and the leader's writes.
//!
//! The store's head names the leader and counts its commits, and every commit is a compare-and-swap on it. So a deposed
//! leader can write nothing, a delayed or repeated request cannot land out of order, and the store always holds a prefix
//! of what the leader decided. Clocks decide when a takeover is tried, and for how long a leader may answer from its memory,
//! but never whether a write is safe. A shared store may itself forget commits, which the [`Log`] makes up for.

mod backend;
mod lease;
mod log;

pub use log::{Log, Preview, preview};

use crate::store::{FORMAT, Head, Logged, Store, Write};
use lease::Renewal;
use lockstep_api::{Error, ErrorKind, Result};
use std::{convert::Infallible, time::Duration};
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::{Instant, sleep, timeout},
};

/// A leader commits at least this often.
pub const RENEWAL: Duration = Duration::from_millis(500);
/// The others look this often.
const LOOK_GAP: Duration = Duration::from_millis(100);
/// Making room in a full store rewrites all of it.
const ROOM_GAP: Duration = Duration::from_secs(60);
/// A head that stays the same for this long is taken over.
pub const LEASE: Duration = Duration::from_secs(4);
/// etcd allows 128 operations in a transaction by default.
const MAX_WRITES: usize = 100;
/// And 1.5 MiB in a request.
const MAX_BYTES: usize = 512 << 10;

pub fn deposed() -> Error {
    ErrorKind::Unavailable.because("another controller leads")
}

fn stopped() -> Error {
    ErrorKind::Unavailable.because("the leader has stopped")
}

/// What a controller that does not lead knows of the farm.
pub enum Outlook<'a> {
    NoLeader,
    Leader {
        url: &'a str,
    },
    /// Nobody leads, and it cannot, since it cannot write.
    ReadOnly(&'a Error),
}

/// A controller that does not lead.
pub trait Candidate {
    fn tell(&self, outlook: Outlook);

    /// Fails while it could not lead, so that it leaves that to another.
    async fn check_fit(&self) -> Result<()> {
        Ok(())
    }

    /// Whether to take over from a leader that still renews its lease.
    async fn should_replace(&self, _leader: &Head) -> bool {
        false
    }
}

#[cfg(test)]
pub async fn campaign(store: &Store, url: &str, process: u64, tell: impl Fn(Outlook)) -> Result<(Appender, Writer)> {
    struct Plain<F>(F);
    impl<F: Fn(Outlook)> Candidate for Plain<F> {
        fn tell(&self, outlook: Outlook) {
            self.0(outlook);
        }
    }
    stand(store, url, process, &Plain(tell), Duration::ZERO, &mut Instant::now()).await
}

/// Waits to become the leader, and meanwhile says who is. If it was the last itself, it leaves the lead to others for `rest`.
/// The last leader may answer callers until `lease_ends`.
pub async fn stand(
    store: &Store,
    url: &str,
    process: u64,
    candidate: &impl Candidate,
    rest: Duration,
    lease_ends: &mut Instant,
) -> Result<(Appender, Writer)> {
    let (mut seen, mut since) = (None, Instant::now());
    let (mut made_room, mut is_read_only) = (None::<Instant>, false);
    // The nonce of a term to cut short.
    let mut replacing = None;
    loop {
        let stored = match store.head().await {
            Err(error) if error.kind == ErrorKind::Unavailable => {
                tracing::warn!(%error, "cannot read the store");
                // The leader could not renew either, and gets its whole lease once the store is back.
                since = Instant::now();
                sleep(RENEWAL).await;
                continue;
            }
            stored => stored?,
        };
        let old = stored.as_deref().map(serde_json::from_slice::<Head>).transpose()?;
        if let Some(Head { format, .. }) = old.as_ref().filter(|old| old.format > FORMAT) {
            return Err(
                ErrorKind::BadInput.because(format!("the store has format {format}; this build knows up to {FORMAT}"))
            );
        }
        if stored != seen {
            if seen.is_some() && old.as_ref().is_some_and(|old| old.leader == url && old.process != process) {
                tracing::warn!(
                    url,
                    "the leader advertises this controller's URL, so requests cannot be passed on to it"
                );
            }
            (seen, since, is_read_only) = (stored, Instant::now(), false);
        }
        let rival = old
            .as_ref()
            .filter(|old| store.is_shared() && since.elapsed() < if old.process == process { rest } else { LEASE });
        match rival.filter(|rival| rival.leader != url) {
            Some(rival) => candidate.tell(Outlook::Leader { url: &rival.leader }),
            None if is_read_only => {}
            None => candidate.tell(Outlook::NoLeader),
        }
        let (cuts_short, earlier) = (rival.is_some(), replacing.take());
        if let Some(rival) = rival.filter(|rival| earlier != Some(rival.nonce)) {
            // Finding out takes time, so the head is read again first.
            let is_due = async { candidate.should_replace(rival).await && candidate.check_fit().await.is_ok() };
            if rival.process != process && timeout(LEASE, is_due).await == Ok(true) {
                tracing::warn!(url = rival.leader, "neither agents nor this controller can reach the leader");
                replacing = Some(rival.nonce);
                continue;
            }
        } else if let Err(error) = tokio::select! {
            fit = candidate.check_fit(), if !cuts_short => fit,
            () = std::future::ready(()), if cuts_short => Ok(()),
            () = head_leaves(store, &seen) => continue,
        } {
            if error.kind == ErrorKind::BadInput {
                return Err(error);
            } else if !std::mem::replace(&mut is_read_only, true) {
                tracing::error!(%error, "cannot lead");
                candidate.tell(Outlook::ReadOnly(&error));
            }
        } else {
            let upgraded_at = old.as_ref().and_then(Head::left_at);
            let Head { term, logged, .. } = old.unwrap_or_default();
            let (term, leader, nonce) = (term + 1, url.to_owned(), rand::random());
            let head = Head { format: FORMAT, leader, term, process, nonce, commits: 0, logged, upgraded_at };
            let (renewed, last_renewal) = watch::channel(Some(Renewal::now()));
            let swapped = swap(store, seen.as_deref(), &head, &[]).await;
            if cuts_short {
                // Even a swap that failed may have landed.
                *lease_ends = Instant::now() + LEASE;
            }
            match swapped {
                Ok(()) => {
                    let (sender, changes) = mpsc::unbounded_channel();
                    let last_renewal = store.is_shared().then_some(last_renewal);
                    let (committed, head) = watch::channel(head);
                    let appender = Appender { term, changes: sender, head: Some(head), last_renewal, refusal: None };
                    return Ok((appender, Writer { committed, logged: None, changes, renewed }));
                }
                Err(error) if error.kind == ErrorKind::StoreFull => {
                    if made_room.is_none_or(|then| then.elapsed() > ROOM_GAP) {
                        tracing::error!(%error, "cannot lead");
                        let _ = store.make_room().await.inspect_err(|error| tracing::warn!(%error, "cannot make room"));
                        made_room = Some(Instant::now());
                    } else if !std::mem::replace(&mut is_read_only, true) {
                        candidate.tell(Outlook::ReadOnly(&error));
                    }
                }
                Err(error) if error.kind == ErrorKind::Unavailable => tracing::info!(%error, "did not take the lead"),
                Err(error) => return Err(error),
            }
        }
        sleep(LOOK_GAP).await;
    }
}

async fn head_leaves(store: &Store, seen: &Option<Vec<u8>>) {
    loop {
        sleep(LOOK_GAP).await;
        if store.head().await.is_ok_and(|head| head != *seen) {
            return;
        }
    }
}

/// Moves the head on, trying for one lease while the store is out of reach.
async fn swap(store: &Store, old: Option<&[u8]>, new: &Head, writes: &[Write]) -> Result<()> {
    let (new, started) = (new.to_bytes(), Instant::now());
    loop {
        // A try whose answer was lost may have landed.
        let landed = async { Ok(store.swap(old, &new, writes).await? || store.head().await?.as_ref() == Some(&new)) };
        let landed: Result<bool> = landed.await;
        match landed {
            Ok(true) => return Ok(()),
            Ok(false) => return Err(deposed()),
            Err(error) if error.kind != ErrorKind::Unavailable || started.elapsed() > LEASE => return Err(error),
            Err(_) => sleep(LOOK_GAP).await,
        }
    }
}

enum Change {
    Writes(Vec<Write>),
    /// The writes so far complete an entry of the log.
    Logged(Logged),
    Barrier(oneshot::Sender<()>),
}

/// Takes a leader's changes, in order. The queue cannot grow for long: a store that is a lease behind ends the term.
pub struct Appender {
    term: u64,
    changes: mpsc::UnboundedSender<Change>,
    /// As of the last commit that landed.
    head: Option<watch::Receiver<Head>>,
    /// When the last commit that landed was begun. Without a shared store there is no rival, and no need of it.
    last_renewal: Option<watch::Receiver<Option<Renewal>>>,
    /// Why it takes no changes.
    refusal: Option<Error>,
}

impl Appender {
    /// For reading a store that nobody can write. It drops every change.
    pub fn read_only(why: Error) -> Self {
        Self::draft(why).0
    }

    /// The same, with what gives the changes that it has taken since that was last called.
    pub fn draft(why: Error) -> (Self, impl FnMut() -> Vec<Vec<Write>>) {
        let (changes, mut taken) = mpsc::unbounded_channel();
        let writes = |change| if let Change::Writes(writes) = change { Some(writes) } else { None };
        let take = move || std::iter::from_fn(|| taken.try_recv().ok()).filter_map(writes).collect();
        (Self { term: 0, changes, head: None, last_renewal: None, refusal: Some(why) }, take)
    }

    #[cfg(test)]
    pub fn term(&self) -> u64 {
        self.term
    }

    fn head(&self) -> Option<Head> {
        self.head.as_ref().map(|head| head.borrow().clone())
    }

    /// The store for this term to read, which never shows less than the term has committed.
    fn view(&self, store: &Store) -> Store {
        store.as_of(self.head.clone())
    }

    fn note(&self, logged: Logged) {
        let _ = self.changes.send(Change::Logged(logged));
    }

    /// Returns once no rival can have taken over yet. A leader that was paused must not answer before that.
    async fn still_leads(&self) -> Result<()> {
        if let Some(mut last_renewal) = self.last_renewal.clone() {
            let renewed = last_renewal.wait_for(|began| began.is_some_and(Renewal::is_fresh)).await;
            renewed.map_err(|_| ErrorKind::Unavailable.because("the controller no longer leads"))?;
        }
        Ok(())
    }

    /// Queues a few writes, which land together or not at all.
    pub fn write(&self, writes: impl Into<Vec<Write>>) {
        let _ = self.changes.send(Change::Writes(writes.into()));
    }

    /// Returns once all that was queued before this call is durable.
    pub fn durable(&self) -> impl Future<Output = Result<()>> + use<> {
        let (done, landed) = oneshot::channel();
        match self.refusal {
            Some(_) => drop(done.send(())),
            None => drop(self.changes.send(Change::Barrier(done))),
        }
        async { landed.await.map_err(|_| ErrorKind::Unavailable.because("the controller lost its store")) }
    }
}

/// Commits an [`Appender`]'s changes, many to a transaction.
pub struct Writer {
    committed: watch::Sender<Head>,
    /// For the next commit's head.
    logged: Option<Logged>,
    changes: mpsc::UnboundedReceiver<Change>,
    renewed: watch::Sender<Option<Renewal>>,
}

impl Writer {
    /// Returns when the term is over.
    pub async fn run(self, store: &Store) -> Result<Infallible> {
        tokio::select! { ended = self.keep_committing(store) => ended, error = store.displaced() => Err(error) }
    }

    async fn keep_committing(mut self, store: &Store) -> Result<Infallible> {
        let (mut next, mut committed) = (None, Instant::now());
        let renewal = if store.is_shared() { RENEWAL } else { Duration::from_secs(86_400) };
        loop {
            if next.is_none() {
                let Ok(change) = timeout(renewal.saturating_sub(committed.elapsed()), self.changes.recv()).await else {
                    next = Some(Change::Writes(Vec::new()));
                    continue;
                };
                next = Some(change.ok_or_else(stopped)?);
            }
            let (mut group, mut barriers) = (Vec::<Write>::new(), Vec::new());
            while let Some(change) = next.take().or_else(|| self.changes.try_recv().ok()) {
                match change {
                    Change::Barrier(done) => barriers.push(done),
                    Change::Logged(logged) => self.logged = Some(logged),
                    Change::Writes(writes) if fits(&group, &writes) => {
                        group.retain(|earlier| !writes.iter().any(|write| write.replaces(earlier)));
                        group.extend(writes);
                    }
                    change => {
                        next = Some(change);
                        break;
                    }
                }
            }
            if !group.is_empty() || self.logged.is_some() || committed.elapsed() >= renewal {
                self.commit(store, &group).await?;
                committed = Instant::now();
            }
            for done in barriers {
                let _ = done.send(());
            }
        }
    }

    async fn commit(&mut self, store: &Store, writes: &[Write]) -> Result<()> {
        let (old, began) = (self.committed.borrow().clone(), Renewal::now());
        let logged = self.logged.take().or(old.logged.clone());
        let upgraded_at = old.upgraded_at.filter(|_| writes.is_empty());
        let new = Head { commits: old.commits + 1, logged, upgraded_at, ..old.clone() };
        swap(store, Some(&old.to_bytes()), &new, writes).await?;
        self.committed.send_replace(new);
        self.renewed.send_replace(Some(began));
        Ok(())
    }

    /// Commits this many changes, one at a time, and returns when there is another.
    #[cfg(test)]
    pub async fn run_for(mut self, store: &Store, mut commits: usize) {
        loop {
            match self.changes.recv().await.unwrap() {
                Change::Barrier(done) => drop(done.send(())),
                Change::Logged(logged) => self.logged = Some(logged),
                Change::Writes(_) if commits == 0 => return,
                Change::Writes(writes) => {
                    commits -= 1;
                    self.commit(store, &writes).await.unwrap();
                }
            }
        }
    }
}

fn fits(group: &[Write], more: &[Write]) -> bool {
    let clashes = |write: &Write| group.iter().any(|earlier| write.overlaps(earlier) && !write.replaces(earlier));
    let overlaps = || more.iter().any(clashes);
    let bytes: usize = group.iter().chain(more).map(Write::bytes).sum();
    group.is_empty() || (group.len() + more.len() <= MAX_WRITES && bytes <= MAX_BYTES && !overlaps())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_deposed_leader_cannot_write_a_second_verdict() {
        let store = Store::in_memory();
        let (old_appender, old_writer) = campaign(&store, "old", 1, |_| {}).await.unwrap();
        let (new_appender, new_writer) = campaign(&store, "new", 2, |_| {}).await.unwrap();
        new_appender.write([Write::put("verdict/0".to_owned(), &"pass")]);
        tokio::select! {
            Err(error) = new_writer.run(&store) => panic!("{error}"),
            durable = new_appender.durable() => durable.unwrap(),
        }
        old_appender.write([Write::put("verdict/0".to_owned(), &"fail")]);
        let durable = old_appender.durable();
        assert_eq!(old_writer.run(&store).await.unwrap_err().message, "another controller leads");
        assert!(durable.await.is_err());
        assert_eq!(store.all::<String>("verdict/").await.unwrap(), [("0".to_owned(), "pass".to_owned())]);
    }

    #[tokio::test]
    async fn a_controller_that_could_never_lead_leaves_the_store_in_its_format() {
        struct Unfit;
        impl Candidate for Unfit {
            fn tell(&self, _: Outlook) {}

            async fn check_fit(&self) -> Result<()> {
                Err(ErrorKind::BadInput.because("its object store will not do"))
            }
        }
        let store = Store::in_memory();
        assert!(stand(&store, "new", 1, &Unfit, Duration::ZERO, &mut Instant::now()).await.is_err());
        assert_eq!(store.head().await, Ok(None));
    }

    #[test]
    fn a_commit_of_large_values_stays_within_what_etcd_takes() {
        let writes: Vec<_> = (0..80).map(|index| Write::Put(format!("loss/{index}"), "x".repeat(20_000))).collect();
        assert!(fits(&writes[..10], &writes[79..]) && !fits(&writes[..79], &writes[79..]));
    }

    #[tokio::test]
    async fn writes_to_one_key_share_a_commit_and_the_last_wins() {
        let store = Store::in_memory();
        let (appender, writer) = campaign(&store, "only", 1, |_| {}).await.unwrap();
        (0..500).for_each(|value| appender.write([Write::put("a/kept".to_owned(), &value)]));
        appender.write([Write::put("a/brief".to_owned(), &0)]);
        appender.write([Write::Delete("a/brief".to_owned())]);
        tokio::select! {
            Err(error) = writer.run(&store) => panic!("{error}"),
            durable = appender.durable() => durable.unwrap(),
        }
        assert_eq!(store.all::<u32>("a/").await.unwrap(), [("kept".to_owned(), 499)]);
        assert_eq!(serde_json::from_slice::<Head>(&store.head().await.unwrap().unwrap()).unwrap().commits, 1);
    }

    #[tokio::test]
    async fn writes_land_in_order_across_groups_and_pages() {
        let store = Store::in_memory();
        let (appender, writer) = campaign(&store, "only", 1, |_| {}).await.unwrap();
        appender.write([Write::put("a/early".to_owned(), &0), Write::put("ab/kept".to_owned(), &0)]);
        appender.write([Write::delete_under("a/")]);
        (0..4500).for_each(|index| appender.write([Write::put(format!("a/{index:04}"), &index)]));
        tokio::select! {
            Err(error) = writer.run(&store) => panic!("{error}"),
            durable = appender.durable() => durable.unwrap(),
        }
        assert!(store.all::<u32>("a/").await.unwrap().into_iter().map(|(_, value)| value).eq(0..4500));
        assert_eq!(store.all::<u32>("ab/").await.unwrap().len(), 1);
    }
}
