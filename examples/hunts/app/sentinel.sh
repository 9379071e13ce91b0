# Runs Redis and a sentinel, in the current folder. The arguments are this node's address and the first master's.
# Every write is flushed before it is acknowledged. The timers are those of Redis's own tutorial.
set -eu
cat > redis.conf <<END
bind $1
protected-mode no
appendonly yes
appendfsync always
END
[ "$1" = "$2" ] || echo "replicaof $2 6379" >> redis.conf
cat > sentinel.conf <<END
bind $1
protected-mode no
sentinel monitor main $2 6379 2
sentinel down-after-milliseconds main 5000
sentinel failover-timeout main 60000
END
redis-server redis.conf &
exec redis-sentinel sentinel.conf
