//! Reading a batch's verdicts over any number of connections.

use super::{Client, FAILOVER_PATIENCE, RETRY_GAP, json_lines};
use crate::{ErrorKind, Result, Verdict, VerdictLine};
use futures_util::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use std::time::Instant;

type Lines = BoxStream<'static, Result<VerdictLine>>;

struct Reader {
    client: Client,
    batch: String,
    next: u64,
    follow: bool,
    open: Option<Lines>,
    /// Since when it has tried in vain.
    broken_since: Option<Instant>,
    /// After a break it first catches up without following, since the farm then says what is wrong before it begins.
    is_following: bool,
}

impl Client {
    /// Every verdict from number `from` on, each once, whichever controllers die meanwhile.
    /// With `follow` the stream ends when the batch does, and without it at the last verdict so far.
    /// An error of the kind [`ErrorKind::Damaged`] stands for one verdict, and the stream goes on after it.
    pub fn verdicts(&self, id: &str, from: u64, follow: bool) -> BoxStream<'static, Result<Verdict>> {
        let (client, batch) = (self.clone(), id.to_owned());
        let reader = Reader { client, batch, next: from, follow, open: None, broken_since: None, is_following: follow };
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
                    return Ok(Some(line));
                }
                Ok(None) if self.is_following == self.follow => return Ok(None),
                Ok(None) => (self.is_following, self.broken_since) = (true, None),
                Err(error) if error.kind != ErrorKind::Unavailable => return Err(error),
                Err(error) if self.broken_since.get_or_insert_with(Instant::now).elapsed() > FAILOVER_PATIENCE => {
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
        let query = [("from", self.next.to_string()), ("follow", self.is_following.to_string())];
        let bytes = self.client.download(&["batches", &self.batch, "verdicts"], &query).await?;
        let watched = stream::try_unfold((self.client.clone(), bytes), async |(client, mut bytes)| {
            let chunk = client.promptly(async { Ok(bytes.try_next().await?) }).await?;
            Ok(chunk.map(|chunk| (chunk, (client, bytes))))
        });
        Ok(json_lines(watched.boxed()))
    }
}
