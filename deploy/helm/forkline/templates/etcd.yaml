{{- if not .Values.externalEtcd.urls }}
{{- $name := printf "%s-etcd" .Release.Name }}
{{- $labels := include "forkline.labels" (list . "etcd") }}
{{- $domain := include "forkline.domain" (list . "etcd") }}
{{- $etcd := .Values.etcd }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ $name }}
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "forkline.podSettings" (list . "etcd") | nindent 6 }}
      containers:
        - name: etcd
          image: {{ $etcd.image | default .Values.image | quote }}
          args: [etcd]
          {{- include "forkline.containerSecurity" . | nindent 10 }}
          envFrom:
            - configMapRef: {name: {{ $name }}}
          env:
            - name: ETCD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - {name: ETCD_DATA_DIR, value: /var/lib/forkline/etcd}
            - {name: ETCD_LISTEN_CLIENT_URLS, value: "https://0.0.0.0:2379"}
            - {name: ETCD_LISTEN_PEER_URLS, value: "https://0.0.0.0:2380"}
            - {name: ETCD_LISTEN_METRICS_URLS, value: "http://0.0.0.0:2381"}
            - {name: ETCD_ADVERTISE_CLIENT_URLS, value: "https://$(ETCD_NAME).{{ $domain }}:2379"}
            - {name: ETCD_INITIAL_ADVERTISE_PEER_URLS, value: "https://$(ETCD_NAME).{{ $domain }}:2380"}
            - name: ETCD_INITIAL_CLUSTER
              value: {{ range $index := until 3 }}{{ if $index }},{{ end }}{{ $name }}-{{ $index }}=https://{{ $name }}-{{ $index }}.{{ $domain }}:2380{{ end }}
            {{- range list "ETCD" "ETCD_PEER" }}
            - {name: {{ . }}_CERT_FILE, value: /etc/forkline/tls/tls.crt}
            - {name: {{ . }}_KEY_FILE, value: /etc/forkline/tls/tls.key}
            - {name: {{ . }}_TRUSTED_CA_FILE, value: /etc/forkline/tls/ca.crt}
            - {name: {{ . }}_CLIENT_CERT_AUTH, value: "true"}
            {{- end }}
            - {name: ETCD_QUOTA_BACKEND_BYTES, value: {{ mul $etcd.quotaGib 1073741824 | quote }}}
            # As in deploy/forkline-etcd.service.
            - {name: ETCD_PRE_VOTE, value: "true"}
            - {name: ETCD_HEARTBEAT_INTERVAL, value: "30"}
            - {name: ETCD_ELECTION_TIMEOUT, value: "300"}
            # For `kubectl exec POD -- etcdctl`.
            - {name: ETCDCTL_ENDPOINTS, value: {{ include "forkline.urls" (list . "etcd" 3 2379) | quote }}}
            - {name: ETCDCTL_CERT, value: /etc/forkline/tls/tls.crt}
            - {name: ETCDCTL_KEY, value: /etc/forkline/tls/tls.key}
            - {name: ETCDCTL_CACERT, value: /etc/forkline/tls/ca.crt}
          ports:
            - {name: metrics, containerPort: 2381}
          resources: {{ toJson $etcd.resources }}
          # /health needs a quorum, which no restart restores, so there is no liveness probe.
          # Without `exclude`, a full etcd would block the rollout that raises its quota.
          readinessProbe:
            httpGet: {path: "/health?exclude=NOSPACE", port: metrics}
            initialDelaySeconds: {{ int .Values.dnsCacheSeconds }}
            periodSeconds: 3
            timeoutSeconds: 5
          volumeMounts:
            - {name: data, mountPath: /var/lib/forkline}
            - {name: tls, mountPath: /etc/forkline/tls, readOnly: true}
      volumes:
        - {name: tls, secret: {secretName: {{ quote .Values.tlsSecretName }}, defaultMode: 0440}}
  {{- include "forkline.volumeClaims" $etcd | nindent 2 }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
data:
  ETCD_INITIAL_CLUSTER_STATE: {{ $etcd.initialClusterState }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: client, port: 2379}
    - {name: metrics, port: 2381}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  podSelector:
    matchLabels: {{- $labels | nindent 6 }}
  ingress:
    - ports: [{port: 2381}]
    - ports: [{port: 2379}, {port: 2380}]
      from:
        - podSelector:
            matchLabels: {{- $labels | nindent 14 }}
        - podSelector:
            matchLabels: {{- include "forkline.labels" (list . "node") | nindent 14 }}
{{- end }}
