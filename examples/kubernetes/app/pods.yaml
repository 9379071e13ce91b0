# The pods that pods.py watches. All but `web` and `everywhere` stay on kind-worker and kind-worker2, which meet no fault.
apiVersion: v1
kind: List
items:
  - apiVersion: v1
    kind: Pod
    metadata: { name: http-probe }
    spec:
      nodeName: kind-worker
      terminationGracePeriodSeconds: 1
      volumes: [{ name: state, emptyDir: { medium: Memory, sizeLimit: 1Mi } }]
      containers:
        - name: main
          image: lockstep.local/shell:1
          volumeMounts: [{ name: state, mountPath: /state }]
          # It has a page to serve only once it has been restarted.
          command: [sh, -c, "cd /state; [ -e started ] && touch healthy; touch started; exec httpd -f -p 8081"]
          livenessProbe: { httpGet: { path: /healthy, port: 8081 } }
  - apiVersion: v1
    kind: Pod
    metadata: { name: exec-probe }
    spec:
      nodeName: kind-worker2
      terminationGracePeriodSeconds: 1
      volumes: [{ name: state, emptyDir: {} }]
      containers:
        - name: main
          image: lockstep.local/shell:1
          volumeMounts: [{ name: state, mountPath: /state }]
          command: [sh, -c, "cd /state; [ -e started ] && touch healthy; touch started; exec sleep 1d"]
          livenessProbe: { exec: { command: [cat, /state/healthy] } }
  - apiVersion: v1
    kind: Pod
    metadata: { name: crash }
    spec:
      nodeName: kind-worker
      volumes: [{ name: state, emptyDir: {} }]
      containers:
        - name: main
          image: lockstep.local/shell:1
          volumeMounts: [{ name: state, mountPath: /state }]
          # Its log is the time of each of its starts.
          command: [sh, -c, "date +%s >> /state/starts; cat /state/starts; exit 1"]
  - apiVersion: v1
    kind: Pod
    metadata: { name: stubborn }
    spec:
      nodeName: kind-worker2
      # As the first process of its namespace, it does not hear a SIGTERM that it has no handler for.
      containers: [{ name: main, image: "lockstep.local/shell:1", command: [sleep, 1d] }]
  - apiVersion: v1
    kind: Pod
    metadata: { name: greedy }
    spec:
      nodeName: kind-worker2
      restartPolicy: Never
      containers:
        - name: main
          image: lockstep.local/shell:1
          command: [sh, -c, 'sleep 5; all=x; while true; do all=$all$all; sleep 0.1; done']
          resources: { limits: { memory: 32Mi } }
  - apiVersion: v1
    kind: Pod
    metadata: { name: neighbour }
    spec:
      nodeName: kind-worker2
      containers:
        - name: main
          image: lockstep.local/shell:1
          # It holds more than the other pod may.
          command: [sh, -c, 'all=$(head -c 40000000 /dev/zero | tr "\0" x); echo holding; while sleep 1d; do :; done']
  - apiVersion: apps/v1
    kind: Deployment
    metadata: { name: web }
    spec:
      selector: { matchLabels: { app: web } }
      template:
        metadata: { labels: { app: web } }
        spec:
          affinity:
            nodeAffinity:
              preferredDuringSchedulingIgnoredDuringExecution:
                - weight: 100
                  preference: { matchExpressions: [{ key: kubernetes.io/hostname, operator: In, values: [kind-worker3] }] }
          containers:
            - name: main
              image: lockstep.local/shell:1
              env: [{ name: NODE, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }]
              command:
                - sh
                - -c
                - |
                  cd /tmp; echo $NODE > index.html; mkdir cgi-bin
                  printf '#!/bin/sh\necho; echo $REMOTE_ADDR' > cgi-bin/client; chmod +x cgi-bin/client
                  exec httpd -f -p 8080
              readinessProbe: { httpGet: { port: 8080 } }
  - apiVersion: v1
    kind: Service
    metadata: { name: web }
    spec: { selector: { app: web }, ports: [{ port: 80, targetPort: 8080 }] }
  - apiVersion: apps/v1
    kind: DaemonSet
    metadata: { name: everywhere }
    spec:
      selector: { matchLabels: { app: everywhere } }
      template:
        metadata: { labels: { app: everywhere } }
        spec:
          containers:
            - name: main
              image: lockstep.local/shell:1
              env: [{ name: NODE, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }]
              command: [sh, -c, "echo $NODE > /tmp/index.html; exec httpd -f -h /tmp"]
  - apiVersion: v1
    kind: Service
    metadata: { name: everywhere }
    spec: { selector: { app: everywhere }, ports: [{ port: 80 }] }
  - apiVersion: v1
    kind: Pod
    metadata: { name: echo, labels: { app: echo } }
    spec:
      nodeName: kind-worker
      containers:
        - name: main
          image: lockstep.local/shell:1
          command: [nc, -ll, -p, "7", -e, cat]
          ports: [{ containerPort: 7, hostPort: 7007 }]
  - apiVersion: v1
    kind: Service
    metadata: { name: echo }
    spec: { type: NodePort, selector: { app: echo }, ports: [{ port: 7, nodePort: 30007 }] }
