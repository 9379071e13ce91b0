//! Counts the requests and replies of a connection that speaks HTTP/1 or Redis's protocol.
//!
//! A server can look the same between two requests as in the middle of a reply. Only the protocol can tell, so with any other
//! a request is taken to be under way until the server has closed.

use crate::prelude::*;
use httparse::{EMPTY_HEADER, Header, Request, Response, Status};

const LONGEST_HEAD_BYTES: usize = 16 << 10;
const MOST_HEADERS: usize = 100;
const MOST_UNANSWERED: usize = 1 << 20;
/// Redis may answer these more than once.
const WATCHES: [&str; 9] = [
    "subscribe",
    "psubscribe",
    "ssubscribe",
    "unsubscribe",
    "punsubscribe",
    "sunsubscribe",
    "monitor",
    "sync",
    "psync",
];

/// What a direction's next line is.
#[derive(Clone, Copy, Default, PartialEq)]
enum Next {
    /// The first of a message, or more of an HTTP head.
    #[default]
    Start,
    ChunkSize,
    Trailer,
    /// The first of so many of Redis's values.
    Values(u64),
    /// The same, for a command's name and the length before it.
    NameLength(u64),
    Name(u64),
}

#[derive(Default)]
struct Direction {
    next: Next,
    /// What comes before that line.
    payload_bytes: u64,
    text: Vec<u8>,
}

#[derive(Clone, Copy, PartialEq)]
enum Asked {
    Http,
    HttpHead,
    Redis,
}

#[derive(Default)]
pub(super) struct Exchanges {
    /// The server's and the client's.
    directions: [Direction; 2],
    /// The requests whose replies have not begun.
    unanswered: VecDeque<Asked>,
    /// Until then the client may be waiting for a greeting.
    has_begun: bool,
    is_unknown: bool,
    /// The server has ended its output, and the client has sent nothing since.
    has_ended: bool,
}

impl Exchanges {
    /// Whether every request is known to have had all the reply that it will get.
    pub fn are_complete(&self) -> bool {
        self.has_ended || self.are_answered() == Some(true)
    }

    /// Whether every request has had its whole reply, if the protocol says.
    fn are_answered(&self) -> Option<bool> {
        let rests = |it: &Direction| it.next == Next::Start && it.payload_bytes == 0 && it.text.is_empty();
        (self.has_begun && !self.is_unknown).then(|| self.unanswered.is_empty() && self.directions.iter().all(rests))
    }

    /// With no bytes, that side has ended its output.
    pub fn note(&mut self, is_callers: bool, bytes: &[u8]) {
        if bytes.is_empty() || !self.is_unknown && self.follow(is_callers, bytes).is_none() {
            *self = Self { is_unknown: true, ..Self::default() };
        }
        (self.has_begun, self.has_ended) = (true, !is_callers && bytes.is_empty());
    }

    fn follow(&mut self, is_callers: bool, mut bytes: &[u8]) -> Option<()> {
        let (direction, unanswered) = (&mut self.directions[usize::from(is_callers)], &mut self.unanswered);
        loop {
            let passed = direction.payload_bytes.min(bytes.len() as u64);
            direction.payload_bytes -= passed;
            let Some(line) = bytes[passed as usize..].split_inclusive(|byte| *byte == b'\n').next() else {
                return Some(());
            };
            bytes = &bytes[passed as usize + line.len()..];
            direction.text.extend(line);
            let is_unasked = !is_callers && direction.next == Next::Start && unanswered.is_empty();
            if is_unasked || direction.text.len() > LONGEST_HEAD_BYTES || unanswered.len() > MOST_UNANSWERED {
                return None;
            }
            if line.ends_with(b"\n") {
                let read = match direction.next {
                    Next::Start if is_callers => begin_request(&direction.text, unanswered)?,
                    Next::Start => begin_reply(&direction.text, unanswered)?,
                    next => Status::Complete(go_on(next, &direction.text)?),
                };
                if let Status::Complete(rest) = read {
                    (direction.payload_bytes, direction.next) = rest;
                    direction.text.clear();
                }
            }
        }
    }
}

/// A payload's length, and what follows that.
type Rest = (u64, Next);

fn begin_request(text: &[u8], unanswered: &mut VecDeque<Asked>) -> Option<Status<Rest>> {
    if let [b'*', count @ ..] = text {
        unanswered.push_back(Asked::Redis);
        return Some(Status::Complete((0, Next::NameLength(number(count).filter(|count| *count > 0)?))));
    }
    let mut headers = vec![EMPTY_HEADER; MOST_HEADERS];
    let mut request = Request::new(&mut headers);
    if request.parse(text).ok()?.is_partial() {
        return Some(Status::Partial);
    }
    let method = request.method.filter(|method| *method != "CONNECT")?;
    unanswered.push_back(if method == "HEAD" { Asked::HttpHead } else { Asked::Http });
    body(request.headers, Some(0)).map(Status::Complete)
}

fn begin_reply(text: &[u8], unanswered: &mut VecDeque<Asked>) -> Option<Status<Rest>> {
    if unanswered.pop_front_if(|asked| *asked == Asked::Redis).is_some() {
        return go_on(Next::Values(1), text).map(Status::Complete);
    }
    let mut headers = vec![EMPTY_HEADER; MOST_HEADERS];
    let mut reply = Response::new(&mut headers);
    if reply.parse(text).ok()?.is_partial() {
        return Some(Status::Partial);
    }
    // After a 101 it is another protocol, and the other codes below 200 only precede the answer.
    let code = reply.code.filter(|code| *code != 101)?;
    let is_bare = code < 200 || unanswered.pop_front() == Some(Asked::HttpHead) || matches!(code, 204 | 304);
    if is_bare { Some((0, Next::Start)) } else { body(reply.headers, None) }.map(Status::Complete)
}

