# Starts a new network's history. Apply it once, for one genesis member, before that member's ledger.yaml.
# It is no init container, because that would start a second history after the loss of the volume.
apiVersion: batch/v1
kind: Job
metadata:
  name: ledger-init
spec:
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      # The variables of a Service could collide with settings.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: init
          image: localhost/streamjury:latest
          args: [ledger, init]
          env:
            - {name: STREAMJURY_GENESIS, value: "/etc/streamjury/genesis.json"}
            - {name: STREAMJURY_DATA_DIRECTORY, value: "/var/lib/streamjury/ledger/data"}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: files, mountPath: /etc/streamjury, readOnly: true}
            - {name: ledger, mountPath: /var/lib/streamjury/ledger}
      volumes:
        - name: files
          # The default mode, 0644, would let every user read a key.
          secret: {secretName: ledger, defaultMode: 0440}
        - name: ledger
          persistentVolumeClaim: {claimName: ledger}
