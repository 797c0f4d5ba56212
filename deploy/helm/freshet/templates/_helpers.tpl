{{/* These take a dict of `root`, the chart's context, and `component`, such as "gateway". */}}

{{- define "freshet.name" -}}
{{ .root.Release.Name }}-{{ .component }}
{{- end }}

{{- define "freshet.labels" -}}
app.kubernetes.io/name: freshet
app.kubernetes.io/instance: {{ .root.Release.Name }}
app.kubernetes.io/component: {{ .component }}
{{- end }}

{{- define "freshet.metadata" -}}
name: {{ include "freshet.name" . }}
labels: {{- include "freshet.labels" . | nindent 2 }}
{{- end }}

{{- define "freshet.pod" -}}
# They would be variables that start with FRESHET_, like those of the flags.
enableServiceLinks: false
{{- with .root.Values.serviceAccountName }}
serviceAccountName: {{ . }}
{{- end }}
{{- with .root.Values.image.pullSecrets }}
imagePullSecrets: {{- toYaml . | nindent 2 }}
{{- end }}
securityContext:
  runAsNonRoot: true
  fsGroup: 65532
  seccompProfile: { type: RuntimeDefault }
topologySpreadConstraints:
  - maxSkew: 1
    topologyKey: kubernetes.io/hostname
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "freshet.labels" . | nindent 8 }}
{{- end }}

{{/* It ends in the list `env`, so that more can follow. */}}
{{- define "freshet.container" -}}
name: freshet
image: {{ .root.Values.image.repository }}:{{ .root.Values.image.tag | default .root.Chart.AppVersion | include "freshet.text" }}
securityContext:
  readOnlyRootFilesystem: true
  allowPrivilegeEscalation: false
  capabilities: { drop: [ALL] }
{{- with .root.Values.environmentSecret }}
envFrom:
  - secretRef: { name: {{ . }} }
{{- end }}
env:
  - name: FRESHET_STORE
    value: {{ required "store must be set to s3://bucket/prefix" .root.Values.store | quote }}
  - name: FRESHET_NAME
    valueFrom: { fieldRef: { fieldPath: metadata.name } }
  - name: POD_IP
    valueFrom: { fieldRef: { fieldPath: status.podIP } }
  {{- range $name, $value := .root.Values.environment }}
  - { name: {{ $name }}, value: {{ include "freshet.text" $value | quote }} }
  {{- end }}
{{- end }}

{{/* Nodes find each other through the store. This only gives a StatefulSet the Service that it must name. */}}
{{- define "freshet.headless" -}}
apiVersion: v1
kind: Service
metadata: {{- include "freshet.metadata" . | nindent 2 }}
spec:
  clusterIP: None
  selector: {{- include "freshet.labels" . | nindent 4 }}
{{- end }}

{{- define "freshet.oneAtATime" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {{- include "freshet.metadata" . | nindent 2 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "freshet.labels" . | nindent 6 }}
{{- end }}

{{/* This one takes a value. Helm reads every number of a values file as a float, and would write a million as 1e+06. */}}
{{- define "freshet.text" -}}
{{ if kindIs "float64" . }}{{ toJson . }}{{ else }}{{ . }}{{ end }}
{{- end }}
