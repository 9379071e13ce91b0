//! The limits that a member's memory puts on its sockets and tracked connections.

use crate::support::Scratch;

/// Runs Python in a member of 64 MiB, and gives what it prints.
fn in_small_member(program: &str) -> String {
    let episode = "seed = 1\nlimit = '1h'\ncomputing = 'free'\n[[member]]\nname = 'm'\nverdict = true\nmemory = '64MiB'
        command = ['python3', '/program.py']\nfiles.'/program.py' = 'program.py'";
    let scratch = Scratch::new();
    scratch.write("program.py", program).run(episode, &[]).exits(0);
    scratch.stdout("episode", "m")
}

/// Nobody reads until every sender waits, and in the end all must arrive.
const STALLED_READERS: &str = r#"
import select, socket
server, block, EACH = socket.create_server(("127.0.0.1", 0)), bytes(1 << 16), 6 << 20
pairs = [(socket.create_connection(server.getsockname()), server.accept()[0]) for _ in range(150)]
unsent, unread = ({pair[end]: EACH for pair in pairs} for end in (0, 1))
def step(readers, timeout):
    readable, writable, _ = select.select(readers, [it for it in unsent if unsent[it]], [], timeout)
    for sender in writable:
        try: unsent[sender] -= sender.send(block[:unsent[sender]], socket.MSG_DONTWAIT)
        except BlockingIOError: pass
    for reader in readable:
        unread[reader] -= len(reader.recv(1 << 16))
    return readable or writable
while step([], 5): pass
print(150 * EACH - sum(unsent.values()) >> 20)
for sender, reader in pairs:
    spared = max(0, unsent[sender] - 200_000)
    unsent[sender] -= spared; unread[reader] -= spared
while any(unread.values()):
    assert step(list(unread), 600)
"#;

#[test]
fn stalled_readers_make_tcp_senders_wait_and_kill_nobody() {
    let held_mebibytes: u32 = in_small_member(STALLED_READERS).trim().parse().unwrap();
    assert!((6..=13).contains(&held_mebibytes), "{held_mebibytes}");
}

#[test]
fn tcp_mem_sets_what_stalled_readers_hold() {
    let lowered =
        format!("with open('/proc/sys/net/ipv4/tcp_mem', 'w') as pages: pages.write('256 384 512'){STALLED_READERS}");
    let held_mebibytes: u32 = in_small_member(&lowered).trim().parse().unwrap();
    assert!((2..6).contains(&held_mebibytes), "{held_mebibytes}");
}

#[test]
fn unread_datagrams_are_dropped_and_kill_nobody() {
    let program = "import socket
held = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(400)]
for own in held:
    own.bind(('127.0.0.1', 0))
    for _ in range(20): own.sendto(bytes(10_000), own.getsockname())
print(all(own.recv(1, socket.MSG_DONTWAIT) for own in held))";
    assert_eq!(in_small_member(program), "True\n");
}

#[test]
fn a_small_member_tracks_few_connections() {
    assert_eq!(in_small_member("print(open('/proc/sys/net/netfilter/nf_conntrack_max').read(), end='')"), "1024\n");
}

/// Four tables' worth of each kind pass by a translated question that awaits its answer, or a half-closed connection.
const SHORT_CONNECTIONS: &str = r#"
import socket, subprocess
subprocess.run("iptables -t nat -A OUTPUT -d 127.9.9.9 -j DNAT --to 127.0.0.1".split(), check=True)
server = socket.create_server(("127.0.0.1", 80))
def connect(): return socket.create_connection(("127.9.9.9", 80), 0.5), server.accept()[0]
asker, answerer = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
answerer.bind(("127.0.0.1", 53)); asker.connect(("127.9.9.9", 53)); asker.settimeout(0.5); asker.send(b"?")
reader, writer = connect()
reader.shutdown(socket.SHUT_WR)
for _ in range(4096):
    for end in connect(): end.close()
answerer.sendto(b"answer", answerer.recvfrom(1)[1])
print(asker.recv(9))
for n in range(4096): answerer.sendto(b"", (f"127.1.{n >> 8}.{n & 255}", 53))
writer.send(b"rest")
print(reader.recv(9))
"#;

#[test]
fn a_full_table_of_connections_forgets_those_that_nobody_misses() {
    assert_eq!(in_small_member(SHORT_CONNECTIONS), "b'answer'\nb'rest'\n");
}

const CORKED: &str = r#"
import socket, threading, time
server, block = socket.create_server(("127.0.0.1", 0)), bytes(1 << 20)
pairs = [(socket.create_connection(server.getsockname()), server.accept()[0]) for _ in range(21)]
sender, reader = pairs.pop()
for stalled, _ in pairs: stalled.send(block, socket.MSG_DONTWAIT)
sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
began = time.monotonic()
threading.Thread(target=lambda: (sender.sendall(block), sender.close())).start()
print(len(reader.makefile("rb").read()), int(time.monotonic() - began))
"#;

#[test]
fn a_cork_does_not_hold_the_data_that_a_full_pool_waits_for() {
    assert_eq!(in_small_member(CORKED), "1048576 0\n");
}
