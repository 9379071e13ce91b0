//! Reading a batch's verdicts over any number of connections.

use super::{Client, RETRY_GAP, json_lines, patience::patience};
use futures_util::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use lockstep_api::{ErrorKind, Result, Verdict, VerdictLine};
use std::{collections::HashSet, time::Instant};

type Lines = BoxStream<'static, Result<VerdictLine>>;

/// What a line is about. A restored store numbers its verdicts anew, so a number is all that a lost one has.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Subject {
    Episode { index: u32, repeat: u32, branch: Option<u32> },
    Lost { seq: u64 },
}

impl Subject {
    fn of(line: &VerdictLine) -> Self {
        match line {
            VerdictLine::Intact(it) => Self::Episode { index: it.episode, repeat: it.repeat, branch: it.branch },
            VerdictLine::Lost(it) => Self::Lost { seq: it.seq },
        }
    }
}

struct Reader {
    client: Client,
    batch: String,
    next: u64,
    given: HashSet<Subject>,
    /// What has come since it last began at 0, and whether that took several connections.
    met: HashSet<Subject>,
    has_resumed: bool,
    follow: bool,
    open: Option<Lines>,
    /// Since when it has tried in vain.
    broken_since: Option<Instant>,
    /// After a break it first catches up without following, since the farm then says what is wrong before it begins.
    is_following: bool,
}

impl Client {
    /// Every episode's verdict, once, whichever controllers die or are restored meanwhile.
    /// With `follow` the stream ends when the batch does, and without it at the last verdict so far.
    /// An error of the kind [`ErrorKind::Damaged`] stands for one verdict, and the stream goes on after it.
    pub fn verdicts(&self, id: &str, follow: bool) -> BoxStream<'static, Result<Verdict>> {
        let reader = Reader {
            client: self.clone(),
            batch: id.to_owned(),
            next: 0,
            given: HashSet::new(),
            met: HashSet::new(),
            has_resumed: false,
            follow,
            open: None,
            broken_since: None,
            is_following: follow,
        };
        let lines = stream::try_unfold(reader, async |mut reader| Ok(reader.read().await?.map(|line| (line, reader))));
        let verdicts = lines.map(|line: Result<_>| match line? {
            VerdictLine::Intact(verdict) => Ok(*verdict),
            VerdictLine::Lost(lost) => Err(lost.error),
        });
        verdicts.boxed()
    }
}

impl Reader {
    async fn read(&mut self) -> Result<Option<VerdictLine>> {
        loop {
            let mut lines = match self.open.take() {
                Some(lines) => lines,
                None => self.connect().await?,
            };
            match lines.try_next().await {
                Ok(Some(line)) => {
                    (self.open, self.next, self.broken_since) = (Some(lines), self.next + 1, None);
                    // One that comes twice has taken the number of another, which now has one that was passed.
                    if !self.met.insert(Subject::of(&line)) && self.has_resumed {
                        (self.open, self.next, self.met, self.has_resumed) = (None, 0, HashSet::new(), false);
                    }
                    if self.given.insert(Subject::of(&line)) {
                        return Ok(Some(line));
                    }
                }
                Ok(None) if self.is_following == self.follow => return Ok(None),
                Ok(None) => (self.is_following, self.broken_since) = (true, None),
                Err(error) if error.kind != ErrorKind::Unavailable => return Err(error),
                Err(error) if self.broken_since.get_or_insert_with(Instant::now).elapsed() > patience() => {
                    return Err(error.kind.because(format!("verdict {} keeps breaking off: {error}", self.next)));
                }
                Err(_) => {
                    self.is_following = false;
                    tokio::time::sleep(RETRY_GAP).await;
                }
            }
        }
    }

    async fn connect(&mut self) -> Result<Lines> {
        self.has_resumed |= self.next > 0;
        let query = [("from", self.next.to_string()), ("follow", self.is_following.to_string())];
        let bytes = self.client.download(&["batches", &self.batch, "verdicts"], &query).await?;
        let watched = stream::try_unfold((self.client.clone(), bytes), async |(client, mut bytes)| {
            let chunk = client.promptly(async { Ok(bytes.try_next().await?) }).await?;
            Ok(chunk.map(|chunk| (chunk, (client, bytes))))
        });
        Ok(json_lines(watched.boxed()))
    }
}
