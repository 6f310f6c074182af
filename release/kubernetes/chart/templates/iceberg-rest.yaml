{{- if and .Values.icebergRest.count (not .Values.founding) }}
{{ include "fedcat.clientDeployment" (list . "iceberg" .Values.icebergRest (list "iceberg-rest" "--host=0.0.0.0" "--port=8181") 8181) }}
{{- end }}
