//! Streams for outside callers: commands, ports, logs, the warp log and a part's files.

use super::{Node, linger::Lingering};
use crate::{
    ChannelEvent, ChannelInput, ChannelOutput, ChannelTarget, Command, Error, Extract, Part, State, WARPS_FOLDER,
    warp_log,
};
use futures_util::{
    FutureExt, SinkExt, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use lockstep_api::{
    ByteStream, ClusterId, ErrorKind, KeepPasses, LogQuery, MemberState, Result, WarpRecord,
    link::{Answer, Target},
    pipe::{pipe, write_json_line},
    socket::{Frame, Message, Socket, unless_silent, with_beats},
    upload,
};
use lockstep_record::{
    output::{Lines, Stream},
    recording::{self, EPISODE_FILE},
};
use std::{
    io::{self, Write},
    path::{Path, PathBuf},
    pin::pin,
    time::Duration,
};
use tokio::sync::oneshot;

/// How often a log that is being followed is brought up to date. Parts buffer their output, and each flush costs one
/// of the warp log too.
const FOLLOW_GAP: Duration = Duration::from_millis(20);

impl Node {
    /// Opens the target, so that a refusal reaches the caller, and then the WebSocket that carries it.
    pub(super) async fn open(&self, id: ClusterId, stream: u64, target: Target) -> Result<()> {
        let ((part, lineage), folder) = (self.part(id)?, self.folder(id));
        // The controller takes up a followed log again after a move.
        let is_awaited = !matches!(target, Target::Logs(LogQuery { follow: true, .. }) | Target::Departure);
        let awaited = self.state.lock().parts.get(&id).filter(|_| is_awaited).map(|held| held.streams.token());
        let mut awaits_caller = false;
        let (input, frames) = match target {
            Target::Exec { member, command } if is_running(&part, member).await => {
                awaits_caller = true;
                deferred(part.clone(), async move { part.open(member, ChannelTarget::Exec { command }).await })
            }
            // This is likely to be refused, which the caller is to hear as the answer to its request.
            Target::Exec { member, command } => {
                channel(&part, part.open(member, ChannelTarget::Exec { command }).await?)
            }
            Target::Port { member, port, in_hold } => {
                let to = ChannelTarget::Connect { port };
                channel(&part, if in_hold { part.open_in_hold(member, to).await } else { part.open(member, to).await }?)
            }
            files => {
                let kept = self.keep_files(id)?;
                // A part that has been aborted takes no commands, and its files are complete. Nor does a fenced one.
                if !matches!(files, Target::Departure) {
                    let _ = part.command(Command::Status).await;
                }
                let bytes = match files {
                    Target::Logs(query) => {
                        let members = query.members_in(&folder, lineage.members.iter().cloned());
                        match query.follow {
                            true => follow_log(part, &folder, members, query)?,
                            false => pipe(move |into| query.write_log(&folder, &members, into)),
                        }
                    }
                    Target::Warps => warps(&folder),
                    Target::Core { member, pid } => extract(&part, member, Extract::Core { pid }).await?,
                    Target::Files { member, path } => extract(&part, member, Extract::Files { path }).await?,
                    Target::Recording => match part.command(Command::SaveRecording).await {
                        Ok(_) | Err(Error::Ended) => recording(folder),
                        Err(error) => return Err(error.into()),
                    },
                    Target::Saved { lease, lease_ms } => self.saved(id, lease, lease_ms).await?,
                    Target::Departure => self.departure(id).await?,
                    _ => output(folder, KeepPasses::All),
                };
                let frames = bytes.map(|bytes| bytes.map_or_else(|error| Frame::Failed(error.into()), Frame::Output));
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
            if !awaits_caller || unless_silent(&mut socket, "the controller").await.is_ok_and(|first| first.is_ping()) {
                carry(socket, input, frames).await;
            }
            drop(awaited);
        }));
        Ok(())
    }
}

