# The Helm chart

**Problem.** `cluster configure` writes one directory for each node, from a list of hosts. Pods come from a template, and learn their name and zone only when they start.

| Question | Options | Chosen, and why |
|---|---|---|
| A pod's identity | A file for each pod; an init container; variables in `node.yaml` | Variables. An unset or empty one is an error, since a node without its zone would place replicas wrongly. |
| Certificates | One for each pod; Helm's `genSignedCert`; one for each role | One for each role. A peer checks only the cluster and the role. Helm cannot set the subject's `O` and `OU`. |
| Zones | A StatefulSet for each zone; an init container that reads its Node; the pod's topology label | The label, which needs Kubernetes 1.35. Three sets would restart three blob nodes at once, which may hold all replicas of a blob. Reading a Node needs a cluster-wide permission. |
| The address to bind | The pod's IP; its own host name | The host name, because an IPv6 address needs brackets and an IPv4 one may have none. |
| Changing the coordinators' count | Allow; refuse | Refused from an annotation. Pods with different member lists could form two majorities. `helm template` cannot look it up, so tools that only render the chart lack this check. |

## What was run

- **`HelmChartIT`** starts the rendered pods as processes, and runs a job.
- **Kubernetes 1.34.3** with the gate `PodTopologyLabelsAdmission`, and Helm 4.2.0: API server, scheduler and controllers, six Node objects in zones of 3, 2 and 1, and a script in place of the kubelets. Strict validation and the `restricted` pod security level accepted all objects. Each zone got one coordinator and two blob nodes, with their labels. During an upgrade of the image, at most one pod of each role was down.
- **The Containerfile,** with Buildah, on a base of Bash, a few tools and Temurin 25. As user 7400 the image started a local cluster.

Not run: a kubelet, probes, a storage driver, cluster DNS, a read-only root file system, and the default base image. A rolling restart cannot put the leader last, so it may cost up to three changes of leader.
