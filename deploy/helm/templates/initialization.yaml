{{- if and .Values.initialization.enabled .Release.IsInstall }}
# Not a hook: with --wait, Helm would run one only after the servers are ready, which needs this Job.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-init
  labels:
    {{- include "probekv.labels" . | nindent 4 }}
spec:
  backoffLimit: 10
  template:
    metadata:
      labels:
        {{- include "probekv.labels" . | nindent 8 }}
        app.kubernetes.io/component: init
    spec:
      {{- include "probekv.podSettings" . | nindent 6 }}
      restartPolicy: Never
      nodeSelector: {{ toJson .Values.nodeSelector }}
      containers:
        - name: init
          {{- include "probekv.containerSettings" . | nindent 10 }}
          command: [/opt/probekv/bin/probekv]
          args:
            - init
            - --connect={{ include "probekv.addresses" (dict "root" . "count" .Values.serversPerZone) }}
            - --tls-dir=/etc/probekv/tls
            - --timeout-seconds=600
            {{- with int .Values.initialization.shards }}
            - --shards={{ . }}
            {{- end }}
          resources:
            requests: {cpu: 500m, memory: 1Gi}
            limits: {memory: 1Gi}
          volumeMounts:
            - {name: tls, mountPath: /etc/probekv/tls, readOnly: true}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - name: tls
          secret: {secretName: {{ .Values.tls.adminSecret | quote }}, defaultMode: 0440}
        - name: temporary
          emptyDir: {}
{{- end }}
