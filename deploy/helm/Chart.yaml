apiVersion: v2
name: probekv
description: A sharded, replicated, serializable key-value store
type: application
version: 2.0.0
appVersion: "2.0.0"
kubeVersion: ">=1.25.0-0"
