apiVersion: v1
kind: Service
metadata:
  name: keybraid
  namespace: "${NAMESPACE}"
spec:
  clusterIP: None
  # A machine gets ready by talking to others, and the operator must reach one that is not.
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: keybraid }
---
# One budget for all, since a machine is also a witness of other sites, and a pod with two budgets cannot be evicted.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: keybraid
  namespace: "${NAMESPACE}"
spec:
  # A `maxUnavailable` would count from the pods that exist, and so forget one that has yet to be made again.
  minAvailable: ${MIN_AVAILABLE}
  selector:
    matchLabels: { app.kubernetes.io/name: keybraid, app.kubernetes.io/component: node }
