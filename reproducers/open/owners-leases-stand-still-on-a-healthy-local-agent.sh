#!/bin/bash
# Known issue: While callers' clusters on several silent machines are spared, no owner's lease runs out for up to ten minutes, even on a healthy agent on the leader's machine.
# Needs luck: it rests on real time, since the hosts must fall silent together.
# It needs root, for network namespaces. CONTROL=1 leaves the other machines on.
unshare --net true || exit 2
PYTHONPATH=$LOCKSTEP_TREE/reproducers PATH=$PATH:/usr/sbin exec unshare --net python3 -B - <<'PY'
from machines import *
from nodes import *

import ssl

def steps(farm):
    make_switch(farm, 20)
    home = machine(farm, 20)
    node(farm, home, "controller", "c", "--listen", "192.0.2.20:7480", "--objects", "objects")
    far = {number: node(farm, machine(farm, number), "agent", f"far{number}") for number in (30, 31)}
    await_hosts(farm, 2)
    farm.must("start", "e.toml", "--until", "10ms", "--fresh")
    node(farm, home, "agent", "local")
    await_hosts(farm, 3)
    for number in [] if CONTROL else far:
        ip(f"link set dev m{number} nomaster")
        far[number].kill()
    until(lambda: CONTROL or [it["state"] for it in ask(farm, "hosts")].count("up") == 1, 300, "the silence")

    tls = ssl.create_default_context(cadata=farm.must("controller", "--print-ca"))
    tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
    connection = http.client.HTTPConnection("192.0.2.20", 7480)
    connection.sock = tls.wrap_socket(socket.create_connection(("192.0.2.20", 7480), 20), server_hostname="lockstep.invalid")
    id = farm.must("start", "e.toml", "--until", "10ms", "--fresh")
    headers = {"Authorization": f"Bearer {farm.env['LOCKSTEP_TOKEN']}", "Content-Type": "application/json"}
    connection.request("POST", f"/v1/clusters/{id}/forks", json.dumps({"count": 1, "owner": {"name": "gone", "lease_ms": 2000}}), headers)
    reply = connection.getresponse()
    text = reply.read().decode()
    if reply.status >= 300:
        done(COULD_NOT_RUN, f"harness: fork got {reply.status}: {text}")
    is_removed = until(lambda: len(ask(farm, "status")) == 2 or time.sleep(0.5), 25)
    done(int(not is_removed), f"a fork whose lease of 2 s was never renewed is {'removed' if is_removed else 'still there after 25 s'}")

run(steps)
PY
