//! Controllers on an object store that is slow, fails, loses answers and repeats requests, in seeded virtual time.

use super::*;
use futures_util::{
    FutureExt,
    future::{BoxFuture, join_all, poll_fn},
    task::ArcWake,
};
use lockstep_api::{ErrorKind, FarmId};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use std::{
    collections::BTreeMap,
    pin::pin,
    sync::Arc,
    task::{Context, ready},
    time::Duration,
};
use tokio::time::{Instant, sleep, timeout};

type Objects = BTreeMap<String, Bytes>;

#[derive(Clone)]
struct Store {
    objects: Arc<Mutex<Objects>>,
    random: Arc<Mutex<StdRng>>,
    /// The probability of each fault in each request.
    faults: Arc<Mutex<f64>>,
}

impl Store {
    async fn with_farm(seed: u64) -> Self {
        let random = Arc::new(Mutex::new(StdRng::seed_from_u64(seed)));
        let store = Self { objects: Arc::default(), random, faults: Arc::default() };
        store.follower().begin(State::new(FarmId(7), 0, Records::default(), 0)).await.unwrap();
        store
    }

    fn follower(&self) -> Follower {
        Follower::new(Arc::new(self.clone()))
    }

    fn strikes(&self) -> bool {
        self.random.lock().random_bool(*self.faults.lock())
    }

    fn up_to(&self, ms: u64) -> Duration {
        Duration::from_millis(self.random.lock().random_range(1..=ms))
    }

    async fn travel(&self) -> Result<()> {
        sleep(self.up_to(if self.strikes() { 15_000 } else { 20 })).await;
        if self.strikes() { Err(ErrorKind::Unavailable.because("it was lost")) } else { Ok(()) }
    }

    async fn request<T>(&self, act: impl Fn(&mut Objects) -> T + Clone + Send + 'static) -> Result<T> {
        if self.strikes() {
            let (objects, act, late) = (self.objects.clone(), act.clone(), sleep(self.up_to(30_000)));
            tokio::spawn(async move {
                late.await;
                act(&mut objects.lock());
            });
        }
        self.travel().await?;
        let answer = act(&mut self.objects.lock());
        self.travel().await.map(|()| answer)
    }

    async fn claim(&self, lock: u64, renews: bool) -> (Appender, Writer) {
        let mut follower = self.follower();
        loop {
            follower.look().await.unwrap().unwrap();
            if let Some(term) = follower.claim(candidate(lock, renews), Vec::new()).await.unwrap() {
                return term;
            }
        }
    }

    async fn lead(&self, lock: u64, renews: bool) -> (Appender, tokio::task::JoinHandle<()>) {
        let (appender, writer) = self.claim(lock, renews).await;
        (appender, tokio::spawn(async { drop(writer.run().await) }))
    }

    async fn keys(&self) -> Result<Vec<String>> {
        Ok(keys(self.follower().look().await?.unwrap()))
    }
}

#[async_trait::async_trait]
impl Bucket for Store {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool> {
        let name = name.to_owned();
        self.request(move |all| !all.contains_key(&name) && all.insert(name.clone(), bytes.clone()).is_none()).await
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        let name = name.to_owned();
        self.request(move |all| all.get(&name).cloned()).await
    }

    async fn list(&self, after: &str) -> Result<Vec<String>> {
        let names = || self.request(|all| Vec::from_iter(all.keys().cloned()));
        let (first, mut last) = (names().await?, names().await?);
        last.retain(|name| **name > *after && first.binary_search(name).is_ok());
        Ok(last)
    }

    async fn delete(&self, mut names: Vec<String>) -> Result<()> {
        names.shuffle(&mut self.random.lock());
        for half in [names.split_off(names.len() / 2), names] {
            self.request(move |all| half.iter().for_each(|name| drop(all.remove(name)))).await?;
        }
        Ok(())
    }
}

fn candidate(lock: u64, renews: bool) -> Candidate {
    Candidate { url: lock.to_string(), lock, home: None, renews }
}

fn keys(state: &State) -> Vec<String> {
    state.records.all::<()>("k/").unwrap().into_iter().map(|(name, ())| name).collect()
}

async fn put(appender: &Appender, name: &str) -> Result<()> {
    appender.write(vec![Write::put(format!("k/{name}"), &())]);
    appender.durable().await
}

