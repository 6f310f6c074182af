# docs/kubernetes.md explains these.

# The cluster's id. Give each founding a new one. Required.
cluster: ""

# True for the first install only. It prepares the voters' disks, and starts nothing that serves.
# It is off because a voter that lost its disk could otherwise found an empty catalog. There is no gain to measure.
# See journal/decisions/kubernetes.md.
founding: false

# With founding: begin with a backup, and not with an empty catalog.
restore:
  # The volume claim that has it, such as backups-RELEASE-voter-0.
  claimName: ""
  # A file on that volume. Default: its newest backup.
  file: ""
  # More arguments of 'fedcat backup restore', such as [--keys=keep, --grants=keep].
  arguments: []

# The voters back the catalog up by themselves.
backups:
  enabled: true
  # Each voter gets a second volume. Choose a class whose volumes do not fail together with those of voters.storage.
  storage:
    size: 10Gi
    className: ""
  # In place of those, a ReadWriteMany claim of your own, on which the voters share the work.
  claimName: ""

image:
  # Where you pushed the image. Required.
  repository: ""
  # Default: the chart's appVersion.
  tag: ""
  pullPolicy: IfNotPresent
  pullSecrets: []

clusterDomain: cluster.local

security:
  # False lets anyone who reaches a pod do anything.
  enabled: true
  # Holds ca.pem, operators.sha256, and node-POD.pem and node-POD.key for each voter and read replica.
  nodeSecret: fedcat-nodes
  # A kubernetes.io/tls Secret for the SQL server and the Iceberg REST front.
  endpointSecret: fedcat-endpoints
  # Holds the workers' access key, under the key "credential".
  workerSecret: fedcat-workers
  # More keys of each node's security section, such as oidc.
  settings: {}

# More keys of each node's configuration, such as retention_ms.
nodeSettings: {}

voters:
  # To change this on a running cluster, follow docs/kubernetes.md.
  count: 3
  storage:
    size: 20Gi
    className: ""
  # No two voters share a value of this label.
  topologyKey: kubernetes.io/hostname
  # Empty keeps the witness in the pod's memory, where it outlives a container but not the pod. A memory-backed directory
  # of the host, such as /dev/shm, also outlives a pod that is replaced on the same host. Its voter then rejoins without
  # waiting for all the others; the time saved was not measured. It is off because the restricted Pod Security Standard
  # forbids host paths. Turn it on where they are allowed. See journal/decisions/kubernetes.md.
  witnessHostPath: ""
  # The pod has its memory to itself, so the heap is touched at the start, and no cut waits for a fresh page.
  javaOptions: -XX:InitialRAMPercentage=60 -XX:MaxRAMPercentage=60 -XX:+AlwaysPreTouch
  resources:
    requests: {cpu: "2", memory: 4Gi}
    limits: {memory: 4Gi}
  nodeSelector: {}
  tolerations: []

replicas:
  count: 0
  javaOptions: -XX:InitialRAMPercentage=60 -XX:MaxRAMPercentage=60 -XX:+AlwaysPreTouch
  resources:
    requests: {cpu: "2", memory: 4Gi}
    limits: {memory: 4Gi}
  nodeSelector: {}
  tolerations: []

# How the workers and the two endpoints reach the stores.
stores:
  # Where each table's sources may be, as in docs/security.md. Required with security.
  locations: []
  # Holds stores.json, as in docs/real-stores.md.
  secret: ""
  # For access by the pod's identity, as to S3.
  serviceAccountName: ""
  env: []
  volumes: []
  volumeMounts: []

workers:
  count: 2
  # Patterns of tables, and other arguments of 'fedcat workers'.
  arguments: []
  javaOptions: -XX:MaxRAMPercentage=50
  resources:
    requests: {cpu: "2", memory: 4Gi}
    limits: {memory: 4Gi}
  nodeSelector: {}
  tolerations: []

sqlServer:
  count: 1
  # The limit on memory must hold --max-queries times (--query-memory + 768 MiB), 512 MiB for spare runners, and twice the heap.
  arguments: [--max-queries=4, --query-threads=4, --query-memory=1024]
  # It hides the server's secrets from the processes that run queries. It is off because the runtimes' default seccomp
  # profiles, which the restricted Pod Security Standard demands, forbid namespaces. Turn it on where yours allows them.
  # See journal/decisions/confined-runners.md.
  confineRunners: false
  javaOptions: -Xmx512m
  serviceType: ClusterIP
  resources:
    requests: {cpu: "2", memory: 9Gi}
    limits: {memory: 9Gi}
  nodeSelector: {}
  tolerations: []

icebergRest:
  count: 1
  arguments: []
  javaOptions: -XX:MaxRAMPercentage=50
  serviceType: ClusterIP
  resources:
    requests: {cpu: "1", memory: 2Gi}
    limits: {memory: 2Gi}
  nodeSelector: {}
  tolerations: []
