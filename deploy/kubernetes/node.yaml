# THIS FILE HAS NEVER BEEN RUN. It has only been validated against Kubernetes' schemas.
#
# One node. Each has a workload of its own, so that a pod sees only its own kit.
# Fill in NODE, ZONE and IMAGE with envsubst. In the cluster file, the node's host
# is its name, and its url is that of the load balancer below.
apiVersion: v1
kind: Service
metadata:
  name: "${NODE}"
spec:
  clusterIP: None
  publishNotReadyAddresses: true # nodes need each other in order to become ready
  selector: {app.kubernetes.io/instance: "${NODE}"}
  ports:
    - {name: api, port: 7400}
    - {name: ledger-client, port: 7402}
    - {name: ledger-peer, port: 7403}
---
apiVersion: v1
kind: Service
metadata:
  name: "${NODE}-banks"
spec:
  type: LoadBalancer # must pass TCP through: TLS ends at the node
  publishNotReadyAddresses: true # banks fail over by themselves
  selector: {app.kubernetes.io/instance: "${NODE}"}
  ports:
    - {name: api, port: 7400}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: "${NODE}"
spec:
  replicas: 1
  serviceName: "${NODE}"
  selector:
    matchLabels: {app.kubernetes.io/instance: "${NODE}"}
  template:
    metadata:
      labels: {app.kubernetes.io/name: sealedsumd, app.kubernetes.io/instance: "${NODE}"}
    spec:
      terminationGracePeriodSeconds: 60
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        nodeAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchExpressions: [{key: topology.kubernetes.io/zone, operator: In, values: ["${ZONE}"]}]
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: sealedsumd}
      containers:
        - name: sealedsumd
          image: "${IMAGE}"
          ports:
            - {name: api, containerPort: 7400}
            - {name: admin, containerPort: 7401}
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          livenessProbe:
            httpGet: {path: /healthz, port: admin}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: admin}
            timeoutSeconds: 5
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: kit, mountPath: /etc/sealedsum, readOnly: true}
            - {name: data, mountPath: /var/lib/sealedsum}
      volumes:
        - name: kit
          secret: {secretName: "${NODE}-kit", defaultMode: 0440}
        - name: data
          persistentVolumeClaim: {claimName: "${NODE}-data"}
