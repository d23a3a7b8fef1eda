# One ledger member. The Secret "ledger" has genesis.json and ledger.key; see docs/deployment.md.
apiVersion: v1
kind: Service
metadata:
  name: ledger
spec:
  type: LoadBalancer
  # Keeps each client's source address.
  externalTrafficPolicy: Local
  # A node is ready only with a majority, which it reaches through the peer ports.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: streamjury, app.kubernetes.io/component: ledger}
  ports:
    - {name: api, port: 7100, targetPort: api}
    - {name: peer, port: 7101, targetPort: peer}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: ledger
spec:
  # One process for each key. A StatefulSet stops its pod before it starts the next.
  replicas: 1
  serviceName: ledger
  selector:
    matchLabels: {app.kubernetes.io/name: streamjury, app.kubernetes.io/component: ledger}
  template:
    metadata:
      labels: {app.kubernetes.io/name: streamjury, app.kubernetes.io/component: ledger}
      annotations: {prometheus.io/scrape: "true", prometheus.io/port: "9400"}
    spec:
      automountServiceAccountToken: false
      # The variables of a Service could collide with settings.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: ledger
          image: localhost/streamjury:latest
          args: [ledger, run]
          env:
            - {name: STREAMJURY_GENESIS, value: "/etc/streamjury/genesis.json"}
            - {name: STREAMJURY_DATA_DIRECTORY, value: "/var/lib/streamjury/ledger/data"}
            - {name: STREAMJURY_MEMBERSHIP_FILE, value: "/var/lib/streamjury/ledger-membership/membership"}
            - {name: STREAMJURY_NODE_KEY, value: "/etc/streamjury/ledger.key"}
            - {name: STREAMJURY_API_LISTEN_ADDRESS, value: "0.0.0.0:7100"}
            - {name: STREAMJURY_PEER_LISTEN_ADDRESS, value: "0.0.0.0:7101"}
            - {name: STREAMJURY_MONITOR_ADDRESS, value: "0.0.0.0:9400"}
            - {name: STREAMJURY_LOG_FORMAT, value: "json"}
          ports:
            - {name: api, containerPort: 7100}
            - {name: peer, containerPort: 7101}
            - {name: monitor, containerPort: 9400}
          readinessProbe:
            httpGet: {path: /readyz, port: monitor}
            periodSeconds: 2
            timeoutSeconds: 5
          livenessProbe:
            httpGet: {path: /healthz, port: monitor}
            timeoutSeconds: 10
            failureThreshold: 6
          # No CPU limit: throttling delays messages and heartbeats.
          resources:
            requests: {cpu: "2", memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: files, mountPath: /etc/streamjury, readOnly: true}
            - {name: ledger, mountPath: /var/lib/streamjury/ledger}
            - {name: ledger-membership, mountPath: /var/lib/streamjury/ledger-membership}
      volumes:
        - name: files
          # The default mode, 0644, would let every user read a key.
          secret: {secretName: ledger, defaultMode: 0440}
        - name: ledger
          persistentVolumeClaim: {claimName: ledger}
        - name: ledger-membership
          persistentVolumeClaim: {claimName: ledger-membership}
