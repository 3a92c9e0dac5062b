# THIS FILE HAS NEVER BEEN RUN.
#
# One key holder, in a member bank's own cluster and never in that of the nodes' operator.
# It only connects out, so it has no service. Fill in HOLDER and IMAGE with envsubst.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: "${HOLDER}"
spec:
  replicas: 1 # never more: two copies of one holder could pledge for two sets of banks
  serviceName: "${HOLDER}"
  selector:
    matchLabels: {app.kubernetes.io/instance: "${HOLDER}"}
  template:
    metadata:
      labels: {app.kubernetes.io/name: sealedsum-holder, app.kubernetes.io/instance: "${HOLDER}"}
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: holder
          image: "${IMAGE}"
          ports:
            - {name: admin, containerPort: 7401}
          resources:
            requests: {cpu: "2", memory: 2Gi}
            limits: {memory: 2Gi}
          # It has no liveness probe, since /readyz fails while the nodes are away, and a restart would not help.
          readinessProbe:
            httpGet: {path: /readyz, port: admin}
            timeoutSeconds: 5
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: kit, mountPath: /etc/sealedsum-holder, readOnly: true}
            - {name: data, mountPath: /var/lib/sealedsum-holder}
      volumes:
        - name: kit
          secret: {secretName: "${HOLDER}-kit", defaultMode: 0440}
        - name: data
          persistentVolumeClaim: {claimName: "${HOLDER}-data"}
---
# The probe needs the admin port off loopback, and it has no authentication.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: "${HOLDER}"
spec:
  podSelector:
    matchLabels: {app.kubernetes.io/instance: "${HOLDER}"}
  policyTypes: [Ingress]
  ingress:
    - ports: [{port: 7401}]
      from:
        - namespaceSelector:
            matchLabels: {kubernetes.io/metadata.name: monitoring}
