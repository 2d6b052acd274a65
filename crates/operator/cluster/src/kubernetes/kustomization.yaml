apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources:
${RESOURCES}generatorOptions:
  # A Secret keeps its name, so a new bundle restarts no pod.
  disableNameSuffixHash: true
  labels: { app.kubernetes.io/name: keybraid }
secretGenerator:
${GENERATORS}