{{- $this := dict "root" $ "component" "coordinator" }}
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "freshet.metadata" $this | nindent 2 }}
spec:
  serviceName: {{ include "freshet.name" $this }}
  replicas: {{ .Values.coordinators.replicas }}
  minReadySeconds: 10
  selector:
    matchLabels: {{- include "freshet.labels" $this | nindent 6 }}
  template:
    metadata:
      labels: {{- include "freshet.labels" $this | nindent 8 }}
    spec:
      {{- include "freshet.pod" $this | nindent 6 }}
      containers:
        - args: [coordinator, "--listen=0.0.0.0:7001", "--advertise=$(POD_IP):7001"]
          resources: {{- toYaml .Values.coordinators.resources | nindent 12 }}
          {{- include "freshet.container" $this | nindent 10 }}
---
{{ include "freshet.headless" $this }}
---
{{ include "freshet.oneAtATime" $this }}
