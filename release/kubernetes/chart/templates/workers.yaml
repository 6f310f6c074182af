{{- if and .Values.workers.count (not .Values.founding) }}
{{ include "fedcat.clientDeployment" (list . "workers" .Values.workers (list "workers" "--name=$(POD_NAME)") 0) }}
{{- end }}
