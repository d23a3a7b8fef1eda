# One issuer and sentinel. The Secret "sponsor" has genesis.json, service.key and token.secret; see docs/deployment.md.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: sponsor
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 5Gi}
---
apiVersion: v1
kind: Service
metadata:
  name: sponsor
spec:
  type: LoadBalancer
  # Keeps each client's source address.
  externalTrafficPolicy: Local
  selector: {app.kubernetes.io/name: streamjury, app.kubernetes.io/component: sponsor}
  ports:
    - {name: issuer, port: 7300, targetPort: issuer}
    - {name: issuer-udp, port: 7300, targetPort: issuer-udp, protocol: UDP}
    - {name: sentinel, port: 7301, targetPort: sentinel}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: sponsor
spec:
  # One process for each key. A StatefulSet stops its pod before it starts the next.
  replicas: 1
  serviceName: sponsor
  selector:
    matchLabels: {app.kubernetes.io/name: streamjury, app.kubernetes.io/component: sponsor}
  template:
    metadata:
      labels: {app.kubernetes.io/name: streamjury, app.kubernetes.io/component: sponsor}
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
        - name: sponsor
          image: localhost/streamjury:latest
          args: [sponsor, run]
          env:
            - {name: STREAMJURY_GENESIS, value: "/etc/streamjury/genesis.json"}
            - {name: STREAMJURY_DATA_DIRECTORY, value: "/var/lib/streamjury/sponsor/data"}
            - {name: STREAMJURY_SERVICE_KEY, value: "/etc/streamjury/service.key"}
            - {name: STREAMJURY_TOKEN_SECRET, value: "/etc/streamjury/token.secret"}
            - {name: STREAMJURY_ISSUER_LISTEN_ADDRESS, value: "0.0.0.0:7300"}
            - {name: STREAMJURY_SENTINEL_LISTEN_ADDRESS, value: "0.0.0.0:7301"}
            - {name: STREAMJURY_MONITOR_ADDRESS, value: "0.0.0.0:9400"}
            - {name: STREAMJURY_LOG_FORMAT, value: "json"}
          ports:
            - {name: issuer, containerPort: 7300}
            - {name: issuer-udp, containerPort: 7300, protocol: UDP}
            - {name: sentinel, containerPort: 7301}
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
            - {name: sponsor, mountPath: /var/lib/streamjury/sponsor}
      volumes:
        - name: files
          # The default mode, 0644, would let every user read a key.
          secret: {secretName: sponsor, defaultMode: 0440}
        - name: sponsor
          persistentVolumeClaim: {claimName: sponsor}