/// What clients have been told.
#[derive(Default)]
struct Told {
    /// Each commit has the next place in one line, and its term as its value.
    line: BTreeMap<usize, u64>,
    /// The nonce of each term that has answered.
    terms: BTreeMap<u64, u64>,
}

impl Told {
    fn check(&self, state: &State) {
        for (place, term) in &self.line {
            assert_eq!(state.records.get(&format!("k/{place}")), Ok(Some(*term)), "commit {place} is lost");
        }
    }
}

async fn serve(store: &Store, appender: &Appender, told: &Mutex<Told>) -> Result<()> {
    let (term, nonce) = Some(appender.state()).map(|state| (state.term, state.nonce())).unwrap();
    loop {
        let last = told.lock().line.keys().last().copied();
        appender.still_leads().await?;
        let place = appender.state().records.len();
        assert!(Some(place) > last, "term {term} answers from the past");
        assert_eq!(*told.lock().terms.entry(term).or_insert(nonce), nonce, "two terms have one number");
        // So that some leaders only read for longer than a lease.
        if store.random.lock().random_bool(if term % 2 == 0 { 0.8 } else { 0.05 }) {
            appender.write(vec![Write::put(format!("k/{place}"), &term)]);
            appender.durable().await?;
            assert_eq!(told.lock().line.insert(place, term), None, "two commits are confirmed in one place");
        }
        if term % 3 == 0 {
            appender.check_store().await?;
        }
        sleep(store.up_to(400)).await;
    }
}

async fn take_terms(store: &Store, candidate: &Candidate, told: &Mutex<Told>) {
    let mut follower = store.follower();
    loop {
        match follower.look().await.map(drop) {
            Err(error) => assert_eq!(error.kind, ErrorKind::Unavailable, "{error}"),
            // It may take a living leader for one that is cut off.
            Ok(()) if follower.rival_of(candidate).is_some() && !store.strikes() => {}
            Ok(()) => {
                if let Ok(Some((appender, writer))) = follower.claim(candidate.clone(), Vec::new()).await {
                    tokio::select! { biased; _ = serve(store, &appender, told) => {}, _ = writer.run() => {} }
                }
            }
        }
        sleep(LOOK_GAP).await;
    }
}

