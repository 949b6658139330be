"""The ranks of a graph's vertices give the same graph under every numbering."""

import numpy as np
import pytest

from forkline.pooling.structure.canonical_order import rank_vertices


def draw_graph(rng, is_regular):
    """Return the colors, and the label of the edge from each vertex to each further one, or 0."""
    size = rng.integers(1, 30)
    if is_regular:  # Refinement alone separates few vertices, or none.
        matchings = [rng.permutation(np.eye(size, dtype=int)) for _ in range(rng.integers(1, 4))]
        return np.zeros(size, int), sum(matchings)
    labels = rng.integers(1, 3, (size, size)) * (rng.random((size, size)) < 1.5 / size)
    return rng.integers(2, size=size), labels


def sort_graph(colors, labels):
    sources, targets = np.nonzero(labels)
    ranks = rank_vertices(colors, np.column_stack([sources, ~targets, labels[sources, targets]]))
    assert sorted(ranks) == list(range(len(colors)))
    order = np.argsort(ranks)
    return colors[order].tolist(), sorted(labels[order].T.tolist())


@pytest.mark.parametrize("is_regular", [False, True])
def test_ranks_do_not_depend_on_the_numbers_of_vertices(is_regular):
    for seed in range(500):
        rng = np.random.default_rng(seed)
        colors, labels = draw_graph(rng, is_regular)
        rows, columns = (rng.permutation(len(colors)) for _ in range(2))

        renumbered = sort_graph(colors[rows], labels[rows][:, columns])

        assert renumbered == sort_graph(colors, labels), f"{seed=}"
