# docs/kubernetes.md has the tasks that change these values.

# Required: an image that you have built from this checkout's Containerfile.
image: ""
imagePullSecrets: []

# Run `forkline cluster init` in a Job of `helm install`. With `helm template`, as under Argo CD,
# every sync counts as an installation: set it to false after the first.
initialize: true

# Secrets with the key `secret`. The previous one is also accepted, during a rotation.
secretName: forkline-secret
previousSecretName: ""
# A Secret with tls.crt, tls.key and ca.crt, for the nodes and the chart's etcd.
tlsSecretName: forkline-tls

clusterDomain: cluster.local
# A new pod has a new address. It stays unready until its peers' resolvers have dropped the old
# one, or the next pod would stop too early. 30 is the TTL of a default CoreDNS.
dnsCacheSeconds: 30

node:
  replicas: 3
  # Requested, and used to size the node. There is no CPU limit, since throttling delays every reply.
  cores: 4
  # The container's memory is this plus 2 GiB, and 256 MiB for each core.
  memoryBudgetGib: 8
  storage: 100Gi
  storageClassName: ""
  # Further node settings, such as FORKLINE_RETENTION_SECONDS: 2592000.
  env: {}
  podAnnotations: {}

# These three apply to the pods of the nodes and of etcd.
nodeSelector: {}
tolerations: []
# Pods of one kind never share a host, and zones differ by at most one of them. A host without a
# key's label gets no pod, so remove the zone's key on a cluster without zones.
topologyKeys: [kubernetes.io/hostname, topology.kubernetes.io/zone]

objectStore:
  # s3://, gs:// or az://BUCKET/PREFIX. Empty: the archives stay on the nodes' volumes.
  url: ""
  # Keep it well below node.storage.
  cacheGib: 50
  # A Secret of environment variables, such as AWS_REGION, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
  credentialsSecretName: ""
# Of the nodes' service account, to give it a cloud identity in place of credentials.
serviceAccountAnnotations: {}

etcd:
  # Default: `image`, which has Debian's etcd.
  image: ""
  quotaGib: 8
  storage: 20Gi
  storageClassName: ""
  resources:
    requests: {cpu: 1, memory: 2Gi}
  # `existing` while you replace a member's volume. A change restarts no pod.
  initialClusterState: new

# An etcd of your own, in place of the chart's three members.
externalEtcd:
  urls: []
  # A Secret with the nodes' client certificate (tls.crt, tls.key) and etcd's CA (ca.crt).
  tlsSecretName: ""
  # If etcd has users: the nodes' user, and a Secret with the key `password`.
  user: ""
  passwordSecretName: ""
