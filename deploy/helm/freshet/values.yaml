image:
  # Where you have pushed the image that scripts/release builds.
  repository: freshet
  # The default is the chart's appVersion.
  tag: ""
  pullSecrets: []

# Required: s3://bucket/prefix. It is the only thing that holds data which can't be made again.
store: ""
# Required: the name of a Secret whose key `token` is an administrator's token.
tokenSecret: ""
# The name of a Secret with variables for all nodes, such as AWS_ACCESS_KEY_ID.
environmentSecret: ""
# Variables for all nodes, such as AWS_REGION. Every flag is one: --epoch-interval is FRESHET_EPOCH_INTERVAL.
environment: {}
# For a cloud's own way of granting access to the bucket.
serviceAccountName: ""

coordinators:
  # One leads, and the others stand by.
  replicas: 2
  resources:
    requests: { cpu: 1, memory: 1Gi }
  # Each has a persistent claim, on which it notes in a few bytes how far it has written the log.
  note:
    volumeSize: 1Gi
    # The default is the cluster's default class.
    storageClass: ""

gateways:
  replicas: 2
  # Its --memory. It takes up to 200 MiB more.
  memory: 3GiB
  resources:
    requests: { cpu: 2, memory: 4Gi }
    limits: { memory: 4Gi }
  # Such as FRESHET_ALLOW_ORIGIN, or FRESHET_JWT_KEYS together with FRESHET_JWT_AUDIENCE.
  environment: {}
  # The name of a Secret of type kubernetes.io/tls. Without one, clients are served in the clear.
  tlsSecret: ""
  # The name of a Secret whose keys are the passwords that tables name, for Kafka and PostgreSQL.
  sourcesSecret: ""
  serviceType: ClusterIP

# The settings of every pool of workers, unless the pool has its own.
workers:
  replicas: 3
  threads: 4
  # Its --memory. It takes up to 200 MiB more.
  memory: 7GiB
  resources:
    requests: { cpu: 4, memory: 8Gi }
    limits: { memory: 8Gi }
  # How long a worker that is told to stop has for handing over its share. Killing it sooner costs a recovery, and no data.
  drainSeconds: 300
  cache:
    # Its --cache-size, which must leave the volume 2 GB free.
    size: 45GiB
    volumeSize: 50Gi
    # With a class, each worker keeps its volume when it restarts. Without, the cache is on the node's own disk.
    storageClass: ""
  # Follows the gauge freshet_workers_needed. It needs an adapter for external metrics; see docs/how-to/deploying.md.
  autoscaling:
    enabled: false
    minReplicas: 2
    maxReplicas: 32

# Each is a StatefulSet. For another pool, add a line such as `adhoc: { replicas: 1 }`.
pools:
  default: {}
