apiVersion: v1
kind: Pod
metadata: { name: cache }
spec:
  containers:
    - name: cache
      image: lockstep.local/shell:1
      command: [bash, -c, "echo filling; text=x; while true; do text=$text$text; done"]
      resources: { limits: { memory: 32Mi } }
