{{/* It ends in the list of variables, to which each kind of node adds its own. */}}
{{- define "lockstep.container" -}}
image: {{ required "set image to the one that scripts/image has built" .Values.image | quote }}
volumeMounts: [{ name: work, mountPath: /work }]
env:
  - { name: HOME, value: /work }
  - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
  - { name: LOCKSTEP_TOKEN, valueFrom: { secretKeyRef: { name: {{ quote .Values.tokenSecret }}, key: LOCKSTEP_TOKEN } } }
{{- end }}

{{/* Service links are off, since a Service named `lockstep` would set variables that look like settings. */}}
{{- define "lockstep.pod" -}}
enableServiceLinks: false
securityContext: { runAsUser: 7480, runAsGroup: 7480, fsGroup: 7480 }
volumes: [{ name: work, emptyDir: {} }]
{{- end }}
