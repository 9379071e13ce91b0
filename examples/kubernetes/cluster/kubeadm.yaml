apiVersion: kubeadm.k8s.io/v1beta4
kind: InitConfiguration
bootstrapTokens: [{ token: sample.0123456789abcdef }]
certificateKey: "0000000000000000000000000000000000000000000000000000000000000001"
patches: { directory: /cluster/patches }
---
apiVersion: kubeadm.k8s.io/v1beta4
kind: ClusterConfiguration
kubernetesVersion: vVERSION
imageRepository: images.local
controlPlaneEndpoint: api:6443
etcd: { local: { imageTag: 3.4.23-0 } }
# With a token that is known beforehand, kubeconfig.yaml serves for every cluster.
apiServer: { extraArgs: [{ name: token-auth-file, value: /etc/kubernetes/pki/tokens.csv }] }
---
apiVersion: kubelet.config.k8s.io/v1beta1
kind: KubeletConfiguration
cgroupDriver: cgroupfs
---
apiVersion: kubeproxy.config.k8s.io/v1alpha1
kind: KubeProxyConfiguration
mode: PROXY_MODE
clusterCIDR: 10.244.0.0/16
