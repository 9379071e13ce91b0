# A Redis master with two replicas, each on a volume of its own.
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: redis }
spec:
  replicas: 3
  serviceName: redis
  podManagementPolicy: Parallel
  selector: { matchLabels: { app: redis } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 1Gi } } }
  template:
    metadata: { labels: { app: redis } }
    spec:
      containers:
        - name: redis
          image: registry.example/acme/redis:dev
          volumeMounts: [{ name: data, mountPath: /data }]
          command:
            - sh
            - -c
            - |
              [ "$HOSTNAME" = redis-0 ] || follow="--replicaof master 6379"
              exec redis-server --dir /data --protected-mode no --appendonly APPENDONLY --appendfsync always $follow
---
apiVersion: v1
kind: Service
metadata: { name: master }
spec:
  type: NodePort
  selector: { statefulset.kubernetes.io/pod-name: redis-0 }
  ports: [{ port: 6379, nodePort: 30379 }]
