apiVersion: v1
kind: Service
metadata: { name: shop }
spec:
  selector: { app: shop }
  ports: [{ port: 80 }]
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: shop }
spec:
  serviceName: shop
  replicas: 3
  podManagementPolicy: Parallel
  selector: { matchLabels: { app: shop } }
  template:
    metadata: { labels: { app: shop } }
    spec:
      # One on each node, so that each has just pulled the image.
      tolerations: [{ key: node-role.kubernetes.io/control-plane, operator: Exists }]
      topologySpreadConstraints:
        - { maxSkew: 1, topologyKey: kubernetes.io/hostname, whenUnsatisfiable: DoNotSchedule, labelSelector: { matchLabels: { app: shop } } }
      terminationGracePeriodSeconds: 1
      containers:
        - name: shop
          image: registry.example/shop:dev
          command: [busybox, sh, -ec, "[ -e /data/index.html ] || { echo stocked > /data/index.html; busybox sync /data/index.html /data; }; exec busybox httpd -f -h /data"]
          readinessProbe: { httpGet: { port: 80 }, periodSeconds: 2 }
          volumeMounts: [{ name: data, mountPath: /data }]
  volumeClaimTemplates:
    - metadata: { name: data }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 1Gi } } }
