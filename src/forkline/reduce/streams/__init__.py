"""Reads the records of a stream, from this node's disk or from one of its replicas."""
