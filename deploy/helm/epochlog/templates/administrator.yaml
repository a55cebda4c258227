{{- $settings := merge (deepCopy .Values.administrator) (pick .Values.worker "env" "envFrom" "volumes" "volumeMounts") }}
{{- $context := dict "root" . "role" "administrator" "settings" $settings }}
{{- $labels := include "epochlog.labels" $context }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-administrator
  labels: {{- $labels | nindent 4 }}
data:
  client.yaml: | {{- include "epochlog.cluster" $context | nindent 4 }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-administrator
  labels: {{- $labels | nindent 4 }}
spec:
  replicas: {{ $settings.replicas }}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "epochlog.pod" $context | nindent 6 }}
      # As process 1, "sleep" ignores the signal.
      terminationGracePeriodSeconds: 1
      containers:
        - {{- include "epochlog.container" $context | nindent 10 }}
            - {name: EPOCHLOG_CONFIG, value: /etc/epochlog/config/client.yaml}
          command: [sleep, infinity]
