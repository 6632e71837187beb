# Containers, service discovery and adding a worker

Adding a worker took five steps, among them an edit of Prometheus's targets, and there was no image, chart, scaling rule or dashboard.

| Question | Chosen | Rejected, by argument |
| --- | --- | --- |
| How a new worker gets its key | One export for each failure domain, copied to its hosts. The script reads the domain from the certificate. | A join token: a running node would need the CA's key, which now stays offline. |
| How Prometheus finds nodes | Its HTTP service discovery, on every controller, from an address in each hello | A command that rewrites `targets.json`: it needs a timer and an admin key on the Prometheus host. |
| Credentials of that route | None, like `/metrics` | An admin token expires, and can view every stream. |
| Failure domains in Kubernetes | One Deployment, Secret and node selector for each | One Deployment that reads its node's zone: every pod would need the keys of all domains. |
| The scaling signal | Admitted load over the admission limit, as one value for all domains' autoscalers | CPU time: admission refuses at a measured capacity, which no fixed CPU target follows. |
| Relay upgrades | `OnDelete` | Rolling updates: each domain's StatefulSet restarts one relay at the same time, and a stream's two relays are in different domains. |

Discovery drops a worker that has crashed, so `up == 0` no longer reports it. The leader's `missing_nodes` does.

No container engine was available. `helm lint` accepts much that a cluster refuses, and says nothing about whether the pods work. So the test installs the chart into
conda-forge's `kube-apiserver`, reads the objects back, and starts each container with `bwrap`: its user, its volumes with their modes, and a read-only root. That takes 15 s.

Helm reads every number of a values file as a float, and `toToml` then writes `slot_count = 4.0`. The template removes that suffix.

## Left to do

- The image has never been built, and no kubelet, autoscaler or Grafana has run these files.
- Gateways do not register with the controllers, so outside Kubernetes they are listed by hand. The chart does not scale them automatically.
