# shellcheck shell=sh
# Prints the server's health every 5 s, and exits 3 when it gets no answer within 2 s.
trap 'kill "$nap" 2>/dev/null; echo stopped; exit 0' TERM
while answer=$(timeout 2 busybox wget -q -O - http://server/health); do
    echo "$answer" | tr '[:lower:]' '[:upper:]'
    sleep 5 &
    nap=$!
    wait "$nap"
done
exit 3
