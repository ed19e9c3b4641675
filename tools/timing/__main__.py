"""Command line: times drivers, shapes of work or a backlog of tracked commands on a local cluster."""

import argparse
import collections
import os
import statistics

from support.cluster import Cluster, Node
from timing import tracking
from timing.drivers import CLIENTS
from timing.pgbench import HEADER, time_shape
from timing.shapes import SCHEMA, SHAPES


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="timing", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    drivers = commands.add_parser("drivers", help="the latency of each driver's operations")
    drivers.add_argument("--only", nargs="+", choices=CLIENTS, default=list(CLIENTS))
    shapes = commands.add_parser("shapes", help="rate, latency and CPU time a statement, under pgbench")
    shapes.add_argument("--only", nargs="+", choices=SHAPES, default=list(SHAPES))
    shapes.add_argument("--seconds", type=int, default=10, help="duration of each shape")
    shapes.add_argument("--rate", type=int,
                        help="runs a second, or 0 for a closed loop (default: the shape's own)")
    backlog = commands.add_parser("tracking", help="the cost of a write while its node tracks many others")
    backlog.add_argument("--counts", nargs="+", type=int, default=[1000, 1_000_000] * 3,
                         help="tracked commands in each run, up to 1,048,576")
    backlog.add_argument("--seconds", type=int, default=10, help="duration of each run")
    backlog.add_argument("--rate", type=int, default=3000, help="timed writes a second")
    return parser.parse_args()


def print_driver_timings(cluster: Cluster, origin: Node, names: list[str]) -> None:
    os.environ.update(PGHOST="127.0.0.1", PGPORT=str(origin.sql_port), PGUSER="admin",
                      PGPASSWORD=cluster.password, PGDATABASE=cluster.name)
    print("median (maximum) milliseconds")
    for name in names:
        origin.query("DROP TABLE IF EXISTS notes; CREATE TABLE notes (id SERIAL PRIMARY KEY, body TEXT)")
        timings = collections.defaultdict(list)
        for operation, milliseconds in CLIENTS[name]():
            timings[operation].append(milliseconds)
        cells = (f"{operation} {statistics.median(values):.1f} ({max(values):.0f})"
                 for operation, values in timings.items())
        print(f"{name:14}", ", ".join(cells), flush=True)


def print_shape_timings(cluster: Cluster, origin: Node, arguments: argparse.Namespace) -> None:
    origin.query(SCHEMA)
    print(HEADER)
    for name in arguments.only:
        rate = SHAPES[name].rate if arguments.rate is None else arguments.rate
        print(f"{name:24}", time_shape(cluster, origin, SHAPES[name], arguments.seconds, rate), flush=True)


def print_tracking_timings(arguments: argparse.Namespace) -> None:
    print(tracking.HEADER)
    for count in arguments.counts:
        print(tracking.time_with_backlog(count, arguments.seconds, arguments.rate), flush=True)


def main() -> None:
    arguments = parse_arguments()
    if arguments.command == "tracking":
        return print_tracking_timings(arguments)
    cluster = Cluster("--preferred-master-site", "a")
    try:
        master = cluster.wait_for_master_in("a")
        origin = next(node for node in cluster.nodes if node.site == master.site and node != master)
        if arguments.command == "drivers":
            print_driver_timings(cluster, origin, arguments.only)
        else:
            print_shape_timings(cluster, origin, arguments)
        cluster.check_no_divergence()
    finally:
        cluster.close()


if __name__ == "__main__":
    main()
