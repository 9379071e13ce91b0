# shellcheck shell=sh
# What every member of the cluster begins with. Members named control* and node* are its machines.
programs=/usr/local/lib/kubernetes
export PATH="$programs/bin:$PATH" KUBECONFIG=/cluster/kubeconfig.yaml HOME=/root

# Prints the address and name of each member whose name matches.
members() {
    awk -v names="^($1)" '$1 ~ /^10\./ && $2 ~ names { print $1, $2 }' /etc/hosts
}

# `api` is the balancer, or else the only control plane.
grep -q ' api$' /etc/hosts || { members balancer; members control; } | awk 'NR == 1 { print $1, "api" >> "/etc/hosts" }'

# The machine at 10.0.0.N has the pods of 10.244.N.0/24.
members 'control|node' | while read -r address name; do
    [ "$name" = "$(hostname)" ] || ip route replace "10.244.${address##*.}.0/24" via "$address"
done
