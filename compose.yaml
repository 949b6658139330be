# Three nodes and one etcd member on one machine. See docs/kubernetes.md#compose.
name: forkline

x-container: &container
  image: forkline:local
  pull_policy: never
  read_only: true
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]
  tmpfs: [/tmp]

x-node: &node
  <<: *container
  restart: unless-stopped
  stop_grace_period: 70s
  depends_on: [etcd]
  # Lets the node restore the priority of its reducers, which it lowers while submissions queue.
  ulimits: {nice: 20}
  # Not /readyz, which fails until `cluster init`.
  healthcheck:
    test: [CMD, python, -c, "import urllib.request as r; r.urlopen('http://127.0.0.1:7400/healthz')"]
    interval: 5s
    start_period: 60s

x-node-environment: &node-environment
  FORKLINE_PROCESSES: 2
  FORKLINE_MEMORY_BUDGET_GIB: 2
  FORKLINE_SECRET_FILE: /etc/forkline/secret
  FORKLINE_METADATA_URLS: https://etcd:2379
  FORKLINE_METADATA_TLS_CERTIFICATE_FILE: /etc/forkline/tls.crt
  FORKLINE_METADATA_TLS_KEY_FILE: /etc/forkline/tls.key
  FORKLINE_METADATA_TLS_CA_FILE: /etc/forkline/ca.crt

services:
  keys:
    <<: *container
    build: {context: ., dockerfile: Containerfile}
    command: [forkline-create-keys, /etc/forkline, etcd]
    volumes: ["keys:/etc/forkline"]

  # Without client certificates, any page in a local browser could write to etcd.
  etcd:
    <<: *container
    restart: unless-stopped
    depends_on:
      keys: {condition: service_completed_successfully}
    command: [etcd]
    environment:
      ETCD_DATA_DIR: /var/lib/forkline/etcd
      ETCD_LISTEN_CLIENT_URLS: https://0.0.0.0:2379
      ETCD_ADVERTISE_CLIENT_URLS: https://etcd:2379
      ETCD_CERT_FILE: /etc/forkline/tls.crt
      ETCD_KEY_FILE: /etc/forkline/tls.key
      ETCD_TRUSTED_CA_FILE: /etc/forkline/ca.crt
      ETCD_CLIENT_CERT_AUTH: "true"
    volumes: ["etcd:/var/lib/forkline", "keys:/etc/forkline:ro"]

  node-1:
    <<: *node
    environment: {<<: *node-environment, FORKLINE_NAME: node-1, FORKLINE_ADVERTISED_HOST: node-1}
    ports: ["127.0.0.1:7400:7400"]
    volumes: ["node-1:/var/lib/forkline", "keys:/etc/forkline:ro"]

  node-2:
    <<: *node
    environment: {<<: *node-environment, FORKLINE_NAME: node-2, FORKLINE_ADVERTISED_HOST: node-2}
    ports: ["127.0.0.1:7401:7400"]
    volumes: ["node-2:/var/lib/forkline", "keys:/etc/forkline:ro"]

  node-3:
    <<: *node
    environment: {<<: *node-environment, FORKLINE_NAME: node-3, FORKLINE_ADVERTISED_HOST: node-3}
    ports: ["127.0.0.1:7402:7400"]
    volumes: ["node-3:/var/lib/forkline", "keys:/etc/forkline:ro"]

volumes: {keys: {}, etcd: {}, node-1: {}, node-2: {}, node-3: {}}
