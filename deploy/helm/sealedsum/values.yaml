# Each part is installed if its kit is set, to the name of a secret that has the kit's files.
# docs/deployment.md has the steps.

image:
  registry: localhost
  tag: "" # default: the chart's appVersion
  pullSecrets: []
storageClass: ""

node:
  kit: ""
  # Prepares a founder's disk, in place of running the node. Only 'helm install' takes it.
  init: false
  zone: ""
  disk: 100Gi
  resources:
    requests: {cpu: "2", memory: 4Gi}
    limits: {memory: 4Gi}
  # For the banks. It must pass TCP through, since TLS ends at the node.
  serviceType: LoadBalancer
  serviceAnnotations: {}
  # The networks of any nodes outside this Kubernetes cluster. The service then has the ledger's ports too.
  peers: []
  # Each node may begin an upgrade only in its own turn of this length. Use the same in every release.
  turn: 30s
  # If several nodes share a namespace, set this in just one of their releases, so that only one is evicted at a time.
  disruptionBudget: false

# A key holder belongs in a bank's own cluster. Keep its disk out of backups and snapshots.
holder:
  kit: ""
  # Draws the keys of the holder that the release is named after, and prints its card, in place of running it.
  init: false
  disk: 10Gi
  resources:
    requests: {cpu: "2", memory: 2Gi}
    limits: {memory: 2Gi}

backup:
  kit: "" # a reader's
  schedule: "17 * * * *"
  out: "" # s3://BUCKET/PREFIX
  keep: 30d
  encryptTo: []
  env: "" # a secret with the AWS_* variables
  serviceAccount: "" # or one that has a role in the cloud
  disk: 50Gi # for a copy of the newest backup
  resources: {}

# One command with an operator's kit, such as [recover, --gone=node-4]. Every install or upgrade runs it.
operator:
  kit: ""
  args: []
  files: "" # a secret to mount at /files
  env: ""
  serviceAccount: ""
  disk: 1Gi
  resources: {}

monitoring:
  namespace: monitoring # may reach the admin port, which has no authentication
  serviceMonitor: false
