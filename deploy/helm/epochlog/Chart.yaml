apiVersion: v2
name: epochlog
description: A durable log store between a streaming job and its slow sinks
type: application
version: 0.6.0
appVersion: 0.6.0
