"""The verdicts and figures of the web page in Chromium are current, and those of the commands."""

import re

import pytest
from playwright.sync_api import expect

import forkline
from forkline.tokens import create_token
from tests.cli.gate_inputs import create_run
from tests.pooling.scores.score_builders import build_record, name_scores
from tests.server.test_page import SECRET, get_card, page, run_command

__all__ = ["page", "run_command"]

SHORT_POLL_SCRIPT = """{
  const setTimer = setTimeout;
  setTimeout = (call, delay, ...rest) => setTimer(call, delay === 2000 ? 20 : delay, ...rest);
}"""


@pytest.fixture
def open_view(cluster, page):
    """A function that opens a view, and returns the text of `main` once it contains `text`."""

    def open_and_read(fragment, text):
        page.goto(f"{cluster.urls[0]}/#/{fragment}")
        expect(page.locator("main")).to_contain_text(text)
        return page.locator("main").inner_text()

    return open_and_read


def build_shards(pass_count, **fields):
    """Return ten workers that each pass `pass_count` of 20 tests."""
    return [
        build_record(
            n, name_scores([int(test < pass_count) for test in range(20)], 20 * n), **fields
        )
        for n in range(10)
    ]


def build_suite(pass_count, failed_count=0, **tags):
    """Return 400 tests. After the passes, `failed_count` further ones are failures too."""
    scores = name_scores([int(failed_count <= test < pass_count) for test in range(400)])
    return [build_record(0, scores, tags={test: tags for test in scores if tags})]


def test_leaderboard_follows_further_late_records(client, page, open_view, run_id):
    for name, pass_count in ("a", 15), ("b", 12):
        records = build_shards(pass_count)
        create_run(client, run_id + name, records, expected_workers=10, branch_depth=0)

    def submit_late(records):
        with pytest.raises(forkline.RunSealedError):
            client.submit_many(f"{run_id}a", records)

    submit_late(build_shards(14)[:1])
    page.add_init_script(SHORT_POLL_SCRIPT)
    open_view(f"rank?prefix={run_id}", "The highlighted run is best")
    submit_late(build_shards(0))
    assert len(client.rank_runs(prefix=run_id).tied_for_best) == 2
    for _ in range(3):  # A poll begins only after the last one has been rendered.
        page.wait_for_event("request", lambda request: "/v1/runs?" in request.url, timeout=60_000)
    text = page.locator("main").inner_text()
    assert "2 runs are tied for best" in text


def test_comparison_has_one_verdict_on_the_same_tests(client, page, open_view, run_id):
    tags = {"suite": "s", "language": "go", "split": "test"}
    create_run(client, f"{run_id}a", build_suite(300, 6, **tags))
    create_run(client, f"{run_id}b", build_suite(300, **tags))
    text = open_view(f"compare?a={run_id}a&b={run_id}b", "B is higher")
    assert "Inconclusive" not in text


def test_run_shows_how_many_missing_scores_count_as_zero(client, run_command, open_view, run_id):
    scores = name_scores([None] * 321 + [1] * 79)
    create_run(client, run_id, [build_record(0, scores)], missing_score=0)
    text = open_view(f"runs/{run_id}", "95% interval").replace(run_id, "")
    assert "Null scores that count as the value of missing_score: 321" in text
    assert "replaces 321 nulls" in run_command("runs", "show", run_id)


def test_trend_summary_names_a_possible_regression(client, page, open_view, run_id):
    for step in range(4):
        [record] = build_suite(300, 48 * (step > 1))
        record["scores"] |= name_scores([None] * 36, 364)
        create_run(client, f"{run_id}-{step}", [record], labels={"step": str(step)})
    heading = "Possible regression at step=2"
    text = open_view(f"trend?prefix={run_id}&order_by=step", heading)
    assert "No regression was found" not in text


@pytest.mark.parametrize("case", ["missing_score", "slice"])
def test_late_record_has_the_mean_of_the_method(client, page, open_view, run_id, case):
    [record] = build_suite(300, suite="s")
    create_run(client, run_id, [record], missing_score=0)
    failure = None if case == "missing_score" else 0
    late = build_record("late", name_scores([1] * 10 + [failure] * 40))
    if case != "slice":
        late["tags"] = {test: record["tags"][test] for test in late["scores"]}
    with pytest.raises(forkline.RunSealedError):
        client.submit(run_id, late)
    open_view(f"runs/{run_id}?where=suite%3Ds", "Late records (1)")
    cells = get_card(page, "Late records").locator("td").all_inner_texts()
    assert cells[-2:] == ["0.2", "50"], cells


def test_trend_marks_a_run_whose_scores_are_mostly_missing(client, page, open_view, run_id):
    create_run(client, f"{run_id}a", build_suite(300))
    create_run(client, f"{run_id}b", [build_record(0, name_scores([1] * 22 + [None] * 378))])
    open_view(f"trend?prefix={run_id}", "Trend of")
    classes = [mark.get_attribute("class") for mark in page.locator(".mark").all()]
    assert len(set(classes)) == 2, classes


