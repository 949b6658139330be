"""Limits on submitted input. A size past its limit raises `LimitExceededError`."""

MAX_BODY_SIZE = 64 * 2**20
MAX_RECORD_SIZE = 16 * 2**20  # of one record, as submitted, as stored and as exported
MAX_RECORDS_PER_BODY = 100_000
MAX_TRANSACTION_RECORDS = 1_000_000  # in all parts of one commit
MAX_TRANSACTION_SIZE = 16 * 2**30  # of those records, as stored
MAX_EMPTY_ARRAYS = 10_000  # `[]` in place of records, in one body or file
MAX_WHITESPACE_SIZE = 2**20  # bytes between two records
MAX_IDS_PER_RECORD = 100_000  # an ID counts once for each of its kinds
MAX_ID_LENGTH = 1024  # characters of an evidence ID, a worker ID, a trial or a lineage element
MAX_COMBINING_MARKS = 30  # consecutive, in a name that must be normalized
MAX_LINEAGE_DEPTH = 256
MAX_RETRY = 2**53  # JSON readers that use float64 keep every integer up to this one
MAX_METADATA_SIZE = 64 * 2**10  # bytes of compact JSON
# The marks of an export, which are metadata keys or columns of a table.
INCOMPLETE_EXPORT_FIELD = "forkline_incomplete"  # a sentence on what the run lacks
OPTIONS_EXPORT_FIELD = "forkline_options"  # the run's `MethodOptions`, as JSON text
# The run's workers beyond the expected ones. Only imported records without a worker ID have it.
SURPLUS_EXPORT_FIELD = "forkline_surplus_workers"
WORKERS_EXPORT_FIELD = "forkline_workers"  # "N of M": a sealed run's reported and expected ones
LATE_EXPORT_FIELD = "forkline_late_records"  # the ID of the run whose seal a record missed
ID_EXPORT_FIELD = "forkline_export"  # the exports that held the record; see `export_ids`
EXPORT_FIELDS = (
    ID_EXPORT_FIELD,
    INCOMPLETE_EXPORT_FIELD,
    LATE_EXPORT_FIELD,
    OPTIONS_EXPORT_FIELD,
    SURPLUS_EXPORT_FIELD,
    WORKERS_EXPORT_FIELD,
)
MAX_MARKED_METADATA_SIZE = 2 * MAX_METADATA_SIZE  # the marks count only toward this limit
MAX_METADATA_DEPTH = 32
MAX_METRICS_PER_RECORD = 64
MAX_REPEATS = 10_000  # scores of one test case and metric
MAX_SCORES_PER_RECORD = 500_000  # over all test cases, metrics and repeats
MAX_TAG_NAMES_PER_RECORD = 32
MAX_TAGS_PER_RECORD = 500_000  # over all test cases

# Within these magnitudes every sum and product of the pooling method is finite in float64.
MAX_ESTIMATE_MAGNITUDE = 1e30
MIN_PRECISION = 1e-60
MAX_PRECISION = 1e60
MAX_SAMPLE_COUNT = 10**12
