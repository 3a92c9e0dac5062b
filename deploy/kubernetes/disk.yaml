# THIS FILE HAS NEVER BEEN RUN. It has only been validated against Kubernetes' schemas.
#
# One node's disk. Fill in NODE and DISK with envsubst.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: "${NODE}-data"
spec:
  accessModes: [ReadWriteOncePod]
  resources:
    requests: {storage: "${DISK}"}
