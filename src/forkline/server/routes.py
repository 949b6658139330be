"""The route table."""

from forkline import errors
from forkline.analysis.analysis_schema import RankReport, Trend
from forkline.gates.gate_schema import GateReport
from forkline.records.record_limits import MAX_BODY_SIZE
from forkline.results import Comparison, Explanation, Result, SurveySummary
from forkline.schema import (
    NDJSON_TYPE,
    AcceptedLosses,
    Acknowledgement,
    ClusterStatus,
    CommitRequest,
    LossAcceptance,
    MissingWorkers,
    RequestId,
    RestoreCompletion,
    RestoredRunRequest,
    Roster,
    RunContent,
    RunEdit,
    RunInfo,
    RunPage,
    RunRequest,
    RunRestoration,
    StagedPart,
)
from forkline.server import analysis_handlers, handlers
from forkline.server.metrics import METRICS_TYPE
from forkline.server.page import get_asset, get_page
from forkline.server.query_parameters import (
    ComparisonQuery,
    ExportQuery,
    GateQuery,
    PoolingQuery,
    RankQuery,
    ResultQuery,
    RunListQuery,
    TrendQuery,
)
from forkline.server.record_schema import RecordsBody
from forkline.server.routing import Route

_RUN = "/v1/runs/{run_id}"
_NODE = "/v1/cluster/nodes/{node_name}"
_MAX_RESTORATION_BYTES = 2**19  # etcd stores an active run twice in one request
_MAX_COMMIT_BYTES = 2**21
_MISSING_RUN = (errors.RunNotFoundError, errors.RunDeletedError)
_ANALYSIS_ERRORS = (
    *_MISSING_RUN,
    errors.NotFoundError,
    errors.RunIncompleteError,
    errors.ConflictError,
)

SUBMIT_ROUTE: Route[handlers.Backend] = Route(
    "POST", f"{_RUN}/records", handlers.submit_records, "submit",
    body_type=RecordsBody, max_body_size=MAX_BODY_SIZE,
    response_type=Acknowledgement,
    errors=(*_MISSING_RUN, errors.InvalidRecordError, errors.RunSealedError,
            errors.StorageFullError),
)  # fmt: skip

STAGE_ROUTE: Route[handlers.Backend] = Route(
    "POST", f"{_RUN}/parts", handlers.stage_part, "submit",
    body_type=RecordsBody, max_body_size=MAX_BODY_SIZE, response_type=StagedPart,
    errors=(*_MISSING_RUN, errors.InvalidRecordError, errors.StorageFullError),
)  # fmt: skip

