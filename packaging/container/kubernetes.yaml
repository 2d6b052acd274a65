# One node, "west", whose bundle is in the Secret of that name. Repeat the StatefulSet for each machine.
apiVersion: v1
kind: Service
metadata:
  name: keybraid
spec:
  clusterIP: None
  # A node gets ready by talking to others, and the operator must reach one that is not.
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: keybraid
  ports:
    - { name: api, port: 14014 }
    - { name: peers, port: 14015 }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: west
spec:
  serviceName: keybraid
  # One process at a time holds an identity. A standby is another machine, with its own bundle and StatefulSet.
  replicas: 1
  selector:
    matchLabels: { app.kubernetes.io/name: keybraid, app.kubernetes.io/instance: west }
  template:
    metadata:
      labels: { app.kubernetes.io/name: keybraid, app.kubernetes.io/instance: west }
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 14014
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: node
          image: keybraid
          imagePullPolicy: IfNotPresent
          ports:
            - { name: api, containerPort: 14014 }
            - { name: peers, containerPort: 14015 }
            - { name: monitor, containerPort: 14016 }
          readinessProbe:
            httpGet: { path: /readyz, port: monitor }
            periodSeconds: 1
          # No limit on CPU, since throttling would hold calls past their 200 ms.
          resources:
            requests: { cpu: 250m, memory: 128Mi }
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: bundle, mountPath: /etc/keybraid/node, readOnly: true }
            - { name: data, mountPath: /var/lib/keybraid }
      volumes:
        - name: bundle
          secret: { secretName: west, defaultMode: 0440 }
  # Leave these out of snapshots and backups, since key that is restored may have been used.
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          requests: { storage: 10Gi }
