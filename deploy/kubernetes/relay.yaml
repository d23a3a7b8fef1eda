# One relay. The Secret "relay" has genesis.json and relay.key; see docs/deployment.md.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: relay
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 1Gi}
---
apiVersion: v1
kind: Service
metadata:
  name: relay
spec:
  type: LoadBalancer
  # Keeps each client's source address.
  externalTrafficPolicy: Local
  selector: {app.kubernetes.io/name: streamjury, app.kubernetes.io/component: relay}
  ports:
    - {name: relay, port: 7200, targetPort: relay}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: relay
spec:
  # One process for each key. A StatefulSet stops its pod before it starts the next.
  replicas: 1
  serviceName: relay
  selector:
    matchLabels: {app.kubernetes.io/name: streamjury, app.kubernetes.io/component: relay}
  template:
    metadata:
      labels: {app.kubernetes.io/name: streamjury, app.kubernetes.io/component: relay}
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
        - name: relay
          image: localhost/streamjury:latest
          args: [relay, run]
          env:
            - {name: STREAMJURY_GENESIS, value: "/etc/streamjury/genesis.json"}
            - {name: STREAMJURY_DATA_DIRECTORY, value: "/var/lib/streamjury/relay/data"}
            - {name: STREAMJURY_NODE_KEY, value: "/etc/streamjury/relay.key"}
            - {name: STREAMJURY_LISTEN_ADDRESS, value: "0.0.0.0:7200"}
            - {name: STREAMJURY_MONITOR_ADDRESS, value: "0.0.0.0:9400"}
            - {name: STREAMJURY_LOG_FORMAT, value: "json"}
          ports:
            - {name: relay, containerPort: 7200}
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
            requests: {cpu: "1", memory: 1Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: files, mountPath: /etc/streamjury, readOnly: true}
            - {name: relay, mountPath: /var/lib/streamjury/relay}
      volumes:
        - name: files
          # The default mode, 0644, would let every user read a key.
          secret: {secretName: relay, defaultMode: 0440}
        - name: relay
          persistentVolumeClaim: {claimName: relay}
