{{- $this := dict "root" $ "component" "gateway" }}
{{- $gateways := .Values.gateways }}
{{- if and $gateways.environment.FRESHET_JWT_KEYS (not $gateways.environment.FRESHET_JWT_AUDIENCE) }}
{{- fail "gateways.environment: FRESHET_JWT_KEYS needs FRESHET_JWT_AUDIENCE" }}
{{- end }}
{{- $scheme := ternary "HTTP" "HTTPS" (empty $gateways.tlsSecret) }}
apiVersion: apps/v1
kind: Deployment
metadata: {{- include "freshet.metadata" $this | nindent 2 }}
spec:
  replicas: {{ $gateways.replicas }}
  strategy:
    rollingUpdate: { maxSurge: 1, maxUnavailable: 0 }
  selector:
    matchLabels: {{- include "freshet.labels" $this | nindent 6 }}
  template:
    metadata:
      labels: {{- include "freshet.labels" $this | nindent 8 }}
    spec:
      {{- include "freshet.pod" $this | nindent 6 }}
      containers:
        - args:
            - gateway
            - --listen=0.0.0.0:7878
            - --pg-listen=0.0.0.0:5432
            - --memory={{ include "freshet.text" $gateways.memory }}
            {{- if $gateways.tlsSecret }}
            - --tls-cert=/etc/freshet/tls/tls.crt
            - --tls-key=/etc/freshet/tls/tls.key
            {{- end }}
            {{- if $gateways.sourcesSecret }}
            - --secrets=/etc/freshet/sources
            {{- end }}
          ports:
            - { name: http, containerPort: 7878 }
            - { name: postgres, containerPort: 5432 }
          resources: {{- toYaml $gateways.resources | nindent 12 }}
          # A gateway listens only once the store has answered.
          startupProbe:
            httpGet: { path: /healthz, port: http, scheme: {{ $scheme }} }
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: { path: /healthz, port: http, scheme: {{ $scheme }} }
            timeoutSeconds: 5
          readinessProbe:
            httpGet: { path: /readyz, port: http, scheme: {{ $scheme }} }
            periodSeconds: 2
          lifecycle:
            # So that it is out of the Service before it refuses connections.
            preStop: { sleep: { seconds: 5 } }
          volumeMounts:
            - { name: tls, mountPath: /etc/freshet/tls, readOnly: true }
            - { name: sources, mountPath: /etc/freshet/sources, readOnly: true }
          {{- include "freshet.container" $this | nindent 10 }}
            - name: FRESHET_TOKEN
              valueFrom:
                secretKeyRef: { name: {{ required "tokenSecret must name a Secret with the key `token`" .Values.tokenSecret }}, key: token }
            {{- range $name, $value := $gateways.environment }}
            - { name: {{ $name }}, value: {{ include "freshet.text" $value | quote }} }
            {{- end }}
      volumes:
        {{- range $volume, $secret := dict "tls" $gateways.tlsSecret "sources" $gateways.sourcesSecret }}
        - name: {{ $volume }}
          {{- if $secret }}
          secret: { secretName: {{ $secret }} }
          {{- else }}
          emptyDir: {}
          {{- end }}
        {{- end }}
---
apiVersion: v1
kind: Service
metadata: {{- include "freshet.metadata" $this | nindent 2 }}
spec:
  type: {{ $gateways.serviceType }}
  selector: {{- include "freshet.labels" $this | nindent 4 }}
  ports:
    - { name: http, port: 7878, targetPort: http }
    - { name: postgres, port: 5432, targetPort: postgres }
---
{{ include "freshet.oneAtATime" $this }}
