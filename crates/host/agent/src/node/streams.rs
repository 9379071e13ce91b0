//! Streams for outside clients: commands, ports, logs, the warp log and a shard's files.

use super::{
    Node,
    awaited::{Awaited, cut_by_move},
    linger::Lingering,
};
use crate::{
    ChannelEvent, ChannelInput, ChannelOutput, ChannelTarget, Command, Error, Extract, Part, State, WARPS_FOLDER,
    warp_log,
};
use futures_util::{
    FutureExt, SinkExt, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use lockstep_api::{
    ByteStream, ClusterId, ErrorKind, KeepPasses, LogQuery, MemberState, Result, Team, WarpRecord,
    link::{Answer, Target},
    pipe::{Pieces, in_turns, json_line, pipe},
    portions::{Portion, Portions},
    socket::{Frame, Message, Socket, unless_silent, with_beats},
};
use lockstep_packing::upload;
use lockstep_record::{
    output::Stream,
    recording::{self, EPISODE_FILE},
};
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use std::{
    io::{self, Write},
    path::{Path, PathBuf},
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::sync::{Semaphore, oneshot};
use tokio_util::sync::CancellationToken;

/// How often a log that is being followed is brought up to date. Shards buffer their output, and each flush costs one
/// of the warp log too.
const FOLLOW_GAP: Duration = Duration::from_millis(20);
/// With more followers than this, they take turns, so that together they cost no more.
static FOLLOWERS: Semaphore = Semaphore::const_new(32);

/// Far below what a controller takes in one message.
const MOST_FRAME_BYTES: usize = 1 << 20;

fn in_pieces(chunks: ByteStream) -> ByteStream {
    let pieces = chunks.map_ok(|mut rest| {
        let count = rest.len().div_ceil(MOST_FRAME_BYTES).max(1);
        stream::repeat_with(move || Ok(rest.split_to(rest.len().min(MOST_FRAME_BYTES)))).take(count)
    });
    pieces.try_flatten().boxed()
}

/// Takes the descriptors for one of a team's streams.
fn admit(team: &Team, target: &Target) -> Result<Portion> {
    static DESCRIPTORS: Portions = Portions::new(3);
    let descriptors = match target {
        // The farm reads these at its own pace.
        Target::Departure | Target::Recording => 0,
        Target::Exec { .. } | Target::Port { .. } | Target::Logs(_) | Target::Warps => 1,
        _ => 2,
    };
    // Clusters have three quarters of them, and the agent's own work needs some.
    let all = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 5;
    let why = || format!("team {team} has as many streams open on this host as its agent's limit on open files allows");
    DESCRIPTORS.take(team, descriptors, all).ok_or_else(|| ErrorKind::Unavailable.because(why()))
}

impl Node {
    /// Opens the target, so that a refusal reaches the client, and then the WebSocket that carries it.
    pub(super) async fn open(&self, id: ClusterId, stream: u64, team: &Team, target: Target) -> Result<()> {
        let admitted = admit(team, &target)?;
        // The controller takes up a followed log again after a move.
        let is_awaited = !matches!(target, Target::Logs(LogQuery { follow: true, .. }) | Target::Departure);
        let awaited =
            self.state.lock().parts.get(&id).filter(|_| is_awaited).map(|held| held.streams.add()).unwrap_or_default();
        let cut = awaited.cut.clone();
        cut.run_until_cancelled(self.open_as(awaited, admitted, id, stream, team, target))
            .await
            .ok_or_else(cut_by_move)?
    }

    async fn open_as(
        &self,
        awaited: Awaited,
        admitted: Portion,
        id: ClusterId,
        stream: u64,
        team: &Team,
        target: Target,
    ) -> Result<()> {
        let (part, lineage) = self.part(id)?;
        let mut awaits_caller = false;
        let hung_up = if matches!(target, Target::Port { .. }) { awaited.hung_up.clone() } else { <_>::default() };
        let (input, frames) = match target {
            Target::Exec { member, command } if is_running(&part, member).await => {
                awaits_caller = true;
                deferred(part.clone(), async move { part.open(member, ChannelTarget::Exec { command }).await })
            }
            // This is likely to be refused, which the client is to hear as the answer to its request.
            Target::Exec { member, command } => {
                channel(&part, part.open(member, ChannelTarget::Exec { command }).await?)
            }
            Target::Port { member, port, in_hold } => {
                let to = ChannelTarget::Connect { port };
                channel(&part, if in_hold { part.open_in_hold(member, to).await } else { part.open(member, to).await }?)
            }
            files => {
                let kept = self.stay(id)?;
                let folder = kept.folder.clone();
                // A shard that has been aborted takes no commands, and its files are complete. Nor does a fenced one.
                match files {
                    Target::Departure => {}
                    Target::Warps | Target::Core { .. } | Target::Files { .. } | Target::Recording => {
                        _ = part.command(Command::Status).await
                    }
                    _ => part.write_out().await?,
                }
                let bytes = match files {
                    Target::Logs(query) => {
                        let members = query.members_in(&folder, lineage.members.iter().cloned());
                        match query.follow {
                            true => follow_log(part, &folder, members, &query)?,
                            false => in_turns(pipe(move || query.log(&folder, members))),
                        }
                    }
                    Target::Warps => in_turns(warps(&folder)),
                    Target::Core { member, pid } => extract(&part, team, member, Extract::Core { pid }).await?,
                    Target::Files { member, path } => extract(&part, team, member, Extract::Files { path }).await?,
                    Target::Recording => match part.command(Command::SaveRecording).await {
                        Ok(_) | Err(Error::Ended) => recording(folder),
                        Err(error) => return Err(error.into()),
                    },
                    Target::Saved { lease, lease_ms } => self.saved(id, team, lease, lease_ms).await?,
                    Target::Departure => self.departure(id)?,
                    _ => in_turns(output(folder, KeepPasses::All)),
                };
                let frames =
                    in_pieces(bytes).map(|bytes| bytes.map_or_else(|error| Frame::Failed(error.into()), Frame::Output));
                let end = stream::once(async move {
                    drop(kept);
                    Frame::Exit(0)
                });
                (None, frames.chain(end).boxed())
            }
        };
        let takeover = self.takeover();
        let mut socket = self.client.socket(&["link", "streams", &stream.to_string()], &[]).await?;
        tokio::spawn(takeover.run_until_cancelled_owned(async move {
            let serve = async {
                if !awaits_caller
                    || unless_silent(&mut socket, "the controller").await.is_ok_and(|first| first.is_ping())
                {
                    carry(socket, input, awaited.until_cut(frames), hung_up).await;
                }
            };
            tokio::select! { () = serve => {}, () = awaited.overdue() => {} }
            drop(admitted);
        }));
        Ok(())
    }
}

/// Returns when the controller has gone. Closing the socket first could reset what is still on its way.
async fn carry(
    socket: Socket,
    opening: Option<Opening>,
    frames: BoxStream<'static, Frame>,
    input_ended: CancellationToken,
) {
    let ((mut sink, mut messages), holds, mut input) = (socket.split(), opening.is_some(), None);
    let message =
        |frame: Option<Frame>| Ok(frame.map_or(Message::Ping(<_>::default()), |it| Message::Binary(it.encode())));
    // It is dropped before the input is, so that the member does not take a cut for the end of its input.
    let mut frames = pin!(with_beats(frames).map(message));
    let receive = async {
        if let Some(opening) = opening {
            input = opening.await.ok();
        }
        let mut desert = input.as_ref().map(ChannelInput::deserter);
        // A reader of files may take its time, and the controller says nothing meanwhile.
        loop {
            let message = match holds {
                true => unless_silent(&mut messages, "the controller").await.ok()?,
                false => messages.try_next().await.ok()??,
            };
            let Message::Binary(bytes) = message else { continue };
            match (Frame::decode(&bytes).ok()?, &mut input) {
                (Frame::Input(bytes), Some(input)) => drop(input.send(&bytes).await),
                (frame, _) => {
                    input = None;
                    input_ended.cancel();
                    desert.take_if(|_| frame == Frame::Deserted).into_iter().for_each(|desert| desert());
                }
            }
        }
    };
    tokio::select! {
        Err(_) = sink.send_all(&mut frames) => {}
        Option::<()>::None = receive => {}
    }
}

/// The shard may have warped on until it took the copy, and no warp may be seen before it is logged.
async fn extract(part: &Part, team: &Team, member: u16, what: Extract) -> Result<ByteStream> {
    let [copy] = crate::room::lend(team, [part.extract(member, what).await?])?;
    let _ = part.command(Command::Status).await;
    Ok(copy)
}

async fn is_running(part: &Part, member: u16) -> bool {
    let Ok(Answer::Status(status)) = part.command(Command::Status).await else { return false };
    status.members.iter().any(|known| known.index == member && known.state == MemberState::Running)
}

type Opening = oneshot::Receiver<ChannelInput>;
type Ends = (Option<Opening>, BoxStream<'static, Frame>);

fn channel(part: &Part, ends: (ChannelInput, ChannelOutput)) -> Ends {
    deferred(part.clone(), std::future::ready(Ok(ends)))
}

/// A channel that is opened when its first frame is asked for.
fn deferred(
    part: Part,
    open: impl Future<Output = Result<(ChannelInput, ChannelOutput), Error>> + Send + 'static,
) -> Ends {
    let (opened, opening) = oneshot::channel();
    let frames = open.map(move |ends| match ends {
        Ok((input, output)) => {
            let _ = opened.send(input);
            frames_of(Lingering::new(part, output))
        }
        Err(error) => stream::iter([Frame::Failed(error.into())]).boxed(),
    });
    (Some(opening), frames.flatten_stream().boxed())
}

fn frames_of(output: Lingering) -> BoxStream<'static, Frame> {
    let frames = stream::unfold(Some(output), async |output| {
        let mut output = output?;
        Some(match output.recv().await {
            ChannelEvent::Output { bytes, .. } if bytes.is_empty() => (Frame::OutputEnd, Some(output)),
            ChannelEvent::Output { stream: Stream::Stdout, bytes } => (Frame::Output(bytes.into()), Some(output)),
            ChannelEvent::Output { stream: Stream::Stderr, bytes } => (Frame::Errors(bytes.into()), Some(output)),
            ChannelEvent::Exited(code) => (Frame::Exited(code), Some(output)),
            ChannelEvent::Cut(why) => (Frame::Cut(why), Some(output)),
            ChannelEvent::Closed(Ok(code)) => (Frame::Exit(code), None),
            ChannelEvent::Closed(Err(why)) => (Frame::Failed(ErrorKind::Conflict.because(why)), None),
            ChannelEvent::File { .. } => (Frame::Failed(ErrorKind::Internal.because("the guest sent a file")), None),
        })
    });
    frames.boxed()
}

/// A shard's folder as a tar archive, without the warp log.
pub fn output(folder: PathBuf, kept: KeepPasses) -> ByteStream {
    pipe(move || output_pieces(folder, kept, true))
}

pub fn output_without_results(folder: PathBuf) -> ByteStream {
    pipe(move || output_pieces(folder, KeepPasses::All, false))
}

pub fn write_output(folder: &Path, kept: KeepPasses, mut into: impl Write) -> io::Result<()> {
    output_pieces(folder.to_owned(), kept, true)?.try_for_each(|piece| into.write_all(&piece?))
}

fn output_pieces(folder: PathBuf, kept: KeepPasses, has_results: bool) -> io::Result<Box<dyn Pieces>> {
    // A shard that could not start has none. Making it here could bring back one that has just been removed.
    if !folder.try_exists()? {
        return Ok(Box::new([Ok(upload::END.to_vec())].into_iter()));
    }
    let is_kept = move |name: &Path| match name.to_str() {
        Some("") => true,
        Some(WARPS_FOLDER | super::left::RECORD_FILE | crate::part::FAILURE_FILE) => false,
        Some(crate::part::RESULTS_FOLDER) if !has_results => false,
        _ if is_draft(name) => false,
        Some(recording::FOLDER | EPISODE_FILE) => kept == KeepPasses::All,
        _ => kept != KeepPasses::Report,
    };
    Ok(Box::new(upload::archive_of(folder, PathBuf::new(), is_kept)))
}

fn is_draft(name: &Path) -> bool {
    name.strip_prefix(recording::FOLDER).unwrap_or(name) == Path::new(recording::DRAFT_FILE)
}

fn recording(folder: PathBuf) -> ByteStream {
    let is_wanted = |name: &Path| name.iter().next().is_none_or(|top| top == recording::FOLDER || top == EPISODE_FILE);
    pipe(move || Ok(upload::archive_of(folder, PathBuf::new(), move |name| is_wanted(name) && !is_draft(name))))
}

pub fn warps(folder: &Path) -> ByteStream {
    let folder = folder.join(WARPS_FOLDER);
    pipe(move || {
        let warps = warp_log::read(&folder)?.warps.into_iter();
        Ok(warps.map(|warp| json_line(&WarpRecord { seq: warp.seq, from_ns: warp.from_ns, to_ns: warp.to_ns })))
    })
}

fn follow_log(part: Part, folder: &Path, members: Vec<String>, query: &LogQuery) -> io::Result<ByteStream> {
    let has_ended = Arc::new(AtomicBool::new(false));
    let may_grow = {
        let has_ended = has_ended.clone();
        move || !has_ended.load(Relaxed)
    };
    let log = Arc::new(Mutex::new(query.growing_log(folder, members, may_grow)?));
    let rounds = stream::unfold(true, move |is_first| {
        let (part, log, has_ended) = (part.clone(), log.clone(), has_ended.clone());
        async move {
            if has_ended.load(Relaxed) {
                return None;
            } else if !is_first {
                let _turn = FOLLOWERS.acquire().await;
                tokio::time::sleep(FOLLOW_GAP).await;
            }
            let is_gone = part.command(Command::Status).await.is_err();
            has_ended.store(is_gone || matches!(*part.state().borrow(), State::Ended(_)), Relaxed);
            Some((in_turns(pipe(move || Ok(std::iter::from_fn(move || log.lock().next())))), false))
        }
    });
    Ok(rounds.flatten().boxed())
}

#[cfg(test)]
mod tests {
    use super::*;

    use futures_util::TryStreamExt;

    #[tokio::test]
    async fn the_output_of_a_removed_part_is_empty_and_leaves_no_folder() {
        let work = tempfile::tempdir().unwrap();
        let bytes = output(work.path().join("part"), <_>::default()).try_collect::<Vec<_>>().await.unwrap().concat();
        assert!(!bytes.is_empty() && tar::Archive::new(&bytes[..]).entries().unwrap().next().is_none());
        assert!(!work.path().join("part").exists());
    }

    #[tokio::test]
    async fn a_chunk_that_is_too_long_for_a_frame_arrives_whole_in_several() {
        let whole = Vec::from_iter((0..2 * MOST_FRAME_BYTES + 1).map(|nth| (nth % 251) as u8));
        let pieces: Vec<_> = in_pieces(stream::iter([Ok(whole.clone().into())]).boxed()).try_collect().await.unwrap();
        assert!(pieces.iter().all(|piece| piece.len() <= MOST_FRAME_BYTES) && pieces.concat() == whole);
    }
}
