# Simulated links protect nothing. They are for a rehearsal.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: "${NAME}"
  namespace: "${NAMESPACE}"
spec:
  serviceName: keybraid
  replicas: 1
  selector:
    matchLabels: { app.kubernetes.io/name: keybraid, app.kubernetes.io/instance: "${NAME}" }
  template:
    metadata:
      labels:
        app.kubernetes.io/name: keybraid
        app.kubernetes.io/instance: "${NAME}"
        app.kubernetes.io/component: links
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 14014
        runAsGroup: 14014
        fsGroup: 14014
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: links
          image: keybraid
          imagePullPolicy: IfNotPresent
          # It saves the operator's changes beside its settings.
          command: [sh, -c, "cp -fL /etc/keybraid/links/* /var/lib/keybraid && exec keybraid links --config /var/lib/keybraid/links.toml"]
          ports:
            - { name: api, containerPort: ${API} }
          readinessProbe:
            tcpSocket: { port: api }
          resources:
            requests: { cpu: 100m, memory: 128Mi }
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: bundle, mountPath: /etc/keybraid/links, readOnly: true }
            - { name: data, mountPath: /var/lib/keybraid }
      volumes:
        - { name: data, emptyDir: {} }
        - name: bundle
          secret: { secretName: "${NAME}", defaultMode: 288${ITEMS} }
