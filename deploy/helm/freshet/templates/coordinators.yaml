{{- $this := dict "root" $ "component" "coordinator" }}
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "freshet.metadata" $this | nindent 2 }}
spec:
  serviceName: {{ include "freshet.name" $this }}
  replicas: {{ .Values.coordinators.replicas }}
  # One whose volume is stuck in a lost zone must not keep the others from starting.
  podManagementPolicy: Parallel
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
          volumeMounts:
            - { name: note, mountPath: /var/cache/freshet }
          {{- include "freshet.container" $this | nindent 10 }}
  # The note of where the log ends must outlast the pod, or an older copy of the store would be taken for the original.
  volumeClaimTemplates:
    - metadata: { name: note }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.coordinators.note.storageClass }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: { storage: {{ .Values.coordinators.note.volumeSize }} }
---
{{ include "freshet.headless" $this }}
---
{{ include "freshet.oneAtATime" $this }}
