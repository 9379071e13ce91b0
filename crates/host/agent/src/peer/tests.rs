use super::{frame::MAX_FRAME_BYTES, *};
use crate::PeerHost;
use lockstep_barrier::{Barrier, Config, Local, Message, Packet, Position};
use lockstep_world::Lost;
use proptest::prelude::*;
use std::{
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    thread,
    time::{Duration, Instant},
};

const PATIENCE: Duration = Duration::from_secs(60);

fn settings() -> Settings {
    Settings { incarnation: 7, token: "a token that is long enough".into(), ..Settings::default() }
}

fn agent(settings: Settings) -> (Network, PeerHost) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let host = PeerHost { name: "a".into(), incarnation: 7, address: listener.local_addr().unwrap() };
    (Network::new(listener, settings).unwrap(), host)
}

/// Shard 1 dials before shard 0 has started.
fn pair(first: Settings, second: Settings) -> [Peers; 2] {
    let (networks, hosts): (Vec<_>, Vec<_>) = [first, second].into_iter().map(agent).unzip();
    let [dialler, listener] =
        [1, 0].map(|part| Peers::connect(&networks[part], "c", &hosts, part, Duration::ZERO).unwrap());
    [listener, dialler]
}

/// Messages that differ, from tiny to larger than a socket's buffer.
fn messages() -> Vec<Message> {
    let (lookahead_ns, start) = (1, Position::default());
    let config = Config { host: 1, hosts: 2, warps: false, lookahead_ns, flush_before_resume: false, start };
    let message = |power: u16| {
        let mut barrier = Barrier::new(config, 0);
        barrier
            .send_packet(0, Packet { from: power, to: 0, arrival_ns: 0, is_quiet: false, bytes: vec![7; 1 << power] });
        barrier.step(0, Local::default());
        barrier.next_message().unwrap().1
    };
    (0..24).chain(0..24).map(message).collect()
}

/// Drives one end as a cluster's thread does, sleeping only on what it is told to.
fn receive(peers: &mut Peers, count: usize) -> Result<Vec<Message>, Lost> {
    let (mut received, started) = (Vec::new(), Instant::now());
    loop {
        peers.receive(|_, message| received.push(message))?;
        peers.flush()?;
        if received.len() >= count {
            return Ok(received);
        }
        let timeout = peers.flush_due_in().unwrap_or(PATIENCE).try_into().unwrap();
        rustix::event::poll(&mut peers.poll_fds().collect::<Vec<_>>(), Some(&timeout)).unwrap();
        assert!(started.elapsed() < PATIENCE, "nothing came");
    }
}

#[test]
fn a_part_that_ends_before_it_has_heard_from_a_peer_still_tells_it() {
    let ([mut listener, mut dialler], message) = (pair(settings(), settings()), messages().swap_remove(0));
    listener.send(1, &message);
    thread::scope(|scope| {
        scope.spawn(|| listener.close(|| false));
        assert!(receive(&mut dialler, 1).unwrap() == [message]);
        assert!(dialler.close(|| true));
    });
}

#[test]
fn a_part_learns_whether_a_peer_that_had_heard_its_goodbye_ended_well() {
    for (always_tls, ends_well) in [(false, true), (false, false), (true, true), (true, false)] {
        let settings = Settings { always_tls, ..settings() };
        let [mut listener, mut dialler] = pair(settings.clone(), settings);
        dialler.send(0, &messages()[0]);
        thread::scope(|scope| {
            let closing = scope.spawn(|| dialler.close(|| true));
            receive(&mut listener, 1).unwrap();
            while listener.poll_fds().next().is_some() {
                receive(&mut listener, 0).unwrap();
            }
            assert_eq!(ends_well.then_some(listener).is_some_and(|listener| listener.close(|| true)), ends_well);
            assert_eq!(closing.join().unwrap(), ends_well);
        });
    }
}

#[test]
fn messages_cross_in_order_and_a_close_loses_none() {
    let delayed = Settings { max_delay: Duration::from_millis(5), ..settings() };
    for settings in [settings(), Settings { always_tls: true, ..settings() }, delayed] {
        let messages = messages();
        thread::scope(|scope| {
            for (part, mut peers) in pair(settings.clone(), settings).into_iter().enumerate() {
                let messages = &messages;
                scope.spawn(move || {
                    // Shard 0 answers and closes at once, with most of its answer still unsent.
                    let first = if part == 0 { receive(&mut peers, messages.len()).unwrap() } else { messages.clone() };
                    first.iter().for_each(|message| peers.send(1 - part, message));
                    assert!(part == 0 || receive(&mut peers, messages.len()).unwrap() == *messages);
                    assert!(peers.close(|| true));
                });
            }
        });
    }
}

#[test]
fn a_peer_that_vanishes_is_lost() {
    let [mut first, mut second] = pair(settings(), settings());
    second.send(0, &messages()[0]);
    receive(&mut second, 0).unwrap();
    receive(&mut first, 1).unwrap();
    drop(second);
    assert!(receive(&mut first, 1).unwrap_err().to_string().starts_with("lost host a"));
}

