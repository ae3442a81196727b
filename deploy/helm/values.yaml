image:
  repository: probekv
  # The default is the chart's appVersion.
  tag: ""
  pullSecrets: []

# Three or more values of the node label zoneLabel. Each gets a StatefulSet.
zones: []
zoneLabel: topology.kubernetes.io/zone
# Before lowering it, run `probekv remove` for the pods that will be deleted.
serversPerZone: 1

tls:
  # A Secret with the files of certs/server.
  serverSecret: probekv-server
  # A Secret with the files of certs/users/admin. Only the initialization uses it.
  adminSecret: probekv-admin

initialization:
  # Runs `probekv init` at the installation, and never at an upgrade.
  enabled: true
  # 0 selects the default of `probekv init`.
  shards: 0

storage:
  size: 100Gi
  # The default is the cluster's. Choose one that encrypts.
  className: ""

# The heap is a quarter of the memory limit, unless javaOptions has -Xmx. A CPU limit would throttle the event loops.
resources:
  requests:
    cpu: 4
    memory: 8Gi
  limits:
    memory: 8Gi
javaOptions: -Xms3g -Xmx3g -XX:+AlwaysPreTouch
# Without a CPU limit the server would count all CPUs of its node, so set this to three quarters of the request.
loops: 3
# A server exits if the container runtime's hard limit is lower.
openFileLimit: 65536

# RESP uses the next port, and HTTP the one after.
port: 7400
clusterDomain: cluster.local
# Further options of `probekv server`, such as --slow-threshold-ms=50.
extraArguments: []
podAnnotations: {}
nodeSelector: {}
tolerations: []
