apiVersion: v1
kind: PersistentVolumeClaim
metadata: { name: data }
spec:
  storageClassName: fast
  accessModes: [ReadWriteOnce]
  resources: { requests: { storage: 1Gi } }
---
apiVersion: v1
kind: Pod
metadata: { name: db }
spec:
  containers: [{ name: db, image: "lockstep.local/shell:1", command: [sleep, infinity] }]
  volumes: [{ name: data, persistentVolumeClaim: { claimName: data } }]
