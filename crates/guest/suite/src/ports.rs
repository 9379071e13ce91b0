//! The ports that Docker would publish on the user's machine.

use anyhow::{Context, Result};
use std::{
    collections::BTreeMap,
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, Shutdown, TcpListener, TcpStream},
    thread,
};

pub fn forward(ports: &BTreeMap<u16, (String, u16)>) -> Result<()> {
    for (port, target) in ports {
        for loopback in [IpAddr::from(Ipv4Addr::LOCALHOST), Ipv6Addr::LOCALHOST.into()] {
            let listener = TcpListener::bind((loopback, *port)).with_context(|| format!("cannot publish {port}"))?;
            let target = target.clone();
            thread::spawn(move || {
                for caller in listener.incoming().flatten() {
                    let target = target.clone();
                    thread::spawn(move || relay(&caller, &TcpStream::connect(target)?));
                }
            });
        }
    }
    Ok(())
}

fn relay(one: &TcpStream, other: &TcpStream) -> io::Result<()> {
    let pass = |mut from: &TcpStream, mut to: &TcpStream| {
        to.set_nodelay(true)?;
        let copied = io::copy(&mut from, &mut to);
        to.shutdown(if copied.is_ok() { Shutdown::Write } else { Shutdown::Both })
    };
    thread::scope(|scope| {
        scope.spawn(|| pass(other, one));
        pass(one, other)
    })
}
