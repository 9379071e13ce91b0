//! One term: committing in groups, renewing the lease, and replacing old entries with snapshots.

use crate::{
    Bucket, LEASE, LOOK_GAP, Lease, RENEWAL, State, Write,
    follower::lacks,
    format::{Listing, entry_name, is_snapshot, number_in, put_snapshot, read, seal},
    lease::Renewal,
    state::Entry,
};
use futures_util::{StreamExt, TryFutureExt, stream::FuturesUnordered};
use lockstep_api::{Error, ErrorKind, FarmId, Result};
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use std::{
    convert::Infallible,
    future::poll_fn,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::Poll,
    time::Duration,
};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout, timeout_at},
};

/// The next commit begins no sooner than the first for each write of the last, up to the second. A busy farm on a fast
/// disk would otherwise make a thousand entries a second, and list them all for each.
const GAPS: [Duration; 2] = [Duration::from_micros(400), Duration::from_millis(10)];
/// Writes that nobody hurries wait until the last commit is this old, for the same reason.
const GATHERING: Duration = Duration::from_millis(10);
const SNAPSHOT_GAP: Duration = Duration::from_secs(8);
/// A large state gets longer. The time that the last one took would not do, since a pause may have been part of it.
const SNAPSHOT_BYTES_PER_S: usize = 10 << 20;
/// A request costs a reader about as much as this many bytes do.
const REQUEST_BYTES: usize = 64 << 10;
/// For followers to read the entries that a snapshot replaces, which spares them reading that.
const TRIM_DELAY: Duration = Duration::from_secs(2);
/// A request that has no answer by then is sent again beside the first, since its connection may have died.
const LATE: Duration = Duration::from_secs(1);
/// An entry gets this much longer for each of its bytes.
const BYTE_TIME: Duration = Duration::from_micros(1);

fn deposed() -> Error {
    ErrorKind::Conflict.because("another controller leads, or the object store has been emptied, replaced or restored")
}

pub(crate) fn ended<T>(_: T) -> Error {
    ErrorKind::Unavailable.because("the controller no longer leads")
}

/// The log, as its last writer knows it.
pub(crate) struct Log {
    bucket: Arc<dyn Bucket>,
    /// As of the last entry that was confirmed.
    state: RwLock<State>,
    farm: FarmId,
    /// The term's first entry.
    claim: u64,
    /// When the last listing that showed no rival was asked for.
    checked: Mutex<Renewal>,
    renews: bool,
    /// A restore does not, and so may write to a log that has been rolled back.
    serves: bool,
    /// What reading the entries since the last snapshot would cost.
    backlog_bytes: AtomicUsize,
    /// The writes for the next entry, and how many writes and checks have ever been asked for.
    queue: Mutex<(Vec<Write>, usize)>,
    queued: Notify,
    /// How many of them somebody is waiting for.
    hurried: AtomicUsize,
}

#[derive(Clone, Copy)]
pub(crate) struct Progress {
    writes: usize,
    /// There is none while an earlier leader may still answer.
    renewal: Option<Renewal>,
    pub checked: Renewal,
}

/// Tries for one lease while the store is out of reach.
async fn persist<T, F: Future<Output = Result<T>>>(request: impl Fn() -> F) -> Result<T> {
    persist_from(LATE, request).await
}

/// The same, for a request that is late after this long. Each further try waits four times as long.
async fn persist_from<T, F: Future<Output = Result<T>>>(mut late: Duration, request: impl Fn() -> F) -> Result<T> {
    let (began, mut tries) = (Instant::now(), FuturesUnordered::new());
    loop {
        tries.push(request());
        match timeout(late, tries.select_next_some()).await {
            Ok(Err(error)) if error.kind == ErrorKind::Unavailable && began.elapsed() < LEASE => sleep(LOOK_GAP).await,
            Ok(answer) => return answer,
            Err(_) => late *= 4,
        }
    }
}

