"""The web page in Chromium, against real nodes."""

import json
import re
import shutil
import signal
from statistics import NormalDist

import httpx
import pytest
from playwright.sync_api import expect, sync_playwright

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
        page = browser.new_page()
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
    expect(page.locator("tbody strong")).to_have_text(["0.760", "0.800"])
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
    regressed = get_card(page, "Regressed: lower in A (16)").locator(".identifier")
    assert len(set(regressed.all_inner_texts())) == 16
    assert_fits_the_screen(page)
    page.get_by_role("link", name=f"repo={MARKUP}1").click()
    expect(page.locator(".statistics")).to_contain_text("-0.080")

    page.get_by_role("link", name=f"{run_id}-new").click()
    expect(get_card(page, "Slices")).to_contain_text(f"repo={MARKUP}0")
    assert_fits_the_screen(page)
    bounds = re.search(r"\[(.+), (.+)\]", page.locator(".statistics").inner_text()).groups()
    lower, upper = map(float, bounds)
    assert 0 <= candidate["interval"]["lower"] - lower < 0.001
    assert 0 <= upper - candidate["interval"]["upper"] < 0.001
    expect(page.locator("main img")).to_have_count(0)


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
    cluster.kill_node(2)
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
