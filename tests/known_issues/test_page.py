"""The web page in Chromium shows outdated or wrong verdicts and figures."""

import re

import pytest
from playwright.sync_api import expect

import forkline
from forkline.tokens import create_token
from tests.cli.gate_inputs import create_run
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.pooling.scores.score_builders import build_record, name_scores
from tests.server.test_page import SECRET, get_card, page

__all__ = ["page"]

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


@xfail_with_trigger("the cached report changes only with the first late record of a run")
def test_leaderboard_follows_further_late_records(client, page, open_view, run_id, has_trigger):
    for name, pass_count in ("a", 15), ("b", 12):
        records = build_shards(pass_count)
        create_run(client, run_id + name, records, expected_workers=10, branch_depth=0)

    def submit_late(records):
        with pytest.raises(forkline.RunSealedError):
            client.submit_many(f"{run_id}a", records)

    if has_trigger:
        submit_late(build_shards(14)[:1])
    page.add_init_script(SHORT_POLL_SCRIPT)
    open_view(f"rank?prefix={run_id}", "The highlighted run is best")
    submit_late(build_shards(0))
    assert len(client.rank_runs(prefix=run_id).tied_for_best) == 2
    for _ in range(3):  # A poll begins only after the last one has been rendered.
        page.wait_for_event("request", lambda request: "/v1/runs?" in request.url, timeout=60_000)
    text = page.locator("main").inner_text()
    assert_correct("2 runs are tied for best" in text, text)


@xfail_with_trigger("a slice that has all common tests is listed, with its wider interval")
def test_comparison_has_one_verdict_on_the_same_tests(client, page, open_view, run_id, has_trigger):
    tags = {"suite": "s", "language": "go", "split": "test"} if has_trigger else {}
    create_run(client, f"{run_id}a", build_suite(300, 6, **tags))
    create_run(client, f"{run_id}b", build_suite(300, **tags))
    text = open_view(f"compare?a={run_id}a&b={run_id}b", "B is higher")
    assert_correct("Inconclusive" not in text, text)


@xfail_with_trigger("the option is shown like a count, and the scores that it replaces are not")
def test_run_shows_how_many_missing_scores_count_as_zero(client, open_view, run_id, has_trigger):
    scores = name_scores([None] * 321 + [1] * 79)
    create_run(client, run_id, [build_record(0, scores)], missing_score=0 if has_trigger else None)
    text = open_view(f"runs/{run_id}", "95% interval").replace(run_id, "")
    assert_correct(re.search(r"(?<![\d.])321\b", text), text)


@xfail_with_trigger("the summary counts only the regressions that hold whatever is missing")
def test_trend_summary_names_a_possible_regression(client, page, open_view, run_id, has_trigger):
    for step in range(4):
        [record] = build_suite(300, 48 * (step > 1))
        record["scores"] |= name_scores([None] * 36 * has_trigger, 364)
        create_run(client, f"{run_id}-{step}", [record], labels={"step": str(step)})
    heading = "Possible regression at step=2" if has_trigger else "Regression at step=2"
    text = open_view(f"trend?prefix={run_id}&order_by=step", heading)
    assert_correct("No regression was found" not in text, text)


@xfail_with_trigger("the page averages a late record itself, without the run's options and tags")
@pytest.mark.parametrize("case", ["missing_score", "slice"])
def test_late_record_has_the_mean_of_the_method(client, page, open_view, run_id, case, has_trigger):
    [record] = build_suite(300, suite="s")
    create_run(client, run_id, [record], missing_score=0)
    failure = None if has_trigger and case == "missing_score" else 0
    late = build_record("late", name_scores([1] * 10 + [failure] * 40))
    if not (has_trigger and case == "slice"):
        late["tags"] = {test: record["tags"][test] for test in late["scores"]}
    with pytest.raises(forkline.RunSealedError):
        client.submit(run_id, late)
    open_view(f"runs/{run_id}?where=suite%3Ds", "Late records (1)")
    cells = get_card(page, "Late records").locator("td").all_inner_texts()
    assert_correct(cells[-2:] == ["0.2", "50"], cells)


@xfail_with_trigger("only a run that lacks workers has a marked point")
def test_trend_marks_a_run_whose_scores_are_mostly_missing(
    client, page, open_view, run_id, has_trigger
):
    create_run(client, f"{run_id}a", build_suite(300))
    if has_trigger:
        create_run(client, f"{run_id}b", [build_record(0, name_scores([1] * 22 + [None] * 378))])
    else:
        create_run(client, f"{run_id}b", build_suite(400), expected_workers=2)
    open_view(f"trend?prefix={run_id}", "Trend of")
    classes = [mark.get_attribute("class") for mark in page.locator(".mark").all()]
    assert_correct(len(set(classes)) == 2, classes)


@xfail_with_trigger("the page shows the default interval beside the verdict of another one")
def test_comparison_shows_the_interval_that_decides(client, page, open_view, run_id, has_trigger):
    for name, pass_count in ("a", 18), ("b", 10):
        records = [
            item | {"lineage": [name, item["worker_id"]]} for item in build_shards(pass_count)
        ]
        create_run(client, run_id + name, records)
    query = "&distribution_free=true" * has_trigger
    open_view(f"compare?a={run_id}a&b={run_id}b{query}", "Paired on 200 tests")
    text = page.locator(".statistics").inner_text()
    assert ("Inconclusive" in text) == has_trigger
    lower = float(re.search(r"interval \[(.+?),", text)[1])
    assert_correct((lower <= 0) == has_trigger, text)


