{{- range $pool, $own := .Values.pools }}
{{- $workers := mergeOverwrite (deepCopy $.Values.workers) $own }}
{{- $this := dict "root" $ "component" (printf "worker-%s" (replace "_" "-" $pool)) }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "freshet.metadata" $this | nindent 2 }}
spec:
  serviceName: {{ include "freshet.name" $this }}
  {{- if not $workers.autoscaling.enabled }}
  replicas: {{ $workers.replicas }}
  {{- end }}
  podManagementPolicy: Parallel
  # In a rolling update, a new worker has this long to take its share back before the next one leaves.
  minReadySeconds: 30
  selector:
    matchLabels: {{- include "freshet.labels" $this | nindent 6 }}
  template:
    metadata:
      labels: {{- include "freshet.labels" $this | nindent 8 }}
    spec:
      {{- include "freshet.pod" $this | nindent 6 }}
      # On SIGTERM a worker hands its share to the others, and then exits.
      terminationGracePeriodSeconds: {{ include "freshet.text" $workers.drainSeconds }}
      containers:
        - args:
            - worker
            - --listen=0.0.0.0:7002
            - --advertise=$(POD_IP):7002
            - --pool={{ $pool }}
            - --threads={{ $workers.threads }}
            - --memory={{ include "freshet.text" $workers.memory }}
            - --cache-size={{ include "freshet.text" $workers.cache.size }}
          resources: {{- toYaml $workers.resources | nindent 12 }}
          volumeMounts:
            - { name: cache, mountPath: /var/cache/freshet }
          {{- include "freshet.container" $this | nindent 10 }}
  {{- if $workers.cache.storageClass }}
  volumeClaimTemplates:
    - metadata: { name: cache }
      spec:
        accessModes: [ReadWriteOnce]
        storageClassName: {{ $workers.cache.storageClass }}
        resources:
          requests: { storage: {{ $workers.cache.volumeSize }} }
  # A cache is of no use without its worker.
  persistentVolumeClaimRetentionPolicy: { whenDeleted: Delete, whenScaled: Delete }
  {{- else }}
      volumes:
        - name: cache
          emptyDir: { sizeLimit: {{ $workers.cache.volumeSize }} }
  {{- end }}
---
{{ include "freshet.headless" $this }}
---
{{ include "freshet.oneAtATime" $this }}
{{- if $workers.autoscaling.enabled }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: {{- include "freshet.metadata" $this | nindent 2 }}
spec:
  scaleTargetRef: { apiVersion: apps/v1, kind: StatefulSet, name: {{ include "freshet.name" $this }} }
  minReplicas: {{ $workers.autoscaling.minReplicas }}
  maxReplicas: {{ $workers.autoscaling.maxReplicas }}
  metrics:
    # The gauge is a number of workers, so there is to be one replica for each.
    - type: External
      external:
        metric:
          name: freshet_workers_needed
          selector:
            matchLabels: { pool: {{ $pool | quote }}, service: {{ $.Release.Name }}-gateway }
        target: { type: AverageValue, averageValue: "1" }
  behavior:
    scaleDown:
      stabilizationWindowSeconds: 600
      policies:
        - { type: Pods, value: 1, periodSeconds: 60 }
{{- end }}
{{- end }}
