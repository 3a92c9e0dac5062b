# THIS FILE HAS NEVER BEEN RUN. It has only been validated against Kubernetes' schemas.
#
# Run once for each founding node, and never again. It is a job and not an init
# container because a node that has lost its disk must rejoin the cluster, not
# found another. Fill in NODE, ZONE and IMAGE with envsubst.
apiVersion: batch/v1
kind: Job
metadata:
  name: "${NODE}-init"
spec:
  backoffLimit: 0
  ttlSecondsAfterFinished: 600
  template:
    spec:
      restartPolicy: Never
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
      containers:
        - name: init
          image: "${IMAGE}"
          args: [init, --kit, /etc/sealedsum]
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
