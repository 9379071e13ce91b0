#!/bin/sh
# Known issue: Forked branches pass over their memory cap, and fail with `--fresh`.
# Expects: a branch gets the verdict that the same run gives with no fork (V10: `--branch` gives the forked branch's verdict;
# G7: over `memory` the largest process is killed; F1; B9). A member with 256 MiB has three workers of 70 MiB before the fork,
# and starts a fourth of 150 MiB after it, and all go on reading their memory. Alone, a worker is killed and the episode
# fails. As forked branches it passes, since pages that it shares with its trunk and its siblings count only in part.
# CONTROL=1: the first three workers also start after the fork.
case $LOCKSTEP_BIN in */*) LOCKSTEP_BIN=$(realpath "$LOCKSTEP_BIN");; esac
unset LOCKSTEP_SERVER; work=$(mktemp -d); cd "$work" || exit 2; trap 'cd /; rm -rf "$work"' EXIT; export XDG_CACHE_HOME="$work/cache"
cat > worker.c <<'E'
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int main(int count, char **words) {
    size_t bytes = (size_t)atoi(words[1]) << 20; volatile char *memory = malloc(bytes), sum = 0;
    memset((char *)memory, 1, bytes);
    for (int second = 0; second < atoi(words[2]); second++) {
        for (size_t at = 0; at < bytes; at += 64) sum += memory[at];
        sleep(1);
    }
}
E
cc -O1 -o worker worker.c || exit 2
cat > node.sh <<'E'
sleep $1
for each in 1 2 3; do /worker 70 40 & workers="$workers $!"; done
sleep 15; /worker 150 20 & workers="$workers $!"
for worker in $workers; do wait $worker || exit; done
E
delay=0; [ "$CONTROL" = 1 ] && delay=11
cat > e.toml <<E
fork_at = "10s"
[[member]]
name = "node"
memory = "256MiB"
command = ["sh", "/node.sh", "$delay"]
files = { "/node.sh" = "node.sh", "/worker" = "worker" }
verdict = true
E
for name in a b c d e f; do printf '[[branch]]\nname = "%s"\n' $name >> e.toml; done
"$LOCKSTEP_BIN" run e.toml --branch a --fresh --out alone > alone.log 2>&1
head -3 alone.log
grep -q 'out of memory' alone.log || { echo "with no fork, nothing was killed"; exit 2; }
"$LOCKSTEP_BIN" run e.toml --out forked > forked.log 2>&1; code=$?
grep '^pass\|^FAIL' forked.log
[ $code -le 1 ] || { echo "run exited $code"; exit 2; }
passed=$(grep -l '"outcome": "pass"' forked/*/report.json | wc -l)
[ "$passed" = 0 ] && { echo "every branch was killed for memory, as it is with no fork"; exit 0; }
echo "$passed of 6 forked branches passed with 360 MiB in a member of 256 MiB, though the same branch alone fails"; exit 1
