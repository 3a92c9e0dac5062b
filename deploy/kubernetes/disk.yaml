# One node's disk. Fill in NODE and DISK with envsubst.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: "${NODE}-data"
spec:
  accessModes: [ReadWriteOncePod]
  resources:
    requests: {storage: "${DISK}"}
