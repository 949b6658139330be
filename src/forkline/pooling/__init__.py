"""The statistical methods, and the index that answers their queries. No module does I/O.

A method never reads a record. It is a generator of *rounds*: it yields a list of queries, and
receives their answers as integer sums. `pool` runs that loop in one process, and `forkline.reduce`
runs it over the partitions of a cluster. Start with `methods`, which chooses between the method
for per-test scores and that for means. Each subpackage imports only from those above it:

    numerics    array helpers, and the formulas of intervals
    index       append-only tables of the records, for one hash partition of their IDs
    queries     the questions that a method may ask
    structure   fork trees and shared IDs, for both methods
    answers     computes the answers from a snapshot of the index
    design      which scores count, and which records form groups
    undeclared  bounds for retries and copies that no field declares
    scores      the interval of a run with per-test scores
    paired      the difference between two such runs
    means       the interval and the difference, if some record has only a mean
    surveys     facts about the records that need no method
"""
