//! Reading and following what a cluster's members print.

use super::{Client, RETRY_GAP, json_lines, operations::lost_members};
use futures_util::{
    StreamExt, TryStreamExt, future,
    stream::{self, BoxStream},
};
use lockstep_api::{Cluster, ClusterId, ErrorKind, GivenLines, LogLine, LogQuery, Result};
use parking_lot::Mutex;
use reqwest::header::HeaderMap;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

/// A status stops a spread cluster for a moment, so one who follows its output asks seldom.
const CLOCK_LOOK_GAP: Duration = Duration::from_secs(1);
/// A followed log is given up once it has broken so many times with no new line, and never after a quiet spell.
const MOST_BREAKS: u32 = 10;
const QUIET_SPELL: Duration = Duration::from_secs(1);

type Lines = BoxStream<'static, Result<LogLine>>;

/// A followed log, which is opened again whenever its connection breaks.
struct Following {
    client: Client,
    id: ClusterId,
    query: LogQuery,
    until_ns: u64,
    lines: Lines,
    given: GivenLines,
}

impl Following {
    async fn next(&mut self) -> Result<Option<LogLine>> {
        let mut breaks = 0;
        loop {
            let asked = Instant::now();
            match self.lines.try_next().await {
                Ok(Some(line)) if !self.given.is_new(&line) => {}
                Err(cut) if cut.kind == ErrorKind::Unavailable && breaks < MOST_BREAKS => {
                    breaks = if asked.elapsed() < QUIET_SPELL { breaks + 1 } else { 0 };
                    tokio::time::sleep(RETRY_GAP).await;
                    let lines = self.client.logs(self.id, &self.query, self.until_ns).await;
                    // Its id was right, and it has been removed since.
                    self.lines = lines.map_err(|error| if error.kind == ErrorKind::NotFound { cut } else { error })?;
                    self.given.rewind();
                }
                next => return next,
            }
        }
    }
}

impl Client {
    /// The lines before the first that is not early. If some members' were lost, an error follows the last.
    async fn logs(&self, id: ClusterId, query: &LogQuery, until_ns: u64) -> Result<Lines> {
        let mut headers = HeaderMap::new();
        headers.insert(lockstep_api::LOSS_ALLOWED_HEADER, 1.into());
        let (headers, bytes) =
            self.download_with_headers(&["clusters", &id.to_string(), "logs"], query, headers).await?;
        let lost = lost_members(&headers);
        let loss =
            ErrorKind::Damaged.because(format!("cluster {id} failed, and left no output of {lost} of its members"));
        let lines = json_lines(bytes).try_take_while(move |line: &LogLine| future::ok(line.at_ns < until_ns));
        Ok(lines.chain(stream::iter((lost > 0).then_some(Err(loss)))).boxed())
    }

    /// What members printed before `until_ns`, merged in cluster time. It ends once no earlier line can come,
    /// and with an error of the kind `Damaged` if some members' output was lost.
    pub async fn logs_until(&self, id: ClusterId, query: &LogQuery, until_ns: u64) -> Result<Lines> {
        let lines = self.logs(id, query, until_ns).await?;
        if !query.follow {
            return Ok(lines);
        }
        let log = Following { client: self.clone(), id, query: query.clone(), until_ns, lines, given: <_>::default() };
        let lines =
            stream::try_unfold(Box::new(log), async |mut log| Ok(log.next().await?.map(|line| (line, log)))).boxed();
        if until_ns == u64::MAX {
            return Ok(lines);
        }
        // A quiet cluster prints no late line. The lines themselves tell of its end, or of an error.
        let watcher = self.clone();
        let lines = lines.take_until(async move {
            let is_past = |cluster: Cluster| cluster.report.is_none() && cluster.clock_ns >= until_ns;
            while !watcher.status(id).await.is_ok_and(is_past) {
                tokio::time::sleep(CLOCK_LOOK_GAP).await;
            }
        });
        // Only each member's own lines are followed in order, so what is left is then read afresh.
        let given = Arc::new(Mutex::new(GivenLines::default()));
        let (client, query, counts) = (self.clone(), LogQuery { follow: false, ..query.clone() }, given.clone());
        let count = move |line: &LogLine| _ = counts.lock().is_new(line);
        let rest = async move {
            while client.status(id).await.map(|cluster| cluster.report.is_none() && cluster.clock_ns < until_ns)? {
                tokio::time::sleep(RETRY_GAP).await;
            }
            let mut given = std::mem::take(&mut *given.lock());
            given.rewind();
            let is_new = move |line: &LogLine| future::ready(given.is_new(line));
            Result::<_>::Ok(client.logs(id, &query, until_ns).await?.try_filter(is_new))
        };
        Ok(lines.inspect_ok(count).chain(stream::once(rest).try_flatten()).boxed())
    }
}
