apiVersion: v1
kind: ServiceAccount
metadata:
  name: site-operator
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: site-operator
rules:
  - { apiGroups: [example.com], resources: [sites], verbs: [get, list, watch] }
  - { apiGroups: [""], resources: [configmaps], verbs: [get, create, patch] }
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: site-operator
roleRef: { apiGroup: rbac.authorization.k8s.io, kind: Role, name: site-operator }
subjects:
  - { kind: ServiceAccount, name: site-operator, namespace: "{{ .Release.Namespace }}" }
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: site-operator
spec:
  selector:
    matchLabels: { app: site-operator }
  template:
    metadata:
      labels: { app: site-operator }
    spec:
      serviceAccountName: site-operator
      # So that there is no image to build, the script runs in the image that every cluster has, with the node's kubectl.
      containers:
        - name: operator
          image: lockstep.local/shell:1
          command: [bash, -c, {{ .Files.Get "operator.sh" | quote }}]
          volumeMounts:
            - { name: kubectl, mountPath: /usr/local/bin/kubectl, readOnly: true }
      volumes:
        - { name: kubectl, hostPath: { path: /usr/local/bin/kubectl, type: File } }
