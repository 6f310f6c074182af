{{- if and .Values.replicas.count (not .Values.founding) }}
{{- $replica := list . "replica" .Values.replicas }}
{{- include "fedcat.nodeConfigMap" $replica }}
---
{{ include "fedcat.nodeService" $replica }}
---
# A read replica has no disk, but clients dial it by its own name, which its certificate must hold.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  {{- include "fedcat.metadata" $replica | nindent 2 }}
spec:
  serviceName: {{ include "fedcat.name" $replica }}
  replicas: {{ .Values.replicas.count }}
  podManagementPolicy: Parallel
  # It takes this long to draw its share of the clients.
  minReadySeconds: 30
  selector:
    matchLabels:
      {{- include "fedcat.selector" $replica | nindent 6 }}
  template:
    metadata:
      {{- include "fedcat.nodeTemplateMetadata" $replica | nindent 6 }}
    spec:
      {{- include "fedcat.pod" $replica | nindent 6 }}
      containers:
        - {{ include "fedcat.nodeContainer" $replica | indent 10 | trim }}
      volumes:
        {{- include "fedcat.nodeVolumes" $replica | nindent 8 }}
        - name: data
          emptyDir: {}
{{- end }}
