{{- $voter := list . "voter" .Values.voters }}
{{- /* An upgrade with --reuse-values has none. */}}
{{- $backups := .Values.backups | default dict }}
{{- include "fedcat.nodeConfigMap" $voter }}
{{- if not .Values.founding }}
---
{{ include "fedcat.nodeService" $voter }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  {{- include "fedcat.metadata" $voter | nindent 2 }}
spec:
  serviceName: {{ include "fedcat.name" $voter }}
  replicas: {{ .Values.voters.count }}
  # After a power loss no voter is ready until all have started, so none may wait for another's readiness.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels:
      {{- include "fedcat.selector" $voter | nindent 6 }}
  template:
    metadata:
      {{- include "fedcat.nodeTemplateMetadata" $voter | nindent 6 }}
    spec:
      {{- include "fedcat.pod" $voter | nindent 6 }}
      {{- include "fedcat.apart" $voter | nindent 6 }}
      containers:
        - {{ include "fedcat.nodeContainer" $voter | indent 10 | trim }}
            - {name: witness, mountPath: /run/fedcat-witness}
            {{- if $backups.enabled }}
            - {name: backups, mountPath: /var/backups/fedcat}
            {{- end }}
      volumes:
        {{- include "fedcat.nodeVolumes" $voter | nindent 8 }}
        # Never a disk: the witness must not go back in time together with the data.
        - name: witness
          {{- with .Values.voters.witnessHostPath }}
          hostPath: {path: {{ . }}, type: Directory}
          {{- else }}
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
          {{- end }}
        {{- if and $backups.enabled $backups.claimName }}
        - name: backups
          persistentVolumeClaim: {claimName: {{ $backups.claimName }}}
        {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        {{- include "fedcat.diskSpec" $voter | nindent 8 }}
    {{- if and $backups.enabled (not $backups.claimName) }}
    - metadata: {name: backups}
      spec:
        {{- include "fedcat.diskSpec" (list . "voter" $backups) | nindent 8 }}
    {{- end }}
---
# A voter that has moved waits for all the others, so only one may move at a time, also out of five.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  {{- include "fedcat.metadata" $voter | nindent 2 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      {{- include "fedcat.selector" $voter | nindent 6 }}
---
# One address for all the nodes that are ready, for the console and for clients to start from.
apiVersion: v1
kind: Service
metadata:
  {{- include "fedcat.metadata" (list . "catalog") | nindent 2 }}
spec:
  selector:
    app.kubernetes.io/instance: {{ .Release.Name | quote }}
    fedcat.io/serves: catalog
  ports:
    - {name: api, port: 7400}
{{- end }}
