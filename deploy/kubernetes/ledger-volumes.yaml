# The volumes of one ledger member. They have their own file, so that deleting ledger.yaml keeps the history.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: ledger
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 100Gi}
---
# Never snapshot this volume: it is how the node detects an old copy of the other.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: ledger-membership
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 1Gi}
