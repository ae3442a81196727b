# Sourced by scripts that start a cluster in $cluster_directory. Their exit deletes it.
# PROBEKV_LAUNCHER selects another launcher than the checkout's.
launcher=${PROBEKV_LAUNCHER:-$(readlink -f "$(dirname "${BASH_SOURCE[0]}")/../bin/probekv")}
# The servers run too briefly to repay the optimizing compiler's CPU time.
export PROBEKV_JAVA_OPTS=-XX:TieredStopAtLevel=1
cluster_directory=$(mktemp -d)

delete_cluster() {
  "$launcher" cluster stop --dir "$cluster_directory"
  local cluster_id
  cluster_id=$(sed -n 's/^cluster_id=//p' "$cluster_directory/server-1/identity.properties")
  rm -rf "$cluster_directory" "/dev/shm/probekv-$cluster_id"-*
}
trap delete_cluster EXIT

# Prints the field $1 of the first server in cluster.json.
read_server_field() {
  node -p 'require(process.argv[1]).servers[0][process.argv[2]]' "$cluster_directory/cluster.json" "$1"
}
