# The Helm chart leaves restarts to the operator, and keeps the sync counter in the pod

Nothing existed for Kubernetes. No container engine was available, so the chart has run only as processes
(`checks/chart.py`): the files that the Dockerfile copies, the rendered commands, a wildcard certificate on the pods' DNS
names through `jdk.net.hosts.file`, and secrets as links into `..data`. Scheduling, volumes, `fsGroup`, the read-only root
and the base image are untested. The options below were reasoned about, not measured.

| Question | Chosen | Rejected |
|---|---|---|
| Updates | `OnDelete`, one zone at a time by hand | `RollingUpdate`: the three StatefulSets roll at once, and a disruption budget does not limit that. One StatefulSet for all zones cannot pin a pod's `--zone` to its node's. |
| Sync counter | `emptyDir` in memory | A `hostPath` on tmpfs survives the pod's recreation, so the server would vote at once. But a node keeps the counter of a pod that has moved, and would accept a copy of the volume from that moment. The cost of the choice: a recreated pod counts as a reboot. |
| Initialization | A plain Job, only if `.Release.IsInstall` | A `post-install` hook never runs under `--wait`, since no server is ready before it. A Job at each upgrade would create an empty cluster after the loss of all volumes. |
| Disruption budget | One, with `maxUnavailable: 1` | One for each zone would allow three evictions at once. At 1,000 servers one at a time is slow; a zone-aware budget needs a controller. |
| Descriptors | `ulimit -n` before `exec` | Kubernetes has no such field. The server would only warn. |
