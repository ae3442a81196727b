apiVersion: v2
name: probekv
description: A sharded, replicated, serializable key-value store
type: application
version: 1.3.0
appVersion: "1.3.0"
kubeVersion: ">=1.25.0-0"
