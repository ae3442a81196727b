# Gives each pod its name, which must resolve while the pod is not ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-servers
  labels:
    {{- include "probekv.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    {{- include "probekv.serverLabels" . | nindent 4 }}
  ports:
    - {name: main, port: {{ int .Values.port }}, targetPort: main}
    - {name: resp, port: {{ add .Values.port 1 }}, targetPort: resp}
    - {name: http, port: {{ add .Values.port 2 }}, targetPort: http}
---
# One address for stock Redis clients.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-resp
  labels:
    {{- include "probekv.labels" . | nindent 4 }}
spec:
  selector:
    {{- include "probekv.serverLabels" . | nindent 4 }}
  ports:
    - {name: resp, port: {{ add .Values.port 1 }}, targetPort: resp}
