# Two servers of different zones may hold the majority of a shard, so one budget covers all zones.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name | quote }}
  labels:
    {{- include "probekv.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      {{- include "probekv.serverLabels" . | nindent 6 }}
