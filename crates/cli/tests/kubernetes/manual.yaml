---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: manual }
spec:
  updateStrategy: { type: OnDelete }
  selector: { matchLabels: { manual: StatefulSet } }
  template:
    metadata: { labels: { manual: StatefulSet } }
    spec:
      terminationGracePeriodSeconds: 1
      containers:
        - name: slow
          image: busybox:local
          command: [sleep, "9999"]
          readinessProbe: { exec: { command: [sh, -c, ":"] }, initialDelaySeconds: 5, periodSeconds: 1 }
---
apiVersion: apps/v1
kind: DaemonSet
metadata: { name: manual }
spec:
  updateStrategy: { type: OnDelete }
  selector: { matchLabels: { manual: DaemonSet } }
  template:
    metadata: { labels: { manual: DaemonSet } }
    spec:
      terminationGracePeriodSeconds: 1
      containers:
        - name: slow
          image: busybox:local
          command: [sleep, "9999"]
          readinessProbe: { exec: { command: [sh, -c, ":"] }, initialDelaySeconds: 15, periodSeconds: 1 }
