"""`forkline simulate` and `forkline demo`."""

import dataclasses
import os
import signal
import time
from enum import StrEnum
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from forkline.cli.exit_codes import ExitCode
from forkline.cli.options import Confidence, ConnectionOptions, JsonFlag, MetadataOption
from forkline.cli.views.text import format_count, print_diagnostic, print_json
from forkline.schema import DEFAULT_CONFIDENCE

if TYPE_CHECKING:
    from forkline.synthetic.scenario import SimulationReport
    from forkline.synthetic.workload import Workload

DEMO_NODE_COUNT = 3
MAX_DEFAULT_PROCESS_COUNT = 8


class Pattern(StrEnum):
    SHARED = "shared"
    INHERITED = "inherited"
    ZIPF = "zipf"
    DISTINCT = "distinct"


class ScoreOption(StrEnum):
    NONE = "none"
    PASS_FAIL = "pass-fail"
    GRADED = "graded"


@dataclasses.dataclass(frozen=True)
class WorkloadOptions:
    """The fields of `Workload`, as options."""

    worker_count: Annotated[int, typer.Option("--workers", help="Sandboxes in the run.")] = 40_000
    ids_per_record: Annotated[int, typer.Option("--ids", help="Evidence IDs of each.")] = 200
    pattern: Annotated[Pattern, typer.Option(help="How workers share evidence.")] = Pattern.SHARED
    overlap: Annotated[float, typer.Option(help="Fraction of IDs that --pattern draws.")] = 0.9
    zipf_exponent: Annotated[float, typer.Option(help="Popularity skew of pattern zipf.")] = 1.0
    depth: Annotated[int, typer.Option(help="Levels of the fork tree, 1 to 6.")] = 6
    branch_count: Annotated[int, typer.Option("--branches", help="Children of the root.")] = 16
    skew: Annotated[float, typer.Option(help="Branch sizes fall as rank ** -skew.")] = 0.0
    true_value: Annotated[float, typer.Option(help="The value that workers estimate.")] = 0.7
    score_stddev: Annotated[float, typer.Option(help="Noise of one evidence ID.")] = 0.4
    fork_effect_stddev: Annotated[float, typer.Option(help="Unreported noise of a branch.")] = 0.0
    score_type: Annotated[
        ScoreOption | None,
        typer.Option("--scores", help="Per-test scores. Default: none; graded in the demo."),
    ] = None
    noise_fraction: Annotated[
        float, typer.Option("--noise", help="Fraction of a score's variance that a retry redraws.")
    ] = 0.0
    repeat_count: Annotated[int, typer.Option("--repeats", help="Attempts of each test.")] = 1
    tag_count: Annotated[int, typer.Option("--tags", help="Values of the tag repo.")] = 0
    reexecution_fraction: Annotated[
        float, typer.Option("--reexecution", help="Fraction of workers that run twice.")
    ] = 0.05
    divergence_fraction: Annotated[
        float, typer.Option("--divergence", help="Fraction of re-executions with fresh IDs.")
    ] = 0.2
    late_worker_count: Annotated[
        int, typer.Option("--late-workers", help="Extra workers that report after the seal.")
    ] = 20
    seed: Annotated[int, typer.Option(help="The records depend on no other randomness.")] = 0

    def build_workload(self, default_score_type: ScoreOption) -> "Workload":
        """Return the validated workload."""
        from forkline.synthetic.workload import Workload

        options = dataclasses.replace(self, score_type=self.score_type or default_score_type)
        return Workload(**msgspec.to_builtins(options))


Processes = Annotated[
    int | None, typer.Option(help="Sandbox processes. Default: 2 to 8, by core count.")
]
BatchSize = Annotated[int, typer.Option(help="Records in a request. A sandbox sends one.")]


def simulate_run(
    connection: ConnectionOptions,
    workload_options: WorkloadOptions,
    run_id: Annotated[str | None, typer.Option(help="A new run ID. Default: generated.")] = None,
    confidence: Confidence = None,
    processes: Processes = None,
    concurrency: Annotated[int, typer.Option(help="Requests in flight from a process.")] = 32,
    batch_size: BatchSize = 1,
    stragglers: Annotated[float, typer.Option(help="Fraction of records that lag.")] = 0.01,
    straggler_delay: Annotated[float, typer.Option(help="Their lag in seconds.")] = 0.5,
    verify: Annotated[bool, typer.Option(help="Compare the result with offline pooling.")] = True,
    as_json: JsonFlag = False,
) -> None:
    """Send a synthetic run to a cluster, seal it and check it."""
    import asyncio

    from forkline.cli.views.progress_bar import show_progress
    from forkline.client import AsyncClient
    from forkline.synthetic.sandbox import SandboxJob
    from forkline.synthetic.scenario import Scenario
    from forkline.synthetic.workload import Traffic

    _interrupt_on_termination()
    client = AsyncClient(connection.url, **connection.build_client_arguments())
    job = SandboxJob(
        urls=client.urls,
        token=connection.token,
        ca_file=connection.ca_file,
        timeout_seconds=connection.timeout,
        run_id=run_id or f"simulation-{time.strftime('%Y%m%d-%H%M%S')}-{os.urandom(3).hex()}",
        workload=workload_options.build_workload(ScoreOption.NONE),
        traffic=Traffic(
            process_count=_get_process_count(processes),
            concurrency=concurrency,
            batch_size=batch_size,
            straggler_fraction=stragglers,
            straggler_delay_seconds=straggler_delay,
        ),
    )
    with show_progress("Submitting", job.workload.execution_count) as set_progress:
        scenario = Scenario(client, job, set_progress)
        sealed = asyncio.run(scenario.run(confidence or DEFAULT_CONFIDENCE))
    if verify:
        scenario.compare_offline(sealed)
    print_report(scenario.build_report(sealed), as_json)


