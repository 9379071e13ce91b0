apiVersion: acme.example/v1
kind: Shelf
metadata: { name: {{ .Release.Name }} }
---
apiVersion: v1
kind: Service
metadata: { name: shop }
spec: { type: LoadBalancer, selector: { app: shop }, ports: [{ port: 80 }] }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: shop }
spec:
  selector: { matchLabels: { app: shop } }
  template:
    metadata: { labels: { app: shop } }
    spec:
      terminationGracePeriodSeconds: 1
      initContainers:
        - name: greet
          image: busybox:local
          imagePullPolicy: Never
          command: [sh, -c, 'echo "{{ .Values.greeting }}" >> /data/index.html']
          volumeMounts: [{ name: data, mountPath: /data }]
      containers:
        - name: shop
          image: registry.example/acme/shop:dev
          imagePullPolicy: Always
          command: [httpd, -f, -h, /data]
          volumeMounts: [{ name: data, mountPath: /data }]
          readinessProbe: { httpGet: { port: 80 }, periodSeconds: 1 }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 10Mi } } }
