{{- range $zone := .Values.zones }}
{{- $name := printf "%s-%s" $.Release.Name $zone }}
{{- if gt (len $name) 52 }}
{{- fail (printf "the StatefulSet name %s has %d characters, and the maximum is 52" $name (len $name)) }}
{{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels:
    {{- include "probekv.serverLabels" $ | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}-servers
  replicas: {{ int $.Values.serversPerZone }}
  # No server is ready before the initialization, which needs all of them.
  podManagementPolicy: Parallel
  # Rolling updates of the StatefulSets would run at the same time, and stop every replica of a shard.
  updateStrategy:
    type: OnDelete
  selector:
    matchLabels:
      {{- include "probekv.serverLabels" $ | nindent 6 }}
      probekv/zone: {{ $zone | quote }}
  template:
    metadata:
      labels:
        {{- include "probekv.serverLabels" $ | nindent 8 }}
        probekv/zone: {{ $zone | quote }}
      annotations: {{ toJson $.Values.podAnnotations }}
    spec:
      {{- include "probekv.podSettings" $ | nindent 6 }}
      terminationGracePeriodSeconds: 60
      nodeSelector: {{ merge (dict $.Values.zoneLabel $zone) $.Values.nodeSelector | toJson }}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              {{- include "probekv.serverLabels" $ | nindent 14 }}
      containers:
        - name: server
          {{- include "probekv.containerSettings" $ | nindent 10 }}
          # Kubernetes has no setting for the descriptor limit.
          command: [bash, -c, 'ulimit -n {{ int $.Values.openFileLimit }} && exec /opt/probekv/bin/probekv "$@"', probekv]
          args:
            - server
            - --zone={{ $zone }}
            - --data-dir=/data/server
            - --sync-counter-dir=/run/probekv
            - --tls-dir=/etc/probekv/tls
            - --listen=0.0.0.0:{{ int $.Values.port }}
            - --advertise=$(POD_NAME).{{ include "probekv.addressSuffix" $ }}
            - --seeds={{ include "probekv.addresses" (dict "root" $ "count" 1) }}
            - --loops={{ int $.Values.loops }}
            {{- range $.Values.extraArguments }}
            - {{ quote . }}
            {{- end }}
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef:
                  fieldPath: metadata.name
            - name: PROBEKV_JAVA_OPTS
              value: {{ $.Values.javaOptions | quote }}
          ports:
            - {name: main, containerPort: {{ int $.Values.port }}}
            - {name: resp, containerPort: {{ add $.Values.port 1 }}}
            - {name: http, containerPort: {{ add $.Values.port 2 }}}
          startupProbe:
            httpGet: {path: /health, port: http}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: {path: /health, port: http}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /ready, port: http}
            periodSeconds: 2
            timeoutSeconds: 2
          resources: {{ toJson $.Values.resources }}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: sync-counter, mountPath: /run/probekv}
            - {name: tls, mountPath: /etc/probekv/tls, readOnly: true}
            - {name: temporary, mountPath: /tmp}
      volumes:
        # It outlives the container but not the pod, so no node keeps the counter of a server that has moved.
        - name: sync-counter
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
        - name: tls
          secret: {secretName: {{ $.Values.tls.serverSecret | quote }}, defaultMode: 0440}
        - name: temporary
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests:
            storage: {{ $.Values.storage.size | quote }}
{{- end }}