/// It is paused at any point, and killed and started again.
async fn controller(store: &Store, candidate: Candidate, told: &Mutex<Told>) {
    loop {
        let (mut work, mut pause) = (pin!(take_terms(store, &candidate, told)), pin!(sleep(Duration::ZERO)));
        let paused = poll_fn(|context| {
            if pause.is_elapsed() && store.strikes() {
                pause.as_mut().reset(Instant::now() + store.up_to(25_000));
            }
            ready!(pause.as_mut().poll(context));
            work.as_mut().poll(context)
        });
        let _ = timeout(store.up_to(120_000), paused).await;
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_confirmed_is_lost_and_nobody_answers_from_the_past() {
    let (seeds, mut terms) = (std::env::var("SEEDS").map_or(60, |count| count.parse().unwrap()), 0);
    for seed in 0..seeds {
        println!("seed {seed}");
        let (store, told) = (Store::with_farm(seed).await, Mutex::<Told>::default());
        let controllers = (0..3).map(|lock| controller(&store, candidate(lock, lock > 0 || seed % 3 > 0), &told));
        let storm = async {
            *store.faults.lock() = [0.002, 0.01][seed as usize % 2];
            sleep(Duration::from_secs(240)).await;
            *store.faults.lock() = 0.0;
            sleep(Duration::from_secs(30)).await;
            let before = told.lock().line.len();
            sleep(Duration::from_secs(60)).await;
            assert!(told.lock().line.len() > before, "the farm does not go on");
        };
        tokio::select! { biased; () = storm => {}, _ = join_all(controllers) => {} }
        let last = store.follower().look().await.unwrap().unwrap().clone();
        told.lock().check(&last);
        assert!(store.objects.lock().len() < 150, "the log grows");
        terms += told.lock().terms.len() as u64;
    }
    assert!(terms > 5 * seeds, "{terms}");
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_wakes_after_its_next_number_was_trimmed_confirms_nothing() {
    let store = Store::with_farm(0).await;
    let (old, writer) = store.claim(1, true).await;
    let before = store.objects.lock().clone();
    put(&store.lead(2, true).await.0, "new").await.unwrap();
    sleep(Duration::from_secs(60)).await;
    // Late copies of its own writes are no proof.
    store.objects.lock().extend(before);
    tokio::spawn(writer.run());
    assert!(put(&old, "old").await.is_err() && old.still_leads().await.is_err());
    assert_eq!(store.keys().await.unwrap(), ["new"]);
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_store_is_emptied_or_set_back_confirms_nothing_and_stops_answering() {
    for (case, renews) in (0..6).flat_map(|case| [(case, false), (case, true)]) {
        let (store, is_emptied, is_idle) = (Store::with_farm(0).await, case % 2 == 0, case / 2 != 1);
        let (leader, _) = store.lead(1, renews).await;
        sleep(LEASE).await;
        let copy = store.objects.lock().clone();
        put(&leader, "confirmed").await.unwrap();
        *store.objects.lock() = if is_emptied { Objects::new() } else { copy };
        assert!(is_idle || put(&leader, "later").await.is_err());
        assert!(case < 4 || leader.check_store().await.is_err());
        sleep(2 * RENEWAL).await;
        assert!(leader.still_leads().await.is_err());
        let seen = leader.state().position();
        assert!(!store.follower().look().await.is_ok_and(|found| found.is_some_and(|state| state.follows(seen))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_store_is_swapped_does_the_other_farm_no_harm() {
    let store = Store::with_farm(0).await;
    let (leader, _) = store.lead(1, true).await;
    sleep(LEASE).await;
    let other = State::new(FarmId(8), 0, Records::default(), 0);
    let name = format::snapshot_name((0, 0));
    *store.objects.lock() = Objects::from([(name.clone(), seal(&name, &other))]);
    assert!(put(&leader, "ours").await.is_err());
    let (theirs, _) = store.lead(2, true).await;
    sleep(2 * LEASE).await;
    put(&theirs, "theirs").await.unwrap();
    assert_eq!(store.keys().await.unwrap(), ["theirs"]);
}

#[tokio::test(start_paused = true)]
async fn nor_does_a_snapshot_that_it_was_writing_just_then() {
    let (store, other) = (Store::with_farm(0).await, Store::with_farm(0).await);
    other.objects.lock().clear();
    other.follower().begin(State::new(FarmId(8), 0, Records::default(), 0)).await.unwrap();
    let ((ours, _), (theirs, writing)) = (store.lead(1, true).await, other.lead(2, true).await);
    put(&theirs, "theirs").await.unwrap();
    writing.abort();
    sleep(10 * LEASE).await;
    let late = ours.state().clone();

    format::put_snapshot(&other, late.clone()).await.unwrap();
    assert_eq!(other.keys().await.unwrap(), ["theirs"]);
    format::put_snapshot(&other, late).await.unwrap();
    assert_eq!(keys(&salvage(&other).await.unwrap().unwrap()), ["theirs"]);
}

#[tokio::test(start_paused = true)]
async fn one_that_lands_in_an_older_copy_of_its_own_store_shows_that_this_has_gone_back() {
    let store = Store::with_farm(0).await;
    let copy = store.objects.lock().clone();
    let (leader, writing) = store.lead(1, true).await;
    put(&leader, "confirmed").await.unwrap();
    writing.abort();
    let late = leader.state().clone();
    *store.objects.lock() = copy;
    format::put_snapshot(&store, late).await.unwrap();
    assert!(store.keys().await.unwrap_err().message.contains("was rolled back"));
    assert_eq!(keys(&salvage(&store).await.unwrap().unwrap()), ["confirmed"]);
}

#[tokio::test(start_paused = true)]
async fn another_history_that_has_got_just_as_far_is_told_apart() {
    let store = Store::with_farm(0).await;
    let copy = store.objects.lock().clone();
    let (old, writer) = store.claim(1, true).await;
    *store.objects.lock() = copy;
    let (new, _) = store.claim(2, true).await;
    let seen = lockstep_api::Position { entry: 1, nonce: old.state().nonce(), ..new.state().position() };
    assert!(!new.state().follows(seen));
    sleep(LEASE).await;
    tokio::spawn(writer.run());
    assert!(put(&old, "old").await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_lost_or_altered_object_is_named_and_a_new_epoch_goes_on_from_what_is_left() {
    for is_lost in [false, true] {
        let store = Store::with_farm(0).await;
        let (leader, writing) = store.lead(1, false).await;
        sleep(LEASE).await;
        for name in ["a", "b", "c"] {
            put(&leader, name).await.unwrap();
        }
        writing.abort();
        let (name, seen) = (format::entry_name(FarmId(7), 3), leader.state().position());
        store.objects.lock().insert(name.clone(), Bytes::new());
        store.objects.lock().retain(|other, _| !is_lost || *other != name);
        let error = store.keys().await.unwrap_err();
        assert!(error.message.ends_with(if is_lost { "lacks entry 3" } else { "has been altered" }), "{error}");

        Epoch::next(&store).await.unwrap().begin(&store, salvage(&store).await.unwrap().unwrap()).await.unwrap();
        let (next, _) = store.lead(2, true).await;
        let state = next.state();
        assert!(keys(&state) == ["a"] && state.follows(seen) && state.term > leader.state().term);
        assert!(!leader.state().follows(state.position()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_epoch_stops_a_living_leader() {
    let store = Store::with_farm(0).await;
    let (leader, _) = store.lead(1, true).await;
    put(&leader, "a").await.unwrap();
    let backup = leader.state().clone();
    put(&leader, "b").await.unwrap();
    Epoch::next(&store).await.unwrap().begin(&store, backup).await.unwrap();
    assert!(put(&leader, "c").await.is_err());
    assert_eq!(store.keys().await.unwrap(), ["a"]);
}

#[tokio::test(start_paused = true)]
async fn a_dead_leader_costs_one_lease_or_nothing_to_the_next_holder_of_its_lock() {
    let ms = Duration::from_millis;
    for (lock, least, most) in [(2, ms(3500), ms(5000)), (1, ms(0), ms(500))] {
        let (store, told) = (Store::with_farm(0).await, Mutex::<Told>::default());
        drop(store.claim(1, true).await);
        let (died, next) = (Instant::now(), candidate(lock, true));
        let answers = async {
            while told.lock().terms.is_empty() {
                sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::select! { () = answers => {}, () = take_terms(&store, &next, &told) => {} }
        assert!((least..most).contains(&died.elapsed()), "{:?}", died.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_restart_does_not_spare_the_wait_for_a_leader_that_was_cut_short() {
    let store = Store::with_farm(0).await;
    let (first, _paused) = store.claim(1, true).await;
    drop(store.claim(2, true).await);
    put(&store.lead(2, true).await.0, "a").await.unwrap();
    assert!(timeout(Duration::ZERO, first.still_leads()).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn writes_share_an_entry_in_order_and_a_lone_idle_leader_writes_nothing() {
    let store = Store::with_farm(0).await;
    let (leader, _) = store.lead(1, false).await;
    (0..5000).for_each(|index| leader.write(vec![Write::put(format!("k/a/{index}"), &())]));
    leader.write(vec![Write::put("k/ab".to_owned(), &()), Write::delete_under("k/a/")]);
    put(&leader, "a/last").await.unwrap();
    sleep(Duration::from_secs(600)).await;
    leader.still_leads().await.unwrap();
    assert_eq!(store.keys().await.unwrap(), ["a/last", "ab"]);
    assert_eq!((leader.state().entry, store.objects.lock().len()), (2, 3));
}

/// The writer's thread may lose its core to the first that it wakes, for as long as that one's client takes to ask again.
#[tokio::test(start_paused = true)]
async fn a_commit_has_landed_for_all_as_soon_as_one_hears_of_it() {
    struct Asker(Mutex<Vec<BoxFuture<'static, Result<()>>>>);
    impl ArcWake for Asker {
        fn wake_by_ref(asker: &Arc<Self>) {
            assert!(asker.0.lock().drain(..).all(|commit| commit.now_or_never() == Some(Ok(()))));
        }
    }
    let (leader, _) = Store::with_farm(0).await.lead(1, false).await;
    leader.write(vec![Write::put("k/a".to_owned(), &())]);
    let [mut others, mut heard] = [(); 2].map(|()| Vec::from_iter((0..32).map(|_| leader.next_commit().boxed())));
    assert!(others.iter_mut().all(|commit| commit.now_or_never().is_none()));
    let asker = Arc::new(Asker(others.into()));
    let waker = futures_util::task::waker(asker.clone());
    assert!(heard.iter_mut().all(|commit| commit.poll_unpin(&mut Context::from_waker(&waker)).is_pending()));
    put(&leader, "b").await.unwrap();
    put(&leader, "c").await.unwrap();
    assert!(asker.0.lock().is_empty());
}

#[tokio::test(start_paused = true)]
async fn of_two_that_begin_a_farm_at_once_one_wins_however_late_the_other_is() {
    for delay_s in [0, 60] {
        let store = Store::with_farm(0).await;
        put(&store.lead(1, true).await.0, "a").await.unwrap();
        sleep(Duration::from_secs(delay_s)).await;
        store.follower().begin(State::new(FarmId(8), 0, Records::default(), 0)).await.unwrap();
        assert_eq!(store.keys().await.unwrap(), ["a"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_that_is_lost_or_altered_costs_nothing() {
    for (is_lost, copy) in [(false, "snapshot-"), (true, "snapshot-"), (false, "twin-"), (true, "twin-")] {
        let store = Store::with_farm(0).await;
        let (leader, writing) = store.lead(1, false).await;
        put(&leader, "a").await.unwrap();
        sleep(Duration::from_secs(60)).await;
        writing.abort();
        let name = store.objects.lock().keys().find(|name| name.starts_with(copy)).unwrap().clone();
        store.objects.lock().insert(name.clone(), "spoilt".into());
        store.objects.lock().retain(|other, _| !is_lost || *other != name);
        assert_eq!(store.keys().await.unwrap(), ["a"]);
    }
}

#[tokio::test(start_paused = true)]
async fn files_that_only_look_like_the_logs_stop_nobody() {
    let store = Store::with_farm(0).await;
    let (leader, writing) = store.lead(1, false).await;
    put(&leader, "a").await.unwrap();
    writing.abort();
    let ahead = format!("{:020}", 999);
    let strays =
        ["snapshot-999-1".into(), format!("snapshot-{ahead}-1.bak"), format!("entry-{ahead}"), "seen-1".into()];
    store.objects.lock().extend(strays.map(|name| (name, "stray".into())));
    let (leader, _writing) = store.lead(2, false).await;
    put(&leader, "b").await.unwrap();
    assert_eq!(store.keys().await.unwrap(), ["a", "b"]);
}

/// The same store from afar. It can be told never to answer the next write.
struct Distant(Store, Duration, Mutex<bool>);

#[async_trait::async_trait]
impl Bucket for Distant {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool> {
        if std::mem::take(&mut *self.2.lock()) {
            std::future::pending::<()>().await;
        }
        sleep(self.1).then(|()| self.0.create(name, bytes)).await
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        sleep(self.1).then(|()| self.0.get(name)).await
    }

    async fn list(&self, after: &str) -> Result<Vec<String>> {
        sleep(self.1).then(|()| self.0.list(after)).await
    }

    async fn delete(&self, names: Vec<String>) -> Result<()> {
        self.0.delete(names).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_distant_rival_replaces_a_living_leader_within_three_tries() {
    for ms in [200, 1000, 2000] {
        let (store, told) = (Store::with_farm(0).await, Mutex::<Told>::default());
        let mut rival = Follower::new(Arc::new(Distant(store.clone(), Duration::from_millis(ms), false.into())));
        let replace = async {
            sleep(LEASE).await;
            for _ in 0..3 {
                rival.look().await.unwrap();
                if rival.seize(candidate(2, true), Vec::new()).await.unwrap().is_some() {
                    return;
                }
            }
            panic!("it does not win at {ms} ms");
        };
        let leader = candidate(1, true);
        tokio::select! { biased; () = replace => {}, () = take_terms(&store, &leader, &told) => {} }
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_that_is_never_answered_costs_a_second() {
    let store = Arc::new(Distant(Store::with_farm(0).await, Duration::ZERO, false.into()));
    let mut follower = Follower::new(store.clone());
    follower.look().await.unwrap();
    let (leader, writer) = follower.claim(candidate(1, false), Vec::new()).await.unwrap().unwrap();
    tokio::spawn(writer.run());
    *store.2.lock() = true;
    timeout(LEASE / 2, put(&leader, "a")).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_commit_is_not_confirmed_before_it_is_witnessed() {
    let (leader, writer) = Store::with_farm(0).await.claim(1, false).await;
    tokio::spawn(writer.run_witnessed(std::future::pending));
    assert!(timeout(10 * LEASE, put(&leader, "a")).await.is_err());
    assert_eq!(keys(&leader.state()), ["a"]);
}

#[tokio::test(start_paused = true)]
async fn an_epoch_gives_up_only_what_came_before_it_or_was_shown_to_it() {
    let (date, state) = (Duration::from_secs(5), State::new(FarmId(7), 0, Records::default(), 0));
    let at = |epoch, date_us| lockstep_api::Position { epoch, entry: epoch + 9, date_us, ..state.position() };
    let seen = [at(0, 4_000_000), at(0, 6_000_000), at(90_000_000, 91_000_000)];
    for (epoch, follows) in [(Epoch::at(date), [true, false, false]), (Epoch::at(date).past(seen[2]), [true; 3])] {
        let store = Store::with_farm(0).await;
        assert!(epoch.begin(&store, state.clone()).await.unwrap());
        let found = store.follower().look().await.unwrap().unwrap().clone();
        assert_eq!(seen.map(|seen| found.follows(seen)), follows);
    }
}

#[tokio::test(start_paused = true)]
async fn an_import_gives_up_only_what_was_done_before_the_earlier_release_last_took_work() {
    let (state, store) = (State::new(FarmId(7), 0, Records::default(), 0), Store::with_farm(0).await);
    store.objects.lock().clear();
    let seen = |date_us| lockstep_api::Position { entry: 9, date_us, ..state.position() };
    store.follower().begin(state.clone().led_by_earlier_at(5)).await.unwrap();
    let found = store.follower().look().await.unwrap().unwrap().clone();
    let dates_us = [0, 4, found.position().date_us, 6];
    assert_eq!(dates_us.map(|date_us| found.follows(seen(date_us))), [false, true, false, false]);
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_resigns_at_any_moment_is_followed_at_once_and_loses_nothing() {
    for seed in 0..100 {
        let (store, told) = (Store::with_farm(seed).await, Mutex::<Told>::default());
        let (old, writer) = store.claim(1, true).await;
        // While its writer lives it may answer, so it cannot resign.
        old.resign().await.unwrap();
        let leading = async {
            tokio::select! { _ = serve(&store, &old, &told) => {}, _ = writer.run() => {} }
        };
        let handover = async {
            timeout(LEASE + store.up_to(20_000), leading).await.unwrap_err();
            let (stopped, before) = (Instant::now(), told.lock().terms.len());
            let _ = old.resign().await;
            assert!(before == 1 && old.still_leads().await.is_err());
            while told.lock().terms.len() == before {
                sleep(Duration::from_millis(10)).await;
            }
            assert!(stopped.elapsed() < Duration::from_secs(1), "seed {seed}: {:?}", stopped.elapsed());
        };
        let next = candidate(2, true);
        tokio::select! { () = handover => {}, () = take_terms(&store, &next, &told) => {} }
        let last = store.follower().look().await.unwrap().unwrap().clone();
        told.lock().check(&last);
    }
}

#[tokio::test(start_paused = true)]
async fn a_resignation_shortens_no_earlier_lease_and_no_restores_wait() {
    for is_restore in [false, true] {
        let store = Store::with_farm(0).await;
        let _first = if is_restore { None } else { Some(store.claim(1, true).await) };
        let (second, writer) = store.claim(2, true).await;
        drop(writer);
        second.resign().await.unwrap();
        let (mut follower, began) = (store.follower(), Instant::now());
        follower.look().await.unwrap();
        let next = if is_restore {
            follower.intervene(Vec::new()).await
        } else {
            follower.claim(candidate(3, true), Vec::new()).await
        };
        let (third, writer) = next.unwrap().unwrap();
        tokio::spawn(writer.run());
        third.still_leads().await.unwrap();
        assert!(began.elapsed() >= LEASE);
    }
}
