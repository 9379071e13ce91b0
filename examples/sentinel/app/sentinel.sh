# Starts a sentinel with its default timers. It rewrites its configuration, so each has its own copy.
cat > /etc/sentinel.conf <<END
protected-mode no
sentinel resolve-hostnames yes
sentinel monitor main master 6379 2
END
exec redis-sentinel /etc/sentinel.conf
