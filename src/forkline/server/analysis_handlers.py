"""The handlers of ranks and trends. Each docstring is in the OpenAPI document."""

from msgspec.structs import replace

from forkline.analysis.ranks import compute_ranking
from forkline.analysis.regressions import compute_trend
from forkline.analysis.run_selection import MatchedRun
from forkline.analysis.step_order import sort_by_step
from forkline.errors import InvalidRequestError
from forkline.schema import NamedRuns
from forkline.server.handlers import Backend
from forkline.server.http.http_context import HttpRequest
from forkline.server.http.responses import Response, build_json_response
from forkline.service.run_analyses import answer_analysis, find_analysis_runs


async def rank_runs(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Get a simultaneous rank interval for each run, and the runs that are tied for best."""
    query = request.query
    options, overrides = query.parse_options()
    runs = [
        run.build_analyzed_run(overrides) for run in await _find_permitted_runs(backend, request)
    ]
    analysis = compute_ranking(runs, options, is_filtered=not query.runs)
    report = await answer_analysis(backend.runs, analysis, overrides, request.has_client_left)
    return build_json_response(report)


async def find_regressions(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Test each run against the earlier ones, and get the regressions."""
    (options, overrides), order_by = request.query.parse_options(), request.query.order_by
    selected = await _find_permitted_runs(backend, request)
    runs = [run.build_analyzed_run(overrides, order_by, is_ordered=True) for run in selected]
    analysis = compute_trend(sort_by_step(runs, order_by) if order_by else runs, options, order_by)
    report = await answer_analysis(backend.runs, analysis, overrides, request.has_client_left)
    return build_json_response(report)


async def rank_named_runs(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Get what `GET /v1/rank` does, with the run IDs in the body."""
    return await rank_runs(backend, await _add_named_runs(backend, request, body), b"")


async def find_named_regressions(backend: Backend, request: HttpRequest, body: bytes) -> Response:
    """Get what `GET /v1/trend` does, with the run IDs in the body."""
    return await find_regressions(backend, await _add_named_runs(backend, request, body), b"")


async def _add_named_runs(backend: Backend, request: HttpRequest, body: bytes) -> HttpRequest:
    if text := request.query.runs:
        raise InvalidRequestError(f"the body names the runs, got runs={text!r:.200}", field="runs")
    run_ids = (await backend.documents.decode_body(body, NamedRuns)).runs
    backend.access.authorize_request(request.head, "read", run_ids)
    return replace(request, query=replace(request.query, runs=",".join(run_ids)))


async def _find_permitted_runs(backend: Backend, request: HttpRequest) -> list[MatchedRun]:
    query = request.query
    runs = await find_analysis_runs(backend.runs, query.parse_run_ids(), query.parse_filter())
    backend.access.authorize_request(request.head, "read", [run.info.run_id for run in runs])
    return runs
