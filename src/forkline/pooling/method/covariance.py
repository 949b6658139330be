"""Products with the covariance matrix that the declared evidence implies.

In a view, rows i and j with k_i and k_j IDs, of which they share m, have the covariance
m * sqrt(variance_i * variance_j / (k_i * k_j)).
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from forkline.pooling.method.arithmetic import (
    compute_fixed_point_scale,
    sum_by_group,
    sum_ordered,
)
from forkline.pooling.queries import (
    Floats,
    Integers,
    OverlapQuery,
    Query,
    RecordColumns,
    Rounds,
)
from forkline.records.layout import ALL_KINDS_MASK


@dataclass(frozen=True)
class View:
    """Some kinds of evidence, as held by the records `rows`."""

    mask: int
    rows: Integers
    sizes: Floats  # IDs of each row in this view
    record_count: int
    max_size: int  # bounds the IDs of a row, in all views
    is_disjoint: bool = False  # no two rows share an ID, so products need no query


@dataclass(frozen=True)
class Product:
    """result[i] = factors[i] * sum over j of (IDs that i and j share) * factors[j] * vector[j].

    With `groups`, j ranges over the group of i.
    """

    view: View
    vector: Floats
    factors: Floats
    groups: Integers | None = None


def build_view(columns: RecordColumns, mask: int, rows: Integers) -> View:
    """Return the view `mask`. A row without an ID of that kind holds all of its IDs."""
    all_sizes = columns.view_sizes[ALL_KINDS_MASK][rows]
    if mask in columns.view_sizes:
        sizes = columns.view_sizes[mask][rows]
    else:
        # An ID of several kinds makes this a lower bound, which can only raise a variance.
        kinds = {kind: sizes[rows] for kind, sizes in columns.view_sizes.items()}
        del kinds[ALL_KINDS_MASK]
        sizes = all_sizes - sum(sizes for kind, sizes in kinds.items() if not kind & mask)
        sizes = np.maximum.reduce([sizes, *(sizes for kind, sizes in kinds.items() if kind & mask)])
    sizes = np.where(sizes > 0, sizes, all_sizes)
    return View(mask, rows, sizes.astype(np.float64), len(columns.estimates), int(all_sizes.max()))


def build_covariance_product(
    view: View, variances: Floats, vector: Floats, groups: Integers | None = None
) -> Product:
    """Return the product of the covariance matrix in `view` with `vector`."""
    return Product(view, vector, np.sqrt(variances / view.sizes), groups)


def evaluate_products(products: Sequence[Product]) -> Rounds[list[Floats]]:
    """Evaluate `products` in one round. Non-negative vectors are rounded up."""
    remote = [_build_query(product) for product in products if not product.view.is_disjoint]
    answers = (yield [query for query, _ in remote]) if remote else []
    results = zip(answers, (factors for _, factors in remote), strict=True)
    images = []
    for product in products:
        if product.view.is_disjoint:
            images.append(np.square(product.factors) * product.view.sizes * product.vector)
        else:
            answer, factors = next(results)
            images.append(answer[0][product.view.rows] * factors)
    return images


def _build_query(product: Product) -> tuple[Query, Floats]:
    """Return the fixed-point query and the factors that convert its answer."""
    view, groups = product.view, product.groups
    values = product.vector * product.factors
    # Each group is scaled separately, so a light group keeps its significant bits.
    totals: Floats | float = sum_ordered(np.abs(values)) or 1.0
    if groups is not None:
        group_totals = sum_by_group(groups, np.abs(values))
        totals = np.where(group_totals > 0, group_totals, 1.0)[groups]
    # A row shares at most all of its IDs with every row, and the magnitudes sum to `scale`.
    scale = compute_fixed_point_scale(view.max_size)
    weights = np.zeros((1, view.record_count), dtype=np.int64)
    weights[0, view.rows] = np.ceil(values / totals * scale)
    record_groups = None
    if groups is not None:
        record_groups = np.zeros(view.record_count, dtype=np.int64)
        record_groups[view.rows] = groups
    return OverlapQuery(view.mask, weights, record_groups), product.factors * (totals / scale)
