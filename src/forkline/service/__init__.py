"""Run and cluster operations, composed from the registry, the replicas and the reducers.

The HTTP handlers call `run_service` and `cluster_service`, and pass records to `submissions`.
`lifecycle` has the transitions of a run, including the seal. No module here knows HTTP.
"""