# fmt: off
ROUTES: tuple[Route[handlers.Backend], ...] = (
    SUBMIT_ROUTE,
    STAGE_ROUTE,
    Route("POST", f"{_RUN}/commit", handlers.commit_parts, "submit",
          body_type=CommitRequest, max_body_size=_MAX_COMMIT_BYTES, statuses=(204,),
          errors=(*_MISSING_RUN, errors.PartsMissingError, errors.RunSealedError,
                  errors.StorageFullError)),
    Route("PUT", _RUN, handlers.create_run, "operate",
          body_type=RunRequest, max_body_size=MAX_BODY_SIZE, statuses=(201, 200),
          response_type=RunInfo, errors=(errors.RunExistsError, errors.RunDeletedError)),
    Route("GET", _RUN, handlers.get_run, "read", response_type=RunInfo, errors=_MISSING_RUN),
    Route("GET", f"{_RUN}/roster", handlers.get_roster, "read",
          response_type=Roster, errors=(*_MISSING_RUN, errors.ConflictError)),
    Route("GET", f"{_RUN}/missing_workers", handlers.get_missing_workers, "read",
          query_type=handlers.MissingWorkersQuery, response_type=MissingWorkers,
          errors=(*_MISSING_RUN, errors.ConflictError)),
    Route("GET", f"{_RUN}/request_id", handlers.issue_run_request_id, "read",
          response_type=RequestId, errors=(errors.RunNotFoundError,)),
    Route("PATCH", _RUN, handlers.edit_run, "operate",
          body_type=RunEdit, response_type=RunInfo, errors=_MISSING_RUN, takes_request_id=True),
    Route("DELETE", _RUN, handlers.delete_run, "admin",
          statuses=(204,), errors=_MISSING_RUN, takes_request_id=True),
    Route("PUT", f"{_RUN}/pin", handlers.pin_run, "operate",
          statuses=(204,), errors=_MISSING_RUN, takes_request_id=True),
    Route("DELETE", f"{_RUN}/pin", handlers.unpin_run, "admin",
          statuses=(204,), errors=_MISSING_RUN, takes_request_id=True),
    Route("PUT", f"{_RUN}/restore", handlers.begin_restore, "admin",
          needs_all_runs=True,
          query_type=handlers.RestoreQuery, body_type=RestoredRunRequest,
          max_body_size=MAX_BODY_SIZE, response_type=RunInfo,
          errors=(errors.RunExistsError, errors.RunDeletedError)),
    Route("GET", f"{_RUN}/restore", handlers.get_run_content, "admin",
          needs_all_runs=True,
          response_type=RunContent, errors=_MISSING_RUN),
    Route("POST", f"{_RUN}/restore/batches", handlers.restore_records, "admin",
          needs_all_runs=True,
          body_type=RecordsBody, max_body_size=MAX_BODY_SIZE, statuses=(204,),
          errors=(*_MISSING_RUN, errors.InvalidRecordError, errors.StorageFullError)),
    Route("POST", f"{_RUN}/restore/finish", handlers.finish_restore, "admin",
          needs_all_runs=True,
          body_type=RestoreCompletion, statuses=(204,),
          errors=(*_MISSING_RUN, errors.ConflictError), takes_request_id=True),
    Route("POST", f"{_RUN}/restore", handlers.restore_run, "admin",
          needs_all_runs=True,
          body_type=RunRestoration, max_body_size=_MAX_RESTORATION_BYTES, statuses=(204,),
          errors=(*_MISSING_RUN, errors.ConflictError), takes_request_id=True),
    Route("GET", "/v1/runs", handlers.list_runs, "read",
          query_type=RunListQuery, response_type=RunPage),
    Route("GET", f"{_RUN}/result", handlers.get_result, "read",
          query_type=ResultQuery, response_type=Result, errors=_MISSING_RUN),
    Route("POST", f"{_RUN}/seal", handlers.seal_run, "operate",
          body_type=handlers.SealOptions, response_type=Result,
          errors=(*_MISSING_RUN, errors.RunIncompleteError), takes_request_id=True),
    Route("GET", f"{_RUN}/explanation", handlers.get_explanation, "read",
          query_type=PoolingQuery, response_type=Explanation, errors=_MISSING_RUN),
    Route("GET", f"{_RUN}/survey", handlers.get_survey, "read",
          response_type=SurveySummary, errors=_MISSING_RUN),
    Route("GET", f"{_RUN}/comparison/{{other_run_id}}", handlers.compare_runs, "read",
          query_type=ComparisonQuery, response_type=Comparison,
          errors=(*_MISSING_RUN, errors.RunIncompleteError)),
    Route("GET", f"{_RUN}/gate", handlers.evaluate_gate, "read",
          query_type=GateQuery, response_type=GateReport,
          errors=(*_MISSING_RUN, errors.RunIncompleteError, errors.ConflictError)),
    Route("GET", f"{_RUN}/gate/{{other_run_id}}", handlers.evaluate_difference_gate, "read",
          query_type=GateQuery, response_type=GateReport,
          errors=(*_MISSING_RUN, errors.RunIncompleteError, errors.ConflictError)),
    Route("GET", "/v1/rank", analysis_handlers.rank_runs, "read",
          query_type=RankQuery, response_type=RankReport, errors=_ANALYSIS_ERRORS),
    Route("GET", "/v1/trend", analysis_handlers.find_regressions, "read",
          query_type=TrendQuery, response_type=Trend, errors=_ANALYSIS_ERRORS),
    Route("GET", f"{_RUN}/records", handlers.export_records, "read",
          query_type=ExportQuery, media_type=NDJSON_TYPE, errors=_MISSING_RUN),
    Route("GET", f"{_RUN}/late_records", handlers.export_late_records, "read",
          query_type=ExportQuery, media_type=NDJSON_TYPE, errors=_MISSING_RUN),
    Route("GET", f"{_RUN}/late_records/count", handlers.count_late_records, "read",
          response_type=handlers.RecordCount, errors=_MISSING_RUN),
    Route("GET", "/v1/cluster", handlers.get_cluster, "read", response_type=ClusterStatus),
    Route("GET", "/v1/cluster/request_id", handlers.issue_cluster_request_id, "read",
          response_type=RequestId),
    Route("PUT", f"{_NODE}/drain", handlers.drain_node, "admin", statuses=(204,),
          errors=(errors.NotFoundError, errors.ConflictError), takes_request_id=True),
    Route("DELETE", f"{_NODE}/drain", handlers.undrain_node, "admin",
          statuses=(204,), errors=(errors.NotFoundError,), takes_request_id=True),
    Route("DELETE", _NODE, handlers.remove_node, "admin", statuses=(204,),
          errors=(errors.NotFoundError, errors.ConflictError), takes_request_id=True),
    Route("POST", "/v1/cluster/init", handlers.initialize_cluster, "admin",
          statuses=(204,), errors=(errors.ConflictError,)),
    Route("POST", "/v1/cluster/promote", handlers.promote_cluster, "admin", statuses=(204,)),
    Route("POST", "/v1/cluster/scrub", handlers.start_scrub, "admin", statuses=(204,)),
    Route("POST", "/v1/cluster/accept_loss", handlers.accept_losses, "admin",
          body_type=LossAcceptance, response_type=AcceptedLosses,
          errors=(*_MISSING_RUN, errors.ConflictError), takes_request_id=True),
    Route("GET", "/metrics", handlers.get_metrics, "read", media_type=METRICS_TYPE),
    Route("GET", "/openapi.json", handlers.get_openapi, "read", response_type=dict),
    Route("GET", "/healthz", handlers.check_health, None, response_type=handlers.Status),
    Route("GET", "/readyz", handlers.check_readiness, None, response_type=handlers.Status),
    Route("GET", "/", get_page, None, media_type="text/html; charset=utf-8"),
    Route("GET", "/static/{file_name}", get_asset, None,
          media_type="*/*", errors=(errors.NotFoundError,)),
)
# fmt: on
