"""The OpenAPI 3.1 document, generated from the route table and the msgspec types."""

from collections import defaultdict
from collections.abc import Sequence
from http import HTTPStatus
from importlib.metadata import version
from typing import Any

import msgspec

from forkline import errors
from forkline.records.formats.partial_format import PARTIAL_MEDIA_TYPE
from forkline.schema import ARCHIVE_TYPE, NDJSON_TYPE, REQUEST_ID_HEADER, RUN_ID_PATTERN
from forkline.server.http.responses import JSON_TYPE, PROBLEM_TYPE, Problem
from forkline.server.routing import Route

_Schema = dict[str, Any]

_COMMON_ERRORS = (
    errors.BadRequestError,
    errors.RequestTimeoutError,
    errors.LimitExceededError,
    errors.UnsupportedEncodingError,
    errors.InvalidRequestError,
    errors.OverloadedError,
    errors.HeadersTooLargeError,
    errors.ForklineError,
    errors.CorruptDataError,
    errors.UnavailableError,
    errors.StorageFullError,
)
_ACCESS_ERRORS = (errors.UnauthenticatedError, errors.ForbiddenError)
_REQUEST_ID_ERRORS = (errors.RequestSupersededError, errors.RequestExpiredError)


def build_openapi_document(routes: Sequence[Route[Any]]) -> dict[str, Any]:
    """Return the description of `routes`."""
    components: dict[str, _Schema] = {}
    paths: dict[str, _Schema] = defaultdict(dict)
    for route in routes:
        paths[route.path][route.method.lower()] = _describe_operation(route, components)
    return {
        "openapi": "3.1.0",
        "info": {
            "title": "Forkline",
            "version": version("forkline"),
            "description": "Any node answers any request. A node without a secret needs no token.",
        },
        "paths": paths,
        "components": {
            "schemas": components,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }


def _describe_operation(route: Route[Any], components: dict[str, _Schema]) -> _Schema:
    operation: _Schema = {
        "operationId": route.name,
        "summary": route.handler.__doc__,
        "parameters": _describe_parameters(route),
        "responses": _describe_successes(route, components) | _describe_errors(route, components),
        "security": [{"token": [route.permission]}] if route.permission else [],
    }
    if route.body_type is bytes:
        operation["requestBody"] = {"required": True, "content": {ARCHIVE_TYPE: {}}}
    elif route.body_type is not None:
        is_submission = route.permission == "submit"
        content: _Schema = {JSON_TYPE: {"schema": _describe_type(route.body_type, components)}}
        if is_submission:
            content |= {NDJSON_TYPE: {}, PARTIAL_MEDIA_TYPE: {}}
        operation["requestBody"] = {"required": is_submission, "content": content}
    return operation


def _describe_parameters(route: Route[Any]) -> list[_Schema]:
    parameters: list[_Schema] = []
    for name in route.pattern.groupindex:
        pattern = {"pattern": f"^{RUN_ID_PATTERN}$"} if name.endswith("run_id") else {}
        schema = {"type": "string", **pattern}
        parameters.append({"name": name, "in": "path", "required": True, "schema": schema})
    for field in msgspec.structs.fields(route.query_type):
        default = {} if field.required else {"default": field.default}
        schema = msgspec.json.schema(field.type) | default
        parameters.append(
            {"name": field.name, "in": "query", "required": field.required, "schema": schema}
        )
    if route.takes_request_id:
        parameters.append({"name": REQUEST_ID_HEADER, "in": "header", "schema": {"type": "string"}})
    return parameters


def _describe_successes(route: Route[Any], components: dict[str, _Schema]) -> _Schema:
    schema = _describe_type(route.response_type or str, components)
    content = {"content": {route.media_type: {"schema": schema}}}
    return {
        str(status): {"description": HTTPStatus(status).phrase} | ({} if status == 204 else content)
        for status in route.statuses
    }


def _describe_errors(route: Route[Any], components: dict[str, _Schema]) -> _Schema:
    codes_by_status = defaultdict(list)
    for error in (
        *route.errors,
        *(_ACCESS_ERRORS if route.permission else ()),
        *(_REQUEST_ID_ERRORS if route.takes_request_id else ()),
        *_COMMON_ERRORS,
    ):
        codes_by_status[error.status].append(error.code)
    problem = _describe_type(Problem, components)
    return {
        str(status): {
            "description": ", ".join(codes),
            "content": {
                PROBLEM_TYPE: {"schema": problem | {"properties": {"code": {"enum": codes}}}}
            },
        }
        for status, codes in sorted(codes_by_status.items())
    }


def _describe_type(annotation: Any, components: dict[str, _Schema]) -> _Schema:
    """Return the schema of `annotation`, and add the schemas it refers to to `components`."""
    (schema,), referenced = msgspec.json.schema_components(
        [annotation], ref_template="#/components/schemas/{name}"
    )
    components.update(referenced)
    return schema