fn body(headers: &[Header], usual_bytes: Option<u64>) -> Option<Rest> {
    let value = |name: &str| headers.iter().find(|it| it.name.eq_ignore_ascii_case(name)).map(|it| it.value);
    match value("transfer-encoding") {
        Some(coding) => coding.eq_ignore_ascii_case(b"chunked").then_some((0, Next::ChunkSize)),
        None => Some((value("content-length").map_or(usual_bytes, number)?, Next::Start)),
    }
}

/// Reads a line in the middle of a message.
fn go_on(next: Next, line: &[u8]) -> Option<Rest> {
    let values = |count| if count == 0 { Next::Start } else { Next::Values(count) };
    let with_line_end = |bytes: u64| bytes.checked_add(2);
    Some(match (next, line.strip_suffix(b"\r\n")?) {
        (Next::ChunkSize, _) => match httparse::parse_chunk_size(line).ok()? {
            Status::Complete((_, 0)) => (0, Next::Trailer),
            Status::Complete((_, bytes)) => (with_line_end(bytes)?, next),
            Status::Partial => return None,
        },
        (Next::Trailer, []) => (0, Next::Start),
        (Next::Trailer, _) => (0, next),
        (Next::NameLength(left), [b'$', ..]) => (0, Next::Name(left)),
        (Next::Name(_), name) if WATCHES.iter().any(|it| name.eq_ignore_ascii_case(it.as_bytes())) => return None,
        (Next::Name(left), _)
        | (Next::Values(left), b"$-1" | b"*-1" | [b'+' | b'-' | b':' | b'_' | b'#' | b',' | b'(', ..]) => {
            (0, values(left - 1))
        }
        (Next::Values(left), [b'$' | b'!' | b'=', bytes @ ..]) => (with_line_end(number(bytes)?)?, values(left - 1)),
        (Next::Values(left), [kind @ (b'*' | b'~' | b'%'), count @ ..]) => {
            (0, values(number(count)?.checked_mul(if *kind == b'%' { 2 } else { 1 })?.checked_add(left - 1)?))
        }
        _ => return None,
    })
}

fn number(text: &[u8]) -> Option<u64> {
    str::from_utf8(text).ok()?.trim().parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    const GET: &str = "GET / HTTP/1.1\r\nHost: a\r\n\r\n";
    const PING: &str = "*1\r\n$4\r\nPING\r\n";

    fn after(requests: &str, replies: &str, piece_bytes: usize) -> Option<bool> {
        let mut exchanges = Exchanges::default();
        for (is_callers, text) in [(true, requests), (false, replies)] {
            text.as_bytes().chunks(piece_bytes).for_each(|piece| exchanges.note(is_callers, piece));
        }
        exchanges.are_answered()
    }

    #[test]
    fn only_the_last_byte_of_the_last_reply_completes_them() {
        for (request, reply) in [
            (GET, "HTTP/1.1 200 OK\r\ncontent-length: 5\r\n\r\na\r\n\r\n"),
            (GET, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n5;a=b\r\n0\r\n\r\n\r\n0\r\nA: b\r\n\r\n"),
            (GET, "HTTP/1.1 304 Not Modified\r\nContent-Length: 5\r\n\r\n"),
            ("HEAD / HTTP/1.1\r\n\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\n"),
            ("PUT / HTTP/1.1\r\nContent-Length: 2\r\n\r\n*1", "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 204 Done\r\n\r\n"),
            (PING, "+PONG\r\n"),
            ("*2\r\n$3\r\nGET\r\n$4\r\nsync\r\n", "$5\r\n+OK\r\n\r\n"),
            (PING, "*4\r\n$-1\r\n*0\r\n%1\r\n:1\r\n~1\r\n_\r\n$0\r\n\r\n"),
        ] {
            for (times, piece_bytes) in [(1, 1), (2, 7), (3, 1000)] {
                let (requests, replies) = (request.repeat(times), reply.repeat(times));
                for end in 0..=replies.len() {
                    let told = after(&requests, &replies[..end], piece_bytes);
                    assert_eq!(told, Some(end == replies.len()), "{:?}", &replies[..end]);
                }
            }
        }
    }

    #[test]
    fn other_protocols_and_replies_with_no_end_say_nothing() {
        for (request, reply) in [
            ("request", "half"),
            ("", ""),
            ("", "220 Hello\r\n"),
            ("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", ""),
            (GET, "HTTP/1.1 101 Switching Protocols\r\n\r\n"),
            (GET, "HTTP/1.0 200 OK\r\n\r\n"),
            ("CONNECT a:1 HTTP/1.1\r\n\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n"),
            ("*1\r\n$7\r\nMONITOR\r\n", "+OK\r\n"),
            ("*1\r\n$11\r\nUNSUBSCRIBE\r\n", ":1\r\n"),
            (PING, "+PONG\r\n+PONG\r\n"),
            (PING, "%18446744073709551615\r\n"),
        ] {
            assert_eq!(after(request, reply, 3), None, "{request:?} {reply:?}");
        }
    }

    #[test]
    fn any_protocol_is_complete_once_the_server_has_closed_but_not_once_the_caller_has() {
        let mut exchanges = Exchanges::default();
        let steps = [(true, "request"), (true, ""), (false, "half"), (false, ""), (true, "more")];
        let told = steps.map(|(is_callers, text)| {
            exchanges.note(is_callers, text.as_bytes());
            exchanges.are_complete()
        });
        assert_eq!(told, [false, false, false, true, false]);
    }
}
