# shellcheck shell=sh
# usage: server.sh INDEX
# Starts one of three servers, with the timers of ZooKeeper's sample configuration.
mkdir -p /data
echo "$1" > /data/myid
cat > /data/zoo.cfg <<END
tickTime=2000
initLimit=10
syncLimit=5
dataDir=/data
clientPort=2181
admin.enableServer=false
server.0=zk0:2888:3888
server.1=zk1:2888:3888
server.2=zk2:2888:3888
END
exec java -Xmx128m -cp /usr/share/java/zookeeper.jar:/usr/share/java/slf4j-simple.jar \
    org.apache.zookeeper.server.quorum.QuorumPeerMain /data/zoo.cfg
