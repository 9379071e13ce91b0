#!/bin/sh
# Known issue: A muted assertion hides an unmuted one, and the search exits 0.
# Expects: a search that mutes one assertion still reports a branch that failed on another (S1, S7; B9: a clean search
# means that every branch was checked). After a power loss the driver finds that a write is lost, which is not muted and is
# the reason in the report. Its next line finds that a replica lags, which is known and muted.
# CONTROL=1: the second assertion holds.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT; export XDG_CACHE_HOME="$work/cache"
cat > driver.c <<'E'
#include <arpa/inet.h>
#include <stdio.h>
#include <unistd.h>
static FILE *assertions;
static void always(int holds, const char *message) {
    fprintf(assertions, "{\"antithesis_assert\": {\"assert_type\": \"always\", \"message\": \"%s\", \"hit\": true, "
                        "\"must_hit\": true, \"condition\": %s}}\n", message, holds ? "true" : "false");
}
static char ask(const char *text) {
    struct sockaddr_in to = {AF_INET, htons(7), {inet_addr("10.0.0.1")}};
    char answer = 0; int server = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(server, (void *)&to, sizeof to) || write(server, text, 3) != 3 || read(server, &answer, 1) != 1) _exit(9);
    return answer;
}
int main(int count, char **words) {
    assertions = fopen("/run/lockstep/assertions", "w");
    sleep(1); char stored = ask("put"); always(stored == '1', "a write is acknowledged");
    sleep(100); int kept = ask("get") == stored;
    always(kept, "no acknowledged write is lost");
    always(kept || words[1][0] == '1', "all replicas have caught up");
}
E
cc -O2 -o driver driver.c || exit 2
cat > server.py <<'E'
import socket
listener, value = socket.create_server(("", 7)), b"0"
while True:
    client, _ = listener.accept()
    if client.recv(9) == b"put": value = b"1"
    client.sendall(value); client.close()
E
cat > e.toml <<E
fork_at = "5s"
[[member]]
name = "server"
command = ["python3", "-S", "/server.py"]
files = { "/server.py" = "server.py" }
[[member]]
name = "driver"
command = ["/driver", "${CONTROL:-0}"]
files = { "/driver" = "driver" }
verdict = true
[[sweep]]
actions = ["kill"]
mute = ["all replicas have caught up"]
E
"$LOCKSTEP_BIN" run e.toml --branch sweep-0 --out one > run.log 2>&1
grep '"reason"' one/*/report.json | grep 'no acknowledged write is lost' || { cat run.log; echo "the episode did not fail as planned"; exit 2; }
"$LOCKSTEP_BIN" search e.toml --for 2s --jobs 2 --first > search.log 2>&1; code=$?
tail -4 search.log
case $code in
    1) echo "the search reported the lost write"; exit 0;;
    0) echo "branches failed on 'no acknowledged write is lost', which is not muted, and the search exited 0"; exit 1;;
    *) echo "the search exited $code"; exit 2;;
esac