#[test]
fn a_wrong_token_or_a_restarted_agent_is_refused() {
    for always_tls in [false, true] {
        let right = Settings { always_tls, ..settings() };
        let other_farm = Settings { token: "another token that is long enough".into(), ..right.clone() };
        for listener in [other_farm, Settings { incarnation: 8, ..right.clone() }] {
            let [mut first, mut second] = pair(listener, right.clone());
            second.send(0, &messages()[0]);
            receive(&mut second, 1).unwrap_err();
            first.receive(|_, _| panic!("a stranger's message was delivered")).unwrap();
        }
    }
}

#[test]
fn a_stranger_is_cut_off_and_a_silent_one_holds_nobody_up() {
    let (networks, hosts): (Vec<_>, Vec<_>) = [settings(), settings()].into_iter().map(agent).unzip();
    let _silent = TcpStream::connect(hosts[0].address).unwrap();
    let mut noisy = TcpStream::connect(hosts[0].address).unwrap();
    noisy.set_read_timeout(Some(PATIENCE)).unwrap();
    noisy.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    assert_eq!(noisy.read(&mut [0]).unwrap(), 0);
    let [mut first, mut second] =
        [0, 1].map(|part| Peers::connect(&networks[part], "c", &hosts, part, Duration::ZERO).unwrap());
    second.send(0, &messages()[0]);
    receive(&mut second, 0).unwrap();
    receive(&mut first, 1).unwrap();
}

#[test]
fn a_dial_that_fails_is_repeated_for_as_long_as_was_asked() {
    use rustix::net::{AddressFamily, SocketType, bind, socket};
    for always_tls in [false, true] {
        let settings = Settings { always_tls, ..settings() };
        let unready = TcpListener::from(socket(AddressFamily::INET, SocketType::STREAM, None).unwrap());
        bind(&unready, &std::net::SocketAddr::from(([127, 0, 0, 1], 0))).unwrap();
        let (network, own) = agent(settings.clone());
        let hosts = [PeerHost { address: unready.local_addr().unwrap(), ..own.clone() }, own];
        let [mut patient, mut hasty] = [LONGEST_CUT, Duration::from_millis(100)]
            .map(|patience| Peers::connect(&network, "c", &hosts, 1, patience).unwrap());
        assert_eq!(receive(&mut hasty, 1).unwrap_err().cause.kind(), std::io::ErrorKind::ConnectionRefused);

        let message = messages().swap_remove(0);
        patient.send(0, &message);
        receive(&mut patient, 0).unwrap();
        let mut late = Peers::connect(&Network::new(unready, settings).unwrap(), "c", &hosts, 0, LONGEST_CUT).unwrap();
        thread::scope(|scope| {
            scope.spawn(|| patient.close(|| true));
            assert!(receive(&mut late, 1).unwrap() == [message] && late.close(|| true));
        });
    }
}

#[test]
fn a_stream_waits_for_a_part_that_has_reserved_its_name() {
    let (networks, hosts): (Vec<_>, Vec<_>) = [settings(), settings()].into_iter().map(agent).unzip();
    let name = "c".into();
    networks[0].reserve(&name);
    let mut dialler = Peers::connect(&networks[1], "c", &hosts, 1, LONGEST_CUT).unwrap();
    while networks[0].unclaimed() == 0 {
        receive(&mut dialler, 0).unwrap();
        thread::sleep(Duration::from_millis(1));
    }
    let unclaimed = || (networks[0].sweep(Duration::ZERO), networks[0].unclaimed()).1;
    assert_eq!(unclaimed(), 1);
    drop(name);
    assert_eq!(unclaimed(), 0);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 5000, ..ProptestConfig::default() })]

    #[test]
    fn any_bytes_decode_within_their_length_or_are_refused(
        len in prop_oneof![0..64u32, any::<u32>()],
        payload in prop::collection::vec(prop_oneof![0..3u8, any::<u8>()], 0..80),
    ) {
        match frame::decode(&[&len.to_le_bytes()[..], &payload].concat(), MAX_FRAME_BYTES) {
            Ok(Some((_, taken))) => prop_assert_eq!(taken, 4 + len as usize),
            Ok(None) => prop_assert!((payload.len() + 1..=MAX_FRAME_BYTES).contains(&(len as usize))),
            Err(error) => prop_assert_eq!(error.kind(), std::io::ErrorKind::InvalidData),
        }
    }
}

#[test]
fn a_knock_is_sent_back_only_by_the_life_that_it_names() {
    let (_network, host) = agent(settings());
    for life in [7, 8] {
        let (mut stream, knock, mut answer) =
            (TcpStream::connect(host.address).unwrap(), lockstep_api::link::knock(life), Vec::new());
        stream.write_all(&knock).and_then(|()| stream.read_to_end(&mut answer)).unwrap();
        assert_eq!(answer, if life == 7 { knock } else { Vec::new() });
    }
}