impl Log {
    pub fn new(bucket: Arc<dyn Bucket>, state: State, renews: bool, serves: bool) -> Self {
        let (backlog_bytes, queue, queued, hurried) = Default::default();
        let (claim, checked) = (state.entry + 1, Renewal::now().into());
        Self {
            bucket,
            farm: state.farm,
            claim,
            checked,
            state: state.into(),
            renews,
            serves,
            backlog_bytes,
            queue,
            queued,
            hurried,
        }
    }

    pub fn into_state(self) -> State {
        self.state.into_inner()
    }

    /// Takes when its claim was begun, and for how long the last leader may still answer.
    pub fn into_term(self, claimed: Renewal, wait: Duration) -> (Appender, Writer) {
        let log = Arc::new(self);
        let (told, progress) =
            watch::channel(Progress { writes: 0, renewal: wait.is_zero().then_some(claimed), checked: claimed });
        (Appender { log: log.clone(), progress }, Writer { log, told, claimed, answers_from: Instant::now() + wait })
    }

    /// Fails unless the log has been in this state, and ends with one of these entries.
    async fn check(&self, ends: &[u64]) -> Result<()> {
        let entry = self.state.read().entry;
        // A listing can miss both of two snapshots, while one replaces the other.
        for _ in 0..2 {
            let (asked, listing) = (Renewal::now(), persist(|| Listing::from(&*self.bucket, entry)).await?);
            if listing.stops(self.farm, self.claim..=entry + 1) {
                return Err(
                    ErrorKind::Conflict.because("a restore or another controller has asked this leader to stop")
                );
            }
            let state = self.state.read();
            if let Some(seen) = listing.lacked_by(&state).first().filter(|_| self.serves) {
                return Err(ErrorKind::Conflict.because(lacks(&state, seen.entry)));
            }
            if listing.confirms(&state) && ends.contains(&listing.last(&state).max(entry)) {
                *self.checked.lock() = asked;
                return Ok(());
            }
        }
        Err(deposed())
    }

    /// An entry of this term that changes nothing.
    fn renewal(&self) -> Entry {
        let (state, date_us) = (self.state.read(), self.bucket.date().as_micros() as u64);
        let (farm, nonce, earlier_leases_are_over) = (self.farm, state.nonce(), state.earlier_leases_are_over);
        Entry {
            farm,
            nonce,
            after: nonce,
            leader: None,
            earlier_leases_are_over,
            writes: Vec::new(),
            date_us,
            resigns: false,
        }
    }

    pub async fn append(&self, entry: Entry, last: Option<Renewal>) -> Result<()> {
        let (before, epoch) = {
            let state = self.state.read();
            (state.entry, state.epoch)
        };
        let (bucket, name) = (&*self.bucket, entry_name(self.farm, before + 1));
        let bytes = seal(&name, &entry);
        let write = async {
            // A try whose answer was lost may have landed.
            if !persist_from(LATE + BYTE_TIME * bytes.len() as u32, || bucket.create(&name, bytes.clone())).await?
                && persist(|| bucket.get(&name)).await?.as_ref() != Some(&bytes)
            {
                return Err(deposed());
            }
            self.check(&[before + 1]).await?;
            // Meanwhile the store may have been rolled back, and another history have got just as far.
            if before > epoch && !last.is_some_and(Renewal::is_fresh) {
                let found = persist(|| read::<Entry>(bucket, entry_name(self.farm, before))).await?;
                found.filter(|found| found.nonce == entry.after).ok_or_else(deposed)?;
            }
            Ok(())
        };
        self.unless_replaced(before, write).await?;
        self.backlog_bytes.fetch_add(bytes.len() + REQUEST_BYTES, Relaxed);
        self.state.write().apply(entry);
        Ok(())
    }

    /// A request may take long. But a leader that cannot tell whether it has been replaced must let its agents go.
    async fn unless_replaced(&self, entry: u64, request: impl Future<Output = Result<()>>) -> Result<()> {
        tokio::select! {
            biased;
            answer = request => answer,
            Err(error) = self.watch_for_rivals(entry), if self.renews => Err(error),
        }
    }

    async fn watch_for_rivals(&self, entry: u64) -> Result<Infallible> {
        loop {
            sleep(RENEWAL).await;
            let silent = |_| ErrorKind::Unavailable.because("the object store does not answer");
            timeout(LEASE, self.check(&[entry, entry + 1])).await.map_err(silent)??;
        }
    }

