apiVersion: v1
kind: ConfigMap
metadata: { name: list }
data: { second: {{ index .Values.list 1 | quote }} }
