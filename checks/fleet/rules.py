"""The rules of the fleet check, and the limits that several modules share."""

from enum import Enum

# How long payments may fail after a fault of one server, one zone or all servers starts or ends.
SERVER_RECOVERY_S = 5
ZONE_RECOVERY_S = 10
CLUSTER_RECOVERY_S = 10


class FleetRule(Enum):
    SCHEDULE = "every phase ends under load, and a started server is ready within 60 s"
    NO_CRASH = "no server exits by itself"
    JOIN = "a server with one seed joins under a new id and receives a replica"
    GROWTH = "the grown cluster has 4 shards a server, and no server has twice the mean replicas"
    ZONES = "every group always has a voter in each zone, and at most four"
    HOT_LEADERS = "the hottest shards have different leaders"
    HOT_REPLICAS = "no server has replicas of two of the hottest shards"
    REFUSAL = "drain and remove are refused with three servers"
    DRAIN = "a drained server has no replica, still coordinates, and receives replicas on --cancel"
    REMOVE = "a removed server, running or dead, is neither a member nor a voter"
    REBUILD = "a dead server's replicas are rebuilt, and only after the delay"
    THROTTLE = "a rebuild runs at most three moves at a time"
    ZONE_LOSS = "the loss of a zone, or of half of one, starts no rebuild"
    DISK = "a server with an empty or old disk keeps its id and recovers its replicas"
    PLACEMENT_DOWN = "without the placement group, payments on shards with a majority commit"
    AVAILABLE = "at other times too, such a payment commits within 5 s"
    THROUGHPUT = "commits are 90% of the benchmark's arrivals in every 5 s with all majorities"
    IDLE_MESSAGES = "idle messages per server do not grow with the cluster"
    IDLE_MAP_UPDATES = "idle placement messages per server do not grow with the cluster"
    IDLE_THREADS = "threads per server do not grow with the cluster"
    CONNECTIONS = "connections per server of an unused cluster do not grow with it"
    AUDIT = "the benchmark's audit and the history check pass"
    HEALTHY = "the cluster ends healthy"