    /// Gives the size of the snapshot.
    async fn trim(&self, is_urgent: bool) -> Result<usize> {
        let backlog_bytes = self.backlog_bytes.load(Relaxed);
        let state = self.state.read().clone();
        let entry = state.entry;
        let bytes = put_snapshot(&*self.bucket, state).await?.ok_or_else(deposed)?;
        if self.renews && !is_urgent {
            let _ = timeout(TRIM_DELAY, self.bucket.short_of_room()).await;
        }
        let mut names = self.bucket.list("").await?;
        // What has taken this store's place is left as it is.
        if !names.contains(&entry_name(self.farm, entry)) {
            return Err(deposed());
        }
        names.retain(|name| number_in(name).is_some_and(|number| number < entry));
        // No number is free again while a listing could still show an earlier snapshot as the newest.
        let (snapshots, entries) = names.into_iter().partition(|name| is_snapshot(name));
        self.bucket.delete(snapshots).await?;
        self.bucket.delete(entries).await?;
        self.backlog_bytes.fetch_sub(backlog_bytes, Relaxed);
        Ok(bytes)
    }

    async fn keep_trimming(&self) -> Infallible {
        let (mut snapshot_bytes, mut is_urgent) = (0, false);
        loop {
            if self.backlog_bytes.load(Relaxed) > if is_urgent { 0 } else { snapshot_bytes } {
                match self.trim(is_urgent).await {
                    Ok(bytes) => snapshot_bytes = bytes,
                    Err(error) => {
                        tracing::warn!(%error, "cannot store a snapshot");
                        sleep(2 * RENEWAL).await;
                    }
                }
            }
            let gap = SNAPSHOT_GAP.max(Duration::from_secs((snapshot_bytes / SNAPSHOT_BYTES_PER_S) as u64));
            is_urgent = timeout(gap, self.bucket.short_of_room()).await.is_ok();
        }
    }
}

/// Takes a leader's changes, in order.
#[derive(Clone)]
pub struct Appender {
    log: Arc<Log>,
    progress: watch::Receiver<Progress>,
}

impl Appender {
    /// All that is durable. Commits wait while it is held.
    pub fn state(&self) -> RwLockReadGuard<'_, State> {
        self.log.state.read()
    }

    /// Queues writes, which land after all earlier ones, and together or not at all.
    pub fn write(&self, writes: Vec<Write>) {
        let (queue, count) = &mut *self.log.queue.lock();
        if queue.is_empty() {
            self.log.queued.notify_one();
        }
        *count += writes.len();
        queue.extend(writes);
    }

    /// Ends once all that was queued before the call is durable, however late it is first polled.
    pub fn durable(&self) -> impl Future<Output = Result<()>> + use<> {
        let durable = self.next_commit();
        let count = self.log.queue.lock().1;
        if self.log.hurried.fetch_max(count, Relaxed) < count {
            self.log.queued.notify_one();
        }
        durable
    }

    /// The same, but the commit may wait a moment for more writes.
    pub fn next_commit(&self) -> impl Future<Output = Result<()>> + use<> {
        let (count, mut progress) = (self.log.queue.lock().1, self.progress.clone());
        let is_open = progress.has_changed().map_err(ended);
        let latest = progress.clone();
        async move {
            let mut told = pin!(progress.wait_for(|done| done.writes >= count).map_ok(drop).map_err(ended));
            // Waiters are told one by one, and none may say "not yet" once another has gone on.
            let has_landed = || latest.borrow().writes >= count;
            is_open.and(poll_fn(|task| if has_landed() { Poll::Ready(Ok(())) } else { told.as_mut().poll(task) }).await)
        }
    }

    /// Returns once the store has been seen to hold this log, after the call.
    pub async fn check_store(&self) -> Result<()> {
        self.log.queue.lock().1 += 1;
        self.durable().await
    }

    pub fn lease(&self) -> Lease {
        Lease(Some(self.progress.clone()))
    }

    /// Lets another lead without waiting for the lease. It does nothing while the [`Writer`] lives, since the leader may
    /// answer until that is dropped.
    pub async fn resign(&self) -> Result<()> {
        let log = &*self.log;
        while log.renews && self.progress.has_changed().is_err() {
            let Err(error) = log.append(Entry { resigns: true, ..log.renewal() }, None).await else { break };
            // The writer may have been dropped in the middle of an entry.
            let name = entry_name(log.farm, log.state.read().entry + 1);
            let next = read::<Entry>(&*log.bucket, name).await?;
            let state = &mut *log.state.write();
            match next.filter(|next| next.nonce == state.nonce()).ok_or(error)? {
                Entry { resigns: true, .. } => break,
                next => state.apply(next),
            }
        }
        Ok(())
    }

    /// Returns once no other leader can have answered between this term's start and the call.
    pub async fn still_leads(&self) -> Result<()> {
        let (asked, mut progress) = (Instant::now(), self.progress.clone());
        progress.has_changed().map_err(ended)?;
        let is_proof = |renewal: Renewal| renewal.is_fresh() || renewal.at > asked;
        progress.wait_for(|done| done.renewal.is_some_and(is_proof)).await.map(drop).map_err(ended)
    }
}

