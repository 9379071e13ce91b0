apiVersion: v1
kind: Config
current-context: example
contexts: [{ name: example, context: { cluster: example, user: admin } }]
clusters: [{ name: example, cluster: { server: "https://api:6443", insecure-skip-tls-verify: true } }]
users: [{ name: admin, user: { token: example } }]
