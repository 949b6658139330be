"""The web page in Chromium, against real nodes."""

import itertools
import json
import re
import shutil
import signal
from datetime import UTC, datetime
from statistics import NormalDist

import httpx
import pytest
from playwright.sync_api import expect, sync_playwright

from forkline.cli import main
from forkline.gates.gate_schema import GateOptions
from forkline.server.query_parameters import PoolingQuery
from forkline.tokens import create_token
from tests.server.harness import make_record

SECRET = "0123456789abcdef0123456789abcdef"
MARKUP = '<img src=x onerror="document.title=1"></td>'
LONG_PREFIX = "tests/integration/" * 8
BROWSER_ARGUMENTS = [
    "--disable-gpu",
    "--disable-quic",
    "--disable-background-networking",
    "--disable-component-update",
]

expect.set_options(timeout=60_000)


@pytest.fixture
def page():
    """A page that must raise no script error and violate no content security policy."""
    executable = shutil.which("chromium")
    assert executable, "the page's tests need chromium on PATH"
    problems = []
    # Playwright runs an event loop in this thread, so it must not outlive the test.
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=executable, args=BROWSER_ARGUMENTS)
        page = browser.new_page(timezone_id="Pacific/Kiritimati")  # UTC+14
        page.on("pageerror", problems.append)
        page.on(
            "console", lambda message: "Policy" in message.text and problems.append(message.text)
        )
        yield page
        browser.close()
    assert problems == []


def call_api(cluster, method, path, document=None):
    headers = {"Authorization": f"Bearer {create_token(SECRET, 'admin')}"}
    url = f"{cluster.urls[0]}/v1/runs/{path}"
    return httpx.request(method, url, json=document, headers=headers, timeout=120).json()


def make_shared_record(index):
    record = make_record(index)
    return record | {
        "worker_id": f"{MARKUP}{index}",
        "estimate": 0.6 + 0.01 * (index % 7),
        "evidence": {"test_case": [MARKUP, *record["evidence"]]},
        "lineage": ["root", f"{MARKUP}{index % 6}"],
    }


def get_card(page, title):
    return page.locator("section", has=page.get_by_role("heading", name=title))


def read_plotted_interval(page, class_name):
    row = get_card(page, "90% intervals").locator(f".plot-row.{class_name}")
    bounds = re.search(r"\[(.+), (.+)\]", row.inner_text()).groups()
    return [float(bound) for bound in bounds], row.locator(".range").bounding_box()["width"]


def test_run_is_followed_from_empty_to_sealed_and_users_text_stays_text(cluster, page, run_id):
    run_id += ":a+b"
    config = {"expected_workers": 40, "confidence": 0.9, "labels": {MARKUP: MARKUP}}
    call_api(cluster, "PUT", run_id, config)
    page.goto(cluster.urls[1])
    page.get_by_label("Run ID prefix").fill(run_id)
    expect(page.locator("tbody tr")).to_have_count(1)
    expect(page.locator("tbody tr")).to_contain_text("0 / 40")
    page.get_by_role("link", name=run_id).click()
    expect(page.get_by_text("No records yet")).to_be_visible()

    call_api(cluster, "POST", f"{run_id}/records", [make_shared_record(i) for i in range(36)])
    expect(page.get_by_text("Provisional estimate")).to_be_visible()
    result = call_api(cluster, "POST", f"{run_id}/seal", {"allow_incomplete": True})
    call_api(cluster, "POST", f"{run_id}/records", [make_shared_record(i) for i in range(90, 120)])
    expect(get_card(page, "Late records (30)")).to_contain_text(MARKUP)
    expect(get_card(page, "Most shared evidence")).to_contain_text("IDs in more than one record: 1")
    expect(get_card(page, "Late records").locator("tbody tr")).to_have_count(20)
    page.get_by_role("button", name="Show more").click()
    expect(get_card(page, "Late records").locator("tbody tr")).to_have_count(30)
    expect(page.get_by_text("Sealed with 36 of 40 expected workers")).to_be_visible()

    honest_bounds, honest_pixels = read_plotted_interval(page, "honest")
    naive_bounds, naive_pixels = read_plotted_interval(page, "naive")
    interval, naive = result["interval"], NormalDist(*result["naive"].values())
    assert honest_bounds == pytest.approx([interval["lower"], interval["upper"]], abs=0.001)
    assert naive_bounds == pytest.approx([naive.inv_cdf(0.05), naive.inv_cdf(0.95)], abs=0.001)
    assert honest_pixels > 2 * naive_pixels
    expect(get_card(page, "Branches (6)").locator(".branch")).to_have_count(6)
    for title in ("Branches", "Most shared evidence", "Most influential records"):
        expect(get_card(page, title)).to_contain_text(MARKUP)
    expect(page.locator(".label")).to_have_text(f"{MARKUP}={MARKUP}")
    expect(page.locator("main img")).to_have_count(0)


def test_extreme_runs_are_plotted(cluster, page, run_id):
    for index, (estimate, precision) in enumerate(
        [(0, 1), (1e30, 1e60), (-1e-9, 1e24), (5, 1e-60)]
    ):
        record = make_record() | {"estimate": estimate, "precision": precision}
        call_api(cluster, "PUT", f"{run_id}-{index}")
        call_api(cluster, "POST", f"{run_id}-{index}/records", record)
        page.goto(f"{cluster.urls[0]}/#/runs/{run_id}-{index}")
        expect(page.get_by_role("heading", name=f"{run_id}-{index}")).to_be_visible()
        expect(get_card(page, "95% intervals")).to_be_visible()
        assert not re.search("NaN|Infinity|undefined|null|∞", page.locator("main").inner_html())


