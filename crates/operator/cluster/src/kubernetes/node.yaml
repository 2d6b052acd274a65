# A pod saves each renewal in its own Secret, so that it can come back without its volume.
apiVersion: v1
kind: ServiceAccount
metadata: { name: "keybraid-${NAME}", namespace: "${NAMESPACE}" }
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: { name: "keybraid-${NAME}", namespace: "${NAMESPACE}" }
rules:
  - { apiGroups: [""], resources: [secrets], resourceNames: ["${NAME}"], verbs: [get, update] }
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: { name: "keybraid-${NAME}", namespace: "${NAMESPACE}" }
roleRef: { apiGroup: rbac.authorization.k8s.io, kind: Role, name: "keybraid-${NAME}" }
subjects:
  - { kind: ServiceAccount, name: "keybraid-${NAME}", namespace: "${NAMESPACE}" }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: "${NAME}"
  namespace: "${NAMESPACE}"
spec:
  serviceName: keybraid
  # One process at a time holds an identity. A standby is another machine, with its own bundle and StatefulSet.
  replicas: 1
  # Otherwise a new image would restart every machine at once, whatever the budget says.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: { app.kubernetes.io/name: keybraid, app.kubernetes.io/instance: "${NAME}" }
  template:
    metadata:
      labels:
        app.kubernetes.io/name: keybraid
        app.kubernetes.io/instance: "${NAME}"
        app.kubernetes.io/component: node
        keybraid/site: "${SITE}"
    spec:
      serviceAccountName: "keybraid-${NAME}"
      enableServiceLinks: false
      affinity:
        podAntiAffinity:
          # A site's two machines never share a host, and its witnesses seldom do.
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app.kubernetes.io/name: keybraid, keybraid/site: "${SITE}" }
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector:
                  matchLabels: { app.kubernetes.io/name: keybraid, app.kubernetes.io/component: node }
      securityContext:
        runAsNonRoot: true
        runAsUser: 14014
        runAsGroup: 14014
        fsGroup: 14014
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: node
          image: keybraid
          imagePullPolicy: IfNotPresent
          command: [keybraidd, --config, /etc/keybraid/node/node.toml, --data, /var/lib/keybraid/data]
          env:
            - { name: KEYBRAID_SECRET, value: "${NAME}" }
            # A node whose disk has failed leaves a mark there, and stays down until its pod is deleted.
            - { name: RUNTIME_DIRECTORY, value: /run/keybraid }
          ports:
            - { name: api, containerPort: ${API} }
            - { name: peers, containerPort: ${PEERS} }
            - { name: monitor, containerPort: ${MONITOR} }
          # A large store takes a while to open.
          startupProbe:
            httpGet: { path: /healthz, port: monitor }
            periodSeconds: 1
            failureThreshold: 600
          # A restart mends only a process that has stuck, so a busy one gets a minute.
          livenessProbe:
            httpGet: { path: /healthz, port: monitor }
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          # Applications call both machines by name, so this only tells the budget when the next pod may go.
          readinessProbe:
            httpGet: { path: /syncedz, port: monitor }
            periodSeconds: 1
          # No limit on CPU, since throttling would hold calls past their 200 ms.
          resources:
            requests: { cpu: 500m, memory: 512Mi }
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: bundle, mountPath: /etc/keybraid/node, readOnly: true }
            - { name: data, mountPath: /var/lib/keybraid }
            - { name: run, mountPath: /run/keybraid }
      volumes:
        - name: bundle
          secret: { secretName: "${NAME}", defaultMode: 288${ITEMS} }
        - name: run
          emptyDir: { medium: Memory, sizeLimit: 1Mi }
  # Leave these out of snapshots and backups, since key that is restored may have been used.
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          requests: { storage: 10Gi }
