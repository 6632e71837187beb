# Required: the image of the repository's Containerfile.
image: ""
imagePullSecrets: []
clusterDomain: cluster.local
# Empty selects the default class.
storageClassName: ""

# The keys of privacy-relay.toml. The chart adds the addresses and directories.
config:
  verifier: regions
  video:
    model_directory: /opt/privacy-relay/models
  worker:
    # A detector needs one core for each slot.
    slot_count: 4
  gateway:
    listen_host: 0.0.0.0
    core_count: 8

# Each entry gets relays, and workers with a certificate of their own. A frame needs two domains, and the third is the
# spare. Give them disjoint selectors, such as {topology.kubernetes.io/zone: eu-1a}: without one, a faulty host can
# run the workers of two domains. `extraArguments` go to the domain's relays and workers.
failureDomains:
  - {name: a, nodeSelector: {privacy-relay/failure-domain: a}}
  - {name: b, nodeSelector: {privacy-relay/failure-domain: b}}
  - {name: c, nodeSelector: {privacy-relay/failure-domain: c}}

# No role has a CPU limit, because throttling makes frames late.
store:
  storage: 20Gi
  resources: {requests: {cpu: "1", memory: 2Gi}}
controller:
  storage: 10Gi
  resources: {requests: {cpu: "2", memory: 1Gi}}
relay:
  replicasPerDomain: 1
  # It must exceed config.relay.audit_max_bytes.
  storage: 10Gi
  resources: {requests: {cpu: "1", memory: 1Gi}}
worker:
  replicasPerDomain: 1
  resources: {requests: {cpu: "4", memory: 1Gi}}
  autoscaling:
    # Needs the Prometheus Adapter with packaging/prometheus/adapter-values.yaml.
    enabled: true
    maxReplicasPerDomain: 100
    # The share of the admission limit. The rest admits streams while new workers start.
    targetLoad: 700m
enroller:
  replicas: 2
  resources: {requests: {cpu: "2", memory: 2Gi}}
# A gateway uses its host's network, because phones and viewers connect to that host.
gateway:
  replicas: 1
  nodeSelector: {}
  # A Secret of the type kubernetes.io/tls that phones and viewers trust.
  certificateSecret: privacy-relay-media
  resources: {requests: {cpu: "8", memory: 4Gi}}

# For the Prometheus Operator and Grafana's sidecar.
monitoring:
  enabled: false
  labels: {}
