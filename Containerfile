# A Forkline node, its command line, and etcd. See docs/kubernetes.md.
FROM docker.io/library/debian:12-slim

# The kernel discards SIGTERM for a PID 1 without a handler, as a starting node is, so tini is PID 1.
RUN apt-get update \
    && apt-get install -y --no-install-recommends \
        ca-certificates etcd-client etcd-server openssl python3-venv tini \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 10001 --user-group --no-create-home forkline \
    && install -d -o forkline -g forkline /var/lib/forkline /etc/forkline

ENV PATH=/opt/forkline/bin:/usr/local/bin:/usr/bin:/bin
COPY pyproject.toml constraints.txt README.md LICENSE /source/
COPY src /source/src
RUN python3 -m venv /opt/forkline \
    && pip install --no-cache-dir --constraint /source/constraints.txt /source \
    && rm -rf /source \
    && forkline compile --portable
COPY deploy/image /usr/local/bin

ENV FORKLINE_DATA_DIR=/var/lib/forkline/node FORKLINE_HOST=0.0.0.0 FORKLINE_PEER_PORT=7410
USER 10001:10001
EXPOSE 7400 7410 7411 7412
ENTRYPOINT ["tini", "--"]
CMD ["forkline", "node"]
