{{- $servers := list }}
{{- range until (int .Values.controller.replicas) }}
{{- $servers = append $servers (printf "https://%s-controller-%d.%s-controller:7480" $.Release.Name . $.Release.Name) }}
{{- end }}
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}-agent
spec:
  selector:
    matchLabels: { app.kubernetes.io/name: lockstep-agent, app.kubernetes.io/instance: {{ quote .Release.Name }} }
  template:
    metadata:
      labels: { app.kubernetes.io/name: lockstep-agent, app.kubernetes.io/instance: {{ quote .Release.Name }} }
    spec:
      automountServiceAccountToken: false
      nodeSelector: {{ toJson .Values.agent.nodeSelector }}
      tolerations: {{ toJson .Values.agent.tolerations }}
      terminationGracePeriodSeconds: {{ add .Values.agent.noticeSeconds 10 }}
      containers:
        - name: agent
          args: [agent, --ephemeral, --data, /work/agent, --notice, {{ .Values.agent.noticeSeconds }}s]
          {{- include "lockstep.container" . | nindent 10 }}
            - { name: LOCKSTEP_SERVER, value: {{ join "," $servers | quote }} }
            - { name: LOCKSTEP_NAME, value: $(POD_NAME) }
            {{- range $key, $value := .Values.agent.env }}
            - { name: {{ quote $key }}, value: {{ quote $value }} }
            {{- end }}
          # The default profiles forbid user namespaces.
          securityContext:
            seccompProfile: { type: Unconfined }
            appArmorProfile: { type: Unconfined }
      {{- include "lockstep.pod" . | nindent 6 }}
