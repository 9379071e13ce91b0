{{- $name := printf "%s-controller" .Release.Name }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}
  annotations: {{ toJson .Values.controller.serviceAccountAnnotations }}
---
# For clients.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  selector: { app.kubernetes.io/name: lockstep-controller, app.kubernetes.io/instance: {{ quote .Release.Name }} }
  ports: [{ name: https, port: 7480, appProtocol: https }]
---
# Gives each controller a name. Agents and other controllers must reach one that is not ready too.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: lockstep-controller, app.kubernetes.io/instance: {{ quote .Release.Name }} }
  ports: [{ name: https, port: 7480 }]
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
spec:
  serviceName: {{ $name }}
  replicas: {{ .Values.controller.replicas }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app.kubernetes.io/name: lockstep-controller, app.kubernetes.io/instance: {{ quote .Release.Name }} }
  template:
    metadata:
      labels: { app.kubernetes.io/name: lockstep-controller, app.kubernetes.io/instance: {{ quote .Release.Name }} }
    spec:
      serviceAccountName: {{ $name }}
      nodeSelector: {{ toJson .Values.controller.nodeSelector }}
      containers:
        - name: controller
          args: [controller, --listen, "0.0.0.0:7480", --advertise, "https://$(POD_NAME).{{ $name }}:7480"]
          {{- include "lockstep.container" . | nindent 10 }}
            - { name: LOCKSTEP_OBJECTS, value: {{ required "set objects, as in s3://bucket/prefix" .Values.objects | quote }} }
            {{- with .Values.newFarm }}
            - { name: LOCKSTEP_NEW_FARM, value: {{ quote . }} }
            {{- end }}
            {{- range $key, $value := .Values.controller.env }}
            - { name: {{ quote $key }}, value: {{ quote $value }} }
            {{- end }}
          {{- with .Values.controller.envSecret }}
          envFrom: [{ secretRef: { name: {{ quote . }} } }]
          {{- end }}
          readinessProbe:
            httpGet: { path: /readyz, port: 7480, scheme: HTTPS }
          resources: {{ toJson .Values.controller.resources }}
      {{- include "lockstep.pod" . | nindent 6 }}
