{{/* Each template takes a dictionary with the chart's "root" and a "role". */}}

{{- define "epochlog.labels" -}}
app.kubernetes.io/name: epochlog
app.kubernetes.io/instance: {{ .root.Release.Name }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{/* The part of a pod's host name that follows its own name. */}}
{{- define "epochlog.domain" -}}
{{ .root.Release.Name }}-{{ .role }}.{{ .root.Release.Namespace }}.svc.{{ .root.Values.clusterDomain }}
{{- end }}

{{/* The content of client.yaml, and of the cluster section of node.yaml. */}}
{{- define "epochlog.cluster" -}}
cluster_id: {{ required "set clusterId to the id that 'epochlog cluster create-credentials' was given" .root.Values.clusterId | quote }}
coordinators:
{{- $domain := include "epochlog.domain" (dict "root" .root "role" "coordinator") }}
{{- range $index := until (int .root.Values.coordinator.replicas) }}
{{- $id := printf "%s-coordinator-%d" $.root.Release.Name $index }}
  - {id: {{ $id }}, rpc_address: "{{ $id }}.{{ $domain }}:{{ $.root.Values.port }}"}
{{- end }}
tls:
  authority_file: /etc/epochlog/credentials/authority.crt
  certificate_file: /etc/epochlog/credentials/{{ .role }}.crt
  key_file: /etc/epochlog/credentials/{{ .role }}.key
{{- end }}

{{/* The fields that all pods have. "settings" holds the role's values. */}}
{{- define "epochlog.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 7400
  runAsGroup: 7400
  fsGroup: 7400
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
imagePullSecrets: {{ toJson .root.Values.imagePullSecrets }}
nodeSelector: {{ toJson (default dict .settings.nodeSelector) }}
tolerations: {{ toJson (default list .settings.tolerations) }}
volumes:
  - {name: config, configMap: {name: {{ .root.Release.Name }}-{{ .role }}}}
  - name: credentials
    secret:
      secretName: {{ default .root.Release.Name .root.Values.secretPrefix }}-{{ .role }}
      defaultMode: 288 # 0440
  - {name: temporary, emptyDir: {}}
  {{- if not .settings.storage }}
  - {name: data, emptyDir: {}}
  {{- end }}
  {{- range .settings.volumes }}
  - {{ toJson . }}
  {{- end }}
{{- end }}

{{/* The fields that all containers have. The list "env" comes last, so that callers extend it. */}}
{{- define "epochlog.container" -}}
name: epochlog
image: {{ required "set image; docs/kubernetes.md says how to build it" .root.Values.image | quote }}
resources: {{ toJson .settings.resources }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
volumeMounts:
  - {name: config, mountPath: /etc/epochlog/config, readOnly: true}
  - {name: credentials, mountPath: /etc/epochlog/credentials, readOnly: true}
  - {name: temporary, mountPath: /tmp}
  - {name: data, mountPath: /var/lib/epochlog}
  {{- range .settings.volumeMounts }}
  - {{ toJson . }}
  {{- end }}
envFrom: {{ toJson (default list .settings.envFrom) }}
env:
  {{- range .settings.env }}
  - {{ toJson . }}
  {{- end }}
{{- end }}
