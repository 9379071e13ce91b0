# usage: server.sh NAME
# Starts Patroni with its default timers. PostgreSQL refuses to run as root.
mkdir -p /data
chown nobody /data
cat > /etc/patroni.yml <<END
scope: example
name: $1
restapi: { listen: "0.0.0.0:8008", connect_address: "$1:8008" }
etcd3: { hosts: "etcd0:2379,etcd1:2379,etcd2:2379" }
watchdog: { mode: "off" }
bootstrap:
  dcs:
    synchronous_mode: true
    synchronous_mode_strict: true
    postgresql: { use_pg_rewind: true }
  # pg_rewind needs these or wal_log_hints, which Patroni reads back from a file that PostgreSQL never flushes.
  initdb: [data-checksums]
  pg_hba: ["host all all all trust", "host replication all all trust"]
postgresql:
  listen: 0.0.0.0:5432
  connect_address: $1:5432
  data_dir: /data/postgres
  bin_dir: $(ls -d /usr/lib/postgresql/*/bin | tail -n 1)
  pgpass: /data/pgpass
  parameters: { unix_socket_directories: /tmp }
  authentication: { superuser: { username: postgres }, replication: { username: replicator } }
END
exec setpriv --reuid=nobody --regid=nogroup --clear-groups env HOME=/data patroni /etc/patroni.yml
