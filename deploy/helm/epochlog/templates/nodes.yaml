{{- $byZone := eq .Values.failureDomain "zone" }}
{{- $httpPort := add1 .Values.port }}
{{- $installed := lookup "apps/v1" "StatefulSet" .Release.Namespace (printf "%s-coordinator" .Release.Name) }}
{{- $memberCount := dig "metadata" "annotations" "epochlog/member-count" (toString .Values.coordinator.replicas) $installed }}
{{- if ne $memberCount (toString .Values.coordinator.replicas) }}
{{- fail (printf "coordinator.replicas must stay %s, because two lists of members could each form a majority" $memberCount) }}
{{- end }}
{{- range $role := list "coordinator" "blob" "worker" }}
{{- $settings := index $.Values $role }}
{{- $context := dict "root" $ "role" $role "settings" $settings }}
{{- $name := printf "%s-%s" $.Release.Name $role }}
{{- $labels := include "epochlog.labels" $context }}
{{- $cluster := include "epochlog.cluster" $context }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
data:
  node.yaml: |
    node_id: ${POD_NAME}
    failure_domain: ${FAILURE_DOMAIN}
    listen_address: ${POD_NAME}.{{ include "epochlog.domain" $context }}:{{ $.Values.port }}
    http_address: ${POD_NAME}.{{ include "epochlog.domain" $context }}:{{ $httpPort }}
    data_directory: /var/lib/epochlog/data
    cluster: {{- $cluster | nindent 6 }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  clusterIP: None
  # No node is ready until the coordinators have found each other.
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: rpc, port: {{ $.Values.port }}}
    - {name: http, port: {{ $httpPort }}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
---
# One set spans all zones, because a rolling restart would stop a pod of each set at the same time.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
  {{- if eq $role "coordinator" }}
  annotations: {epochlog/member-count: {{ quote $memberCount }}}
  {{- end }}
spec:
  serviceName: {{ $name }}
  replicas: {{ $settings.replicas }}
  podManagementPolicy: Parallel
  minReadySeconds: {{ $settings.minReadySeconds }}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
      annotations:
        epochlog/config-checksum: {{ sha256sum $cluster }}
        prometheus.io/scrape: "true"
        prometheus.io/port: {{ quote $httpPort }}
    spec:
      {{- include "epochlog.pod" $context | nindent 6 }}
      # A coordinator may serve for 15 s after the signal, and then has 10 s to stop.
      terminationGracePeriodSeconds: 30
      topologySpreadConstraints:
        - topologyKey: {{ ternary "topology.kubernetes.io/zone" "kubernetes.io/hostname" $byZone }}
          maxSkew: 1
          {{- if eq $role "worker" }}
          whenUnsatisfiable: ScheduleAnyway
          {{- else }}
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          {{- end }}
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      containers:
        - {{- include "epochlog.container" $context | nindent 10 }}
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - name: FAILURE_DOMAIN
              valueFrom:
                fieldRef:
                  fieldPath: {{ ternary "metadata.labels['topology.kubernetes.io/zone']" "spec.nodeName" $byZone }}
          args: [{{ $role }}, --config, /etc/epochlog/config/node.yaml]
          ports:
            - {name: rpc, containerPort: {{ $.Values.port }}}
            - {name: http, containerPort: {{ $httpPort }}}
          # A node serves HTTP only after it has read its disk.
          startupProbe: {httpGet: {path: /healthz, port: http}, periodSeconds: 2, timeoutSeconds: 3, failureThreshold: 900}
          livenessProbe: {httpGet: {path: /healthz, port: http}, periodSeconds: 10, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: http}, periodSeconds: 2, timeoutSeconds: 3}
  {{- if $settings.storage }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ $settings.storage }}}}
        {{- with $settings.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
  {{- end }}
{{- end }}