def run_demo(
    workload_options: WorkloadOptions,
    metadata: Annotated[
        MetadataOption, typer.Option(help="etcd must be on PATH.")
    ] = MetadataOption.SQLITE,
    processes: Processes = None,
    batch_size: BatchSize = 1,
    as_json: JsonFlag = False,
) -> None:
    """Simulate a run on a temporary cluster that loses a node."""
    import asyncio
    import tempfile
    from pathlib import Path

    from forkline.cli.views.progress_bar import show_progress
    from forkline.client import AsyncClient
    from forkline.node.linux_host import remove_memory_files_on_exit
    from forkline.node.local_cluster import LocalCluster
    from forkline.synthetic import demo
    from forkline.synthetic.sandbox import SandboxJob
    from forkline.synthetic.scenario import Scenario
    from forkline.synthetic.workload import Traffic

    _interrupt_on_termination()
    # The settings of another cluster must not reach the temporary one.
    for name in [name for name in os.environ if name.startswith("FORKLINE_")]:
        del os.environ[name]
    workload = workload_options.build_workload(ScoreOption.GRADED)
    traffic = Traffic(process_count=_get_process_count(processes), batch_size=batch_size)
    print_diagnostic(f"starting {DEMO_NODE_COUNT} nodes (the first start compiles kernels)", "demo")
    with (
        tempfile.TemporaryDirectory(prefix="forkline-demo-") as directory,
        remove_memory_files_on_exit(Path(directory)),
        LocalCluster(directory, DEMO_NODE_COUNT, metadata=metadata.value) as cluster,
    ):
        job = SandboxJob(urls=cluster.urls, run_id="demo", workload=workload, traffic=traffic)
        print_diagnostic(
            f"{format_count(workload.worker_count, 'sandbox worker')} are reporting "
            f"{format_count(workload.ids_per_record, 'test')} each; "
            f"{cluster.nodes[demo.KILLED_NODE_INDEX].name} gets SIGKILL halfway",
            "demo",
        )
        with show_progress("Submitting", workload.execution_count) as set_progress:
            scenario = Scenario(AsyncClient(cluster.urls), job, set_progress)
            sealed = asyncio.run(
                scenario.run(DEFAULT_CONFIDENCE, lambda: demo.kill_node_halfway(scenario, cluster))
            )
        print_diagnostic(
            "sealed; restarting that node and pooling the same records offline", "demo"
        )
        cluster.restart_node(demo.KILLED_NODE_INDEX, wait=False)
        scenario.compare_offline(sealed)
        scenario.pool_means(DEFAULT_CONFIDENCE)
        demo.check_all_nodes(scenario, cluster, sealed)
        print_report(scenario.build_report(sealed), as_json)


def _get_process_count(processes: int | None) -> int:
    if processes is not None:
        return processes
    return min(max(2, len(os.sched_getaffinity(0)) * 3 // 4), MAX_DEFAULT_PROCESS_COUNT)


def _interrupt_on_termination() -> None:
    """Treat SIGTERM and SIGHUP like Ctrl-C, so that child processes and files are cleaned up."""
    signal.signal(signal.SIGINT, signal.default_int_handler)
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, lambda *_: signal.raise_signal(signal.SIGINT))


def _describe_gain(report: "SimulationReport") -> list[str]:
    scores, means = report.result.interval, report.means_result and report.means_result.interval
    if not (scores and means):
        return []
    ratio = (means.upper - means.lower) / (scores.upper - scores.lower)
    return [
        f"Had these workers reported only their means, the interval would be "
        f"[{means.lower:.4g}, {means.upper:.4g}], {ratio:.3g} times as wide."
    ]


def print_report(report: "SimulationReport", as_json: bool) -> None:
    """Print `report`, and exit with a failure unless all of its checks passed."""
    from forkline.cli.views.result_views import render_result
    from forkline.cli.views.terminal import build_table, build_text, print_sections

    if as_json:
        print_json(report)
    else:
        timing = (
            f"{report.acknowledged_count:,} records acknowledged in "
            f"{report.submission_seconds:.1f} s (p50 {report.latency_p50_seconds * 1e3:.0f} ms, "
            f"p99 {report.latency_p99_seconds * 1e3:.0f} ms), sealed in {report.seal_seconds:.2f} s"
        )
        passed, failed = build_text("PASS", "green"), build_text("FAIL", "bold red")
        checks = [
            (passed if item.is_passed else failed, item.description) for item in report.checks
        ]
        print_sections(
            timing,
            *render_result(report.result, report.workload.true_value),
            *_describe_gain(report),
            build_table(["", ""], checks),
        )
    if not all(check.is_passed for check in report.checks):
        raise typer.Exit(ExitCode.CHECK_FAILED)