def test_run_list_is_paged_newest_first_in_the_url(cluster, page, run_id):
    for index in range(26):
        call_api(cluster, "PUT", f"{run_id}-{index:02}")
    page.goto(cluster.urls[0])
    page.get_by_label("Run ID prefix").fill(run_id)
    expect(page.locator("td.name").first).to_have_text(f"{run_id}-25")
    page.get_by_role("link", name="Older").click()
    expect(page.locator("td.name")).to_have_text([f"{run_id}-00"])
    page.reload()
    expect(page.locator("td.name")).to_have_text([f"{run_id}-00"])
    expect(page.get_by_role("link", name="Older")).to_have_count(0)
    page.get_by_role("link", name="Newer").click()
    expect(page.locator("td.name")).to_have_count(25)


def create_scored_run(cluster, run_id, labels, failed_tests):
    """Seal 400 tests in two repositories, of which every fifth and `failed_tests` fail."""
    names = {index: f"{LONG_PREFIX}{MARKUP}{index}" for index in range(400)}
    record = {
        "worker_id": "w",
        "scores": {
            name: {"resolved": index % 5 > 0 and index not in failed_tests, "cost": index / 100}
            for index, name in names.items()
        },
        "tags": {name: {"repo": f"{MARKUP}{index % 2}"} for index, name in names.items()},
    }
    call_api(cluster, "PUT", run_id, {"labels": labels, "metric": "resolved"})
    call_api(cluster, "POST", f"{run_id}/records", record)
    return call_api(cluster, "POST", f"{run_id}/seal")


def assert_fits_the_screen(page):
    overflowing = page.evaluate(
        """[...document.querySelectorAll("body :not(input)")]
            .filter((item) => item.getBoundingClientRect().right > innerWidth
                || item.scrollWidth > item.clientWidth + 1
                    && getComputedStyle(item).overflowX != "visible")
            .map((item) => item.outerHTML.slice(0, 80))"""
    )
    assert overflowing == []


@pytest.mark.parametrize("width", [1280, 360])
def test_label_leads_to_its_trend_and_to_a_comparison(cluster, page, run_id, width):
    page.set_viewport_size({"width": width, "height": 800})
    labels = {"model": f"{run_id} a+b&c={MARKUP}"}
    baseline = create_scored_run(cluster, f"{run_id}-old", labels, ())
    candidate = create_scored_run(cluster, f"{run_id}-new", labels, range(1, 40, 2))
    assert candidate["interval"]["upper"] > baseline["interval"]["lower"]
    call_api(cluster, "PUT", f"{run_id}-other", {"labels": {"model": "other"}})
    page.goto(cluster.urls[0])
    page.get_by_role("link", name=f"model={labels['model']}").first.click()
    expect(page.locator("td.name")).to_have_text([f"{run_id}-new", f"{run_id}-old"])
    expect(page.locator("tbody strong")).to_have_text(["0.7600", "0.8000"])
    assert_fits_the_screen(page)

    page.get_by_role("link", name="Plot the trend").click()
    expect(page.locator(".trend circle")).to_have_count(2)
    new, old = (circle.bounding_box() for circle in page.locator(".trend circle").all())
    assert (new["x"] > old["x"], new["y"] > old["y"]) == (True, True)
    assert_fits_the_screen(page)

    page.get_by_role("link", name="Compare with previous").click()
    expect(page.locator(".statistics")).to_contain_text("-0.040")
    expect(page.locator(".statistics")).to_contain_text("B is higher")
    expect(get_card(page, "Metrics")).to_contain_text("cost")
    lower_tests = get_card(page, "Lower in A (16)").locator(".identifier")
    assert len(set(lower_tests.all_inner_texts())) == 16
    assert_fits_the_screen(page)
    page.get_by_role("link", name=f"repo={MARKUP}1").click()
    expect(page.locator(".statistics")).to_contain_text("-0.080")

    page.get_by_role("link", name="where: ").click()
    expect(page.locator(".statistics")).to_contain_text("-0.040")
    page.get_by_role("link", name=f"{run_id}-new").click()
    expect(get_card(page, "Slices")).to_contain_text(f"repo={MARKUP}0")
    assert_fits_the_screen(page)
    bounds = re.search(r"\[(.+), (.+)\]", page.locator(".statistics").inner_text()).groups()
    lower, upper = map(float, bounds)
    assert 0 <= candidate["interval"]["lower"] - lower < 0.001
    assert 0 <= upper - candidate["interval"]["upper"] < 0.001
    expect(page.locator("main img")).to_have_count(0)


def seal_run(cluster, run_id, records, **config):
    call_api(cluster, "PUT", run_id, config)
    assert "record_ids" in call_api(cluster, "POST", f"{run_id}/records", records)
    return call_api(cluster, "POST", f"{run_id}/seal", {"allow_incomplete": True})


def make_mean_record(estimate, test_indexes):
    evidence = {"test_case": [f"t{index}" for index in test_indexes]}
    fields = {"estimate": estimate, "precision": 4 * len(test_indexes), "evidence": evidence}
    return {"worker_id": "mean", "sample_count": len(test_indexes), **fields}


