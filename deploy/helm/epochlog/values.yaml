# See docs/kubernetes.md. Sizes are explained in docs/deployment.md.

# Required: the image with its tag, and the id that "cluster create-credentials" was given.
image: ""
clusterId: ""
imagePullSecrets: []

# The credentials of ROLE are in the secret PREFIX-ROLE. The default prefix is the release's name.
secretPrefix: ""

# "zone" needs Kubernetes 1.35, which copies a machine's zone to its pods. "machine" needs nothing.
failureDomain: zone

# The next port serves metrics and health checks.
port: 7400
clusterDomain: cluster.local

# Each role takes these keys. Workers have no volume, because they keep no durable state.
coordinator:
  # 3 or 5. It cannot be changed after the installation.
  replicas: 3
  storage: 10Gi
  storageClassName: ""
  # A rolling restart waits this long after a pod is ready.
  minReadySeconds: 20
  resources: {requests: {cpu: "1", memory: 2Gi}, limits: {memory: 2Gi}}
  # These are fields of the pod and its container.
  env: []
  envFrom: []
  volumes: []
  volumeMounts: []
  nodeSelector: {}
  tolerations: []

blob:
  # At least 4, so that one may be down. Drain a node before you lower it.
  replicas: 6
  storage: 100Gi
  storageClassName: ""
  # Long enough to repair the blobs that were open when the pod stopped.
  minReadySeconds: 30
  resources: {requests: {cpu: "2", memory: 2Gi}, limits: {memory: 2Gi}}

worker:
  replicas: 3
  minReadySeconds: 10
  resources: {requests: {cpu: "2", memory: 2Gi}, limits: {memory: 2Gi}}

# A pod with the administrator's credentials, for "kubectl exec". It gets the workers' variables
# and volumes, because "job submit" checks sources and sinks.
administrator:
  replicas: 1
  resources: {requests: {cpu: 100m, memory: 512Mi}, limits: {memory: 1Gi}}
