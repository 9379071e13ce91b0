//! The WebSocket that carries a command's input and output, or a forwarded connection.
//!
//! Every message is binary, and its first byte says what the rest is. Data may wait for ever, so life is judged apart
//! from it: a node that has nothing to say pings. A peer that has closed its socket answers that with a reset, which
//! shows even while its last words are still unread. A peer that has stalled shows by its silence.

use crate::{Error, ErrorKind, Result, link::HEARTBEAT};
use bytes::Bytes;
use futures_util::{Sink, SinkExt, Stream, StreamExt, future, stream};
use std::pin::Pin;
use tokio::time::timeout;
use tokio_tungstenite::WebSocketStream;

pub use tokio_tungstenite::tungstenite::Message;

/// A node that is silent for this many heartbeats is dead. They are counted, so that a reader that was itself stalled
/// blames nobody.
const MOST_MISSED_BEATS: u32 = 10;

/// An open WebSocket to a controller.
pub type Socket = WebSocketStream<reqwest::Upgraded>;
pub type FrameSink = Pin<Box<dyn Sink<Frame, Error = Error> + Send>>;
pub type FrameStream = Pin<Box<dyn Stream<Item = Result<Frame>> + Send>>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Frame {
    /// 0, from the client: a command's input, or bytes for a port.
    Input(Bytes),
    /// 1: a command's standard output, or bytes from a port.
    Output(Bytes),
    /// 2: a command's standard error.
    Errors(Bytes),
    /// 3, from the client: no more input will come.
    InputEnd,
    /// 3 and then 1, from the client: nor will anybody read a port's bytes. An earlier release takes it for another 3.
    Deserted,
    /// 4, last: a command's exit code in JSON, or 0 when a port's connection has closed.
    Exit(i32),
    /// 5, last: an [`Error`] in JSON.
    Failed(Error),
    /// 6: no more will come from a port, which may still take input. Only a client that asks for it gets it.
    OutputEnd,
    /// 7: a command has exited with this code in JSON, and its output may go on. Only a client that asks for it gets it.
    Exited(i32),
    /// 8: that output is cut off, for this reason in UTF-8. It is for the same clients.
    Cut(String),
}

impl Frame {
    pub fn encode(&self) -> Bytes {
        let tagged = |tag: u8, rest: &[u8]| Bytes::from([&[tag], rest].concat());
        match self {
            Self::Input(bytes) => tagged(0, bytes),
            Self::Output(bytes) => tagged(1, bytes),
            Self::Errors(bytes) => tagged(2, bytes),
            Self::InputEnd => tagged(3, &[]),
            Self::Deserted => tagged(3, &[1]),
            Self::Exit(code) => tagged(4, code.to_string().as_bytes()),
            Self::Failed(error) => tagged(5, &serde_json::to_vec(error).expect("an error is plain data")),
            Self::OutputEnd => tagged(6, &[]),
            Self::Exited(code) => tagged(7, code.to_string().as_bytes()),
            Self::Cut(why) => tagged(8, why.as_bytes()),
        }
    }

    pub fn decode(message: &Bytes) -> Result<Self> {
        Ok(match message.first() {
            Some(0) => Self::Input(message.slice(1..)),
            Some(1) => Self::Output(message.slice(1..)),
            Some(2) => Self::Errors(message.slice(1..)),
            Some(3) if message[1..] == [1] => Self::Deserted,
            Some(3) => Self::InputEnd,
            Some(4) => Self::Exit(serde_json::from_slice(&message[1..])?),
            Some(5) => Self::Failed(serde_json::from_slice(&message[1..])?),
            Some(6) => Self::OutputEnd,
            Some(7) => Self::Exited(serde_json::from_slice(&message[1..])?),
            Some(8) => Self::Cut(String::from_utf8_lossy(&message[1..]).into_owned()),
            _ => return Err(ErrorKind::BadInput.because("a message must start with a byte from 0 to 8")),
        })
    }

    pub fn is_last(&self) -> bool {
        matches!(self, Self::Exit(_) | Self::Failed(_))
    }
}

/// Tells a person of a [`Frame::Cut`].
pub fn cut_notice(why: &str) -> String {
    format!("lockstep: the command has exited, and any more of its output is cut off: {why}")
}

/// Speaks [`Frame`]s on a socket. A stream that ends with no `Exit` or `Failed` was cut off.
pub fn frames(socket: Socket) -> (FrameSink, FrameStream) {
    let (sink, stream) = socket.split();
    let sink = sink.sink_map_err(broken).with(|frame: Frame| future::ok(Message::Binary(frame.encode())));
    let stream = stream.filter_map(|message| {
        future::ready(match message {
            Ok(Message::Binary(bytes)) => Some(Frame::decode(&bytes)),
            Ok(_) => None,
            Err(error) => Some(Err(broken(error))),
        })
    });
    (Box::pin(sink), Box::pin(stream))
}

/// The same items, with a `None` for each heartbeat that passes without one.
pub fn with_beats<T>(items: impl Stream<Item = T> + Unpin) -> impl Stream<Item = Option<T>> {
    stream::unfold(items, async |mut items| match timeout(HEARTBEAT, items.next()).await {
        Ok(item) => item.map(|item| (Some(item), items)),
        Err(_) => Some((None, items)),
    })
}

/// The next message from a node that pings. Only the time that is spent waiting here counts as its silence.
pub async fn unless_silent<T, E: std::fmt::Display>(
    messages: &mut (impl Stream<Item = Result<T, E>> + Unpin),
    node: &str,
) -> Result<T> {
    for _ in 0..MOST_MISSED_BEATS {
        if let Ok(message) = timeout(HEARTBEAT, messages.next()).await {
            return message.ok_or_else(|| broken(format!("{node} has gone")))?.map_err(broken);
        }
    }
    Err(broken(format!("{node} has been unreachable for {:?}", HEARTBEAT * MOST_MISSED_BEATS)))
}

pub fn broken(error: impl std::fmt::Display) -> Error {
    ErrorKind::Unavailable.because(format!("the connection to the farm broke: {error}"))
}
