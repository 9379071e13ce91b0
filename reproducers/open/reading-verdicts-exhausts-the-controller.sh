#!/bin/sh
# Known issue: So does reading verdicts with many assertions.
# Expects: reading a batch's verdicts is a stream, which takes little memory however large the batch, and crashes no node
# (Q18, C2, B8). Here 1,000 verdicts each list 10,000 assertions, the stated cap, since the driver puts a key into each
# message. The leader loads 1,000 whole reports and then encodes them all before it sends one. With 3 GB it dies at each
# attempt to read them, so they can never be collected. CONTROL=1 uses one message for all keys.
L=$LOCKSTEP_BIN; P=; T=$(mktemp -d); cd "$T" || exit 2; trap 'exec 2> /dev/null; [ -n "$P" ] && kill $P; wait; cd /; rm -rf "$T"' EXIT
unset LOCKSTEP_SERVER LOCKSTEP_TOKEN; export XDG_CACHE_HOME=$T/cache
port() { python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])'; }
PORT=$(port); export LOCKSTEP_TOKEN=0123456789abcdef0123456789abcdef LOCKSTEP_SERVER=http://127.0.0.1:$PORT NO_PROXY=127.0.0.1
controller() { (ulimit -d 8000000; exec "$L" controller --listen 127.0.0.1:$PORT --data c) 2>> c.log & C=$!; P="$P $C"; sleep 1; }
agent() { "$L" agent --name $1 --listen 127.0.0.1:0 --data $1 2>> $1.log & A=$!; P="$P $A"; }
up() { for _ in $(seq 50); do [ "$("$L" hosts --json 2> /dev/null | grep -c '"state":"up"')" = $1 ] && return; sleep 0.2; done; return 1; }
controller() { (ulimit -c 0; ulimit -d 3000000; exec "$L" controller --listen 127.0.0.1:$PORT --data c) 2>> c.log & C=$!; P="$P $C"; sleep 1; }
controller; agent a1; up 1 || { echo "no farm"; exit 2; }
# The trunk fails before its fork, which is only the quickest way to 1,000 such verdicts.
cat > e.toml <<TOML
fork_at = "60s"
[[member]]
name = "server"
command = ["sleep", "1000"]
[[member]]
name = "driver"
verdict = true
command = ["python3", "-c", '''
import json
with open("/run/lockstep/assertions", "w") as file:
    for key in range(10000):
        found = dict(assert_type="always", hit=True, must_hit=True, condition=True, location=dict(file="driver/checks.py", begin_line=7))
        found["message"] = "an acknowledged write of /accounts/%s is read back" % ($([ "$CONTROL" = 1 ] && echo '"*"' || echo key))
        print(json.dumps({"antithesis_assert": found}), file=file)
exit(1)
''']
[[sweep]]
count = 1000
trunks = 1
actions = ["kill"]
TOML
"$L" run e.toml --detach --batch nightly || exit 2
for _ in $(seq 60); do "$L" batches --json | grep -q '"state":"finished"' && break; sleep 0.5; done
"$L" batches --json | grep -q '"failed":1000' || { echo "the batch did not end as planned"; exit 2; }
deaths=0
for _ in 1 2; do
    lines=$(curl -sS -m 50 -H "Authorization: Bearer $LOCKSTEP_TOKEN" "$LOCKSTEP_SERVER/v1/batches/nightly/verdicts" | wc -l)
    [ "$lines" = 1000 ] && break
    sleep 1; grep -q '^State:.[RSD]' /proc/$C/status 2> /dev/null && { echo "only $lines verdicts came, though the controller lives"; exit 2; }
    deaths=$((deaths + 1)); controller
done
[ $deaths = 0 ] && { echo "all verdicts came, and the controller took $(awk '/VmHWM/ { print int($2 / 1024) }' /proc/$C/status) MiB at most"; exit 0; }
grep -q 'memory allocation' c.log || { tail -n 3 c.log; echo "the controller died of something else"; exit 2; }
echo "asking for the verdicts made the controller run out of 3 GB and abort, $deaths times of 2"; exit 1
