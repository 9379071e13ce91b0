apiVersion: apps/v1
kind: Deployment
metadata: { name: shop }
spec:
  selector: { matchLabels: { app: shop } }
  template:
    metadata: { labels: { app: shop } }
    spec:
      containers:
        - name: main
          image: busybox:local
          command: [sh, -c, "echo open > /tmp/index.html; echo listening; exec httpd -f -p 8080 -h /tmp"]
          readinessProbe: { httpGet: { port: 8080 } }
