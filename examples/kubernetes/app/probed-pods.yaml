# Ten web servers for each of 99 workers.
apiVersion: apps/v1
kind: Deployment
metadata: { name: web }
spec:
  replicas: 990
  selector: { matchLabels: { app: web } }
  template:
    metadata: { labels: { app: web } }
    spec:
      terminationGracePeriodSeconds: 2
      topologySpreadConstraints:
        - { maxSkew: 1, topologyKey: kubernetes.io/hostname, whenUnsatisfiable: DoNotSchedule, nodeTaintsPolicy: Honor, labelSelector: { matchLabels: { app: web } } }
      containers:
        - name: web
          image: lockstep.local/shell:1
          command: [httpd, -f, -p, "8080", -h, /etc]
          readinessProbe: { httpGet: { port: 8080, path: /hostname } }
