# THIS FILE HAS NEVER BEEN RUN. It has only been validated against Kubernetes' schemas.
#
# Once for the whole cluster.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: sealedsumd
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: sealedsumd}
---
# The probes need the admin port off loopback, and it has no authentication.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: sealedsumd
spec:
  podSelector:
    matchLabels: {app.kubernetes.io/name: sealedsumd}
  policyTypes: [Ingress]
  ingress:
    - ports: [{port: 7400}]
    - ports: [{port: 7402}, {port: 7403}]
      from:
        - podSelector:
            matchLabels: {app.kubernetes.io/name: sealedsumd}
    - ports: [{port: 7401}]
      from:
        - namespaceSelector:
            matchLabels: {kubernetes.io/metadata.name: monitoring}
