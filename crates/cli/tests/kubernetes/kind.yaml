kind: Cluster
apiVersion: kind.x-k8s.io/v1alpha4
name: dual
networking: { ipFamily: dual, kubeProxyMode: nftables }
nodes:
  - role: control-plane
  - role: worker
    labels: { tier: front }
    extraPortMappings: [{ containerPort: 30080, hostPort: 8080 }]
    extraMounts: [{ hostPath: crds, containerPath: /mounted, readOnly: true }]
kubeadmConfigPatches:
  - |
    kind: JoinConfiguration
    nodeRegistration: { kubeletExtraArgs: [{ name: max-pods, value: "9" }] }