/// Returns when the controller has gone. Closing the socket first could reset what is still on its way.
async fn carry(socket: Socket, opening: Option<Opening>, frames: BoxStream<'static, Frame>) {
    let ((mut sink, mut messages), holds, mut input) = (socket.split(), opening.is_some(), None);
    let message =
        |frame: Option<Frame>| Ok(frame.map_or(Message::Ping(<_>::default()), |it| Message::Binary(it.encode())));
    // It is dropped before the input is, so that the member does not take a cut for the end of its input.
    let mut frames = pin!(with_beats(frames).map(message));
    let receive = async {
        if let Some(opening) = opening {
            input = opening.await.ok();
        }
        // A reader of files may take its time, and the controller says nothing meanwhile.
        loop {
            let message = match holds {
                true => unless_silent(&mut messages, "the controller").await.ok()?,
                false => messages.try_next().await.ok()??,
            };
            let Message::Binary(bytes) = message else { continue };
            match (Frame::decode(&bytes).ok()?, &mut input) {
                (Frame::Input(bytes), Some(input)) => drop(input.send(&bytes).await),
                _ => input = None,
            }
        }
    };
    tokio::select! {
        Err(_) = sink.send_all(&mut frames) => {}
        Option::<()>::None = receive => {}
    }
}

/// The part may have warped on until it took the copy, and no warp may be seen before it is logged.
async fn extract(part: &Part, member: u16, what: Extract) -> Result<ByteStream> {
    let copy = part.extract(member, what).await?;
    let _ = part.command(Command::Status).await;
    Ok(upload::body_of(copy))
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

/// A part's folder as a tar archive, without the warp log.
pub fn output(folder: PathBuf, kept: KeepPasses) -> ByteStream {
    pipe(move |into| write_output(&folder, kept, into))
}

pub fn write_output(folder: &Path, kept: KeepPasses, into: impl Write) -> io::Result<()> {
    // A part that could not start has none. Making it here could bring back one that has just been removed.
    if !folder.try_exists()? {
        return tar::Builder::new(into).finish();
    }
    let is_kept = |name: &Path| match name.to_str() {
        Some("") => true,
        Some(WARPS_FOLDER) => false,
        Some(recording::FOLDER | EPISODE_FILE) => kept == KeepPasses::All,
        _ => kept != KeepPasses::Report,
    };
    upload::write_tree(folder, Path::new(""), is_kept, into)
}

fn recording(folder: PathBuf) -> ByteStream {
    let is_wanted = |name: &Path| name.iter().next().is_none_or(|top| top == recording::FOLDER || top == EPISODE_FILE);
    pipe(move |into| upload::write_tree(&folder, Path::new(""), is_wanted, into))
}

pub fn warps(folder: &Path) -> ByteStream {
    let folder = folder.join(WARPS_FOLDER);
    pipe(move |into| {
        let mut warps = warp_log::read(&folder)?.warps.into_iter();
        warps.try_for_each(|warp| {
            write_json_line(into, &WarpRecord { seq: warp.seq, from_ns: warp.from_ns, to_ns: warp.to_ns })
        })
    })
}

fn follow_log(part: Part, folder: &Path, members: Vec<String>, query: LogQuery) -> io::Result<ByteStream> {
    let mut logs = query.open(folder, &members)?;
    let runtime = tokio::runtime::Handle::current();
    Ok(pipe(move |into| {
        while !into.get_ref().is_closed() {
            if runtime.block_on(part.command(Command::Status)).is_err()
                || matches!(*part.state().borrow(), State::Ended(_))
            {
                return query.write_lines(&members, logs, into);
            }
            query.write_lines(&members, logs.iter_mut().map(Lines::finished).collect(), into)?;
            into.flush()?;
            std::thread::sleep(FOLLOW_GAP);
        }
        Ok(())
    }))
}

#[cfg(test)]
mod tests {
    use futures_util::TryStreamExt;

    #[tokio::test]
    async fn the_output_of_a_removed_part_is_empty_and_leaves_no_folder() {
        let work = tempfile::tempdir().unwrap();
        let bytes =
            super::output(work.path().join("part"), <_>::default()).try_collect::<Vec<_>>().await.unwrap().concat();
        assert!(!bytes.is_empty() && tar::Archive::new(&bytes[..]).entries().unwrap().next().is_none());
        assert!(!work.path().join("part").exists());
    }
}