/// The work behind an [`Appender`].
pub struct Writer {
    log: Arc<Log>,
    told: watch::Sender<Progress>,
    claimed: Renewal,
    answers_from: Instant,
}

impl Writer {
    /// Returns when the term is over.
    pub async fn run(self) -> Result<Infallible> {
        self.run_witnessed(|| async {}).await
    }

    /// The same, but it deletes nothing of earlier terms and epochs.
    pub async fn run_untrimmed(self) -> Result<Infallible> {
        self.keep_committing(|| async {}).await
    }

    /// Like [`Self::run`], but each commit is confirmed only once `witness` has noted it outside the store.
    pub async fn run_witnessed<F: Future<Output = ()>>(self, witness: impl Fn() -> F) -> Result<Infallible> {
        tokio::select! {
            biased;
            ended = self.keep_committing(witness) => ended,
            never = self.log.keep_trimming() => match never {},
        }
    }

    async fn keep_committing<F: Future<Output = ()>>(&self, witness: impl Fn() -> F) -> Result<Infallible> {
        let (log, mut last) = (&*self.log, self.claimed);
        loop {
            // Nothing may change while an earlier leader could still answer without it.
            let may_commit = || Instant::now() >= self.answers_from;
            while (!may_commit() || log.queue.lock().1 == self.told.borrow().writes)
                && timeout_at(last.at + RENEWAL, log.queued.notified()).await.is_ok()
                && last.at.elapsed() < RENEWAL
            {}
            while log.hurried.load(Relaxed) <= self.told.borrow().writes
                && last.at.elapsed() < GATHERING
                && timeout_at(last.at + GATHERING, log.queued.notified()).await.is_ok()
            {}
            let (earlier_leases_are_over, began) = (may_commit(), Renewal::now());
            let take = |(queue, count): &mut (Vec<Write>, usize)| (std::mem::take(queue), *count);
            let (writes, count) = if earlier_leases_are_over { take(&mut log.queue.lock()) } else { (Vec::new(), 0) };
            let next = began.at + GAPS[1].min(GAPS[0] * writes.len() as u32);
            if !writes.is_empty() || log.renews && last.at.elapsed() >= RENEWAL {
                let is_change = !writes.is_empty();
                log.append(Entry { earlier_leases_are_over, writes, ..log.renewal() }, Some(last)).await?;
                if is_change {
                    witness().await;
                }
                last = began;
            } else {
                let entry = log.state.read().entry;
                log.unless_replaced(entry, log.check(&[entry])).await?;
                // Rivals count the lease of a leader that renews from its last entry.
                last = if log.renews { last } else { began };
            }
            let (renewal, checked) = (earlier_leases_are_over.then_some(last), *log.checked.lock());
            self.told.send_replace(Progress { writes: count, renewal, checked });
            if Instant::now() < next {
                tokio::time::sleep_until(next).await;
            }
        }
    }
}