def create_costs(client, run_id, **options):
    scores = name_scores([{"score": index % 2, "cost": 2 + index % 3} for index in range(60)])
    tags = name_scores([{"half": str(index // 30)} for index in range(60)])
    create_run(
        client, run_id, [build_record(0, scores, tags=tags)], labels={"step": "1"}, **options
    )


@xfail_with_trigger("the trend by time ignores the options in its URL")
def test_trend_shows_the_slice_in_its_url(client, page, open_view, run_id, has_trigger):
    create_costs(client, run_id)
    order = "" if has_trigger else "&order_by=step"
    text = open_view(f"trend?prefix={run_id}&where=half%3D0{order}", "Trend of")
    assert_correct("half=0" in text or "half" not in page.url, text)


@xfail_with_trigger("a run's link on the leaderboard drops the selected options")
def test_leaderboard_links_to_the_ranked_metric(client, page, open_view, run_id, has_trigger):
    for name in "ab":
        create_costs(client, run_id + name)
    open_view(f"rank?prefix={run_id}&metric=cost", "Ranks by cost")
    name = f"{run_id}a" if has_trigger else "Compare"
    link = page.locator("main").get_by_role("link", name=name).get_attribute("href")
    assert_correct("metric=cost" in link, link)


@xfail_with_trigger("an option that one run declares applies to both, and is not named")
def test_comparison_names_the_strata_in_force(client, open_view, run_id, has_trigger):
    create_costs(client, f"{run_id}a", stratify_by="half")
    create_costs(client, f"{run_id}b")
    query = "" if has_trigger else "&stratify_by=half"
    text = open_view(f"compare?a={run_id}a&b={run_id}b{query}", "Paired on 60 tests")
    assert_correct(re.search(r"stratif\w+(:| by) half", text, re.IGNORECASE), text)


@xfail_with_trigger("a list shows intervals without their confidence")
def test_list_shows_an_unusual_confidence(client, open_view, run_id, has_trigger):
    create_run(client, f"{run_id}a", build_suite(300))
    create_run(client, f"{run_id}b", build_suite(300), confidence=0.5)
    text = open_view(f"?prefix={run_id}" if has_trigger else f"runs/{run_id}b", "0.75")
    assert_correct("50%" in text, text)


@xfail_with_trigger("the link compares one pair, without the ranking's allowance for all pairs")
def test_runs_that_are_tied_for_best_do_not_differ_behind_their_link(
    client, page, open_view, run_id, has_trigger
):
    for index, failed_count in enumerate([0, 6 if has_trigger else 1, 200, 200, 200]):
        create_run(client, f"{run_id}-{index}", build_suite(300, failed_count))
    open_view(f"rank?prefix={run_id}", "2 runs are tied for best")
    page.locator("main").get_by_role("link", name="Compare").first.click()
    expect(page.locator("main")).to_contain_text("Paired on 400 tests")
    text = page.locator("main").inner_text()
    assert_correct("is higher" not in text or "rank" in text, text)


@xfail_with_trigger("a computation of over 3 s is shown like a node that does not answer")
def test_slow_ranking_is_not_shown_as_a_failed_node(client, page, open_view, run_id, has_trigger):
    create_run(client, run_id, build_suite(300))
    page.clock.install()
    page.clock.pause_at(2e9)
    page.route("**/v1/rank?*", lambda route: None)
    open_view(f"rank?prefix={run_id}", "Comparing the runs")
    page.clock.run_for(5000 if has_trigger else 1000)
    banner = page.locator("#error")
    assert_correct(banner.is_hidden() or "not answered" not in banner.inner_text(), "a failed node")


@xfail_with_trigger("every 403 opens the sign-in form, which takes the focus")
def test_filter_outside_the_prefix_of_a_token_keeps_the_focus(start_cluster, page, has_trigger):
    page.goto(start_cluster(1, secret=SECRET).urls[0])
    page.get_by_label("Token").fill(create_token(SECRET, "read", run_prefix="vision."))
    page.get_by_role("button", name="Sign in").click()
    expect(page.locator("main")).to_contain_text("No runs yet")
    page.get_by_label("Run ID prefix").fill("x" if has_trigger else "vision.x")
    expect(page.locator("body")).to_contain_text(re.compile(r"No run matches|'vision\.'"))
    assert_correct(page.get_by_label("Token").is_hidden(), "the sign-in form is open")


@xfail_with_trigger("JavaScript rounds a tie upward, and Python to the even digit")
def test_estimate_has_the_digits_of_the_command(
    client, try_on_cluster, open_view, run_id, has_trigger
):
    scores = name_scores([int(index < (85 if has_trigger else 84)) for index in range(160)])
    create_run(client, run_id, [build_record(0, scores)])
    expected = re.search(r"Estimate +([\d.]+)", try_on_cluster("runs", "show", run_id).stdout)[1]
    text = open_view(f"?prefix={run_id}", "0.5")
    assert_correct(expected in text, (expected, text))


@xfail_with_trigger("the form sends its value as it is, and the node expects JSON")
def test_score_range_is_entered_as_on_the_command_line(
    client, page, open_view, run_id, has_trigger
):
    create_run(client, run_id, build_suite(300))
    open_view(f"runs/{run_id}", "95% interval")
    page.get_by_label("Option").select_option("score_range")
    page.get_by_label("Value").fill("0,1" if has_trigger else "[0,1]")
    with page.expect_response("**/explanation?score_range=*", timeout=60_000) as reply:
        page.get_by_role("button", name="Set").click()
    assert_correct(reply.value.ok or "[0" in reply.value.text(), reply.value.status)
