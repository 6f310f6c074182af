{{- /*
Founding makes each voter's disk, marks it as a founder's, and then only waits. No pod both founds and serves, so a voter that
loses its disk can never come back as a founder. The pods stay until the next upgrade, which keeps the disks on separate hosts.
*/}}
{{- if .Values.founding }}
{{- if .Release.IsUpgrade }}
{{- fail "expected founding=true only at the first install; found an upgrade. Give --set founding=false" }}
{{- end }}
{{- $voter := list . "voter" .Values.voters }}
{{- $founder := list . "founder" .Values.voters }}
{{- range $ordinal := until (int .Values.voters.count) }}
{{- $pod := printf "%s-%d" (include "fedcat.name" $voter) $ordinal }}
{{- /* One founder restores, and the others copy from it. */}}
{{- $restores := and (eq $ordinal 0) $.Values.restore.claimName }}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  # The name under which the voters' StatefulSet looks for it.
  name: data-{{ $pod }}
  labels:
    {{- include "fedcat.selector" $voter | nindent 4 }}
  annotations:
    helm.sh/resource-policy: keep
spec:
  {{- include "fedcat.diskSpec" $voter | nindent 2 }}
---
apiVersion: v1
kind: Pod
metadata:
  name: {{ include "fedcat.name" $founder }}-{{ $ordinal }}
  labels:
    {{- include "fedcat.selector" $founder | nindent 4 }}
spec:
  {{- include "fedcat.pod" $founder | nindent 2 }}
  {{- include "fedcat.apart" $founder | nindent 2 }}
  restartPolicy: Never
  terminationGracePeriodSeconds: 1
  initContainers:
    - name: found
      {{- $config := printf "/etc/fedcat/config/%s.yaml" $pod }}
      {{- if $restores }}
      args: {{ concat (list "backup" "restore" (printf "/restore/%s" $.Values.restore.file) "--config" $config) $.Values.restore.arguments | toJson }}
      {{- else }}
      args: [cluster, found, --config, {{ $config }}]
      {{- end }}
      {{- include "fedcat.container" $founder | nindent 6 }}
      volumeMounts:
        - {name: config, mountPath: /etc/fedcat/config, readOnly: true}
        - {name: tmp, mountPath: /tmp}
        - {name: data, mountPath: /var/lib/fedcat}
        {{- if $restores }}
        - {name: restore, mountPath: /restore, readOnly: true}
        {{- end }}
  containers:
    - name: wait
      command: [sleep, infinity]
      {{- include "fedcat.container" $founder | nindent 6 }}
  volumes:
    {{- include "fedcat.nodeVolumes" $voter | nindent 4 }}
    - name: data
      persistentVolumeClaim: {claimName: data-{{ $pod }}}
    {{- if $restores }}
    - name: restore
      persistentVolumeClaim: {claimName: {{ $.Values.restore.claimName }}, readOnly: true}
    {{- end }}
{{- end }}
{{- end }}
