"""The status page in Chromium."""

import contextlib
import json
import os
import re
import resource
import shutil
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from support.load import Load
from support.processes import make_limit_setter
from support.sql import LARGE_SORT, TEMPORARY_FILE_LIMIT_BYTES
from support.waiting import wait_until


@pytest.fixture
def browser(tmp_path):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in ["headless", "disable-gpu", "disable-background-networking", "disable-component-update",
                 "disable-dev-shm-usage", "no-first-run", "no-proxy-server", f"user-data-dir={tmp_path}"]:
        options.add_argument(f"--{flag}")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver


def get_texts(browser, selector):
    """One script reads all, because the page replaces its elements every second."""
    return browser.execute_script(
        "return [...document.querySelectorAll(arguments[0])].map(element => element.textContent)", selector)


def count_line_parts(browser):
    script = "return document.querySelector('#rate-chart path').getAttribute('d')"
    return browser.execute_script(script).count("M")


def wait_for_texts(browser, selector, expected_texts):
    wait_until(lambda: get_texts(browser, selector) == expected_texts, f"{selector} shows {expected_texts}")


def test_page_follows_the_loss_of_a_site(start_cluster, browser):
    cluster = start_cluster("--preferred-master-site", "a", needs_emulation=True)
    master = cluster.wait_for_master_in("a")
    with Load(cluster):
        browser.get(f"http://127.0.0.1:{cluster.get_node('c1').http_port}/")
        wait_for_texts(browser, "#state, #master, #can-lose-site", ["Healthy", master.name, "yes"])
        wait_for_texts(browser, ".node.master, .node.quorum", ["a1", "a2", "b1", "b2"])
        for selector in ["#rate-chart b", "#latency-chart b"]:
            wait_until(lambda: get_texts(browser, selector)[:1] not in ([], ["0"], ["–"]),
                       f"{selector} has a value")
        assert len(get_texts(browser, "path.series[d^=M]")) >= 8

        cluster.control("kill b")
        wait_for_texts(browser, "#state, #can-lose-site", ["Degraded", "no"])
        wait_for_texts(browser, ".node.master, .node.quorum", ["a1", "a2", "c1", "c2"])
        wait_for_texts(browser, ".node.unreachable, .link.unreachable", ["down", "down", "b1", "b2"])
        assert browser.get_log("browser") == []

        cluster.control("kill a")
        wait_for_texts(browser, "#state, #quorum", ["No quorum", "none"])
        assert "cut off from site a, site b" in get_texts(browser, "#explanation")[0]
        cluster.control("kill c")
        wait_for_texts(browser, "#state", ["Disconnected"])
        assert browser.execute_script("""window.scrollTo(0, document.body.scrollHeight);
            return window.scrollY > 0 && document.getElementById('state').getBoundingClientRect().top >= 0""")
        cluster.control("start all")
        wait_for_texts(browser, "#state", ["Healthy"])
        wait_until(lambda: count_line_parts(browser) > 1, "the rate chart has a gap")


def test_page_of_an_isolated_node_says_that_it_is_cut_off(start_cluster, browser):
    cluster = start_cluster("--layout", "1,1,1", "--preferred-master-site", "a", needs_emulation=True)
    cluster.wait_for_master_in("a")
    browser.get(f"http://127.0.0.1:{cluster.get_node('c1').http_port}/")
    cluster.control("isolate c")
    wait_until(lambda: "is cut off from" in get_texts(browser, "#explanation")[0], "the page reports the cut")


def test_page_warns_of_refused_commands(start_cluster, browser):
    cluster = start_cluster("--layout", "1,1", "--memory-limit", "256MiB", needs_emulation=True)
    node = cluster.nodes[0]
    node.query("CREATE TABLE items (size INTEGER)")
    browser.get(f"http://127.0.0.1:{node.http_port}/")
    wait_for_texts(browser, "#state", ["Healthy"])

    def send_write(_):
        with contextlib.suppress(psycopg.errors.InsufficientResources):
            node.query("INSERT INTO items VALUES (length(%b))", os.urandom(1 << 20))

    def is_warning_shown():
        list(executor.map(send_write, range(8)))
        return "refused as busy" in get_texts(browser, "#explanation")[0]

    with ThreadPoolExecutor(8) as executor:
        wait_until(is_warning_shown, "the page warns of refusals")
    assert get_texts(browser, "#state") != ["Healthy"]


def test_page_reports_a_replay_at_the_start(deploy, browser):
    deployment = deploy()
    deployment.start_nodes()
    (node,) = deployment.nodes
    node.query(f"CREATE TABLE results (value BIGINT); INSERT INTO results {LARGE_SORT}")
    deployment.kill_node(node)
    # The replay retries the sort for as long as its temporary file fails.
    set_limit = make_limit_setter(resource.RLIMIT_FSIZE, TEMPORARY_FILE_LIMIT_BYTES)
    deployment.start_node(node, preexec_fn=set_limit)
    wait_until(node.get_status, "the node answers HTTP")
    browser.get(f"http://127.0.0.1:{node.http_port}/")
    wait_for_texts(browser, "#state, #explanation", ["Recovering", "Writes wait for the replay on a1."])


def test_latency_buckets_bound_the_error_of_a_percentile(start_cluster):
    (node,) = start_cluster("--layout", "1", "--no-emulation").nodes
    node.query("CREATE TABLE items (id INTEGER)")
    labels = re.findall(r'quorate_phase_seconds_bucket\{.*le="([\d.]+)"', node.fetch("/metrics")[1])
    bounds = sorted(bound for bound in set(map(float, labels)) if 0.1 <= bound <= 1)
    assert (bounds[0], bounds[-1]) == (0.1, 1)
    assert all(upper / lower < 1.4 for lower, upper in zip(bounds, bounds[1:]))


def test_write_counter_is_exact(start_cluster):
    (node,) = start_cluster("--layout", "1", "--no-emulation").nodes
    node.query("CREATE TABLE items (id INTEGER)")
    initial_count = node.get_metric("quorate_client_writes_total")
    for _ in range(3):
        node.query("INSERT INTO items VALUES (1)")
    assert node.get_metric("quorate_client_writes_total") == initial_count + 3


def test_endpoints_show_no_data_statement_or_secret(start_cluster):
    cluster = start_cluster("--layout", "1,1", "--no-emulation")
    cluster.nodes[0].query("CREATE TABLE private_table AS SELECT 'private value' AS private_column")
    secret = cluster.config_file.with_name("cluster.secret").read_text().strip()
    for path in ["/", "/cluster", "/status", "/metrics"]:
        code, body = cluster.nodes[1].fetch(path)
        assert code == 200
        assert not any(text in body for text in ["private", "CREATE", cluster.password, secret])
    assert sorted(json.loads(cluster.nodes[1].fetch("/cluster")[1])["metrics"]) == ["a1", "b1"]
