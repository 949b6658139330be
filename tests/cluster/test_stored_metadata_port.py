"""A local cluster's nodes never get the port that its metadata store had at the last start."""

from urllib.parse import urlsplit

from forkline.errors import ConfigurationError
from forkline.node import local_cluster
from forkline.node.listeners import reserve_port


def test_free_port_of_a_node_is_not_the_stored_metadata_port(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(1, data_directory=tmp_path)
    stored_port = urlsplit(cluster.metadata.urls[0]).port
    cluster.stop()

    def prefer_stored_port(host, port):
        try:
            return reserve_port(host, stored_port)
        except ConfigurationError:
            return reserve_port(host, port)

    monkeypatch.setattr(local_cluster, "reserve_port", prefer_stored_port)
    assert urlsplit(start_cluster(1, data_directory=tmp_path).urls[0]).port != stored_port
