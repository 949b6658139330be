"""A policy: named gates on one run or one comparison, all of which must pass."""

import contextlib
from collections.abc import Callable, Iterator, Mapping
from typing import Any, NamedTuple, TypeAlias

import msgspec

from forkline.errors import ForklineError, InvalidRequestError
from forkline.gates.gate_schema import Decision, GateOptions, GateReport, split_gate_arguments
from forkline.request_validation import build_pooling_options, require_type
from forkline.schema import MethodOptions

PolicyLike: TypeAlias = str | Mapping[str, Any]  # TOML text, or the same document as a mapping

MAX_CHECK_COUNT = 1000
_OPTION_NAMES = frozenset(
    (*GateOptions.__struct_fields__, *MethodOptions.__struct_fields__, "where")
)


class PolicyCheck(NamedTuple):
    """One gate of a policy."""

    name: str
    gate: GateOptions
    method_arguments: dict[str, Any]  # keyword arguments of `pool`

    @property
    def arguments(self) -> dict[str, Any]:
        """The keyword arguments of `evaluate_gate`."""
        return {**self.method_arguments, **msgspec.to_builtins(self.gate)}


class CheckReport(GateReport, frozen=True, kw_only=True):
    """The report of the check `name`."""

    name: str


class PolicyReport(msgspec.Struct, frozen=True, kw_only=True):
    """A policy fails if any check does, and passes only if all do."""

    decision: Decision
    checks: list[CheckReport]


@contextlib.contextmanager
def name_check_in_errors(name: object) -> Iterator[None]:
    """Begin the message of each error in the block with the check `name`."""
    try:
        yield
    except ForklineError as error:
        raise type(error)(f"check {name!r}: {error}", **error.details) from None


def _parse_check(name: str, fields: Mapping[str, Any]) -> PolicyCheck:
    if unknown := sorted(fields.keys() - _OPTION_NAMES):
        message = f"unknown key {unknown[0]!r}; the keys are {', '.join(sorted(_OPTION_NAMES))}"
        raise InvalidRequestError(message, field=unknown[0])
    gate, method_fields = split_gate_arguments(fields)
    if not gate.has_bound:
        raise InvalidRequestError("at_least or at_most is required", field="at_least")
    options = build_pooling_options(**method_fields)
    return PolicyCheck(name, gate, {key: getattr(options, key) for key in method_fields})


def parse_policy(policy: PolicyLike) -> list[PolicyCheck]:
    """Return the checks. A key outside the tables `check` is a default for all of them.

    A check's `where` adds its tags to those of the default.

    Raises:
        InvalidRequestError: The message names the check and the key.
    """
    import tomllib  # Every client imports this module, and few read a policy.

    require_type("policy", policy, str | Mapping, "TOML text or a mapping")
    try:
        defaults = tomllib.loads(policy) if isinstance(policy, str) else dict(policy)
    except tomllib.TOMLDecodeError as error:
        raise InvalidRequestError(f"the policy is not valid TOML: {error}") from None
    tables = defaults.pop("check", None)
    is_list = isinstance(tables, list) and 0 < len(tables) <= MAX_CHECK_COUNT
    if not (is_list and all(isinstance(table, Mapping) for table in tables)):
        raise InvalidRequestError(
            f"a policy must have 1 to {MAX_CHECK_COUNT:,} tables [[check]], got "
            f"check={tables!r:.100} and the keys {sorted(defaults)!s:.200}",
            field="check",
        )
    checks: dict[str, PolicyCheck] = {}
    for number, table in enumerate(map(dict, tables), start=1):
        with name_check_in_errors((name := table.pop("name", None)) or number):
            if not (name and isinstance(name, str)) or name in checks:
                raise InvalidRequestError(f"name must be a unique text, got {name!r}", field="name")
            if all(isinstance(item.get("where"), Mapping) for item in (defaults, table)):
                table["where"] = {**defaults["where"], **table["where"]}
            checks[name] = _parse_check(name, defaults | table)
    return list(checks.values())


def build_policy_report(reports: Mapping[str, GateReport]) -> PolicyReport:
    """Combine the report of each check, by name."""
    decisions = {report.decision for report in reports.values()}
    return PolicyReport(
        decision="pass"
        if decisions == {"pass"}
        else "fail"
        if "fail" in decisions
        else "inconclusive",
        checks=[
            CheckReport(name=name, **msgspec.structs.asdict(report))
            for name, report in reports.items()
        ],
    )


def evaluate_checks(
    policy: PolicyLike, evaluate: Callable[[PolicyCheck], GateReport]
) -> PolicyReport:
    """Call `evaluate` for each check. If one cannot run, its error names it."""
    reports = {}
    for check in parse_policy(policy):
        with name_check_in_errors(check.name):
            reports[check.name] = evaluate(check)
    return build_policy_report(reports)
