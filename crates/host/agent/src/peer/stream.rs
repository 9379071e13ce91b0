//! One non-blocking stream of frames, plain or inside TLS.

use super::{
    dialling::{self, Dialling},
    frame::{self, Frame},
};
use rustix::event::{PollFd, PollFlags};
use std::{
    io::{self, ErrorKind, Read, Write},
    net::{SocketAddr, TcpStream},
    time::Duration,
};

/// The most that one call to [`Stream::fill`] reads, so that a fast peer cannot keep the thread to itself.
const FILL_BYTES: usize = 1 << 20;
const READ_BYTES: usize = 16 << 10;

pub struct Stream {
    socket: TcpStream,
    dialling: Option<Dialling>,
    tls: Option<Box<rustls::Connection>>,
    /// What has been read is `input[taken..filled]`.
    input: Vec<u8>,
    taken: usize,
    filled: usize,
    /// The socket would not take all that there was to send.
    blocked: bool,
}

pub trait Duplex: Read + Write {}

impl<T: Read + Write> Duplex for T {}

/// Turns "try again" into `None`.
fn ready<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => Ok(None),
        result => result.map(Some),
    }
}

impl Stream {
    fn new(socket: TcpStream, dialling: Option<Dialling>, tls: Option<rustls::Connection>) -> Self {
        Self { socket, dialling, tls: tls.map(Box::new), input: Vec::new(), taken: 0, filled: 0, blocked: false }
    }

    pub fn accepted(socket: TcpStream, tls: Option<rustls::Connection>) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        dialling::set_options(&socket)?;
        Ok(Self::new(socket, None, tls))
    }

    /// Starts to connect. A failure that outlasts `patience` shows in a later read or write.
    pub fn dial(address: SocketAddr, patience: Duration, tls: Option<rustls::Connection>) -> io::Result<Self> {
        let (dialling, socket) = Dialling::start(address, patience)?;
        Ok(Self::new(socket, Some(dialling), tls))
    }

    pub fn set_longest_cut(&self, longest_cut: Duration) -> io::Result<()> {
        let most_ms = longest_cut.as_millis().min(i32::MAX as u128) as u32;
        Ok(rustix::net::sockopt::set_tcp_user_timeout(&self.socket, most_ms)?)
    }

    fn is_connected(&mut self) -> io::Result<bool> {
        if let Some(dialling) = &mut self.dialling
            && dialling.advance(&mut self.socket)?
        {
            self.dialling = None;
        }
        Ok(self.dialling.is_none())
    }

    /// The connection itself, for bytes that are not frames. Each call on it then waits, for at most this long.
    pub fn into_blocking(self, patience: Duration) -> io::Result<Box<dyn Duplex>> {
        self.socket.set_nonblocking(false)?;
        self.socket.set_read_timeout(Some(patience))?;
        self.socket.set_write_timeout(Some(patience))?;
        Ok(match self.tls.map(|tls| *tls) {
            None => Box::new(self.socket),
            Some(rustls::Connection::Client(tls)) => Box::new(rustls::StreamOwned::new(tls, self.socket)),
            Some(rustls::Connection::Server(tls)) => Box::new(rustls::StreamOwned::new(tls, self.socket)),
        })
    }

    pub fn is_blocked(&self) -> bool {
        self.blocked
    }

    pub fn poll_fd(&self) -> PollFd<'_> {
        if let Some(dialling) = &self.dialling {
            return dialling.poll_fd(&self.socket);
        }
        PollFd::new(&self.socket, if self.blocked { PollFlags::IN | PollFlags::OUT } else { PollFlags::IN })
    }

    /// Sends what the socket takes of `bytes`, after anything that TLS has waiting. Returns how many it took.
    pub fn send(&mut self, bytes: &[u8]) -> io::Result<usize> {
        // A failed stream has nothing to wait for.
        self.blocked = false;
        if !self.is_connected()? {
            self.blocked = true;
            return Ok(0);
        }
        let Some(tls) = &mut self.tls else {
            let sent = if bytes.is_empty() { 0 } else { ready(self.socket.write(bytes))?.unwrap_or(0) };
            self.blocked = sent < bytes.len();
            return Ok(sent);
        };
        let mut sent = 0;
        loop {
            sent += tls.writer().write(&bytes[sent..])?;
            if !tls.wants_write() {
                return Ok(sent);
            }
            if ready(tls.write_tls(&mut self.socket))?.is_none() {
                self.blocked = true;
                return Ok(sent);
            }
        }
    }

    /// Reads what has arrived. Frames that came before an error or the end can still be taken.
    pub fn fill(&mut self) -> io::Result<()> {
        if !self.is_connected()? {
            return Ok(());
        }
        if self.taken > 0 {
            self.input.copy_within(self.taken..self.filled, 0);
            self.filled -= std::mem::take(&mut self.taken);
        }
        let most = self.filled + FILL_BYTES;
        while self.filled < most && self.read_once()? {}
        Ok(())
    }

    /// Returns whether more may be waiting.
    fn read_once(&mut self) -> io::Result<bool> {
        let ended = || io::Error::new(ErrorKind::UnexpectedEof, "it closed the connection");
        let (len, more) = if let Some(tls) = &mut self.tls {
            let Some(read) = ready(tls.read_tls(&mut self.socket))? else { return Ok(false) };
            if read == 0 {
                return Err(ended());
            }
            let len = tls.process_new_packets().map_err(io::Error::other)?.plaintext_bytes_to_read();
            tls.reader().read_exact(room(&mut self.input, self.filled, len))?;
            (len, true)
        } else {
            match ready(self.socket.read(room(&mut self.input, self.filled, READ_BYTES)))? {
                None => return Ok(false),
                Some(0) => return Err(ended()),
                Some(len) => (len, len == READ_BYTES),
            }
        };
        self.filled += len;
        Ok(more)
    }

    pub fn next_frame(&mut self, max_bytes: usize) -> io::Result<Option<Frame>> {
        let Some((frame, len)) = frame::decode(&self.input[self.taken..self.filled], max_bytes)? else {
            return Ok(None);
        };
        self.taken += len;
        Ok(Some(frame))
    }
}

/// The `len` bytes at `start`, for which the buffer grows if need be.
fn room(buffer: &mut Vec<u8>, start: usize, len: usize) -> &mut [u8] {
    buffer.resize(buffer.len().max(start + len), 0);
    &mut buffer[start..start + len]
}
