#!/bin/sh
# Known issue: A search exits 0 though boots were still spinning.
# Expects: a search does not exit 0 while one of its runs has been spinning for most of it (S1, S2, S3; B9: a clean search
# means that every branch was checked). One boot in four of the server spins for ever, and the seed makes the first boot a
# good one. The search waits for branches that hang, and counts them, but forgets the boots that they were to grow from.
# CONTROL=1: no boot spins.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT; export XDG_CACHE_HOME="$work/cache"
trap 'exec 2> /dev/null; kill $UP $SEARCH; wait; cd /; rm -rf "$work"' EXIT
cat > server.c <<'E'
#include <stdlib.h>
#include <sys/random.h>
#include <unistd.h>
int main(int count, char **words) {
    unsigned char luck; getrandom(&luck, 1, 0);
    if (access("/booted", F_OK) && luck < atoi(words[1])) for (;;) getppid();
    system("touch /booted; sync"); pause();
}
E
cc -O1 -w -o server server.c || exit 2
spins=64; [ "$CONTROL" = 1 ] && spins=0
cat > e.toml <<E
seed = 3
fork_at = "10m"
[[member]]
name = "server"
command = ["/server", "$spins"]
files = { "/server" = "server" }
[[member]]
name = "driver"
command = ["sleep", "700"]
verdict = true
[[sweep]]
actions = ["freeze"]
E
"$LOCKSTEP_BIN" up --hosts 1 --data farm --listen 127.0.0.1:0 > up.log 2>&1 & UP=$!
for i in $(seq 100); do [ -s farm/env ] && . farm/env && "$LOCKSTEP_BIN" hosts 2> /dev/null | grep -q ' up' && break; sleep .2; done
"$LOCKSTEP_BIN" search e.toml --for 12s > search.log 2>&1 & SEARCH=$!
running() { "$LOCKSTEP_BIN" status | awk '$3 == "running" { print $1 }' | sort; }
sleep 5; running > early; sleep 6; running > late
hung=$(comm -12 early late | wc -l)
wait $SEARCH; code=$?
tail -4 search.log
[ $code = 1 ] || [ $code = 3 ] && { echo "the search exited $code"; exit 0; }
[ $code = 0 ] || { echo "the search exited $code"; exit 2; }
[ "$CONTROL" = 1 ] && [ "$hung" = 0 ] && { echo "nothing hung, and the search was clean"; exit 0; }
[ "$hung" -gt 0 ] || { echo "no boot hung"; exit 2; }
echo "$hung boots had been spinning for over 6 s when the search ended, and it exited 0 with no word of them"; exit 1