def make_scored_record(pass_count, cost, test_count=600):
    scores = {
        f"t{index}": {"resolved": index < pass_count, "cost": cost * (1 + index % 7)}
        for index in range(test_count)
    }
    tags = {f"t{index}": {"half=": str(2 * index // test_count)} for index in range(test_count)}
    return {"worker_id": "scored", "scores": scores, "tags": tags}


@pytest.fixture
def run_command(cluster, capsys):
    """A function that returns the output of `forkline`, with intervals in the page's notation."""

    def run(*arguments):
        with pytest.raises(SystemExit):
            main([*arguments, "--url", cluster.urls[0]])
        return re.sub(r"\+?(-?[\d.]+) to \+?(-?[\d.]+)", r"[\1, \2]", capsys.readouterr().out)

    return run


def find_interval(output, row_name):
    return re.search(rf"{row_name}.*?(\[.+?\])", output)[1]


def open_comparison(cluster, page, run_id, query=""):
    page.goto(f"{cluster.urls[0]}/#/compare?a={run_id}-a&b={run_id}-b{query}")
    return page.locator(".statistics")


@pytest.mark.parametrize("first_index", [0, 100, 400])
def test_means_only_comparison_claims_no_pairing(cluster, page, run_id, run_command, first_index):
    seal_run(cluster, f"{run_id}-a", make_mean_record(0.5, range(400)))
    seal_run(cluster, f"{run_id}-b", make_mean_record(0.72, range(first_index, first_index + 400)))
    summary = open_comparison(cluster, page, run_id)
    expect(summary).to_contain_text("A minus B in reported means-0.22")
    verdict = "Inconclusive" if first_index else "B is higher"
    expect(summary).to_contain_text(f"{verdict}From means, with {400 - first_index} shared tests")
    output = run_command("compare", f"{run_id}-a", f"{run_id}-b")
    expect(summary).to_contain_text(find_interval(output, "A - B"))
    expect(page.locator("main")).not_to_contain_text(re.compile("Paired|Common|(Low|High)er in A"))
    expect(page.locator(".warning")).to_have_count(1 if first_index else 0)
    expect(page.get_by_role("alert")).to_be_hidden()


def test_mixed_comparison_shows_the_warnings_of_each_run(cluster, page, run_id):
    records = [make_scored_record(300, 1), make_mean_record(0.5, range(600))]
    seal_run(cluster, f"{run_id}-a", records, metric="resolved", expected_workers=3)
    labels = {"incomplete_import": MARKUP}
    seal_run(cluster, f"{run_id}-b", make_scored_record(450, 1), labels=labels)
    summary = open_comparison(cluster, page, run_id)
    expect(summary).to_contain_text("A minus B in resolved-0.25")
    expect(summary).to_contain_text("From means")
    expect(page.locator(".warning")).to_contain_text(
        [
            f"A ({run_id}-a): Sealed with 2 of 3 expected workers",
            f"A ({run_id}-a): Records without per-test scores: 1.",
            f"B ({run_id}-b): Marked as partial: {MARKUP}",
        ]
    )
    expect(page.get_by_role("heading", name="in A")).to_have_count(0)

    open_comparison(cluster, page, run_id, "&where=repo=x")
    expect(page.get_by_role("alert")).to_contain_text("where needs scores in every record")
    expect(page.get_by_text("Comparing the runs")).to_be_hidden()
    page.goto(f"{cluster.urls[0]}/#/runs/{run_id}-b?metric=speed")
    expect(page.get_by_role("alert")).to_contain_text("got 'speed'")
    expect(page.get_by_text("Pooling the records")).to_be_hidden()
    page.get_by_role("link", name="metric: speed").click()
    expect(page.get_by_text("Estimate of cost")).to_be_visible()


def test_several_metrics_are_named_and_none_is_called_better(cluster, page, run_id, run_command):
    for name, pass_count, cost in ("c", 300, 1), ("b", 366, 1), ("a", 300, 1.5):
        seal_run(cluster, f"{run_id}-{name}", make_scored_record(pass_count, cost))
    page.goto(f"{cluster.urls[0]}/#/?prefix={run_id}")
    expect(page.locator("td.metric")).to_have_text(["cost"] * 3)
    summary = open_comparison(cluster, page, run_id)
    expect(summary).to_contain_text("A minus B in cost+1.99")
    expect(summary).to_contain_text("InconclusivePaired on 600 tests")
    expect(get_card(page, "Metrics").locator("tbody tr")).to_contain_text(
        ["A is higher", "B is higher"]
    )
    expect(page.locator(".warning")).to_contain_text(["have several metrics"] * 2)
    expect(page.locator("main")).not_to_contain_text(re.compile("improved|regressed", re.I))

    changed_tests = get_card(page, "Higher in A (600)").locator(".identifier")
    expect(changed_tests).to_have_count(20)
    page.get_by_role("button", name="Show more tests").click()
    expect(changed_tests).to_have_count(500)
    test_ids = changed_tests.all_inner_texts()
    page.get_by_role("button", name="Next tests").click()
    expect(changed_tests).to_have_count(100)
    assert {*test_ids, *changed_tests.all_inner_texts()} == {f"t{index}" for index in range(600)}
    expect(page.get_by_role("button", name="Next tests")).to_have_count(0)

    page.get_by_role("link", name="resolved").click()
    expect(summary).to_contain_text("A minus B in resolved-0.1100")
    output = run_command("compare", f"{run_id}-a", f"{run_id}-b", "--metric", "resolved")
    expect(summary).to_contain_text(find_interval(output, "A - B"))
    for name, verdict in (
        ("half==0", "Inconclusivethe interval includes 0"),
        ("half==1", "B is higher"),
    ):
        row = page.locator(".plot-row", has_text=name)
        expect(row).to_contain_text(find_interval(output, name) + verdict)
    page.get_by_role("link", name="half==1").click()
    expect(summary).to_contain_text("A minus B in resolved-0.2200")
    page.get_by_label("Candidate run").fill(f"{run_id}-c")
    page.get_by_role("button", name="Compare").click()
    expect(summary).to_contain_text(f"A: {run_id}-c")
    expect(summary).to_contain_text("A minus B in resolved-0.2200")
    page.get_by_role("link", name=f"{run_id}-b").click()
    expect(summary).to_contain_text("Estimate of resolved0.2200")


@pytest.mark.parametrize("has_scores", [True, False])
def test_run_has_the_intervals_of_the_command_line(cluster, page, run_id, run_command, has_scores):
    scores = {f"t{index}": index > 0 for index in range(50)}
    records = [
        {"worker_id": f"w{index}", "scores": scores} if has_scores else make_shared_record(index)
        for index in range(6)
    ]
    seal_run(cluster, run_id, records)
    page.goto(f"{cluster.urls[0]}/#/runs/{run_id}")
    output = run_command("runs", "show", run_id)
    rows = {"honest": "Forkline", "distinct": "Distinct evidence", "naive": "Naive"}
    for class_name, name in rows.items():
        row = get_card(page, "95% intervals").locator(f".plot-row.{class_name}")
        expect(row).to_contain_text(find_interval(output, name))
    expect(page.locator(".statistics")).to_contain_text(find_interval(output, "Estimate"))


def test_fields_and_unknown_warnings_of_a_result_are_shown(cluster, page, run_id):
    """The node's replies are edited, because only a later release has an unknown warning."""
    seal_run(cluster, run_id, make_scored_record(300, 1))
    fields = {"warnings": ["constructor"], "missing_scores": {"count": 1234, "test_count": 5}}
    explanation = call_api(cluster, "GET", f"{run_id}/explanation")
    interval = {"lower": 1, "upper": 7, "confidence": 0.95}
    explanation["sealed_result"] = (
        explanation["result"] | fields | {"estimate": 2, "worker_effects_interval": interval}
    )
    runs = {"runs": [call_api(cluster, "GET", run_id) | fields], "next_cursor": None}
    page.route("**/explanation", lambda route: route.fulfill(json=explanation))
    page.route("**/v1/runs?*", lambda route: route.fulfill(json=runs))
    page.goto(cluster.urls[0])
    expect(page.locator(".badge")).to_have_text(["sealed", "missing scores", "constructor"])
    page.get_by_role("link", name=run_id).click()
    expect(page.locator(".warning")).to_contain_text(
        ["Missing scores: 1,234. Tests without any score: 5.", "Warning: constructor"]
    )
    expect(page.locator(".statistics")).to_contain_text("Estimate of cost2.00")
    expect(page.locator(".plot-row", has_text="With worker effects")).to_contain_text("[1.000, 7.0")
    expect(page.get_by_text("An earlier release sealed the result above")).to_be_visible()


def test_result_of_an_earlier_method_is_not_recommended(cluster, page, run_id):
    """The node's reply is edited, because only an earlier release seals such a result."""
    seal_run(cluster, run_id, {"worker_id": "w", "scores": {f"t{index}": 5 for index in range(10)}})
    explanation = call_api(cluster, "GET", f"{run_id}/explanation")
    interval = {"lower": 4.9, "upper": 5.1, "confidence": 0.95}
    fields = {"method": "forkline-scores/2", "interval": interval, "warnings": []}
    explanation["sealed_result"] = explanation["result"] | fields
    page.route("**/explanation", lambda route: route.fulfill(json=explanation))
    page.goto(f"{cluster.urls[0]}/#/runs/{run_id}")
    expect(page.locator(".statistics")).to_contain_text("[4.900, 5.100]")
    assert "Use this one" not in get_card(page, "95% intervals").inner_text()
    method_warning, spread_warning = page.locator("main .warning").all_inner_texts()
    assert re.search(r"forkline-scores/2, may be wrong.* 5\.00 \[3\.45, 6\.55\]", method_warning)
    assert "All scores are equal" in spread_warning


def test_open_comparison_follows_further_late_records(cluster, page, run_id):
    def make_shards(pass_count):
        return [
            {"worker_id": f"w{w}", "scores": {f"t{w}-{t}": t < pass_count for t in range(20)}}
            for w in range(20)
        ]

    for side, pass_count in ("a", 15), ("b", 12):
        records = make_shards(pass_count)
        seal_run(cluster, f"{run_id}-{side}", records, expected_workers=20, branch_depth=0)
    call_api(cluster, "POST", f"{run_id}-a/records", make_shards(14)[0])
    page.goto(f"{cluster.urls[0]}/#/compare?a={run_id}-a&b={run_id}-b")
    expect(page.locator(".statistics")).to_contain_text("A is higher")
    call_api(cluster, "POST", f"{run_id}-a/records", make_shards(0))
    assert call_api(cluster, "GET", f"{run_id}-a/comparison/{run_id}-b")["verdict"] != "a_higher"
    expect(page.locator(".statistics")).to_contain_text("Inconclusive")


def test_bidirectional_control_in_a_tag_is_escaped(cluster, page, run_id):
    scores = {f"t{index}": index % 20 < 10 for index in range(400)}
    tags = {test: {"repo\u202e": f"r{index % 20}"} for index, test in enumerate(scores)}
    seal_run(cluster, run_id, {"worker_id": "w", "scores": scores, "tags": tags})
    page.goto(f"{cluster.urls[0]}/#/runs/{run_id}")
    expect(page.locator("main .warning")).to_contain_text("may mark clusters")
    text = page.locator("main").inner_text()
    assert r"The tag repo\u202e may" in text
    assert "\u202e" not in text


def test_trend_keeps_its_filters_and_separates_metrics(cluster, page, run_id, run_command):
    record = make_scored_record(5, 1, test_count=10)
    runs = [("m1", "x", "resolved"), ("m2", "x", "resolved"), ("m1", "y", "resolved")]
    runs += [("m1", "x", "cost"), ("m1", "x", "resolved")]
    for index, (model, suite, metric) in enumerate(runs):
        labels = {"model": model, "{suite=": suite}
        labels |= {} if index else {"incomplete_import": "2 of 12 samples failed"}
        seal_run(cluster, f"{run_id}-{index}", record, labels=labels, metric=metric)
    page.goto(f"{cluster.urls[0]}/#/trend?prefix={run_id}")
    page.get_by_role("link", name="model=m1").first.click()
    expect(page.locator("td.name")).to_have_count(4)
    page.get_by_role("link", name="{suite==x").first.click()
    expect(page.locator("td.name")).to_have_text([f"{run_id}-{index}" for index in (4, 0, 3)])
    expect(page.locator("main h2")).to_have_text(["Trend of resolved", "Trend of cost"])
    expect(page.locator("tr", has=page.locator(".incomplete"))).to_contain_text(f"{run_id}-0")
    expect(page.locator(".mark.incomplete")).to_contain_text(f"{run_id}-0")
    link = page.get_by_role("link", name="Compare with previous")
    expect(link).to_have_attribute("href", f"#/compare?a={run_id}-4&b={run_id}-0")
    output = run_command("runs", "list", "--prefix", f"{run_id}-0")
    assert "incomplete" in output.replace("incomplete_import", "")
    assert "(resolved)" in output


def test_dates_are_utc_days_in_any_time_zone(cluster, page, run_id):
    midnight = datetime(2020, 3, 2, tzinfo=UTC).timestamp()
    for index, offset in enumerate([-1, 0, 86_399, 86_400]):
        call_api(cluster, "PUT", f"{run_id}-{index}")
        url = f"{cluster.urls[0]}/v1/runs/{run_id}-{index}/restore"
        httpx.post(url, json={"created_at": midnight + offset}, timeout=120).raise_for_status()
    page.goto(f"{cluster.urls[0]}/#/?prefix={run_id}&from=2020-03-02&to=2020-03-02")
    expect(page.locator("td.name")).to_have_text([f"{run_id}-2", f"{run_id}-1"])
    expect(page.locator("tbody tr").first).to_contain_text("2020-03-02 23:59 UTC")


def test_every_missing_worker_can_be_listed(cluster, page, run_id):
    roster = [f"w-{index}" for index in range(251)]
    seal_run(cluster, run_id, make_record(), roster=roster)
    page.goto(f"{cluster.urls[0]}/#/runs/{run_id}")
    card = get_card(page, "Missing workers (250)")
    for count in 20, 200:
        expect(card).to_contain_text(f"The first {count}.")
        card.get_by_role("button", name="Show more").click()
    expect(card.get_by_role("button")).to_have_count(0)
    assert card.locator(".identifier").inner_text().split() == sorted(roster[1:])


def test_light_branch_that_disagrees_is_plotted(cluster, page, run_id):
    records = [
        make_record(index)
        | {"estimate": 0.7 if index else 0.2, "precision": 1000 if index else 500}
        | {"lineage": ["root", f"fork-{index}"]}
        for index in range(140)
    ]
    call_api(cluster, "PUT", run_id)
    call_api(cluster, "POST", f"{run_id}/records", records)
    page.goto(f"{cluster.urls[0]}/#/runs/{run_id}")
    expect(get_card(page, "Branches (140)").locator(".branch").last).to_contain_text("0.20")


def test_poll_keeps_focus_and_scroll_position(cluster, page, run_id):
    page.set_viewport_size({"width": 800, "height": 800})
    call_api(cluster, "PUT", f"{run_id}-1", {"expected_workers": 5})
    page.goto(f"{cluster.urls[0]}/#/?prefix={run_id}")
    link = page.get_by_role("link", name=f"{run_id}-1")
    link.focus()
    page.evaluate(
        """document.querySelector("main").style.width = "300px";
        document.querySelector(".scroll").scrollLeft = 40"""
    )
    call_api(cluster, "POST", f"{run_id}-1/records", make_record())
    call_api(cluster, "PUT", f"{run_id}-2")
    expect(page.locator("tbody tr").nth(1)).to_contain_text("1 / 5")
    expect(link).to_be_focused()
    assert page.evaluate("document.querySelector('.scroll').scrollLeft") == 40


def test_malformed_url_is_explained(cluster, page):
    for fragment, message in {
        "/runs/%E0%A4%A": "No such page",
        "/?label=novalue": "NAME=VALUE",
        "/unknown/page": "No such page",
        "/?from=yesterday": "invalid created_after",
        "/runs/a b": "run_id must match",
    }.items():
        page.goto(f"{cluster.urls[0]}/#{fragment}")
        expect(page.locator("body")).to_contain_text(message)


def test_foreign_page_cannot_submit_to_a_node_without_secret(cluster, page, run_id):
    call_api(cluster, "PUT", run_id)
    # A document from another port has another origin, and no policy that blocks the request.
    page.goto(f"{cluster.urls[1]}/healthz")
    url = f"{cluster.urls[0]}/v1/runs/{run_id}/records"
    with page.expect_response(url) as response:
        page.evaluate(
            "([url, body]) => fetch(url, {method: 'POST', mode: 'no-cors', body}).then(() => 0)",
            [url, json.dumps(make_record())],
        )
    assert response.value.status == 403
    assert call_api(cluster, "GET", f"{run_id}/result")["record_count"] == 0


def test_tokens_are_honoured_and_a_lost_node_is_shown(start_cluster, page):
    cluster = start_cluster(secret=SECRET)
    call_api(cluster, "PUT", "r1")

    def sign_in(token):
        page.get_by_label("Token").fill(token)
        page.get_by_role("button", name="Sign in").click()

    page.goto(cluster.urls[0])
    sign_in("not a token ✓")
    expect(page.get_by_role("alert")).to_contain_text("malformed")
    sign_in(create_token(SECRET, "submit", "r1"))
    expect(page.get_by_role("alert")).to_contain_text("lacks permission")
    sign_in(create_token(SECRET, "read", "r1", expires_at=86_400))
    expect(page.get_by_role("alert")).to_contain_text("expired at 1970-01-02 00:00:00 UTC")
    page.goto(f"{cluster.urls[0]}/#/runs/r2")
    sign_in(create_token(SECRET, "read", "r1"))
    expect(page.get_by_role("alert")).to_contain_text("valid only for run 'r1'")
    assert page.url.endswith("#/runs/r2")
    page.get_by_role("link", name="Open it").click()
    expect(page.get_by_role("heading", name="r1")).to_be_visible()
    page.get_by_role("link", name="Cluster").click()
    sign_in(create_token(SECRET, "read"))
    expect(page.get_by_text("3 of 3 nodes ready")).to_be_visible()
    expect(page.locator("h1 .badge")).to_have_text("healthy")
    cluster.kill_node(2)
    expect(page.locator("h1 .badge")).to_have_text("degraded")
    expect(page.locator("tr", has_text="node-2")).to_contain_text("unreachable")

    cluster.nodes[0].send_signal(signal.SIGSTOP)
    expect(page.get_by_role("alert")).to_contain_text("Stale")
    expect(page.locator("main")).not_to_contain_text(re.compile("ready|healthy"))
    other_node = page.get_by_role("alert").get_by_role("link", name=cluster.urls[1])
    expect(other_node).to_have_attribute("href", f"{cluster.urls[1]}/#/cluster")
    cluster.nodes[0].send_signal(signal.SIGCONT)
    expect(page.get_by_role("alert")).to_be_hidden()
    expect(page.get_by_text("2 of 3 nodes ready")).to_be_visible()
    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_label("Token")).to_be_visible()
    expect(page.locator("main")).to_be_empty()


def test_comparison_names_no_winner_if_failures_are_null(cluster, page, run_id):
    tags = {f"t{n}": {"half": str(n % 2)} for n in range(1000)}
    for side, passes, failure in ("a", range(610), None), ("b", range(320, 1000), 0):
        scores = {f"t{n}": 1 if n in passes else failure for n in range(1000)}
        seal_run(cluster, f"{run_id}-{side}", {"worker_id": "w", "scores": scores, "tags": tags})
    summary = open_comparison(cluster, page, run_id)
    expect(summary).to_contain_text("InconclusivePaired on 610 testsA lacks 390 scores")
    expect(page.locator("main")).not_to_contain_text("is higher")
    expect(page.locator(".plot-row.honest")).to_contain_text("InconclusiveA lacks 390 scores")
    page.get_by_label("Value").fill("0")
    page.get_by_role("button", name="Set").click()
    expect(summary).to_contain_text("B is higherPaired on 1,000 tests")


def test_reason_names_an_option_that_the_page_has(cluster, page, run_id):
    for side, pass_count in ("a", 90), ("b", 10):
        record = {"worker_id": "w", "scores": {f"t{n}": n < pass_count for n in range(100)}}
        seal_run(cluster, f"{run_id}-{side}", record, labels={"incomplete_import": "cut"})
    summary = open_comparison(cluster, page, run_id)
    expect(summary).to_contain_text("set the option allow_incomplete")
    names = {*PoolingQuery.__struct_fields__, *GateOptions.__struct_fields__}
    bound_names = {"at_least", "at_most", "pass_at_k", "pass_hat_k"}  # The page sets no bound.
    assert set(page.locator("select option").all_inner_texts()) == names - bound_names
    page.get_by_label("Option").select_option("allow_incomplete")
    page.get_by_role("button", name="Set").click()
    expect(summary).to_contain_text("A is higher")


def test_metric_with_missing_scores_is_inconclusive(cluster, page, run_id):
    for side, null_count in ("a", 40), ("b", 0):
        scores = {
            f"t{n}": {"score": 1, "safety": None if n < null_count else 1} for n in range(100)
        }
        seal_run(cluster, f"{run_id}-{side}", {"worker_id": "w", "scores": scores})
    open_comparison(cluster, page, run_id)
    expect(page.locator("tr", has_text="safety")).to_contain_text("Inconclusive")
    expect(page.locator(".warning")).to_contain_text("may bias their differences: safety")


def test_trend_pairs_only_runs_of_one_subject(cluster, page, run_id):
    record = make_scored_record(5, 1, test_count=10)
    subjects = {"a": ("m1", "x"), "b": ("m2", "x"), "c": ("m1", "y")}
    for night, name in itertools.product("12", subjects):
        labels = dict(zip(("model", "env"), subjects[name], strict=True), night=night)
        seal_run(cluster, f"{run_id}-{name}{night}", record, labels=labels)
    labels = {"model": "m1", "env": "x", "night": "1", "amended_from": f"{run_id}-a1"}
    seal_run(cluster, f"{run_id}-copy", record, labels=labels)

    page.goto(f"{cluster.urls[0]}/#/trend?prefix={run_id}")

    names = ["c2", "c1", "b2", "b1", "a2", "copy", "a1"]
    expect(page.locator("td.name")).to_have_text([f"{run_id}-{name}" for name in names])
    expect(page.locator("main h2").first).to_have_text("Trend of cost, env=y, model=m1")
    links = page.get_by_role("link", name="Compare with previous").all()
    assert [link.get_attribute("href") for link in links] == [
        f"#/compare?a={run_id}-{a}&b={run_id}-{b}"
        for a, b in [("c2", "c1"), ("b2", "b1"), ("a2", "copy")]
    ]


@pytest.mark.parametrize("name", ["job", "dataset_sha"])
def test_label_that_can_name_a_benchmark_splits_a_trend(cluster, page, run_id, name):
    record = make_scored_record(5, 1, test_count=10)
    for night in range(4):
        seal_run(cluster, f"{run_id}-{night}", record, labels={name: "ab"[night % 2]})

    page.goto(f"{cluster.urls[0]}/#/trend?prefix={run_id}")

    expect(page.locator("main h2")).to_have_text([f"Trend of cost, {name}={v}" for v in "ba"])


def test_incidental_labels_do_not_split_a_trend(cluster, page, run_id):
    record = make_scored_record(5, 1, test_count=10)
    for night in range(5):
        labels = {"eval": "xxxxy"[night], "runner": "ab"[night % 2], "model_commit": str(night)}
        labels |= {"release": "9"} if night == 1 else {}
        seal_run(cluster, f"{run_id}-{night}", record, labels=labels)

    page.goto(f"{cluster.urls[0]}/#/trend?prefix={run_id}")

    expect(page.locator("main h2")).to_have_text([f"Trend of cost, eval={name}" for name in "yx"])
    expect(page.get_by_role("link", name="Compare with previous")).to_have_count(3)


def test_wide_interval_has_the_bounds_of_the_command_line(cluster, page, run_id, run_command):
    record = make_mean_record(10_560.4, range(400)) | {"precision": 1 / 5000**2}
    interval = seal_run(cluster, run_id, record)["interval"]
    assert interval["lower"] % 1 > 0.5 or interval["upper"] % 1 < 0.5  # the nearest is inside
    page.goto(f"{cluster.urls[0]}/#/runs/{run_id}")
    expected = find_interval(run_command("runs", "show", run_id), "Estimate")
    expect(page.locator(".statistics")).to_contain_text(expected)


def test_late_records_show_the_metric_of_the_estimate(cluster, page, run_id):
    seal_run(cluster, run_id, make_scored_record(5, 1, test_count=10), metric="resolved")
    late = [
        make_scored_record(3, 1, test_count=10),
        {"worker_id": "crashed", "scores": {"t": None}},
    ]
    call_api(cluster, "POST", f"{run_id}/records", late)
    page.goto(f"{cluster.urls[0]}/#/runs/{run_id}")
    for worker, *cells in ("scored", "0.3", "10"), ("crashed", "\N{EN DASH}", "0"):
        row = get_card(page, "Late records").locator("tr", has_text=worker)
        expect(row.locator("td")).to_have_text([worker, "", "resolved", *cells])


def test_page_gives_the_true_reason_for_what_it_cannot_show(cluster, page, run_id):
    seal_run(cluster, run_id, {"worker_id": "w", "scores": dict.fromkeys("abc")})
    page.goto(f"{cluster.urls[0]}/#/runs/{run_id}")
    expect(page.locator("main")).to_contain_text("Missing scores: 3.")
    expect(page.locator("main")).to_contain_text("Every score of the metric score is null")
    expect(page.locator("main .warning")).to_have_count(1)

    for side, estimate in ("a", 0.5), ("b", 0.72):
        seal_run(cluster, f"{run_id}-{side}", make_mean_record(estimate, range(400)))
    summary = open_comparison(cluster, page, run_id, "&metric=cost")
    expect(summary).to_contain_text("none names the metric 'cost'")
    expect(page.locator("main")).not_to_contain_text("is higher")
    expect(page.locator(".ignored")).to_contain_text("metric: cost")

    seal_run(cluster, f"{run_id}-c", {"worker_id": "w", "scores": {"t0": 1}})
    page.goto(f"{cluster.urls[0]}/#/compare?a={run_id}-c&b={run_id}-b&where=repo=x")
    expect(page.get_by_role("alert")).to_contain_text("for records that are pooled as means")


def test_trend_shows_crashed_and_open_nights_on_its_time_axis(cluster, page, run_id):
    midnight = datetime(2020, 2, 28, tzinfo=UTC).timestamp()
    scored = make_scored_record(5, 1, test_count=10)
    crashed = {"worker_id": "w", "scores": dict.fromkeys(scored["scores"])}
    for day, record in (0, scored), (1, None), (3, scored), (4, crashed):
        call_api(cluster, "PUT", f"{run_id}-{day}")
        url = f"{cluster.urls[0]}/v1/runs/{run_id}-{day}/restore"
        httpx.post(url, json={"created_at": midnight + 86_400 * day}, timeout=120)
        if record:
            seal_run(cluster, f"{run_id}-{day}", record)
    page.goto(f"{cluster.urls[0]}/#/trend?prefix={run_id}")
    expect(page.locator("main h2")).to_have_text(["Trend of cost"])
    expect(page.locator("td.name")).to_have_text([f"{run_id}-{day}" for day in (4, 3, 1, 0)])
    expect(page.locator(".warning")).to_contain_text(f"{run_id}-4, was sealed without an estimate")
    link = page.get_by_role("link", name="Compare with previous")
    expect(link).to_have_attribute("href", f"#/compare?a={run_id}-3&b={run_id}-0")
    expect(page.locator(".times span")).to_contain_text(["2020-02-28", "2020-03-03"])
    boxes = [mark.bounding_box() for mark in page.locator(".mark").all()]
    *centers, origin = (box["x"] + box["width"] / 2 for box in boxes)
    days = [(center - origin) / (centers[-1] - origin) for center in centers]
    assert days == pytest.approx([4, 3, 1], abs=0.05)

    page.get_by_label("From (UTC)").fill("2020-02-29")
    page.get_by_label("To (UTC)").fill("2020-03-02")
    expect(page.locator("td.name")).to_have_text([f"{run_id}-3", f"{run_id}-1"])
    expect(page.locator(".warning")).to_have_count(0)


def test_list_and_trend_mark_an_earlier_method(cluster, page, run_id, run_command):
    record = make_scored_record(5, 1, test_count=10)
    result = seal_run(cluster, f"{run_id}-new", record)
    call_api(cluster, "PUT", f"{run_id}-old")
    call_api(cluster, "POST", f"{run_id}-old/records", record)
    result |= {"run_id": f"{run_id}-old", "method": "forkline-scores/3"}
    restoration = {"created_at": 1, "sealed_at": 2, "result": json.dumps(result)}
    url = f"{cluster.urls[0]}/v1/runs/{run_id}-old/restore"
    httpx.post(url, json=restoration, timeout=120).raise_for_status()
    assert call_api(cluster, "GET", f"{run_id}-old")["result_method"] == "forkline-scores/3"
    assert run_command("runs", "list", "--prefix", run_id).count("earlier") == 1
    page.goto(f"{cluster.urls[0]}/#/trend?prefix={run_id}")
    expect(page.locator(".mark.earlier")).to_contain_text("by forkline-scores/3")
    expect(page.locator("tr", has_text="earlier method")).to_contain_text(f"{run_id}-old")


def test_late_records_follow_the_slice_and_keep_integer_digits(cluster, page, run_id):
    tags = {"a": {"repo": "x"}, "b": {"repo": "y"}}
    seal_run(cluster, run_id, {"worker_id": "w", "scores": {"a": 1, "b": 2}, "tags": tags})
    late = {"worker_id": "late", "scores": {"a": 5_117_284, "b": 2}, "tags": tags}
    call_api(cluster, "POST", f"{run_id}/records", late)
    page.goto(f"{cluster.urls[0]}/#/runs/{run_id}?where=repo=x")
    cells = get_card(page, "Late records").locator("td")
    expect(cells).to_have_text(["late", "", "score", "5,117,284", "1"])


def test_unreported_scores_of_a_roster_are_listed(cluster, page, run_id):
    roster = [{"trial": trial, "tests": ["a", "b"]} for trial in ("0", MARKUP)]
    record = {"worker_id": "w", "trial": "0", "scores": {"a": 1, "b": 0}}
    seal_run(cluster, run_id, record, roster=roster, missing_score="random")
    page.goto(f"{cluster.urls[0]}/#/runs/{run_id}")
    cells = get_card(page, "Unreported scores (2)").locator("td")
    expect(cells).to_have_text([f"trial {MARKUP}", "2"])
    expect(page.locator(".facts")).to_contain_text("Missing scores: random")
    expect(page.locator("main")).not_to_contain_text("expected workers")


@pytest.mark.parametrize("width", [1280, 390])
def test_label_leads_to_the_leaderboard_and_to_the_regressions_by_step(
    cluster, page, run_id, width
):
    page.set_viewport_size({"width": width, "height": 800})
    for step, failed_tests in ("1000", range(1, 300, 2)), ("80", ()), ("900", [1]):
        create_scored_run(cluster, f"{run_id}-{step}", {"job": run_id, "step": step}, failed_tests)
    call_api(cluster, "PUT", f"{run_id}-950", {"labels": {"job": run_id, "step": "950"}})
    page.goto(f"{cluster.urls[0]}/#/?label=job%3D{run_id}")
    page.get_by_role("link", name="Rank these runs").click()
    rows = get_card(page, "Ranks by resolved").locator(".plot-row.thin")
    expect(rows).to_have_text(
        [re.compile(x) for x in ("-80 .*1 to 2", "-900 .*1 to 2", "-1000 .*3C")]
    )
    expect(page.locator(".best")).to_have_count(2)
    expect(page.locator(".warning")).to_contain_text(f"{run_id}-950 is not compared")
    page.get_by_label("Option").select_option("lower_is_better")
    page.get_by_role("button", name="Set").click()
    expect(page.locator(".best .plot-label")).to_have_text([f"{run_id}-1000"])

    page.goto(f"{cluster.urls[0]}/#/trend?label=job%3D{run_id}")
    page.get_by_label("Order by label").fill("epoch")
    page.keyboard.press("Enter")
    expect(page.locator("#error")).to_contain_text("order_by 'epoch' is a label of none")
    page.get_by_label("Order by label").fill("step")
    page.keyboard.press("Enter")
    regression = get_card(page, "Regression at step=1000")
    expect(regression).to_contain_text(f"repo={MARKUP}1")
    expect(regression).to_contain_text(f"{LONG_PREFIX}{MARKUP}101")
    expect(page.locator(".trend .mark")).to_have_class(
        ["mark ", "mark ", "mark absent", "mark regressed"]
    )
    expect(page.locator("main img")).to_have_count(0)
    assert page.evaluate("document.documentElement.scrollWidth") <= width
    call_api(cluster, "PATCH", f"{run_id}-1000", {"labels": {"step": "1"}})
    expect(page.get_by_text("No regression was found")).to_be_visible()


def test_leaderboard_of_a_prefix_token_has_only_its_runs(start_cluster, page):
    cluster = start_cluster(1, secret=SECRET)
    for run_id in "vision.a", "vision.b", "speech.a":
        create_scored_run(cluster, run_id, {"benchmark": "swe"}, ())
    page.goto(f"{cluster.urls[0]}/#/rank?label=benchmark%3Dswe")
    page.get_by_label("Token").fill(create_token(SECRET, "read", run_prefix="vision."))
    page.get_by_role("button", name="Sign in").click()
    expect(page.locator(".thin .plot-label")).to_have_text(["vision.a", "vision.b"])


def test_run_shows_its_declarations(cluster, page, run_id):
    config = {"stratify_by": "repo", "stratum_weights": {MARKUP: 2}, "max_missing_share": 0.05}
    roster = [{"trial": "seed-1", "tests": ["a", "b"], "tags": {"a": {"repo": MARKUP}}}]
    call_api(cluster, "PUT", run_id, config | {"score_range": [0, 5], "roster": roster})
    page.goto(f"{cluster.urls[0]}/#/runs/{run_id}")
    for text in f"weights: {MARKUP}=2", "range: 0 to 5", "5.0% at random", "Roster of 2 scores":
        expect(page.locator(".facts")).to_contain_text(text)