def test_comparison_shows_the_interval_that_decides(client, page, open_view, run_id):
    for name, pass_count in ("a", 18), ("b", 10):
        records = [
            item | {"lineage": [name, item["worker_id"]]} for item in build_shards(pass_count)
        ]
        create_run(client, run_id + name, records)
    query = "&distribution_free=true"
    open_view(f"compare?a={run_id}a&b={run_id}b{query}", "Paired on 200 tests")
    text = page.locator(".statistics").inner_text()
    assert "Inconclusive" in text
    lower = float(re.search(r"interval \[(.+?),", text)[1])
    assert lower <= 0


def create_costs(client, run_id, **options):
    scores = name_scores([{"score": index % 2, "cost": 2 + index % 3} for index in range(60)])
    tags = name_scores([{"half": str(index // 30)} for index in range(60)])
    create_run(
        client, run_id, [build_record(0, scores, tags=tags)], labels={"step": "1"}, **options
    )


def test_trend_shows_the_slice_in_its_url(client, page, open_view, run_id):
    create_costs(client, run_id)
    text = open_view(f"trend?prefix={run_id}&where=half%3D0", "Trend of")
    assert "without where: half=0" in text


def test_leaderboard_links_to_the_ranked_metric(client, page, open_view, run_id):
    for name in "ab":
        create_costs(client, run_id + name)
    open_view(f"rank?prefix={run_id}&metric=cost", "Ranks by cost")
    name = f"{run_id}a"
    link = page.locator("main").get_by_role("link", name=name).get_attribute("href")
    assert "metric=cost" in link, link


def test_comparison_names_the_strata_in_force(client, open_view, run_id):
    create_costs(client, f"{run_id}a", stratify_by="half")
    create_costs(client, f"{run_id}b")
    text = open_view(f"compare?a={run_id}a&b={run_id}b", "Paired on 60 tests")
    assert re.search(r"stratif\w+(:| by) half", text, re.IGNORECASE)


def test_list_shows_an_unusual_confidence(client, run_command, open_view, run_id):
    create_run(client, f"{run_id}a", build_suite(300))
    create_run(client, f"{run_id}b", build_suite(300), confidence=0.5)
    text = open_view(f"?prefix={run_id}", "0.75")
    assert "at 50%" in text
    assert "at 50%" in run_command("runs", "list", "--prefix", run_id)


def test_runs_that_are_tied_for_best_do_not_differ_behind_their_link(
    client, page, open_view, run_id
):
    for index, failed_count in enumerate([0, 6, 200, 200, 200]):
        create_run(client, f"{run_id}-{index}", build_suite(300, failed_count))
    open_view(f"rank?prefix={run_id}", "2 runs are tied for best")
    page.locator("main").get_by_role("link", name="Compare").first.click()
    expect(page.locator("main")).to_contain_text("Paired on 400 tests")
    text = page.locator("main").inner_text()
    assert "A ranking or trend allows for all of its pairs" in text


def test_slow_ranking_is_not_shown_as_a_failed_node(client, page, open_view, run_id):
    create_run(client, run_id, build_suite(300))
    page.clock.install()
    page.clock.pause_at(2e9)
    page.route("**/v1/rank?*", lambda route: None)
    open_view(f"rank?prefix={run_id}", "Comparing the runs")
    page.clock.run_for(5000)
    banner = page.locator("#error")
    expect(banner).to_contain_text("The result is being computed")


def test_filter_outside_the_prefix_of_a_token_keeps_the_focus(start_cluster, page):
    page.goto(start_cluster(1, secret=SECRET).urls[0])
    page.get_by_label("Token").fill(create_token(SECRET, "read", run_prefix="vision."))
    page.get_by_role("button", name="Sign in").click()
    expect(page.locator("main")).to_contain_text("No runs yet")
    page.get_by_label("Run ID prefix").fill("x")
    expect(page.locator("body")).to_contain_text("'vision.'")
    assert page.get_by_label("Token").is_hidden(), "the sign-in form is open"


def test_estimate_has_the_digits_of_the_command(client, run_command, open_view, run_id):
    scores = name_scores([int(index < 85) for index in range(160)])
    create_run(client, run_id, [build_record(0, scores)])
    expected = re.search(r"Estimate +([\d.]+)", run_command("runs", "show", run_id))[1]
    text = open_view(f"?prefix={run_id}", "0.5")
    assert expected in text, (expected, text)


def test_score_range_is_entered_as_on_the_command_line(client, page, open_view, run_id):
    create_run(client, run_id, build_suite(300))
    open_view(f"runs/{run_id}", "95% interval")
    page.get_by_label("Option").select_option("score_range")
    page.get_by_label("Value").fill("0,1")
    with page.expect_response("**/explanation?score_range=*", timeout=60_000) as reply:
        page.get_by_role("button", name="Set").click()
    assert reply.value.ok, reply.value.status
