#!/bin/sh
# usage: start.sh COMMAND...
# Starts MUNGE, by which Slurm's programs trust each other, and then the command.
set -eu

# systemd would do this.
mkdir -p /run/munge /var/spool/slurm /sys/fs/cgroup/system.slice
for group in /sys/fs/cgroup /sys/fs/cgroup/system.slice; do
    echo +cpu +cpuset +memory +pids > $group/cgroup.subtree_control
done

(umask 077 && echo "the key of a cluster that lasts for a second" > /run/munge/key)
munged --key-file /run/munge/key --seed-file /run/munge/seed --log-file /run/munge/log
export SLURM_CONF=/app/slurm.conf
exec "$@"
