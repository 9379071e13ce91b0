//! `lockstep exec`, and the relay between local streams and a channel into a member.

use super::Target;
use crate::{
    exit::{Exit, Result},
    interrupt::Interrupt,
    print::Printer,
};
use futures_util::{SinkExt, StreamExt, TryStreamExt};
use lockstep_api::ClusterId;
use lockstep_api::{
    ErrorKind,
    socket::{Frame, FrameSink, FrameStream, cut_notice},
};
use lockstep_client::Client;
use tokio::io::{self, AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio_util::io::ReaderStream;

#[derive(clap::Args)]
pub struct Exec {
    #[command(flatten)]
    target: Target,
    /// The member's name
    #[arg(help_heading = None)]
    member: String,
    /// The program and its arguments. Its input, output and exit code are passed on
    #[arg(required = true, trailing_var_arg = true, help_heading = None)]
    command: Vec<String>,
}

impl Exec {
    pub async fn run(self, printer: Printer) -> Result<Exit> {
        let client = self.target.client()?;
        Interrupt::catch()?.or(run_in_member(&client, self.target.id, &self.member, &self.command, printer)).await
    }
}

/// Passes on the command's input, output and exit code.
pub async fn run_in_member(
    client: &Client,
    id: ClusterId,
    member: &str,
    command: &[String],
    printer: Printer,
) -> Result<Exit> {
    let channel = client.exec(id, member, command).await?;
    if !printer.json {
        let Ending { exit, cut } = relay(channel, io::stdin(), io::stdout(), io::stderr()).await?;
        if let Some(notice) = cut {
            write_now(&mut io::stderr(), (notice + "\n").as_bytes()).await?;
        }
        return Ok(exit);
    }
    let (mut stdout, mut stderr) = (Vec::new(), Vec::new());
    let Ending { exit, cut } = relay(channel, io::stdin(), &mut stdout, &mut stderr).await?;
    let [stdout, stderr] = [&stdout, &stderr].map(|bytes| String::from_utf8_lossy(bytes));
    let ran = serde_json::json!({ "exit_code": exit.0, "stdout": stdout, "stderr": stderr, "cut": cut });
    printer.value(&ran, String::new)?;
    Ok(exit)
}

pub struct Ending {
    exit: Exit,
    /// Says why, if a command's output had not ended.
    cut: Option<String>,
}

/// Copies both ways until the channel closes.
async fn relay(
    channel: (FrameSink, FrameStream),
    input: impl AsyncRead + Unpin,
    output: impl AsyncWrite + Unpin,
    errors: impl AsyncWrite + Unpin,
) -> Result<Ending> {
    relay_for(std::future::pending(), channel, input, output, errors).await
}

/// The same for a client that may go once its input has ended.
pub async fn relay_for(
    gone: impl Future<Output = ()>,
    (mut sink, mut frames): (FrameSink, FrameStream),
    input: impl AsyncRead + Unpin,
    mut output: impl AsyncWrite + Unpin,
    mut errors: impl AsyncWrite + Unpin,
) -> Result<Ending> {
    let send = async {
        let mut input = ReaderStream::with_capacity(input, 32 << 10);
        while let Some(bytes) = input.next().await.transpose()? {
            // The member may stop reading at any time. What it said is still to come on the other half.
            if sink.send(Frame::Input(bytes)).await.is_err() {
                return std::future::pending().await;
            }
        }
        if sink.send(Frame::InputEnd).await.is_ok() {
            gone.await;
            sink.send(Frame::Deserted).await.ok();
        }
        std::future::pending().await
    };
    let receive = async {
        let mut cut = None;
        while let Some(frame) = frames.try_next().await? {
            match frame {
                Frame::Output(bytes) => write_now(&mut output, &bytes).await?,
                Frame::Errors(bytes) => write_now(&mut errors, &bytes).await?,
                Frame::OutputEnd => output.shutdown().await?,
                Frame::Cut(why) => cut = Some(cut_notice(&why)),
                Frame::Exit(code) => return Ok(Ending { exit: Exit(code as u8), cut }),
                Frame::Failed(error) => return Err(error.into()),
                Frame::Input(_) | Frame::InputEnd | Frame::Deserted | Frame::Exited(_) => {}
            }
        }
        Err(ErrorKind::Unavailable.because("the connection to the farm was lost").into())
    };
    tokio::select! {
        result = send => result,
        result = receive => result,
    }
}

async fn write_now(to: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
    to.write_all(bytes).await?;
    to.flush().await
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::{sink, stream};

    #[tokio::test]
    async fn nothing_is_sent_after_a_failure_and_the_output_has_the_last_word() {
        let (failed, failure) = tokio::sync::oneshot::channel();
        // Like the real one, this sink panics if it is used after its error.
        let sink = sink::unfold(Some(failed), async |failed: Option<tokio::sync::oneshot::Sender<()>>, _| {
            failed.map(|failed| failed.send(()));
            Err(ErrorKind::Unavailable.because("it broke"))
        });
        let frames = stream::once(async { failure.await.map(|()| Frame::Exit(7)).map_err(|_| unreachable!()) });
        let exit = relay((Box::pin(sink), Box::pin(frames)), io::repeat(0), io::sink(), io::sink()).await;
        assert_eq!(exit.unwrap().exit, Exit(7));
    }
}
