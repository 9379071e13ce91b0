# shellcheck shell=sh
# usage: server.sh INDEX ADDRESS
# Starts one of three servers. The first founds the cluster, and the others copy its data with rsync.
set -e
founding=
if [ ! -d /var/tmp/db ]; then
    mkdir /var/tmp/db
    if [ "$1" = 0 ]; then
        mariadb-install-db --no-defaults --datadir=/var/tmp/db --innodb-log-file-size=8M > /dev/null
        founding=--wsrep-new-cluster
    fi
    sleep $(($1 * 15))
fi
exec mariadbd --no-defaults --datadir=/var/tmp/db --socket=/tmp/db.sock --skip-grant-tables \
    --innodb-buffer-pool-size=32M --innodb-log-file-size=8M --binlog-format=row \
    --wsrep-on --wsrep-provider=/usr/lib/galera/libgalera_smm.so --wsrep-provider-options=gcache.size=8M \
    --wsrep-cluster-address=gcomm://db0,db1,db2 --wsrep-node-address="$2" $founding
