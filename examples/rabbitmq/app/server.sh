# shellcheck shell=sh
# usage: server.sh INDEX
# Starts one of three servers. The first founds the cluster, so the others give it a head start.
mkdir -p /data
cat > /data/rabbitmq.conf <<END
cluster_formation.peer_discovery_backend = classic_config
cluster_formation.classic_config.nodes.0 = rabbit@rabbit0
cluster_formation.classic_config.nodes.1 = rabbit@rabbit1
cluster_formation.classic_config.nodes.2 = rabbit@rabbit2
loopback_users = none
log.console = true
END
[ -d /data/mnesia ] || sleep $(($1 * 10))
export RABBITMQ_CONFIG_FILE=/data/rabbitmq.conf RABBITMQ_MNESIA_BASE=/data/mnesia RABBITMQ_LOG_BASE=/data/log
export RABBITMQ_ENABLED_PLUGINS_FILE=/data/plugins RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS="-setcookie example"
exec /usr/lib/rabbitmq/bin/rabbitmq-server
