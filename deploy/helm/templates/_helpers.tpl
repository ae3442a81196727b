{{- define "probekv.labels" -}}
app.kubernetes.io/name: probekv
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "probekv.serverLabels" -}}
{{ include "probekv.labels" . }}
app.kubernetes.io/component: server
{{- end }}

{{/* What follows a pod's name in its address. The address identifies the server, so it must never change. */}}
{{- define "probekv.addressSuffix" -}}
{{ .Release.Name }}-servers.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}:{{ int .Values.port }}
{{- end }}

{{/* The comma-separated addresses of the first `count` pods of each zone. */}}
{{- define "probekv.addresses" -}}
{{- $addresses := list }}
{{- range $index := until (int .count) }}
{{- range $zone := $.root.Values.zones }}
{{- $suffix := include "probekv.addressSuffix" $.root }}
{{- $addresses = append $addresses (printf "%s-%s-%d.%s" $.root.Release.Name $zone $index $suffix) }}
{{- end }}
{{- end }}
{{- join "," $addresses }}
{{- end }}

{{- define "probekv.podSettings" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
tolerations: {{ toJson .Values.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile:
    type: RuntimeDefault
{{- end }}

{{- define "probekv.containerSettings" -}}
image: {{ printf "%s:%s" .Values.image.repository (toString (.Values.image.tag | default .Chart.AppVersion)) | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities:
    drop: [ALL]
{{- end }}
