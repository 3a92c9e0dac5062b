# THIS FILE HAS NEVER BEEN RUN.
#
# A key holder's disk, and a job that draws its keys and prints their card. It is not an init
# container, because a holder that has lost its disk must stay away until the banks have its new card.
# Fill in HOLDER and IMAGE with envsubst. docs/holders.md has the steps.
#
# Keep this disk out of backups and snapshots: a holder whose pledges are rolled back could pledge twice.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: "${HOLDER}-data"
spec:
  accessModes: [ReadWriteOncePod]
  resources:
    requests: {storage: 10Gi}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: "${HOLDER}-init"
spec:
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: init
          image: "${IMAGE}"
          args: [init, --kit, /etc/sealedsum-holder, "${HOLDER}"]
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
